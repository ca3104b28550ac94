//! `exec` tasks: their files, their logs and their failures.

mod ahead;
mod broken;
mod cancelling;
mod clean_start;
pub mod credentials;
mod folders;
mod leases;
mod leftovers;
mod like_a_shell;
mod litter;
mod live_logs;
mod panics;
pub mod pipeline;
mod realms;
mod resources;
mod reuse;
mod reuse_at_random;
mod scratch;
mod shared_inputs;
mod sick_machines;
mod stopping;
mod temporary;
mod trees;
mod turns;
mod variants;

use crate::driving::Background;
use crate::harness::{Cluster, eventually, noise};
use serde_json::{Value, json};
use std::collections::HashMap;
use std::fs;
use std::process::Command;
use tablestack_protocol::limits::LOG_BYTES;

/// A task that runs a shell script, with `more` added to its `exec`.
fn script(id: &str, script: &str, mut more: Value) -> Value {
    more["argv"] = json!(["sh", "-c", script]);
    json!({"id": id, "exec": more})
}

#[track_caller]
fn log(cluster: &Cluster, job: &str, task: &str) -> Value {
    cluster.run(&["task", "log", job, task, "--json"]).ok().json()
}

#[track_caller]
fn error(cluster: &Cluster, job: &str, task: &str) -> String {
    cluster.explain(job, task)["error"].as_str().unwrap_or_default().into()
}

#[track_caller]
fn query(cluster: &Cluster, query: &str) -> Value {
    serde_json::from_slice(&cluster.run(&["sql", query, "--format=json"]).ok().stdout).unwrap()
}

#[test]
fn a_program_gets_its_inputs_and_its_outputs_become_files() {
    let cluster = Cluster::start(&["--workers=0"]);
    let _worker = cluster.start_worker(&["--buffer=2", "--cache=1"]);
    let sizes = [0, 1, 65_536, 65_537, 1 << 20, (9 << 20) + 1];
    for size in sizes {
        cluster.put(&format!("/in/{size}"), &noise(size as u64, size));
    }
    let tool = b"#!/bin/sh\ncp -r deep/in out && ln -s out/1 link && echo $GREETING $TABLESTACK_TASK $(ls)";
    cluster.put("/tool", tool);
    let mut exec = json!({
        "argv": ["./tool"], "env": {"GREETING": "hello"}, "inputs": {"tool": "/tool"}, "outputs": {"link": "/link"},
    });
    for size in sizes {
        exec["inputs"][format!("deep/in/{size}")] = format!("/in/{size}").into();
        exec["outputs"][format!("out/{size}")] = format!("/out/{size}").into();
    }
    let mut many = script("many", "for n in $(seq 3000); do printf %1000s $n > $n; done", json!({}));
    (1..=3000).for_each(|n| many["exec"]["outputs"][n.to_string()] = format!("/many/{n}").into());
    let tasks = [
        json!({"id": "copy", "exec": exec}),
        many,
        json!({"id": "sender", "after": ["copy"], "sim": {"reads": ["/link"], "sends": [{"to": "last", "bytes": 900}]}}),
        json!({"id": "last", "messages": 1, "exec": {"argv": ["ls", "-A"]}}),
    ];
    cluster.with_job("run", "copy", tasks).ok();

    for size in sizes {
        assert!(cluster.get(&format!("/out/{size}")) == noise(size as u64, size), "{size}");
    }
    assert_eq!(cluster.get("/link"), noise(1, 1));
    assert_eq!(cluster.get("/many/3000").trim_ascii(), b"3000");
    assert_eq!(cluster.run(&["task", "log", "copy", "copy"]).ok().text(), "hello copy deep link out tool\n");
    assert_eq!(log(&cluster, "copy", "many")["exit_code"], 0);
    assert_eq!(log(&cluster, "copy", "last")["stdout"], "", "its folder is fresh");
    cluster.run(&["task", "log", "copy", "sender"]).fails(1, "has no log");
    cluster.run(&["verify", &cluster.path("copy.jsonl"), "--name=copy"]).fails(1, "is a real program");
}

#[test]
fn each_failure_has_a_clear_reason_and_leaves_no_file() {
    let cluster = Cluster::start(&[]);
    let note = cluster.path("note");
    let overtaken = format!("touch {note}; until [ -e {note}.go ]; do sleep 0.01; done; echo done | tee a");
    let out = |name: &str| json!({"outputs": {"a": format!("/out/{name}"), "b": format!("/out/{name}.b")}});
    let cases = [
        (
            script("code", "touch a b; echo so far; echo bad >&2; exit 3", out("code")),
            "sh exited with code 3: bad",
        ),
        (script("signal", "touch a b; kill -SEGV $$", out("signal")), "sh was killed by signal 11"),
        (script("slow", "echo begun; sleep 600", json!({"timeout_s": 2})), "sh timed out after 2 s"),
        (script("forgot", "touch a", out("forgot")), "left no output \"b\""),
        (script("pipe", "touch a; mkfifo b", out("pipe")), "\"b\" is not a regular file"),
        (script("taken", &overtaken, json!({"outputs": {"a": "/taken"}})), "/taken: exists already"),
        (script("unread", "true", json!({"inputs": {"a": "/absent"}})), "/absent: no such file"),
        (
            json!({"id": "absent", "exec": {"argv": ["no-such-tool"]}}),
            "cannot run no-such-tool: the worker has no such",
        ),
        (
            json!({"id": "data", "exec": {"argv": ["/etc/passwd"]}}),
            "cannot run /etc/passwd: Permission denied",
        ),
        (json!({"id": "later", "after": ["code"], "exec": {"argv": ["true"]}}), "it needs task code"),
    ];
    cluster.with_job("submit", "bad", cases.iter().map(|(task, _)| task.clone())).ok();
    eventually("the program has begun", || fs::exists(&note).unwrap());
    cluster.put("/taken", b"first");
    fs::write(note + ".go", "").unwrap();
    cluster.run(&["job", "wait", "bad"]).fails(1, "job bad failed");
    for (task, words) in &cases {
        let error = error(&cluster, "bad", task["id"].as_str().unwrap());
        assert!(error.contains(words), "expected {words:?} in: {error}");
    }
    cluster.run(&["fs", "stat", "/out"]).fails(1, "no such file");

    let shown = cluster.run(&["task", "log", "bad", "code"]).ok();
    assert_eq!((&*shown.text(), &*shown.stderr), ("so far\n", "bad\n[attempt 1 ended with exit code 3]\n"));
    assert_eq!(log(&cluster, "bad", "taken")["stdout"], "done\n");
    assert_eq!(
        query(&cluster, "select id, exit_code, stderr from logs where exit_code <> 0 order by id"),
        json!([
            {"id": "code", "exit_code": 3, "stderr": "bad\n"},
            {"id": "signal", "exit_code": 139, "stderr": ""},
            {"id": "slow", "exit_code": 137, "stderr": ""},
        ])
    );
}

#[test]
fn a_program_inherits_no_ignored_or_blocked_signal_from_its_worker() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    let deafen = "import os, sys; from signal import *
for number in SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGRTMAX: signal(number, SIG_IGN)
pthread_sigmask(SIG_BLOCK, [SIGUSR1, SIGALRM]); os.execv(sys.argv[1], sys.argv[1:])";
    let (worker, mut python) = (cluster.command(&["worker"]), Command::new("python3"));
    python.args(["-c", deafen]).arg(worker.get_program()).args(worker.get_args());
    python.envs(worker.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let _worker = Background::start(python.env("TABLESTACK_LOG", "error"));
    let signals = [1, 2, 3, 10, 13, 14, 15, 25, 64];
    let raise = |signal| {
        script(&format!("{signal}"), &format!("ulimit -c 0; kill -{signal} $$; echo survived"), json!({}))
    };
    cluster.with_job("run", "deaf", signals.map(raise)).fails(1, "failed");
    for signal in signals {
        assert_eq!(error(&cluster, "deaf", &signal.to_string()), format!("sh was killed by signal {signal}"));
    }
}

#[test]
fn a_retry_starts_afresh_and_its_log_replaces_the_last() {
    let cluster = Cluster::start(&[]);
    let third_time = "ls; seq 9000 >&2; echo $TABLESTACK_ATTEMPT | tee out; [ $TABLESTACK_ATTEMPT = 3 ]";
    let mut task = script("t", third_time, json!({"outputs": {"out": "/out"}}));
    task["retries"] = 1.into();
    cluster.with_job("run", "lucky", [task]).fails(1, "job lucky failed");
    assert_eq!(log(&cluster, "lucky", "t")["stdout"], "2\n");
    cluster.run(&["job", "retry", "lucky"]).ok();
    cluster.run(&["job", "wait", "lucky"]).ok();
    assert_eq!(log(&cluster, "lucky", "t")["attempt"], 3);
    assert_eq!(cluster.run(&["fs", "get", "/out", "-"]).ok().text(), "3\n");
}

#[test]
fn a_folder_is_fresh_whatever_the_last_program_did_to_its_own() {
    let cluster = Cluster::start(&["--workers=1", "--slots=1"]);
    fs::create_dir_all(cluster.path("precious/kept")).unwrap();
    let messes = [
        "true",
        "mkdir -p a/b; touch .hidden a/b/c; ln -s $PRECIOUS link",
        "mkdir locked; touch locked/file; chmod 0 locked",
        "chmod 1500 .",
        "seq -f long-name-%g 2000 | xargs touch",
        "python3 -c \"import os; os.setxattr('.', 'user.mark', b'')\" || true",
        "rmdir $PWD",
        "rmdir $PWD; ln -s $PRECIOUS $PWD",
        "true",
    ];
    let look = "ls -A; stat -c '%F %a %s' .; python3 -c \"import os; print(os.listxattr('.'))\"";
    let tasks = messes.iter().enumerate().map(|(number, mess)| {
        let env = json!({"env": {"PRECIOUS": cluster.path("precious")}});
        let mut task = script(&number.to_string(), &format!("{look}; {mess}"), env);
        task["after"] = json!(Vec::from_iter(number.checked_sub(1).map(|last| last.to_string())));
        task
    });
    cluster.with_job("run", "messy", tasks).ok();
    assert_eq!(query(&cluster, "select count(distinct stdout) as looks from logs"), json!([{"looks": 1}]));
    assert!(fs::exists(cluster.path("precious/kept")).unwrap());
}

#[test]
fn no_more_programs_run_than_the_worker_allows_and_the_others_wait_in_its_slots() {
    let cluster = Cluster::start(&["--workers=0"]);
    let _worker = cluster.start_worker(&["--slots=6", "--programs=1"]);
    let env = json!({"env": {"LOCK": cluster.path("lock"), "GO": cluster.path("go")}});
    let alone = "mkdir $LOCK || exit 1; until [ -e $GO ]; do sleep 0.01; done; rmdir $LOCK";
    let mut tasks: Vec<_> = (0..40).map(|id| script(&id.to_string(), alone, env.clone())).collect();
    tasks[39]["slots"] = 3.into();
    cluster.with_job("submit", "queue", tasks).ok();
    eventually("several have leases", || {
        query(&cluster, "select count(*) > 1 as several from leases") == json!([{"several": true}])
    });
    fs::write(cluster.path("go"), "").unwrap();
    assert_eq!(cluster.run(&["job", "wait", "queue", "--json"]).ok().json()["reruns"], 0);
}

#[test]
fn logs_are_bounded_survive_a_power_cut_and_go_with_their_job() {
    let cluster = Cluster::start(&[]);
    let loud = "echo first; head -c 50000000 /dev/zero; echo last; seq 20000 >&2";
    cluster.with_job("run", "loud", [script("t", loud, json!({}))]).ok();
    cluster.kill_all();
    cluster.heal();

    let shown = cluster.run(&["task", "log", "loud", "t"]).ok();
    let text = shown.text();
    assert!(text.len() <= LOG_BYTES && text.starts_with("first\n\0") && text.ends_with("\0last\n"));
    assert!(text.contains("bytes are left out]"));
    assert_eq!(shown.stderr, (1..=20_000).map(|n| format!("{n}\n")).collect::<String>());
    let row = &query(&cluster, "select * from logs where job = 'loud' and id = 't'")[0];
    assert_eq!(row["stdout_bytes"], 50_000_011);
    assert_eq!(row["stderr"], shown.stderr[shown.stderr.len() - 1024..]);

    cluster.run(&["job", "rm", "loud"]).ok();
    eventually("the log has gone", || query(&cluster, "select * from logs") == json!([]));
}

#[test]
fn an_array_of_commands_needs_no_job_file() {
    let cluster = Cluster::start(&["--slots=4"]);
    let square = ["--output=out=/squares/{}", "--", "sh", "-c", "echo $(({} * {})) > out"];
    let arguments =
        [&["exec", "--json", "--timeout=120", "--array=1-300", "--name=squares"], &square[..]].concat();
    for _resumed in 0..2 {
        assert_eq!(cluster.run(&arguments).ok().json()["done"], 300);
    }
    assert_eq!(cluster.run(&["fs", "get", "/squares/300", "-"]).ok().text(), "90000\n");

    let each = ["exec", "--timeout=120", "--each=-", "--input=a {}=/squares/{}", "--no-wait", "cat", "a {}"];
    cluster.run_with_input(&each, b"7\n\n12\n").ok();
    cluster.run(&["job", "wait", "last"]).ok();
    let printed = query(&cluster, "select id, stdout from logs where job <> 'squares' order by id");
    assert_eq!(printed, json!([{"id": "1", "stdout": "49\n"}, {"id": "3", "stdout": "144\n"}]));

    let printed =
        cluster.run(&["exec", "--timeout=120", "--print", "--time-limit=2", "echo", "{}"]).ok().json();
    assert_eq!(printed["exec"], json!({"argv": ["echo", "{}"], "timeout_s": 2.0}));
    cluster.run(&["exec", "--timeout=120", "--output=../a=/a", "true"]).fails(2, "relative path");
}

#[test]
fn an_array_keeps_the_zeros_in_front_of_its_numbers() {
    let cluster = Cluster::unstarted();
    for (array, items) in [("008-010", "008 009 010"), ("09-11", "09 10 11"), ("9-11", "9 10 11")] {
        let lines = cluster.run(&["exec", "--print", "--array", array, "echo", "{}"]).ok().text();
        let tasks: Vec<Value> = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert!(tasks.iter().all(|task| task["id"] == task["exec"]["argv"][1]));
        assert_eq!(
            tasks.iter().map(|task| task["id"].as_str().unwrap()).collect::<Vec<_>>().join(" "),
            items
        );
    }
    assert!(cluster.run(&["exec", "--print", "--array=0-10", "true"]).ok().text().contains(r#""id":"0""#));
}

#[test]
fn exec_refuses_names_that_an_item_makes_equal() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    let names = ["--print", "--output=part{}=/parts/{}", "--output=part7=/extra/{}", "true"];
    let exec = |items| cluster.run_with_input(&[&["exec", items], &names[..]].concat(), b"6\n7\n");
    exec("--array=1-6").ok();
    for items in ["--array=1-9", "--each=-"] {
        exec(items).fails(2, "the name part7 is given twice");
    }
}

#[test]
fn under_load_and_deaths_each_file_and_log_is_from_the_one_attempt_that_counted() {
    const CHAINS: usize = 100;
    const LINKS: usize = 20;
    let cluster = Cluster::start(&["--workers=3", "--slots=4"]);
    let link = |(chain, link): (usize, usize)| {
        let append = "(cat in; echo $TABLESTACK_TASK $TABLESTACK_ATTEMPT | tee /dev/stderr) > out";
        let mut task = script(
            &format!("{chain}/{link}"),
            append,
            json!({"outputs": {"out": format!("/{chain}/{link}")}}),
        );
        task["exec"]["inputs"] = json!({"in": "/empty"});
        if let Some(before) = link.checked_sub(1) {
            task["after"] = json!([format!("{chain}/{before}")]);
            task["exec"]["inputs"]["in"] = format!("/{chain}/{before}").into();
        }
        task["group"] = chain.to_string().into();
        task
    };
    cluster.run(&["fs", "put", "-", "/empty"]).ok();
    cluster.with_job("submit", "chains", (0..CHAINS * LINKS).map(|n| link((n / LINKS, n % LINKS)))).ok();
    for round in 1..=3 {
        let done = || cluster.run(&["job", "show", "chains", "--json"]).ok().json()["done"].as_u64();
        eventually("the job has gone on", || done() >= Some(round * 200));
        cluster.kill(&[&format!("worker-{round}"), &format!("store-{round}")]);
        cluster.heal();
    }
    cluster.run(&["job", "wait", "chains"]).ok();

    let rows = "select t.id, attempts, stderr from tasks t join logs l on t.id = l.id and attempts = attempt";
    let rows = query(&cluster, rows);
    let line_of = |row: &Value| {
        let id = row["id"].as_str().unwrap();
        assert!(row["stderr"].as_str().unwrap().ends_with(&format!("{id} {}\n", row["attempts"])));
        (id.to_owned(), format!("{id} {}\n", row["attempts"]))
    };
    let lines: HashMap<_, _> = rows.as_array().unwrap().iter().map(line_of).collect();
    for chain in 0..CHAINS {
        let expected: String = (0..LINKS).map(|link| &*lines[&format!("{chain}/{link}")]).collect();
        assert_eq!(
            cluster.run(&["fs", "get", &format!("/{chain}/{}", LINKS - 1), "-"]).ok().text(),
            expected
        );
    }
}
