//! Locks under leases, and the steps that fence a holder's changes.

use crate::scenario::{Call, Kernel, Scenario, write};
use tablestack_engine::Header;
use tablestack_protocol::files::{FileError, FileOp, Transact};
use tablestack_protocol::limits::{MAX_LOCK_ROWS, MAX_LOCKS_ON_FILE};
use tablestack_protocol::locks::{FileLock, LockKind, LockLeaseId, LockRefusal, SetLocks};
use tablestack_protocol::{Inode, PartitionId, Refusal, Time, codec};

fn set(file: u64, lease: u64, serial: u64, count: usize) -> SetLocks {
    let id = LockLeaseId { file: Inode::new(PartitionId(1), file), lease };
    let locks = vec![FileLock::whole(LockKind::Flock); count];
    SetLocks { id, serial, begins: serial == 1, locks, host: "host".into(), path: "/file".into() }
}

fn pass(scenario: &mut Scenario, time: Time, ticks: usize) {
    let mut header = *scenario.databases[1].header();
    header.stamp.time = time;
    scenario.entry_with(1, Header { ticks: 0, ..header }, None::<Call>);
    for _ in 0..ticks {
        scenario.entry_with(1, Header { ticks: 1, ..header }, None::<Call>);
    }
}

#[test]
fn a_lock_passes_on_only_when_its_holder_is_fenced_and_has_had_time_to_renew() {
    for time_passes_first in [true, false] {
        let mut scenario = Scenario::new(1);
        let until: Time = codec::decode(&scenario.call(1, set(1, 1, 1, 1)).unwrap()).unwrap();
        let save = Transact { ops: vec![FileOp::Before(until), write("/list", true)] };
        scenario.call(1, save.clone()).unwrap();
        match time_passes_first {
            true => pass(&mut scenario, until, 20),
            false => pass(&mut scenario, Time(until.0 - 1), 200),
        }
        assert!(scenario.call(1, set(1, 2, 1, 1)).unwrap_err().is(LockRefusal::Conflict));

        pass(&mut scenario, until, 200);
        scenario.call(1, set(1, 2, 1, 1)).unwrap();
        assert!(scenario.call(1, save).unwrap_err().is(FileError::TooLate));
        assert!(scenario.call(1, set(1, 1, 2, 1)).unwrap_err().is(LockRefusal::LeaseLost));
    }
}

#[test]
fn a_delayed_unlock_does_not_undo_a_later_call() {
    let mut scenario = Scenario::new(1);
    scenario.call(1, set(1, 1, 1, 1)).unwrap();
    scenario.call(1, set(1, 1, 3, 2)).unwrap();
    assert!(scenario.call(1, set(1, 1, 2, 0)).unwrap_err().is(LockRefusal::Overtaken));
    assert_eq!(scenario.databases[1].os().locks.locks.len(), 2);
}

#[test]
fn a_full_table_takes_renewals_and_unlocks() {
    let mut scenario = Scenario::new(1);
    for file in 1..=(MAX_LOCK_ROWS / MAX_LOCKS_ON_FILE) as u64 {
        scenario.call(1, set(file, 1, 1, MAX_LOCKS_ON_FILE)).unwrap();
    }
    assert!(scenario.call(1, set(0, 1, 1, 1)).unwrap_err().is(LockRefusal::TooMany));
    scenario.call(1, set(1, 1, 2, MAX_LOCKS_ON_FILE)).unwrap();
    scenario.call(1, set(1, 1, 3, 0)).unwrap();
    scenario.call(1, set(0, 1, 1, 1)).unwrap();
}

#[test]
fn steps_within_a_directory_replace_names_and_make_none() {
    let mut scenario = Scenario::new(1);
    scenario.call(1, Transact { ops: vec![write("/file", false)] }).unwrap();
    let mut run = |op| scenario.call(1, Transact { ops: vec![FileOp::InDirectory(Inode::ROOT), op] });
    run(write("/former/path/file", true)).unwrap();
    let (from, to) = ("/file".parse().unwrap(), "/new".parse().unwrap());
    let directory = FileOp::MakeDirectory { path: "/new".parse().unwrap(), existing_ok: true };
    for op in [write("/new", true), directory, FileOp::Rename { from, to, replace: true }] {
        assert!(run(op).unwrap_err().is(FileError::NotFound("/new".into())));
    }
}

#[test]
fn a_lock_that_an_unsafe_recovery_has_forgotten_passes_on_only_when_its_holder_is_fenced() {
    let mut scenario = Scenario::new(1);
    let earlier = scenario.databases[1].clone();
    let until: Time = codec::decode(&scenario.call(1, set(1, 1, 1, 1)).unwrap()).unwrap();
    scenario.recover(1, earlier, 1);
    pass(&mut scenario, Time(until.0 - 1), 200);
    assert_eq!(scenario.call(1, set(1, 2, 1, 1)), Err(Refusal::Busy));

    pass(&mut scenario, until, 1);
    scenario.call(1, set(1, 2, 1, 1)).unwrap();
    let save = Transact { ops: vec![FileOp::Before(until), write("/list", true)] };
    assert!(scenario.call(1, save).unwrap_err().is(FileError::TooLate));
}

#[test]
fn an_unsafe_recovery_gives_no_lock_back_that_another_has_held_since() {
    let mut scenario = Scenario::new(1);
    let until: Time = codec::decode(&scenario.call(1, set(1, 1, 1, 1)).unwrap()).unwrap();
    let earlier = scenario.databases[1].clone();
    pass(&mut scenario, until, 200);
    scenario.call(1, set(1, 2, 1, 1)).unwrap();
    scenario.recover(1, earlier, 1);
    assert!(scenario.call(1, set(1, 1, 2, 1)).unwrap_err().is(LockRefusal::LeaseLost));
}

#[test]
fn past_write_locks_are_remembered_within_a_bound() {
    let mut scenario = Scenario::new(1);
    pass(&mut scenario, Time(1000), 1);
    scenario.call(1, set(0, 1, 1, 1)).unwrap();
    scenario.call(1, set(0, 1, 2, 1)).unwrap();
    assert!(scenario.databases[1].os().locks.past.is_empty());
    for file in 1..=8193 {
        scenario.call(1, set(file, 1, 1, 1)).unwrap();
        scenario.call(1, set(file, 1, 2, 0)).unwrap();
    }
    let locks = &scenario.databases[1].os().locks;
    assert!((4097..4100).contains(&locks.past.len()));
    assert!(locks.forgotten_until > Time(0));
    assert!(locks.past.iter().all(|(_, it)| it.ended_at >= locks.forgotten_until));
}
