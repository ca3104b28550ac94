//! A data folder with every kind of file, as real replicas wrote it, and what they wrote.

use super::harm::{self, Files};
use crate::asks::{Client, STORE};
use crate::choices::Choices;
use crate::invent::{Style, WORK_PARTITIONS};
use crate::lone::Lone;
use crate::procedures::Call;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use tablestack_kernel::OS;
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::{NewContent, TouchUploads};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::{PartitionId, codec};
use tablestack_replica::{Config, ConnectionId, Effect, Entry, Mark, Start};
use tablestack_store::disk::{Folder, Layout, Log, ReplicaThreadDisk, StoreDisk};

const WORK: PartitionId = PartitionId(1);
/// It shares the log, and never takes a checkpoint.
const OTHER: PartitionId = PartitionId(2);
/// Enough for a checkpoint of many pages.
const NAMES: usize = 1_000;
/// The blobs of the first go into the log, and those of the second only onto the blob log.
const SMALL: usize = 1_000;
const LARGE: usize = 40_000;

/// What happens to the log between two of the three rounds of calls.
pub type Interlude = fn(&Log);

pub struct Written {
    pub files: Files,
    pub histories: BTreeMap<PartitionId, History>,
}

#[derive(Default)]
pub struct History {
    /// From the first on.
    pub entries: Vec<Entry>,
    /// Which of them the log held after each write.
    pub ranges: Vec<Range<u64>>,
    /// With the fingerprint of its database.
    pub checkpoint: Option<(Mark, [u8; 32])>,
}

pub struct Started {
    pub disk: ReplicaThreadDisk,
    pub starts: Vec<(PartitionId, Start)>,
    folder: Folder,
}

/// Other stores have replicas, so that this one may set aside what is damaged.
fn map() -> ClusterMap {
    ClusterMap::bootstrap(vec![Store::new(STORE, "nowhere", ""); 3], 3, WORK_PARTITIONS, 1)
}

/// Opens a data folder as a store does.
pub fn start(path: &Path) -> Started {
    let (folder, layout) = (Folder::lock(path).unwrap(), Layout { replica_threads: vec![vec![WORK, OTHER]] });
    assert_eq!(folder.claim(OS.name(), "cluster", STORE, layout.clone(), true).unwrap(), layout);
    match folder.read_map(&map(), STORE) {
        Ok(kept) => assert!(kept.is_none_or(|kept| kept == map()), "the map has changed"),
        Err(error) => assert!(error.is_damage(), "{error}"),
    }
    let store = StoreDisk::open(&folder, &layout, &map()).unwrap();
    let (disk, starts) =
        ReplicaThreadDisk::recover(&OS, &folder, &store, &layout.replica_threads[0], &map()).unwrap();
    Started { disk, starts, folder }
}

impl Written {
    pub fn new(interludes: [Interlude; 2]) -> Written {
        let path = tempfile::tempdir().unwrap();
        let histories = write(start(path.path()), interludes);
        Written { files: harm::load(path.path()), histories }
    }
}

fn write(
    Started { disk, folder, .. }: Started,
    interludes: [Interlude; 2],
) -> BTreeMap<PartitionId, History> {
    folder.write_map(&map(), STORE).unwrap();
    let mut histories = BTreeMap::from([(WORK, History::default()), (OTHER, History::default())]);
    let mut save = |effect: &Effect| save(effect, &disk, &mut histories);
    let (mut store, mut client) =
        (Lone::new(Config::default()), Client::new(Style::new(&mut Choices::new(&[]))));
    store.run(20, &mut save);
    for (round, size) in [SMALL, LARGE, SMALL].into_iter().enumerate() {
        if round > 0 {
            interludes[round - 1](&disk.log);
        }
        let bytes = vec![0xa0 + round as u8; size];
        for (partition, call) in calls(round, &bytes) {
            let ask = client.ask(partition, call, bytes.clone().into(), store.replica_thread.time());
            store.ask(ConnectionId(0), ask);
        }
        store.run(3, &mut save);
        if round == 0 {
            store.replica_thread.hasten_checkpoint(WORK);
            store.run(2, &mut save);
        }
    }
    assert!(histories[&WORK].checkpoint.is_some());
    histories
}

fn calls(round: usize, bytes: &[u8]) -> [(PartitionId, Call); 2] {
    let checksum = codec::checksum(bytes);
    let content = NewContent::InBlob { offset: 0, len: bytes.len() as u32, checksum };
    let write = |name| FileOp::Write {
        path: format!("/{round}/{name}").parse().unwrap(),
        content: content.clone(),
        replace: false,
    };
    let ops = (0..if round == 0 { NAMES } else { 1 }).map(write).collect();
    // The log keeps the blob of any call.
    [(WORK, Transact { ops }.into()), (OTHER, TouchUploads { uploads: Vec::new() }.into())]
}

fn save(effect: &Effect, disk: &ReplicaThreadDisk, histories: &mut BTreeMap<PartitionId, History>) {
    match effect {
        Effect::Write(write) if let Some(history) = histories.get_mut(&write.partition) => {
            disk.store.append(std::slice::from_ref(write)).unwrap();
            history.entries.extend_from_slice(&write.entries);
            history.ranges.push(write.state.range());
        }
        Effect::Checkpoint(it) if let Some(history) = histories.get_mut(&it.mark.partition) => {
            disk.partitions[&it.mark.partition].checkpoints.lock().write(&it.mark, &*it.database).unwrap();
            history.checkpoint = Some((it.mark.clone(), it.database.fingerprint()));
        }
        _ => {}
    }
}
