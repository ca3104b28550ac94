//! Watches memory and disk, so that a store refuses new work before it runs out of either.

use crate::Settings;
use crate::node::Node;
use crate::shard::Input;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(250);

pub async fn watch(node: Arc<Node>) {
    let mut was_full = false;
    loop {
        let reason = shortage(&node.settings, was_full);
        if reason.is_some() != was_full {
            was_full = reason.is_some();
            match &reason {
                Some(reason) => tracing::warn!("refusing new work: {reason}"),
                None => tracing::info!("taking new work again"),
            }
            node.inboxes().for_each(|inbox| inbox.push(Input::Full(reason.clone())));
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

/// A store that is full stays so until there is a little room, so that it does not flap.
fn shortage(settings: &Settings, was_full: bool) -> Option<String> {
    let margin = |limit: u64| if was_full { limit / 32 } else { 0 };
    let Settings { node, memory_limit, disk_reserve, .. } = *settings;
    let advice = "remove jobs or files that are no longer needed";
    if resident_memory().is_some_and(|used| used > memory_limit - margin(memory_limit)) {
        return Some(format!("store {node} is at its memory limit of {} MiB; {advice}", memory_limit >> 20));
    }
    if free_disk(&settings.data).is_some_and(|free| free < disk_reserve.saturating_add(margin(disk_reserve)))
    {
        return Some(format!("store {node} has less than {} MiB of free disk; {advice}", disk_reserve >> 20));
    }
    None
}

fn resident_memory() -> Option<u64> {
    let pages: u64 = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

fn free_disk(folder: &Path) -> Option<u64> {
    rustix::fs::statvfs(folder).ok().map(|disk| disk.f_bavail * disk.f_frsize)
}

/// The memory of this machine, or of this container if that is less.
pub fn machine_memory() -> u64 {
    let system = rustix::system::sysinfo();
    let container = fs::read_to_string("/sys/fs/cgroup/memory.max").ok();
    let container = container.and_then(|text| text.trim().parse().ok()).unwrap_or(u64::MAX);
    container.min(system.totalram * u64::from(system.mem_unit))
}
