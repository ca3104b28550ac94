//! The database's client.
//!
//! A [`Driver`] gets a call or a read to the leader of its partition, whatever fails on the way. It also moves
//! [`content`] to and from holders and blob logs, and passes on what services push to their subscribers.
//!
//! The simulator runs this code as it is. So the [`network`] is a trait, time comes only from tokio,
//! chance only from a seed, and every future that is spawned ends with its [owner](task).
//!
//! The modules are listed from the bottom up.

// Tools.
mod backoff;
mod error;
mod lock;
pub mod task;

// What a driver knows.
mod clock;
mod detours;
mod epoch;
mod sightings;
mod sites;
mod stash;
mod traffic;
mod vacancies;

mod wallet;

mod batches;
mod directory;
mod room;
mod shelf;

// Connections.
mod ears;
pub mod network;

mod tls;
mod tunnel;

mod line;

mod link;

// The handle, and what can be done with it.
mod driver;

pub mod discovery;

mod retry;

mod calls;

pub mod gather;
mod hedge;
mod rates;

mod sources;

mod sharers;

mod backup;
mod blocks;
mod fetch;
mod volumes;

mod put;

mod uploads;

pub mod content;

#[cfg(test)]
mod tests;

pub use calls::{Envelope, Prepared};
pub use clock::SharedEpoch;
pub use driver::{Driver, Options};
pub use ears::Push;
pub use error::{Error, Result};
