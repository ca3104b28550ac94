//! A store's [readings](Readings), in Prometheus's text format.
//!
//! Every replica has the same rows, so what they say of a partition's work is reported only by the store
//! that leads it. A sum over all stores then counts each task once.

use crate::work::Work;
use std::fmt::{Display, Write};
use std::time::Duration;
use tablestack_protocol::cluster::ReplicaRole;
use tablestack_protocol::histogram::Histogram;
use tablestack_store::{LeaderReadings, Readings, ReplicaReadings};

pub const FORMAT: &str = "text/plain; version=0.0.4; charset=utf-8";

const BOUNDS_MICROS: [u64; 16] = [
    250,
    500,
    1_000,
    2_500,
    5_000,
    10_000,
    25_000,
    50_000,
    100_000,
    250_000,
    500_000,
    1_000_000,
    2_500_000,
    10_000_000,
    60_000_000,
    600_000_000,
];

/// A metric's name, what it means, and how it is read. Those whose names end in `_total` are counters.
type Metric<T, V = f64> = (&'static str, &'static str, fn(&T) -> V);

#[rustfmt::skip]
const OF_STORE: [Metric<Readings<Work>, Option<u64>>; 20] = [
    ("memory_bytes", "The store's resident memory.", |it| it.memory),
    ("memory_limit_bytes", "Above this, it refuses new work.", |it| Some(it.memory_limit)),
    ("memory_headroom_bytes", "What would be left of that limit if it evicted all saved rows. The estimate errs low.", |it| Some(it.memory_limit.saturating_sub(it.memory?.saturating_sub(it.evictable_bytes)))),
    ("checkpoint_bytes", "The size of all its rows on the disk.", |it| Some(it.checkpoint_bytes)),
    ("page_reads_total", "Evicted pages of rows that it has read back.", |it| Some(it.page_reads)),
    ("lost_pages", "Evicted pages that are damaged on its disk, and that no other replica has sent.", |it| Some(it.lost_pages)),
    ("disk_free_bytes", "The room on the disk of its data folder.", |it| it.free_disk),
    ("disk_reserve_bytes", "With less room than this, it refuses new work.", |it| Some(it.disk_reserve)),
    ("log_bytes", "The size of its logs.", |it| Some(it.log_bytes)),
    ("replica_threads_silent", "Threads for replicas that did not answer this scrape, whose figures are missing.", |it| Some(it.silent_replica_threads)),
    ("divergences_total", "Times that one of its replicas was found to differ from its leader, which only a bug or bad memory does.", |it| Some(it.divergences)),
    ("lost_values", "Small files and messages of its partitions that are damaged on every store.", |it| Some(it.lost_values)),
    ("clock_skew_seconds", "How far its wall clock is from the cluster's clock, in whole seconds.", |it| Some(it.clock_skew?.as_secs())),
    ("tunnels", "Connections that it passes on, for clients that cannot reach another store.", |it| Some(it.tunnels)),
    ("tunnel_requests_total", "Times that it was asked for one.", |it| Some(it.tunnels_asked_for)),
    ("map_version", "The version of the cluster's map that it has.", |it| Some(it.map.version)),
    ("map_partitions", "The partitions in that map.", |it| Some(it.map.partitions.len() as u64)),
    ("map_partitions_moving", "Those with a replica that is moving.", |it| Some(it.map.partitions.values().filter(|it| it.is_changing()).count() as u64)),
    ("map_partitions_lacking_copies", "Those with fewer replicas than the cluster keeps.", |it| Some(it.map.partitions.values().filter(|partition| it.map.lacks_copies(partition)).count() as u64)),
    ("map_stores", "The stores in that map.", |it| Some(it.map.members().count() as u64)),
];

#[rustfmt::skip]
const OF_REPLICA: [Metric<ReplicaReadings<Work>>; 6] = [
    ("replica_leader", "1 if this store leads the partition.", |it| (it.status.role == ReplicaRole::Leader).into()),
    ("replica_recovering", "1 if the replica may not vote yet.", |it| (it.status.role == ReplicaRole::Recovering).into()),
    ("replica_term", "Its Raft term, which each election raises.", |it| it.status.term as f64),
    ("replica_applied_entries_total", "The entries that it has applied.", |it| it.status.applied as f64),
    ("replica_lag_entries", "Those that it knows to be committed, and has not applied.", |it| it.status.committed.saturating_sub(it.status.applied) as f64),
    ("replica_lag_seconds", "The age of the last entry that it applied. Up to 2 is usual for a busy follower.", |it| it.behind.as_secs_f64()),
];

#[rustfmt::skip]
const OF_LEADER: [Metric<LeaderReadings<Work>>; 21] = [
    ("tasks_submitted_total", "Tasks that have been saved.", |it| it.tables.all_time.tasks as f64),
    ("tasks_done_total", "Tasks whose result has been recorded.", |it| it.tables.all_time.done as f64),
    ("task_reruns_total", "Attempts beyond each task's first.", |it| it.tables.all_time.reruns as f64),
    ("messages_total", "Messages that tasks have sent.", |it| it.tables.all_time.messages as f64),
    ("file_bytes_total", "Bytes that tasks have written.", |it| it.tables.all_time.file_bytes as f64),
    ("tasks_ready", "Tasks that are queued for slots.", |it| it.tables.ready as f64),
    ("tasks_running", "Tasks that have a lease.", |it| it.tables.running as f64),
    ("tasks_failed", "Tasks whose last attempt failed, until their job is retried or removed.", |it| it.tables.failed as f64),
    ("workers", "Workers that take tasks from the partition.", |it| it.tables.workers as f64),
    ("slots", "Their slots.", |it| it.tables.slots as f64),
    ("slots_busy", "The slots that its tasks occupy.", |it| it.tables.busy_slots as f64),
    ("volumes", "The volumes of large files that the partition owns.", |it| it.tables.protection.volumes as f64),
    ("volume_bytes", "The size of their blocks, without the copies.", |it| it.tables.protection.live_bytes as f64),
    ("volumes_unsettled", "Those that lack a copy, or are moving.", |it| it.tables.protection.at_risk() as f64),
    ("volumes_lost", "Those with a block that no holder has.", |it| it.tables.protection.with_lost_blocks as f64),
    ("holders_down", "On partition 0: the holders that are silent or dead.", |it| it.tables.holders_down as f64),
    ("submitters_lost", "On partition 0: the jobs that wait for a submitter which has died.", |it| it.tables.submitters_lost as f64),
    ("outbox_batches", "Batches for other partitions that are not known to have arrived.", |it| it.outbox_batches as f64),
    ("outbox_bytes", "Their size.", |it| it.outbox_bytes as f64),
    ("outbox_oldest_seconds", "The age of the oldest of them.", |it| it.outbox_age.as_secs_f64()),
    ("invariants_broken_total", "Times that a procedure found an invariant broken, which only a bug does.", |it| it.broken_invariants as f64),
];

pub fn report(readings: &Readings<Work>) -> String {
    let mut text = Text::default();
    for (name, help, read) in OF_STORE {
        text.family(name, help, read(readings).map(|value| (String::new(), value)));
    }
    let label = |replica: &ReplicaReadings<Work>| format!("{{partition=\"{}\"}}", replica.status.partition);
    for (name, help, read) in OF_REPLICA {
        text.family(name, help, readings.replicas.iter().map(|replica| (label(replica), read(replica))));
    }
    let led =
        || readings.replicas.iter().filter_map(|replica| Some((label(replica), replica.leader.as_ref()?)));
    for (name, help, read) in OF_LEADER {
        text.family(name, help, led().map(|(label, leader)| (label, read(leader))));
    }
    text.histograms(
        "task_wait_seconds",
        "From a task's last prerequisite to its lease.",
        led().map(|(label, leader)| (label, &leader.tables.all_time.waits)),
    );
    let whole = |histogram| [(String::new(), histogram)];
    text.histograms(
        "commit_seconds",
        "From logging an entry as its leader to applying it.",
        whole(&readings.commits),
    );
    text.histograms("fsync_seconds", "Writing and syncing one batch of entries.", whole(&readings.syncs));
    text.0
}

#[derive(Default)]
struct Text(String);

impl Text {
    fn family(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (String, impl Display)>) {
        self.heading(name, help, if name.ends_with("_total") { "counter" } else { "gauge" });
        samples
            .into_iter()
            .for_each(|(labels, value)| self.line(format_args!("tablestack_{name}{labels} {value}")));
    }

    /// Each duration counts as the upper end of its own bucket, which is at most a sixteenth or 128 µs more.
    fn histograms<'a>(
        &mut self,
        name: &str,
        help: &str,
        all: impl IntoIterator<Item = (String, &'a Histogram)>,
    ) {
        self.heading(name, help, "histogram");
        for (labels, histogram) in all {
            let others = labels.strip_suffix('}').map_or("{".into(), |open| format!("{open},"));
            let up_to =
                |bound| histogram.buckets().filter(|&(upper, _)| upper <= bound).map(|it| it.1).sum::<u64>();
            for bound in BOUNDS_MICROS.map(Duration::from_micros) {
                self.line(format_args!(
                    "tablestack_{name}_bucket{others}le=\"{}\"}} {}",
                    bound.as_secs_f64(),
                    up_to(bound)
                ));
            }
            let count = up_to(Duration::MAX);
            let sum =
                histogram.buckets().fold(0.0, |sum, (upper, count)| sum + upper.as_secs_f64() * count as f64);
            self.line(format_args!("tablestack_{name}_bucket{others}le=\"+Inf\"}} {count}"));
            self.line(format_args!("tablestack_{name}_sum{labels} {sum}"));
            self.line(format_args!("tablestack_{name}_count{labels} {count}"));
        }
    }

    fn heading(&mut self, name: &str, help: &str, kind: &str) {
        self.line(format_args!("# HELP tablestack_{name} {help}\n# TYPE tablestack_{name} {kind}"));
    }

    fn line(&mut self, line: impl Display) {
        let _ = writeln!(self.0, "{line}");
    }
}
