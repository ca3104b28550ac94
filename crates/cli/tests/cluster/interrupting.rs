//! Ctrl-C reaches a whole pipeline, so a job file's producer dies with its submitter.

use crate::driving::Background;
use crate::harness::{Cluster, Outcome, eventually, tablestack};
use crate::process::Process;
use rustix::process::Signal;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::process::Stdio;

#[test]
fn the_death_of_the_producer_is_not_taken_for_the_end_of_the_file() {
    let cluster = Cluster::start(&["--workers=1"]);
    let lines: Vec<_> = (0..600).map(|id| format!("{{\"id\":\"{id}\",\"sim\":{{}}}}\n")).collect();
    fs::write(cluster.path("job.jsonl"), lines.concat()).unwrap();
    for name in (0..20).map(|round| format!("job-{round}")) {
        let terminal = File::options().read(true).write(true).open("/dev/ptmx").unwrap();
        let mut command = cluster.command(&["run", "-", "--name", &name]);
        let mut run = Background::start(command.stdin(Stdio::piped()).stderr(terminal));
        let mut producer = run.0.stdin.take().unwrap();
        producer.write_all(lines[..300].concat().as_bytes()).unwrap();
        let shown = || cluster.run(&["job", "show", &name, "--json"]).text();
        eventually("the first block is saved", || shown().contains("\"tasks\":256"));

        // It wakes to find both the signal and the end of its input.
        let process = Process::with_id(run.0.id() as i32).unwrap();
        process.signal(Signal::STOP);
        eventually("it has stopped", || process.has_stopped());
        process.signal(Signal::INT);
        drop(producer);
        process.signal(Signal::CONT);
        assert_eq!(run.0.wait().unwrap().code(), Some(1));
        let report = cluster.run(&["run", &cluster.path("job.jsonl"), "--name", &name, "--json"]).ok().json();
        assert_eq!(report["done"], 600);
    }
}

#[test]
fn what_our_own_producers_leave_when_they_are_killed_is_no_job() {
    let array = ["exec", "--print", "--array=1-100000", "--", "true"];
    for producer in [&["generate", "independent"][..], &array] {
        for read_first in (0..10).map(|round| 1 + 7_001 * round) {
            let mut killed = Background::start(tablestack(producer).stdout(Stdio::piped()));
            let (mut pipe, mut file) = (killed.0.stdout.take().unwrap(), vec![0; read_first]);
            pipe.read_exact(&mut file).unwrap();
            drop(killed);
            pipe.read_to_end(&mut file).unwrap();
            Outcome::of(&mut tablestack(&["check", "-"]), &file).fails(2, "line");
        }
        let whole = Outcome::of(&mut tablestack(producer), b"").ok().stdout;
        assert!(Outcome::of(&mut tablestack(&["check", "-"]), &whole).ok().text().contains("100000 tasks"));
    }
}
