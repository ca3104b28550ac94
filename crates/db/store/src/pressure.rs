//! Watches memory and disk, so that a store evicts rows, and in the end refuses new work, before it runs out of either.

use crate::Settings;
use crate::disk::{ReplicaThreadDisk, Saved};
use crate::machine::{disk_size, free_disk, resident_memory};
use crate::node::{Input, Node};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_engine::Room;
use tablestack_replica::Shortage;
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::Resource;
use tablestack_wire::limits::MIN_ROOM_BYTES;

/// A store that runs its logs after a start can take a gigabyte in a second.
const INTERVAL: Duration = Duration::from_millis(50);
/// A shortage is severe once the memory limit is exceeded by this share of itself, or this share of the
/// disk's reserve is used up. What remains is for the work that is under way, and for deleting.
const SEVERE_MEMORY: f64 = 0.125;
const SEVERE_DISK: f64 = 0.5;
/// The reserve divided by this is [untouchable](untouchable_disk), or [`MOST_UNTOUCHABLE_BYTES`] if that is less.
const UNTOUCHABLE_DIVISOR: u64 = 4;
const MOST_UNTOUCHABLE_BYTES: u64 = 256 << 20;
/// The memory limit divided by this is the room that each large transaction is [assured](Room::assured) of.
const ASSURED_DIVISOR: u64 = 8;
/// A checkpoint is small if it has no more than this share of the memory limit.
const SMALL_CHECKPOINT: f64 = 0.125;
/// A shortage lasts until there is this much more room than when it began, so that it does not flap.
const MARGIN: f64 = 1.0 / 32.0;
/// A disk that has had its reserve for this long needs no margin. Nothing may ever free more of it.
const DISK_MARGIN_LASTS: Duration = Duration::from_secs(5);
/// The least that the allocator gives back. Its own choice is a huge page, few of which ever fall empty.
const PURGE_KIB: i64 = 64;
/// How long the allocator keeps free memory. Buffers and frozen pages come and go all the time, and taking their memory
/// from the system each time costs some percent of a store's time.
const PURGE_DELAY_MS: i64 = 4_000;
/// How often the allocator is made to give back all free memory, in a shortage of it.
const PURGE_INTERVAL: Duration = Duration::from_millis(500);
/// The disk that is left is told in such steps.
const DISK_STEP: u64 = 16 << 20;
/// Rows are first evicted after 1,024 s without use, and so many halvings bring that to zero.
const EVICTION_STEPS: u64 = 11;

pub async fn watch(node: Arc<Node>) {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, PURGE_KIB);
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    let (mut before, mut room_before, mut purged_at) = (Vec::new(), None, Instant::now());
    let (mut declined_before, mut unused_for_before) = (BTreeSet::new(), Duration::MAX);
    let mut lacked_disk_at = Instant::now();
    loop {
        let disk_bytes = disk_size(&node.settings.data);
        *node.disk_bytes.lock() = disk_bytes.map(|size| size.saturating_sub(node.settings.disk_reserve));
        node.holding.holder.set_reserve(holders_reserve(&node));
        let spare_disk = spare_disk(&node);
        if spare_disk.is_some_and(|spare| spare < node.settings.disk_reserve) {
            lacked_disk_at = Instant::now();
        }
        let mut lingering = Vec::<Shortage>::clone(&before);
        lingering.retain(|it| !it.is_of_disk() || lacked_disk_at.elapsed() < DISK_MARGIN_LASTS);
        let shortages = shortages(&node.settings, reserve(&node), spare_disk, &lingering);
        let now = shortages.iter().copied().max();
        if shortages != before {
            match now {
                Some(now @ Shortage { severe: true, .. }) => tracing::warn!("starting no work: {now}"),
                Some(now) => tracing::warn!("refusing new work: {now}"),
                None => tracing::info!("taking new work again"),
            }
            node.inboxes().for_each(|inbox| inbox.push(Input::Shortage(shortages.clone())));
            *node.short_of.lock() = now.map(|shortage| shortage.of);
            before = shortages;
        }
        let unused_for = evict_after(resident_memory().unwrap_or(0), node.settings.evict_above);
        if std::mem::replace(&mut unused_for_before, unused_for) != unused_for {
            node.inboxes().for_each(|inbox| inbox.push(Input::EvictAfter(unused_for)));
        }
        if before.iter().any(|it| !it.is_of_disk()) && purged_at.elapsed() >= PURGE_INTERVAL {
            // Packing frees much, and new work is refused until the system has it back.
            tokio::task::spawn_blocking(|| mimalloc::collect(true));
            purged_at = Instant::now();
        }
        let room = room(&node.settings, now, spare_disk);
        if room_before.replace(room) != Some(room) {
            node.inboxes().for_each(|inbox| inbox.push(Input::Room(room)));
        }
        let declined = declined(&node, now);
        if declined != declined_before {
            node.inbox_of(PartitionId::MAP).push(Input::Declined(declined.clone()));
            declined_before = declined;
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

/// How long rows may go unused before they are evicted. The time halves in steps as the memory `used` passes
/// `evict_above`, and is zero at half as much again. So the memory settles where as much is evicted as is added.
fn evict_after(used: u64, evict_above: u64) -> Duration {
    let Some(excess) = used.checked_sub(evict_above) else { return Duration::MAX };
    let halvings = (2 * EVICTION_STEPS * excess / evict_above.max(1)).min(EVICTION_STEPS);
    Duration::from_secs((1 << (EVICTION_STEPS - 1)) >> halvings)
}

/// A large transaction may stage half of the memory that is left before a shortage is severe, since its commit needs as
/// much again. All partitions draw on the same memory, so the more they stage, the less each may.
fn room(settings: &Settings, shortage: Option<Shortage>, spare_disk: Option<u64>) -> Room {
    let left = match shortage {
        Some(Shortage { severe: true, .. }) => 0,
        _ => {
            let ceiling = settings.memory_limit as f64 * (1.0 + SEVERE_MEMORY);
            (ceiling as u64).saturating_sub(resident_memory().unwrap_or(0))
        }
    };
    // In whole steps, so that a store at rest has no news.
    let step = MIN_ROOM_BYTES as u64;
    Room {
        now: (left / 2 / step).max(1) * step,
        assured: settings.memory_limit / ASSURED_DIVISOR,
        disk_is_short: shortage.is_some_and(Shortage::is_of_disk),
        disk_left: spare_disk
            .map(|spare| spare.saturating_sub(settings.disk_reserve) / DISK_STEP * DISK_STEP),
    }
}

/// The memory to keep free for receiving a checkpoint, whose unbundled pages a replica holds beside its old tables.
/// There is room above the limit for a few of those, so this is zero unless a store has huge rows and few partitions.
pub fn reserve(node: &Node) -> u64 {
    let largest = largest_of_each_thread(node, |saved| saved.unbundled_bytes).max().unwrap_or(0);
    largest.saturating_sub((node.settings.memory_limit as f64 * SMALL_CHECKPOINT) as u64)
}

/// The free disk, less what checkpoints may need. Each replica thread writes one at a time, beside the old one. After a
/// deletion that can be all of its pages, and nothing is given back until it is done.
pub fn spare_disk(node: &Node) -> Option<u64> {
    Some(free_disk(&node.settings.data)?.saturating_sub(largest_checkpoints(node).sum()))
}

/// What the store's holder leaves free. It stops a little before the store would be short of disk, so that work without
/// large files goes on.
fn holders_reserve(node: &Node) -> u64 {
    let reserve = node.settings.disk_reserve;
    reserve.saturating_add(reserve / 4).saturating_add(largest_checkpoints(node).sum())
}

/// What a voter leaves free when it fetches what it lacks. It may use the rest of the reserve.
pub fn untouchable_disk(settings: &Settings) -> u64 {
    MOST_UNTOUCHABLE_BYTES.min(settings.disk_reserve / UNTOUCHABLE_DIVISOR)
}

/// The size of each replica thread's largest checkpoint.
fn largest_checkpoints(node: &Node) -> impl Iterator<Item = u64> {
    largest_of_each_thread(node, |saved| saved.bytes)
}

fn largest_of_each_thread(node: &Node, size: fn(&Saved) -> u64) -> impl Iterator<Item = u64> {
    let largest =
        move |disk: &ReplicaThreadDisk| disk.partitions.values().map(|files| size(&files.saved.lock())).max();
    node.replica_threads.iter().filter_map(|port| port.disk.get()).filter_map(largest)
}

/// The partitions of which this store has no room for a new replica.
fn declined(node: &Node, shortage: Option<Shortage>) -> BTreeSet<PartitionId> {
    let (map, here) = (node.maps.kept(), node.settings.node);
    // A mild shortage of memory often passes within seconds, and is no reason to give up a learner. Giving one up may end
    // a shortage, which its next move would bring back.
    if shortage.is_some_and(|shortage| shortage.severe || shortage.is_of_disk()) {
        map.held_by(here).filter(|&id| !map.is_voter(here, id)).for_each(|id| node.space.decline(id));
    }
    let others = map.partitions.keys().copied().filter(|&id| shortage.is_some() && !map.holds(here, id));
    others.chain(node.space.declined()).collect()
}

fn shortages(
    settings: &Settings,
    reserve: u64,
    spare_disk: Option<u64>,
    before: &[Shortage],
) -> Vec<Shortage> {
    let Settings { node, memory_limit, disk_reserve, .. } = *settings;
    let judge = |of, excess: f64, severe_excess: f64| {
        let was = |severe| before.iter().any(|before| before.of == of && before.severe >= severe);
        let beyond = |line: f64, severe| excess > line - if was(severe) { MARGIN } else { 0.0 };
        beyond(0.0, false).then(|| Shortage { severe: beyond(severe_excess, true), of, node })
    };
    let memory = resident_memory().map(|used| (used + reserve) as f64 / memory_limit as f64 - 1.0);
    let disk = spare_disk.map(|free| 1.0 - free as f64 / disk_reserve as f64);
    let memory = memory.and_then(|excess| judge(Resource::Memory, excess, SEVERE_MEMORY));
    memory.into_iter().chain(disk.and_then(|excess| judge(Resource::Disk, excess, SEVERE_DISK))).collect()
}
