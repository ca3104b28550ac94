//! A worker's own fault is not charged to its tasks, and a task's own fault not to its workers.

use super::{error, query, script};
use crate::driving::Background;
use crate::harness::{Cluster, eventually, report_untested};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use serde_json::{Value, json};
use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::UNIX_EPOCH;

/// It exits with 127 where there is no `sleep`.
const NEEDS_TOOL: &str = "sleep 0.1";

fn tasks(count: usize, retries: u32, text: &str) -> impl Iterator<Item = Value> {
    (0..count).map(move |id| {
        let mut task = script(&id.to_string(), text, json!({}));
        (task["group"], task["retries"]) = (id.to_string().into(), retries.into());
        task
    })
}

/// `up` returns when the stores serve, which may be before any of its workers has come.
fn await_sound(cluster: &Cluster) {
    let sound = cluster.nodes().iter().filter(|node| node.role == "worker").count();
    let active = || query(cluster, "select count(*) as active from workers where state = 'active'");
    eventually("the sound workers have come", || active() == json!([{"active": sound}]));
}

/// Starts a worker named `broken` beside the sound ones, and waits until it has come.
fn start_broken(cluster: &Cluster, flags: &[&str], variables: &[(&str, &str)]) -> Background {
    await_sound(cluster);
    let worker = cluster.start_worker_with(&[&["--name=broken", "--slots=4"], flags].concat(), variables);
    await_broken(cluster, "active");
    worker
}

#[track_caller]
fn await_broken(cluster: &Cluster, state: &str) {
    let states = || query(cluster, "select state from workers where node = 'broken'");
    eventually(&format!("the broken worker is {state}"), || states() == json!([{"state": state}]));
}

/// The events that have set workers aside.
fn verdicts(cluster: &Cluster) -> Vec<String> {
    let rows =
        query(cluster, "select subject || ' ' || detail as text from events where kind = 'worker_set_aside'");
    rows.as_array().unwrap().iter().map(|row| row["text"].as_str().unwrap().into()).collect()
}

#[track_caller]
fn assert_only_broken_is_set_aside(cluster: &Cluster, why: &str) {
    await_broken(cluster, "set aside");
    let verdicts = verdicts(cluster);
    assert!(
        !verdicts.is_empty() && verdicts.iter().all(|it| it.starts_with("broken/") && it.contains(why)),
        "{verdicts:?}"
    );
    eventually("the status says why", || cluster.run(&["status"]).stderr.contains(why));
}

#[test]
fn a_worker_that_lacks_a_program_fails_no_task_and_is_set_aside_until_it_has_it() {
    let cluster = Cluster::start(&["--workers=3", "--slots=4"]);
    fs::create_dir(cluster.path("bin")).unwrap();
    symlink("/bin/sh", cluster.path("bin/sh")).unwrap();
    let _broken = start_broken(&cluster, &[], &[("PATH", &cluster.path("bin"))]);
    cluster.with_job("run", "job", tasks(200, 0, NEEDS_TOOL)).ok();
    assert_only_broken_is_set_aside(&cluster, "exited with code 127");

    symlink("/bin/sleep", cluster.path("bin/sleep")).unwrap();
    cluster.with_job("submit", "more", tasks(5_000, 0, NEEDS_TOOL)).ok();
    await_broken(&cluster, "active");
}

#[test]
fn retries_go_elsewhere_and_a_worker_whose_failures_look_ordinary_is_set_aside_too() {
    let cluster = Cluster::start(&["--workers=3", "--slots=4"]);
    let _broken = start_broken(&cluster, &[], &[("BROKEN", "yes")]);
    cluster.with_job("run", "job", tasks(200, 1, "[ -z \"$BROKEN\" ] && sleep 0.1")).ok();
    assert_only_broken_is_set_aside(&cluster, "exited with code 1");
}

#[test]
fn tasks_wait_for_the_only_worker_until_it_has_its_scratch_folder() {
    let cluster = Cluster::start(&["--workers=0"]);
    let _broken = start_broken(&cluster, &["--scratch", &cluster.path("scratch")], &[]);
    cluster.with_job("submit", "job", tasks(20, 0, "true")).ok();
    assert_only_broken_is_set_aside(&cluster, "cannot make a folder");
    let waits_for = || cluster.explain("job", "19")["waits_for"].to_string();
    eventually("a task says what it waits for", || {
        waits_for().contains("is set aside: cannot make a folder")
    });

    fs::create_dir(cluster.path("scratch")).unwrap();
    cluster.run(&["job", "wait", "job"]).ok();
    await_broken(&cluster, "active");
}

#[test]
fn a_worker_without_descriptors_is_set_aside_until_it_has_some() {
    let cluster = Cluster::start(&["--workers=0", "--holders=3", "--partitions=1"]);
    let broken = start_broken(&cluster, &[], &[]);
    let process = Some(Pid::from_child(&broken.0));
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let usual = prlimit(process, Resource::Nofile, Rlimit { current: Some(3), maximum }).unwrap();
    let task = json!({"id": "it", "sim": {"writes": [{"path": "/large", "bytes": 1 << 20}]}});
    cluster.with_job("submit", "job", [task]).ok();
    assert_only_broken_is_set_aside(&cluster, "out of file descriptors");

    prlimit(process, Resource::Nofile, usual).unwrap();
    cluster.run(&["job", "wait", "job"]).ok();
    await_broken(&cluster, "active");
}

#[test]
fn a_disk_that_is_full_or_too_small_fails_no_task() {
    let in_namespaces = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", script]).stderr(Stdio::null());
        command
    };
    if !in_namespaces("mount -t tmpfs none /tmp").status().is_ok_and(|status| status.success()) {
        return report_untested("user namespaces");
    }
    for (fill, why) in [("cat /dev/zero > $1/all", "No space left"), ("true", "exited with code 1")] {
        let cluster = Cluster::start(&["--workers=2", "--slots=4"]);
        await_sound(&cluster);
        fs::create_dir(cluster.path("scratch")).unwrap();
        let worker = "exec $0 worker --name=broken --slots=1 --trust-programs --scratch $1";
        let mut command = in_namespaces(&format!("mount -t tmpfs -o size=256k none $1; {fill}; {worker}"));
        command.args([env!("CARGO_BIN_EXE_tablestack"), &cluster.path("scratch")]);
        let _broken = Background::start(command.env("TABLESTACK_CLUSTER", cluster.path("worker.toml")));
        await_broken(&cluster, "active");
        cluster
            .with_job("run", "job", tasks(100, 0, "head -c 500000 /dev/zero > big 2>&- && sleep 0.1"))
            .ok();
        assert_only_broken_is_set_aside(&cluster, why);
    }
}

#[test]
fn tasks_that_are_wrong_everywhere_fail_and_set_no_worker_aside() {
    for workers in [1, 3] {
        let cluster = Cluster::start(&[&format!("--workers={workers}"), "--slots=4"]);
        for (job, text, why) in [("absent", "no-such-tool", "code 127"), ("wrong", "exit 1", "code 1")] {
            let report = cluster.with_job("run", job, tasks(60, 2, text)).fails(1, "failed").json();
            assert_eq!(report["failed"], 60);
            assert!(error(&cluster, job, "0").contains(why));
        }
        cluster.with_job("run", "shy", tasks(60, 1, "[ $TABLESTACK_ATTEMPT = 2 ]")).ok();
        let most = query(&cluster, "select max(attempts) as most from tasks group by job order by job");
        assert!(most[0]["most"].as_u64() <= Some(workers + 2) && most[2]["most"] == 3, "{most}");
        assert_eq!(verdicts(&cluster), [""; 0]);
    }
}

#[test]
fn a_program_whose_scratch_folder_goes_while_it_runs_is_not_blamed() {
    for ending in ["echo result > out", "echo result > $FOLDER/out"] {
        let cluster = Cluster::start(&["--workers=0"]);
        fs::create_dir(cluster.path("scratch")).unwrap();
        let _broken = start_broken(&cluster, &["--scratch", &cluster.path("scratch")], &[]);
        let (began, go) = (cluster.path("began"), cluster.path("go"));
        let text = format!("FOLDER=$(pwd); touch {began}; until [ -e {go} ]; do sleep 0.01; done; {ending}");
        cluster.with_job("submit", "job", [script("t", &text, json!({"outputs": {"out": "/out"}}))]).ok();
        eventually("the program has begun", || fs::exists(&began).unwrap());
        let _sound = cluster.start_worker(&["--name=sound"]);
        let active = || query(&cluster, "select count(*) as active from workers where state = 'active'");
        eventually("the sound worker has come", || active() == json!([{"active": 2}]));

        fs::rename(cluster.path("scratch"), cluster.path("away")).unwrap();
        fs::write(go, "").unwrap();
        cluster.run(&["job", "wait", "job"]).ok();
        assert_eq!(cluster.run(&["fs", "get", "/out", "-"]).ok().text(), "result\n");
    }
}

#[test]
fn outputs_that_a_cleaning_takes_after_the_programs_end_are_made_again() {
    let (folder, files) = (json!({"d/": "/d"}), json!({"d/a": "/d/a", "d/sub/b": "/d/sub/b"}));
    for (cleaned, outputs) in [("d/a", &folder), ("d/sub/b", &folder), ("d/a", &files)] {
        let cluster = Cluster::start(&["--workers=0"]);
        let broken = start_broken(&cluster, &[], &[]);
        let (began, go) = (cluster.path("began"), cluster.path("go"));
        let text = format!(
            "mkdir -p d/sub; echo a > d/a; echo b > d/sub/b; pwd > note; mv note {began}; \
             until [ -e {go} ]; do sleep 0.01; done"
        );
        cluster.with_job("submit", "job", [script("t", &text, json!({"outputs": outputs}))]).ok();
        eventually("the program has begun", || fs::read_to_string(&began).is_ok_and(|it| it.ends_with('\n')));
        let working = PathBuf::from(fs::read_to_string(&began).unwrap().trim());
        let _sound = cluster.start_worker(&["--name=sound"]);
        let active = || query(&cluster, "select count(*) as active from workers where state = 'active'");
        eventually("the sound worker has come", || active() == json!([{"active": 2}]));

        // The keeper dates its own folder when the program has ended.
        let home = fs::File::open(working.parent().unwrap()).unwrap();
        let time = |folder: &fs::File| folder.metadata().unwrap().modified().unwrap();
        home.set_modified(UNIX_EPOCH).unwrap();
        broken.pause();
        fs::write(go, "").unwrap();
        eventually("the program has ended", || time(&home) > UNIX_EPOCH);
        let probe =
            || fs::write(working.join("probe"), "1").and_then(|()| fs::File::open(working.join("probe")));
        eventually("the disk's clock has ticked", || time(&probe().unwrap()) > time(&home));
        fs::remove_file(working.join(cleaned)).unwrap();
        broken.signal(Signal::CONT);
        cluster.run(&["job", "wait", "job"]).ok();
        for (path, text) in [("/d/a", "a\n"), ("/d/sub/b", "b\n")] {
            assert_eq!(cluster.run(&["fs", "get", path, "-"]).ok().text(), text);
        }
    }
}
