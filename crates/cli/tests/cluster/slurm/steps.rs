//! `srun`, and the ranks that it starts.

use super::Slurm;
use std::fs;

impl Slurm {
    /// Runs a script as a job, and returns what it has printed.
    #[track_caller]
    pub fn prints(&self, options: &str, script: &str) -> String {
        fs::write(self.0.path("work/job"), format!("#!/bin/bash\nset -e\n{script}")).unwrap();
        self.says(&format!("sbatch -QW -o out {options} job || echo failed; cat out"))
    }
}

#[test]
fn tasks_per_node_is_a_limit() {
    let slurm = Slurm::start(&["--workers=1", "--slots=8"]);
    let count = "srun echo | wc -l; srun -n 1 --ntasks-per-node=2 echo | wc -l";
    assert_eq!(slurm.prints("-n 2 --ntasks-per-node=4", count), "2; 1");
    assert_eq!(slurm.prints("--ntasks-per-node=3", count), "3; 1");
    slurm.shell("sbatch -n 8 --ntasks-per-node=4 --wrap true").fails(1, "cannot span machines");
}

#[test]
fn the_ranks_lines_stay_whole_and_a_failure_to_write_them_fails_the_step() {
    let slurm = Slurm::start(&["--workers=1", "--slots=4"]);
    let rows = r"srun sh -c 'seq -f %07g 100000 | sed s/^/rank$SLURM_PROCID:/' | sort -u | grep -cx 'rank.:[0-9]\{7\}'";
    assert_eq!(slurm.prints("-n 4", rows), "400000");
    let ends = "srun sh -c 'sleep 999 & printf x'; srun sh -c 'exit $SLURM_PROCID' || echo $?
                srun echo >/dev/full 2>/dev/null || echo full";
    assert_eq!(slurm.prints("-n 4", ends), "xxxx3; full");
}

#[test]
fn every_rank_gets_all_of_the_input_even_if_it_waits_for_another() {
    let slurm = Slurm::start(&["--workers=1", "--slots=4"]);
    let late = "until [ $SLURM_PROCID = 0 -o -e read ]; do sleep 0.05; done; wc -l; touch read";
    let script = format!("seq 200000 | srun sh -c '{late}'; yes | srun head -1");
    assert_eq!(slurm.prints("-n 2", &script), "200000; 200000; y; y");
}

#[test]
fn a_program_in_the_present_folder_is_found() {
    let slurm = Slurm::start(&["--workers=1"]);
    assert_eq!(slurm.prints("", "cp /bin/echo solver; srun solver found"), "found");
}

#[test]
fn a_warning_reaches_each_rank_and_none_of_its_children() {
    let slurm = Slurm::start(&["--workers=1", "--slots=4"]);
    let solver = "trap 'kill $!; wait $! || echo $?; exit 0' USR1; sleep 100 & wait";
    fs::write(slurm.0.path("work/solver"), solver).unwrap();
    let steps = "timeout 1h srun -n1 env -i sh solver 2>&- & srun -n2 sh solver 2>/dev/null; wait";
    assert_eq!(slurm.prints("-n 3 -t 1 --signal=USR1@55", steps), "143; 143; 143");
}

#[test]
fn the_ranks_and_their_children_die_with_a_killed_srun() {
    let slurm = Slurm::start(&["--workers=1", "--slots=4"]);
    // The ranks and their children share a lock, which is free once all of them have gone.
    let script = "exec 2>/dev/null
        for group in '' -; do
            rm -f up0 up1
            setsid srun sh -c 'exec 9>>lock; flock -s 9; sleep 100 & touch up$SLURM_PROCID; wait' &
            until [ -e up0 -a -e up1 ]; do sleep 0.05; done
            kill -s KILL -- $group$!
            flock -w 20 lock echo gone
        done";
    assert_eq!(slurm.prints("-n 2", script), "gone; gone");
}

#[test]
fn ranks_take_a_loops_input_as_under_slurm_unless_they_are_given_another() {
    let slurm = Slurm::start(&["--workers=1", "--slots=4"]);
    // Each rank waits for input, and reads none.
    let each = |input| {
        let rank = r#"bash -c "until read -t 0; do sleep 0.05; done; echo $x""#;
        slurm.prints("-n 2", &format!("seq 2 > list; while read x; do srun {rank} {input}; done < list"))
    };
    assert_eq!(each(""), "1; 1");
    assert_eq!(each("< /dev/null"), "1; 1; 2; 2");
}

#[test]
fn what_a_ranks_child_prints_after_the_step_is_passed_on() {
    let slurm = Slurm::start(&["--workers=1", "--slots=4"]);
    let late = "(until [ -e ended ]; do sleep 0.05; done; echo out; echo error >&2) &";
    let script = format!("(srun sh -c '{late}'; touch ended) 2>&1 | sort");
    assert_eq!(slurm.prints("-n 2", &script), "error; error; out; out");
}

#[test]
fn an_exported_count_of_threads_leaves_the_limits_of_libraries_that_ignore_it() {
    let slurm = Slurm::start(&["--workers=1", "--slots=4"]);
    let show =
        "echo $OMP_NUM_THREADS [$MKL_NUM_THREADS] $RAYON_NUM_THREADS $POLARS_MAX_THREADS $NUMBA_NUM_THREADS";
    assert_eq!(slurm.prints("-c 3 --export=ALL,OMP_NUM_THREADS=1", show), "1 [] 3 3 3");
}

#[test]
fn a_step_that_cannot_start_fails_its_job() {
    let slurm = Slurm::start(&["--workers=1", "--slots=4"]);
    for (number, (step, why)) in (1..).zip([
        ("--no-such-option true", "unexpected argument '--no-such-option'"),
        ("-n 3 true", "More processors requested"),
        ("--gres=gpu:1 true", "the job has 0 GPUs"),
        ("--mem=2G true", "the job has 500 MB"),
        ("-n 1 no-such-program", "cannot run no-such-program"),
        ("-n 2 no-such-program", "cannot run no-such-program"),
        ("-D /nonexistent true", "cannot enter /nonexistent"),
        ("-o /dev/null/out true", "cannot write /dev/null/out"),
        ("-o s3://bucket/out true", "is a URL"),
    ]) {
        let printed = slurm.prints("-n 2 --mem=500", &format!("srun {step} 2>/dev/null & wait"));
        assert!(printed.starts_with("failed; *** JOB") && printed.contains(why), "{printed}");
        assert_eq!(slurm.says(&format!("sacct -nP -j {number} -o state")), "FAILED");
    }
    assert_eq!(slurm.says("scontrol show job 2 | grep -c 'a step could not start'"), "1");
    // What a step does once it has started is for the script to judge.
    assert_eq!(slurm.prints("", "srun --help >/dev/null; srun false || echo handled"), "handled");
}

#[test]
fn a_steps_streams_go_to_files_and_have_labels() {
    let slurm = Slurm::start(&["--workers=1", "--slots=4"]);
    let script = r#"both='echo out$SLURM_PROCID; echo err$SLURM_PROCID >&2'
        srun --unbuffered --output step-%J_%t.out --error step-%j_%t.err sh -c "$both"
        echo old > log; srun -o log sh -c "$both"; srun -n1 -v -o log --open-mode=append echo last
        cat step-1.0_0.out step-1.0_1.out step-1_1.err; sort log
        srun -l -i step-1.0_%t.out cat | sort; srun -n1 -l printf 'a\nb'; srun -o none echo unseen"#;
    let expected = "out0; out1; err1; err0; err1; last; out0; out1; 0: out0; 1: out1; 0: a; 0: b";
    assert_eq!(slurm.prints("-n 2", script), expected);
}

#[test]
fn a_failing_rank_ends_the_others_only_if_asked() {
    let slurm = Slurm::start(&["--workers=1", "--slots=4"]);
    let script = "for flag in -K -K1 --kill-on-bad-exit=1; do
            srun $flag -t 5 sh -c '[ $SLURM_PROCID = 0 ] && sleep 999' || echo $?
        done
        srun -K0 sh -c 'if [ $SLURM_PROCID = 1 ]; then echo $$ > bad; exit 1; fi
            until grep -qs zombie /proc/$(cat bad 2>&-)/status; do sleep 0.05; done; echo went on' || echo $?";
    assert_eq!(slurm.prints("-n 2", script), "137; 137; 137; went on; 1");
}

#[test]
fn a_step_is_stopped_at_its_own_time_limit() {
    let slurm = Slurm::start(&["--workers=1"]);
    let printed = slurm.prints("", "srun -t 1 sleep 999 || echo $?");
    assert_eq!(printed, "srun: error: *** STEP CANCELLED DUE TO TIME LIMIT ***; 143");
}

#[test]
fn a_lone_rank_writes_to_pipes() {
    let slurm = Slurm::start(&["--workers=1"]);
    let script = "for flag in '' -u; do echo row$flag | srun $flag dd of=/dev/stdout status=none; done
        srun yes | head -1; echo ${PIPESTATUS[0]}; seq 2 | { TMPDIR=/nonexistent srun true; cat; }";
    assert_eq!(slurm.prints("", script), "row; row-u; y; 141; 1; 2");
}

#[test]
fn a_background_step_ignores_no_interrupt() {
    let slurm = Slurm::start(&["--workers=1"]);
    let script = "for signal in INT QUIT ABRT PWR WINCH; do
            rm -f up; srun sh -c \"trap 'kill \\$!; echo $signal; exit' $signal; sleep 100 & touch up; wait\" &
            until [ -e up ]; do sleep 0.05; done; kill -s $signal $!; wait
        done";
    assert_eq!(slurm.prints("", script), "INT; QUIT; ABRT; PWR; WINCH");
}

#[test]
fn a_step_that_has_lost_its_variables_fails_its_job() {
    let slurm = Slurm::start(&["--workers=1"]);
    let printed = slurm.prints("", "env -i $(command -v srun) true 2>/dev/null & wait");
    assert!(printed.starts_with("failed; *** JOB"), "{printed}");
}

#[test]
fn sacct_gives_no_step_the_state_of_its_job() {
    let slurm = Slurm::start(&["--workers=1"]);
    slurm.prints("", "srun false || true");
    assert_eq!(slurm.says("sacct -nP -j 1.batch -o state"), "COMPLETED");
    let refused = slurm.shell("sacct -nP -j 1.0 -o state || echo refused").ok().text();
    assert_eq!(refused, "refused\n");
}

#[test]
fn the_lines_of_the_ranks_children_stay_whole_after_the_step() {
    let slurm = Slurm::start(&["--workers=1", "--slots=4"]);
    let late =
        "(until [ -e ended ]; do sleep 0.05; done; seq -f %07g 100000 | sed s/^/rank$SLURM_PROCID:/) &";
    let script = format!(r"(srun sh -c '{late}'; touch ended) | sort -u | grep -cx 'rank.:[0-9]\{{7\}}'");
    assert_eq!(slurm.prints("-n 4", &script), "400000");
}

#[test]
fn a_stream_may_be_another_or_none_and_aftercorr_takes_no_element() {
    let slurm = Slurm::start(&["--workers=1"]);
    assert_eq!(slurm.prints("", "echo first; srun -e /dev/stdout sh -c 'echo second >&2'"), "first; second");
    assert_eq!(slurm.says("sbatch -QW -a 1-2 -o none --wrap 'echo unseen'; ls"), "job; out");
    slurm.shell("sbatch -a 1-2 -d aftercorr:2_1 --wrap true").fails(1, "takes whole arrays");
}
