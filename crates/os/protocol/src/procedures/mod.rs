//! The stored procedures of each service: their numbers, outputs and rights, and what each costs.

mod cluster;
mod files;
mod jobs;
mod locks;
mod mail;
mod scheduler;
mod services;

pub use files::{directories_of_paths, rows_of_ops, rows_of_paths, weight_of_ops};
pub use services::{CLUSTER, FILES, JOBS, LINEAGE, LOCKS, MAIL, SCHEDULER};
