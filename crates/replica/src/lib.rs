//! All that a store does but I/O. Inputs go in, [`Effect`]s come out.
//!
//! A [`Shard`] is the set of replicas that one thread runs. Its *host*, the store process or the
//! simulator, owns the sockets, the disks and the clock, and runs this loop:
//!
//! 1. give the shard every input that has arrived: requests, peers' messages, finished disk work;
//! 2. call [`Shard::poll`], and carry out the effects in order;
//! 3. sleep until the next input, or until [`Shard::next_poll`].
//!
//! The more inputs there are between two polls, the larger the batches.

mod config;
mod context;
mod effect;
mod entry;
#[cfg(test)]
mod format;
mod gossip;
mod leader;
mod log;
mod pace;
mod patch;
mod peer;
mod rejoin;
mod repeats;
mod replica;
mod room;
mod shard;

pub use config::Config;
pub use effect::{Checkpoint, ConnectionId, Effect, LogRead, Mark, Start, Write};
pub use entry::Entry;
pub use log::LogState;
pub use patch::PatchOrder;
pub use peer::{Heading, PeerMessage};
pub use room::Shortage;
pub use shard::Shard;
pub use tablestack_kernel::Kernel;
