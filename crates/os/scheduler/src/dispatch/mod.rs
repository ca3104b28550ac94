//! Granting leases, at the end of every entry, and finding the workers for that.
//!
//! From the bottom up: `listing` keeps the queues up to date, `sharing` learns how the jobs stand in the whole cluster,
//! and passes on their `asks`. `team_turns` and `turns` say whose turn it is, and `start` starts one task. `deferred` brings back those that it has put aside.
//! `inquiries` and `searches` look after the tasks that must avoid some nodes. `pool` has the slots on offer, and `urgent`
//! gives some of them up to other partitions. `needs` matches tasks to memory, resources and labels, and `spreading`
//! and `locality` place those that move many bytes, for which `passing` bends the turns. `claims` keeps slots for tasks that cannot start at once, and `gaps` fills what
//! those leave over. `reserves` leases tasks ahead of their slots, and `slots` gives out all free slots. `wants` says
//! what is still lacking, and the `balancer` asks for it.

mod asks;
mod balancer;
mod claims;
mod deferred;
mod gaps;
mod inquiries;
mod listing;
mod locality;
mod needs;
mod passing;
mod pool;
mod reserves;
mod searches;
mod sharing;
mod slots;
mod spreading;
mod start;
mod team_turns;
mod turns;
mod urgent;
mod wants;

pub(crate) use locality::machine_key;
