//! What workers really do, whatever the tables say: one runs a task at a time, and each within its slots.
//!
//! A paused process runs nothing, so its tasks may start elsewhere. It must stop them as it wakes.

use crate::record::{self, count, ensure};
use crate::world::{Place, Sim, lock};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_protocol::{GrantId, WorkerId};
use tablestack_worker::{Lease, Observer};
use tokio::time::{Instant, sleep};

const REASSIGN_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Leases(Mutex<State>);

#[derive(Default)]
struct State {
    running: Vec<Running>,
    paused_until: BTreeMap<Place, Instant>,
    lives: BTreeMap<(Place, usize), WorkerId>,
}

struct Running {
    place: Place,
    lease: Lease,
    /// Whether the task has since started elsewhere.
    superseded: bool,
}

struct Watcher {
    leases: Arc<Leases>,
    place: Place,
    slots: u32,
}

impl Leases {
    pub fn observer(self: &Arc<Leases>, place: Place, slots: u32) -> Arc<dyn Observer> {
        Arc::new(Watcher { leases: self.clone(), place, slots })
    }

    pub fn pause(&self, place: Place, time: Duration) {
        lock(&self.0).paused_until.insert(place, Instant::now() + time + Duration::from_millis(1));
    }

    /// Forgets a process that has been killed, and returns the grants that it was running tasks for.
    pub fn bury(&self, place: Place) -> Vec<GrantId> {
        lock(&self.0).running.extract_if(.., |it| it.place == place).map(|it| it.lease.grant).collect()
    }
}

impl Observer for Watcher {
    fn started(&self, lease: &Lease) {
        count("worker: started a task");
        let State { running, paused_until, lives } = &mut *lock(&self.leases.0);
        if lives
            .insert((self.place, lease.worker_index), lease.grant.worker)
            .is_some_and(|it| it != lease.grant.worker)
        {
            count("worker: was reborn");
        }
        let mut busy = lease.slots;
        for other in running.iter_mut() {
            if (other.lease.job, other.lease.partition, other.lease.task)
                == (lease.job, lease.partition, lease.task)
            {
                let is_paused = paused_until.get(&other.place).is_some_and(|&until| Instant::now() <= until);
                ensure!(OneLease, is_paused, "{lease:?} starts while {:?} runs", other.lease);
                count("worker: a paused worker's task started elsewhere");
                other.superseded = true;
            }
            if (other.place, other.lease.worker_index) == (self.place, lease.worker_index) {
                busy += other.lease.slots;
            }
        }
        ensure!(OneLease, busy <= self.slots, "{lease:?} makes {busy} busy slots of {}", self.slots);
        running.push(Running { place: self.place, lease: lease.clone(), superseded: false });
    }

    fn stopped(&self, lease: &Lease) {
        let State { running, paused_until, .. } = &mut *lock(&self.leases.0);
        for stopped in running.extract_if(.., |it| it.lease == *lease) {
            let in_time = paused_until.get(&self.place).is_some_and(|&until| Instant::now() <= until);
            ensure!(OneLease, !stopped.superseded || in_time, "{lease:?} ran on after a pause");
        }
    }
}

/// Waits until the grants of a worker that has just died hold no lease. Their tasks are then queued
/// again, in the same entry, and start as soon as there is a slot.
pub async fn await_reassignment(sim: &Sim, grants: &[GrantId]) {
    let died_at = sim.now();
    let is_held = || {
        sim.world().work_kernels().any(|kernel| {
            grants
                .iter()
                .filter_map(|id| kernel.scheduler.grants.get(id))
                .any(|grant| !grant.leases.is_empty())
        })
    };
    record::add("check: leases of dead workers timed", grants.len() as u64);
    while is_held() && sim.now() - died_at <= REASSIGN_WITHIN {
        sleep(Duration::from_millis(50)).await;
    }
    let took = sim.now() - died_at;
    ensure!(Reassignment, took <= REASSIGN_WITHIN, "a worker that died at {died_at:?} still has leases");
    record::amend(|outcome| outcome.slowest_reassignment = outcome.slowest_reassignment.max(took));
}
