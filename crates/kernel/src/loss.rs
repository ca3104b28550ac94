//! Going on after a partition was forced, and may have lost its last entries.
//!
//! It cannot know what it has forgotten, and the others have acted on some of it. Nothing can make that
//! right. What is done here keeps the damage from hanging the cluster, or from passing for a result:
//!
//! - **Streams** leap to numbers that were never used, so no new parcel is taken for a repeat. The
//!   partition also skips the parcels that it has lost and their senders have dropped.
//! - **Inodes and job numbers** leap too, so that nothing new gets the number of something forgotten.
//! - **Jobs** that were running are cancelled. Run on, they would wait for mail that is gone, and count
//!   other mail twice.
//! - **Leases** all end, and **loans** of names are [counted again](crate::files).

use crate::Kernel;
use crate::events::EventKind;
use crate::record::Record;
use tablestack_protocol::PartitionId;

impl Kernel {
    /// Comes before all else in the first entry since the partition was forced.
    pub(crate) fn admit_loss(&mut self) {
        let (own, forced) = (self.partition, self.header.forced);
        self.log_event(
            EventKind::Forced,
            format!("partition {own}").into(),
            "it may have lost its last entries",
        );
        let others: Vec<_> = self.map.partitions.keys().copied().filter(|&other| other != own).collect();
        others.iter().for_each(|&to| self.streams.outboxes.entry(to).or_default().leap(forced));
        self.end_all_grants();
        self.stop_unfinished_parts();
        self.begin_recount(&others);
        others.iter().for_each(|&to| self.post(to, Record::Forced));
        if own == PartitionId::MAP {
            self.jobs.leap();
            self.cancel_running_jobs();
        }
    }

    pub(crate) fn hear_forced(&mut self, from: PartitionId) {
        self.answer_recount(from);
        self.cancel_running_jobs();
    }
}
