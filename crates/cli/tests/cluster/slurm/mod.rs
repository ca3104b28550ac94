//! Slurm's commands, typed into a shell. Real engines are in `integrations/slurm`.

mod arrays;
mod failures;
mod steps;
mod strangers;
mod turns;
mod variables;

use crate::harness::{Cluster, Outcome, eventually};
use serde_json::json;
use std::fs;
use std::process::Command;

struct Slurm(Cluster);

impl Slurm {
    fn start(flags: &[&str]) -> Slurm {
        let cluster = Cluster::start(flags);
        cluster.run(&["slurm-commands", &cluster.path("bin")]).ok();
        fs::create_dir(cluster.path("work")).unwrap();
        Slurm(cluster)
    }

    fn shell(&self, script: &str) -> Outcome {
        let mut shell = Command::new("timeout");
        shell
            .args(["120", "bash", "-euo", "pipefail", "-c", script])
            .current_dir(self.0.path("work"))
            .env_clear();
        shell.env("PATH", format!("{}:/usr/bin:/bin", self.0.path("bin"))).env("USER", "ann");
        Outcome::of(shell.env("TABLESTACK_CLUSTER", self.0.path("access.toml")), b"")
    }

    #[track_caller]
    fn says(&self, script: &str) -> String {
        self.shell(script).ok().text().trim_end().replace('\n', "; ")
    }

    /// Waits until `sacct` lists just these jobs and states.
    #[track_caller]
    fn await_states(&self, expected: &str) {
        eventually(expected, || self.says("sacct -anP -S now-1day -o jobid,state") == expected);
    }
}

#[test]
fn a_script_gets_its_options_arguments_variables_and_files() {
    let slurm = Slurm::start(&["--workers=1", "--resource=gpu=2", "--label=ssd"]);
    let script = "#!/bin/bash
#SBATCH -J 'my job' -c 2 --mem=1G --gres=gpu:1 -C ssd
#SBATCH -o logs/%x-%j.out -e logs/err --chdir sub
#SBATCH -n 9
echo $1 $2 $KEPT $SET $(greet) $SLURM_JOB_ID $SLURM_CPUS_PER_TASK $SLURM_MEM_PER_NODE $(basename $PWD) $(umask)
echo $TABLESTACK_SLOTS $TABLESTACK_MEMORY_MB ${#CUDA_VISIBLE_DEVICES} $(srun printenv SLURM_PROCID | sort)
echo oops >&2";
    fs::write(slurm.0.path("work/job.sh"), script).unwrap();
    let submit = "mkdir sub; umask 027; greet() { echo hi; }; export -f greet
        KEPT=kept CUDA_VISIBLE_DEVICES=5,6 SBATCH_MEM_PER_NODE=500 sbatch -W -n2 --export=ALL,SET=set job.sh -c 'a b'";
    assert_eq!(slurm.says(submit), "Submitted batch job 1");
    let printed = slurm.says("cat 'sub/logs/my job-1.out' sub/logs/err");
    assert_eq!(printed, "-c a b kept set hi 1 2 500 sub 0027; 4 500 1 0 1; oops");
    assert_eq!(
        slurm.says("sacct -nP -o JobName,User,AllocCPUS,State,ExitCode"),
        "my job|ann|4|COMPLETED|0:0"
    );
    assert_eq!(
        slurm.says("squeue -h; squeue -h -t all -o '%i %t'; sinfo -h -o '%P %G %f'"),
        "1 CD; main* gpu:2 ssd"
    );

    let unexported = "SECRET=hidden sbatch -QW --export=NONE --wrap 'echo [$SECRET]'; cat slurm-2.out";
    assert_eq!(slurm.says(unexported), "[]");
}

#[test]
fn each_way_to_fail_has_its_state_and_runs_once() {
    let slurm = Slurm::start(&[]);
    slurm.shell("sbatch -W --wrap 'echo ran >> runs; no-such-program'").fails(127, "");
    slurm.shell("sbatch -W --wrap 'kill -TERM $$'").fails(1, "");
    slurm.shell("sbatch -W --mem 50 --wrap 'head -c 500M /dev/zero | tail; sleep 100'").fails(1, "");
    slurm.shell("sbatch -W -D /nonexistent --wrap true").fails(1, "");
    let warned = "sbatch -W -t 1 --signal B:USR2@59 --wrap 'trap \"exit 7\" USR2; sleep 100 & wait'";
    slurm.shell(warned).fails(7, "");
    let states = slurm.says("sacct -nP -o state,exitcode; cat runs");
    assert_eq!(states, "FAILED|127:0; FAILED|0:15; OUT_OF_MEMORY|0:125; FAILED|1:0; FAILED|7:0; ran");
    assert!(slurm.says("scontrol show job 4").contains("cannot enter /nonexistent"));
}

#[test]
fn arrays_and_dependencies_keep_their_order() {
    let slurm = Slurm::start(&[]);
    slurm.says(
        "first=$(sbatch --parsable -a 1-5:2 --wrap 'until [ -e go ]; do sleep 0.05; done; echo $SLURM_ARRAY_TASK_ID')
         sbatch -d afterok:$first --wrap 'cat slurm-1_?.out'
         sbatch -a 1,3 -d aftercorr:$first --wrap 'grep 3 slurm-1_$SLURM_ARRAY_TASK_ID.out'
         sbatch -d afterok:6 --wrap true",
    );
    assert_eq!(slurm.says("squeue -h -j 5 -o '%T %R'"), "PENDING (Dependency)");
    slurm.says("touch go");
    slurm.await_states(
        "1_1|COMPLETED; 1_3|COMPLETED; 1_5|COMPLETED; 5|COMPLETED; 6_1|FAILED; 6_3|COMPLETED; 9|CANCELLED",
    );
    assert_eq!(slurm.says("cat slurm-5.out; sacct -nP -j 4,6_3 -o jobid,jobidraw"), "1; 3; 5; 1_5|4; 6_3|8");
    slurm.shell("sbatch -d afterok:99 --wrap true").fails(1, "Job dependency problem");
}

#[test]
fn scancel_stops_only_the_callers_jobs() {
    let slurm = Slurm::start(&["--workers=1", "--slots=2"]);
    slurm.says("USER=bob sbatch --wrap 'sleep 999'; sbatch -J long --wrap 'sleep 999'");
    slurm.await_states("1|RUNNING; 2|RUNNING");
    slurm.says("sbatch -a 1-2 --wrap 'touch ran'; scancel 3_2");
    slurm.shell("scancel 3_2 77").fails(1, "77: Invalid job id");
    slurm.shell("scancel 1").fails(1, "add --user=bob");
    slurm.0.run(&["credentials", "issue", "observer", "watcher"]).ok();
    let as_watcher = "export TABLESTACK_CLUSTER=../watcher.toml";
    assert_eq!(slurm.says(&format!("{as_watcher}; squeue -h -u bob -o %i; squeue -h -n long -o %i")), "1; 2");
    slurm.shell(&format!("{as_watcher}; scancel 2")).fails(1, "observer");
    slurm.shell(&format!("{as_watcher}; sbatch --wrap true")).fails(1, "observer");
    slurm.0.run(&["credentials", "issue", "submitter", "other"]).ok();
    slurm.shell("TABLESTACK_CLUSTER=../other.toml scancel 2").fails(1, "the job belongs to");

    slurm.says("scancel --me");
    slurm.await_states("1|RUNNING; 2|CANCELLED; 3_1|CANCELLED; 3_2|CANCELLED");
    assert!(!fs::exists(slurm.0.path("work/ran")).unwrap());
}

#[test]
fn numbers_are_never_given_twice() {
    let slurm = Slurm::start(&["--workers=0"]);
    let racing =
        "for user in a b c; do for n in {1..8}; do USER=$user sbatch -Q --wrap true & done; done; wait";
    slurm.says(racing);
    assert!(slurm.0.with_client(async |client| Ok(client.mailbox("slurm.numbers").remove().await.is_err())));
    slurm.0.kill(&[&slurm.0.leader(0)]);
    assert_eq!(slurm.says("USER=a sbatch --parsable --wrap true"), "25");
    let numbers = Vec::from_iter((1..=25).map(|number| number.to_string())).join("; ");
    assert_eq!(slurm.says("squeue -h -o %i"), numbers);

    let queue = slurm.0.session().query("select job from jobs where job like 'slurm.a.%'");
    slurm.0.run(&["job", "cancel", &queue]).ok();
    assert_eq!(slurm.says("export USER=a; sbatch -Q --wrap true; squeue -h --me -o %i"), "26");

    // A job with a number that the counter has not given, as after an unsafe recovery.
    let ahead = r#"{"id":[40,null],"number":40,"user":"z"}"#;
    let task = json!({"id": "40", "exec": {"argv": ["true", ahead]}});
    slurm.0.with_job("submit", &queue.replace("slurm.a.", "slurm.z."), [task]).ok();
    assert_eq!(slurm.says("USER=new sbatch --parsable --wrap true"), "41");
}

#[test]
fn a_lost_workers_job_runs_again_unless_it_may_not() {
    let slurm = Slurm::start(&["--workers=1"]);
    let script = "'echo >> runs$SLURM_JOB_ID; [ $SLURM_RESTART_COUNT ] || sleep 999'";
    slurm.says(&format!("sbatch --wrap {script}; sbatch --no-requeue --wrap {script}"));
    slurm.says("until [ -s runs1 -a -s runs2 ]; do sleep 0.05; done");
    slurm.0.kill(&["worker-1"]);
    slurm.0.heal();
    slurm.await_states("1|COMPLETED; 2|NODE_FAIL");
    assert_eq!(slurm.says("wc -l < runs1; wc -l < runs2"), "2; 1");
}

#[test]
fn a_broken_worker_costs_a_job_nothing_even_without_requeueing() {
    let slurm = Slurm::start(&["--workers=0"]);
    let scratch = slurm.0.path("scratch");
    fs::create_dir(&scratch).unwrap();
    let _broken = slurm.0.start_worker(&["--name=broken", "--scratch", &scratch]);
    slurm.says("sbatch -W --wrap true; rm -r ../scratch; touch ../scratch; sbatch --no-requeue --wrap true");
    eventually("it has failed there", || slurm.0.session().query("select count(*) > 1 from attempts") == "t");
    let _sound = slurm.0.start_worker(&["--name=sound"]);
    assert_eq!(slurm.says("sbatch -QW -d afterok:2 --wrap true; sacct -nP -j 2 -o state"), "COMPLETED");
}

#[test]
fn no_option_is_dropped_in_silence_and_text_stays_text() {
    let slurm = Slurm::start(&["--workers=0"]);
    for (options, words) in [
        ("--hold", "unexpected argument '--hold'"),
        ("-N 2", "cannot span machines"),
        ("-t soon", "expected MINUTES"),
        ("-d singleton", "afterok"),
        ("-C 'a|b'", "is no label"),
        ("-J $(printf %05000d 0)", "too long"),
    ] {
        slurm.shell(&format!("sbatch {options} --wrap true")).fails(1, words);
    }
    slurm.shell("echo ls | sbatch").fails(1, "must start with #!");
    slurm.shell("(echo '#!/bin/sh'; head -c 2000000 /dev/zero) | sbatch").fails(1, "may have 1 MiB");
    slurm.shell("srun true").fails(1, "only inside a job");
    slurm.shell("squeue -j 1").fails(1, "Invalid job id");

    let name = r#"name=$'it\'s\n9 "R" \\'"#;
    let warnings =
        slurm.shell(&format!("{name}; sbatch -J \"$name\" --mail-type=END -p short -c 4 --wrap true")).ok();
    for words in ["--mail-type has no effect", "--partition does not choose", "will wait for another worker"]
    {
        assert!(warnings.stderr.contains(words), "{}", warnings.stderr);
    }
    assert_eq!(slurm.says(&format!("{name}; squeue -h -p short -n \"$name\" -o %j")), r#"it's?9 "R" \"#);

    fs::write(slurm.0.path("work/squeue"), "a real one").unwrap();
    slurm.0.run(&["slurm-commands", &slurm.0.path("work")]).fails(2, "squeue exists");
    slurm.0.run(&["slurm-commands", &slurm.0.path("bin")]).ok();
}

#[test]
fn a_jobs_output_keeps_the_lines_of_every_writer() {
    let slurm = Slurm::start(&["--workers=1"]);
    let job = "echo old > log; sbatch -QW -o log --wrap 'echo one; echo two >>/dev/stderr; echo three'";
    assert_eq!(slurm.says(&format!("{job}; cat log")), "one; two; three");
}

#[test]
fn a_job_of_two_partitions_is_listed_under_each() {
    let slurm = Slurm::start(&["--workers=0"]);
    slurm.says("sbatch -p short,long --wrap true");
    for (partitions, expected) in [("short", "1"), ("long", "1"), ("short,long", "1"), ("other", "")] {
        assert_eq!(slurm.says(&format!("squeue -h -p {partitions} -o %i")), expected, "{partitions}");
    }
}

#[test]
fn a_state_is_looked_for_within_the_window() {
    let slurm = Slurm::start(&["--workers=1"]);
    slurm.says("sbatch -QW --wrap 'sleep 1.1; date +%FT%T > during; sleep 1.1'");
    let listed = |options| slurm.says(&format!("t=$(cat during); sacct -nP -o jobid {options}"));
    let windows =
        ["-s R -S $t -E $t", "-s R -S $t", "-s CD -S $t -E $t", "-s PD -S $t -E $t", "-s R", "-s CD"];
    assert_eq!(windows.map(listed), ["1", "1", "", "", "", "1"]);
}

#[test]
fn a_job_has_its_submitters_threads_and_stack_and_not_those_of_the_job_that_submits_it() {
    let slurm = Slurm::start(&["--workers=1", "--slots=8", "--resource=gpu=2", "--resource=disk=3000"]);
    let show =
        "--wrap 'echo ${OPENBLAS_NUM_THREADS:-$OMP_NUM_THREADS} $(ulimit -s) ${HOSTNAME%login} $SLURM_MINE'";
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let plain =
        format!("ulimit -Ss 4000; OMP_NUM_THREADS=1 HOSTNAME=login sbatch -QW -c 4 -o out {show}; cat out");
    assert_eq!(slurm.says(&plain), format!("1 4000 {host}"));

    fs::write(slurm.0.path("work/head"), format!("#!/bin/sh\nsbatch -QW -c 6 -o out {show}")).unwrap();
    let lend =
        "cp ../access.toml .; export TABLESTACK_CLUSTER=$PWD/access.toml SLURM_MINE=kept; ulimit -Ss 5000";
    assert_eq!(slurm.says(&format!("{lend}; sbatch -QW head; cat out")), format!("6 5000 {host} kept"));

    let gpus =
        "--gres=gpu:a:1,gpu:b:1 --cpus-per-gpu=2 --wrap 'echo $SLURM_GPUS_ON_NODE $SLURM_CPUS_PER_GPU'";
    assert_eq!(slurm.says(&format!("sbatch -QW -o out {gpus}; cat out")), "2 2");
    assert!(slurm.shell("sbatch --gres=disk:3K --wrap true").ok().stderr.contains("disk=3072"));
}

#[test]
fn a_queue_that_runs_is_kept_when_an_earlier_one_is_removed() {
    let slurm = Slurm::start(&["--workers=1"]);
    slurm.says("sbatch -QW --wrap true");
    let first = slurm.0.session().query("select job from jobs");
    slurm.0.run(&["job", "cancel", &first]).ok();
    slurm.says("sbatch -QW --wrap true");
    eventually("it is removed", || slurm.0.run(&["job", "rm", &first]).code == Some(0));
    slurm.says("sbatch -QW -d afterok:2 --wrap true");
}

#[test]
fn a_script_outlives_its_program_that_passes_the_memory() {
    let slurm = Slurm::start(&["--workers=1"]);
    let wrapper =
        r#"python3 -c "import time; data = b\"x\" * (200 << 20); time.sleep(100)"; echo $? > code; exit 137"#;
    slurm.shell(&format!("sbatch -W --mem 80 --wrap '{wrapper}'")).fails(1, "");
    assert_eq!(slurm.says("cat code; sacct -nP -o state"), "137; OUT_OF_MEMORY");
}

#[test]
fn a_job_is_found_by_its_users_number_and_shows_its_script() {
    let slurm = Slurm::start(&["--workers=0"]);
    slurm.says("echo '#!/bin/sh' > job; USER=root sbatch job");
    assert_eq!(slurm.says("squeue -h -u 0 -o %o"), slurm.0.path("work/job"));
    assert!(slurm.says("scontrol show job 1").contains(&format!("Command={};", slurm.0.path("work/job"))));
}

#[test]
fn a_held_job_waits_for_its_release() {
    let slurm = Slurm::start(&["--workers=1", "--slots=1"]);
    slurm.says("sbatch --wrap 'until [ -e go ]; do sleep 0.05; done'");
    slurm.await_states("1|RUNNING");
    slurm.says("sbatch --wrap true; sbatch --wrap true; scontrol hold 2; touch go");
    slurm.await_states("1|COMPLETED; 2|PENDING; 3|COMPLETED");
    assert_eq!(slurm.says("squeue -h -o %r"), "JobHeldUser");
    slurm.shell("scontrol hold 1").fails(1, "already finished");
    slurm.shell("scontrol release 9").fails(1, "Invalid job id");
    slurm.says("scontrol release 2");
    slurm.await_states("1|COMPLETED; 2|COMPLETED; 3|COMPLETED");
}
