//! The scheduler: tasks, and the slots that workers have lent to this partition.

mod attempts;
mod context;
mod dispatch;
mod health;
pub mod messages;
mod procedures;
mod service;
mod tables;
mod tasks;

pub use context::Context;
pub use tables::*;
