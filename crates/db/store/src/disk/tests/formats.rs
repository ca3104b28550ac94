//! Folders that the release of the oldest format has marked as its own, and that still hold older data.

use super::folder::map;
use super::old_logs::write_old_log;
use super::recovery::holding;
use crate::StoreError;
use crate::disk::log::Log;
use crate::disk::{Checkpoints, Folder, Layout, atomic_file};
use crate::error::Result;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use tablestack_engine::{Header, System};
use tablestack_replica::{Entry, Mark, Write};
use tablestack_wire::{Format, NodeId, PartitionId, codec};

const TOO_OLD: Format = Format(Format::OLDEST.0 - 1);
const PARTITION: PartitionId = PartitionId(1);

fn claim(folder: &Folder) -> Result<Layout> {
    folder.claim("bank", "ours", NodeId(1), Layout::new(&map(3, 1), 1), true)
}

fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(names) => names.flat_map(|name| contents(&name.unwrap().path())).collect(),
        Err(_) => [(path.into(), fs::read(path).unwrap())].into(),
    }
}

/// `write` adds data of the given format to a folder of the oldest format.
fn only_the_older_is_refused(write: impl Fn(&Folder, Format)) {
    for format in [Format::OLDEST, TOO_OLD] {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::lock(path.path()).unwrap();
        Format::OLDEST.during(|| claim(&folder).map(|_| write(&folder, format))).unwrap();
        let before = contents(path.path());
        match claim(&folder) {
            Ok(_) => assert_eq!(format, Format::OLDEST),
            Err(error) => {
                assert!(matches!(error, StoreError::OtherFormat { .. }) && format == TOO_OLD, "{error}");
                assert!(error.to_string().contains("4637c3a"));
                assert!(contents(path.path()) == before);
            }
        }
    }
}

#[test]
fn an_entry_that_is_older_than_its_folder_keeps_the_folder_untouched() {
    let envelope =
        |format| codec::encode(&(None::<()>, format, None::<()>, codec::encode(&Header::default())));
    only_the_older_is_refused(|folder, format| {
        write_old_log(&folder.old_log(0), PARTITION, &[&[], &envelope(format)]);
        // Opening the log in earnest would cut off this torn tail.
        let newest = super::files(&folder.old_log(0), ".raftlog").pop().unwrap();
        fs::write(&newest, [fs::read(&newest).unwrap(), vec![1; 7]].concat()).unwrap();
    });
    only_the_older_is_refused(|folder, format| {
        let entries = vec![Entry { index: 1, term: 0, body: envelope(format), blobs: Default::default() }];
        let write = Write { number: 0, partition: PARTITION, clear: false, entries, state: holding(0, 1) };
        Log::open(folder.log()).unwrap().append(&[write], |_| unreachable!()).unwrap();
    });
}

#[test]
fn a_checkpoint_whose_last_entry_is_older_than_its_pages_keeps_the_folder_untouched() {
    only_the_older_is_refused(|folder, format| {
        let mark = Mark { partition: PARTITION, index: 1, term: 1, blob_log: Default::default() };
        let (mut checkpoints, _) =
            Checkpoints::open(folder.checkpoints(PARTITION), System::default()).unwrap();
        checkpoints.write(&mark, &format.during(System::default)).unwrap();
    });
}

/// No upgrade writes the map again, so refusing it would refuse the folder for ever.
#[test]
fn a_map_that_is_older_than_its_folder_is_read() {
    let path = tempfile::tempdir().unwrap();
    let (folder, map) = (Folder::lock(path.path()).unwrap(), map(3, 1));
    Format::OLDEST.during(|| claim(&folder)).unwrap();
    Format(8).during(|| atomic_file::write(&path.path().join("map"), &map)).unwrap();
    claim(&folder).unwrap();
    assert_eq!(folder.read_map(&map, NodeId(1)).unwrap(), Some(map));
}
