//! The variables of jobs and steps, and the patterns of their files.

use super::Slurm;

#[test]
fn a_job_has_its_submitters_variables_and_none_of_its_workers() {
    let slurm = Slurm::start(&["--workers=0"]);
    let of_worker =
        [("PYTHONPATH", "old"), ("OMP_NUM_THREADS", "7"), ("PYTHONHASHSEED", "7"), ("HOME", "/worker")];
    let _worker = slurm.0.start_worker_with(&[], &of_worker);
    let show = "echo [$PYTHONPATH] [$HOME] [$MINE] $SLURM_MINE $OMP_NUM_THREADS $PYTHONHASHSEED $ENVIRONMENT";
    let prints = |export| {
        slurm.says(&format!(
            "MINE=1 SLURM_MINE=2 sbatch -QW -o out --export={export} --wrap '{show}'; cat out"
        ))
    };
    assert_eq!(prints("ALL"), "[] [] [1] 2 1 0 BATCH");
    assert_eq!(prints("NONE"), "[] [/worker] [] 2 1 0 BATCH");
    assert_eq!(prints("MINE"), "[] [/worker] [1] 2 1 0 BATCH");
    assert_eq!(prints("NIL"), "[] [] [] 2 1 0 BATCH");
}

#[test]
fn tasks_are_counted_only_if_asked_for_and_steps_count_from_zero() {
    let slurm = Slurm::start(&["--workers=1"]);
    let script =
        "echo [$SLURM_NTASKS]; srun -n1 printenv SLURM_STEP_ID SLURM_NTASKS; srun -n1 printenv SLURM_STEP_ID";
    assert_eq!(slurm.prints("", script), "[]; 0; 1; 1");
    assert_eq!(slurm.prints("-n 2", script), "[2]; 0; 1; 1");
    let script =
        "export A=1 B=2; for it in NONE A,C=3 ALL,C=3; do srun --export=$it sh -c 'echo [$A$B$C]'; done";
    assert_eq!(slurm.prints("", script), "[]; [13]; [123]");
}

#[test]
fn each_element_and_each_run_can_have_its_own_file() {
    let slurm = Slurm::start(&["--workers=1"]);
    let array = "sbatch -QW -a 9-11 -o row-%b -e run-%S --wrap 'echo $SLURM_ARRAY_TASK_ID'";
    assert_eq!(slurm.says(&format!("{array}; cat row-[019]; ls run-s* | wc -l")), "10; 11; 9; 3");

    slurm.says(
        "sbatch -o try-%r --wrap 'echo try $SLURM_RESTART_COUNT; [ $SLURM_RESTART_COUNT ] || sleep 999'",
    );
    slurm.says("until [ -s try-0 ]; do sleep 0.05; done");
    slurm.0.kill(&["worker-1"]);
    slurm.0.heal();
    slurm.says("sbatch -QW -d afterok:5 --wrap true");
    assert_eq!(
        slurm.says("cat try-0 try-1; scontrol show job 5 | grep -c 'StdOut=.*/try-1'"),
        "try; try 1; 1"
    );
}

#[test]
fn a_url_is_no_file_or_folder_of_a_job() {
    let slurm = Slurm::start(&["--workers=0"]);
    for option in ["--output", "--error", "--input", "--chdir"] {
        slurm.shell(&format!("sbatch {option}=s3://bucket/x --wrap true")).fails(1, "is a URL");
    }
}
