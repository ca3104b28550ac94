//! Lives: which run of each replica is the present one.
//!
//! A store that is taken for dead may be started on another machine, and then wake. The old process has never been
//! [recovering](crate::recovery), so two majorities could each count one of the two. Therefore the runs of a replica are
//! numbered. Every replica keeps the latest *life* that it knows of each, says so in all that bears on a majority, and
//! heeds no earlier life. A new life has recovered only when so many others know of it that any majority includes one of
//! them.
//!
//! A replica that hears of a later life of its own takes the next number, and recovers as if it had just started. That
//! is also how one with an old or empty disk finds its number.
//!
//! So a life is remembered for as long as its store is in the cluster, since a replica that has moved away may come back.
//! And a number is at least what the wall clock shows. Nothing rests on that but this: a run that ended before most
//! had heard of it does not pass for a later one, and make the present run recover for nothing.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_wire::limits::TICK;
use tablestack_wire::{NodeId, Time};

/// Two runs that began from copies of one disk have the same number, and are ordered by chance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Life {
    number: u64,
    incarnation: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lives(BTreeMap<NodeId, Life>);

impl Lives {
    /// Gives `node` a life that is later than any known here.
    pub fn begin(&mut self, node: NodeId, incarnation: u64, wall: Time) {
        let number = self.0.get(&node).map_or(0, |last| last.number.saturating_add(1));
        self.0.insert(node, Life { number: number.max(wall.0 / TICK.as_micros() as u64), incarnation });
    }

    pub fn has_later(&self, node: NodeId, other: &Lives) -> bool {
        self.0.get(&node) > other.0.get(&node)
    }

    pub fn lacks_any_of(&self, other: &Lives) -> bool {
        other.0.keys().any(|&node| other.has_later(node, self))
    }

    /// Returns whether there was news.
    pub fn learn(&mut self, other: &Lives) -> bool {
        let mut is_news = false;
        for (&node, &life) in &other.0 {
            if self.0.get(&node) < Some(&life) {
                self.0.insert(node, life);
                is_news = true;
            }
        }
        is_news
    }

    pub fn retain(&mut self, is_kept: impl Fn(NodeId) -> bool) {
        self.0.retain(|&node, _| is_kept(node));
    }
}
