//! A local cluster in a temporary folder, driven through the command line as a user's script would.
//!
//! Tests wait for conditions, never for a time. Deadlines only keep a broken system from hanging them.

use crate::process::Process;
use rustix::process::Signal;
use serde::Deserialize;
use serde_json::Value;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};
use tempfile::TempDir;

pub const DEADLINE: Duration = Duration::from_secs(120);
pub const STORES: [&str; 3] = ["store-1", "store-2", "store-3"];

/// The binary, with no cluster of the user's in sight.
pub fn tablestack(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tablestack"));
    command.args(arguments).env_remove("TABLESTACK_CLUSTER").env("XDG_DATA_HOME", "/nonexistent");
    command
}

/// How a command ended.
#[derive(Debug)]
pub struct Outcome {
    pub code: Option<i32>,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

impl Outcome {
    pub fn of(command: &mut Command, input: &[u8]) -> Outcome {
        let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = piped.spawn().unwrap();
        let mut stdin = child.stdin.take().unwrap();
        let output = thread::scope(|scope| {
            scope.spawn(move || stdin.write_all(input));
            child.wait_with_output().unwrap()
        });
        let stderr = String::from_utf8_lossy(&output.stderr).into();
        Outcome { code: output.status.code(), stdout: output.stdout, stderr }
    }

    #[track_caller]
    pub fn ok(self) -> Outcome {
        assert_eq!(self.code, Some(0), "{}", self.stderr);
        self
    }

    /// Checks the exit code, and that the error says `words`.
    #[track_caller]
    pub fn fails(self, code: i32, words: &str) -> Outcome {
        assert_eq!(self.code, Some(code), "{}", self.stderr);
        assert!(self.stderr.contains(words), "expected {words:?} in: {}", self.stderr);
        self
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.stdout).into()
    }

    /// The last line of standard output.
    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(self.text().lines().last().unwrap_or("")).expect(&self.stderr)
    }
}

/// A process in `nodes.json`.
#[derive(Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: Option<i32>,
    pub data: PathBuf,
    pub ports: Vec<u16>,
    pub http: Option<String>,
}

impl Node {
    #[track_caller]
    pub fn process(&self) -> Process {
        self.pid.and_then(Process::with_id).unwrap_or_else(|| panic!("{} is not running", self.name))
    }
}

/// It is stopped and deleted when dropped. If the test has failed, its logs are printed first.
pub struct Cluster {
    folder: TempDir,
    janitor: Child,
}

/// It acts when its input closes, and so also when the tests are interrupted or killed.
const JANITOR: &str = r#"read -r _; "$0" down --dir "$1"; rm -rf --one-file-system "$1""#;

impl Cluster {
    /// Starts a cluster with these flags of `up`. It has few partitions and workers unless they say otherwise.
    pub fn start(flags: &[&str]) -> Cluster {
        let cluster = Cluster::unstarted();
        let mut arguments = flags.to_vec();
        for default in ["--partitions=4", "--workers=2", "--replica-threads=2", "--disk-reserve=16M"] {
            let name = default.split('=').next();
            if !flags.iter().any(|flag| flag.split('=').next() == name) {
                arguments.push(default);
            }
        }
        cluster.up_with(&arguments).ok();
        cluster
    }

    pub fn unstarted() -> Cluster {
        let folder = TempDir::with_prefix("tablestack-test-").unwrap();
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR, env!("CARGO_BIN_EXE_tablestack")]).arg(folder.path()).process_group(0);
        let janitor = janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        Cluster { folder, janitor: janitor.unwrap() }
    }

    /// A path in the cluster's folder, where a test may keep its own files too.
    pub fn path(&self, name: &str) -> String {
        self.folder.path().join(name).to_str().unwrap().into()
    }

    /// A command that uses this cluster.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = tablestack(arguments);
        command.env("TABLESTACK_CLUSTER", self.path("access.toml"));
        if !arguments.iter().any(|argument| argument.starts_with("--timeout")) {
            command.arg(format!("--timeout={}", DEADLINE.as_secs()));
        }
        command
    }

    pub fn run(&self, arguments: &[&str]) -> Outcome {
        self.run_with_input(arguments, &[])
    }

    pub fn run_with_input(&self, arguments: &[&str], input: &[u8]) -> Outcome {
        Outcome::of(&mut self.command(arguments), input)
    }

    pub fn up_with(&self, flags: &[&str]) -> Outcome {
        self.run(&[&["up", "--dir", &self.path("")], flags].concat())
    }

    /// Starts the nodes that are not running, and waits until all replicas vote.
    #[track_caller]
    pub fn heal(&self) {
        self.up_with(&[]).ok();
        self.await_health();
    }

    #[track_caller]
    pub fn await_health(&self) {
        eventually("the cluster is healthy", || self.run(&["status"]).code == Some(0));
    }

    pub fn down(&self) -> Outcome {
        self.run(&["down", "--dir", &self.path("")])
    }

    pub fn status(&self) -> Value {
        self.run(&["status", "--json"]).json()
    }

    /// The name of the store that leads a partition.
    pub fn leader(&self, partition: usize) -> String {
        let mut leader = None;
        eventually("the partition has a leader", || {
            leader = self.status()["partitions"][partition]["leader"].as_str().map(String::from);
            leader.is_some()
        });
        leader.unwrap()
    }

    pub fn nodes(&self) -> Vec<Node> {
        serde_json::from_slice(&fs::read(self.path("nodes.json")).unwrap()).unwrap()
    }

    pub fn node(&self, name: &str) -> Node {
        self.nodes().into_iter().find(|node| node.name == name).unwrap()
    }

    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.path(&format!("logs/{name}.log"))).unwrap_or_default()
    }

    /// `kill -9`. It returns when the processes have gone.
    pub fn kill(&self, names: &[&str]) {
        let killed: Vec<_> = names.iter().map(|name| self.signal(name, Signal::KILL)).collect();
        eventually("the killed processes have gone", || !killed.iter().any(Process::is_running));
    }

    /// SIGTERM. It returns when the process has gone.
    pub fn terminate(&self, name: &str) {
        let process = self.signal(name, Signal::TERM);
        eventually("the process has gone", || !process.is_running());
    }

    pub fn kill_all(&self) {
        self.kill(&self.nodes().iter().map(|node| node.name.as_str()).collect::<Vec<_>>());
    }

    /// It returns when every thread has stopped.
    pub fn pause(&self, name: &str) {
        let process = self.signal(name, Signal::STOP);
        eventually("the process has stopped", || process.has_stopped());
    }

    pub fn resume(&self, name: &str) {
        self.signal(name, Signal::CONT);
    }

    /// Kills a node and deletes its data folder.
    pub fn wipe(&self, name: &str) {
        self.kill(&[name]);
        fs::remove_dir_all(self.node(name).data).unwrap();
    }

    fn signal(&self, name: &str, signal: Signal) -> Process {
        let process = self.node(name).process();
        process.signal(signal);
        process
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if thread::panicking() {
            for log in files_under(Path::new(&self.path("logs"))) {
                let text = fs::read_to_string(&log).unwrap_or_default();
                let lines: Vec<_> = text.lines().collect();
                eprintln!("--- {}\n{}", log.display(), lines[lines.len().saturating_sub(40)..].join("\n"));
            }
            // A process that is killed says nothing of it.
            let nodes = fs::read(self.path("nodes.json")).unwrap_or_default();
            let mut nodes: Vec<Node> = serde_json::from_slice(&nodes).unwrap_or_default();
            nodes.retain(|node| !node.pid.is_some_and(is_running));
            eprintln!("--- not running: {:?}", Vec::from_iter(nodes.iter().map(|node| &node.name)));
        }
        // Waiting closes its input.
        let _ = self.janitor.wait();
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < DEADLINE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// Says that this machine lacks what the running test needs, so that it passes without having tested much.
/// `scripts/test` repeats these lines at its very end.
pub fn report_untested(needs: &str) {
    let line = format!("NOT TESTED: {} needs {needs}\n", thread::current().name().unwrap_or("a test"));
    // Unlike `eprintln!`, this is shown for a test that passes.
    std::io::stderr().write_all(line.as_bytes()).unwrap();
    if let Some(list) = std::env::var_os("UNTESTED") {
        fs::File::options().append(true).open(list).unwrap().write_all(line.as_bytes()).unwrap();
    }
}

/// Whether any process with this id runs. To assert that one has ended, take its [`Process`] while it lives.
pub fn is_running(pid: i32) -> bool {
    Process::with_id(pid).is_some_and(|process| process.is_running())
}

/// The most memory that a process has had, in bytes.
pub fn peak_memory(pid: i32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let kilobytes = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
    kilobytes.parse::<u64>().unwrap() << 10
}

/// All files in a folder and below it, in order of name.
pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> =
        entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

/// Bytes that repeat nowhere, and are the same for the same seed.
pub fn noise(seed: u64, len: usize) -> Vec<u8> {
    use rand::{RngCore, SeedableRng};
    let mut bytes = vec![0; len];
    rand::rngs::SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}
