//! The store process: the sockets, threads and files around the replicas.
//!
//! All decisions are made in `tablestack_replica`, and the tables are those of the application that the [`Settings`]
//! name. This crate carries the decisions out. Its modules, from the bottom up:
//!
//! - `error`, `settings`, `machine`, `outdated` and `tidy` are small tools, and `admission` bounds the requests in flight.
//! - `disk` is the data folder, with its logs, checkpoints and blob logs. `revocations` is the one file beside it,
//!   and `staging` has the replicas that a restore brings.
//! - `node` is what all threads share, above all each replica thread's inbox.
//! - `damage` looks for bytes that have changed on the disk, and mends them. `pressure` watches memory and disk,
//!   `membership` keeps the map, and `unsafe_recovery` replaces it when an operator says so.
//! - `holder` runs the store's holder of volumes, whose decisions are made in `tablestack_holder`.
//! - `instruments`, `snapshots` and `queries` are what the store lends to its HTTP port and to SQL.
//! - `sockets` is the one port, served by an asynchronous runtime. It turns frames into replica threads' inputs.
//! - `replica_thread` is a thread that runs several replicas and never waits for a socket or a disk, with the threads
//!   that do its disk work.
//! - `process` starts them all. `holder_process` starts only a holder, with its disk and its port.
//!
//! On SIGTERM a store transfers its leaderships. Nothing else about stopping is orderly: [`serve`] recovers as from a
//! crash every time.

mod admission;
mod damage;
// It is public only for the fuzzer.
#[doc(hidden)]
pub mod disk;
mod error;
mod growth;
mod holder;
mod holder_process;
mod instruments;
mod machine;
mod membership;
mod node;
mod outdated;
mod pressure;
mod process;
mod queries;
mod removal;
mod replica_thread;
mod revocations;
mod settings;
mod snapshots;
mod sockets;
mod staging;
mod starvation;
mod tidy;
mod unsafe_recovery;

pub use error::StoreError;
pub use holder_process::{HolderSettings, holder_was_removed, serve_holder};
pub use instruments::{Instruments, LeaderReadings, Readings, ReplicaReadings};
pub use machine::machine_memory;
pub use membership::{check_formats_in, check_joining, has_run_in, join, member_in, was_removed};
pub use process::{bootstrap, serve};
pub use queries::{QUERY_THREADS, Queries};
pub use revocations::undone_revocations;
pub use settings::Settings;
pub use snapshots::Snapshots;
pub use tablestack_replica::Config;
pub use unsafe_recovery::{give_consent, owner_of};
