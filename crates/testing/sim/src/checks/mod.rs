//! The checks that look inside the services' tables. Those on what clients see are with their workloads.

mod cut;
mod idleness;
mod inspector;
mod leases;
mod losses;
mod plenty;
mod reserves;
mod row_sizes;
mod stall;
mod strangers;

pub use cut::check_cut;
pub use idleness::watch_idleness;
pub use inspector::Inspector;
pub use leases::{Leases, await_reassignment};
pub use losses::Losses;
#[cfg(test)]
pub use plenty::Plenty;
pub use reserves::watch_reserves;
pub use stall::describe_stall;
