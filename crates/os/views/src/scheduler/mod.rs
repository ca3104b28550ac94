//! The scheduler's views. From the bottom up: `ids` names the jobs and tasks in a row; `tasks`, `logs`, `dependencies`,
//! `workers` and `activity` are views; and `drain` is a procedure.

pub mod activity;
pub mod attempts;
pub mod dependencies;
pub mod drain;
pub mod ids;
pub mod logs;
pub mod tasks;
pub mod workers;
pub mod workforce;
