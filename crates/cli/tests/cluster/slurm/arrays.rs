//! The numbers of arrays, their limits, and how they are cancelled.

use super::Slurm;
use crate::harness::eventually;

/// An element ends when it has a file, with the code that is in that.
const HELD: &str = "--wrap 'f=end$SLURM_ARRAY_TASK_ID; until [ -s $f ]; do sleep 0.05; done; exit $(cat $f)'";

#[test]
fn an_arrays_number_is_no_elements_and_has_the_state_of_the_whole() {
    let slurm = Slurm::start(&["--workers=1", "--slots=4"]);
    slurm.says(&format!("echo 0 > end1; sbatch -a 1-4 {HELD}"));
    slurm.await_states("1_1|COMPLETED; 1_2|RUNNING; 1_3|RUNNING; 1_4|RUNNING");
    let by_numbers = || slurm.says("sacct -XnP -o JobIdRaw,State");
    assert_eq!(by_numbers(), "1|RUNNING; 2|COMPLETED; 3|RUNNING; 4|RUNNING; 5|RUNNING");
    slurm
        .says("scancel 2 3; sbatch -QW -d afterok:2 --wrap true; sbatch -QW -a 7 -d aftercorr:6 --wrap true");
    slurm.await_states("1_1|COMPLETED; 1_2|CANCELLED; 1_3|RUNNING; 1_4|RUNNING; 6|COMPLETED; 7_7|COMPLETED");
    slurm.says("echo 0 | tee end3 end4");
    eventually("the array has ended", || slurm.says("squeue -h").is_empty());
    assert_eq!(
        by_numbers(),
        "1|CANCELLED; 2|COMPLETED; 3|CANCELLED; 4|COMPLETED; 5|COMPLETED; 6|COMPLETED; 7|COMPLETED; 8|COMPLETED"
    );
}

#[test]
fn only_so_many_elements_run_at_a_time_however_the_earlier_ones_end() {
    let slurm = Slurm::start(&["--workers=1", "--slots=8"]);
    let alone =
        "mkdir turn || touch clash; sleep 0.1; rmdir turn; echo >> ran; [ $SLURM_ARRAY_TASK_ID != 2 ]";
    slurm.shell(&format!("sbatch -W -a 1-6%1 --wrap '{alone}'")).fails(1, "");
    assert_eq!(slurm.says("wc -l < ran; find -name clash"), "6");

    slurm.says(&format!("sbatch -a 1-5%2 {HELD}; scancel 8_3"));
    let listed = || slurm.says("squeue -h -o '%K %t'");
    eventually("two run", || listed() == "1 R; 2 R; 4 PD; 5 PD");
    slurm.says("echo 1 > end2");
    eventually("the next runs", || listed() == "1 R; 4 R; 5 PD");
    assert_eq!(slurm.says("squeue -h -t PD -o %r"), "JobArrayTaskLimit");
    slurm.says("scancel 8_1");
    eventually("the last runs", || listed() == "4 R; 5 R");
}

#[test]
fn cancelling_the_pending_elements_spares_those_that_start_meanwhile() {
    let slurm = Slurm::start(&["--workers=1", "--slots=8"]);
    let halves = "exec > out/$SLURM_ARRAY_TASK_ID; echo first; sleep 0.1; echo second";
    slurm.says(&format!(
        "mkdir out; sbatch -a 1-3000 -o /dev/null --wrap '{halves}'
         until [ $(ls out | wc -l) -gt 8 ]; do sleep 0.05; done; scancel --state=PENDING 1"
    ));
    eventually("the array has ended", || slurm.says("squeue -h").is_empty());
    assert_eq!(
        slurm.says("grep -L second out/* || true; sacct -nP -o state | sort -u"),
        "CANCELLED; COMPLETED"
    );
}

#[test]
fn an_element_that_cancels_its_array_is_the_last_to_go() {
    let slurm = Slurm::start(&["--workers=1", "--slots=300"]);
    let first = "until [ $(ls began | wc -l) = 300 ]; do sleep 0.05; done; scancel $SLURM_ARRAY_JOB_ID";
    slurm.says(&format!(
        "cp ../access.toml .; export TABLESTACK_CLUSTER=$PWD/access.toml; mkdir began; sbatch -a 1-300 -o /dev/null \
         --wrap 'touch began/$SLURM_JOB_ID; if [ $SLURM_ARRAY_TASK_ID = 1 ]; then {first}; fi; exec sleep 999'"
    ));
    eventually("all are cancelled", || slurm.says("sacct -nP -o state | sort -u") == "CANCELLED");
}

#[test]
fn a_whole_array_waits_for_resources() {
    let slurm = Slurm::start(&["--workers=0"]);
    assert_eq!(
        slurm.says("sbatch -Q -a 1-2 --wrap true 2>/dev/null; squeue -h -o %r"),
        "Resources; Resources"
    );
}

#[test]
fn no_pending_element_starts_once_a_hold_has_returned() {
    let slurm = Slurm::start(&["--workers=2", "--slots=4"]);
    slurm.says(
        "touch started; sbatch -Q --export=NONE -o /dev/null -a 1-3000 --wrap 'echo $SLURM_ARRAY_TASK_ID >> started'
         until [ $(wc -l < started) -gt 200 ]; do sleep 0.02; done
         scontrol hold 1; squeue -h -t PENDING -o %K > pending",
    );
    let leased = "select count(*) from tasks where state in ('reserved', 'running')";
    eventually("no worker has an element", || slurm.0.session().query(leased) == "0");
    assert_eq!(slurm.says("test -s pending; sort pending started | uniq -d"), "");
}

#[test]
fn variables_narrow_what_is_cancelled_and_listed() {
    let slurm = Slurm::start(&["--workers=0"]);
    let script = "sbatch -Q -J kept --wrap true 2>/dev/null
        for filter in STATE=RUNNING NAME=other PARTITION=other ACCOUNT=other; do env SCANCEL_$filter scancel --me; done
        squeue -h -o %j; SQUEUE_STATES=RUNNING squeue -h";
    assert_eq!(slurm.says(script), "kept");
}
