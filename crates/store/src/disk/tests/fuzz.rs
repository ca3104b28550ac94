//! Whatever has happened to the files, a start gives back what was written, or less, and nothing else.
//! `PROPTEST_CASES` makes this run for longer.

use super::checkpoints::{first_checkpoint, open};
use super::files;
use super::recovery::{BULK, Disk, LARGE, SMALL};
use crate::disk::{ShardDisk, explain_panic};
use proptest::prelude::*;
use proptest::sample::Index;
use std::fs;
use std::panic::{self, AssertUnwindSafe};
use std::path::PathBuf;
use std::sync::Once;
use tablestack_protocol::NodeId;
use tablestack_replica::{LogRead, Start};

#[derive(Clone, Debug)]
enum Harm {
    Overwrite(Vec<u8>),
    Truncate,
    /// A write that went to the wrong place.
    Misplace(Index),
    Delete,
}

fn harms() -> impl Strategy<Value = Vec<(Index, Index, bool, Harm)>> {
    let harm = prop_oneof![
        3 => prop::collection::vec(any::<u8>(), 1..9).prop_map(Harm::Overwrite),
        1 => (1..5000usize).prop_map(|len| Harm::Overwrite(vec![0; len])),
        1 => Just(Harm::Truncate),
        1 => any::<Index>().prop_map(Harm::Misplace),
        1 => Just(Harm::Delete),
    ];
    prop::collection::vec((any::<Index>(), any::<Index>(), any::<bool>(), harm), 1..3)
}

fn apply(paths: &[PathBuf], (file, at, in_header, harm): (Index, Index, bool, Harm)) {
    let path = file.get(paths);
    let mut bytes = fs::read(path).unwrap_or_default();
    // The zeros of preallocation hold nothing.
    let Some(used) = bytes.iter().rposition(|&byte| byte != 0).map(|last| last + 1) else { return };
    let start = at.index(if in_header { used.min(64) } else { used });
    let new = match harm {
        Harm::Overwrite(new) => new,
        Harm::Misplace(from) => bytes[from.index(used)..].iter().take(4096).copied().collect(),
        Harm::Truncate => return fs::write(path, &bytes[..start]).unwrap(),
        Harm::Delete => return fs::remove_file(path).unwrap(),
    };
    bytes[start..].iter_mut().zip(new).for_each(|(byte, new)| *byte = new);
    fs::write(path, bytes).unwrap();
}

fn recover_even_if_it_takes_two_starts(disk: &Disk) -> (ShardDisk, Start) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            report(panic);
            explain_panic(panic);
        }));
    });
    panic::catch_unwind(AssertUnwindSafe(|| disk.recover(3))).unwrap_or_else(|_| disk.recover(3)).unwrap()
}

#[test]
fn a_log_with_a_hole_is_set_aside() {
    let disk = Disk::in_files(&[SMALL, SMALL, SMALL], 3);
    let middle = fs::File::options().write(true).open(&files(&disk.folder.log(0), ".raftlog")[1]).unwrap();
    let header_bytes = 69;
    middle.set_len(header_bytes).unwrap();
    assert!(matches!(recover_even_if_it_takes_two_starts(&disk).1, Start::Restart { log: None, .. }));
}

fn briefly() -> ProptestConfig {
    let usual = ProptestConfig::default();
    ProptestConfig { cases: usual.cases / 8, failure_persistence: None, max_shrink_iters: 20, ..usual }
}

proptest! {
    #![proptest_config(briefly())]

    #[test]
    fn a_log_comes_back_as_it_was_or_shorter(log_files in 1..=3usize, harms in harms()) {
        let disk = Disk::in_files(&[SMALL, LARGE, SMALL], log_files);
        let paths = [files(&disk.folder.log(0), ".raftlog"), files(&disk.folder.tape(BULK), ".segment")].concat();
        harms.into_iter().for_each(|harm| apply(&paths, harm));
        let (recovered, start) = recover_even_if_it_takes_two_starts(&disk);
        let Start::Restart { log, .. } = start else { panic!("it founds again") };
        let range = log.unwrap_or_default().range();
        if !range.is_empty() {
            let read = LogRead { partition: BULK, range, max_bytes: 1 << 30, follower: Some(NodeId(2)) };
            let entries = recovered.read_log(&read, |_| panic!("attachments have changed")).unwrap();
            prop_assert!(disk.entries.starts_with(&entries));
        }
    }

    #[test]
    fn a_checkpoint_comes_back_whole_or_not_at_all(harms in harms()) {
        let folder = tempfile::tempdir().unwrap();
        let (_, table) = first_checkpoint(folder.path());
        let paths = files(folder.path(), "");
        harms.into_iter().for_each(|harm| apply(&paths, harm));
        match open(folder.path()) {
            Ok((_, loaded)) => prop_assert!(loaded.is_none_or(|(_, loaded)| loaded.iter().eq(table.iter()))),
            Err(error) => prop_assert!(error.is_damage(), "{error}"),
        }
    }
}
