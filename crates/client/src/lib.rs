//! The client library.
//!
//! A [`Client`] gets a procedure to the leader of its partition, whatever fails on the way. The
//! services are built on that: [`jobs`], [`growing`] jobs, [`files`] and [`mail`].
//!
//! The simulator runs this code as it is. So the [`network`] is a trait, time comes only from tokio,
//! chance only from a seed, and every task that is spawned ends with its owner.

mod client;
pub mod content;
mod directory;
mod error;
mod fetch;
pub mod files;
pub mod growing;
pub mod jobs;
mod link;
pub mod mail;
pub mod network;
mod retry;
pub mod submit;
pub mod task;
pub mod throttle;
mod tls;
mod unsaved;
pub mod verify;

pub use client::{Client, Options};
pub use error::{Error, Result};
pub use link::Push;
