//! Scenario tests of a few stores in one thread, where each test decides what is lost and when.

mod absences;
mod admission;
mod assignments;
mod audit;
mod blob_log;
mod bootstrap;
mod cadence;
mod calls;
mod catching_up;
mod client;
mod cluster;
mod dead_links;
mod deltas;
mod disk;
mod divergence;
mod elections;
mod full_disks;
mod histories;
mod laggards;
mod leases;
mod lives;
mod loss;
mod mayhem;
mod moving;
mod overload;
mod packing;
mod presence;
mod recovering;
mod resizing;
mod restores;
mod retired;
mod slowness;
mod streams;
mod zones;

use tablestack_protocol::{NodeId, PartitionId};

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const C: NodeId = NodeId(3);
const D: NodeId = NodeId(4);
const E: NodeId = NodeId(5);

/// The partition that most scenarios are about. Its replicas are A, B, C and so on, in that order.
const HOME: PartitionId = PartitionId(1);
/// A second work partition, which prefers B.
const AWAY: PartitionId = PartitionId(2);
