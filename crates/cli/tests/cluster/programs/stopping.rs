//! A program that exits because its worker was told to stop is not done.

use super::script;
use crate::driving::Background;
use crate::harness::{Cluster, eventually};
use crate::process::Process;
use rustix::process::Signal;
use serde_json::json;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

/// On SIGTERM, or slowly on SIGINT, it exits with `$CODE`, and leaves half of its output.
const OBEDIENT: &str = r#"
    trap 'exit $CODE' TERM
    trap 'sleep 1; exit $CODE' INT
    echo first > out; sleep 0.5
    cat /proc/$KEEPER/stat /proc/$$/stat > "$NOTE.draft"; mv "$NOTE.draft" "$NOTE"
    until [ -e "$NOTE.go" ]; do sleep 0.01; done
    sleep 0.6; echo second >> out
"#;

struct Scene {
    worker: Background,
    cluster: Cluster,
    keeper: Process,
    program: Process,
}

impl Scene {
    fn new(launch: &str, code: &str) -> Scene {
        let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
        // A script's `&` has the worker ignore SIGINT in the same way.
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"trap '' INT; exec "$0" worker --drain=600 --cluster "$1""#]);
        shell.arg(cluster.command(&[]).get_program()).arg(cluster.path("access.toml"));
        let worker = Background::start(shell.env("TABLESTACK_LOG", "error"));
        let note = cluster.path("note");
        let more =
            json!({"env": {"OBEDIENT": OBEDIENT, "CODE": code, "NOTE": note}, "outputs": {"out": "/out"}});
        cluster
            .with_job("submit", "job", [script("t", &format!("export KEEPER=$PPID; {launch}"), more)])
            .ok();
        eventually("the program has begun", || fs::exists(&note).unwrap());
        let note = fs::read_to_string(note).unwrap();
        let (keeper, program) = note.split_once('\n').unwrap();
        Scene {
            worker,
            cluster,
            keeper: Process::described_by(keeper),
            program: Process::described_by(program),
        }
    }

    #[track_caller]
    fn finish(&self, reruns: u32) {
        fs::write(self.cluster.path("note.go"), "").unwrap();
        let _another = self.cluster.start_worker(&[]);
        let report = self.cluster.run(&["job", "wait", "job", "--json"]).ok().json();
        assert_eq!(self.cluster.get("/out"), b"first\nsecond\n");
        assert_eq!(report["reruns"], reruns);
    }
}

#[test]
fn a_program_that_obeys_a_signal_before_its_worker_hears_runs_again_and_uses_no_retry() {
    let (direct, wrapped) = (r#"exec sh -c "$OBEDIENT""#, r#"sh -c "$OBEDIENT"; true"#);
    for (launch, code, reaches_keeper) in [(direct, "0", true), (direct, "1", true), (wrapped, "0", false)] {
        let scene = Scene::new(launch, code);
        scene.program.signal(Signal::TERM);
        // `eventually` would notice the exit later than a signal spreads.
        while scene.program.is_running() {
            thread::sleep(Duration::from_millis(10));
        }
        if reaches_keeper {
            scene.keeper.signal(Signal::TERM);
        }
        scene.worker.signal(Signal::TERM);
        scene.finish(1);
    }
}

#[test]
fn a_program_that_finishes_while_its_worker_drains_is_done() {
    let scene = Scene::new(r#"exec sh -c "$OBEDIENT""#, "0");
    scene.worker.signal(Signal::TERM);
    scene.finish(0);
}

#[test]
fn a_program_that_obeys_an_interrupt_runs_again_though_its_worker_was_started_deaf_to_that() {
    let scene = Scene::new(r#"exec sh -c "$OBEDIENT""#, "0");
    scene.program.signal(Signal::INT);
    scene.keeper.signal(Signal::INT);
    scene.worker.signal(Signal::INT);
    scene.finish(1);
}

#[test]
fn a_program_that_waits_for_the_signal_and_has_no_handler_runs_again() {
    let waits = r#"exec python3 -c '
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
note, out = os.environ["NOTE"], open("out", "w")
print("first", file=out)
os.system(f"cat /proc/$KEEPER/stat /proc/{os.getpid()}/stat > {note}.draft; mv {note}.draft {note}")
if os.path.exists(note + ".go") or not signal.sigtimedwait([signal.SIGTERM], 600):
    print("second", file=out)
out.close()'"#;
    let scene = Scene::new(waits, "0");
    scene.worker.signal(Signal::TERM);
    thread::sleep(Duration::from_millis(100));
    scene.program.signal(Signal::TERM);
    scene.finish(1);
}
