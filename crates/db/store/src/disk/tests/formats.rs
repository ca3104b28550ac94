//! Folders that the release of the oldest format has marked as its own, and that still hold older data.

use super::folder::map;
use crate::StoreError;
use crate::disk::log::Log;
use crate::disk::{Checkpoints, Folder, Layout, atomic_file};
use crate::error::Result;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use tablestack_engine::{Header, System};
use tablestack_replica::{Entry, LogState, Mark, Write};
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

/// The state of a log that holds entries 1 and 2, of term 0. Its encoding ends with the last index and the later terms.
fn state_of_two_entries() -> LogState {
    let mut bytes = codec::encode(&LogState::default()).to_vec();
    *bytes.last_chunk_mut().unwrap() = [2, 0];
    let state: LogState = codec::decode(&bytes).unwrap();
    assert_eq!(state.range(), 1..3);
    state
}

#[test]
fn an_entry_that_is_older_than_its_folder_keeps_the_folder_untouched() {
    only_the_older_is_refused(|folder, format| {
        let envelope = codec::encode(&(None::<()>, format, None::<()>, codec::encode(&Header::default())));
        let entry = |(index, body)| Entry { index, term: 0, body, blobs: Default::default() };
        let entries = [(1, Default::default()), (2, envelope)].map(entry).into();
        let write =
            Write { number: 0, partition: PARTITION, clear: false, entries, state: state_of_two_entries() };
        Log::open(folder.log(0)).unwrap().append(&[write], |_| unreachable!()).unwrap();
        // Opening the log in earnest would cut off this torn tail.
        let newest = super::files(&folder.log(0), ".raftlog").pop().unwrap();
        fs::write(&newest, [fs::read(&newest).unwrap(), vec![1; 7]].concat()).unwrap();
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
