//! The checks can fail. Each test plants one bug in the real code, and runs seeds until the promise that
//! the bug breaks is reported as broken. A release build has no bugs to plant, and so none of these tests.
#![cfg(debug_assertions)]

use std::time::Duration;
use tablestack_protocol::planted::Bug;
use tablestack_sim::{Climate, Fault, Promise, Scenario, run};

/// Far more than any of these needs.
const SEEDS: u64 = 100;

fn is_caught(bug: Bug, promise: Promise, climate: Climate, faults: &[Fault]) {
    bug.plant();
    let mut others = Vec::new();
    for seed in 0..SEEDS {
        let busy = Scenario { submitters: 2, file_clients: 3, mail_senders: 3, ..Scenario::draw(seed) };
        let small = Scenario { stores: 3, replicas: 3, work_partitions: 2, bulk_partitions: 1, ..busy };
        let scenario = Scenario {
            climate,
            duels: bug == Bug::WriteSealedName,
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

/// The first violation ends a run, so workloads whose checks would get in first are left out.
fn narrow(scenario: Scenario, promise: Promise) -> Scenario {
    match promise {
        Promise::Mail => Scenario { submitters: 0, file_clients: 0, crowded_directory: false, ..scenario },
        Promise::Files => Scenario { submitters: 0, mail_senders: 0, ..scenario },
        Promise::RightResults | Promise::OneLease => {
            Scenario { file_clients: 0, mail_senders: 0, ..scenario }
        }
        _ => scenario,
    }
}

macro_rules! planted {
    ($($name:ident: $bug:ident breaks $promise:ident in $climate:ident with $($fault:ident),*;)*) => {$(
        #[test]
        fn $name() {
            is_caught(Bug::$bug, Promise::$promise, Climate::$climate, &[$(Fault::$fault),*]);
        }
    )*};
}

planted! {
    saved_means_synced: AcknowledgeBeforeSync breaks Agreement in Storm with CutAllPower;
    an_empty_disk_must_not_vote: VoteWithEmptyDisk breaks Agreement in Storm with RollBackWitness;
    a_patch_keeps_only_unchanged_pages: PatchOlderTables breaks Agreement in Storm with BadWeather;
    a_read_needs_a_majority: ReadWithoutMajority breaks Majority in Storm with IsolateStore;
    a_snapshot_needs_frozen_images: SkipFreeze breaks Snapshot in Calm with;
    a_parcel_counts_once: SkipStreamDedup breaks Snapshot in Storm with BadWeather;
    a_message_counts_once: ForgetAnswers breaks Mail in Storm with BadWeather;
    a_shared_name_is_not_written: WriteSharedName breaks Files in Calm with;
    a_sealed_name_is_not_written: WriteSealedName breaks RightResults in Calm with;
    a_stale_attempt_is_fenced: AcceptStaleAttempt breaks RightResults in Storm with BadWeather;
    a_worker_stops_before_its_lease_ends: SkipFence breaks OneLease in Storm with IsolateWorker;
    a_dead_worker_loses_its_tasks: ExpireLate breaks Reassignment in Minority with KillWorker;
    a_failover_reruns_nothing: ExpireAtElection breaks RightResults in Failovers with KillStore;
    deleting_frees_the_disk: SkipFree breaks NoLeak in Calm with;
}

#[test]
fn a_forced_partition_needs_new_stream_numbers_and_a_recount_of_loans() {
    for bug in [Bug::SkipLeap, Bug::SkipRecount] {
        bug.plant();
        let mut violations =
            (0..SEEDS).filter_map(|seed| run(&Scenario::draw(seed).with_forcing(), false).violation);
        assert!(violations.any(|violation| violation.promise == Promise::Progress), "{bug:?} was not caught");
    }
}
