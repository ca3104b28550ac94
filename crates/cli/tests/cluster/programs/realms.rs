//! Teams stay apart on a worker while directories are closed, and while its scratch folder is cleaned.

use super::credentials::{can_confine, start_confined_worker};
use super::{log, script};
use crate::driving::Background;
use crate::harness::{Cluster, eventually, is_running, report_untested};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::fs;
use std::path::Path;

const SEARCH: &str = "cd /; grep -rls hush $SCRATCH";

struct Lab {
    worker: Background,
    cluster: Cluster,
}

impl Lab {
    fn start() -> Lab {
        Lab::with_worker(Cluster::start_worker)
    }

    fn with_worker(start: fn(&Cluster, &[&str]) -> Background) -> Lab {
        let cluster = Cluster::with_teams(&["--workers=0", "--partitions=1"]);
        cluster.put("/vision/large", &b"hush\n".repeat(1 << 20));
        ["scratch", "notes"].iter().for_each(|it| fs::create_dir(cluster.path(it)).unwrap());
        Lab { worker: start(&cluster, &["--slots=3", "--scratch", &cluster.path("scratch")]), cluster }
    }

    fn submit(&self, who: &str, job: &str, text: &str, inputs: Value) {
        let [notes, scratch, access] =
            ["notes", "scratch", &format!("{who}.toml")].map(|it| self.cluster.path(it));
        let task = script("t", text, json!({"inputs": inputs, "env": {"NOTES": notes, "SCRATCH": scratch}}));
        let arguments = ["--cluster", &access, "submit", "-", "--name", job];
        self.cluster.run_with_input(&arguments, format!("{task}\n").as_bytes()).ok();
    }

    fn await_note(&self, name: &str) {
        eventually("the program has got there", || {
            Path::new(&self.cluster.path("notes")).join(name).exists()
        });
    }

    fn printed_by(&self, job: &str) -> Value {
        self.cluster.run(&["job", "wait", job]).ok();
        log(&self.cluster, job, "t")["stdout"].clone()
    }
}

#[test]
fn what_a_team_had_on_a_worker_before_its_directory_was_closed_is_hidden_too() {
    if !can_confine() {
        return report_untested("user namespaces and Landlock");
    }
    let lab = Lab::start();
    lab.submit("ann", "first", "head -1 in", json!({"in": "/vision/large"}));
    assert_eq!(lab.printed_by("first"), "hush\n");
    lab.cluster.run(&["team", "set", "third", "--directory", "/third"]).ok();
    let work = "head -1 in > own; touch $NOTES/began; sleep 600";
    lab.submit("ann", "running", work, json!({"in": "/vision/large"}));
    lab.await_note("began");
    lab.cluster.close("vision");
    for who in ["bob", "cy"] {
        lab.submit(who, who, &format!("{SEARCH}; echo end"), json!({}));
        assert_eq!(lab.printed_by(who), "end\n");
    }
    lab.cluster.run(&["job", "cancel", "running"]).ok();
}

#[test]
fn a_cleaning_of_the_scratch_folder_uncovers_no_team() {
    if !can_confine() {
        return report_untested("user namespaces and Landlock");
    }
    let lab = Lab::start();
    lab.cluster.close("vision");
    let search = format!(
        "touch $NOTES/began; until [ -e $NOTES/go ]; do sleep 0.05; done; {SEARCH} >> $NOTES/seen; true"
    );
    lab.submit("bob", "search", &search, json!({}));
    lab.await_note("began");
    for entry in fs::read_dir(lab.cluster.path("scratch")).unwrap() {
        fs::remove_dir_all(entry.unwrap().path()).unwrap();
    }
    lab.submit("ann", "own", "touch $NOTES/go; sleep 600", json!({"in": "/vision/large"}));
    lab.printed_by("search");
    assert_eq!(fs::read_to_string(lab.cluster.path("notes/seen")).unwrap(), "");
    lab.cluster.run(&["job", "cancel", "own"]).ok();
}

#[test]
fn a_task_that_began_before_the_clusters_first_directory_is_hidden_from_later_ones() {
    if !can_confine() {
        return report_untested("user namespaces and Landlock");
    }
    for lab in [Lab::start(), Lab::with_worker(|cluster, flags| start_confined_worker(cluster, "", flags))] {
        let work =
            "head -1 in > own; touch $NOTES/began; until [ -e $NOTES/go ]; do sleep 0.05; done; cat own";
        lab.submit("ann", "running", work, json!({"in": "/vision/large"}));
        lab.await_note("began");
        lab.cluster.close("vision");
        for who in ["bob", "cy"] {
            lab.submit(who, who, &format!("{SEARCH}; echo end"), json!({}));
            assert_eq!(lab.printed_by(who), "end\n");
        }
        fs::write(lab.cluster.path("notes/go"), "").unwrap();
        assert_eq!(lab.printed_by("running"), "hush\n");
        assert_eq!(lab.cluster.session().query("select max(attempts) from tasks"), "1");
    }
}

#[test]
fn a_program_that_fails_of_a_cleaning_starts_again() {
    if !can_confine() {
        return report_untested("user namespaces and Landlock");
    }
    let lab = Lab::start();
    lab.cluster.close("vision");
    let work = "[ -e $NOTES/began ] && exit; echo $$ > $NOTES/id; mv $NOTES/id $NOTES/began; \
                until [ -e $NOTES/go ]; do sleep 0.05; done; exit 1";
    lab.submit("ann", "busy", work, json!({}));
    lab.await_note("began");
    let id = fs::read_to_string(lab.cluster.path("notes/began")).unwrap().trim().parse().unwrap();
    // The program fails before the worker can notice the cleaning.
    let worker = Pid::from_child(&lab.worker.0);
    lab.worker.pause();
    for entry in fs::read_dir(lab.cluster.path("scratch")).unwrap() {
        fs::remove_dir_all(entry.unwrap().path()).unwrap();
    }
    fs::write(lab.cluster.path("notes/go"), "").unwrap();
    eventually("the program has failed", || !is_running(id));
    kill_process(worker, Signal::CONT).unwrap();
    lab.printed_by("busy");
}
