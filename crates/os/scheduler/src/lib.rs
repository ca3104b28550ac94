//! The scheduler: tasks, and the slots that workers have lent to this partition.
//!
//! From the bottom up, and none calls one that comes after it:
//!
//! - `tables` has the rows.
//! - `messages` is what partitions tell each other, and `context` what a procedure can reach.
//! - `warm` brings the rows of the next few steps into the processor's cache.
//! - `health` sets broken workers aside.
//! - `history` counts what each team does, by the minute.
//! - `tasks` moves a task from state to state.
//! - `attempts` ends leases: by a commit, a failure or an expiry.
//! - `dispatch` grants leases, and moves workers to where the backlog is.
//! - `procedures` is the scheduler as clients and workers call it.
//! - `invariants` checks all rows, and `service` lists everything for the database.
//!
//! A task's way leads through `procedures::submit`, `tasks::graph`, `dispatch::start`, `procedures::assignments`,
//! `procedures::exchange` and `attempts::commit`.

mod attempts;
mod context;
mod dispatch;
mod health;
mod history;
mod invariants;
mod messages;
mod procedures;
mod repair;
mod restores;
mod service;
mod tables;
mod tasks;
mod warm;

pub use context::Context;
pub use messages::{SchedulerMessage, Share, TaskMail, TurnMessage};
pub use tables::*;
