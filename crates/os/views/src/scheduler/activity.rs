//! What each partition has done, second by second.

use crate::services::Services;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::{PartitionId, Time};
use tablestack_scheduler::Second;
use tablestack_sql::view::{Piece, Size, Source, Wanted, pieces};
use tablestack_sql::{Result, view};

view! {
    /// One row for each of a partition's last 1,000 seconds in which it had a task running or done.
    ACTIVITY = "activity", scanned(work_partitions, seconds) |row: (PartitionId, &(Time, Second))| {
        /// When the second began. Its row appears just after its end.
        at: Timestamp = row.1.0,
        /// The partition.
        partition_id: Integer = row.0.0,
        /// The tasks whose results were recorded in it.
        done: Integer = row.1.1.done,
        /// The messages that tasks sent in it.
        messages: Integer = row.1.1.messages,
        /// The slots that were in use at its end.
        busy: Integer = row.1.1.busy_slots,
    }
}

async fn work_partitions(wanted: &Wanted) -> Result<Vec<Piece>> {
    Ok(pieces(wanted.partitions(&[PartitionKind::Work]).await?, (), Size::Some))
}

fn seconds(source: &Source) -> impl Iterator<Item = (PartitionId, &(Time, Second))> {
    source.snapshot.scheduler().activity.seconds.iter().map(|second| (source.here(), second))
}
