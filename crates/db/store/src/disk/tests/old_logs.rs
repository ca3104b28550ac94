//! Format 11's logs. The cluster tests open whole folders that its release wrote.

use super::folder::map;
use super::recovery::holding;
use super::{files, flip_byte};
use crate::StoreError;
use crate::disk::engine_records::{Blobs, Records, STATE_KEY};
use crate::disk::serial::Salt;
use crate::disk::{Folder, Layout, StoreDisk, engine_flaws};
use raft::eraftpb::Entry as Record;
use raft_engine::{Config, Engine, LogBatch};
use std::fs;
use std::path::Path;
use tablestack_wire::{PartitionId, codec};

/// Logs an entry for each body, in a batch of its own.
pub fn write_old_log(folder: &Path, partition: PartitionId, bodies: &[&[u8]]) {
    fs::create_dir_all(folder).unwrap();
    let (salt, group) = (Salt::of_log(folder).unwrap(), partition.0.into());
    let config = Config { dir: folder.to_string_lossy().into(), ..Config::default() };
    let engine = engine_flaws::watch(folder, || Engine::open(config)).unwrap();
    for (index, body) in (1..).zip(bodies) {
        let (mut batch, context) = (LogBatch::default(), codec::encode(&Blobs::Here(&[])));
        let record = Record { index, data: body.to_vec().into(), context, ..Record::default() };
        batch.add_entries::<Records>(group, &[record]).unwrap();
        batch.put(group, STATE_KEY.into(), codec::encode_versioned(&holding(0, index)).into()).unwrap();
        batch.put(1 << 32, b"serial".into(), codec::encode(&salt.serial(index)).into()).unwrap();
        engine.write(&mut batch, true).unwrap();
    }
}

#[test]
fn old_logs_are_copied_and_a_damaged_one_is_kept_for_the_operator() {
    let harms: [fn(&Path, usize); 2] = [flip_byte, |file, _| flip_byte(file, 62)];
    for harm in harms {
        let (path, [whole, damaged]) = (tempfile::tempdir().unwrap(), [0, 1].map(PartitionId));
        let folder = Folder::lock(path.path()).unwrap();
        let bodies: [&[u8]; 4] = [b"first", b"second", b"third", b"fourth"];
        write_old_log(&folder.old_log(0), whole, &bodies);
        write_old_log(&folder.old_log(1), damaged, &bodies);
        let file = files(&folder.old_log(1), ".raftlog").remove(0);
        harm(&file, memchr::memmem::find(&fs::read(&file).unwrap(), b"first").unwrap());

        let layout = Layout { replica_threads: vec![vec![whole], vec![damaged]] };
        let open = |replicas| StoreDisk::open(&folder, &layout, &map(replicas, 1));
        assert!(
            matches!(open(1), Err(StoreError::LastCopy { .. })) && file.exists() && !folder.log().exists()
        );
        for _restart in 0..2 {
            let log = &open(3).unwrap().log;
            assert!(log.read(whole, 1..5, 1 << 20).unwrap().iter().map(|it| &it.entry.body[..]).eq(bodies));
            assert_eq!(log.state(damaged), None);
            assert_eq!(files(&path.path().join("logs"), ""), [folder.log()]);
            assert!(!files(&path.path().join("damaged/logs-1"), ".raftlog").is_empty());
        }
    }
}
