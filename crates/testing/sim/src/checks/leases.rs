//! What workers really do, whatever the tables say: a task runs on one worker at a time, and each worker stays within
//! its slots, memory and resources. No two tasks have one GPU.
//!
//! A paused process runs nothing, so its tasks may start elsewhere. It must stop them as it wakes.

use crate::promise::{ONE_LEASE, REASSIGNMENT};
use crate::sim::{Sim, os};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_protocol::resources::{Demand, Equipment, GPU};
use tablestack_protocol::{SessionId, WorkerId};
use tablestack_sim_core::record::{self, count, ensure};
use tablestack_sim_core::world::{Endpoint, lock};
use tablestack_worker::{Lease, Observer};
use tokio::time::{Instant, sleep};

const REASSIGN_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Leases(Mutex<State>);

#[derive(Default)]
struct State {
    running: Vec<Running>,
    paused_until: BTreeMap<Endpoint, Instant>,
    incarnations: BTreeMap<(Endpoint, usize), WorkerId>,
}

struct Running {
    place: Endpoint,
    lease: Lease,
    /// Whether the task has since started elsewhere.
    superseded: bool,
}

struct Watcher {
    leases: Arc<Leases>,
    place: Endpoint,
    slots: u32,
    equipment: Equipment,
}

impl Leases {
    pub fn observer(
        self: &Arc<Leases>,
        place: Endpoint,
        slots: u32,
        equipment: Equipment,
    ) -> Arc<dyn Observer> {
        Arc::new(Watcher { leases: self.clone(), place, slots, equipment })
    }

    pub fn pause(&self, place: Endpoint, time: Duration) {
        lock(&self.0).paused_until.insert(place, Instant::now() + time + Duration::from_millis(1));
    }

    /// Forgets a process that has been killed, and returns the sessions that it was running tasks for.
    pub fn bury(&self, place: Endpoint) -> Vec<SessionId> {
        lock(&self.0).running.extract_if(.., |it| it.place == place).map(|it| it.lease.session).collect()
    }
}

impl Observer for Watcher {
    fn started(&self, lease: &Lease) {
        count("worker: started a task");
        let State { running, paused_until, incarnations } = &mut *lock(&self.leases.0);
        if incarnations
            .insert((self.place, lease.worker_index), lease.session.worker)
            .is_some_and(|it| it != lease.session.worker)
        {
            count("worker: was reborn");
        }
        let (mut busy, mut demand) = (lease.slots, Demand::clone(&lease.needs));
        let mut gpus = BTreeSet::from_iter(lease.gpus.positions());
        for other in running.iter_mut() {
            if (other.lease.job, other.lease.partition, other.lease.task)
                == (lease.job, lease.partition, lease.task)
            {
                let is_paused = paused_until.get(&other.place).is_some_and(|&until| Instant::now() <= until);
                ensure!(ONE_LEASE, is_paused, "{lease:?} starts while {:?} runs", other.lease);
                count("worker: a paused worker's task started elsewhere");
                other.superseded = true;
            }
            if (other.place, other.lease.worker_index) == (self.place, lease.worker_index) {
                busy += other.lease.slots;
                demand.amounts = demand.amounts.plus(&other.lease.needs.amounts);
                gpus.extend(other.lease.gpus.positions());
            }
        }
        ensure!(ONE_LEASE, busy <= self.slots, "{lease:?} makes {busy} busy slots of {}", self.slots);
        ensure!(ONE_LEASE, self.equipment.suits(&demand), "{lease:?} makes its worker's tasks need {demand}");
        let distinct = gpus.range(..self.equipment.amounts.count(GPU) as usize).count() as u32;
        ensure!(ONE_LEASE, distinct == demand.amounts.count(GPU), "{lease:?} lacks GPUs of its own");
        running.push(Running { place: self.place, lease: lease.clone(), superseded: false });
    }

    fn vacated(&self, lease: &Lease) {
        count("worker: saved without slots");
        let running = &mut lock(&self.leases.0).running;
        running.iter_mut().filter(|it| it.lease == *lease).for_each(|it| it.lease.slots = 0);
    }

    fn stopped(&self, lease: &Lease) {
        let State { running, paused_until, .. } = &mut *lock(&self.leases.0);
        for stopped in running.extract_if(.., |it| it.lease == *lease) {
            let in_time = paused_until.get(&self.place).is_some_and(|&until| Instant::now() <= until);
            ensure!(ONE_LEASE, !stopped.superseded || in_time, "{lease:?} ran on after a pause");
        }
    }
}

/// Waits until the sessions of a worker that has just died hold no lease. Their tasks are then queued
/// again, in the same entry, and start as soon as there is a slot.
pub async fn await_reassignment(sim: &Sim, sessions: &[SessionId]) {
    let died_at = sim.now();
    let is_held = || {
        sim.world().work_databases().any(|database| {
            sessions
                .iter()
                .filter_map(|id| os(database).scheduler.sessions.get(id))
                .any(|session| !session.leases.is_empty())
        })
    };
    record::add("check: leases of dead workers timed", sessions.len() as u64);
    while is_held() && sim.now() - died_at <= REASSIGN_WITHIN {
        sleep(Duration::from_millis(50)).await;
    }
    let took = sim.now() - died_at;
    ensure!(REASSIGNMENT, took <= REASSIGN_WITHIN, "a worker that died at {died_at:?} still has leases");
    record::time("reassignment", took);
}
