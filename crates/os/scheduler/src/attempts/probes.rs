//! Ending the [waits](super::waits) for inputs. Each keeper of something that is missing is probed now and then.
//!
//! The keeper is asked about all that it can judge: whether it is up, and whether a volume has moved. It cannot judge stranded
//! bytes. For those, one waiting task is let out as a *scout*. The waits take turns at that, and so do the tasks of a wait.
//! Unless the scout is given back too, all the keeper's stranded bytes count as found. A wrong guess costs only an attempt.
//!
//! Nobody tells a waiting task that its input has been replaced. So after each probe the keeper's tasks are queued again.
//! A task that still lacks something goes aside again, and takes no slot.

use crate::context::Context;
use crate::tables::{Lack, Missing, Probe, Scheduler, Task, Until, Waits};
use serde::{Deserialize, Serialize};
use tablestack_engine::{Handle, Message, Sender, System, Txn};
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::SCHEDULER;
use tablestack_protocol::{JobId, PartitionId, TaskNumber};

const PROBE_TICKS: u64 = 300;
/// The rest before the first scout. It doubles each time, up to a minute.
const REST_TICKS: u64 = 150;
const MAX_DOUBLINGS: u8 = 2;
/// Twice the time in which a worker gives up a fetch.
const SCOUT_TICKS: u64 = 300;
/// How many waiting tasks an entry queues again.
const REQUEUED_AN_ENTRY: usize = 512;
/// The list of moved volumes begins anew at this length.
const MAX_MOVED: usize = 1 << 16;

#[derive(Serialize, Deserialize)]
pub(crate) enum WaitMessage {
    /// It is answered only if that is within reach.
    Probe(Missing),
    Found(Missing),
}

impl Message for WaitMessage {
    const TO: ServiceId = SCHEDULER;
    const NUMBER: u8 = 9;
}

impl Handle<Scheduler> for WaitMessage {
    fn handle(self, Scheduler { waits, .. }: &mut Scheduler, Context { txn, .. }: Context, from: Sender) {
        match self {
            WaitMessage::Probe(Missing::Volume(volume)) if !txn.is_within_reach(volume) => {}
            WaitMessage::Probe(missing) => txn.send(from.partition, &WaitMessage::Found(missing)),
            WaitMessage::Found(missing) => {
                if let Missing::Volume(volume) = missing {
                    if waits.moved_volumes.len() >= MAX_MOVED {
                        waits.moved_volumes = Default::default();
                    }
                    waits.moved_volumes.insert(volume, ());
                }
                waits.end(Lack { keeper: from.partition, missing });
            }
        }
    }
}

impl Probe {
    pub(super) fn has_out(&self, task: (JobId, TaskNumber)) -> bool {
        self.is_out && self.scout.is_some_and(|(_, job, number)| (job, number) == task)
    }
}

impl Waits {
    pub(super) fn schedule_probe(&mut self, system: &System, keeper: PartitionId) {
        self.probes
            .get_or_insert_with(&keeper, || Probe { due: system.ticks() + PROBE_TICKS, ..Probe::default() });
    }

    /// A task has found some of the keeper's bytes stranded. Returns the tick since which any are.
    pub(super) fn note_vain_attempt(
        &mut self,
        system: &System,
        keeper: PartitionId,
        task: (JobId, TaskNumber),
    ) -> Option<u64> {
        let probe = self.probes.get_mut(&keeper)?;
        if probe.stranded_since.is_none() {
            (probe.stranded_since, probe.due) = (Some(system.ticks()), system.ticks() + REST_TICKS);
        } else if probe.has_out(task) {
            (probe.is_out, probe.in_vain) = (false, probe.in_vain.saturating_add(1));
            probe.due = system.ticks() + (REST_TICKS << probe.in_vain.min(MAX_DOUBLINGS));
            self.recheck(keeper);
        }
        self.probes.get(&keeper)?.stranded_since
    }

    /// The scout's files have been replaced, so its fate will say nothing about stranded bytes.
    pub(super) fn dismiss_scout(&mut self, system: &System, keeper: PartitionId) {
        if let Some(probe) = self.probes.get_mut(&keeper) {
            (probe.is_out, probe.due) = (false, system.ticks() + REST_TICKS);
        }
        self.recheck(keeper);
    }

    /// Has all the keeper's tasks look at their files again, unless some are doing so already.
    pub(super) fn recheck(&mut self, keeper: PartitionId) {
        let first = Lack { keeper, missing: Missing::Bytes };
        if self.rechecks.iter_from(&first).next().is_none_or(|(lack, _)| lack.keeper != keeper) {
            for missing in Vec::from_iter(self.of(keeper, first.missing).map(|row| row.0)) {
                self.rechecks.insert(Lack { keeper, missing }, (JobId(0), 0));
            }
        }
    }

    fn end(&mut self, lack: Lack) {
        if self.rows.remove(&lack).is_some() {
            self.rechecks.insert(lack, (JobId(0), 0));
        }
        if self.of(lack.keeper, Missing::Answers).next().is_none() {
            self.probes.remove(&lack.keeper);
        }
    }

    fn end_all(&mut self, keeper: PartitionId, picked: impl Fn(&Missing) -> bool) {
        let ended = Vec::from_iter(self.of(keeper, Missing::Answers).map(|row| row.0).filter(picked));
        ended.into_iter().for_each(|missing| self.end(Lack { keeper, missing }));
    }

    fn end_stranding(&mut self, system: &System, keeper: PartitionId) {
        self.end_all(keeper, |missing| matches!(missing, Missing::Files(..)));
        if let Some(probe) = self.probes.get_mut(&keeper) {
            *probe = Probe { due: system.ticks() + PROBE_TICKS, ..Probe::default() };
        }
    }
}

impl Scheduler {
    pub(crate) fn review_waits(&mut self, txn: &mut Txn) {
        if self.waits.probes.is_empty() {
            return;
        }
        let (ticks, last_return) = (txn.ticks(), txn.holders.last_return);
        let has_holder_returned = last_return >= std::mem::replace(&mut self.waits.reviewed_at, ticks);
        for (keeper, probe) in Vec::from_iter(self.waits.probes.iter().cloned()) {
            if has_holder_returned {
                self.waits.end_all(keeper, |missing| matches!(missing, Missing::Volume(_)));
            }
            // Every store contains a holder, so a return may bring stranded bytes back. The rest keeps a holder that comes
            // and goes from filling the slots with attempts in vain.
            let is_back = probe.stranded_since.is_some_and(|it| last_return > it && ticks >= it + REST_TICKS);
            let has_found = |(_, job, number)| {
                ticks >= probe.due || !self.is_open(job) || self.task(job, number).is_none_or(Task::has_ended)
            };
            if is_back || probe.is_out && probe.scout.is_some_and(has_found) {
                self.waits.end_stranding(txn, keeper);
            } else if ticks >= probe.due {
                self.probe(txn, keeper);
            }
        }
    }

    fn probe(&mut self, txn: &mut Txn, keeper: PartitionId) {
        for missing in Vec::from_iter(self.waits.of(keeper, Missing::Answers).map(|row| row.0)) {
            let lack = Lack { keeper, missing };
            // A lack of all bytes stays on record for the readers that are still to come.
            if missing != Missing::Bytes && self.first_waiter(lack, (JobId(0), 0)).is_none() {
                self.waits.end(lack);
            } else if missing < Missing::FIRST_FILES && !txn.is_stalled(keeper) {
                txn.send(keeper, &WaitMessage::Probe(missing));
            }
        }
        if self.let_out_scout(txn, keeper).is_none() {
            self.waits.end_stranding(txn, keeper);
            self.waits.recheck(keeper);
        }
    }

    /// `None` means that nobody waits for stranded bytes, or that the next one's job has gone.
    fn let_out_scout(&mut self, system: &System, keeper: PartitionId) -> Option<()> {
        let last = self.waits.probes.get(&keeper)?.scout.map(|(missing, ..)| missing);
        let stranded = || self.waits.of(keeper, Missing::FIRST_FILES);
        let (missing, wait) = stranded().find(|row| Some(row.0) > last).or_else(|| stranded().next())?;
        let lack = Lack { keeper, missing };
        let (job, number) =
            self.first_waiter(lack, wait.next_scout).or(self.first_waiter(lack, (JobId(0), 0)))?;
        self.waits.rows.get_mut(&lack)?.next_scout = (job, number.saturating_add(1));
        let probe = self.waits.probes.get_mut(&keeper)?;
        (probe.scout, probe.is_out, probe.due) =
            (Some((missing, job, number)), true, system.ticks() + SCOUT_TICKS);
        self.stop_waiting(lack, job, number)
    }

    /// Queues some of the tasks that are to look at their inputs again.
    pub(crate) fn requeue_waiters(&mut self) {
        for _ in 0..REQUEUED_AN_ENTRY {
            let Some(&(lack, from)) = self.waits.rechecks.first() else { return };
            if let Some((job, number)) = self.first_waiter(lack, from) {
                self.waits.rechecks.insert(lack, (job, number.saturating_add(1)));
                self.stop_waiting(lack, job, number);
            } else {
                self.waits.rechecks.remove(&lack);
            }
        }
    }

    /// Forgets the waiting tasks of a job that has been stopped, since an outage may outlast the job.
    pub(super) fn drop_waiters(&mut self, job: JobId) {
        let begun = self.waits.rows.iter().map(|row| row.0);
        for lack in Vec::from_iter(begun.chain(self.waits.rechecks.iter().map(|row| row.0))) {
            let until = Until::Found(lack);
            self.deferred.drain_from(&(until, job, 0), |key| (key.0, key.1) == (until, job), |_, _| {});
            if matches!(lack.missing, Missing::Volume(_)) && self.first_waiter(lack, (JobId(0), 0)).is_none()
            {
                self.waits.end(lack);
            }
        }
    }

    fn stop_waiting(&mut self, lack: Lack, job: JobId, number: TaskNumber) -> Option<()> {
        self.deferred.remove(&(Until::Found(lack), job, number));
        self.part_if_open(job)?.requeue(number);
        Some(())
    }

    fn first_waiter(&self, lack: Lack, (job, number): (JobId, TaskNumber)) -> Option<(JobId, TaskNumber)> {
        let &((until, job, number), ()) =
            self.deferred.iter_from(&(Until::Found(lack), job, number)).next()?;
        (until == Until::Found(lack)).then_some((job, number))
    }
}
