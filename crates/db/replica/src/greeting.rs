//! A store's first moments, in which it finds out whether its map is out of date.
//!
//! The voters in an old map may all have been replaced since. Those former voters could [recover](crate::recovery) by
//! asking each other, and serve what they held then. So no such recovery ends until the replica thread has greeted the
//! other stores of its map, any of which would answer with a newer one. It also listens for a moment, since the cluster
//! keeps [calling](crate::leader) the stores that it has lost.
//!
//! A dead store cannot be told from one that is cut off, so the wait for an answer has an end. Replicas that then
//! recover on each other's word are *unconfirmed* until the answer comes. Their leader serves a connection only once
//! its client has looked for a newer map, since a client may reach stores that they cannot.

use crate::context::Context;
use crate::peer::Says;
use std::collections::BTreeSet;
use std::time::Duration;
use tablestack_wire::{NodeId, PartitionId};

/// A large cluster's replica threads do not each connect to every store. They greet the newest stores, which are the
/// likeliest to be members still.
const MOST_GREETED: usize = 16;

pub(crate) struct Greeting {
    /// One of this replica thread's partitions, so that the answers come back to this thread.
    partition: PartitionId,
    began: Duration,
    next_at: Duration,
    unanswered: BTreeSet<NodeId>,
}

impl Greeting {
    pub fn new(cx: &Context, partition: PartitionId) -> Greeting {
        let others: Vec<_> = cx.map.members().map(|(node, _)| node).filter(|&node| node != cx.node).collect();
        let unanswered = others.into_iter().rev().take(MOST_GREETED).collect();
        Greeting { partition, began: cx.now, next_at: cx.now, unanswered }
    }

    pub fn hear(&mut self, cx: &Context, from: NodeId, map_version: u64) {
        if map_version <= cx.map.version {
            self.unanswered.remove(&from);
        }
    }

    /// `may_end` is false while a newer map waits for the disk.
    pub fn poll(&mut self, cx: &mut Context, may_end: bool) {
        self.unanswered.retain(|&node| !cx.map.is_removed(node));
        cx.lacks_answers = !self.unanswered.is_empty();
        let wait = if cx.lacks_answers { cx.config.greeting_timeout } else { cx.config.listen };
        cx.has_greeted |= may_end && cx.since(self.began) >= wait;
        if cx.now >= self.next_at {
            self.next_at = cx.now + if cx.has_greeted { cx.config.roll_call } else { cx.config.beat };
            self.unanswered.iter().for_each(|&node| cx.send(node, self.partition, Says::Ping(cx.now)));
        }
    }
}
