//! Stories about a few stores in one thread, where the teller decides what is lost and when.

mod calls;
mod catching_up;
mod client;
mod cluster;
mod disk;
mod divergence;
mod elections;
mod loss;
mod mayhem;
mod moving;
mod orders;
mod patching;
mod rejoining;
mod slowness;
mod streams;
mod tape;

use tablestack_protocol::{NodeId, PartitionId};

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const C: NodeId = NodeId(3);
const D: NodeId = NodeId(4);
const E: NodeId = NodeId(5);

/// The partition that most stories are about. Its replicas are A, B, C and so on, in that order.
const HOME: PartitionId = PartitionId(1);
/// A second work partition, which prefers B.
const AWAY: PartitionId = PartitionId(2);
