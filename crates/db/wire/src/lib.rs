//! The database's vocabulary: everything that it sends between processes or writes to a log.
//!
//! [`procedure`] says what a stored procedure is to its caller, and [`frames`] has the frames that carry calls. The
//! services that run on the database declare their own procedures and refusals in these terms. Nothing here does any
//! I/O.
//!
//! The modules, from the bottom up:
//!
//! - [`format`](mod@format), [`ids`], [`time`], [`roles`], [`histogram`] and [`planted`] import none of the others.
//! - [`codec`] encodes values, [`streams`] carries them between partitions, [`repair`] names the phases of an unsafe
//!   recovery, and [`cluster`] is the map.
//! - [`refusal`] says why a request is refused, and [`limits`] when.
//! - [`content`], [`volumes`], [`holders`], [`rates`], [`backup`], [`membership`], [`placement`], [`tickets`], [`audit`] and [`procedure`] are what requests are made of.
//! - [`cost`] weighs a request, [`builtin`] has the database's own procedures, and [`frames`] carries them all.

pub mod audit;
pub mod backup;
pub mod builtin;
pub mod cluster;
pub mod codec;
pub mod content;
mod copysets;
pub mod cost;
pub mod excuses;
pub mod format;
pub mod frames;
pub mod histogram;
pub mod history;
pub mod holders;
pub mod ids;
mod leaders;
pub mod limits;
pub mod membership;
pub mod placement;
pub mod planted;
pub mod procedure;
pub mod quorums;
pub mod rates;
pub mod refusal;
pub mod repair;
mod resizing;
pub mod roles;
pub mod shared;
pub mod streams;
pub mod stripes;
pub mod teams;
pub mod tickets;
pub mod time;
pub mod volumes;

pub use format::{FORMAT_VERSION, Format, Since};
pub use ids::{HolderId, Name, NodeId, PartitionId, UploadId};
pub use limits::Limit;
pub use refusal::{Misuse, Refusal, ensure};
pub use time::{Clock, Epoch, Stamp, Time};
