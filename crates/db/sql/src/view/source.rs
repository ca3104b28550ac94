//! A partition's side of a view: what its rows are read from.

use super::keys::Keys;
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_tables::{Glances, Portion, View};
use tablestack_wire::PartitionId;

/// What a scan reads.
pub struct Source<G = ()> {
    pub snapshot: Arc<Database>,
    pub keys: Keys,
    pub given: G,
    pub portion: Portion,
    glances: Glances<Database>,
}

impl<G> Source<G> {
    pub fn new(View { tables, portion, bytes }: View<Database>, keys: Keys, given: G) -> Source<G> {
        Source { snapshot: tables, keys, given, portion, glances: Glances::within(bytes) }
    }

    pub(super) fn turn_to(&mut self, View { tables, portion, bytes }: View<Database>) {
        (self.snapshot, self.portion, self.glances) = (tables, portion, Glances::within(bytes));
    }

    /// Looks up what may lie outside the portion. The pages that this unpacks do not add up.
    pub fn glance<R>(&self, look: impl FnOnce(&Database) -> R) -> R {
        self.glances.at(&self.snapshot, look)
    }

    pub fn here(&self) -> PartitionId {
        self.snapshot.here()
    }
}

/// Says that a scan is long, for a view that no filter makes quick to read.
pub fn always<G>(_: &Source<G>) -> bool {
    true
}
