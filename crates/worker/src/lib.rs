//! Workers: they lend slots to partitions, and run the tasks that come back.
//!
//! One process is a [`Host`] to any number of them. Each [`Worker`] has its own identity, slots and
//! connections, as if it were on a machine of its own. From the inside out:
//!
//! - `ledger` keeps the books on slots and sessions, and decides everything. It has no I/O.
//! - `worker` is the loop that feeds it assignments, answers and time. `scout` finds it a partition that answers.
//! - `attempt` is all that a running task may do: read its inputs and write its effects.
//! - `kinds` has one file for each kind of task.
//! - [`sandbox`] is what real programs need of the machine, and `interpreters` keeps Python warm there.
//! - [`outside`] is how it reaches S3 and shared disks.
//! - `watchdogs` ends programs whose leases may have ended, also while the worker is paused.
//! - `checkups` finds out whether the machine can still run programs.
//! - `transfers` moves large files on other threads.
//! - `turns` queues tasks in a process that runs fewer at a time than it has slots.
//! - `unsaved` bounds the tasks that save their outputs without slots.
//!
//! The simulator runs this code as it is, under the same rules as the client library.

mod attempt;
mod checkups;
mod exchanges;
mod host;
mod interpreters;
mod kinds;
mod ledger;
mod lookups;
mod memory;
mod outfit;
pub mod outside;
mod piece;
mod relay;
mod running;
pub mod sandbox;
mod scout;
mod shelf;
mod sleepers;
mod transfers;
mod turns;
mod unsaved;
mod watchdogs;
mod worker;

pub use host::{Host, Lease, Observer, Settings};
pub use interpreters::Python;
pub use outfit::{Gpus, Outfit};
pub use transfers::Transfers;
pub use worker::Worker;
