//! How a lease ends.
//!
//! From the bottom up: `leases` ends one without effect, `waits` keeps aside the tasks whose inputs are out of reach, `probes` lets them
//! go on, `staging` keeps effects that come in several reports, `races` gives turns to those that lose, `commit` makes effects
//! count, `stuck` frees the slots of commits that wait long, and `expiry` closes sessions.

mod commit;
mod expiry;
mod leases;
mod probes;
mod races;
mod staging;
mod stuck;
mod tracing;
mod waits;

pub(crate) use probes::WaitMessage;
