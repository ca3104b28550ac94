//! What must hold on one partition between any two entries. The simulator checks it as it goes.

use crate::Kernel;
use crate::scheduler::{Pending, Visitor};
use std::collections::BTreeMap;
use tablestack_protocol::exchange::Worker;
use tablestack_protocol::tasks::TaskState;

macro_rules! ensure {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(format!($($message)*));
        }
    };
}

impl Kernel {
    /// Reads every row, and describes the first broken invariant.
    pub fn check(&self) -> Result<(), String> {
        self.check_scheduler()
            .and_then(|()| self.check_lookups())
            .and_then(|()| self.check_files())
            .map_err(|what| format!("partition {}: {what}", self.partition))
    }

    fn check_scheduler(&self) -> Result<(), String> {
        let mut leased = BTreeMap::new();
        for (id, grant) in self.scheduler.grants.iter() {
            let (busy, held) =
                (grant.leases.iter().map(|lease| lease.slots).sum::<u32>(), grant.lent - grant.released);
            ensure!(busy == grant.busy, "{id:?} counts {} busy slots, and leases {busy}", grant.busy);
            ensure!(u64::from(busy) <= held && held <= grant.capacity.into(), "{id:?} is over its slots");
            for lease in &grant.leases {
                ensure!(
                    leased.insert((lease.job, lease.task), id).is_none(),
                    "task {} has two leases",
                    lease.task
                );
            }
        }
        for (&job, part) in self.scheduler.parts.iter().filter(|(_, part)| !part.removed) {
            let (mut done, mut running) = (0, 0);
            for (number, task) in part.tasks.iter_from(0) {
                let is_running = task.state == TaskState::Running;
                ensure!(
                    is_running == leased.contains_key(&(job, number)),
                    "task {} is {:?}, against its leases",
                    task.id,
                    task.state
                );
                let counts_mail = |pending: &Pending| {
                    part.mail_of(number, pending, pending.consumed).count()
                        == (pending.arrived - pending.consumed) as usize
                };
                ensure!(task.pending().is_none_or(counts_mail), "task {} miscounts its mail", task.id);
                done += u64::from(task.state == TaskState::Done);
                running += u32::from(is_running);
            }
            ensure!((done, running) == (part.progress.done, part.leases), "job {job} miscounts its tasks");
            ensure!(part.messages().count() as u64 == part.unconsumed, "job {job} miscounts its mail");
            for (place, ()) in part.ready.iter() {
                let is_ready =
                    part.tasks.get(place.number).is_some_and(|task| task.state == TaskState::Ready);
                ensure!(is_ready, "task {} of job {job} is queued, but not ready", place.number);
            }
        }
        Ok(())
    }

    /// A lookup by a worker's name finds what a pass over all rows does.
    fn check_lookups(&self) -> Result<(), String> {
        for (id, Visitor { worker, .. }) in self.scheduler.visitors.iter() {
            let is_found = self.scheduler.visitors_named(&worker.name).any(|(found, _)| found == *id);
            ensure!(is_found, "visitor {} is not found by its name", worker.name);
        }
        for (job, part) in self.scheduler.parts.iter().filter(|(_, part)| !part.removed) {
            let mut scanned = BTreeMap::<_, Vec<_>>::new();
            for (number, task) in part.tasks.iter_from(0).filter(|(_, task)| task.started_at.0 > 0) {
                scanned.entry(task.worker).or_default().push(number);
            }
            for (id, tasks) in scanned {
                let is_named = |worker: &Worker| part.workers.named(&worker.name).any(|found| found == id);
                ensure!(part.workers.get(&id).is_some_and(is_named), "job {job} has no name for worker {id}");
                let own = part.given_to(id).filter(|(_, task)| task.worker == id);
                let mut found: Vec<_> = own.map(|(number, _)| number).collect();
                found.sort_unstable();
                ensure!(found == tasks, "job {job} has lost track of the tasks of worker {id}");
            }
        }
        Ok(())
    }

    fn check_files(&self) -> Result<(), String> {
        let files = &self.files;
        for (key, lent) in files.lent.iter().filter(|(_, lent)| lent.exclusive) {
            ensure!(
                lent.holders.len() == 1 && !files.entries.contains(key),
                "{key:?} is lent exclusively, and has a copy"
            );
        }
        let forgotten = files.forgotten_claim(self.partition);
        ensure!(forgotten.is_none(), "nothing will wake the claim on {forgotten:?}");
        let mut claims = 0;
        for (age, parked) in files.parked.iter() {
            let waiting = parked
                .keys
                .iter()
                .filter(|&key| files.claims.get(&(key.clone(), *age)).is_some_and(|claim| claim.waiting));
            ensure!(
                parked.missing + parked.looking > 0 && waiting.count() == parked.missing as usize,
                "{parked:?} waits for nothing"
            );
            claims += parked.keys.len();
        }
        ensure!(claims == files.claims.len(), "a claim has outlived its transaction");
        Ok(())
    }
}
