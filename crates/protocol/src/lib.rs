//! The vocabulary of a cluster: everything that is sent between processes or written to a log.
//!
//! [`procedures`] lists the stored procedures, and [`wire`] the frames that carry them. The other
//! modules hold each service's arguments and answers. Nothing here does any I/O.

pub mod cluster;
pub mod codec;
pub mod content;
pub mod exchange;
pub mod files;
pub mod growing;
pub mod ids;
pub mod interpreter;
pub mod jobs;
pub mod limits;
pub mod mail;
pub mod membership;
pub mod path;
pub mod placement;
pub mod planted;
pub mod procedures;
pub mod programs;
pub mod refusal;
pub mod roles;
pub mod streams;
pub mod tasks;
pub mod time;
pub mod wire;

pub use ids::{GrantId, Inode, JobId, Name, NodeId, PartitionId, TaskNumber, TaskRef, Ticket, WorkerId};
pub use path::Path;
pub use refusal::Refusal;
pub use time::{Clock, Epoch, Stamp, Time};

/// The version of all that is stored or sent. Processes and folders of another version are refused.
pub const FORMAT_VERSION: u32 = 6;
