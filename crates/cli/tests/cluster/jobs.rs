//! Jobs, from their files to their verified results.

use crate::driving::Background;
use crate::harness::*;
use crate::process::Process;
use rustix::process::Signal;
use serde_json::Value;
use std::fs;
use std::io::Write;
use std::process::Stdio;
use tablestack_jobfile::BLOCK_LINES;
use tablestack_jobfile::generate::{Recipe, Shape};
use tempfile::TempDir;

const SMALL: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../reference/small.jsonl");
/// Enough slots that sleeping is not what a test waits for.
const WIDE: &str = "--slots=1024";
/// The bytes that [`begin_submitting`] leaves unwritten.
const HELD_BACK: usize = 10;

/// Lines are written with single quotes, to be readable.
fn file(lines: &[&str]) -> Vec<u8> {
    lines.iter().map(|line| line.replace('\'', "\"") + "\n").collect::<String>().into()
}

fn run(cluster: &Cluster, name: &str, file: &[u8]) -> Outcome {
    cluster.run_with_input(&["run", "-", "--name", name, "--json"], file)
}

fn verify(cluster: &Cluster, name: &str, file: &[u8]) -> Outcome {
    cluster.run_with_input(&["verify", "-", "--name", name, "--json"], file)
}

/// Submits all but the end of a file, and returns once its full blocks are saved.
fn begin_submitting(cluster: &Cluster, name: &str, file: &[u8]) -> Background {
    let mut command = cluster.command(&["submit", "-", "--name", name]);
    let mut submitter =
        Background::start(command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()));
    submitter.0.stdin.as_mut().unwrap().write_all(&file[..file.len() - HELD_BACK]).unwrap();
    eventually("the blocks are saved", || {
        cluster.report(name).is_some_and(|job| job["tasks"] == BLOCK_LINES)
    });
    submitter
}

#[test]
fn the_test_vector_gives_its_digest() {
    let cluster = Cluster::start(&[]);
    let report = cluster.run(&["run", SMALL, "--json"]).ok().json();
    let expected = include_str!("../../../../reference/small.expected").lines().last().unwrap();
    for (field, value) in expected.parse::<Value>().unwrap().as_object().unwrap() {
        assert_eq!(&report[field], value, "{field}");
    }
    assert_eq!(cluster.run(&["verify", SMALL, "--json"]).ok().json()["files_read"], 4);
    assert_eq!(run(&cluster, "empty", b"").ok().json()["state"], "done");
}

#[test]
fn every_shape_is_verified() {
    let cluster = Cluster::start(&[WIDE]);
    for &shape in Shape::SIMULATED {
        let tasks = match shape {
            Shape::Bytes => 100,
            Shape::Chain => 200,
            _ => 5_000,
        };
        let file = Recipe::new(shape, tasks, 1).to_vec();
        assert_eq!(run(&cluster, shape.name(), &file).ok().json()["done"], tasks);
        verify(&cluster, shape.name(), &file).ok();
    }
}

#[test]
fn a_night_of_programs_is_verified_and_other_programs_are_told_from_it() {
    let (cluster, file) = (Cluster::start(&[]), Recipe::new(Shape::Programs, 120, 1).to_vec());
    assert_eq!(run(&cluster, "real", &file).ok().json()["done"], 120);
    let is_verified = |file: &[u8]| {
        let arguments = ["verify", "-", "--name=real", "--run-programs", "--json"];
        cluster.run_with_input(&arguments, file).json()["verified"].clone()
    };
    assert_eq!(is_verified(&file), true);
    assert_eq!(
        is_verified(String::from_utf8(file).unwrap().replace("comm -13", "comm -12").as_bytes()),
        false
    );
}

#[test]
fn a_paced_job_in_small_blocks_is_verified() {
    let (cluster, file) = (Cluster::start(&[]), Recipe::new(Shape::Shuffled, 300, 1).to_vec());
    let report =
        cluster.run_with_input(&["run", "-", "--name=paced", "--rate=200", "--json"], &file).ok().json();
    assert!(report["seconds"].as_f64().unwrap() > 1.4);
    verify(&cluster, "paced", &file).ok();
}

#[test]
fn an_invalid_job_is_explained_and_harms_no_other() {
    let cluster = Cluster::start(&[WIDE]);
    let night = Recipe::new(Shape::Night, u64::from(BLOCK_LINES) + 100, 1).to_vec();
    cluster.run_with_input(&["submit", "-", "--name=bystander"], &night).ok();
    let first = "{'id':'a','messages':1,'sim':{}}";
    let cases = [
        ("{'id':'b',", "line 2, task \"b\": not JSON"),
        ("{'id':'b','colour':1,'sim':{}}", "line 2, task \"b\": unknown field `colour`"),
        ("{'id':'b','priority':101,'sim':{}}", "line 2, task \"b\": `priority`"),
        ("{'id':'a','sim':{}}", "line 2, task \"a\": duplicate id"),
        ("{'id':'b','after':['c'],'sim':{}}", "line 2, task \"b\": unknown id \"c\""),
        ("{'id':'b','after':['a'],'sim':{'sends':[{'to':'a','bytes':1}]}}", "line 2, task \"b\": a cycle"),
        ("{'id':'b','sim':{}}", "line 1, task \"a\": its `messages` count is 1, but it is sent 0"),
        ("{'id':'b','sim':{'sends':[{'to':'b','bytes':1}]}}", "line 2, task \"b\": it sends task \"b\""),
    ];
    for (number, (second, complaint)) in cases.into_iter().enumerate() {
        let (name, file) = (format!("bad{number}"), file(&[first, second]));
        cluster.run_with_input(&["check", "-"], &file).fails(2, complaint);
        assert_eq!(run(&cluster, &name, &file).fails(2, complaint).json()["state"], "invalid");
        cluster.run_with_input(&["submit", "-", "--name", &name], &file).fails(2, complaint);
    }
    let late = [Recipe::new(Shape::Night, 5_000, 2).to_vec(), b"\xff\n".into()].concat();
    run(&cluster, "late", &late).fails(2, "line 5001: not UTF-8");
    cluster.run(&["run", "/nonexistent"]).fails(2, "cannot read");
    verify(&cluster, "bystander", &night).ok();
}

#[test]
fn only_the_same_file_resumes_an_interrupted_submission() {
    let cluster = Cluster::start(&[WIDE]);
    let night = Recipe::new(Shape::Shuffled, 6_000, 1).to_vec();
    drop(begin_submitting(&cluster, "night", &night));

    let refuses = |other: &[u8]| run(&cluster, "night", other).fails(2, "a different file");
    let others = [Recipe::new(Shape::Shuffled, 6_000, 2).to_vec(), b"not JSON\n".into(), Vec::new()];
    others.iter().for_each(|other| _ = refuses(other));
    assert_eq!(cluster.report("night").unwrap()["state"], "running");

    let report = run(&cluster, "night", &night).ok().json();
    verify(&cluster, "night", &night).ok();
    others.iter().for_each(|other| _ = refuses(other));
    refuses(&[&night[..], &file(&["{'id':'more','sim':{}}"])].concat());
    refuses(
        &night.split_inclusive(|&byte| byte == b'\n').take(BLOCK_LINES as usize).collect::<Vec<_>>().concat(),
    );
    let mut expected = report;
    expected["already_ended"] = true.into();
    assert_eq!(run(&cluster, "night", &night).ok().json(), expected);
}

#[test]
fn a_submission_goes_on_through_the_death_of_the_store_that_leads_the_jobs() {
    let cluster = Cluster::start(&[WIDE]);
    let night = Recipe::new(Shape::Night, 6_000, 1).to_vec();
    let mut submitter = begin_submitting(&cluster, "night", &night);
    cluster.kill(&[&cluster.leader(0)]);
    submitter.0.stdin.take().unwrap().write_all(&night[night.len() - HELD_BACK..]).unwrap();
    assert!(submitter.0.wait().unwrap().success());
    cluster.run_with_input(&["verify", "-", "--name=night", "--allow-reruns"], &night).ok();
}

#[test]
fn cancelling_ends_a_submission_that_waits_for_its_file() {
    let cluster = Cluster::start(&[]);
    let mut submitter = begin_submitting(&cluster, "night", &Recipe::new(Shape::Night, 6_000, 1).to_vec());
    cluster.run(&["job", "cancel", "night"]).ok();
    eventually("the submitter has stopped", || submitter.0.try_wait().unwrap().is_some());
    assert_eq!(submitter.0.wait().unwrap().code(), Some(1));
}

#[test]
fn the_demo_leaves_nothing_behind() {
    let home = TempDir::with_prefix("tablestack-test-").unwrap();
    let mut demo = tablestack(&["demo"]);
    demo.envs(["HOME", "XDG_DATA_HOME", "TMPDIR"].map(|name| (name, home.path())));
    assert!(Outcome::of(&mut demo, &[]).ok().text().contains("verified"));
    assert_eq!(fs::read_dir(home.path()).unwrap().count(), 0);
    let commands =
        fs::read_dir("/proc").unwrap().flatten().map(|it| fs::read_to_string(it.path().join("cmdline")));
    assert_eq!(commands.flatten().find(|command| command.contains(home.path().to_str().unwrap())), None);
}

#[test]
fn the_demo_can_be_repeated() {
    let cluster = Cluster::start(&[WIDE]);
    for _ in 0..2 {
        assert!(cluster.run(&["demo", "--dir", &cluster.path("")]).ok().text().contains("verified"));
    }
}

#[test]
fn a_failure_skips_what_waits_for_it_until_a_retry() {
    let cluster = Cluster::start(&[]);
    let job = file(&[
        "{'id':'reader','retries':2,'sim':{'reads':['/input'],'writes':[{'path':'/out','bytes':9}],'sends':[{'to':'sum','bytes':1}]}}",
        "{'id':'sum','messages':1,'collect':{}}",
        "{'id':'last','after':['sum','apart'],'sim':{}}",
        "{'id':'apart','sim':{}}",
    ]);
    let report = run(&cluster, "job", &job).fails(1, "job retry").json();
    assert_eq!(["done", "failed", "skipped", "reruns"].map(|field| report[field].clone()), [1, 1, 2, 2]);
    assert_eq!(report["failures"][0]["task"], "reader");
    assert!(cluster.run(&["task", "explain", "job", "last"]).ok().text().contains("reader"));
    cluster.run(&["fs", "stat", "/out"]).fails(1, "no such file");

    cluster.put("/input", b"at last");
    cluster.run(&["job", "retry", "job"]).ok();
    assert_eq!(cluster.run(&["job", "wait", "job", "--json"]).ok().json()["done"], 4);
}

/// The cluster cannot be made to misbehave, so it is held to files that ask for more than it was given.
#[test]
fn verify_catches_what_a_run_did_not_do() {
    let cluster = Cluster::start(&["--workers=1", "--slots=8"]);
    let job = |first: &str, second: &str| {
        let writes = "'writes':[{'path':'/small','bytes':9},{'path':'/large','bytes':2000000}]";
        file(&[
            &format!("{{'id':'first',{first}}}"),
            &format!("{{'id':'second',{second}'sim':{{{writes}}}}}"),
        ])
    };
    let true_job = job("'sim':{'sleep_ms':1}", "'after':['first'],");
    run(&cluster, "job", &true_job).ok();
    verify(&cluster, "job", &true_job).ok();
    let catches = |file: &[u8], words: &str| {
        let found = verify(&cluster, "job", file).fails(1, "not verified").json();
        assert!(found["first_violations"].to_string().contains(words), "{found}");
    };
    catches(&job("'after':['second'],'sim':{}", ""), "before \\\"second\\\" had finished");
    catches(&job("'sim':{'sleep_ms':1000000}", ""), "must sleep");
    catches(&job("'slots':9,'sim':{}", ""), "has 8 slots");
    catches(&job("'sim':{'sends':[{'to':'second','bytes':1}]}", "'messages':1,"), "wrong result");

    for path in ["/small", "/large"] {
        let mut bytes = cluster.get(path);
        *bytes.last_mut().unwrap() ^= 1;
        cluster.run(&["fs", "rm", path]).ok();
        catches(&true_job, &format!("{path} cannot be read"));
        cluster.put(path, &bytes);
        catches(&true_job, &format!("{path} has the wrong bytes"));
    }
}

/// Deletions change no result, so a run without them has the digest of one with them.
#[test]
fn verify_catches_names_that_a_run_did_not_remove() {
    let cluster = Cluster::start(&["--stores=1"]);
    let job = |deletes: &str| {
        let writes = ["/top", "/a/file", "/a/tree/file", "/emptied/file"];
        let writes = writes.map(|path| format!("{{'path':'{path}','bytes':9}}")).join(",");
        file(&[
            &format!("{{'id':'make','sim':{{'writes':[{writes}],'deletes':['/emptied/file'{deletes}]}}}}"),
            "{'id':'move','after':['make'],'sim':{'renames':[{'from':'/a','to':'/b'}]}}",
        ])
    };
    run(&cluster, "job", &job("")).ok();
    let catches = |deletes: &str, words: &str| {
        let found = verify(&cluster, "job", &job(deletes)).fails(1, words).json();
        assert_eq!(found["violations"], 1, "{found}");
    };
    catches(",'/top'", "/top is still there");
    catches(",'/a/file'", "/b/file is still there");
    catches(",'/a/tree'", "/b/tree is still there");

    for path in ["/a", "/emptied/file"] {
        cluster.put(path, b"the name is free for others");
    }
    verify(&cluster, "job", &job("")).ok();
    cluster.run(&["fs", "rm", "--recursive", "/emptied"]).ok();
    catches("", "/emptied cannot be listed");
}

#[test]
fn verify_reads_a_file_that_the_job_has_buried() {
    let cluster = Cluster::start(&["--stores=1"]);
    let long = format!("/{}", "d".repeat(250)).repeat(9);
    let writes = format!("'writes':[{{'path':'/run{long}/file','bytes':9}}]");
    let renames = format!("'renames':[{{'from':'/run','to':'{long}'}}]");
    let job = file(&[&format!("{{'id':'bury','sim':{{{writes},{renames}}}}}")]);
    run(&cluster, "job", &job).ok();
    assert_eq!(verify(&cluster, "job", &job).ok().json()["files_read"], 1);
}

/// It is interrupted when dropped, since one that is killed cannot stop its cluster.
struct Bench(Background);

impl Bench {
    /// Returns its exit code.
    fn interrupt(&mut self) -> Option<i32> {
        let Bench(process) = self;
        if process.0.try_wait().unwrap().is_none() {
            process.signal(Signal::INT);
        }
        process.0.wait().unwrap().code()
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        self.interrupt();
    }
}

#[test]
fn bench_works_on_a_given_cluster_with_holders_and_removes_only_what_it_has_made() {
    let cluster = Cluster::start(&["--partitions=2", "--holders=3", "--workers=2", WIDE]);
    let bench =
        ["bench", "--existing", "--shape=bytes", "--tasks=40", "--seed=1", "--dir", &cluster.path("")];
    let figures = cluster.run(&bench).ok().json();
    assert!(figures["verified"] == true && figures["holder_cpu_us_per_task"].is_number(), "{figures}");
    assert_eq!(cluster.run(&["fs", "ls", "/"]).ok().text(), "");
    assert_eq!(cluster.run(&["job", "list", "--json"]).ok().json(), serde_json::json!([]));

    cluster.put("/bytes-1/mine", b"kept");
    cluster.run(&bench).fails(1, "/bytes-1 exists already");
    assert_eq!(cluster.get("/bytes-1/mine"), b"kept");
}

#[test]
fn bench_reports_and_cleans_up_even_when_interrupted() {
    let place = Cluster::unstarted();
    let folder = place.path("");
    let bench = |flags: &[&str]| {
        let common = ["bench", "--dir", &folder, "--partitions=4", "--workers=2", WIDE, "--disk-reserve=16M"];
        place.command(&[&common, flags].concat())
    };
    let figures = Outcome::of(&mut bench(&["--tasks=500"]), b"").ok().json();
    assert!(figures["verified"] == true && figures["tasks"] == 500, "{figures}");
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);

    let mut slow = Bench(Background::start(bench(&["--tasks=500", "--rate=1"]).stderr(Stdio::null())));
    let listing = || files_under(folder.as_ref()).into_iter().find(|file| file.ends_with("nodes.json"));
    eventually("its cluster is launched", || listing().is_some());
    let nodes: Vec<Node> = serde_json::from_slice(&fs::read(listing().unwrap()).unwrap()).unwrap();
    let processes: Vec<_> = nodes.iter().map(Node::process).collect();
    assert_eq!(slow.interrupt(), Some(1));
    assert!(!processes.iter().any(Process::is_running));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
}

#[test]
fn a_report_counts_only_the_partitions_that_have_tasks_of_its_job() {
    let cluster = Cluster::start(&["--stores=1", "--partitions=4", "--workers=1"]);
    assert_eq!(run(&cluster, "one", &file(&["{'id':'t','sim':{}}"])).ok().json()["partitions"], 1);
    assert!(cluster.run(&["job", "wait", "one"]).ok().text().contains("of messages, on 1 partition\n"));
    let lines = String::from_iter((0..500).map(|n| format!("{{\"id\":\"{n}\",\"sim\":{{}}}}\n")));
    let reported = run(&cluster, "many", lines.as_bytes()).ok().json()["partitions"].to_string();
    let used = cluster.session().query("select count(distinct partition_id) from tasks where job = 'many'");
    assert!(reported == used && used != "1", "{reported} of {used}");
}
