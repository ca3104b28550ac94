//! What each partition can say of itself: its load, its activity, its streams and its events.

use super::{Piece, Size, Source, Wanted, pieces};
use crate::error::Result;
use tablestack_kernel::events::Event;
use tablestack_kernel::scheduler::{Part, Second};
use tablestack_kernel::{Kernel, Outbox};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::{PartitionId, Time};

table! {
    /// One row for each partition, with how much it has and does.
    PARTITION_LOAD = "partition_load", scanned(every_partition, itself) |image: &Kernel| {
        /// The partition.
        partition_id: Integer = image.partition().0,
        /// The tasks that it stores.
        tasks: Integer = over_parts(image, |part| part.progress.tasks),
        /// Those that are queued for slots.
        ready: Integer = over_parts(image, |part| part.queued() as u64),
        /// Those that have a lease.
        running: Integer = over_parts(image, |part| part.leases.into()),
        /// Those that are done.
        done: Integer = over_parts(image, |part| part.progress.done),
        /// The workers that take tasks from it.
        workers: Integer = image.scheduler.grants.iter().filter(|(_, grant)| !grant.draining).count(),
        /// The messages that wait there.
        messages: Integer = over_parts(image, |part| part.unconsumed) + image.mail.messages.len() as u64,
        /// The names of files and directories that it has at home.
        names: Integer = image.files.entries.len(),
        /// Transactions that wait for names from other partitions.
        parked: Integer = image.files.parked.len(),
        /// The bytes of files and large messages on each of its replicas' disks.
        stored_bytes: Integer = image.extents().map(|extent| u64::from(extent.len)).sum::<u64>(),
    }
}

table! {
    /// One row for each of a partition's last 1,000 seconds in which it had a task running or done.
    ACTIVITY = "activity", scanned(work_partitions, seconds) |row: (PartitionId, &(Time, Second))| {
        /// When the second began. Its row appears at the partition's first tick after its end.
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

table! {
    /// One row for each pair of partitions of which the first has sent the second anything.
    STREAMS = "streams", scanned(every_partition, outboxes) |row: (PartitionId, PartitionId, &Outbox)| {
        /// The sender.
        partition_id: Integer = row.0.0,
        /// The receiver.
        to_partition_id: Integer = row.1.0,
        /// All parcels so far.
        sent: Integer = row.2.end(),
        /// Those that are not yet known to have been delivered.
        unconfirmed: Integer = row.2.end() - row.2.first(),
        /// Their size.
        bytes: Integer = row.2.bytes(),
        /// When the oldest of them was posted.
        oldest_at: Timestamp = row.2.iter_from(0).next()?.at,
    }
}

table! {
    /// The last 2,048 events of each partition.
    EVENTS = "events", scanned(every_partition, events) |row: (PartitionId, &Event)| {
        /// When it happened.
        at: Timestamp = row.1.at,
        /// `election`, `worker_lost`, `worker_drained`, `attempt_failed`, `attempt_repeated`,
        /// `directory_spread`, `job_ended`, `store_changed`, `replicas_moved`, `forced` or `revoked`.
        kind: Text = row.1.kind.as_str(),
        /// The store, partition, worker, task, directory or job.
        subject: Text = &row.1.subject,
        /// What else is known, such as the error.
        detail: Text = &row.1.detail,
        /// Where it happened.
        partition_id: Integer = row.0.0,
    }
}

async fn every_partition(wanted: &Wanted) -> Result<Vec<Piece>> {
    let partitions =
        wanted.partitions(&[PartitionKind::Map, PartitionKind::Work, PartitionKind::Bulk]).await?;
    Ok(pieces(partitions, wanted.given(), Size::Some))
}

async fn work_partitions(wanted: &Wanted) -> Result<Vec<Piece>> {
    Ok(pieces(wanted.partitions(&[PartitionKind::Work]).await?, wanted.given(), Size::Some))
}

fn seconds(source: &Source) -> impl Iterator<Item = (PartitionId, &(Time, Second))> {
    source.image.scheduler.activity.seconds.iter().map(|second| (source.here(), second))
}

fn itself(source: &Source) -> impl Iterator<Item = &Kernel> {
    std::iter::once(&*source.image)
}

fn over_parts(image: &Kernel, count: impl Fn(&Part) -> u64) -> u64 {
    image.scheduler.parts.values().filter(|part| !part.removed).map(count).sum()
}

fn outboxes(source: &Source) -> impl Iterator<Item = (PartitionId, PartitionId, &Outbox)> {
    source.image.outboxes().map(|(to, outbox)| (source.here(), to, outbox))
}

fn events(source: &Source) -> impl Iterator<Item = (PartitionId, &Event)> {
    source.image.events.rows.iter().map(|(_, event)| (source.here(), event))
}
