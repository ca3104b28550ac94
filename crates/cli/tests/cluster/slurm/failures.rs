//! Jobs whose workers or stores fail.

use super::Slurm;
use crate::driving::Background;
use crate::harness::{eventually, report_untested};
use crate::process::Process;
use crate::programs::credentials::{can_confine, start_confined_worker};
use rustix::process::Signal;
use std::io::Write;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

#[test]
fn a_job_that_may_not_run_again_fails_with_its_worker_though_it_has_no_output_and_no_worker_is_left() {
    let slurm = Slurm::start(&["--workers=1"]);
    slurm.says("sbatch --no-requeue --wrap 'rm slurm-1.out; echo >> runs; sleep 999'");
    slurm.says("until [ -s runs ]; do sleep 0.05; done");
    slurm.0.kill(&["worker-1"]);
    slurm.await_states("1|NODE_FAIL");
    slurm.0.heal();
    let after = "sbatch -QW --wrap true; sacct -nP -j 1 -o state,nodelist,restarts; wc -l < runs";
    assert_eq!(slurm.says(after), "NODE_FAIL|worker-1|0; 1");
}

#[test]
fn a_job_that_one_worker_cannot_start_runs_on_another_even_without_requeueing() {
    let slurm = Slurm::start(&["--workers=0"]);
    let own_path = slurm.0.path("tools");
    fs::create_dir(&own_path).unwrap();
    let _flawed = slurm.0.start_worker(&["--name=flawed", "--slots=4", "--hide", &own_path]);
    let _sound = slurm.0.start_worker(&["--name=sound", "--slots=4"]);
    eventually("both have joined", || slurm.says("sinfo -h -o %N") == "flawed,sound");
    let job =
        "cd ../tools; sbatch -QW -a 1-12 --no-requeue -o out --open-mode=append --wrap 'echo; sleep 0.3'";
    assert_eq!(slurm.says(&format!("{job}; wc -l < out")), "12");
}

#[test]
fn a_script_that_is_signalled_with_its_worker_runs_again() {
    let slurm = Slurm::start(&["--workers=0"]);
    let worker = slurm.0.start_worker(&["--drain=600"]);
    slurm.says(
        "sbatch --wrap '[ -e shell ] && exit; cat /proc/$$/stat > draft; mv draft shell; exec sleep 999'",
    );
    let script = Process::described_by(&slurm.says("until [ -e shell ]; do sleep 0.05; done; cat shell"));
    worker.signal(Signal::TERM);
    // Any exit would be distrusted just after the worker's signal.
    thread::sleep(Duration::from_secs(1));
    script.signal(Signal::TERM);
    let _another = slurm.0.start_worker(&[]);
    slurm.await_states("1|COMPLETED");
}

#[test]
fn a_listing_waits_for_a_free_session() {
    let slurm = Slurm::start(&["--stores=1", "--workers=0"]);
    let crowd = Vec::from_iter((0..100).map(|_| slurm.0.session()));
    thread::scope(|scope| {
        let listing = scope.spawn(|| slurm.says("squeue -o %i"));
        thread::sleep(Duration::from_secs(2));
        assert!(!listing.is_finished());
        drop(crowd);
        assert_eq!(listing.join().unwrap(), "JOBID");
    });
}

#[test]
fn srun_is_there_after_the_workers_binary_has_been_replaced() {
    let slurm = Slurm::start(&["--workers=0"]);
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let binary = folder.path().join("tablestack");
    fs::hard_link(env!("CARGO_BIN_EXE_tablestack"), &binary).unwrap();
    let mut worker = Command::new(&binary);
    worker.args(["worker", "--cluster", &slurm.0.path("access.toml")]).env("PATH", "/usr/bin:/bin");
    let _worker = Background::start(worker.env("TABLESTACK_LOG", "error"));
    drop(folder);
    assert_eq!(slurm.says("sbatch -QW --export=NONE -o out --wrap 'srun echo step'; cat out"), "step");
}

#[test]
fn a_worker_in_an_allocation_offers_only_its_memory() {
    let slurm = Slurm::start(&["--workers=0"]);
    let _worker =
        slurm.0.start_worker_with(&[], &[("SLURM_MEM_PER_CPU", "500"), ("SLURM_CPUS_ON_NODE", "2")]);
    eventually("it has joined", || slurm.says("sinfo -Nh -o %m") == "1000");
}

#[test]
fn a_job_that_names_a_bad_file_fails_while_another_worker_is_busy() {
    let slurm = Slurm::start(&["--workers=2", "--slots=2"]);
    slurm.says("sbatch -QW --wrap 'touch file'; sbatch -c 2 --wrap 'sleep 999'");
    slurm.await_states("1|COMPLETED; 2|RUNNING");
    slurm.says("sbatch -o file/log --wrap true; sbatch -i absent --wrap true; echo '#!/bin/bsah' | sbatch");
    slurm.await_states("1|COMPLETED; 2|RUNNING; 3|FAILED; 4|FAILED; 5|FAILED");
    assert!(slurm.says("scontrol show job 3").contains("cannot write file/log"));
}

#[test]
fn a_job_that_may_not_run_again_completes_as_a_drain_begins() {
    let slurm = Slurm::start(&["--workers=0"]);
    let worker = slurm.0.start_worker(&["--drain=600"]);
    slurm.says("mkfifo go; sbatch --no-requeue --wrap 'exec 3<> go; : > began; read word <&3'");
    slurm.says("until [ -e began ]; do sleep 0.05; done");
    // A process that starts another blocks all signals meanwhile, and so leaves a doubt for a moment.
    thread::sleep(Duration::from_secs(4));
    worker.signal(Signal::TERM);
    let mut pipe = fs::File::options().read(true).write(true).open(slurm.0.path("work/go")).unwrap();
    pipe.write_all(b"go\n").unwrap();
    slurm.await_states("1|COMPLETED");
}

#[test]
fn no_job_runs_in_a_folder_where_it_could_not_read_its_own_files() {
    if !can_confine() {
        return report_untested("user namespaces and Landlock");
    }
    let slurm = Slurm::start(&["--workers=0"]);
    let _fenced = start_confined_worker(&slurm.0, "", &[]);
    let job = "sbatch -QW -o log --wrap 'mkdir out; seq 100 > out/all; cat out/all | wc -l'";
    assert_eq!(slurm.says(&format!("{job}; cat log")), "100");
    assert!(slurm.says(&format!("cd ..; {job} || cat log")).contains("run it in another folder"));
    let _sound = slurm.0.start_worker(&["--name=sound"]);
    eventually("it has joined", || slurm.says("sinfo -h -o %N").contains("sound"));
    assert_eq!(slurm.says(&format!("cd ..; {job}; cat log")), "100");
}
