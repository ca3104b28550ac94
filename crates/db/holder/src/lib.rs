//! A holder: it keeps copies of [volumes](tablestack_wire::volumes), for writers and readers that come straight to it.
//!
//! A holder has no index. Only the rows of a volume's owner say what the volume contains, so the holder asks the owner
//! what to keep. Two rules make that safe. The holder acknowledges only what is synced, and it deletes only what an
//! owner's answer names.
//!
//! The simulator runs this code as it is. So the [`Disk`] is a trait, the network is a
//! [`Driver`](tablestack_driver::Driver)'s, and time comes only from tokio. `tablestack_store` supplies the real disk and
//! the sockets.
//!
//! The modules, from the bottom up:
//!
//! - `disk` is what a holder needs from a disk, and `ranges` compares a file with its owner's rows.
//! - `held` is what a holder remembers of one volume, and `chores` is the queue of volumes to mend.
//! - `peers` fetches a file's blocks, or makes them from other parts of a stripe. `crowds` serves files that many read at once.
//! - `outgoing` lets the readers of one block share its memory.
//! - `holder` has all the state, and `requests` answers writers and readers.
//! - `review` asks the owners what to free. `mend` fetches what is missing, and `scrub` looks for rot.
//! - `leaving` says whether a drained holder may be erased.
//! - `run` sends the heartbeats, and drives the other loops. `tenure` says whether this process may act.

mod chores;
mod crowds;
mod disk;
mod held;
mod holder;
mod leaving;
mod mend;
mod outgoing;
mod peers;
mod ranges;
mod requests;
mod restore;
mod review;
mod run;
mod scrub;
mod tenure;

pub use disk::{Disk, Pending, Room};
pub use holder::{Holder, Settings};
pub use run::Stop;
