//! All that a store does except I/O. Inputs go in, [`Effect`]s come out.
//!
//! Each partition is replicated with Raft (Ongaro and Ousterhout, 2014), by way of the `raft` crate. Ours differs in
//! two main ways: members come from the cluster's map and not from the log, and a replica that starts does not trust
//! its disk, so it must recover before it votes.
//!
//! A [`ReplicaThread`] is the set of replicas that one thread runs. Its *host*, the store process or the
//! simulator, owns the sockets, the disks and the clock, and runs this loop:
//!
//! 1. give the replica thread every input that has arrived: requests, peers' messages, finished disk work;
//! 2. call [`ReplicaThread::poll`], and carry out the effects in order;
//! 3. sleep until the next input, or until [`ReplicaThread::next_poll`].
//!
//! The more inputs there are between two polls, the larger the batches.
//!
//! What is replicated is a [`Database`](tablestack_engine::Database) of whichever application the host names.
//!
//! The modules, from the bottom up:
//!
//! - `config`, `ticker`, `clock`, `pace`, `cadence`, `room`, `weighed`, `checkpoint`, `entry`, `lives`,
//!   `cold_start` and `log` each keep one kind of state.
//! - `peer` is what stores say to each other, `delta` makes the largest of those messages, and `effect` is what a host
//!   is asked to do.
//! - `context` is what the replicas of a thread share. `repeats`, `gossip`, `greeting`, `bootstrap` and `recovery` are
//!   small protocols.
//! - `leader` is what only a leader does, `replica` is one member of a partition, and `replica_thread` runs several.

mod bootstrap;
mod cadence;
mod checkpoint;
mod clock;
mod cold_start;
mod config;
mod context;
mod delta;
mod effect;
mod entry;
mod gossip;
mod greeting;
mod leader;
mod lives;
mod log;
mod pace;
mod peer;
mod read_back;
mod recovery;
mod repeats;
mod replica;
mod replica_thread;
mod room;
mod ticker;
mod toil;
mod weighed;

pub use checkpoint::{Checkpoint, Mark};
pub use config::Config;
pub use delta::DeltaJob;
pub use effect::{ConnectionId, Effect, LogRead, Start, Write};
pub use entry::{Body, Entry, Inflated, LoggedCall};
pub use log::LogState;
pub use pace::Cpu;
pub use peer::{Heading, PeerMessage};
pub use replica_thread::ReplicaThread;
pub use room::Shortage;
pub use weighed::{Reservation, Weighed};
