//! How a lease ends.
//!
//! From the bottom up: `leases` ends one without effect, `rechecks` looks again at the inputs of tasks that are kept aside,
//! `reach` keeps aside the tasks whose inputs' holders are down,
//! `stranded` those whose inputs only a dead store may have, `outages` those whose inputs are on a partition that
//! is down, `staging` keeps effects that come in several reports, `races` gives turns to those that lose, `commit` makes effects
//! count, `stuck` frees the slots of commits that wait long, and `expiry` closes sessions.

mod commit;
mod expiry;
mod leases;
mod outages;
mod races;
pub(crate) mod reach;
mod rechecks;
mod staging;
mod stranded;
mod stuck;
