//! Watches memory and disk, so that a store refuses new work before it runs out of either.

use crate::Settings;
use crate::node::Node;
use crate::shard::Input;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::cluster::Resource;
use tablestack_replica::Shortage;

const INTERVAL: Duration = Duration::from_millis(250);
/// A shortage is severe once the memory limit is exceeded by this share of itself, or this share of the
/// disk's reserve is used up. What remains is for the tasks that are running, and for deleting.
const SEVERE_MEMORY: f64 = 0.125;
const SEVERE_DISK: f64 = 0.5;
/// A shortage lasts until there is this much more room than when it began, so that it does not flap.
const MARGIN: f64 = 1.0 / 32.0;
/// The least that the allocator gives back. Its own choice is a huge page, few of which ever fall empty.
const PURGE_KIB: i64 = 64;
/// How long it keeps what is free. Buffers and frozen pages come and go all the time, and taking their
/// memory from the system each time costs some percent of a store's time.
const PURGE_DELAY_MS: i64 = 4_000;

pub async fn watch(node: Arc<Node>) {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, PURGE_KIB);
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    let mut before = None;
    loop {
        let now = shortage(&node.settings, before);
        if now != before {
            match now {
                Some(now @ Shortage { severe: true, .. }) => tracing::warn!("starting no tasks: {now}"),
                Some(now) => tracing::warn!("refusing new work: {now}"),
                None => tracing::info!("taking new work again"),
            }
            node.inboxes().for_each(|inbox| inbox.push(Input::Shortage(now)));
            *node.short_of.lock() = now.map(|shortage| shortage.of);
            before = now;
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

fn shortage(settings: &Settings, before: Option<Shortage>) -> Option<Shortage> {
    let Settings { node, memory_limit, disk_reserve, .. } = *settings;
    let judge = |of, excess: f64, severe_excess: f64| {
        let was = |severe| before.is_some_and(|before| before.of == of && before.severe >= severe);
        let beyond = |line: f64, severe| excess > line - if was(severe) { MARGIN } else { 0.0 };
        beyond(0.0, false).then(|| Shortage { severe: beyond(severe_excess, true), of, node })
    };
    let memory = resident_memory().map(|used| used as f64 / memory_limit as f64 - 1.0);
    let disk = free_disk(&settings.data).map(|free| 1.0 - free as f64 / disk_reserve as f64);
    let memory = memory.and_then(|excess| judge(Resource::Memory, excess, SEVERE_MEMORY));
    memory.max(disk.and_then(|excess| judge(Resource::Disk, excess, SEVERE_DISK)))
}

pub fn resident_memory() -> Option<u64> {
    let pages: u64 = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

pub fn free_disk(folder: &Path) -> Option<u64> {
    rustix::fs::statvfs(folder).ok().map(|disk| disk.f_bavail * disk.f_frsize)
}

/// The memory of this machine, or of this container if that is less.
pub fn machine_memory() -> u64 {
    let system = rustix::system::sysinfo();
    let container = fs::read_to_string("/sys/fs/cgroup/memory.max").ok();
    let container = container.and_then(|text| text.trim().parse().ok()).unwrap_or(u64::MAX);
    container.min(system.totalram * u64::from(system.mem_unit))
}
