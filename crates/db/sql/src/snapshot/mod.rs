//! A global snapshot, as a query's coordinator sees it.
//!
//! A global snapshot is one snapshot of each partition, all of the same epoch. Together they are a consistent cut,
//! taken as by Lai and Yang (1987) with an epoch in place of their two colours: a partition freezes its tables
//! before it applies anything that carries a newer epoch.
//!
//! A [`GlobalSnapshot`] is an epoch, and *holds* on the partitions' snapshots that have been needed so far. Both are
//! taken late, so a query depends on no partition that it does not read. A hold is an open connection to the store
//! that has the partition's snapshot: it ends with the query, or with the coordinator.

mod allowance;
mod cluster;
mod detour;
mod epochs;
mod global;
mod peers;
mod question;
mod request;
mod stalls;

pub use allowance::Allowance;
pub use cluster::Cluster;
pub use detour::Dialer;
pub use epochs::Epochs;
pub use global::{GlobalSnapshot, Isolation};
pub use peers::HEARTBEAT;
pub use question::{Asked, LongQuestion, Question};
pub use request::{Reply, Request};
