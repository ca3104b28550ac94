//! How a lease ends.
//!
//! From the bottom up: `leases` ends one without effect, `staging` keeps effects that come in several reports, `races`
//! gives turns to those that lose, `commit` makes effects count, `stuck` frees the slots of commits that wait long, and
//! `expiry` closes sessions.

mod commit;
mod expiry;
mod leases;
mod races;
mod staging;
mod stuck;
