//! How a lease ends.
//!
//! From the bottom up: `leases` ends one without effect, `outages` keeps aside the tasks whose inputs are out of reach,
//! `staging` keeps effects that come in several reports, `races` gives turns to those that lose, `commit` makes effects
//! count, `stuck` frees the slots of commits that wait long, and `expiry` closes sessions.

mod commit;
mod expiry;
mod leases;
mod outages;
mod races;
mod staging;
mod stuck;

pub(crate) use outages::first_with_bytes;
