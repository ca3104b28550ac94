//! A repair frees every byte that no service counts. So a table whose references nobody counts would lose its bytes.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{JOB, MAP, Scenario};
use crate::sizes::{HERE, THERE, growing_job, named};
use crate::stored_tables::everything_in;
use bytes::Bytes;
use std::collections::BTreeSet;
use tablestack_kernel::OS;
use tablestack_protocol::content::{Address, NewContent};
use tablestack_protocol::encrypted::{ContentKey, Encrypted};
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::growing::{ConstantId, Grow, Yield};
use tablestack_protocol::jobs::OpenJob;
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::programs::{Log, Printed};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{JobId, PartitionId, TaskRef};

/// A service counts their references in `Phase::Count`.
const COUNTED: &str = "names mailbox_messages tasks mailbags task_logs attempt_logs job_values";
/// No reference is left in them when `Phase::End` is over.
const EMPTIED: &str =
    "loans second_hand_names parked_transactions sessions staged_effects outbox_batches fragments";
/// Their rows own no `Content`.
const WITHOUT_REFERENCES: &str = "\
    activity activity_totals awaited_turns blobs blocks claims commands refusals crowded_mailboxes dedup dedup_changes \
    dedup_lookups deferred_tasks directory_times directory_visits empty_parts events file_locks \
    full_partitions guarded_paths held_slots held_turns held_up_askers held_up_names inbound_streams \
    incomplete_tasks job_names job_numbers jobs lent_directories lent_names lock_leases past_locks locking lock_requests mail mailboxes \
    namespace older_names outboxes part_growth part_reports part_worker_names part_workers parts \
    passed_on_names pinned_blocks reader_bits revoked_names walkers walks ready_tasks ready_sizes rechecks relays \
    owner_shares queue_sizes queue_totals queued_jobs queues watched_jobs referred_tasks \
    repair roll_calls saved_chunks scheduler search_turns searches shared_uploads skipped_streams \
    spread_directories staged_totals staging_attempts storage streams submitters system \
    task_attempts task_commands task_endings task_identities task_ids task_layout task_numbers task_seals \
    spawners task_sections value_offers value_versions \
    tasks_taken_over turn_queues turn_totals unlinked_uploads uploads walked_directories worker_chains \
    worker_health worker_names workers \
    moved_volumes probes waiting waits witnesses \
    lagging_holders machine_rates machine_totals slow_machines \
    backups backup_pins pinned_blobs pinned_uploads stalled_jobs \
    backups backup_pins pinned_blobs pinned_uploads \
    chore_numbers chores \
    further_followers long_walkers old_spread_directories part_windows queue_heads candidate_heads \
    counted_jobs holder_spans node_spans task_followers team_minutes team_slots \
    lineage_counts lineage_jobs lineage_orphans lineage_outside lineage_polls lineage_reads lineage_records lineage_sheets \
    lineage_outside_versions lineage_released \
    allowances leads share_totals sharing slot_reports team_shares \
    heartbeats holder_rings holder_scans holder_totals holders holding_counts holdings lost_volumes \
    balancing_volumes bulletins drains forgotten_changes holder_credentials lost_blobs lost_uploads reservations \
    unsettled_volumes volume_announcements volume_blocks volume_changes volume_expiries volume_totals volumes \
    held_temporaries part_temporaries paused_sweeps pending_reads queued_temporaries takeovers";

const SMALL: NewContent = NewContent::InBlob { offset: 0, len: 1, checksum: 0 };
const ALL: [usize; 3] = [MAP, HERE, THERE];

#[test]
fn no_table_is_added_without_a_thought_for_the_repair() {
    let listed =
        BTreeSet::from_iter([COUNTED, EMPTIED, WITHOUT_REFERENCES].into_iter().flat_map(|it| it.split(' ')));
    let tables = BTreeSet::from_iter(OS.catalog().iter().map(|table| table.name));
    let differing = Vec::from_iter(tables.symmetric_difference(&listed));
    assert!(
        differing.is_empty(),
        "bring the lists in this file up to date for {differing:?}. If rows own `Content`, their service's repair must count it"
    );
}

#[test]
fn a_repair_that_follows_no_lost_entry_finds_every_reference_again() {
    let mut scenario = with_references_everywhere();
    let shown = Vec::from_iter(scenario.databases.iter().map(everything_in));
    for table in COUNTED.split(' ') {
        assert!(shown.iter().any(|rows| !rows[table].is_empty()), "give {table} a reference in this test");
    }
    let before = counts(&scenario);
    scenario.begin_recovery(1);
    scenario.repair();
    assert_eq!(counts(&scenario), before);
}

fn counts(scenario: &Scenario) -> Vec<(Address, u32)> {
    let blobs = scenario.databases.iter().flat_map(|database| database.content.blobs.iter());
    blobs.map(|(address, blob)| (*address, blob.references)).collect()
}

fn with_references_everywhere() -> Scenario {
    let stored = || Encrypted::new(SMALL, ContentKey([1; 16]));
    let mut scenario = growing_job();
    scenario.blob_bytes = 1;
    scenario.call(MAP, OpenJob { name: "file".into(), block_lines: 1, user: None, reuses: false }).unwrap();
    scenario.drain(&ALL);
    let mut additions = named(HERE, "function", &[0]);
    additions.constants = (0..8).map(|id| (ConstantId([id; 16]), Body::Stored(stored()))).collect();
    scenario.call(HERE, Grow { job: JOB, additions }).unwrap();
    let task = |(number, messages): (u32, u32)| NewTask {
        number,
        id: number.to_string().into(),
        slots: 1,
        spec: Spec { messages, retries: 1, ..Spec::default() },
    };
    let tasks = [(0, 0), (1, 1000)].map(task).into();
    scenario.call(HERE, Submit { job: JobId(2), reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
    scenario.drain(&ALL);

    let worker = Puppet::hire(&mut scenario, HERE, 4);
    let printed = || Printed { size: 1, start: Some(stored()), end: Bytes::new() };
    let log = |attempt| Some(Box::new(Log { attempt, exit_code: 0, stdout: printed(), stderr: printed() }));
    let first = worker.leases(&scenario).into_iter().find(|lease| lease.job != JOB).unwrap();
    // This attempt fails, so its log becomes that of an earlier attempt.
    let files = vec![FileOp::Delete { path: "/missing".parse().unwrap(), recursive: false }];
    worker.report(&mut scenario, &first, 0, Effects { files, log: log(1), ..Effects::default() }, DONE);
    for lease in worker.leases(&scenario) {
        let path = format!("/{}", lease.id).parse().unwrap();
        let mut effects = Effects {
            files: vec![FileOp::Write { path, content: SMALL, replace: false }],
            log: log(lease.attempt),
            ..Effects::default()
        };
        let to = if lease.job == JOB {
            effects.yields =
                Some(Box::new(Yield { value: Some(Body::Stored(stored())), ..Yield::default() }));
            Receiver::Mailbox("box".into())
        } else {
            Receiver::Task(TaskRef { partition: PartitionId(HERE as u16), number: 1 })
        };
        // They fill a bag, and begin the next.
        effects.sends = vec![Outgoing { to, body: Body::Stored(stored()) }; 300];
        worker.report(&mut scenario, &lease, 0, effects, DONE);
    }
    scenario.drain(&ALL);
    scenario
}
