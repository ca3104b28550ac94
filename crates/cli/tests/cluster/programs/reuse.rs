//! `--reuse`: what runs again, what does not, and what is never replaced.

mod before_upgrade;
mod chains;
mod ownership;
mod remnants;
mod validation;

use super::{error, log, script};
use crate::harness::{Cluster, Outcome, eventually};
use serde_json::{Value, json};
use std::fs;
use tablestack_protocol::files::FileOp;

/// A program that notes each of its runs outside the cluster.
pub(super) fn step(cluster: &Cluster, id: &str, after: &[&str], command: &str, files: Value) -> Value {
    let mut task = script(id, &format!("echo {id} >> {}; {command}", cluster.path("ran")), files);
    task["after"] = after.into();
    task
}

/// The steps that have run since the last call, in order of their ids.
pub(super) fn ran(cluster: &Cluster) -> Vec<String> {
    let noted = fs::read_to_string(cluster.path("ran")).unwrap_or_default();
    fs::write(cluster.path("ran"), "").unwrap();
    let mut ids: Vec<_> = noted.lines().map(String::from).collect();
    ids.sort();
    ids.dedup();
    ids
}

pub(super) fn reusing(cluster: &Cluster, verb: &str, name: &str, tasks: &[Value]) -> Outcome {
    let file: String = tasks.iter().map(|task| format!("{task}\n")).collect();
    cluster.run_with_input(&[verb, "-", "--name", name, "--reuse", "--json"], file.as_bytes())
}

/// Runs the tasks with `--reuse`, removes their job, and returns those that ran.
#[track_caller]
fn resume(cluster: &Cluster, tasks: &[Value]) -> String {
    reusing(cluster, "run", "resumed", tasks).ok();
    cluster.run(&["job", "rm", "resumed"]).ok();
    ran(cluster).join(" ")
}

/// Runs the tasks with `--reuse`, removes their job, and returns why `task` has failed.
#[track_caller]
fn refusal(cluster: &Cluster, tasks: &[Value], task: &str) -> String {
    reusing(cluster, "run", "refused", tasks).fails(1, "failed");
    let why = error(cluster, "refused", task);
    cluster.run(&["job", "rm", "refused"]).ok();
    why
}

/// A place in a shell script where the test holds the program up.
struct Gate(String);

impl Gate {
    fn new(cluster: &Cluster, name: &str) -> Gate {
        Gate(cluster.path(name))
    }

    fn command(&self) -> String {
        format!("touch {0}; until [ -e {0}.go ]; do sleep 0.01; done", self.0)
    }

    fn await_program(&self) {
        eventually("the program is at its gate", || fs::exists(&self.0).unwrap());
    }

    fn open(&self) {
        fs::write(format!("{}.go", self.0), "").unwrap();
    }
}

/// Gives a file other bytes, and keeps its time.
pub(super) fn replace_stealthily(cluster: &Cluster, name: &str, bytes: &[u8]) {
    let path = name.parse().unwrap();
    let at = Some(cluster.with_client(async |client| Ok(client.files().stat(&path).await?.created_at)));
    cluster.run(&["fs", "rm", name]).ok();
    cluster.put(name, bytes);
    let set_time = vec![FileOp::SetTime { path: path.clone(), at }];
    cluster.with_client(async |client| Ok(client.files().transact(&path, set_time).await?));
}

fn copies(from: &str, to: &str) -> Value {
    json!({"inputs": {"in": from}, "outputs": {"out": to}})
}

#[test]
fn a_mended_job_runs_only_what_has_changed() {
    let cluster = &Cluster::start(&[]);
    cluster.put("/raw", b"abc");
    let job = |second| {
        [
            step(cluster, "a", &[], "tr a-z A-Z < in > out", copies("/raw", "/a")),
            step(cluster, "b", &["a"], second, copies("/a", "/b")),
            step(cluster, "c", &["b"], "cp in out", copies("/b", "/c")),
        ]
    };
    cluster.with_job("run", "first", job("exit 1")).fails(1, "failed");
    assert_eq!(ran(cluster), ["a", "b"]);
    let mut mended = job("cat in in > out");
    let report = reusing(cluster, "run", "second", &mended).ok().json();
    assert_eq!((&report["done"], &report["reused"]), (&json!(3), &json!(1)));
    assert_eq!((ran(cluster).join(" "), cluster.get("/c")), ("b c".into(), b"ABCABC".into()));
    assert!(log(cluster, "second", "a")["stderr"].as_str().unwrap().contains("reused"));
    for name in ["first", "second"] {
        reusing(cluster, "run", name, &mended).fails(2, "choose another name");
        cluster.run(&["job", "rm", name]).ok();
    }

    cluster.kill_all();
    cluster.heal();
    mended[0]["exec"]["timeout_s"] = 900.into();
    mended[0]["retries"] = 2.into();
    assert_eq!(reusing(cluster, "run", "third", &mended).ok().json()["digest"], report["digest"]);
    assert_eq!(resume(cluster, &mended), "");
    cluster.run(&["fs", "rm", "/c"]).ok();
    assert_eq!(resume(cluster, &mended), "c");
    replace_stealthily(cluster, "/b", b"edited");
    assert!(refusal(cluster, &mended, "b").contains("would delete /b"));
    assert_eq!(cluster.get("/b"), b"edited");
    cluster.run(&["fs", "rm", "/b"]).ok();
    assert_eq!((resume(cluster, &mended), cluster.get("/b")), ("b c".into(), b"ABCABC".into()));
    replace_stealthily(cluster, "/raw", b"xyz");
    assert_eq!((resume(cluster, &mended), cluster.get("/c")), ("a b c".into(), b"XYZXYZ".into()));
    mended[2]["slots"] = 2.into();
    assert_eq!(resume(cluster, &mended), "c");
    cluster.with_job("run", "plain", mended).fails(1, "failed");
    assert_eq!(error(cluster, "plain", "a"), "/a: exists already");
}

#[test]
fn a_change_reaches_tasks_that_read_none_of_its_files() {
    let cluster = &Cluster::start(&[]);
    let outside = cluster.path("outside");
    let job = |word| {
        let mut hearer = step(cluster, "hearer", &[], "touch out", json!({"outputs": {"out": "/heard"}}));
        hearer["messages"] = 1.into();
        let sim = json!({"writes": [{"path": "/sim", "bytes": 9}], "sends": [{"to": "hearer", "bytes": 1}]});
        [
            step(cluster, "bare", &[], &format!("echo {word} > {outside}"), json!({})),
            json!({"id": "barrier", "after": ["bare"], "sim": sim}),
            step(
                cluster,
                "copy",
                &["barrier"],
                &format!("cp {outside} out"),
                json!({"outputs": {"out": "/copy"}}),
            ),
            hearer,
        ]
    };
    cluster.with_job("run", "first", job("one")).ok();
    ran(cluster);
    assert_eq!(resume(cluster, &job("one")), "bare hearer");
    assert_eq!(resume(cluster, &job("two")), "bare copy hearer");
    assert_eq!(cluster.get("/copy"), b"two\n");
}

#[test]
fn outputs_are_reused_only_whole_and_in_their_places() {
    let cluster = &Cluster::start(&[]);
    let outputs = json!({"outputs": {"d/": "/d", "x": "/x", "y": "/y"}});
    let make = "mkdir -p d/sub d/empty; echo 1 > d/1; echo 2 > d/sub/2; echo x > x; echo y > y";
    let lists = json!({"inputs": {"d/": "/d"}, "outputs": {"out": "/list"}});
    let job = [
        step(cluster, "make", &[], make, outputs),
        step(cluster, "read", &["make"], "(find d | sort; cat d/1 d/sub/2) > out", lists),
    ];
    let digest = cluster.with_job("run", "first", job.clone()).ok().json()["digest"].clone();
    let (list, _) = (cluster.get("/list"), ran(cluster));
    assert_eq!(reusing(cluster, "run", "second", &job).ok().json()["digest"], digest);
    // What a user has put, moved or edited must go before the task can run.
    let harms: [(_, &[_]); _] = [
        ("mv /x /t; mv /y /x; mv /t /y", &["/x", "/y"]),
        ("rm /d/sub/2", &[]),
        ("mkdir /d/sub/new", &[]),
        ("mv /d/1 /d/3", &["/d/3"]),
        ("rm /d/1; put - /d/1", &["/d/1"]),
    ];
    for (harm, users) in harms {
        assert_eq!(resume(cluster, &job), "");
        for command in harm.split("; ") {
            cluster.run(&Vec::from_iter(["fs"].into_iter().chain(command.split(' ')))).ok();
        }
        for path in users {
            assert!(refusal(cluster, &job, "make").contains(&format!("would delete {path},")), "{harm}");
            cluster.run(&["fs", "rm", "--recursive", path]).ok();
        }
        assert_eq!(resume(cluster, &job), "make read", "{harm}");
        assert_eq!((cluster.get("/list"), cluster.get("/x")), (list.clone(), b"x\n".into()));
    }
}

#[test]
fn a_stale_folder_takes_with_it_no_file_of_a_user_or_of_its_own_job() {
    let cluster = &Cluster::start(&[]);
    let make = |word, after| {
        step(
            cluster,
            "make",
            after,
            &format!("mkdir d; printf {word} > d/x"),
            json!({"outputs": {"d/": "/d"}}),
        )
    };
    resume(cluster, &[make("one", &[])]);
    cluster.put("/d/my/notes", b"precious");
    reusing(cluster, "run", "noted", &[make("two", &[])]).fails(1, "failed");
    assert!(error(cluster, "noted", "make").contains("would delete /d/my/notes"));
    assert_eq!((cluster.get("/d/my/notes"), cluster.get("/d/x")), (b"precious".into(), b"one".into()));
    cluster.run(&["fs", "mv", "/d/my/notes", "/notes"]).ok();
    cluster.run(&["job", "retry", "noted"]).ok();
    cluster.run(&["job", "wait", "noted"]).ok();
    assert_eq!(cluster.get("/d/x"), b"two");

    let inner = step(cluster, "inner", &[], "cp in out", copies("/notes", "/d/inner"));
    reusing(cluster, "run", "nested", &[inner, make("three", &["inner"])]).fails(1, "failed");
    assert!(error(cluster, "nested", "make").contains("holds an output of this job"));
    assert_eq!(cluster.get("/d/inner"), b"precious");
}

#[test]
fn what_an_earlier_run_left_in_an_input_folder_is_not_read() {
    let cluster = &Cluster::start(&[]);
    let job = |parts: &[&str]| {
        let part = |id: &&str| {
            step(
                cluster,
                id,
                &[],
                &format!("echo {id} > out"),
                json!({"outputs": {"out": format!("/parts/{id}")}}),
            )
        };
        let files = json!({"inputs": {"parts/": "/parts"}, "outputs": {"out": "/parts/all"}});
        Vec::from_iter(parts.iter().map(part).chain([step(
            cluster,
            "merge",
            parts,
            "cat parts/* > out",
            files,
        )]))
    };
    assert_eq!(resume(cluster, &job(&["1", "2"])), "1 2 merge");
    assert_eq!(resume(cluster, &job(&["1", "2"])), "");
    assert_eq!(resume(cluster, &job(&["1", "2", "3"])), "3 merge");
    assert_eq!(cluster.get("/parts/all"), b"1\n2\n3\n");
    reusing(cluster, "run", "fewer", &job(&["1", "3"])).fails(1, "failed");
    assert!(error(cluster, "fewer", "merge").contains("it reads /parts/2, which an earlier job left"));
    cluster.run(&["fs", "rm", "/parts/2"]).ok();
    assert_eq!(resume(cluster, &job(&["1", "3"])), "merge");
    assert_eq!(cluster.get("/parts/all"), b"1\n3\n");
}

#[test]
fn a_mistaken_output_replaces_no_input_no_folder_of_data_and_nothing_of_its_own_job() {
    let cluster = &Cluster::start(&[]);
    cluster.put("/data/raw", b"precious");
    let job = [
        step(cluster, "in place", &[], "rev in > out", copies("/data/raw", "/data/raw")),
        step(cluster, "folder", &[], "mkdir d", json!({"outputs": {"d/": "/data"}})),
        step(cluster, "once", &[], "cp in out", copies("/data/raw", "/twice")),
        step(cluster, "again", &["once"], "rev in > out", copies("/data/raw", "/twice")),
        json!({"id": "sim", "sim": {"reads": ["/data/raw"], "writes": [{"path": "/data/raw", "bytes": 1}]}}),
    ];
    reusing(cluster, "run", "job", &job).fails(1, "failed");
    let reasons = [
        ("in place", "reads it"),
        ("folder", "no program's output"),
        ("again", "of this job"),
        ("sim", "exists"),
    ];
    for (task, why) in reasons {
        assert!(error(cluster, "job", task).contains(why), "{task}");
    }
    assert_eq!(ran(cluster), ["once"]);
    assert_eq!([cluster.get("/data/raw"), cluster.get("/twice")], [b"precious"; 2]);
}

#[test]
fn of_two_jobs_that_race_the_later_has_the_last_word() {
    let cluster = &Cluster::start(&[]);
    for (case, later_word) in [("same", "early"), ("mended", "late"), ("undone", "original")] {
        let (gate, path) = (cluster.path(case), format!("/{case}"));
        // Only the first run that says "early" waits.
        let job = |word| {
            let wait =
                format!("[ {word} = early ] && mkdir {gate} && until [ -e {gate}/go ]; do sleep 0.01; done");
            [step(
                cluster,
                "a",
                &[],
                &format!("{wait}; printf {word} > out"),
                json!({"outputs": {"out": path}}),
            )]
        };
        resume(cluster, &job("original"));
        reusing(cluster, "submit", case, &job("early")).ok();
        eventually("the earlier job's program runs", || fs::exists(&gate).unwrap());
        resume(cluster, &job(later_word));
        fs::write(format!("{gate}/go"), "").unwrap();
        let earlier = cluster.run(&["job", "wait", case, "--json"]);
        if case == "same" {
            assert_eq!(earlier.ok().json()["reused"], 1);
        } else {
            earlier.fails(1, "failed");
            assert!(error(cluster, case, "a").contains("a later job has made it differently"));
        }
        assert_eq!(cluster.get(&path), later_word.as_bytes());
    }
}

#[test]
fn an_array_that_has_grown_runs_only_its_new_items() {
    let cluster = Cluster::start(&[]);
    let exec = |flags: &[&str]| {
        let command = ["--json", "--output=out=/items/{}", "--", "sh", "-c", "echo {} > out"];
        cluster.run(&[&["exec"], flags, &command].concat()).ok().json()["reused"].clone()
    };
    assert_eq!([exec(&["--array=1-30"]), exec(&["--array=1-40", "--reuse"])], [0, 30]);
    assert_eq!(cluster.get("/items/40"), b"40\n");
}
