//! How much memory and disk there is, and what time it is.

use std::fs;
use std::path::Path;
use std::time::SystemTime;
use tablestack_wire::Time;

pub fn wall_clock() -> Time {
    Time(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}

pub fn resident_memory() -> Option<u64> {
    let pages: u64 = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

pub fn free_disk(folder: &Path) -> Option<u64> {
    rustix::fs::statvfs(folder).ok().map(|disk| disk.f_bavail * disk.f_frsize)
}

pub fn disk_size(folder: &Path) -> Option<u64> {
    rustix::fs::statvfs(folder).ok().map(|disk| disk.f_blocks.saturating_mul(disk.f_frsize))
}

/// The memory of this machine, or the limit of this process's container or systemd unit if that is less.
pub fn machine_memory() -> u64 {
    let system = rustix::system::sysinfo();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = lowest_limit(Path::new("/sys/fs/cgroup"), &groups).unwrap_or(u64::MAX);
    limit.min(system.totalram * u64::from(system.mem_unit))
}

/// A control group is bound by its own limit and by each ancestor's. `groups` is the text of `/proc/self/cgroup`.
fn lowest_limit(root: &Path, groups: &str) -> Option<u64> {
    let limits = groups.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => (root.into(), "memory.max"),
            "memory" => (root.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        let limit = |group| fs::read_to_string(root.join(group).join(file)).ok()?.trim().parse().ok();
        Path::new(group).ancestors().filter_map(limit).min()
    });
    limits.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_of_a_unit_its_slice_or_its_container_counts() {
        let (root, unit) = (tempfile::tempdir().unwrap(), "0::/system.slice/store.service\n");
        for (groups, file, limit, expected) in [
            (unit, "system.slice/memory.max", "max\n", None),
            (unit, "system.slice/store.service/memory.max", "300\n", Some(300)),
            (unit, "system.slice/memory.max", "200\n", Some(200)),
            ("0::/\n", "memory.max", "500\n", Some(500)),
            ("5:cpu:/\n4:memory:/old\n", "memory/old/memory.limit_in_bytes", "600\n", Some(600)),
        ] {
            let path = root.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, limit)).unwrap();
            assert_eq!(lowest_limit(root.path(), groups), expected, "{file}");
        }
    }
}
