//! The store process: the sockets, threads and files around the replicas.
//!
//! All decisions are made in `tablestack_replica`. This crate carries them out, in three layers:
//!
//! - `sockets`: one port, served by an asynchronous runtime. It turns frames into shards' inputs.
//! - `shard`: a thread that runs several replicas and never waits for a socket or a disk, with the
//!   threads that do its disk work.
//! - `disk`: the data folder, with its logs, checkpoints and tapes.
//!
//! Beside them, `damage` looks for bytes that have changed on the disk, and mends them.
//!
//! On SIGTERM a store hands its leaderships over. Nothing else about stopping is orderly: [`serve`]
//! recovers as from a crash every time.

mod damage;
mod disk;
mod error;
mod instruments;
mod membership;
mod node;
mod pressure;
mod queries;
mod settings;
mod shard;
mod sockets;
mod tidy;

pub use error::StoreError;
pub use instruments::{Instruments, Readings, ReplicaReadings, WorkReadings};
pub use membership::{join, member_in, was_removed};
pub use node::{found, serve};
pub use pressure::machine_memory;
pub use queries::{Images, QUERY_THREADS, Queries};
pub use settings::Settings;
pub use tablestack_replica::Config;
