//! What a store can say of itself, for its metrics.
//!
//! Nearly all of it is in the replicas' rows already, and is looked up only when somebody asks. All that
//! is measured for this alone is the time of each commit and of each sync, and those carry many calls.

use crate::node::{Input, Node, Port};
use crate::{Snapshots, machine};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_replica::ReplicaThread;
use tablestack_wire::PartitionId;
use tablestack_wire::Time;
use tablestack_wire::cluster::{ClusterMap, ReplicaRole, ReplicaStatus};
use tablestack_wire::histogram::Histogram;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

/// A replica thread that is still checking its files does not answer, and the other readings are worth having without
/// it.
const ANSWERS_WITHIN: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Instruments(pub(crate) Arc<Node>);

/// `T` is what the reader has looked up in the tables of each partition that this store leads.
#[derive(Default)]
pub struct Readings<T> {
    pub map: Arc<ClusterMap>,
    pub memory: Option<u64>,
    pub memory_limit: u64,
    /// About how much of that memory is in rows that could be evicted.
    pub evictable_bytes: u64,
    /// The size of the latest checkpoints, which have all rows.
    pub checkpoint_bytes: u64,
    /// How many evicted pages have been read back.
    pub page_reads: u64,
    /// How many evicted pages are damaged here, and were found on no other replica.
    pub lost_pages: u64,
    pub free_disk: Option<u64>,
    pub disk_reserve: u64,
    pub log_bytes: u64,
    pub silent_replica_threads: u64,
    pub divergences: u64,
    /// How many values no store has whole, as far as this one knows.
    pub lost_values: u64,
    /// How far the cluster's clock is from the wall clock, once a replica thread has learned the time.
    pub clock_skew: Option<Duration>,
    pub tunnels: u64,
    pub tunnels_asked_for: u64,
    pub commits: Histogram,
    pub syncs: Histogram,
    pub replicas: Vec<ReplicaReadings<T>>,
}

pub struct ReplicaReadings<T> {
    pub status: ReplicaStatus,
    /// The age of the last entry that it has applied.
    pub behind: Duration,
    pub leader: Option<LeaderReadings<T>>,
}

pub struct LeaderReadings<T> {
    pub outbox_batches: u64,
    pub outbox_bytes: u64,
    pub outbox_age: Duration,
    pub broken_invariants: u64,
    pub tables: T,
}

/// Runs on a replica thread, so it must be quick.
type Look<T> = fn(&Database) -> T;
type ReplicaThreadReadings<T> = (Histogram, u64, u64, Vec<ReplicaReadings<T>>);

impl Instruments {
    /// The store's map, if it has just led the map partition.
    pub fn map_if_leading(&self) -> Option<Arc<ClusterMap>> {
        let report = self.0.replica_threads[self.0.replica_thread_of(PartitionId::MAP)].report.lock();
        let leads = |it: &ReplicaStatus| it.partition == PartitionId::MAP && it.role == ReplicaRole::Leader;
        report.replicas.iter().any(leads).then(|| self.0.maps.kept())
    }

    pub async fn read<T: Default + Send + 'static>(&self, look: Look<T>) -> Readings<T> {
        let (node, deadline) = (&self.0, Instant::now() + ANSWERS_WITHIN);
        let mut readings = Readings {
            map: node.maps.kept(),
            memory: machine::resident_memory(),
            memory_limit: node.settings.memory_limit,
            free_disk: machine::free_disk(&node.settings.data),
            disk_reserve: node.settings.disk_reserve,
            log_bytes: node.disk.log.size(),
            tunnels: node.tunnels.open() as u64,
            tunnels_asked_for: node.tunnels.asked_for(),
            ..Readings::default()
        };
        for port in &node.replica_threads {
            readings.syncs.add(&port.syncs.lock());
            match timeout_at(deadline.max(Instant::now() + ANSWERS_WITHIN / 30), ask(port, look)).await {
                Ok(Some((commits, divergences, evictable_bytes, replicas))) => {
                    readings.evictable_bytes += evictable_bytes;
                    readings.divergences += divergences;
                    readings.commits.add(&commits);
                    readings.replicas.extend(replicas);
                }
                _ => readings.silent_replica_threads += 1,
            }
        }
        for files in readings.replicas.iter().filter_map(|replica| node.files(replica.status.partition)) {
            let saved = files.saved.lock().clone();
            readings.checkpoint_bytes += saved.bytes;
            readings.lost_pages += saved.lost_pages;
            readings.page_reads += files.packs.reads.load(Ordering::Relaxed);
            readings.lost_values += files.unverified.describe().lost;
        }
        readings.lost_values +=
            readings.replicas.iter().map(|it| it.status.protection.lost_blobs).sum::<u64>();
        let (time, wall) = (Snapshots(node.clone()).now(), machine::wall_clock());
        let is_in_touch = readings.replicas.iter().any(|replica| replica.status.leader.is_some());
        readings.clock_skew = is_in_touch.then(|| time.since(wall).max(wall.since(time)));
        readings.replicas.sort_by_key(|replica| replica.status.partition);
        readings
    }
}

/// A replica thread's inbox has at most one of these questions.
async fn ask<T: Send + 'static>(port: &Port, look: Look<T>) -> Option<ReplicaThreadReadings<T>> {
    let (turn, (answer, answered)) = (port.being_read.clone().lock_owned().await, oneshot::channel());
    port.inbox.push(Input::Inspect(Box::new(move |replica_thread| {
        let _ = answer.send(read_replica_thread(replica_thread, look));
        drop(turn);
    })));
    answered.await.ok()
}

fn read_replica_thread<T>(replica_thread: &ReplicaThread, look: Look<T>) -> ReplicaThreadReadings<T> {
    let now = replica_thread.time();
    let read = |status: ReplicaStatus| {
        let (_, database) = replica_thread.database(status.partition)?;
        let leader = (status.role == ReplicaRole::Leader).then(|| read_leader(database, now, look));
        Some(ReplicaReadings { status, behind: now.since(database.stamp().time), leader })
    };
    (
        replica_thread.commit_times().clone(),
        replica_thread.divergences(),
        replica_thread.evictable_bytes(),
        replica_thread.status().into_iter().filter_map(read).collect(),
    )
}

fn read_leader<T>(database: &Database, now: Time, look: Look<T>) -> LeaderReadings<T> {
    let outboxes = || database.outboxes().map(|(_, outbox)| outbox);
    let oldest = outboxes().filter_map(|outbox| Some(outbox.iter_from(0).next()?.at)).min();
    LeaderReadings {
        outbox_batches: outboxes().map(|outbox| outbox.len() as u64).sum(),
        outbox_bytes: outboxes().map(|outbox| outbox.bytes()).sum(),
        outbox_age: oldest.map_or(Duration::ZERO, |oldest| now.since(oldest)),
        broken_invariants: database.broken_invariants(),
        tables: look(database),
    }
}
