//! A database before its [upgrade](crate::Upgrade).
//!
//! Its rows are all in the frozen tables. The live tables are empty, but for the [`Outline`], so that the replica and the
//! store need not know the difference.

use super::Database;
use crate::streams::RawMessage;
use crate::{Frozen, Header, Outline, Translation};
use tablestack_tables::hand_over;
use tablestack_wire::Format;
use tablestack_wire::cluster::PartitionKind;

impl Clone for Box<dyn Frozen> {
    fn clone(&self) -> Self {
        self.snapshot()
    }
}

impl Database {
    /// Whether no entry of the current format has run yet. Nothing can be read from the tables until one has.
    pub fn awaits_upgrade(&self) -> bool {
        self.frozen.is_some()
    }

    /// Hands the frozen rows over to the live tables, if that is still to do. [`begin`](Self::begin) calls this.
    pub fn upgrade(&mut self) {
        let Some((frozen, predecessor)) = self.frozen.take().zip(self.application.predecessor) else {
            return;
        };
        *self = Database::blank(self.application);
        // No input can make this fail, only a wrong declaration. The checkpoint and the log on disk are then still whole.
        hand_over(|sink| frozen.save(sink), |source| self.load_live(source)).unwrap_or_else(|error| {
            panic!("the live tables do not fit the frozen ones, see docs/formats.md: {error}")
        });
        (predecessor.convert)(self.tables.as_mut(), frozen.as_ref(), &mut self.txn);
    }

    /// Gives the database empty frozen tables, if data of this format needs them.
    pub(super) fn freeze_for(&mut self, format: Format) {
        let predecessor = self.application.predecessor.filter(|_| format == Format::OLDEST);
        self.frozen = predecessor.map(|predecessor| format.during(predecessor.blank));
    }

    /// Returns whether the entry is an old one, which the frozen code has begun.
    pub(super) fn begin_frozen(&mut self, header: Header) -> bool {
        if header.format > Format::OLDEST {
            self.upgrade();
            return false;
        }
        // Formats only rise along a log. So live tables meet an old entry only if they have run none.
        if self.frozen.is_none() {
            let (partition, map) = (self.here(), self.shared_map().clone());
            self.freeze_for(header.format);
            self.edit_frozen(|frozen| frozen.start(partition, map));
        }
        self.edit_frozen(|frozen| frozen.begin(header)).is_some()
    }

    pub(super) fn read_frozen<T>(&self, read: impl FnOnce(&dyn Frozen) -> T) -> Option<T> {
        self.frozen.as_deref().map(|frozen| Format::OLDEST.during(|| read(frozen)))
    }

    pub(super) fn edit_frozen<T>(&mut self, edit: impl FnOnce(&mut dyn Frozen) -> T) -> Option<T> {
        self.frozen.as_deref_mut().map(|frozen| Format::OLDEST.during(|| edit(frozen)))
    }

    pub(super) fn show_outline(&mut self) {
        let Some(Outline { partition, map, header, blobs, out_of_step }) =
            self.read_frozen(|it| it.outline())
        else {
            return;
        };
        let system = &mut self.txn.system;
        (system.partition, system.map, system.header) = (partition, map, header);
        system.streams.out_of_step = out_of_step;
        // The store has given a bulk partition's blob log to its holder, so the replica has no bytes to check or send.
        if !system.is_kind(partition, PartitionKind::Bulk) {
            system.content.blobs = blobs;
        }
    }

    #[cold]
    pub(super) fn translate(&self, old: RawMessage) -> Option<Vec<Translation>> {
        (self.application.predecessor?.translate)(old)
    }
}
