//! Where a worker's real programs run.
//!
//! A worker that is killed cannot clean up, so it never starts a program itself. It asks a *keeper*: a
//! small process that runs one program at a time, adopts all that the program starts, and waits for all of it.
//! The keeper kills all of it when the program fails, the worker hangs up, or the lease may have ended.
//!
//! A keeper has the program's rights and no more, and only it touches the program's folder. So an output
//! that is a link to the worker's credentials leads nowhere, and the worker never waits for a disk.
//!
//! - `pool` is the worker's side. Keepers are used again, so a task costs no process but its own.
//! - `talk` is what the two say to each other.
//! - `cache` keeps large inputs for all of a machine's workers, `supply` is an attempt's way to it, and `files` writes them.
//! - `room` keeps ended programs and the cache from filling the disk.
//! - `memory_files` are how interpreters share a large value.
//! - `timer` tells the keeper when the lease may have ended.
//! - `printout` holds what a running program has printed.
//! - `keeper` is the keeper's side.
//! - `reaper` does the duties of a keeper that is killed or stopped, and `warden` ends its program if the worker cannot.
//! - `remains` kills the processes that a program has left behind, and `litter` removes its files.
//! - `machine` finds the memory and the GPUs that there are, and `cgroups` the cgroup that the worker may divide.
//! - `examination` tries whether the machine can still run programs.
//! - `secrets` finds the files that programs must not read, and `places` keeps the files of different teams apart.

mod cache;
mod cgroups;
mod covered;
mod examination;
mod executables;
mod files;
mod keeper;
mod litter;
mod machine;
mod memory_files;
mod places;
mod pool;
mod printout;
mod reaper;
mod remains;
mod room;
mod saves;
mod secrets;
mod supply;
mod talk;
mod timer;
mod warden;

pub use keeper::keep;
pub use litter::empty_folder;
pub use machine::{allowed_memory, find_gpus};
pub use pool::{Keepers, SettingsError};
pub use warden::ward;

use serde::{Deserialize, Serialize};
use std::path::PathBuf;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    /// Where the programs' folders are made.
    pub scratch: PathBuf,
    /// The size of the cache of inputs there, if that is not to follow from the room on the disk.
    pub cache_bytes: Option<u64>,
    /// The access file is a secret, which programs must not read. So are the other credentials beside each path to it.
    pub access_paths: Vec<PathBuf>,
    /// Files and folders that are secrets too.
    pub hidden: Vec<PathBuf>,
    pub confinement: Confinement,
    /// A cgroup of version 2, in which each program that has a limit on its memory gets its own.
    pub cgroup: Option<PathBuf>,
    /// Is set for one keeper: the part of a hidden folder that it may use.
    pub share: Option<places::Share>,
}

/// How programs are kept from the secrets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Confinement {
    /// They run as this user. None runs if that user can read a secret.
    User(String),
    /// They run as the worker's own user, in namespaces in which the secrets are covered. Where the
    /// system refuses that, `Fencing` is tried instead.
    Hiding,
    /// They run as the worker's own user, and Landlock denies them the secrets. Where the system refuses that, none runs.
    Fencing,
    None,
}
