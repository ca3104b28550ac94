//! A dead worker's tasks run elsewhere within 10 s.

use super::tell_with;
use crate::Scenario;
use crate::sim::{Sim, os};
use crate::workers::Workers;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_client::submit::{Pace, submit};
use tablestack_protocol::limits::MAX_LOSSES;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{JobId, NodeId, PartitionId};
use tablestack_scheduler::Fate;
use tablestack_sim_core::faults::Workers as _;
use tokio::time::sleep;

const PROMISED: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);

/// Submits a job of so many tasks of an hour.
async fn submit_long(client: &Client, name: &str, tasks: usize) -> JobId {
    let task = |number| format!("{{\"id\":\"{name}{number}\",\"sim\":{{\"sleep_ms\":3600000}}}}\n");
    let file: String = (0..tasks).map(task).collect();
    submit(client, name, file.as_bytes(), Pace::default()).await.unwrap().id
}

/// The partition of each of a job's tasks that is running in this attempt.
fn running(sim: &Sim, job: JobId, attempt: u32) -> Vec<PartitionId> {
    let mut found = Vec::new();
    for database in sim.world().work_databases() {
        let tasks =
            os(database).scheduler.parts.get(&job).into_iter().flat_map(|part| part.tasks.iter_from(0));
        let running = tasks.filter(|(_, task)| (task.state, task.attempts) == (TaskState::Running, attempt));
        found.extend(running.map(|_| database.here()));
    }
    found
}

/// Two stores whose loss takes the majority of the partition that has the free slots, and not that of `spared`.
fn victims(sim: &Sim, client: &Client, spared: PartitionId) -> Option<[NodeId; 2]> {
    let world = sim.world();
    let has_free_slots = |database: &&_| os(database).scheduler.sessions.iter().any(|(_, it)| it.free() > 0);
    let doomed = world.work_databases().find(has_free_slots)?.here();
    let map = client.map();
    let replicas = |partition| &map.partitions[&partition].replicas;
    let stranger = *replicas(doomed).iter().find(|store| !replicas(spared).contains(store))?;
    Some([stranger, *replicas(doomed).iter().find(|&&store| store != stranger)?])
}

#[test]
fn free_slots_leave_a_partition_that_is_down() {
    for (seed, has_tasks) in (0..12).map(|seed| (seed, seed % 2 == 1)) {
        let workers = vec![(1, 1), (1, 64)];
        let change = |scenario| Scenario { seed, stores: 5, work_partitions: 6, workers, ..scenario };
        tell_with(change, async |sim, client| {
            let workers = Workers::start(sim);
            workers.kill(1);
            let job = submit_long(&client, "job", 1).await;
            sleep(Duration::from_secs(1)).await;
            let home = running(sim, job, 1)[0];
            let mut tries = 0;
            let stores = loop {
                tries += 1;
                workers.kill(1);
                sleep(PROMISED).await;
                workers.restart(1);
                if has_tasks {
                    submit_long(&client, &format!("other{tries}"), 1).await;
                }
                sleep(Duration::from_secs(4)).await;
                if let Some(stores) = victims(sim, &client, home) {
                    break stores;
                }
            };
            workers.kill(0);
            stores.into_iter().for_each(|store| sim.world().crash(store, seed % 4 < 2));
            sleep(PROMISED).await;
            assert_eq!(running(sim, job, 2), [home], "seed {seed}");
        });
    }
}

fn one_process(scenario: Scenario) -> Scenario {
    Scenario { work_partitions: 4, workers: vec![(1, 16)], ..scenario }
}

/// How many of a job's tasks are in this state.
fn count(sim: &Sim, job: JobId, state: TaskState) -> usize {
    let world = sim.world();
    let parts = world.work_databases().filter_map(|database| os(database).scheduler.parts.get(&job));
    parts.flat_map(|part| part.tasks.iter_from(0)).filter(|(_, task)| task.state == state).count()
}

#[test]
fn sound_tasks_all_run_again_however_often_their_worker_dies() {
    tell_with(one_process, async |sim, client| {
        let workers = Workers::start(sim);
        let job = submit_long(&client, "job", 16).await;
        sleep(Duration::from_secs(2)).await;
        for deaths in 1..MAX_LOSSES {
            workers.kill(0);
            workers.restart(0);
            sleep(PROMISED).await;
            if deaths < MAX_LOSSES - 1 {
                assert_eq!(running(sim, job, u32::from(deaths) + 1).len(), 16, "after {deaths} deaths");
            }
        }
        // One more death would fail them, so each first runs for a while apart from the others.
        sleep(Duration::from_secs(600)).await;
        assert_eq!(running(sim, job, MAX_LOSSES.into()).len(), 16);
        workers.kill(0);
        workers.restart(0);
        sleep(PROMISED).await;
        assert_eq!(count(sim, job, TaskState::Running), 16);
    });
}

/// Each lasts four times the task's longest lost attempt and 7 s, and the next begins within 3 s.
fn probations(sim: &Sim, job: JobId) -> Duration {
    let world = sim.world();
    let parts = world.work_databases().filter_map(|database| os(database).scheduler.parts.get(&job));
    let lost_ms = parts.flat_map(|part| part.tasks.iter_from(0)).filter_map(|(_, task)| match &task.fate {
        Fate::Pending(pending) => Some(pending.history.as_ref()?.longest_lost_ms),
        _ => None,
    });
    lost_ms.map(|ms| Duration::from_millis(4 * u64::from(ms) + 10_000)).sum()
}

#[test]
fn a_task_that_kills_its_workers_fails_and_takes_no_other_with_it() {
    // For how long it runs before each kill.
    for fuse in [200, 1_000, 12_000].map(Duration::from_millis) {
        tell_with(one_process, async |sim, client| {
            let workers = Workers::start(sim);
            let (sound, killer) =
                (submit_long(&client, "sound", 8).await, submit_long(&client, "killer", 1).await);
            let mut deaths = 0;
            while count(sim, killer, TaskState::Failed) == 0 {
                let mut ran = Duration::ZERO;
                while ran < fuse {
                    sleep(POLL).await;
                    ran =
                        if count(sim, killer, TaskState::Running) == 1 { ran + POLL } else { Duration::ZERO };
                }
                workers.kill(0);
                deaths += 1;
                sleep(PROMISED).await;
                workers.restart(0);
            }
            assert_eq!(deaths, MAX_LOSSES, "{fuse:?}");
            // The probations run one after another, and their lengths depend on the order in which the tasks ran.
            let deadline = sim.now() + probations(sim, sound) + PROMISED;
            let mut steady_since = sim.now();
            // A task that must wait is leased and returned, and counts as running for a moment.
            while sim.now() < steady_since + PROMISED {
                if count(sim, sound, TaskState::Running) + count(sim, sound, TaskState::Done) < 8 {
                    assert!(sim.now() < deadline && count(sim, sound, TaskState::Failed) == 0, "{fuse:?}");
                    steady_since = sim.now();
                }
                sleep(10 * POLL).await;
            }
        });
    }
}

#[test]
fn workers_that_are_slow_to_come_back_after_a_restart_keep_their_tasks_and_a_dead_one_does_not() {
    const WORKERS: usize = 9;
    let change = |scenario| Scenario { workers: vec![(1, 1); WORKERS], ..super::with_tcp(scenario) };
    tell_with(change, async |sim, client| {
        let workers = Workers::start(sim);
        let job = submit_long(&client, "job", WORKERS).await;
        sleep(Duration::from_secs(3)).await;
        assert_eq!(running(sim, job, 1).len(), WORKERS);

        workers.kill(0);
        let stores = Vec::from_iter(sim.world().stores.keys().copied());
        stores.iter().for_each(|&store| sim.world().crash(store, true));
        stores.iter().for_each(|&store| sim.world().restart(store));
        // Each waits a second longer for its handshake.
        (1..WORKERS).for_each(|number| workers.pause(number, Duration::from_secs(number as u64)));
        sleep(PROMISED).await;
        assert_eq!(running(sim, job, 1).len(), WORKERS - 1);
        sleep(PROMISED).await;
        assert_eq!(running(sim, job, 1).len(), WORKERS - 1);
    });
}
