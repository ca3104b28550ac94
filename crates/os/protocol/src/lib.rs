//! The operating system's vocabulary: what its clients and workers send and get back.
//!
//! [`procedures`] lists each service's stored procedures, with their costs. The other modules hold their arguments,
//! answers and refusals. The database's own vocabulary is re-exported, so that a client needs only this crate. Nothing
//! here does any I/O.
//!
//! The modules, from the bottom up:
//!
//! - [`limits`], [`ids`], [`path`], [`outside`], [`planted`], [`resources`], [`seals`], [`unix`] and `workers` are the words that services share.
//! - [`admin`], [`aging`], [`files`], [`jobs`], [`locks`], [`programs`], [`mail`] and [`tasks`] each have one subject.
//! - [`command_line`], [`growing`], [`interpreter`] and [`workforce`] build on tasks.
//! - [`exchange`] is how a worker and a partition talk, and [`sections`] cuts up what is too long for that.
//! - [`procedures`] numbers them all.

pub mod admin;
pub mod aging;
pub mod capture;
pub mod claims;
pub mod command_line;
pub mod delivery;
pub mod encrypted;
pub mod exchange;
pub mod files;
pub mod gaps;
pub mod growing;
pub mod ids;
pub mod interpreter;
pub mod jobs;
pub mod limits;
pub mod locks;
pub mod logs;
pub mod mail;
pub mod outside;
pub mod path;
pub mod planted;
pub mod procedures;
pub mod programs;
mod reach;
pub mod remnants;
pub mod resources;
pub mod seals;
pub mod sections;
pub mod steering;
pub mod targets;
pub mod tasks;
pub mod unix;
mod workers;
pub mod workforce;

pub use ids::{Inode, JobId, LeaseId, SessionId, TaskNumber, TaskRef, WorkerId};
pub use path::Path;
pub use tablestack_wire::{
    Clock, Epoch, FORMAT_VERSION, Format, HolderId, Limit, Misuse, Name, NodeId, PartitionId, Refusal, Since,
    Stamp, Time, UploadId, audit, backup, builtin, cluster, codec, content, cost, ensure, excuses, frames,
    histogram, holders, membership, placement, procedure, rates, refusal, refusals, repair, roles, shared,
    streams, teams, tickets, volumes,
};
