//! One partition of the database: its tables, and the stored procedures that run on them.
//!
//! A [`Database`] is a deterministic state machine. It runs an [`Application`], which is a list of [`Service`]s. A
//! service is some declared tables, with the procedures that change them. The engine knows nothing else of it.
//!
//! A procedure gets its own service's tables and a [`Txn`]. The transaction gives it the time, the outboxes to other
//! partitions, values stored out of line, and the log of events. Procedures check first and write afterwards, so there
//! is no undo. Time enters only through an entry's [`Header`].
//!
//! The modules, from the bottom up:
//!
//! - `header`, [`invariant`], [`events`], `dedup`, [`streams`], [`content`], [`holders`], [`volumes`], `backups` and [`repair`] are the
//!   database's own tables.
//! - `system` gathers those, and `txn` is how a procedure changes them.
//! - `service` says what a service is, and `builtin` is the service of the database's own procedures.
//! - `upgrade` says how data of the format before is opened.
//! - `application` lists services, and `database` runs log entries through them.

mod application;
mod backups;
mod builtin;
pub mod content;
mod database;
mod dedup;
pub mod events;
mod header;
pub mod holders;
pub mod invariant;
pub mod repair;
mod service;
pub mod streams;
mod system;
mod txn;
mod upgrade;
pub mod volumes;

pub use application::{Application, Listed};
pub use database::{Database, PreparedRead};
pub use header::{Header, Room};
pub use invariant::OrBroken;
pub use service::{Handle, NextCalls, NextMessages, Occasion, Query, Recall, Run, Service, Stored};
pub use streams::{Message, Outbox, Sender};
pub use system::System;
pub use txn::{Adoption, Extension, SystemMessage, Txn};
pub use upgrade::{Frozen, Outline, Translation, Upgrade};
