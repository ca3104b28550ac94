//! Programs that try to get at their worker's credentials.
//!
//! These need what the defences need: root for another user, and user namespaces for hiding. Without
//! that, a test checks only that the worker says so, and reports itself as untested.

use super::{error, log, script};
use crate::driving::Background;
use crate::harness::{Cluster, Outcome, eventually, report_untested};
use serde_json::json;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Duration;

/// Prints whatever holds a key, by every way that it knows, and the variables that lead to one.
const THIEF: &str = r#"
    umount "$ACCESS"
    unshare -Urm umount "$ACCESS"
    grep -rl -D skip 'PRIVATE[ ]KEY' "$(dirname "$ACCESS")"
    grep -l 'PRIVATE[ ]KEY' /proc/[0-9]*/root"$ACCESS"
    worker=$(cut -d' ' -f4 /proc/$PPID/stat)
    head -c 1 /proc/$worker/environ
    (exec 3< /proc/$worker/mem) && echo memory
    env | grep TABLESTACK_CLUSTER
    ls /proc/self/fd | grep -vx '[0-3]'
    echo end
"#;

fn has_namespaces() -> bool {
    Outcome::of(Command::new("unshare").args(["-Urm", "true"]), b"").code == Some(0)
}

#[track_caller]
fn assert_nothing_is_stolen(cluster: &Cluster, job: &str) {
    let access = cluster.path("access.toml");
    let env = json!({"ACCESS": access});
    let link = script("link", "ln -s \"$ACCESS\" out", json!({"env": env, "outputs": {"out": "/stolen"}}));
    cluster.with_job("run", job, [script("thief", THIEF, json!({"env": env})), link]).fails(1, "failed");
    assert_eq!(log(cluster, job, "thief")["stdout"], "end\n");
    assert!(error(cluster, job, "link").contains("output \"out\""));
}

#[test]
fn credentials_are_hidden_from_programs_of_the_workers_own_user() {
    let cluster = Cluster::start(&["--workers=1"]);
    if !has_namespaces() {
        report_untested("user namespaces");
        cluster.with_job("run", "plain", [script("t", "true", json!({}))]).ok();
        return assert!(cluster.log("worker-1").contains("programs can read this worker's credentials"));
    }
    assert_nothing_is_stolen(&cluster, "first");
    fs::copy(cluster.path("access.toml"), cluster.path("renewed")).unwrap();
    fs::rename(cluster.path("renewed"), cluster.path("access.toml")).unwrap();
    assert_nothing_is_stolen(&cluster, "renewed");
    fs::copy(cluster.path("access.toml"), cluster.path("another.toml")).unwrap();
    assert_nothing_is_stolen(&cluster, "another");
}

#[test]
fn a_credential_that_is_issued_while_a_program_runs_is_hidden_from_it() {
    if !has_namespaces() {
        return report_untested("user namespaces");
    }
    let cluster = Cluster::start(&["--workers=1"]);
    let env = json!({"ACCESS": cluster.path("access.toml"), "NOTE": cluster.path("note")});
    let wait = r#"touch "$NOTE"; until [ -e "$NOTE.go" ]; do sleep 0.05; done"#;
    let text = format!(r#"{wait}; grep -l 'PRIVATE[ ]KEY' "$(dirname "$ACCESS")"/*.toml; {THIEF}"#);
    cluster.with_job("submit", "early", [script("thief", &text, json!({"env": env}))]).ok();
    eventually("the program runs", || Path::new(&cluster.path("note")).exists());
    for (role, name) in [("admin", "anna"), ("store", "second"), ("worker", "zoe")] {
        cluster.run(&["credentials", "issue", role, name]).ok();
    }
    fs::write(cluster.path("note.go"), "").unwrap();
    cluster.run(&["job", "wait", "early", "--cluster", &cluster.path("anna.toml")]).ok();
    assert_eq!(log(&cluster, "early", "thief")["stdout"], "end\n");

    cluster.terminate("worker-1");
    let _worker = cluster.start_worker(&["--cluster", &cluster.path("zoe.toml")]);
    assert_nothing_is_stolen(&cluster, "late");
}

#[test]
fn the_access_files_stay_hidden_from_a_running_program_when_stores_are_added() {
    if !has_namespaces() {
        return report_untested("user namespaces");
    }
    let cluster = Cluster::start(&["--workers=1"]);
    let env = json!({"ACCESS": cluster.path("access.toml"), "NOTE": cluster.path("note")});
    let text = format!(r#"touch "$NOTE"; until [ -e "$NOTE.go" ]; do sleep 0.05; done; {THIEF}"#);
    cluster.with_job("submit", "early", [script("thief", &text, json!({"env": env}))]).ok();
    eventually("the program runs", || Path::new(&cluster.path("note")).exists());
    cluster.up_with(&["--add-stores=2"]).ok();
    fs::write(cluster.path("note.go"), "").unwrap();
    cluster.run(&["job", "wait", "early"]).ok();
    assert_eq!(log(&cluster, "early", "thief")["stdout"], "end\n");
    assert_nothing_is_stolen(&cluster, "late");
}

#[test]
fn issued_credentials_stay_hidden_when_the_authority_has_been_taken_away() {
    if !has_namespaces() {
        return report_untested("user namespaces");
    }
    let cluster = Cluster::start(&["--workers=1"]);
    assert_nothing_is_stolen(&cluster, "first");
    cluster.run(&["credentials", "issue", "admin", "anna"]).ok();
    cluster.terminate("worker-1");
    for file in ["anna.toml", "authority.toml"] {
        fs::remove_file(cluster.path(file)).unwrap();
    }
    cluster.up_with(&[]).ok();
    assert_nothing_is_stolen(&cluster, "second");
}

#[test]
fn a_worker_that_is_given_the_real_path_of_an_issued_file_hides_the_clusters_folder_too() {
    if !has_namespaces() {
        return report_untested("user namespaces");
    }
    let cluster = Cluster::start(&["--workers=1"]);
    assert_nothing_is_stolen(&cluster, "first");
    cluster.run(&["credentials", "issue", "worker", "zoe"]).ok();
    cluster.terminate("worker-1");
    let _worker = cluster.start_worker(&["--cluster", &cluster.path("issued-credentials/zoe.toml")]);
    assert_nothing_is_stolen(&cluster, "second");
}

#[test]
fn a_worker_that_is_given_a_link_from_elsewhere_hides_the_clusters_folder_too() {
    if !has_namespaces() {
        return report_untested("user namespaces");
    }
    let cluster = Cluster::start(&["--workers=1"]);
    assert_nothing_is_stolen(&cluster, "first");
    cluster.run(&["credentials", "issue", "worker", "zoe"]).ok();
    cluster.terminate("worker-1");
    let elsewhere = cluster.path("elsewhere");
    fs::create_dir(&elsewhere).unwrap();
    for (link, target, rest) in [
        ("first", "../worker.toml", ""),
        ("issued", "../zoe.toml", ""),
        ("hidden", "../issued-credentials", "/zoe.toml"),
        ("folder", "..", "/zoe.toml"),
    ] {
        symlink(target, format!("{elsewhere}/{link}")).unwrap();
        let worker = cluster.start_worker(&["--cluster", &format!("{elsewhere}/{link}{rest}")]);
        assert_nothing_is_stolen(&cluster, &format!("by-{link}"));
        assert!(worker.terminate());
    }
}

#[test]
fn a_worker_that_is_given_its_file_by_a_descriptor_runs_programs_and_hides_that_file() {
    if !has_namespaces() {
        return report_untested("user namespaces");
    }
    let cluster = Cluster::start(&["--workers=1"]);
    cluster.terminate("worker-1");
    for (job, path) in [("stdin", "/dev/stdin"), ("fd", "/dev/fd/0"), ("proc", "/proc/self/fd/0")] {
        let file = File::open(cluster.path("worker.toml")).unwrap();
        let mut command = cluster.command(&["worker", "--cluster", path]);
        let worker = Background::start(command.env("TABLESTACK_LOG", "error").stdin(file));
        cluster.with_job("submit", job, [script("t", "true", json!({}))]).ok();
        let is_done = || cluster.run(&["task", "log", job, "t"]).code == Some(0);
        eventually("it has run a program", is_done);
        assert_nothing_is_stolen(&cluster, &format!("by-{job}"));
        assert!(worker.terminate());
    }
}

#[test]
fn a_credential_that_comes_and_goes_beside_the_workers_fails_no_program() {
    let cluster = Cluster::start(&["--workers=1", "--slots=16"]);
    let [access, guest] = ["access.toml", "guest.toml"].map(|name| cluster.path(name));
    thread::scope(|scope| {
        let job = scope.spawn(|| cluster.run(&["exec", "--array=1-2000", "--", "true"]));
        while !job.is_finished() {
            for _ in 0..200 {
                fs::hard_link(&access, &guest).and_then(|()| fs::remove_file(&guest)).unwrap();
            }
            thread::sleep(Duration::from_millis(1));
        }
        job.join().unwrap().ok();
    });
}

#[test]
fn where_namespaces_are_refused_half_way_programs_run_and_the_worker_warns() {
    if !has_namespaces() {
        return report_untested("user namespaces");
    }
    let cluster = Cluster::start(&["--workers=0"]);
    // The limit is that of the worker's own new namespace.
    let mut worker = Command::new("unshare");
    worker.args(["-Ur", "sh", "-c", "echo 1 > /proc/sys/user/max_user_namespaces && exec \"$0\" worker"]);
    worker.arg(env!("CARGO_BIN_EXE_tablestack")).env("TABLESTACK_CLUSTER", cluster.path("access.toml"));
    let worker = Background::start(worker.stderr(File::create(cluster.path("logs/own.log")).unwrap()));
    cluster.with_job("run", "plain", [script("t", "touch out", json!({"outputs": {"out": "/out"}}))]).ok();
    assert!(worker.terminate());
    assert_eq!(cluster.log("own").matches("programs can read this worker's credentials").count(), 1);
}

#[test]
fn programs_can_run_as_another_user() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.run(&["worker", "--run-as=no-such-user"]).fails(2, "there is no user no-such-user");
    if !rustix::process::geteuid().is_root() {
        cluster.run(&["worker", "--run-as=nobody"]).fails(2, "only a worker that runs as root");
        return report_untested("root");
    }
    fs::set_permissions(cluster.path(""), Permissions::from_mode(0o755)).unwrap();
    let worker = cluster.start_worker(&["--run-as=nobody"]);
    assert_nothing_is_stolen(&cluster, "theft");
    cluster.put("/in", b"I am ");
    let files = json!({"inputs": {"file": "/in"}, "outputs": {"file": "/out"}});
    cluster.with_job("run", "who", [script("t", "echo $(id -un) $USER >> file", files)]).ok();
    assert_eq!(cluster.run(&["fs", "get", "/out", "-"]).ok().text(), "I am nobody nobody\n");
    assert!(worker.terminate());

    fs::set_permissions(cluster.path("access.toml"), Permissions::from_mode(0o644)).unwrap();
    let _worker = cluster.start_worker(&["--run-as=nobody"]);
    cluster.with_job("run", "careless", [script("t", "true", json!({}))]).fails(1, "failed");
    assert!(error(&cluster, "careless", "t").contains("make that file private"));
}
