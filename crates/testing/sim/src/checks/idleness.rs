//! While nothing fails, no slots stay free beside a ready task that they could run, on any partition.
//!
//! The one excuse is that narrow tasks must not starve a wide one, so each wide task may keep one worker. In the last
//! quarter before its wait reaches 4 s, 8 s, 16 s and so on, it may keep 2, 4, 8 and so on more.
//!
//! A task with needs may wait while amounts are earmarked for another, but not beside a fitting worker that runs nothing.

use super::plenty::Plenty;
use crate::promise::PROGRESS;
use crate::sim::{Sim, os};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_protocol::resources::Needs;
use tablestack_protocol::tasks::{Obstacle, TaskState};
use tablestack_protocol::{JobId, PartitionId, TaskNumber, Time, WorkerId};
use tablestack_sim_core::record::ensure;
use tablestack_sim_core::world::World;
use tokio::time::sleep;

/// Many times what it takes to send a worker to another partition.
const TOO_LONG: Duration = Duration::from_secs(2);
const SAMPLE_EVERY: Duration = Duration::from_millis(250);

/// A number of slots that are free, their worker, and when that last started a task.
type Idle = (u32, WorkerId, Time);
/// The slots that a task needs, where it is, and when it was last leased.
type Ready = (u32, JobId, PartitionId, TaskNumber, Time);

pub async fn watch_idleness(sim: &Sim) {
    let (mut idle, mut ready, mut last_starts) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    let (mut neglected, mut plenty) = (BTreeMap::new(), Plenty::default());
    while sim.is_stormy() {
        sleep(SAMPLE_EVERY).await;
        plenty.check(sim);
        let (world, now) = (sim.world(), sim.now());
        idle = first_seen(idle_workers(&world, &mut last_starts), &idle, now);
        let (plain, needy): (Vec<_>, Vec<_>) =
            world.work_databases().flat_map(ready_tasks).partition(|(_, needs)| needs.is_empty());
        ready = first_seen(plain.into_iter().map(|(task, _)| task).collect(), &ready, now);
        neglected = first_seen(beside_empty_workers(&world, &needy, idle.keys()), &neglected, now);
        let longest = neglected.iter().find(|&(_, &since)| now - since > TOO_LONG);
        ensure!(PROGRESS, longest.is_none(), "a task with needs waits beside an empty worker: {longest:?}");
        let widest = idle.iter().rfind(|&(_, &since)| now - since > TOO_LONG);
        let narrowest = ready.iter().find(|&(_, &since)| now - since > TOO_LONG);
        if let (Some((worker, _)), Some((task, _))) = (widest, narrowest) {
            ensure!(PROGRESS, task.0 > worker.0, "task {task:?} waits beside the idle worker {worker:?}");
        }
    }
}

fn beside_empty_workers<'a>(
    world: &World,
    tasks: &[(Ready, Needs)],
    idle: impl Iterator<Item = &'a Idle>,
) -> Vec<(Ready, Idle)> {
    let mut pairs = Vec::new();
    for &idle @ (free, id, _) in idle.filter(|_| !tasks.is_empty()) {
        let row = world.work_databases().find_map(|database| os(database).scheduler.worker_rows.get(&id));
        if let Some(worker) = row.map(|row| &row.worker).filter(|worker| worker.slots == free) {
            let fitting =
                tasks.iter().filter(|(task, needs)| task.0 <= free && worker.equipment.suits(needs));
            pairs.extend(fitting.map(|&(task, _)| (task, idle)));
        }
    }
    pairs
}

/// Since when each of `sample` has been in every sample.
fn first_seen<T: Ord + Copy>(
    sample: Vec<T>,
    before: &BTreeMap<T, Duration>,
    now: Duration,
) -> BTreeMap<T, Duration> {
    sample.into_iter().map(|it| (it, before.get(&it).copied().unwrap_or(now))).collect()
}

/// The idle workers. Each is listed for every width that it has room for. Going from partition to partition does not
/// make a worker any less idle.
fn idle_workers(world: &World, last_starts: &mut BTreeMap<WorkerId, Time>) -> Vec<Idle> {
    let mut workers = BTreeMap::<WorkerId, (u32, u32)>::new();
    for (id, session) in world.work_databases().flat_map(|database| os(database).scheduler.sessions.iter()) {
        let (busy, free) = workers.entry(id.worker).or_default();
        (*busy, *free) = (*busy + session.busy, *free + session.free());
        let last_start = last_starts.entry(id.worker).or_default();
        *last_start = session.last_start.max(*last_start);
    }
    let kept: Vec<_> = world.work_databases().flat_map(kept_workers).collect();
    let mut idle = Vec::new();
    for (worker, (_, free)) in workers.into_iter().filter(|(id, (busy, _))| *busy == 0 || !kept.contains(id))
    {
        idle.extend((1..=free).map(|width| (width, worker, last_starts[&worker])));
    }
    idle
}

/// The workers that may be kept for wide tasks: one for each ready task that will fit it when more of its slots are
/// free, and does not fit yet.
fn kept_workers(database: &Database) -> Vec<WorkerId> {
    let mut offers: Vec<_> =
        os(database).scheduler.sessions.iter().filter(|(_, session)| session.free() > 0).collect();
    offers.sort_by_key(|(_, session)| Reverse(session.free()));
    let (plain, needy): (Vec<_>, Vec<_>) =
        ready_tasks(database).into_iter().partition(|(_, needs)| needs.is_empty());
    // A wide task with needs keeps a worker on which its amounts are free, which need not be the emptiest.
    let for_needs = offers.extract_if(.., |(_, session)| {
        let gathers = |(task, needs): &(Ready, Needs)| {
            session.free() < task.0 && session.free_amounts().covers(&needs.amounts)
        };
        needy.iter().any(gathers)
    });
    let for_needs: Vec<_> = for_needs.map(|(id, _)| id.worker).collect();
    let mut widths: Vec<_> = plain.into_iter().map(|(task, _)| task.0).collect();
    for (width, since) in os(database).scheduler.claims.widths_and_ticks() {
        let waited = database.ticks() - since;
        let spell_ends = 40 * (waited / 40 + 1).next_power_of_two();
        if 4 * waited >= 3 * spell_ends {
            widths.extend((0..spell_ends / 20).map(|_| width));
        }
    }
    widths.sort_unstable();
    let keep = |width| {
        let emptiest =
            offers.iter().position(|(_, session)| session.free() < width && width <= session.capacity)?;
        Some(offers.remove(emptiest).0.worker)
    };
    widths.into_iter().rev().filter_map(keep).chain(for_needs).collect()
}

fn ready_tasks(database: &Database) -> Vec<(Ready, Needs)> {
    let mut ready = Vec::new();
    for (&job, part) in &os(database).scheduler.parts {
        for (number, task) in
            part.tasks.iter_from(0).filter(|(_, task)| part.state_of(task) == TaskState::Ready)
        {
            if !matches!(
                os(database).scheduler.obstacle(job, number),
                Some(Obstacle::Names | Obstacle::FileTurn | Obstacle::Paused)
            ) {
                ready
                    .push(((task.slots, job, database.here(), number, task.leased_at), task.needs().clone()));
            }
        }
    }
    ready
}
