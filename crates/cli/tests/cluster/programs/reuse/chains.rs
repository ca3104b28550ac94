//! Jobs that read other jobs' outputs. `--reuse` lets them, unless the output could be a remnant of an earlier run.

use super::super::error;
use super::{Gate, copies, ran, refusal, resume, step};
use crate::harness::{Cluster, Outcome};
use serde_json::{Value, json};
use std::fs;
use std::process::{Child, Command};

fn says(cluster: &Cluster, id: &str, word: &str, output: &str) -> Value {
    step(cluster, id, &[], &format!("printf {word} > out"), json!({"outputs": {"out": output}}))
}

fn joins(cluster: &Cluster, id: &str, after: &[&str], [a, b]: [&str; 2], output: &str) -> Value {
    step(cluster, id, after, "cat a b > out", json!({"inputs": {"a": a, "b": b}, "outputs": {"out": output}}))
}

fn make(cluster: &Cluster, rules: &str) -> Child {
    let arguments = ["--silent", "-C", &cluster.path(""), "-f", "/dev/null", "--eval", rules];
    Command::new("make").args(arguments).spawn().unwrap()
}

pub(super) fn giving(cluster: &Cluster, path: &str, tasks: &[Value]) -> Outcome {
    let file: String = tasks.iter().map(|task| format!("{task}\n")).collect();
    cluster.run_with_input(&["run", "-", "--reuse", "--given", path, "--json"], file.as_bytes())
}

#[test]
fn a_reader_that_has_never_succeeded_is_not_given_what_its_writer_gave_up() {
    let cluster = &Cluster::start(&[]);
    let reader = |after, command| step(cluster, "read", &[after], command, copies("/x", "/result"));
    cluster
        .with_job("run", "first", [says(cluster, "write", "old", "/x"), reader("write", "exit 1")])
        .fails(1, "failed");
    for id in ["write", "write", "renamed"] {
        let job = [says(cluster, id, "new", "/y"), reader(id, "cp in out")];
        assert!(refusal(cluster, &job, "read").contains("it reads /x, which an earlier job left"));
    }
    let pause = json!({"id": "pause", "sim": {}});
    assert!(refusal(cluster, &[pause, reader("pause", "cp in out")], "read").contains("it reads /x,"));
    cluster.run(&["fs", "stat", "/result"]).fails(1, "no such file");
}

#[test]
fn what_a_first_task_has_read_is_an_input_of_its_whole_job() {
    let cluster = &Cluster::start(&[]);
    let job = [
        step(cluster, "align", &[], "cp in out", copies("/genome", "/aligned")),
        joins(cluster, "call", &["align"], ["/aligned", "/genome"], "/calls"),
    ];
    for genome in ["a", "b"] {
        resume(cluster, &[says(cluster, "index", genome, "/genome")]);
        assert_eq!([resume(cluster, &job), resume(cluster, &job)], ["align call", ""]);
        assert_eq!(cluster.get("/calls"), genome.repeat(2).as_bytes());
    }
}

#[test]
fn only_a_reused_program_keeps_the_inputs_that_it_had_from_other_jobs() {
    let cluster = &Cluster::start(&[]);
    resume(cluster, &[says(cluster, "index", "g", "/genome"), says(cluster, "other", "o", "/other")]);
    let job = |word, genome| {
        [
            says(cluster, "trim", word, "/trimmed"),
            joins(cluster, "align", &["trim"], ["/trimmed", genome], "/aligned"),
        ]
    };
    cluster.with_job("run", "first", job("1", "/genome")).ok();
    resume(cluster, &job("1", "/genome"));
    assert_eq!(resume(cluster, &job("1", "/genome")), "");
    assert!(refusal(cluster, &job("2", "/genome"), "align").contains("--given"));
    assert_eq!(cluster.get("/aligned"), b"1g");
    giving(cluster, "/genome", &job("2", "/genome")).ok();
    assert_eq!(cluster.get("/aligned"), b"2g");
    assert!(refusal(cluster, &job("2", "/other"), "align").contains("--given"));
    giving(cluster, "/other", &job("2", "/other")).ok();
    assert_eq!(cluster.get("/aligned"), b"2o");
}

#[test]
fn days_rotate_beside_a_latest() {
    let cluster = &Cluster::start(&[]);
    for day in 1..=3 {
        let [today, yesterday] = [day, day - 1].map(|day| format!("/day/{day}"));
        let command = format!("printf {day} | tee a > b");
        let mut job = vec![
            step(cluster, "fetch", &[], &command, json!({"outputs": {"a": today, "b": "/latest"}})),
            joins(cluster, "report", &["fetch"], [&today, "/latest"], "/report"),
        ];
        job.extend(
            (day > 1).then(|| step(cluster, "archive", &[], "cp in out", copies(&yesterday, "/previous"))),
        );
        job.extend(
            (day > 1)
                .then(|| joins(cluster, "compare", &["fetch", "archive"], [&yesterday, &today], "/change")),
        );
        resume(cluster, &job);
    }
    assert_eq!(["/report", "/previous", "/change"].map(|it| cluster.get(it)), [&b"33"[..], b"2", b"23"]);
    for day in 4..=5 {
        let all = json!({"inputs": {"in/": "/day"}, "outputs": {"out": "/latest"}});
        let fetch = says(cluster, "fetch", &day.to_string(), &format!("/day/{day}"));
        giving(cluster, "/day", &[fetch, step(cluster, "sum", &["fetch"], "cat in/* > out", all)]).ok();
    }
    assert_eq!(cluster.get("/latest"), b"12345");
}

#[test]
fn a_job_does_not_replace_what_one_of_its_tasks_has_had_in_a_folder() {
    let cluster = &Cluster::start(&[]);
    resume(cluster, &[says(cluster, "part", "old", "/parts/1")]);
    let mut late = says(cluster, "part", "new", "/parts/1");
    late["after"] = json!(["merge"]);
    let merge = step(
        cluster,
        "merge",
        &[],
        "cat in/* > out",
        json!({"inputs": {"in/": "/parts"}, "outputs": {"out": "/all"}}),
    );
    assert!(refusal(cluster, &[merge, late], "part").contains("has read the old one"));
}

#[test]
fn a_plain_job_does_not_read_the_second_replacement_of_its_output() {
    let cluster = &Cluster::start(&[]);
    let gate = Gate::new(cluster, "gate");
    let plain = [
        says(cluster, "make", "early", "/data/made"),
        step(cluster, "wait", &["make"], &gate.command(), json!({})),
        step(cluster, "file", &["wait"], "cp in out", copies("/data/made", "/of-file")),
        step(cluster, "folder", &["wait"], "true", json!({"inputs": {"in/": "/data"}})),
    ];
    cluster.with_job("submit", "plain", plain).ok();
    gate.await_program();
    for word in ["early", "second", "third", "third"] {
        resume(cluster, &[says(cluster, "make", word, "/data/made")]);
    }
    gate.open();
    cluster.run(&["job", "wait", "plain"]).fails(1, "failed");
    for task in ["file", "folder"] {
        assert!(error(cluster, "plain", task).contains("which a later job has replaced"), "{task}");
    }
}

/// `make` does not see an undeclared input either. Both see it once it is declared.
#[test]
fn an_undeclared_input_goes_unnoticed_as_it_does_in_make() {
    let cluster = &Cluster::start(&[]);
    let [library, made, makefile] = ["library", "made", "Makefile"].map(|name| cluster.path(name));
    fs::write(&makefile, format!("{made}:\n\tcp {library} {made}\n")).unwrap();
    let job = |output| {
        [step(cluster, "copy", &[], &format!("cp {library} out"), json!({"outputs": {"out": output}}))]
    };
    for version in ["one", "two"] {
        fs::write(&library, version).unwrap();
        assert!(Command::new("make").args(["--silent", "-f", &makefile]).status().unwrap().success());
        resume(cluster, &job("/reused"));
        cluster.with_job("run", "named", job("/named")).ok();
    }
    assert_eq!([fs::read(made).unwrap(), cluster.get("/reused"), cluster.get("/named")], [b"one"; 3]);
    let mut declared = job("/reused");
    declared[0]["exec"]["env"] = json!({"LIBRARY": "two"});
    resume(cluster, &declared);
    assert_eq!(cluster.get("/reused"), b"two");
}

#[test]
fn a_piece_of_a_pipeline_that_has_run_alone_vouches_for_no_input() {
    for is_plain in [false, true] {
        let cluster = &Cluster::start(&[]);
        let align = |genome| says(cluster, "align", genome, &format!("/{genome}"));
        let call = |after, read| step(cluster, "call", after, "cp in out", copies(read, "/calls"));
        let report = || step(cluster, "report", &["call"], "cp in out", copies("/hg19", "/report"));
        resume(cluster, &[align("hg19"), call(&["align"], "/hg19"), report()]);
        if is_plain {
            cluster.run(&["fs", "rm", "/calls"]).ok();
            cluster.with_job("run", "alone", [call(&[], "/hg19")]).ok();
        } else {
            resume(cluster, &[call(&[], "/hg19"), report()]);
        }
        let job = |read| [align("hg38"), call(&["align"], read), report()];
        assert!(refusal(cluster, &job("/hg19"), "call").contains("it reads /hg19"));
        assert!(refusal(cluster, &job("/hg38"), "report").contains("it reads /hg19"));
        assert_eq!(cluster.get("/calls"), b"hg38");
    }
}

#[test]
fn nor_do_several_tasks_that_have_run_again_without_the_flag() {
    for (name, suffix) in [("in", "/bam"), ("in/", "")] {
        let cluster = &Cluster::start(&[]);
        let align = |genome| says(cluster, "align", genome, &format!("/{genome}/bam"));
        let call = |after, read| step(cluster, "call", after, "cp in out", copies(read, "/calls"));
        let report = |genome| {
            let files =
                json!({"inputs": {name: format!("/{genome}{suffix}")}, "outputs": {"out": "/report"}});
            step(cluster, "report", &["call"], &format!("cat {name}* > out"), files)
        };
        resume(cluster, &[align("hg19"), call(&["align"], "/hg19/bam"), report("hg19")]);
        for output in ["/calls", "/report"] {
            cluster.run(&["fs", "rm", output]).ok();
        }
        cluster.with_job("run", "piece", [call(&[], "/hg19/bam"), report("hg19")]).ok();
        let job = |genome| [align("hg38"), call(&["align"], "/hg38/bam"), report(genome)];
        assert!(refusal(cluster, &job("hg19"), "report").contains("it reads /hg19/bam"));
        resume(cluster, &job("hg38"));
        assert_eq!(cluster.get("/report"), b"hg38");
    }
}

/// Neither runs anything on the old file, and both keep the result that the user's own run has made of it.
#[test]
fn an_unchanged_program_stays_up_to_date_without_its_inputs_writer_as_in_make() {
    let cluster = &Cluster::start(&[]);
    let write = |path| json!({"id": "write", "sim": {"writes": [{"path": path, "bytes": 8}]}});
    let call = |after| step(cluster, "call", after, "true > out", json!({"outputs": {"out": "/calls"}}));
    let report = || step(cluster, "report", &["call"], "cp in out", copies("/old", "/report"));
    cluster.with_job("run", "first", [write("/old")]).ok();
    cluster.with_job("run", "piece", [call(&[]), report()]).ok();
    ran(cluster);
    assert_eq!(resume(cluster, &[write("/new"), call(&["write"]), report()]), "");
    assert_eq!(cluster.get("/report"), cluster.get("/old"));

    for written in ["old", "new"] {
        let rules =
            format!("all: {written} report\n{written}:\n\tprintf $@ > $@\nreport: old\n\tcp old $@\n");
        assert!(make(cluster, &rules).wait().unwrap().success());
    }
    assert_eq!(fs::read(cluster.path("report")).unwrap(), b"old");
}

#[test]
fn a_file_that_is_deleted_and_written_anew_is_read_by_a_running_job_as_by_make() {
    let cluster = &Cluster::start(&[]);
    let gate = Gate::new(cluster, "job-gate");
    let running = [
        says(cluster, "make", "early", "/made"),
        step(cluster, "wait", &["make"], &gate.command(), json!({})),
        step(cluster, "read", &["wait"], "cp in out", copies("/made", "/result")),
    ];
    cluster.with_job("submit", "running", running).ok();
    gate.await_program();
    let mut write = says(cluster, "write", "later", "/made");
    write["after"] = json!(["delete"]);
    resume(cluster, &[step(cluster, "delete", &[], "true", json!({"deletes": ["/made"]})), write]);
    gate.open();
    cluster.run(&["job", "wait", "running"]).ok();

    let gate = Gate::new(cluster, "make-gate");
    let rules = format!("result: made\n\t{}\n\tcp made $@\nmade:\n\tprintf early > $@\n", gate.command());
    let mut running = make(cluster, &rules);
    gate.await_program();
    let later = make(cluster, "later:\n\trm made\n\tprintf later > made\n").wait();
    gate.open();
    assert!(running.wait().unwrap().success() && later.unwrap().success());
    assert_eq!([cluster.get("/result"), fs::read(cluster.path("result")).unwrap()], [b"later"; 2]);
}

#[test]
fn a_folder_that_the_job_itself_empties_is_no_remnant() {
    for moves in [false, true] {
        let cluster = &Cluster::start(&["--partitions=4"]);
        let make = says(cluster, "make", "a", "/work/tmp/a");
        let mut copy = step(cluster, "copy", &["make"], "cp in out", copies("/work/tmp/a", "/work/b"));
        copy["exec"]["deletes"] = json!(["/work/tmp/a"]);
        if moves {
            let renames = json!([{"from": "/work/tmp/a", "to": "/work/b"}]);
            copy = json!({"id": "copy", "after": ["make"], "sim": {"renames": renames}});
        }
        let files = json!({"inputs": {"work/": "/work"}, "outputs": {"out": "/report"}});
        let report = step(cluster, "report", &["copy"], "ls work > out", files);
        let job = [make, copy, report.clone()];
        cluster.with_job("run", "first", job.clone()).ok();
        for _ in 0..2 {
            resume(cluster, &job);
            assert_eq!(cluster.get("/report"), b"b\ntmp\n");
        }
        resume(cluster, &job[..1]);
        let mut clear = says(cluster, "copy", "b", "/work/b");
        clear["exec"]["deletes"] = json!(["/work/tmp/a"]);
        let dropped = [clear, report];
        assert!(refusal(cluster, &dropped, "report").contains("it reads /work/tmp,"));
    }
}
