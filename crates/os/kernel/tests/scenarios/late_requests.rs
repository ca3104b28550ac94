//! Transactions may still be waiting for names when their directory is deleted.

use crate::scenario::{self, Kernel, Scenario};

use tablestack_protocol::files::{FileOp, Transact};

fn write(number: usize) -> FileOp {
    scenario::write(&format!("/d/{number}"), false)
}

/// Partition 3 asks partition 2 for names in `/d`, which is deleted before the requests arrive.
fn ask_too_late(names: usize) -> Scenario {
    let (mut scenario, directory) = (Scenario::new(3), || "/d".parse().unwrap());
    scenario
        .entry(2, [Transact { ops: vec![FileOp::MakeDirectory { path: directory(), existing_ok: false }] }]);
    scenario.settle(&[1, 2]);
    scenario.entry(1, [Transact { ops: vec![FileOp::Stat { path: directory() }] }]);
    scenario.settle(&[1, 2]);

    let refused = FileOp::Stat { path: "/missing".parse().unwrap() };
    scenario.entry(3, [Transact { ops: (0..names).map(write).chain([refused]).collect() }]);
    scenario.settle(&[1, 3]);
    scenario.entry(1, [Transact { ops: vec![FileOp::Delete { path: directory(), recursive: true }] }]);
    scenario.settle(&[1, 3]);
    scenario.settle(&[1, 2]);
    scenario.settle(&[1, 2, 3]);
    scenario
}

#[test]
fn late_requests_leave_nothing_behind() {
    for names in [1, 2000] {
        let scenario = ask_too_late(names);
        let files = &scenario.databases[2].os().files;
        assert!(!files.lent.is_empty(), "the requests never came");
        assert!(files.visits.is_empty() && files.all_spreads().next().is_none());
    }
}

#[test]
fn a_transaction_wakes_when_its_spread_directory_is_deleted_under_it() {
    let (mut scenario, directory) = (Scenario::new(3), || "/d".parse().unwrap());
    scenario
        .entry(2, [Transact { ops: vec![FileOp::MakeDirectory { path: directory(), existing_ok: false }] }]);
    scenario.settle(&[1, 2]);
    scenario.entry(3, [Transact { ops: (0..1100).map(write).collect() }]);
    scenario.settle(&[1, 2, 3]);
    assert!(scenario.databases[2].os().files.all_spreads().next().is_some());

    // This fetches the directory's own name, so that the delete need not wait.
    scenario.entry(
        2,
        [Transact { ops: vec![FileOp::Rename { from: directory(), to: directory(), replace: true }] }],
    );
    scenario.settle(&[1, 2, 3]);
    let delete = Transact { ops: vec![FileOp::Delete { path: directory(), recursive: true }] };
    scenario.entry(2, [Transact { ops: (2000..2010).map(write).collect() }, delete]);
    scenario.settle(&[1, 2, 3]);
    assert!(scenario.databases[2].os().files.parked.is_empty());
}
