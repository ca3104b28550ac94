//! The checks that look inside the cluster. Those on what clients see are with their workloads.

mod cut;
mod emptiness;
mod idleness;
mod leases;
mod losses;
mod majority;
mod mutants;
mod replicas;

pub use cut::check_cut;
pub use emptiness::{await_emptiness, describe_stall};
pub use idleness::watch_idleness;
pub use leases::{Leases, await_reassignment};
pub use losses::Losses;
pub use majority::Majority;
pub use mutants::try_mutants;
pub use replicas::Replicas;
