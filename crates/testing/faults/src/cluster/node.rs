//! One store or worker process, with the shim that makes its clock and disk misbehave.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::net::Ipv4Addr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

const STOP_LIMIT: Duration = Duration::from_secs(60);

/// A word in a file that the shim has mapped, so it takes effect at once. Zero is normal.
#[derive(Clone, Copy)]
pub enum Dial {
    ClockSeconds,
    SyncMicroseconds,
    DiskFull,
    SyncFails,
    CrashInCheckpoint,
    SkipSyncs,
}

/// The binary under test, and the shim to preload into it.
#[derive(Clone)]
pub struct Programs {
    pub tablestack: PathBuf,
    shim: PathBuf,
}

impl Programs {
    /// Copies the binary, so that a build cannot swap it in the middle of a run, and compiles the shim.
    pub fn prepare(binary: &Path, folder: &Path) -> Result<Programs> {
        let programs = Programs { tablestack: folder.join("tablestack"), shim: folder.join("shim.so") };
        fs::copy(binary, &programs.tablestack)
            .with_context(|| format!("cannot copy {}; build it, or pass --binary", binary.display()))?;
        let source = folder.join("shim.c");
        fs::write(&source, include_str!("shim.c"))?;
        let mut compiler = std::process::Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-O2", "-o"]).arg(&programs.shim).arg(source).arg("-ldl");
        ensure!(compiler.status().context("cannot run cc")?.success(), "cannot compile the shim");
        Ok(programs)
    }
}

pub struct Node {
    pub name: String,
    /// Where its connections come from.
    pub host: Ipv4Addr,
    dials: File,
    log: File,
    command: Mutex<Command>,
    process: Mutex<Option<Child>>,
}

impl Node {
    pub fn new(
        programs: &Programs,
        folder: &Path,
        name: &str,
        host: Ipv4Addr,
        arguments: &str,
    ) -> Result<Node> {
        let dials_path = folder.join(format!("{name}.dials"));
        let dials = File::create(&dials_path)?;
        dials.set_len(4096)?;
        let log = File::options().create(true).append(true).open(folder.join(format!("{name}.log")))?;
        let mut command = Command::new(&programs.tablestack);
        command.args(arguments.split_whitespace()).current_dir(folder).kill_on_drop(true);
        command.env("LD_PRELOAD", &programs.shim).env("FAULTS_DIALS", dials_path);
        command.env("FAULTS_SOURCE", host.to_string());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log.try_clone()?);
        Ok(Node { name: name.into(), host, dials, log, command: command.into(), process: Mutex::default() })
    }

    /// By which the others know it, if it is a store.
    pub fn advertised_address(&self) -> String {
        format!("{}:{}", self.host, super::ADVERTISED_PORT)
    }

    pub fn set_variable(&self, name: &str, value: impl AsRef<OsStr>) {
        self.command.lock().env(name, value);
    }

    /// Does nothing if it runs already.
    pub fn start(&self) -> Result<()> {
        let mut process = self.process.lock();
        if process.is_none() {
            self.note("started");
            *process =
                Some(self.command.lock().spawn().with_context(|| format!("cannot start {}", self.name))?);
        }
        Ok(())
    }

    /// `kill -9`, which has taken effect when this returns.
    pub async fn kill(&self) {
        let process = self.process.lock().take();
        if let Some(mut process) = process {
            // It fails only if the process has ended already.
            let _ = process.kill().await;
            self.note("killed");
        }
    }

    /// Asks it to end, and waits for that.
    pub async fn stop(&self) -> Result<()> {
        self.signal(Signal::TERM);
        let Some(mut process) = self.process.lock().take() else { return Ok(()) };
        let ended = tokio::time::timeout(STOP_LIMIT, process.wait()).await;
        ended.with_context(|| format!("{} still ran {STOP_LIMIT:?} after SIGTERM", self.name))??;
        Ok(())
    }

    pub fn signal(&self, signal: Signal) {
        let id = self.process.lock().as_ref().and_then(Child::id);
        if let Some(pid) = id.and_then(|id| Pid::from_raw(id as i32)) {
            let _ = kill_process(pid, signal);
            self.note(&format!("sent {signal:?}"));
        }
    }

    /// Returns when every thread has stopped, which on a busy machine is long after the signal.
    pub async fn pause(&self) -> Result<()> {
        self.signal(Signal::STOP);
        let stopping = async {
            while self.has_running_thread() {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(STOP_LIMIT, stopping)
            .await
            .with_context(|| format!("{} does not pause", self.name))
    }

    fn has_running_thread(&self) -> bool {
        let Some(id) = self.process.lock().as_ref().and_then(Child::id) else { return false };
        let threads = fs::read_dir(format!("/proc/{id}/task")).into_iter().flatten().flatten();
        let mut states = threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok());
        states.any(|status| !["T", "Z", "X"].iter().any(|state| status.contains(&format!("State:\t{state}"))))
    }

    /// The most memory that it has had since its start, if it runs.
    pub fn peak_memory(&self) -> Option<u64> {
        let status =
            fs::read_to_string(format!("/proc/{}/status", self.process.lock().as_ref()?.id()?)).ok()?;
        Some(status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    }

    /// How it ended, if it has done so by itself since the last look.
    pub fn ended(&self) -> Option<ExitStatus> {
        let mut process = self.process.lock();
        let status = process.as_mut()?.try_wait().ok()??;
        *process = None;
        self.note(&format!("ended with {status}"));
        Some(status)
    }

    pub fn set(&self, dial: Dial, value: i64) -> Result<()> {
        Ok(self.dials.write_all_at(&value.to_ne_bytes(), dial as u64 * 8)?)
    }

    /// Puts what was done to the node among its own lines.
    pub fn note(&self, what: &str) {
        let line = format!("{:.6} FAULTS {what}\n", jiff::Timestamp::now());
        let _ = (&self.log).write_all(line.as_bytes());
    }
}
