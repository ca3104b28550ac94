//! Workers: they lend slots to partitions, and run the tasks that come back.
//!
//! One process is a [`Host`] to any number of them. Each [`Worker`] has its own identity, slots and
//! connections, as if it were on a machine of its own. From the inside out:
//!
//! - `ledger` keeps the books on slots and grants, and decides everything. It has no I/O.
//! - `worker` is the loop that feeds it orders, answers and time.
//! - `attempt` is all that a running task may do: read its inputs and write its effects.
//! - `kinds` has one file for each kind of task.
//! - [`sandbox`] is what real programs need of the machine, and `interpreters` keeps Python warm there.
//! - `turns` holds the tasks that are next, where fewer run at a time than there are slots.
//!
//! The simulator runs this code as it is, under the same rules as the client library.

mod attempt;
mod host;
mod interpreters;
mod kinds;
mod ledger;
mod memory;
mod piece;
mod running;
pub mod sandbox;
mod turns;
mod worker;

pub use host::{Host, Lease, Observer, Settings};
pub use interpreters::Python;
pub use worker::Worker;
