//! A large input is fetched once for a machine, and no task can spoil it for another.

use super::{log, script};
use crate::driving::Background;
use crate::harness::{Cluster, eventually, files_under, noise, report_untested};
use serde_json::{Value, json};
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::process::Command;
use tempfile::TempDir;

const BYTES: usize = 3 << 20;

struct Machine {
    workers: Vec<Background>,
    cluster: Cluster,
    scratch: TempDir,
}

impl Machine {
    fn new(processes: usize, flags: &[&str]) -> Machine {
        let cluster = Cluster::start(&["--workers=0", "--partitions=2"]);
        let scratch = TempDir::with_prefix_in("a,b:c ", "/var/tmp").unwrap();
        // A lab's scratch folder often passes its group on. Only root can give it any group.
        let _ = std::os::unix::fs::chown(&scratch, None, Some(50));
        fs::set_permissions(&scratch, Permissions::from_mode(0o3777)).unwrap();
        let start = |number| {
            let (name, scratch) = (format!("--name=w{number}"), scratch.path().to_str().unwrap());
            cluster.start_worker(&[&[&name, "--scratch", scratch], flags].concat())
        };
        cluster.put("/ref", &noise(1, BYTES));
        Machine { workers: (0..processes).map(start).collect(), cluster, scratch }
    }

    fn cache(&self) -> PathBuf {
        let mut paths = fs::read_dir(&self.scratch).unwrap().map(|entry| entry.unwrap().path());
        paths.find(|path| path.to_str().unwrap().contains("tablestack-inputs-")).unwrap()
    }

    fn cached(&self) -> Vec<PathBuf> {
        let is_large = |path: &PathBuf| path.metadata().is_ok_and(|it| it.len() == BYTES as u64);
        files_under(&self.cache()).into_iter().filter(is_large).collect()
    }

    #[track_caller]
    fn gives(&self, job: &str, bytes: &[u8]) {
        let task = script(
            "t",
            "test -x in",
            json!({"inputs": {"in": "/ref"}, "outputs": {"in": format!("/{job}")}}),
        );
        self.cluster.with_job("run", job, [task]).ok();
        assert!(self.cluster.get(&format!("/{job}")) == bytes, "{job}");
    }
}

fn reader(id: &str, text: &str) -> Value {
    script(id, text, json!({"inputs": {"in": "/ref"}, "outputs": {"out": format!("/out/{id}")}}))
}

fn has_namespaces() -> bool {
    let has = Command::new("unshare").args(["-Urm", "true"]).status().is_ok_and(|it| it.success());
    if !has {
        report_untested("user namespaces");
    }
    has
}

#[test]
fn tasks_of_several_processes_read_one_file_on_disk_which_goes_with_the_last_worker() {
    let mut machine = Machine::new(3, &["--slots=4"]);
    let tasks = (0..36).map(|n| reader(&n.to_string(), "stat -c '%i %w' in; tail -c 99 in > out"));
    machine.cluster.with_job("run", "job", tasks).ok();
    assert_eq!(machine.cached().len(), 1);
    assert_eq!(machine.cluster.get("/out/35"), noise(1, BYTES)[BYTES - 99..]);
    if has_namespaces() {
        let files = super::query(&machine.cluster, "select distinct stdout from logs");
        assert_eq!(files.as_array().unwrap().len(), 1, "{files}");
    }
    machine.workers.drain(..).for_each(|worker| assert!(worker.terminate()));
    eventually("the scratch folder is empty", || fs::read_dir(&machine.scratch).unwrap().count() == 0);
}

#[test]
fn a_task_may_change_its_input_and_the_next_gets_the_file_as_it_is() {
    let whole = noise(1, BYTES);
    let changes: [(&str, &[u8]); 9] = [
        ("printf new >> in; tail -c 3 in > out", b"new"),
        ("printf new > in; cp in out", b"new"),
        ("touch -r in t; printf new 1<> in; touch -r t in; head -c 3 in > out", b"new"),
        ("ln in link; printf new 1<> link; rm link; head -c 3 in > out", b"new"),
        ("chmod 400 in; stat -c %a in > out", b"400\n"),
        ("rm in; ls > out", b"out\n"),
        ("gzip -1 in && gunzip in.gz && mv in out", &whole),
        (r#"cp in "$TMPDIR/draft"; ln "$TMPDIR/draft" out"#, &whole),
        ("ln -s in out", &whole),
    ];
    for flag in ["--drain=5", "--trust-programs", "--run-as=nobody"] {
        if flag.contains("run-as") && !rustix::process::geteuid().is_root() {
            return report_untested("root");
        }
        let machine = Machine::new(1, &["--slots=1", flag]);
        for (n, (text, expected)) in changes.into_iter().enumerate() {
            machine.cluster.with_job("run", &format!("change{n}"), [reader(&n.to_string(), text)]).ok();
            assert!(machine.cluster.get(&format!("/out/{n}")) == expected, "{flag}: {text}");
            machine.gives(&format!("after{n}"), &whole);
        }
        assert_eq!(machine.cached().len(), 1);
    }
}

#[test]
fn a_task_finds_only_its_own_inputs_whatever_the_one_before_had_or_left() {
    let machine = Machine::new(1, &["--slots=1"]);
    machine.cluster.put("/small", b"small");
    let litter = "mkdir -p new/er; touch f \"$TMPDIR\"/f; for d in $(find . -type d); do touch $d/left; done";
    let steps = [
        (json!({"d/e/in": "/ref", "d/s": "/small"}), litter),
        (json!({"d/e/in": "/ref"}), litter),
        (json!({"d/e/in": "/ref", "d/e/s": "/small"}), "chmod 500 d/e \"$TMPDIR\""),
        (json!({"d/e/in": "/ref"}), litter),
        (json!({}), litter),
        (json!({"d/e/in": "/ref"}), litter),
        (json!({"d/e/in": "/small"}), litter),
        (json!({"d/e/in": "/ref"}), litter),
        (json!({"d/in": "/ref", "d/s": "/small"}), litter),
        (json!({"d": "/small"}), litter),
        (json!({"d": "/ref"}), "rm -r \"$TMPDIR\""),
        (json!({"d": "/ref"}), litter),
        (json!({"e/in": "/ref", "e/s": "/small"}), litter),
        (json!({"d/s": "/small"}), litter),
    ];
    let task = |(n, (inputs, text)): (usize, &(Value, &str))| {
        let look =
            "find \"$TMPDIR\" -mindepth 1; find . -mindepth 1 '(' -type f -o -empty ')' -printf '%P %s\\n'";
        let mut task =
            script(&n.to_string(), &format!("set -e; {look} | sort; {text}"), json!({"inputs": inputs}));
        task["after"] = Value::from_iter(n.checked_sub(1).map(|it| it.to_string()));
        task
    };
    machine.cluster.with_job("run", "job", steps.iter().enumerate().map(task)).ok();
    for (n, (inputs, _)) in steps.iter().enumerate() {
        let line = |(name, path): (_, &Value)| format!("{name} {}\n", if path == "/ref" { BYTES } else { 5 });
        let expected = String::from_iter(inputs.as_object().unwrap().iter().map(line));
        assert_eq!(log(&machine.cluster, "job", &n.to_string())["stdout"], expected, "{n}");
    }
}

#[test]
fn a_file_that_is_replaced_or_whose_entry_is_damaged_or_gone_is_fetched_again() {
    for flag in ["--drain=5", "--trust-programs"] {
        let machine = Machine::new(1, &["--slots=1", flag]);
        machine.gives("first", &noise(1, BYTES));
        let entry = File::options().write(true).open(&machine.cached()[0]).unwrap();
        let time = entry.metadata().unwrap().modified().unwrap();
        entry.write_all_at(b"damage", 9).and_then(|()| entry.set_modified(time)).unwrap();
        machine.gives("damaged", &noise(1, BYTES));
        machine.cluster.run(&["fs", "rm", "/ref"]).ok();
        machine.cluster.put("/ref", &noise(2, BYTES));
        machine.gives("replaced", &noise(2, BYTES));
        fs::remove_dir_all(machine.cache()).unwrap();
        machine.gives("gone", &noise(2, BYTES));
        assert_eq!(machine.cached().len(), 1);
    }
}

#[test]
fn a_program_cannot_write_to_the_cache_and_runs_again_if_something_else_does() {
    if !has_namespaces() {
        return;
    }
    let machine = Machine::new(1, &["--slots=1"]);
    let note = machine.cluster.path("note");
    let text = format!(
        "rm -rf ../../../../tablestack-inputs-*; touch {note}; until [ -e {note}.go ]; do sleep 0.01; done; cp in out"
    );
    machine.cluster.with_job("submit", "job", [reader("t", &text)]).ok();
    eventually("the program has begun", || fs::exists(&note).unwrap());
    fs::write(&machine.cached()[0], "damage").and_then(|()| fs::write(note + ".go", "")).unwrap();
    machine.cluster.run(&["job", "wait", "job"]).ok();
    assert!(machine.cluster.get("/out/t") == noise(1, BYTES));
}

#[test]
fn the_cache_returns_to_its_bound_after_a_task_that_needs_more_under_many_names() {
    let machine = Machine::new(1, &["--slots=2", "--disk-cache=8"]);
    let mut task = script("t", "cat d/* | cksum", json!({}));
    let mut all = Vec::new();
    for n in 0..9 {
        let (path, bytes) = (format!("/{}", n.min(2)), noise(n.min(2), BYTES));
        if n <= 2 {
            machine.cluster.put(&path, &bytes);
        }
        task["exec"]["inputs"][format!("d/{n}")] = path.into();
        all.extend(bytes);
    }
    machine.cluster.with_job("run", "job", [task]).ok();
    let expected = crate::harness::Outcome::of(&mut Command::new("cksum"), &all).text();
    assert_eq!(log(&machine.cluster, "job", "t")["stdout"].as_str().unwrap().trim(), expected.trim());
    eventually("two entries are left beside the locks", || {
        fs::read_dir(machine.cache()).unwrap().count() == 3
    });
}

#[test]
fn a_task_finds_only_its_own_inputs_though_the_cache_drops_the_large_one_after_each() {
    let machine = Machine::new(1, &["--slots=1", "--disk-cache=1"]);
    machine.cluster.put("/small", b"small");
    // The litter makes the folder slow to clear, so the entry goes meanwhile.
    let text = r#"ls; cat small; touch left; cd "$TMPDIR"; touch $(seq 200)"#;
    let task = |n: u32| script(&n.to_string(), text, json!({"inputs": {"in": "/ref", "small": "/small"}}));
    machine.cluster.with_job("run", "job", (0..40).map(task)).ok();
    for n in 0..40 {
        assert_eq!(log(&machine.cluster, "job", &n.to_string())["stdout"], "in\nsmall\nsmall", "{n}");
    }
}

#[test]
fn a_mapped_write_on_an_overlay_over_tmpfs_does_not_reach_the_next_task() {
    if !has_namespaces() {
        return;
    }
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    let launch = r#"cd "$(dirname "$TABLESTACK_CLUSTER")"; mkdir ram; mount -t tmpfs ram ram; cd ram; mkdir l u w root
        mount -t overlay root -o userxattr,lowerdir=l,upperdir=u,workdir=w root
        exec "$0" worker --slots=1 --trust-programs --scratch=root"#;
    let mut worker = Command::new("unshare");
    worker.args(["-Urm", "sh", "-ec", launch, env!("CARGO_BIN_EXE_tablestack")]);
    worker.env("TABLESTACK_CLUSTER", cluster.path("access.toml")).env("TABLESTACK_LOG", "error");
    let _worker = Background::start(&mut worker);
    cluster.put("/ref", &vec![0; BYTES]);
    let text = r#"python3 -c 'import mmap, os; m = mmap.mmap(os.open("in", os.O_RDWR), 0); print(m[0]); m[0] += 1' > out"#;
    cluster.with_job("run", "job", (0..4).map(|n| reader(&n.to_string(), text))).ok();
    assert_eq!(Vec::from_iter((0..4).flat_map(|n| cluster.get(&format!("/out/{n}")))), b"0\n0\n0\n0\n");
}
