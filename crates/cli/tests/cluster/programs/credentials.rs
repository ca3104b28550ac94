//! Programs that try to get at their worker's credentials.
//!
//! These need what the defences need: root for another user, and user namespaces for hiding. Without
//! that, a test reports itself as untested.

use super::{error, log, script};
use crate::driving::Background;
use crate::harness::{Cluster, Outcome, eventually, files_under, report_untested};
use serde_json::json;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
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
        return report_untested("user namespaces");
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
fn a_copy_in_the_default_clusters_folder_is_hidden_from_a_running_program() {
    if !has_namespaces() {
        return report_untested("user namespaces");
    }
    let (cluster, data) = (Cluster::start(&["--workers=0"]), tempfile::tempdir().unwrap());
    fs::create_dir(data.path().join("tablestack")).unwrap();
    symlink(cluster.path(""), data.path().join("tablestack/local")).unwrap();
    let _worker = Background::start(cluster.command(&["worker"]).env("XDG_DATA_HOME", data.path()));
    let note = data.path().join("note");
    let env = json!({"ACCESS": cluster.path("access.toml"), "NOTE": note});
    let text = format!(r#"touch "$NOTE"; until [ -e "$NOTE.go" ]; do sleep 0.05; done; {THIEF}"#);
    cluster.with_job("submit", "early", [script("thief", &text, json!({"env": env}))]).ok();
    eventually("the program runs", || note.exists());
    fs::copy(cluster.path("access.toml"), cluster.path("copy.toml")).unwrap();
    fs::write(note.with_extension("go"), "").unwrap();
    cluster.run(&["job", "wait", "early"]).ok();
    assert_eq!(log(&cluster, "early", "thief")["stdout"], "end\n");
    assert_nothing_is_stolen(&cluster, "late");
}

#[test]
fn the_access_files_stay_hidden_from_a_running_program_when_stores_are_added_and_removed() {
    if !has_namespaces() {
        return report_untested("user namespaces");
    }
    let cluster = Cluster::start(&["--workers=1"]);
    let admin = cluster.path("admin.toml");
    fs::copy(cluster.path("access.toml"), &admin).unwrap();
    let env = json!({"ACCESS": cluster.path("access.toml"), "NOTE": cluster.path("note")});
    let text = format!(r#"touch "$NOTE"; until [ -e "$NOTE.go" ]; do sleep 0.05; done; {THIEF}"#);
    cluster.with_job("submit", "early", [script("thief", &text, json!({"env": env}))]).ok();
    eventually("the program runs", || Path::new(&cluster.path("note")).exists());
    cluster.up_with(&["--add-stores=2"]).ok();
    let before = fs::read(&admin).unwrap();
    cluster.run(&["node", "remove", "store-1", "--cluster", &admin]).ok();
    assert!(fs::read(&admin).unwrap() != before, "the file lists the new stores");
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
fn credentials_stay_hidden_when_a_program_renames_their_folder() {
    if !has_namespaces() {
        return report_untested("user namespaces");
    }
    let cluster = Cluster::start(&["--workers=0"]);
    let [folder, moved] = ["etc", "moved"].map(|name| cluster.path(name));
    fs::create_dir(&folder).unwrap();
    for name in ["access.toml", "worker.toml"] {
        fs::copy(cluster.path(name), format!("{folder}/{name}")).unwrap();
    }
    let _worker = cluster.start_worker(&["--cluster", &format!("{folder}/worker.toml")]);
    let run = |job, text: String| cluster.with_job("run", job, [script("t", &text, json!({}))]).ok();
    run("rename", format!("mv {folder} {moved}; mkdir {folder}; touch {folder}/worker.toml"));
    run("read", format!("cat {moved}/access.toml {moved}/worker.toml | wc -c"));
    assert_eq!(log(&cluster, "read", "t")["stdout"], "0\n");
}

/// Starts a worker with one user namespace left, which is too few, after `first` has run in its process.
pub fn start_confined_worker(cluster: &Cluster, first: &str, flags: &[&str]) -> Background {
    let limit = "open('/proc/sys/user/max_user_namespaces', 'w').write('1')";
    let launch = format!("import ctypes, os, sys\n{limit}\n{first}\nos.execv(sys.argv[1], sys.argv[1:])");
    let mut worker = Command::new("unshare");
    worker.args(["-Ur", "python3", "-c", &launch, env!("CARGO_BIN_EXE_tablestack"), "worker"]).args(flags);
    worker.env("TABLESTACK_CLUSTER", cluster.path("access.toml"));
    Background::start(worker.stderr(File::create(cluster.path("logs/own.log")).unwrap()))
}

/// Whether [`start_confined_worker`] works here, and leaves its worker Landlock.
pub fn can_confine() -> bool {
    has_namespaces() && has_landlock(2)
}

fn has_landlock(version: u8) -> bool {
    let ask = format!("import ctypes, sys; sys.exit(ctypes.CDLL(None).syscall(444, None, 0, 1) < {version})");
    Outcome::of(Command::new("python3").args(["-c", &ask]), b"").code == Some(0)
}

#[test]
fn a_program_can_signal_its_own_processes_but_neither_its_worker_nor_a_store() {
    if !has_namespaces() || !has_landlock(6) {
        return report_untested("user namespaces, and Landlock of Linux 6.12");
    }
    let cluster = Cluster::start(&["--workers=0"]);
    let text = format!(
        r#"for id in {} $(cut -d' ' -f4 /proc/$PPID/stat); do kill -CONT $id 2>&1 | grep -c 'not permitted'; done
        setsid sleep 999 & kill -KILL $!; wait $! || echo $?"#,
        cluster.node("store-1").pid.unwrap()
    );
    let check = |job, worker: Background| {
        cluster.with_job("run", job, [script("t", &text, json!({}))]).ok();
        assert_eq!(log(&cluster, job, "t")["stdout"], "1\n1\n137\n");
        assert!(worker.terminate());
    };
    check("hidden", cluster.start_worker(&[]));
    check("fenced", start_confined_worker(&cluster, "", &[]));
}

#[test]
fn where_namespaces_are_refused_programs_run_and_landlock_hides_the_credentials() {
    if !can_confine() {
        return report_untested("user namespaces and Landlock");
    }
    let cluster = Cluster::start(&["--workers=0"]);
    let worker = start_confined_worker(&cluster, "", &[]);
    cluster.put("/large", &vec![b'x'; 2 << 20]);
    let files = json!({"inputs": {"in": "/large"}, "outputs": {"out": "/out"}});
    cluster.with_job("run", "plain", [script("t", "wc -c < in > $TMPDIR/n; ln $TMPDIR/n out", files)]).ok();
    assert_eq!(cluster.get("/out"), b"2097152\n");
    assert_nothing_is_stolen(&cluster, "theft");

    let folder = cluster.path("");
    let disguise = format!(
        "cd {folder}; ln worker.toml linked; mv observer.toml renamed; mkdir new; ! ln worker.toml new"
    );
    cluster.with_job("run", "disguise", [script("t", &disguise, json!({}))]).ok();
    assert_nothing_is_stolen(&cluster, "disguised");
    fs::write(cluster.path("late"), "readable").unwrap();
    cluster.with_job("run", "late", [script("t", &format!("cat {folder}/late"), json!({}))]).ok();
    assert!(worker.terminate());
}

#[test]
fn a_worker_that_cannot_hide_its_credentials_runs_no_programs_unless_it_trusts_them() {
    if !can_confine() {
        return report_untested("user namespaces and Landlock");
    }
    let cluster = Cluster::start(&["--workers=0"]);
    // A process may have 16 sets of Landlock's rules. These only forbid making block devices.
    let use_up = "call = ctypes.CDLL(None).syscall
rules = call(444, ctypes.byref(ctypes.c_uint64(1 << 11)), ctypes.c_size_t(8), 0)
while call(446, rules, 0) == 0: pass";
    let worker = start_confined_worker(&cluster, use_up, &[]);
    let ran = cluster.path("ran");
    cluster.with_job("submit", "job", [script("t", &format!("touch {ran}"), json!({}))]).ok();
    let errors = || cluster.session().query("select coalesce(max(error), '') from attempts");
    eventually("the worker says why", || errors().contains("--trust-programs"));
    assert!(worker.terminate() && !Path::new(&ran).exists());
    let _worker = start_confined_worker(&cluster, use_up, &["--trust-programs"]);
    cluster.with_job("run", "trusted", [script("t", "true", json!({}))]).ok();
}

#[test]
fn no_guard_lets_a_program_read_the_running_tasks_or_cached_inputs_of_a_team_with_a_directory() {
    if !(can_confine() && rustix::process::geteuid().is_root()) {
        return report_untested("root, user namespaces and Landlock");
    }
    let cluster = Cluster::with_teams(&["--workers=0", "--partitions=1"]);
    cluster.close("vision");
    cluster.put("/vision/large", &b"hush\n".repeat(1 << 20));
    fs::set_permissions(cluster.path(""), Permissions::from_mode(0o755)).unwrap();
    for guard in ["namespaces", "landlock", "user"] {
        let [scratch, notes] = ["scratch", "notes"].map(|it| cluster.path(&format!("{guard}-{it}")));
        for folder in [&scratch, &notes] {
            fs::create_dir(folder)
                .and_then(|()| fs::set_permissions(folder, Permissions::from_mode(0o1777)))
                .unwrap();
        }
        let flags = ["--slots=3", "--scratch", &scratch];
        let worker = match guard {
            "namespaces" => cluster.start_worker(&flags),
            "landlock" => start_confined_worker(&cluster, "", &flags),
            _ => cluster.start_worker(&[&flags[..], &["--run-as=nobody"]].concat()),
        };
        let submit = |who: &str, job: &str, text: &str, inputs| {
            let task =
                script("t", text, json!({"inputs": inputs, "env": {"NOTES": notes, "SCRATCH": scratch}}));
            let (access, name) = (cluster.path(&format!("{who}.toml")), format!("{guard}-{job}"));
            cluster
                .run_with_input(
                    &["--cluster", &access, "submit", "-", "--name", &name],
                    format!("{task}\n").as_bytes(),
                )
                .ok();
            name
        };
        // The search prints where it finds the team's bytes. It begins before the team has any folder on this worker.
        let search = r#"until [ -s $NOTES/places ]; do sleep 0.05; done
            grep -rls hush $SCRATCH $(cat $NOTES/places) /proc/$(cat $NOTES/id)/cwd/ /proc/$(cat $NOTES/id)/root$SCRATCH; echo end"#;
        let early = submit("bob", "early", &format!("touch $NOTES/early; {search}"), json!({}));
        eventually("the stranger's program runs", || Path::new(&notes).join("early").exists());
        let work = r#"head -1 small > $TMPDIR/own; echo $$ > $NOTES/id; echo $PWD $TMPDIR/own > $NOTES/places
            until [ -e $NOTES/end ]; do sleep 0.05; done; cat $TMPDIR/own; tail -1 large"#;
        let own =
            submit("ann", "own", work, json!({"large": "/vision/large", "small": "/vision/deep/small"}));
        cluster.run(&["job", "wait", &early]).ok();
        let late = submit("cy", "late", search, json!({"large": "/open/large"}));
        cluster.run(&["job", "wait", &late]).ok();
        assert_eq!(
            [early, late].map(|job| log(&cluster, &job, "t")["stdout"].clone()),
            ["end\n"; 2],
            "{guard}"
        );
        fs::write(format!("{notes}/end"), "").unwrap();
        cluster.run(&["job", "wait", &own]).ok();
        assert_eq!(log(&cluster, &own, "t")["stdout"], "hushhush\n", "{guard}");
        let is_cached =
            |path: &PathBuf| path.ends_with("l/w/large") && fs::read(path).unwrap().starts_with(b"hush");
        assert!(files_under(Path::new(&scratch)).iter().any(is_cached), "{guard}");
        assert!(worker.terminate());
    }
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

#[test]
fn each_attempt_of_another_user_checks_the_credentials_even_in_a_folder_that_it_cannot_list() {
    if !rustix::process::geteuid().is_root() {
        return report_untested("root");
    }
    let cluster = Cluster::start(&["--workers=0"]);
    let chmod = |name, mode| fs::set_permissions(cluster.path(name), Permissions::from_mode(mode)).unwrap();
    let run = |job| cluster.with_job("run", job, [script("t", "true", json!({}))]);
    fs::copy(cluster.path("access.toml"), cluster.path("another.toml")).unwrap();
    chmod("", 0o711);
    let _worker = cluster.start_worker(&["--run-as=nobody", "--slots=1"]);
    run("private").ok();
    chmod("another.toml", 0o644);
    for job in ["old-keeper", "new-keeper"] {
        run(job).fails(1, "failed");
        assert!(error(&cluster, job, "t").contains("another.toml; make that file private"));
    }
    chmod("another.toml", 0o600);
    run("mended").ok();
}
