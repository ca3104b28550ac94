//! Whatever has happened to the files of a data folder, a store starts, and within bounds. It finds what
//! was written, or less, and nothing else.

mod harm;
mod written;

use crate::choices::Choices;
use crate::cost::Budget;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_replica::{Entry, LogRead, Start};
use tablestack_store::disk::ReplicaThreadDisk;
use written::{Interlude, Started, Written, start};

const BUDGET: Budget =
    Budget { memory: (64 << 20, 16), time: (Duration::from_secs(1), Duration::from_micros(1)) };
const MOST_HARMS: usize = 4;

/// The same history, with its log in one, two and three files, and in the copies that a purge makes.
static FOLDERS: LazyLock<[Written; 4]> = LazyLock::new(|| {
    let (stay, turn, purge): (Interlude, Interlude, Interlude) =
        (|_| {}, |log| log.begin_new_file().unwrap(), |log| log.move_to_new_files().unwrap());
    [[stay, stay], [turn, stay], [turn, turn], [turn, purge]].map(Written::new)
});

pub fn run(input: &[u8]) {
    let mut steps = Choices::steps(input).take(MOST_HARMS).peekable();
    let written = &FOLDERS[steps.peek_mut().expect("there is always one").below(FOLDERS.len())];
    let mut files = written.files.clone();
    steps.for_each(|mut step| harm::apply(&mut files, &mut step));

    let folder = tempfile::tempdir().unwrap();
    harm::save(&files, folder.path());
    let bytes = files.values().map(Vec::len).sum();
    // The second start finds what the first has made of the damage.
    for _ in 0..2 {
        let started = BUDGET.spend(bytes, "a start", || start(folder.path()));
        check(written, &started, files == written.files);
    }
}

fn check(written: &Written, Started { disk, starts, .. }: &Started, is_intact: bool) {
    for (partition, Start { log, checkpoint }) in starts {
        let history = &written.histories[partition];
        let found = checkpoint.as_ref().map(|it| (it.mark.clone(), it.database.fingerprint()));
        assert!(found == history.checkpoint || (found.is_none() && !is_intact), "a checkpoint has changed");

        let range = log.as_ref().map(|log| log.range());
        let committed = log.as_ref().map_or(0, |log| log.committed());
        // Blobs may have changed only in a committed entry that the start has left to the refill.
        let mend = |entry: &mut Entry| {
            let (unread, index) = disk.partitions[partition].unverified.unread();
            let is_known = entry.extents().iter().all(|extent| unread.contains(&extent.address));
            assert!(!is_intact && is_known && entry.index <= index.min(committed), "blobs have changed");
            entry.blobs = history.entries.iter().find(|it| it.index == entry.index).unwrap().blobs.clone();
        };
        assert!(range.as_ref() == history.ranges.last() || !is_intact, "an intact log has lost entries");
        if let Some(range) = range {
            assert!(history.ranges.contains(&range), "the log never held {range:?}");
            let held = history.entries.iter().filter(|entry| range.contains(&entry.index));
            assert!(held.eq(&read_log(disk, *partition, range.clone(), mend)), "entries have changed");
        }
    }
}

/// What a follower would be sent.
fn read_log(
    disk: &ReplicaThreadDisk,
    partition: PartitionId,
    range: Range<u64>,
    mend: impl Fn(&mut Entry),
) -> Vec<Entry> {
    if range.is_empty() {
        return Vec::new();
    }
    let read = LogRead { partition, range, max_bytes: 1 << 30, follower: Some(NodeId(2)) };
    let mend = |entry: &mut Entry| {
        mend(entry);
        Ok(())
    };
    disk.read_log(&read, mend).unwrap()
}
