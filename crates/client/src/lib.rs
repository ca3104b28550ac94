//! The client library.
//!
//! A [`Client`] is the database's [`Driver`], which gets a procedure to the leader of its partition, with the operating
//! system's services on top: [`jobs`], [`growing`] jobs, [`files`] and [`mail`]. The driver's vocabulary is
//! re-exported, so that a program needs only this crate.
//!
//! The simulator runs this code as it is. So time comes only from tokio, chance only from the driver, and every
//! task that is spawned ends with its owner.

mod caller;
pub mod cipher;
mod client;
pub mod files;
pub mod given;
pub mod growing;
mod in_flight;
pub mod jobs;
pub mod logs;
pub mod mail;
pub mod settling;
mod steering;
pub mod submit;
pub mod verify;

pub use caller::login_name;
pub use client::Client;
pub use tablestack_driver::{
    Driver, Envelope, Error, Options, Prepared, Push, Result, content, discovery, network, task,
};
