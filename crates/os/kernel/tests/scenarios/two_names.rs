//! An unsafe recovery can leave a directory a name that it had lost. No purge takes what that name reaches.

use crate::scenario::{Call, Kernel, MAP, Scenario, write};
use std::time::Duration;
use tablestack_engine::{Database, Header};
use tablestack_protocol::files::{FileOp, Transact};

/// The home of the root's names.
const HOME: usize = 1;
const OTHER: usize = 2;
const THIRD: usize = 3;
const ALL: [usize; 5] = [MAP, HOME, OTHER, THIRD, 4];

fn rename(from: &str, to: &str) -> FileOp {
    FileOp::Rename { from: from.parse().unwrap(), to: to.parse().unwrap(), replace: false }
}

fn delete(path: &str) -> FileOp {
    FileOp::Delete { path: path.parse().unwrap(), recursive: true }
}

impl Scenario {
    fn pass_a_second(&mut self) {
        for at in ALL {
            let mut header = Header { ticks: 10, ..*self.databases[at].header() };
            header.stamp.time = header.stamp.time.after(Duration::from_secs(1));
            self.entry_with(at, header, None::<Call>);
        }
    }

    /// An unsafe recovery that leaves the partition's clock as it is.
    fn go_back(&mut self, at: usize, earlier: Database) {
        let header = Header { unsafe_recoveries: 1, ticks: 0, ..*self.databases[at].header() };
        self.databases[at] = earlier;
        self.entry_with(at, header, None::<Call>);
    }

    /// `maker` has made `/old`, and THIRD has moved it to `/other/new`. HOME has lost that, and so may THIRD have.
    fn with_two_names(maker: usize, recovered: &[usize]) -> Scenario {
        let mut scenario = Scenario::with_bulk();
        scenario.transact(maker, [write("/old/below/file", false)], &ALL);
        scenario.transact(OTHER, [write("/other/file", false)], &ALL);
        let earlier = scenario.databases.clone();
        scenario.transact(THIRD, [rename("/old", "/other/new")], &ALL);
        scenario.pass_a_second();
        for &at in recovered {
            scenario.go_back(at, earlier[at].clone());
        }
        scenario.drain(&ALL);
        scenario.pass_a_second();
        assert!(scenario.sees(OTHER, "/old/below/file") && scenario.sees(OTHER, "/other/new/below/file"));
        scenario
    }

    fn count(&self, what: &str) -> usize {
        let census = self.databases.iter().flat_map(|database| database.census());
        census.filter(|&(name, _)| name == what).map(|(_, rows)| rows).sum()
    }
}

#[test]
fn deleting_one_name_of_a_directory_leaves_its_files_under_the_other() {
    for (deleted, kept) in [("/old", "/other/new"), ("/other/new", "/old"), ("/other", "/old")] {
        for maker in [HOME, OTHER, THIRD] {
            for recovered in [&[HOME][..], &[HOME, THIRD]] {
                let mut scenario = Scenario::with_two_names(maker, recovered);
                scenario.transact(THIRD, [delete(deleted)], &ALL);
                assert!(!scenario.sees(HOME, deleted));
                let file = format!("{kept}/below/file");
                assert!(scenario.sees(HOME, &file), "{deleted}, made by {maker}, after {recovered:?}");
            }
        }
    }
}

#[test]
fn what_is_saved_by_one_name_outlasts_the_purge_that_the_other_has_sent() {
    let mut scenario = Scenario::with_two_names(HOME, &[HOME]);
    scenario.transact(OTHER, [delete("/other/new")], &[OTHER]);
    scenario.call(HOME, Transact { ops: vec![write("/old/saved", false)] }).unwrap();
    scenario.transact(HOME, [], &ALL);
    assert!(scenario.sees(THIRD, "/old/saved"));
}

#[test]
fn what_is_saved_by_a_name_that_has_come_back_outlasts_the_purge_from_the_lost_time() {
    let mut scenario = Scenario::with_bulk();
    scenario.transact(OTHER, [write("/other/file", false)], &ALL);
    scenario.transact(THIRD, [write("/other/back/file", false)], &ALL);
    let earlier = scenario.databases[OTHER].clone();
    scenario.transact(HOME, [delete("/other/back")], &[HOME, OTHER]);
    scenario.pass_a_second();
    let header = Header { unsafe_recoveries: 1, ticks: 0, ..*scenario.databases[OTHER].header() };
    scenario.databases[OTHER] = earlier;
    scenario.entry_with(OTHER, header, None::<Call>);
    scenario.drain(&[OTHER, THIRD]);
    scenario.transact(HOME, [], &ALL);
    assert!(scenario.sees(THIRD, "/other/back/file"));
}

#[test]
fn a_directory_that_is_made_afterwards_is_purged_as_ever() {
    let mut scenario = Scenario::with_two_names(HOME, &[HOME]);
    let left = ["names", "moved directories"].map(|what| scenario.count(what));
    scenario.transact(HOME, [write("/later/file", false)], &ALL);
    scenario.transact(THIRD, [rename("/later", "/other/later")], &ALL);
    scenario.transact(OTHER, [delete("/other/later")], &ALL);
    assert_eq!(["names", "moved directories"].map(|what| scenario.count(what)), left);
}

/// OTHER has made the directory, and hears nothing from THIRD, which has moved it, until the old name is deleted.
#[test]
fn a_deletion_that_overtakes_the_news_of_the_move_costs_no_file() {
    let mut scenario = Scenario::with_bulk();
    scenario.transact(OTHER, [write("/old/file", false)], &ALL);
    scenario.transact(THIRD, [write("/third/file", false)], &ALL);
    let earlier = scenario.databases[HOME].clone();
    let _parked = scenario.call(THIRD, Transact { ops: vec![rename("/old", "/third/new")] });
    let talk = |scenario: &mut Scenario| {
        for other in [THIRD, OTHER].repeat(10) {
            scenario.drain(&[HOME, other]);
        }
    };
    talk(&mut scenario);
    scenario.pass_a_second();
    scenario.go_back(HOME, earlier);
    talk(&mut scenario);
    scenario.pass_a_second();
    let _parked = scenario.call(HOME, Transact { ops: vec![delete("/old")] });
    talk(&mut scenario);
    assert!(scenario.databases[OTHER].os().files.moved.is_empty());
    assert!(!scenario.sees(HOME, "/old") && scenario.sees(HOME, "/third/new/file"));
}

/// A watch takes the place of the mark by which the new name's home would know of the move.
#[test]
fn a_move_under_a_watch_that_its_mover_has_lost_costs_no_file() {
    let mut scenario = Scenario::with_bulk();
    scenario.transact(HOME, [write("/old/file", false)], &ALL);
    scenario.transact(OTHER, [write("/other/file", false)], &ALL);
    let earlier = scenario.databases.clone();
    let watch = FileOp::Watch { path: "/old".parse().unwrap() };
    scenario.transact(THIRD, [watch, rename("/old", "/other/new")], &ALL);
    scenario.pass_a_second();
    for at in [HOME, THIRD] {
        scenario.go_back(at, earlier[at].clone());
    }
    scenario.drain(&ALL);
    scenario.pass_a_second();
    scenario.transact(THIRD, [delete("/old")], &ALL);
    assert!(scenario.sees(HOME, "/other/new/file"));
}

#[test]
fn a_purge_waits_until_an_unsafe_recovery_is_known_to_have_lost_nothing() {
    let mut scenario = Scenario::with_bulk();
    scenario.transact(OTHER, [write("/other/old/file", false)], &ALL);
    scenario.transact(OTHER, [rename("/other/old", "/other/new")], &ALL);
    scenario.pass_a_second();
    scenario.recover(THIRD, scenario.databases[THIRD].clone(), 1);
    scenario.drain(&[OTHER, THIRD]);
    scenario.transact(OTHER, [delete("/other/new")], &[OTHER, THIRD]);
    assert_eq!(scenario.databases[OTHER].os().files.names.entries().len(), 1);
    scenario.transact(OTHER, [], &ALL);
    assert_eq!(["names", "moved directories", "put-off purges"].map(|what| scenario.count(what)), [1, 0, 0]);
}
