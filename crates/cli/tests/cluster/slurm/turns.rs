//! The steps of one job share out its CPUs, memory and GPUs.

use super::Slurm;

const FLAGS: [&str; 3] = ["--workers=1", "--slots=8", "--resource=gpu=2"];

impl Slurm {
    /// Starts five steps that go on until all have either started or said that they wait. Returns how many had started by
    /// then, and how many ran in the end.
    #[track_caller]
    fn packs(&self, job: &str, step: &str) -> String {
        let script = format!(
            "rm -f go; : > started; : > waiting
            for n in 1 2 3 4 5; do
                srun {step} sh -c 'echo >> started; until [ -e go ]; do sleep 0.05; done' 2>> waiting &
            done
            until [ $(cat started waiting | wc -l) = 5 ]; do sleep 0.05; done
            wc -l < started; touch go; wait; wc -l < started"
        );
        self.prints(job, &script)
    }
}

#[test]
fn packed_steps_take_turns() {
    let slurm = Slurm::start(&FLAGS);
    for (job, step, at_once) in [
        ("-n 2", "--exclusive -N1 -n1", 2),
        ("-n 3", "--exact -n1", 3),
        ("-n 2", "-n1", 2),
        ("-n 4", "-n1 -c2", 2),
        ("-n 2 -c 3", "--exclusive -n1", 2),
        ("-c 4", "--exclusive -n1 -c1", 4),
        ("-n 4", "--whole -n1", 1),
        ("-n 2", "--overlap -n1", 5),
        ("-n 4 --mem=900", "-n1 --mem=300", 3),
        ("-n 4 --mem=900", "-n1 --mem-per-cpu=400", 2),
        ("-n 4 --gres=gpu:2", "-n1 --gres=gpu:1", 2),
        ("-n 4 --gres=gpu:2", "-n1", 1),
        ("-n 4 --gres=gpu:2", "-n1 --gres=none", 4),
    ] {
        assert_eq!(slurm.packs(job, step), format!("{at_once}; 5"), "{job}, {step}");
    }
}

#[test]
fn no_two_steps_hold_one_gpu_at_once() {
    let slurm = Slurm::start(&FLAGS);
    let script = "for n in $(seq 60); do
            srun -Q -n1 -G1 sh -c 'mkdir gpu$CUDA_VISIBLE_DEVICES && rmdir gpu$CUDA_VISIBLE_DEVICES && echo $SLURM_STEP_ID' &
        done | sort -n | cmp - <(seq 0 59) && echo all";
    assert_eq!(slurm.prints("-n 8 --gpus=2", script), "all");
}

#[test]
fn a_step_that_fits_passes_one_that_waits_and_a_killed_one_frees_its_cpus() {
    let slurm = Slurm::start(&FLAGS);
    let script = "exec 2>/dev/null
        srun -n1 sh -c 'sleep 999 & touch up; wait' & server=$!
        until [ -e up ]; do sleep 0.05; done
        srun -n2 echo wide 2> waiting & wide=$!
        until [ -s waiting ]; do sleep 0.05; done
        srun -n1 echo narrow; kill -KILL $server; wait $wide";
    assert_eq!(slurm.prints("-n 2", script), "narrow; wide; wide");
}

#[test]
fn a_step_does_not_wait_for_the_step_that_starts_it() {
    let slurm = Slurm::start(&FLAGS);
    assert_eq!(slurm.prints("-n 2", "srun -n1 -c2 srun -n2 -c1 echo inner"), "inner; inner");
    assert_eq!(slurm.prints("-n 1", "srun bash -c 'unset ${!SLURM_@}; srun echo inner; :'"), "inner");
}

#[test]
fn a_step_that_becomes_another_srun_keeps_its_gpu() {
    let slurm = Slurm::start(&FLAGS);
    let script =
        "srun -n1 -G1 srun sh -c 'echo $CUDA_VISIBLE_DEVICES > up; until [ -e go ]; do sleep 0.05; done' &
        until [ -s up ]; do sleep 0.05; done
        cat up; srun -n1 -G1 printenv CUDA_VISIBLE_DEVICES; touch go; wait";
    assert_eq!(slurm.prints("-n 2 --gpus=2", script), "0; 1");
}

#[test]
fn each_rank_sees_its_own_gpus() {
    let slurm = Slurm::start(&FLAGS);
    for (job, step, expected) in [
        ("-n 2 --gpus-per-task=1", "", "0: 0; 1: 1"),
        ("--gpus=2 --gpus-per-task=1", "", "0: 0; 1: 1"),
        ("-n 2 --gpus=2", "--gpus-per-task=1", "0: 0; 1: 1"),
        ("-n 2 --gpus-per-task=1", "--gpu-bind=none", "0: 0,1; 1: 0,1"),
        ("-n 2 --gpus=2", "", "0: 0,1; 1: 0,1"),
        ("--gpus=2 --ntasks-per-gpu=2", "", "0: 0; 1: 0; 2: 1; 3: 1"),
    ] {
        let script = format!("srun -l {step} printenv CUDA_VISIBLE_DEVICES | sort");
        assert_eq!(slurm.prints(job, &script), expected, "{job}, {step}");
    }
}

#[test]
fn a_rank_starts_as_many_threads_as_it_has_cpus() {
    let slurm = Slurm::start(&FLAGS);
    let show = "sh -c 'echo $OMP_NUM_THREADS [$MKL_NUM_THREADS] $RAYON_NUM_THREADS' | uniq";
    let script = format!("srun {show}; srun -n1 -c6 {show}; OMP_NUM_THREADS=5 srun {show}");
    assert_eq!(slurm.prints("-n 4 -c 2", &script), "2 [2] 2; 6 [6] 6; 5 [] 2");

    let srun = slurm.0.path("bin/srun");
    slurm
        .0
        .run(&[
            "exec",
            "--timeout=120",
            "--slots=4",
            "--name=plain",
            "--",
            &srun,
            "-n2",
            "printenv",
            "OMP_NUM_THREADS",
        ])
        .ok();
    assert_eq!(slurm.0.run(&["task", "log", "plain", "1"]).ok().text(), "2\n2\n");
}
