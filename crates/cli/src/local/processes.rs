//! A local cluster's processes.
//!
//! A node's process is known by its arguments, which name the cluster's folder, and not by a pid that
//! was noted once. So a reused pid is never signalled, and a node is found even if `up` was killed
//! before it could write the pid down.

use anyhow::{Context, bail};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};
use tablestack_net::private;

/// How long processes have to end after each signal.
const GRACE: Duration = Duration::from_secs(10);

/// One process, as `nodes.json` lists it.
#[derive(Clone, Debug, Serialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    /// `None` if it could not be started.
    pub pid: Option<u32>,
    pub data: PathBuf,
    pub ports: Vec<u16>,
    /// The address of a store's dashboard.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub http: Option<String>,
    pub log: PathBuf,
    #[serde(skip)]
    pub(super) addresses: Vec<String>,
    /// The arguments that tell it from every other process. They come first.
    #[serde(skip)]
    pub(super) naming: [String; NAMING_ARGUMENTS],
    #[serde(skip)]
    pub(super) other_arguments: Vec<String>,
    /// It needs so little memory that huge pages would double it.
    #[serde(skip)]
    pub(super) is_small: bool,
}

const NAMING_ARGUMENTS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Store,
    Holder,
    Worker,
}

impl Node {
    pub(super) fn new(
        folder: &Path,
        name: String,
        role: Role,
        naming: [String; NAMING_ARGUMENTS],
        other_arguments: Vec<String>,
    ) -> Node {
        let (data, log) = (folder.join(&name), folder.join(format!("logs/{name}.log")));
        Node {
            name,
            role,
            pid: None,
            data,
            ports: Vec::new(),
            http: None,
            log,
            addresses: Vec::new(),
            naming,
            other_arguments,
            is_small: false,
        }
    }

    /// Starts it apart from this process's terminal and output.
    pub(super) fn launch(&mut self) -> anyhow::Result<Child> {
        let launch = || {
            private::create_folder(&self.data)?;
            let log = File::options().create(true).append(true).open(&self.log)?;
            let mut command = Command::new(env::current_exe()?);
            command.args(&self.naming).args(&self.other_arguments).current_dir(&self.data).process_group(0);
            command.envs(self.is_small.then_some(("MIMALLOC_ALLOW_THP", "0")));
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()
        };
        let child = launch().with_context(|| format!("cannot start {}", self.name))?;
        self.pid = Some(child.id());
        Ok(child)
    }

    pub(super) fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let line = log.lines().rfind(|line| line.starts_with("error")).or(log.lines().last()).unwrap_or("");
        format!("{} (its log is {})", line.trim_start_matches("error: "), self.log.display())
    }
}

/// The pids of all processes, by their first arguments.
fn running() -> anyhow::Result<HashMap<Vec<String>, Vec<u32>>> {
    let mut running = HashMap::new();
    for entry in fs::read_dir("/proc").context("cannot list processes")?.flatten() {
        let Some(pid) = entry.file_name().to_str().and_then(|name| name.parse::<u32>().ok()) else {
            continue;
        };
        let arguments = fs::read_to_string(entry.path().join("cmdline")).unwrap_or_default();
        let naming: Vec<_> = arguments.split('\0').skip(1).take(NAMING_ARGUMENTS).map(String::from).collect();
        running.entry(naming).or_insert_with(Vec::new).push(pid);
    }
    Ok(running)
}

/// The nodes that were started with a wanted access file, whatever has become of it since.
pub fn started_with(is_wanted: impl Fn(&str) -> bool) -> anyhow::Result<Vec<u32>> {
    let is_node = |naming: &[String]| matches!(naming, [verb, _, file, ..] if ["store", "holder", "worker"].contains(&verb.as_str()) && is_wanted(file));
    let pids = running()?.into_iter().filter(|(naming, _)| is_node(naming)).flat_map(|(_, pids)| pids);
    Ok(pids.filter(|&pid| !is_being_killed(pid)).collect())
}

/// Fills in the pids of the nodes that are running.
pub fn find(nodes: &mut [Node]) -> anyhow::Result<()> {
    let running = running()?;
    for node in nodes {
        node.pid = running.get(node.naming.as_slice()).and_then(|pids| original(pids));
    }
    Ok(())
}

/// A node's child has the node's arguments until it has become another program, and may have the lower pid.
fn original(pids: &[u32]) -> Option<u32> {
    let parent = |pid| status_field(pid, "PPid").and_then(|parent| parent.parse().ok());
    let is_original = |pid| parent(pid).is_some_and(|parent| !pids.contains(&parent));
    pids.iter().copied().find(|&pid| is_original(pid) && !is_being_killed(pid))
}

/// Ends processes, paused ones too, and waits until they have gone.
pub fn end(pids: &[u32]) -> anyhow::Result<()> {
    let mut left = pids.to_vec();
    for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
        for pid in left.iter().filter_map(|&pid| Pid::from_raw(pid as i32)) {
            // It fails if the process has just ended, and any other failure shows below.
            signals.iter().for_each(|&signal| kill_process(pid, signal).unwrap_or(()));
        }
        let started = Instant::now();
        while !left.is_empty() && started.elapsed() < GRACE {
            thread::sleep(Duration::from_millis(10));
            left.retain(|&pid| !has_ended(pid));
        }
    }
    if !left.is_empty() {
        bail!("the processes {left:?} do not end");
    }
    Ok(())
}

fn status_field(pid: u32, name: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| Some(line.strip_prefix(name)?.strip_prefix(':')?.trim().into()))
}

/// `kill -9` returns before its victim has even noticed.
fn is_being_killed(pid: u32) -> bool {
    let pending = status_field(pid, "ShdPnd").and_then(|mask| u64::from_str_radix(&mask, 16).ok());
    pending.is_some_and(|mask| mask >> (Signal::KILL.as_raw() - 1) & 1 == 1) || has_ended(pid)
}

/// A process that nobody has waited for stays as a zombie. It holds nothing once its last thread is gone.
fn has_ended(pid: u32) -> bool {
    status_field(pid, "State").is_none_or(|state| state.starts_with(['Z', 'X']))
        && status_field(pid, "Threads").is_none_or(|threads| threads == "1" || threads == "0")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_child_is_not_taken_for_its_node() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let node = std::process::id();
        assert_eq!([original(&[child.id(), node]), original(&[node, child.id()])], [Some(node); 2]);
        child.wait().unwrap();
    }
}
