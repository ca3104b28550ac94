//! The views of what has happened: where files came from, what held a job up, and what the cluster did when.

pub mod critical_path;
pub mod history;
pub mod job_times;
pub mod lineage;
pub mod steps;
pub mod stragglers;
mod timing;
pub mod walks;
