//! A submission is whole only if its producer has finished, and says so if it ran nothing.

use crate::driving::Background;
use crate::harness::*;
use rustix::process::Signal;
use serde_json::json;
use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;

const LONE: [&str; 3] = ["--stores=1", "--workers=1", "--partitions=1"];
const TO_TASKS: &str = r#"sed 's/.*/{"id":"&","sim":{}}/'"#;

#[test]
fn a_job_from_a_command_is_whole_only_if_the_command_succeeds() {
    let cluster = Cluster::start(&LONE);
    let whole = format!("seq 600 | {TO_TASKS}");
    let expected = cluster.run(&["check", "--digest", "--json", "--from", &whole]).ok().json();
    assert_eq!(expected["tasks"], 600);
    for (name, broken) in [
        ("killed", format!("seq 300 | {TO_TASKS}; kill -9 $$")),
        ("first-stage", format!("(seq 300; exit 3) | {TO_TASKS}")),
        ("fails-late", format!("seq 300 | {TO_TASKS} | gzip; exec >&-; sleep 0.2; false")),
        ("in-a-line", format!("seq 300 | {TO_TASKS}; printf '{{\"id'; false")),
        ("in-a-loop", format!("for last in 300 oops 0; do seq $last; done | {TO_TASKS}")),
        ("substituted", format!("ids=$(seq 300; false; true); echo \"$ids\" | {TO_TASKS}")),
        ("list-of-a-loop", format!("for id in $(seq 300; false); do echo $id; done | {TO_TASKS}")),
        ("lone-program", format!("printf '%s\\n' $(sh -c 'seq 300; exit 3') | {TO_TASKS}")),
        ("process", format!("{TO_TASKS} <(sh -c 'seq 300; kill -9 $$')")),
        ("background", format!("seq 300 | {TO_TASKS}; sh -c 'exit 3' & wait")),
        ("silent", "no-such-program".into()),
    ] {
        cluster.run(&["check", "--from", &broken]).fails(1, "--from failed");
        for verb in ["submit", "run"] {
            cluster.run(&[verb, "--from", &broken, "--name", name]).fails(1, "--from failed");
            assert_eq!(cluster.report(name).unwrap()["sealed"], false, "{name}");
        }
        let resumed = cluster.run(&["run", "--from", &whole, "--name", name, "--json"]).ok().json();
        assert_eq!(resumed["digest"], expected["digest"], "{name}");
    }
    cluster.run(&["verify", "--from", &whole, "--name=killed", "--allow-reruns"]).ok();
    cluster.run(&["run", "-", "--from", &whole]).fails(2, "cannot be used with");
}

#[test]
fn a_file_from_a_command_is_saved_only_if_the_command_succeeds() {
    let cluster = Cluster::start(&LONE);
    cluster.run(&["fs", "put", "--from", "seq 500000", "/numbers"]).ok();
    let handled = "a=$(false) || a=1; if [ -z \"$(false)\" ]; then echo $a $(false || echo 2) $#; fi & wait";
    cluster.run(&["fs", "put", "--from", handled, "/handled"]).ok();
    assert_eq!(cluster.get("/handled"), b"1 2 0\n");
    for broken in ["echo 1; false", "(seq 400000; exit 3) | cat"] {
        cluster.run(&["fs", "put", "--force", "--from", broken, "/numbers"]).fails(1, "--from failed");
    }
    let whole = String::from_iter((1..=500_000).map(|number| format!("{number}\n")));
    assert!(cluster.get("/numbers") == whole.as_bytes());
    cluster.run_with_input(&["fs", "put", "-", "--force", "/numbers"], b"a flag between the names").ok();
    cluster.run(&["fs", "put", "--from", "true", "local", "/numbers"]).fails(2, "give only the path");
}

#[test]
fn a_command_that_ran_nothing_says_so() {
    let cluster = Cluster::start(&LONE);
    let copy = ["--name=nightly", "--timeout=120", "--input=i=/in", "--output=o=/out", "cp", "i", "o"];
    let nightly = |flag| cluster.run(&[&["exec", flag], &copy[..]].concat()).ok();
    cluster.put("/in", b"monday");
    let first = nightly("--json");
    assert!(first.json()["already_ended"] == false && !first.stderr.contains("nothing ran"), "{first:?}");

    cluster.run(&["fs", "rm", "/out"]).ok();
    let remark = format!(
        "nothing ran: job nightly already ended at {}",
        first.json()["finished_at"].as_str().unwrap()
    );
    assert_eq!(nightly("--json").fails(0, &remark).json()["already_ended"], true);
    nightly("--no-wait").fails(0, &remark).fails(0, "`tablestack job rm nightly`");
    cluster.run_with_input(&["fs", "put", "--force", "-", "/in"], b"tuesday").ok();
    cluster
        .run(&[&["exec"], &copy[..]].concat())
        .fails(1, "nothing ran")
        .fails(1, "its input /in has changed");
    cluster.run(&["job", "rm", "nightly"]).ok();
    nightly("--json");
    assert_eq!(cluster.get("/out"), b"tuesday");

    cluster.run_with_input(&["exec", "--timeout=120", "--each=-", "true"], b"\n").fails(0, "nothing ran");
    cluster.run(&["submit", "--from=true"]).fails(0, "nothing ran");
}

#[test]
fn an_ended_job_with_an_input_folder_or_a_url_is_no_success() {
    let cluster = Cluster::start(&LONE);
    let shared = cluster.path("shared");
    fs::create_dir(&shared).unwrap();
    fs::write(format!("{shared}/in"), "monday").unwrap();
    let _worker = cluster.start_worker(&[&format!("--outside=file://{shared}")]);
    cluster.put("/in/monday", b"");
    for (name, input) in [("folder", "i/=/in".into()), ("url", format!("i=file://{shared}/in"))] {
        let nightly = ["exec", "--name", name, "--input", &input, "true"];
        cluster.run(&nightly).ok();
        cluster.run(&nightly).fails(1, "nothing shows whether its input").fails(1, "tablestack job wait");
        cluster.run(&["job", "wait", name]).ok();
    }
}

#[test]
fn an_ended_job_is_no_success_once_a_folder_above_its_input_is_swapped() {
    let cluster = Cluster::start(&LONE);
    for (name, swapped, rest) in [("a", "", "/in/sub"), ("b", "/in", "/sub"), ("c", "/in/sub", "")] {
        cluster.put(&format!("/{name}/in/sub/day"), b"monday");
        cluster.put(&format!("/staged{rest}/day"), b"tuesday");
        cluster.put(&format!("/{name}/beside/day"), b"");
        let nightly = ["exec", "--name", name, &format!("--input=i=/{name}/in/sub/day"), "true"];
        cluster.run(&nightly).ok();
        cluster.run(&["fs", "mv", &format!("/{name}/beside"), &format!("/{name}/aside")]).ok();
        cluster.run(&nightly).fails(0, "nothing ran");
        let swapped = format!("/{name}{swapped}");
        cluster.run(&["fs", "rm", "--recursive", &swapped]).ok();
        cluster.run(&["fs", "mv", "/staged", &swapped]).ok();
        cluster.run(&nightly).fails(1, &format!("its input {swapped} has changed"));
    }
}

#[test]
fn an_ended_job_is_no_success_once_an_input_of_a_wide_task_has_changed() {
    let cluster = Cluster::start(&LONE);
    let paths = Vec::from_iter((0..1500).map(|number| format!("/in/{number:0200}")));
    let writes = Vec::from_iter(paths.iter().map(|path| json!({"path": path, "bytes": 1})));
    cluster.with_job("run", "make", [json!({"id": "make", "sim": {"writes": writes}})]).ok();
    let inputs = serde_json::Map::from_iter(paths.iter().map(|path| (path[4..].into(), json!(path))));
    let merge = [json!({"id": "merge", "exec": {"argv": ["true"], "inputs": inputs}})];
    cluster.with_job("run", "night", merge.clone()).ok();
    cluster.with_job("run", "night", merge.clone()).fails(0, "nothing ran");
    cluster.run(&["fs", "put", "--force", "-", &paths[1499]]).ok();
    cluster.with_job("run", "night", merge).fails(1, &format!("its input {} has changed", paths[1499]));
}

#[test]
fn an_input_that_a_later_job_has_only_reused_has_not_changed() {
    let cluster = Cluster::start(&LONE);
    let tasks = [
        json!({"id": "a", "exec": {"argv": ["touch", "o"], "outputs": {"o": "/a"}}}),
        json!({"id": "b", "after": ["a"], "exec": {"argv": ["cp", "i", "o"], "inputs": {"i": "/a"}, "outputs": {"o": "/b"}}}),
    ];
    let file = String::from_iter(tasks.map(|task| format!("{task}\n")));
    let run = |flag| cluster.run_with_input(&["run", "-", flag], file.as_bytes());
    run("--name=monday").ok();
    assert!(run("--reuse").ok().text().contains("2 reused"));
    run("--name=monday").fails(0, "nothing ran");
}

#[test]
fn a_submitter_that_meets_a_cancellation_does_not_call_the_retried_job_saved() {
    let cluster = Cluster::start(&LONE);
    let file = String::from_iter((0..600).map(|id| format!("{{\"id\":\"{id}\",\"sim\":{{}}}}\n")));
    let (first, rest) = file.split_at(file.len() / 2);
    let mut command = cluster.command(&["submit", "-", "--name=night"]);
    let said = File::create(cluster.path("said")).unwrap();
    let mut submitter = Background::start(command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(said));
    let mut pipe = submitter.0.stdin.take().unwrap();
    pipe.write_all(first.as_bytes()).unwrap();
    eventually("the first block is done", || cluster.done("night") == Some(256));
    submitter.pause();
    cluster.run(&["job", "cancel", "night"]).ok();
    cluster.run(&["job", "retry", "night"]).ok();
    pipe.write_all(rest.as_bytes()).unwrap();
    drop(pipe);
    submitter.signal(Signal::CONT);
    if !submitter.0.wait().unwrap().success() {
        assert!(fs::read_to_string(cluster.path("said")).unwrap().contains("submit it again"));
        cluster.run_with_input(&["submit", "-", "--name=night"], file.as_bytes()).ok();
    }
    assert_eq!(
        cluster.run(&["sql", "select count(*) as n from tasks", "--format=json"]).ok().json()[0]["n"],
        600
    );
}

#[test]
fn an_ended_job_is_no_success_if_an_input_has_gone_or_changed_while_it_ran() {
    let cluster = Cluster::start(&LONE);
    let changes = [
        ("rm /0/file", false),
        ("rm /1/in/a", false),
        ("put --force - /2/file", true),
        ("put --force - /3/in/a", true),
    ];
    for (case, (change, is_meanwhile)) in changes.into_iter().enumerate() {
        let (name, gate) = (case.to_string(), cluster.path(&format!("gate{case}")));
        ["file", "in/a", "used"].into_iter().for_each(|file| cluster.put(&format!("/{case}/{file}"), b"1"));
        let inputs =
            json!({"f": format!("/{case}/file"), "a": format!("/{case}/in/a"), "u": format!("/{case}/used")});
        let read =
            json!({"argv": ["touch", "o"], "inputs": inputs, "outputs": {"o": format!("/{case}/out")}});
        let wait = format!("touch {gate}; until [ -e {gate}.go ]; do sleep 0.01; done");
        let tasks = [
            json!({"id": "read", "exec": read}),
            json!({"id": "wait", "after": ["read"], "exec": {"argv": ["sh", "-c", wait], "deletes": [format!("/{case}/used")]}}),
        ];
        let change = || cluster.run(&Vec::from_iter(["fs"].into_iter().chain(change.split(' ')))).ok();
        cluster.with_job("submit", &name, tasks.clone()).ok();
        eventually("the inputs have been read", || fs::exists(&gate).unwrap());
        is_meanwhile.then(change);
        File::create(format!("{gate}.go")).unwrap();
        cluster.run(&["job", "wait", &name]).ok();
        if !is_meanwhile {
            cluster.with_job("run", &name, tasks.clone()).fails(0, "nothing ran");
            change();
        }
        cluster.with_job("run", &name, tasks).fails(1, &format!("its input /{case}/"));
    }
}

#[test]
fn run_outlasts_a_shortage_of_memory() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=1"]);
    let tasks = |ids: std::ops::Range<u32>| {
        String::from_iter(ids.map(|id| format!("{{\"id\":\"{id}\",\"sim\":{{}}}}\n")))
    };
    let mut command = cluster.command(&["run", "-", "--name=patient", "--timeout=10"]);
    let mut run = Background::start(
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(File::create(cluster.path("said")).unwrap()),
    );
    let mut pipe = run.0.stdin.take().unwrap();
    pipe.write_all(tasks(0..300).as_bytes()).unwrap();
    eventually("the first block is done", || cluster.done("patient") == Some(256));

    let leaders = [cluster.leader(0), cluster.leader(1)];
    let follower = STORES.iter().position(|store| !leaders.contains(&store.to_string())).unwrap();
    let (node, data) = (format!("--node={}", follower + 1), cluster.path(STORES[follower]));
    cluster.kill(&[STORES[follower]]);
    let arguments =
        ["store", "--config", &cluster.path("store.toml"), &node, "--data", &data, "--memory-limit=1M"];
    let cramped = Background::start(tablestack(&arguments).stderr(Stdio::null()));
    let put = || cluster.run_with_input(&["fs", "put", "-", "/new", "--force", "--timeout=1"], b"bytes");
    eventually("new work is refused", || put().stderr.contains("memory limit"));

    pipe.write_all(tasks(300..600).as_bytes()).unwrap();
    drop(pipe);
    let said = || fs::read_to_string(cluster.path("said")).unwrap();
    eventually("the shortage has outlasted the timeout", || said().contains("memory limit"));
    drop(cramped);
    cluster.heal();
    assert!(run.0.wait().unwrap().success(), "{}", said());
    assert_eq!(cluster.done("patient"), Some(600));
}

#[test]
fn a_dead_submitter_is_noticed_and_a_silent_producer_is_not() {
    let cluster = Cluster::start(&LONE);
    let begin = |name| {
        let producer = format!("seq 300 | {TO_TASKS}; cat");
        let mut submit = cluster.command(&["submit", "--from", &producer, "--name", name]);
        let submit = Background::start(submit.stdin(Stdio::piped()));
        eventually("the first block is done", || cluster.done(name) == Some(256));
        submit
    };
    let is_lost = |name| cluster.report(name).unwrap()["submitter_lost"] == true;
    let _alive = begin("alive");
    drop(begin("dead"));
    eventually("the death is noticed", || is_lost("dead"));
    assert!(cluster.report("dead").unwrap()["seconds_left"].is_null());
    assert!(cluster.run(&["job", "show", "dead"]).ok().text().contains("submit FILE --name dead"));
    let mut session = cluster.session();
    assert_eq!(session.query("select job from jobs where submitter_lost"), "dead");
    assert_eq!(session.query("select subject from events where kind = 'submitter_lost'"), "dead");
    let status = cluster.run(&["status"]).fails(0, "`tablestack submit FILE --name dead`");
    assert!(!status.stderr.contains("alive"));

    let _resumed = begin("dead");
    eventually("the new submitter is noticed", || !is_lost("dead"));
    assert!(!cluster.run(&["status"]).stderr.contains("submitter_lost"));
    let whole = format!("seq 600 | {TO_TASKS}");
    assert_eq!(cluster.run(&["run", "--from", &whole, "--name=dead", "--json"]).ok().json()["done"], 600);
}

#[test]
fn check_warns_of_an_array_whose_tasks_share_an_output() {
    let job =
        Outcome::of(&mut tablestack(&["exec", "--print", "--array=1-30", "--output=o=/out", "true"]), b"");
    let checked = Outcome::of(&mut tablestack(&["check", "-", "--json"]), &job.ok().stdout);
    let checked =
        checked.fails(0, "warning: line 2, task \"2\": it writes /out").fails(0, "and 9 more warnings");
    assert_eq!(checked.json()["warning_count"], 29);
}
