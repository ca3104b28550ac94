//! The arguments, answers and refusals of the services' calls.

pub mod admin;
pub mod command_line;
pub mod encrypted;
pub mod exchange;
pub mod files;
pub mod growing;
pub mod ids;
pub mod jobs;
pub mod limits;
pub mod mail;
pub mod path;
pub mod procedures;
pub mod programs;
pub mod sections;
pub mod tasks;
mod workers;

pub use ids::{Inode, JobId, LeaseId, SessionId, TaskNumber, TaskRef, WorkerId};
pub use path::Path;
pub use tablestack_wire::{
    Format, Name, NodeId, PartitionId, Refusal, Since, Time, cluster, codec, ensure, histogram, membership,
    procedure, roles,
};
