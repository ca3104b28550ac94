//! A frame that arrives twice is acted on once.
//!
//! A refusal such as `NotLeader` or `Forgotten` tells a client that this try changed nothing, and it may
//! then report so, or begin again under a new id. That would be false if a copy of the same frame were
//! acted on. TLS repeats nothing, but no promise rests on the network.

use crate::ConnectionId;
use std::collections::{BTreeMap, BTreeSet};

/// A call that so many later ones have overtaken is taken for lost, and its client sends it again.
const REMEMBERED: usize = 1024;

/// For each connection, the highest request ids that its calls have had.
#[derive(Default)]
pub(crate) struct Repeats(BTreeMap<ConnectionId, BTreeSet<u64>>);

impl Repeats {
    pub fn is_new(&mut self, connection: ConnectionId, id: u64) -> bool {
        let seen = self.0.entry(connection).or_default();
        seen.insert(id) && (seen.len() <= REMEMBERED || seen.pop_first() != Some(id))
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }
}
