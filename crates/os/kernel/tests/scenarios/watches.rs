//! A watched directory can be deleted until a name is added to it, by whatever way.

use crate::scenario::{Kernel, Scenario, write};
use tablestack_files::Key;
use tablestack_protocol::files::{FileOp, Node, Transact};
use tablestack_protocol::{Inode, Path};

const ALL: [usize; 3] = [1, 2, 3];

fn path(text: &str) -> Path {
    text.parse().unwrap()
}

fn rename(from: &str, to: &str) -> FileOp {
    FileOp::Rename { from: path(from), to: path(to), replace: false }
}

fn stat(name: &str) -> FileOp {
    FileOp::Stat { path: path(name) }
}

fn watch() -> FileOp {
    FileOp::Watch { path: path("/d") }
}

impl Scenario {
    /// It has `/other` and `/d/old`, and every partition has `/d` in its path cache.
    fn with_directory() -> Scenario {
        let mut scenario = Scenario::new(3);
        scenario.run(2, [write("/d/old", false), write("/other", false)]);
        ALL.iter().for_each(|&at| scenario.run(at, [stat("/d/old")]));
        scenario
    }

    fn run(&mut self, at: usize, ops: impl Into<Vec<FileOp>>) {
        let _ = self.call(at, Transact { ops: ops.into() });
        self.settle(&ALL);
        for database in &self.databases {
            assert!(database.os().files.parked.is_empty());
            database.check().unwrap();
        }
    }

    /// The node of `/d`, wherever that is.
    fn directory(&self) -> Option<&Node> {
        let key = Key { directory: Inode::ROOT, name: "d".into() };
        let mut files = self.databases.iter().map(|database| &database.os().files);
        files.find_map(|files| {
            files.names.entries().get(&key).or_else(|| files.names.loans().get(&key)?.held()?.node.as_ref())
        })
    }
}

/// Whether `/d` is deleted if these transactions run during its watch. All partitions must agree on that.
fn is_deleted_after(transactions: &[&[FileOp]]) -> bool {
    let outcomes = [(1, 1), (1, 2), (2, 2), (3, 1), (3, 2), (3, 3)].map(|(remover, other)| {
        let mut scenario = Scenario::with_directory();
        scenario.run(remover, [watch()]);
        let watch = scenario.directory().unwrap().watch().unwrap();
        transactions.iter().for_each(|&ops| scenario.run(other, ops));
        scenario.run(remover, [FileOp::DeleteWatched { path: path("/d"), watch }]);
        scenario.directory().is_none()
    });
    assert_eq!(outcomes, [outcomes[0]; 6]);
    outcomes[0]
}

#[test]
fn every_way_to_add_a_name_ends_a_watch() {
    let make = FileOp::MakeDirectory { path: path("/d/new"), existing_ok: false };
    for op in [
        write("/d/new", false),
        write("/d/deep/new", false),
        make,
        rename("/other", "/d/new"),
        rename("/d/old", "/d/new"),
    ] {
        let (alone, after_a_look) = ([op.clone()], [stat("/d/old"), op]);
        assert!(!is_deleted_after(&[&alone]), "{alone:?}");
        assert!(!is_deleted_after(&[&after_a_look]), "{after_a_look:?}");
        assert!(!is_deleted_after(&[&[stat("/d/old")], &alone]), "{alone:?} took a shortcut");
    }
    assert!(!is_deleted_after(&[&[rename("/d", "/e")], &[write("/e/new", false)], &[rename("/e", "/d")]]));
}

#[test]
fn nothing_else_ends_a_watch() {
    let set_time = FileOp::SetTime { path: path("/d"), at: None };
    assert!(is_deleted_after(&[&[stat("/d/old"), write("/beside", false)], &[set_time], &[watch()]]));
    assert!(is_deleted_after(&[&[write("/d/new", false), stat("/missing")], &[rename("/d/old", "/out")]]));
}

#[test]
fn a_later_watch_does_not_revive_one_that_has_ended() {
    assert!(!is_deleted_after(&[&[write("/d/new", false)], &[watch()]]));
}

#[test]
fn a_transaction_ends_its_own_watch() {
    for at in ALL {
        let mut scenario = Scenario::with_directory();
        scenario.run(at, [FileOp::SetTime { path: path("/d"), at: None }]);
        scenario.run(at, [stat("/d/old"), watch(), write("/d/new", false)]);
        assert_eq!(scenario.directory().unwrap().watch(), None);
    }
}

#[test]
fn a_watch_takes_no_room() {
    assert_eq!(size_of::<Node>(), 56);
}

/// Whether a watch on the names of `/d` outlasts these steps, wherever they run.
fn listing_stands_after(steps: &[FileOp]) -> bool {
    let outcomes = [(1, 1), (1, 2), (2, 2), (3, 1), (3, 3)].map(|(lister, other)| {
        let mut scenario = Scenario::with_directory();
        scenario.run(other, [write("/d/sub/old", false)]);
        scenario.run(lister, [FileOp::WatchNames { path: path("/d") }]);
        let watch = scenario.directory().unwrap().names_watch().unwrap();
        scenario.run(other, [stat("/d/sub/old")]);
        scenario.run(other, steps);
        let delete = FileOp::Delete { path: path("/d"), recursive: true };
        scenario.run(lister, [FileOp::ExpectNames { path: path("/d"), watch }, delete]);
        scenario.directory().is_none()
    });
    assert_eq!(outcomes, [outcomes[0]; 5], "{steps:?}");
    outcomes[0]
}

#[test]
fn a_watch_on_names_ends_at_each_change_to_those_names_and_at_no_other() {
    let delete = |name| FileOp::Delete { path: path(name), recursive: true };
    for step in [
        write("/d/new", false),
        write("/d/old", true),
        write("/d/deep/new", false),
        rename("/other", "/d/new"),
        rename("/d/old", "/out"),
        delete("/d/sub"),
    ] {
        assert!(!listing_stands_after(&[step]));
    }
    assert!(!listing_stands_after(&[rename("/d", "/e"), write("/e/new", false), rename("/e", "/d")]));
    let watch_below = FileOp::WatchNames { path: path("/d/sub") };
    assert!(listing_stands_after(&[watch(), watch_below, write("/d/sub/new", false), delete("/d/sub/old")]));
}

/// A mount saves in this way once it has lost a race.
#[test]
fn a_write_that_names_its_directory_ends_a_watch_too() {
    for at in ALL {
        let mut scenario = Scenario::with_directory();
        scenario.run(1, [watch()]);
        let directory = scenario.directory().unwrap().inode;
        scenario.run(at, [FileOp::InDirectory(directory), write("/d/old", true)]);
        assert_eq!(scenario.directory().unwrap().watch(), None);
    }
}

#[test]
fn making_a_directory_ends_a_watch_only_if_it_is_new() {
    let make = || FileOp::MakeDirectory { path: path("/d/made/below"), existing_ok: true };
    for at in ALL {
        let mut scenario = Scenario::with_directory();
        for exists in [false, true] {
            scenario.run(1, [watch()]);
            scenario.run(at, [make()]);
            assert_eq!(scenario.directory().unwrap().watch().is_some(), exists);
        }
    }
}
