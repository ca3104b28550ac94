//! Folders as inputs and outputs, and outputs that exist already.

use super::{error, log, query, script};
use crate::harness::{Cluster, eventually};
use serde_json::json;
use std::fs;

const DESCRIBE: &str = "(cd $D; find -L . | sort; find -L . -type f | sort | xargs -d '\\n' cksum) | cksum";

#[test]
fn a_folder_goes_from_task_to_task_whole_whatever_the_last_reader_did_to_it() {
    for flag in ["--drain=5", "--trust-programs", "--disk-cache=0"] {
        let cluster = Cluster::start(&["--workers=0", "--partitions=3"]);
        let _worker = cluster.start_worker(&["--slots=1", flag]);
        let make = "mkdir -p d/empty 'd/a b/ü' d/many other; seq 400000 > d/large; : > d/.hidden; seq 3 > other/f
            ln -s ../other d/linked; ln -s ../../large 'd/a b/ü/link'; for n in $(seq 1500); do echo $n > d/many/$n; done";
        let more = json!({"env": {"D": "d"}, "outputs": {"d/": "/made/tree/"}});
        let mut tasks = vec![script("make", &format!("{make}; {DESCRIBE}"), more)];
        let harms =
            ["true", "echo x >> $D/many/7", "touch $D/empty/new", "rm -r $D; mkdir $D", "mv $D e", "true"];
        for (n, harm) in harms.iter().enumerate() {
            let name = if n == 5 { "other" } else { "deep/in" };
            let more = json!({"env": {"D": name}, "inputs": {format!("{name}/"): "/made/tree", "deep/f": "/made/tree/linked/f"}});
            let mut task = script(&n.to_string(), &format!("{DESCRIBE}; test -s deep/f && {harm}"), more);
            task["after"] = json!([tasks[n]["id"]]);
            tasks.push(task);
        }
        cluster.with_job("run", "job", tasks).ok();
        let descriptions = query(&cluster, "select stdout, count(*) as n from logs group by stdout");
        assert_eq!(descriptions[0]["n"], 7, "{flag} {descriptions}");
        assert_eq!(cluster.get("/made/tree/many/1500"), b"1500\n");
    }
}

#[test]
fn a_folder_that_cannot_be_saved_or_given_fails_its_task_with_the_name_and_leaves_nothing() {
    let cluster = Cluster::start(&["--workers=1"]);
    cluster.put("/file", b"");
    cluster.put("/folder/file", b"");
    let outputs = [
        ("true", "left no output \"d/\""),
        ("touch d", "\"d/\" is not a folder"),
        ("mkdir d; touch d/a; exit 3", "code 3"),
        ("mkdir d; touch d/a; mkfifo d/pipe", "\"d/pipe\" is not a regular file"),
        ("mkdir d; touch d/a; ln -s nowhere d/link", "\"d/link\": No such file"),
        ("mkdir d; touch d/a; ln -s . d/link", "\"d/link\": it links to a folder that holds it"),
        ("mkdir d; touch d/a d/$(printf '\\377')", "not UTF-8"),
    ];
    let outputs = outputs.map(|(text, words)| (text, json!({"outputs": {"d/": "/out"}}), words));
    let inputs =
        [("/file", "`inputs` has \"d/\": /file is a file"), ("/none", "`inputs` has \"d/\": /none: no such")];
    let inputs = inputs.map(|(path, words)| ("true", json!({"inputs": {"d/": path}}), words));
    let as_file = ("true", json!({"inputs": {"d": "/folder"}}), "/folder: is a directory; in `inputs`");
    let cases = outputs.into_iter().chain(inputs).chain([as_file]).enumerate();
    let tasks = cases.clone().map(|(n, (text, more, _))| script(&n.to_string(), text, more));
    cluster.with_job("run", "job", tasks).fails(1, "failed");
    for (n, (.., words)) in cases {
        let error = error(&cluster, "job", &n.to_string());
        assert!(error.contains(words), "{error}");
    }
    cluster.run(&["fs", "stat", "/out"]).fails(1, "no such file");
}

#[test]
fn names_that_cannot_work_are_refused_with_their_line_and_field() {
    let cluster = Cluster::unstarted();
    for (more, words) in [
        (json!({"inputs": {"../d/": "/d"}}), "`inputs` has \"../d/\": a name must be"),
        (json!({"outputs": {"/": "/d"}}), "`outputs` has \"/\": a name must be"),
        (json!({"outputs": {"d//": "/d"}}), "`outputs` has \"d//\": a name must be"),
        (json!({"inputs": {"d": "/d/"}}), "`inputs` has \"d\": \"/d/\" is a folder"),
        (json!({"inputs": {"d": "/f", "d/": "/d"}}), "`inputs` has \"d\" both as a file and as a folder"),
        (json!({"inputs": {"d/": "/d", "d/f": "/f"}}), "`inputs` has \"d/f\": it lies in \"d/\""),
        (
            json!({"outputs": {"d/": "/d", "f": "/d/e/f"}}),
            "`outputs` has \"/d/e/f\" within the output \"/d\"",
        ),
        (json!({"outputs": {"d/": "/"}}), "`outputs` has the root directory"),
    ] {
        let job = format!("{}\n{}\n", script("good", "true", json!({})), script("bad", "true", more));
        cluster.run_with_input(&["check", "-"], job.as_bytes()).fails(2, words).fails(2, "line 2");
    }
}

#[test]
fn a_task_runs_again_if_a_file_of_its_folder_is_replaced_but_not_if_a_client_adds_one() {
    let cluster = Cluster::start(&["--workers=1"]);
    for (job, changed, expected) in [("added", "new", "old 1\n"), ("replaced", "file", "new 2\n")] {
        let note = cluster.path(job);
        cluster.put(&format!("/{job}/deep/file"), b"old");
        let text = format!(
            "touch {note}; until [ -e {note}.go ]; do sleep 0.01; done; echo $(cat d/*/*) $TABLESTACK_ATTEMPT"
        );
        cluster
            .with_job("submit", job, [script("t", &text, json!({"inputs": {"d/": format!("/{job}")}}))])
            .ok();
        eventually("the program has begun", || fs::exists(&note).unwrap());
        let path = format!("/{job}/deep/{changed}");
        cluster.run(&["fs", "rm", &path]);
        cluster.put(&path, b"new");
        fs::write(note + ".go", "").unwrap();
        cluster.run(&["job", "wait", job]).ok();
        assert_eq!(log(&cluster, job, "t")["stdout"], expected);
    }
}

#[test]
fn a_task_whose_output_exists_fails_before_its_program_starts_and_runs_once_that_has_gone() {
    let cluster = Cluster::start(&["--workers=1", "--partitions=4"]);
    let note = cluster.path("ran");
    let task = |n: usize| {
        cluster.put(&format!("/old/{n}/d/f"), b"old");
        let (name, path) = [("f", "d/f"), ("d/", "d"), ("f", "d/f/below")][n % 3];
        let mut more = json!({"outputs": {"1": format!("/new/{n}/1"), name: format!("/old/{n}/{path}")}});
        // The first task has several sections.
        let count = if n == 0 { 5000 } else { 1 };
        (2..=count).for_each(|k| more["outputs"][k.to_string()] = format!("/new/{n}/{k:0250}").into());
        script(&n.to_string(), &format!("echo >> {note}; mkdir d; touch f $(seq {count})"), more)
    };
    cluster.with_job("run", "job", Vec::from_iter((0..9).map(task))).fails(1, "failed");
    assert!(!fs::exists(&note).unwrap());
    assert_eq!(error(&cluster, "job", "0"), "/old/0/d/f: exists already");
    cluster.run(&["fs", "rm", "--recursive", "/old"]).ok();
    cluster.run(&["job", "retry", "job"]).ok();
    cluster.run(&["job", "wait", "job"]).ok();
    assert_eq!(fs::read(note).unwrap().len(), 9);
}
