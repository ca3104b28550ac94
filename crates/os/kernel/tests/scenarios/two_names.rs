//! An unsafe recovery can undo either half of a directory's move. The repair leaves the directory exactly one name.

use crate::scenario::{Kernel, MAP, Scenario, write};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::{Inode, Name, Path};

/// The home of the root's names.
const HOME: usize = 1;
const OTHER: usize = 2;
const THIRD: usize = 3;
const ALL: [usize; 5] = [MAP, HOME, OTHER, THIRD, 4];

pub fn rename(from: &str, to: &str) -> FileOp {
    FileOp::Rename { from: from.parse().unwrap(), to: to.parse().unwrap(), replace: false }
}

pub fn delete(path: &str) -> FileOp {
    FileOp::Delete { path: path.parse().unwrap(), recursive: true }
}

impl Scenario {
    /// The paths of all files, in order.
    pub fn paths(&self) -> Vec<String> {
        let (mut files, mut directories) = (Vec::new(), vec![(Inode::ROOT, String::new())]);
        while let Some((directory, path)) = directories.pop() {
            let names = self.databases.iter().map(|database| &database.os().files).flat_map(|files| {
                files.names.entries().iter().map(|(key, node)| (key, node)).chain(files.foreign_nodes())
            });
            for (key, node) in names.filter(|(key, _)| key.directory == directory) {
                let path = format!("{path}/{}", key.name);
                if node.is_directory() { directories.push((node.inode, path)) } else { files.push(path) }
            }
        }
        files.sort();
        files
    }

    fn inode_of(&self, name: &str) -> Inode {
        let mut names = self.databases.iter().flat_map(|database| database.os().files.names.entries().iter());
        names.find(|(key, _)| key.name == Name::new(name)).unwrap().1.inode
    }
}

#[test]
fn a_directory_keeps_only_its_newer_name_and_is_freed_when_that_is_deleted() {
    let watch = FileOp::Watch { path: "/old".parse().unwrap() };
    for before in [vec![], vec![watch], vec![rename("/old", "/away"), rename("/away", "/old")]] {
        for (maker, recovered) in [HOME, OTHER, THIRD].into_iter().flat_map(|it| [(it, HOME), (it, THIRD)]) {
            let mut scenario = Scenario::with_bulk();
            scenario.transact(maker, [write("/old/below/file", false)], &ALL);
            scenario.transact(OTHER, [write("/other/file", false)], &ALL);
            scenario.transact(THIRD, before.clone(), &ALL);
            let earlier = scenario.databases.clone();
            scenario.transact(THIRD, [rename("/old", "/other/new")], &ALL);
            scenario.databases[recovered] = earlier[recovered].clone();
            scenario.recover(HOME, earlier[HOME].clone(), 1);

            assert_eq!(scenario.paths(), ["/other/file", "/other/new/below/file"]);
            assert_eq!(scenario.findings().names_dropped, 1);
            scenario.transact(THIRD, [delete("/other")], &ALL);
            scenario.assert_empty();
        }
    }
}

#[test]
fn a_directory_that_has_lost_both_names_is_rescued_whole() {
    let mut scenario = Scenario::with_bulk();
    scenario.transact(THIRD, [write("/old/below/file", false)], &ALL);
    scenario.transact(OTHER, [write("/other/file", false)], &ALL);
    let rescued = format!("/lost+found-{}", scenario.inode_of("old"));
    scenario.transact(HOME, [write(&rescued, false)], &ALL);
    let earlier = scenario.databases[OTHER].clone();
    scenario.transact(HOME, [rename("/old", "/other/new")], &ALL);
    scenario.recover(OTHER, earlier, 1);
    assert_eq!(scenario.paths(), [&rescued, &format!("{rescued}+/below/file"), "/other/file"]);
}

/// `b` is moved out of `a`, and `a` into `b`. The home of the names in `a` loses that, so each lies within the other.
#[test]
fn directories_that_have_come_to_lie_within_each_other_lose_no_file() {
    for has_old_name in [true, false] {
        let mut scenario = Scenario::with_bulk();
        scenario.transact(OTHER, [write("/a/in-a", false)], &ALL);
        scenario.transact(THIRD, [write("/a/b/in-b", false)], &ALL);
        let earlier = scenario.databases.clone();
        scenario.transact(OTHER, [write("/lost/file", false)], &ALL);
        scenario.transact(HOME, [rename("/a/b", "/lost/b"), rename("/a", "/lost/b/a")], &ALL);
        if has_old_name {
            scenario.databases[HOME] = earlier[HOME].clone();
        }
        let top = if has_old_name { "/a".into() } else { format!("/lost+found-{}", scenario.inode_of("a")) };
        scenario.recover(OTHER, earlier[OTHER].clone(), 1);
        assert_eq!(scenario.paths(), [format!("{top}/b/in-b"), format!("{top}/in-a")]);
    }
}

#[test]
fn a_directory_whose_purge_was_on_its_way_is_freed_and_not_rescued() {
    let mut scenario = Scenario::with_bulk();
    scenario.transact(HOME, [write("/top/file", false)], &ALL);
    scenario.transact(THIRD, [write("/top/deleted/below/file", false)], &ALL);
    scenario.transact(HOME, [delete("/top")], &[HOME]);
    scenario.recover(HOME, scenario.databases[HOME].clone(), 1);
    scenario.assert_empty();
}

#[test]
fn a_rescued_directory_keeps_the_directories_that_were_once_moved_into_it() {
    for maker in [HOME, OTHER, THIRD] {
        let mut scenario = Scenario::with_bulk();
        scenario.transact(maker, [write("/draft/file", false)], &ALL);
        scenario.transact(THIRD, [rename("/draft", "/old/results/final")], &ALL);
        scenario.transact(OTHER, [write("/other/file", false)], &ALL);
        let rescued = format!("/lost+found-{}", scenario.inode_of("old"));
        let earlier = scenario.databases[OTHER].clone();
        scenario.transact(HOME, [rename("/old", "/other/new")], &ALL);
        scenario.recover(OTHER, earlier, 1);
        assert_eq!(scenario.paths(), [&format!("{rescued}/results/final/file"), "/other/file"]);
    }
}

/// A refused `rmdir` leaves a watch, and the next new name ends it.
fn watches(path: &str) -> [Vec<FileOp>; 2] {
    let (watch, name) = (FileOp::Watch { path: path.parse().unwrap() }, format!("{path}/brief"));
    [vec![watch.clone()], vec![watch, write(&name, false), delete(&name)]]
}

#[test]
fn directories_that_lie_within_each_other_lose_no_file_though_the_moved_one_was_watched() {
    for watch in watches("/lost/b/a") {
        let mut scenario = Scenario::with_bulk();
        scenario.transact(OTHER, [write("/a/in-a", false)], &ALL);
        scenario.transact(THIRD, [write("/a/b/in-b", false)], &ALL);
        let earlier = scenario.databases[OTHER].clone();
        scenario.transact(OTHER, [write("/lost/file", false)], &ALL);
        scenario.transact(HOME, [rename("/a/b", "/lost/b"), rename("/a", "/lost/b/a")], &ALL);
        watch.into_iter().for_each(|op| scenario.transact(HOME, [op], &ALL));
        let top = format!("/lost+found-{}", scenario.inode_of("a"));
        scenario.recover(OTHER, earlier, 1);
        assert_eq!(scenario.paths(), [format!("{top}/b/in-b"), format!("{top}/in-a")]);
    }
}

#[test]
fn a_directory_keeps_its_newer_name_though_that_was_watched() {
    for watch in watches("/other/new") {
        let mut scenario = Scenario::with_bulk();
        scenario.transact(THIRD, [write("/first/file", false), rename("/first", "/old")], &ALL);
        scenario.transact(OTHER, [write("/other/file", false)], &ALL);
        let earlier = scenario.databases[HOME].clone();
        scenario.transact(THIRD, [rename("/old", "/other/new")], &ALL);
        watch.into_iter().for_each(|op| scenario.transact(THIRD, [op], &ALL));
        scenario.recover(HOME, earlier, 1);
        assert_eq!(scenario.paths(), ["/other/file", "/other/new/file"]);
    }
}

#[test]
fn a_name_that_has_come_back_keeps_its_files_from_the_purge_of_the_lost_time() {
    let mut scenario = Scenario::with_bulk();
    scenario.transact(OTHER, [write("/other/file", false)], &ALL);
    scenario.transact(THIRD, [write("/other/back/file", false)], &ALL);
    let earlier = scenario.databases[OTHER].clone();
    scenario.transact(HOME, [delete("/other/back")], &[HOME, OTHER]);
    scenario.recover(OTHER, earlier, 1);
    scenario.transact(HOME, [write("/other/back/saved", false)], &ALL);
    assert_eq!(scenario.paths(), ["/other/back/file", "/other/back/saved", "/other/file"]);
}

/// The row of `/top/read` is lent for a watch. Either its home loses its return, or its borrower loses the loan.
#[test]
fn a_directory_that_was_only_listed_keeps_its_name() {
    for (is_home_lost, is_read_again) in [(true, false), (true, true), (false, false)] {
        let mut scenario = Scenario::with_bulk();
        scenario.transact(OTHER, [write("/top/read/file", false)], &ALL);
        let (before, path) = (scenario.databases[THIRD].clone(), "/top/read".parse::<Path>().unwrap());
        let call = |scenario: &mut Scenario, op| {
            let _parked = scenario.call(THIRD, Transact { ops: vec![op] });
            scenario.drain(&ALL);
        };
        call(&mut scenario, FileOp::Watch { path: path.clone() });
        let lent = scenario.databases[OTHER].clone();
        assert!(lent.os().files.lent.iter().any(|(key, it)| key.name == "read" && it.exclusive));
        if is_home_lost {
            scenario.transact(THIRD, [], &ALL);
            if is_read_again {
                call(&mut scenario, FileOp::Stat { path });
            }
            scenario.recover(OTHER, lent, 1);
        } else {
            scenario.recover(THIRD, before, 1);
        }
        assert_eq!(scenario.paths(), ["/top/read/file"]);
        scenario.transact(THIRD, [delete("/top")], &ALL);
        scenario.assert_empty();
    }
}

#[test]
fn a_directory_that_its_borrower_has_deleted_stays_deleted() {
    let mut scenario = Scenario::with_bulk();
    scenario.transact(OTHER, [write("/top/gone/file", false)], &ALL);
    let _parked = scenario.call(THIRD, Transact { ops: vec![delete("/top/gone")] });
    scenario.drain(&ALL);
    scenario.recover(HOME, scenario.databases[HOME].clone(), 1);
    let names = scenario.databases[OTHER].os().files.names.entries();
    assert!(names.iter().all(|(key, _)| key.name != "gone"));
}
