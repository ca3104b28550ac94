//! The checks can fail. Each test plants one bug in the real code, and runs seeds until the promise that
//! the bug breaks is reported as broken. A release build has no bugs to plant, and so none of these tests.
#![cfg(debug_assertions)]

use std::fmt::Debug;
use std::time::Duration;
use tablestack_protocol::planted::Bug as OsBug;
use tablestack_sim::Fault::*;
use tablestack_sim::promise::*;
use tablestack_sim::{Climate, Fault, HolderFault, Promise, Scenario, run};
use tablestack_wire::planted::Bug as DbBug;

/// Far more than any of these needs.
const SEEDS: u64 = 100;

fn is_caught(bug: impl Debug, promise: Promise, climate: Climate, faults: &[Fault]) {
    let mut others = Vec::new();
    for seed in 0..SEEDS {
        let busy = Scenario { submitters: 2, file_clients: 3, mail_senders: 3, ..Scenario::draw(seed) };
        let small = Scenario { stores: 3, replicas: 3, work_partitions: 2, ..busy };
        let scenario = Scenario {
            climate,
            bytes: is_about_volumes(),
            holders: if is_about_volumes() { 5 } else { 0 },
            duels: OsBug::WriteWalkedName.is_planted(),
            melees: OsBug::SkipRevocation.is_planted() || OsBug::SkipExpiry.is_planted(),
            uneven: OsBug::StartWithoutSlots.is_planted() || OsBug::KeepReservations.is_planted(),
            longest_fault: Duration::from_secs(14),
            lanes: vec![faults.to_vec()],
            workers: vec![(1, 2); 2],
            ..small
        };
        match run(&narrow(scenario, promise), false).violation {
            Some(violation) if violation.promise == promise => return println!("seed {seed}: {violation}"),
            violation => others.extend(violation),
        }
    }
    panic!("{bug:?} was not caught by the check of {promise:?}; other checks said {others:#?}");
}

fn is_about_volumes() -> bool {
    use DbBug::*;
    [OfferBeforeLastAnswer, SweepOpenVolume, DropBeforeFilled, VouchUnchecked, SkipPunch]
        .into_iter()
        .any(DbBug::is_planted)
}

/// The first violation ends a run, so workloads whose checks would get in first are left out.
fn narrow(scenario: Scenario, promise: Promise) -> Scenario {
    match promise {
        MAIL => Scenario { submitters: 0, file_clients: 0, crowded_directory: false, ..scenario },
        FILES => Scenario { submitters: 0, mail_senders: 0, ..scenario },
        _ if is_about_volumes() => Scenario { submitters: 0, mail_senders: 0, ..scenario },
        RIGHT_RESULTS | ONE_LEASE => Scenario { file_clients: 0, mail_senders: 0, ..scenario },
        _ => scenario,
    }
}

macro_rules! planted {
    ($($name:ident: $of:ident::$bug:ident breaks $promise:ident in $climate:ident with $($fault:expr),*;)*) => {$(
        #[test]
        fn $name() {
            $of::$bug.plant();
            is_caught($of::$bug, $promise, Climate::$climate, &[$($fault),*]);
        }
    )*};
}

planted! {
    saved_means_synced: DbBug::AcknowledgeBeforeSync breaks AGREEMENT in Storm with CutAllPower;
    an_empty_disk_must_not_vote: DbBug::VoteWithEmptyDisk breaks AGREEMENT in Storm with RollBackWitness;
    a_bootstrap_disk_must_not_vote: DbBug::VoteWithBootstrapDisk breaks AGREEMENT in Storm with RollBackWitnessFar;
    a_replaced_store_must_not_vote: DbBug::HeedReplacedLives breaks AGREEMENT in Storm with WakeReplacedStore;
    a_delta_keeps_only_unchanged_pages: DbBug::DeltaOlderTables breaks AGREEMENT in Storm with BadWeather;
    a_read_needs_a_majority: DbBug::ReadWithoutMajority breaks MAJORITY in Storm with IsolateStore;
    a_global_snapshot_needs_frozen_partitions: DbBug::SkipFreeze breaks SNAPSHOT in Calm with;
    a_client_is_not_believed: DbBug::BelieveClients breaks SNAPSHOT in Calm with;
    a_batch_counts_once: DbBug::SkipStreamDedup breaks SNAPSHOT in Storm with BadWeather;
    a_message_counts_once: DbBug::SkipDedupTable breaks MAIL in Storm with BadWeather;
    a_shared_name_is_not_written: OsBug::WriteSharedName breaks FILES in Calm with;
    a_walked_name_is_not_written: OsBug::WriteWalkedName breaks RIGHT_RESULTS in Calm with;
    a_reader_hears_of_a_revocation: OsBug::SkipRevocation breaks RIGHT_RESULTS in Calm with;
    an_expired_trail_is_given_up: OsBug::SkipExpiry breaks SNAPSHOT in Calm with;
    a_contested_name_is_not_prepared: OsBug::PrepareContestedName breaks RIGHT_RESULTS in Calm with;
    a_stale_attempt_is_fenced: OsBug::AcceptStaleAttempt breaks RIGHT_RESULTS in Storm with BadWeather;
    a_worker_stops_before_its_lease_ends: OsBug::SkipFence breaks ONE_LEASE in Storm with IsolateWorker;
    a_reserved_task_waits_for_its_slots: OsBug::StartWithoutSlots breaks ONE_LEASE in Calm with;
    a_reserved_task_is_returned_in_time: OsBug::KeepReservations breaks PROGRESS in Calm with;
    a_dead_worker_loses_its_tasks: OsBug::ExpireLate breaks REASSIGNMENT in Minority with KillWorker;
    a_failover_reruns_nothing: OsBug::ExpireAtElection breaks RIGHT_RESULTS in Failovers with KillStore;
    deleting_frees_the_disk: DbBug::SkipFree breaks NO_LEAK in Calm with;
    a_block_needs_all_its_holders: DbBug::OfferBeforeLastAnswer breaks DURABILITY in Storm with OnHolder(HolderFault::SlowDisk);
    an_open_volume_is_not_swept: DbBug::SweepOpenVolume breaks DURABILITY in Storm with SlowDisk;
    a_holding_outlasts_the_filling_of_its_successor: DbBug::DropBeforeFilled breaks DURABILITY in Storm with OnHolder(HolderFault::Drain);
    a_copy_is_checked_before_it_counts: DbBug::VouchUnchecked breaks DURABILITY in Storm with OnHolder(HolderFault::Drain);
    a_freed_block_leaves_its_volume: DbBug::SkipPunch breaks NO_LEAK in Calm with;
}

fn stalls_after_an_unsafe_recovery() -> bool {
    let mut violations =
        (0..SEEDS).filter_map(|seed| run(&Scenario::draw(seed).with_unsafe_recovery(), false).violation);
    violations.any(|violation| violation.promise == PROGRESS)
}

#[test]
fn an_unsafe_recovery_needs_new_stream_numbers() {
    DbBug::ReuseStreamNumbers.plant();
    assert!(stalls_after_an_unsafe_recovery());
}

#[test]
fn an_unsafe_recovery_needs_a_recount_of_loans() {
    OsBug::SkipRecount.plant();
    assert!(stalls_after_an_unsafe_recovery());
}

#[test]
fn what_an_unsafe_recovery_has_undone_must_be_set_aside() {
    let breaks = |seed| run(&Scenario::draw(seed).with_undone_and_whole_logs(), false).violation.is_some();
    let search = std::thread::spawn(move || {
        DbBug::KeepUndoneLog.plant();
        (0..SEEDS).find(|&seed| breaks(seed))
    });
    let seed = search.join().unwrap().expect("the bug was not caught");
    assert!(!breaks(seed), "seed {seed} fails without the bug too");
}

#[test]
fn after_an_unsafe_recovery_references_must_be_counted_and_old_uploads_ended() {
    for bug in [DbBug::FreeAfterLoss, DbBug::LinkAfterLoss] {
        bug.plant();
        let draw = |seed| Scenario { bystanders: true, ..Scenario::draw(seed).with_unsafe_recovery() };
        let mut violations = (0..SEEDS).filter_map(|seed| run(&draw(seed), false).violation);
        assert!(violations.any(|violation| violation.promise == FILES), "{bug:?} was not caught");
    }
}

/// Among three stores every commit tells all of them the epoch, so this takes more.
#[test]
fn a_save_needs_the_current_epoch() {
    DbBug::SaveWithoutEpoch.plant();
    let mut violations = (0..SEEDS).filter_map(|seed| {
        let calm = Scenario { climate: Climate::Calm, lanes: Vec::new(), ..Scenario::draw(seed) };
        let idle = Scenario { submitters: 0, file_clients: 0, mail_senders: 0, heavy: false, ..calm };
        run(&Scenario { stores: 9, replicas: 3, work_partitions: 7, ..idle }, false).violation
    });
    assert!(violations.any(|violation| violation.promise == SNAPSHOT));
}

#[test]
fn retired_stores_need_both_the_greeting_and_the_clients_witnesses() {
    for bug in [DbBug::SkipGreeting, DbBug::BelieveFirstMap] {
        bug.plant();
        let mut violations =
            (0..SEEDS).filter_map(|seed| run(&Scenario::draw(seed).with_retired(), false).violation);
        assert!(violations.any(|violation| violation.promise == FILES), "{bug:?} was not caught");
    }
}

#[test]
fn a_move_needs_a_joint_configuration_to_survive_its_zone() {
    DbBug::MoveWithOneMajority.plant();
    let draw = |seed| Scenario { climate: Climate::Calm, ..Scenario::draw(seed) }.with_zones();
    let mut violations = (0..SEEDS).filter_map(|seed| run(&draw(seed), false).violation);
    assert!(violations.any(|violation| violation.promise == PROGRESS));
}
