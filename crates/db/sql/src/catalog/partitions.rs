//! What each partition can say of itself: its streams and its events.

use crate::error::Result;
use crate::view;
use crate::view::{Piece, Size, Source, Wanted, pieces};
use tablestack_engine::Outbox;
use tablestack_engine::events::{Event, Events};
use tablestack_wire::PartitionId;

view! {
    /// One row for each pair of partitions of which the first has sent the second anything.
    STREAMS = "streams", scanned(every_partition, outboxes) |row: (PartitionId, PartitionId, &Outbox)| {
        /// The sender.
        partition_id: Integer = row.0.0,
        /// The receiver.
        to_partition_id: Integer = row.1.0,
        /// All batches so far.
        sent: Integer = row.2.end(),
        /// Those that are not yet known to have been delivered.
        unconfirmed: Integer = row.2.end() - row.2.first(),
        /// Their size.
        bytes: Integer = row.2.bytes(),
        /// When the oldest of them was sent.
        oldest_at: Timestamp = row.2.iter_from(0).next()?.at,
    }
}

view! {
    /// The last 2,048 events of each partition, and as many refusals and operators' commands, which name who asked. Repeated refusals are summed up each minute.
    EVENTS = "events", scanned(plan_events, events) |row: (PartitionId, &Event)| {
        /// When it happened.
        at: Timestamp = row.1.at,
        /// What happened, such as `election`, `unsafe_recovery` or `invariant_broken`. Each service has kinds of its own.
        kind: Text = row.1.kind.as_str(),
        /// To whom or what it happened.
        subject: Text = &row.1.subject,
        /// What else is known, such as the error.
        detail: Text = &row.1.detail,
        /// Where it happened.
        partition_id: Integer = row.0.0,
    }
}

async fn every_partition(wanted: &Wanted) -> Result<Vec<Piece>> {
    Ok(pieces(wanted.all_partitions().await?, (), Size::Some))
}

fn outboxes(source: &Source) -> impl Iterator<Item = (PartitionId, PartitionId, &Outbox)> {
    source.snapshot.outboxes().map(|(to, outbox)| (source.here(), to, outbox))
}

/// Each is given whether the caller may see all. The events of work partitions quote paths and tasks' errors.
async fn plan_events(wanted: &Wanted) -> Result<Vec<Piece<bool>>> {
    Ok(pieces(wanted.all_partitions().await?, wanted.viewer().await?.is_none(), Size::Some))
}

fn events(source: &Source<bool>) -> impl Iterator<Item = (PartitionId, &Event)> {
    let Events { rows, refusals, commands } = &source.snapshot.events;
    let rows = rows.iter().take_while(|_| source.given || source.here() == PartitionId::MAP);
    rows.chain(refusals.iter()).chain(commands.iter()).map(|(_, event)| (source.here(), event))
}
