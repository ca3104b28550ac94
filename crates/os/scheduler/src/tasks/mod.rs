//! How a task moves from state to state. Nothing here knows of sessions or leases.
//!
//! From the bottom up: the `lineage` that tasks pass on,
//! the `graph` of tasks that wait for each other, the `growth` of a job, the `reruns` after an
//! attempt without effect, the `blame` for a failure, the `results` of an attempt with effect, and what happens to
//! whole `parts`.

mod blame;
mod detours;
mod graph;
mod growth;
mod lineage;
mod logs;
mod parts;
mod records;
mod reruns;
mod results;
mod rights;
mod steering;
mod takeovers;
mod temporaries;

pub(crate) use growth::OutOfNumbers;
pub(crate) use reruns::Loss;
pub(crate) use steering::SteeringStep;
