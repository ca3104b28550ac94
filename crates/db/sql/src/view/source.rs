//! A partition's side of a view: what its rows are read from.

use super::keys::Keys;
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_tables::{Portion, View};
use tablestack_wire::PartitionId;

/// What a scan reads.
pub struct Source<G = ()> {
    pub snapshot: Arc<Database>,
    pub keys: Keys,
    pub given: G,
    pub portion: Portion,
}

impl<G> Source<G> {
    pub fn here(&self) -> PartitionId {
        self.snapshot.here()
    }
}

/// Says that a scan is long, for a view that no filter makes quick to read.
pub fn always<G>(_: &Source<G>) -> bool {
    true
}

/// All that `read` finds in the portions of a snapshot.
pub fn collect_in_portions<T, C: FromIterator<T>>(
    snapshot: &Database,
    read: impl Fn(&Database, Portion) -> Vec<T>,
) -> C {
    View::portions(snapshot).flat_map(|view| read(&view.tables, view.portion)).collect()
}
