//! What must hold between any two entries.

use crate::tables::{Part, Pending, Scheduler, Task, Until, WorkerRow};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_engine::check;
use tablestack_protocol::exchange::Worker;
use tablestack_protocol::resources::Amounts;
use tablestack_protocol::tasks::{Obstacle, TaskState};
use tablestack_protocol::{JobId, TaskNumber};
use tablestack_tables::Shared;

/// The tasks that have leases, and the state that each should be in.
type Leased = BTreeMap<(JobId, TaskNumber), TaskState>;

/// Idle workers too are sent from one partition to another.
pub(crate) const DRAINING_SESSIONS: &str = "draining sessions";

impl Scheduler {
    pub(crate) fn check_all(&self) -> Result<(), String> {
        let leased = self.check_sessions()?;
        self.check_staged()?;
        self.check_holds()?;
        self.check_waits()?;
        let parts = self.parts.iter().filter_map(|(&job, part)| Some((job, part.open()?)));
        check!(self.queues.agrees_with(parts), "the queues disagree with the jobs' parts");
        for (id, WorkerRow { worker, .. }) in self.worker_rows.iter() {
            let is_found = self.worker_rows_named(&worker.name).any(|(found, _)| found == *id);
            check!(is_found, "worker row {} is not found by its name", worker.name);
        }
        for (&job, part) in self.parts.iter().filter(|(_, part)| !part.removed) {
            check!(!self.empty_parts.contains(&job), "job {job} has two parts");
            check_tasks(job, part, &leased)?;
            check_roster(job, part)?;
            check_kinds(job, part)?;
            check_memory(job, part)?;
        }
        Ok(())
    }

    fn check_waits(&self) -> Result<(), String> {
        for &((until, job, number), ()) in self.deferred.iter() {
            let Until::Found(lack) = until else { continue };
            let is_probed = self.waits.rows.contains(&lack) && self.waits.probes.contains(&lack.keeper);
            let is_due = self.waits.rechecks.get(&lack).is_some_and(|&next| next <= (job, number));
            check!(is_probed || is_due, "nothing will end the wait of task {number} for {lack:?}");
        }
        Ok(())
    }

    pub(crate) fn count_rows(&self) -> Vec<(&'static str, usize)> {
        let sessions = || self.sessions.iter().map(|(_, session)| session);
        vec![
            ("parts of jobs", self.parts.len() + self.empty_parts.len()),
            ("rows of the queues", self.queues.rows()),
            ("deferred tasks", self.deferred.len()),
            ("waits for inputs", self.waits.rows.len() + self.waits.probes.len() + self.waits.rechecks.len()),
            ("rows about turns on files", self.file_turns.rows()),
            ("claims on slots", self.claims.queues.len() + self.claims.holds.len()),
            ("referred tasks", self.referrals.waiting()),
            ("leases", sessions().map(|session| session.leases.len()).sum()),
            ("staged parts of effects", self.staged.parts()),
            (DRAINING_SESSIONS, sessions().filter(|session| session.draining).count()),
        ]
    }

    /// Also returns the tasks that have leases.
    fn check_sessions(&self) -> Result<Leased, String> {
        let mut leased = Leased::new();
        for (id, session) in self.sessions.iter() {
            let leases =
                |is_reserved| session.leases.iter().filter(move |lease| lease.is_reserved == is_reserved);
            let [busy, reserved] =
                [false, true].map(|which| leases(which).map(|lease| lease.slots).sum::<u32>());
            check!(reserved == session.reserved, "{id:?} miscounts its reserved slots");
            check!(leases(true).count() == session.reservations.len(), "{id:?} misqueues its reservations");
            let held = session.lent - session.released;
            check!(busy == session.busy, "{id:?} counts {} busy slots, and leases {busy}", session.busy);
            check!(u64::from(busy) <= held && held <= session.capacity.into(), "{id:?} is over its slots");
            let needed =
                session.leases.iter().fold(Amounts::NONE, |sum, lease| sum.plus(&lease.needs.amounts));
            check!(needed == session.busy_amounts, "{id:?} miscounts its busy memory or resources");
            check!(session.lent_amounts.covers(&needed), "{id:?} is over its memory or resources");
            for lease in &session.leases {
                let state = if lease.is_reserved { TaskState::Reserved } else { TaskState::Running };
                check!(
                    leased.insert((lease.job, lease.task), state).is_none(),
                    "task {} has two leases",
                    lease.task
                );
            }
        }
        Ok(leased)
    }

    fn check_holds(&self) -> Result<(), String> {
        for &((job, number), _) in self.claims.holds.iter() {
            let is_fetching =
                matches!(self.obstacle(job, number), Some(Obstacle::Names | Obstacle::Congestion));
            check!(is_fetching, "slots are held for task {number} of job {job}, which fetches nothing");
        }
        Ok(())
    }

    fn check_staged(&self) -> Result<(), String> {
        let leases = self.sessions.iter().flat_map(|(_, session)| &session.leases);
        let weighed: u64 = leases.filter_map(|lease| Some(lease.finished.as_ref()?.staged.memory)).sum();
        let staged = self.staged.bytes();
        check!(staged == weighed, "{staged} bytes are staged, and leases have {weighed}");
        check!(weighed > 0 || self.staged.parts() == 0, "staged effects have outlived their lease");
        Ok(())
    }
}

fn check_kinds(job: JobId, part: &Part) -> Result<(), String> {
    let indexed = BTreeSet::from_iter(part.kinds.heads_from(None));
    let heads = part.all_heads().filter(|head| head.class.has_kind());
    // The index is empty before format 15.
    check!(indexed.is_empty() || heads.eq(indexed), "job {job} has a wrong index of its queues");
    Ok(())
}

fn check_tasks(job: JobId, part: &Part, leased: &Leased) -> Result<(), String> {
    let mut done = 0;
    let mut running = 0;
    let mut reserved = 0;
    for (number, task @ Task { id, state, .. }) in part.tasks.iter_from(0) {
        check!(
            task.is_leased().then_some(state) == leased.get(&(job, number)),
            "task {id} is {state:?}, against its leases"
        );
        let counts_mail = |pending: &Pending| {
            part.mail_of(number, pending, pending.consumed).count()
                == (pending.arrived - pending.consumed) as usize
        };
        check!(task.pending().is_none_or(counts_mail), "task {id} miscounts its mail");
        done += u64::from(*state == TaskState::Done);
        running += u32::from(*state == TaskState::Running);
        reserved += u32::from(*state == TaskState::Reserved);
    }
    check!(
        (done, running, reserved) == (part.progress.done, part.running(), part.reservations),
        "job {job} miscounts its tasks"
    );
    check!(part.messages().count() as u64 == part.unconsumed, "job {job} miscounts its mail");
    for place in part.places() {
        let is_ready = part.tasks.get(place.number).is_some_and(|task| task.state == TaskState::Ready);
        check!(is_ready, "task {} of job {job} is queued, but not ready", place.number);
    }
    Ok(())
}

/// Checks that the index by worker finds the same rows as a full scan.
fn check_roster(job: JobId, part: &Part) -> Result<(), String> {
    let mut scanned = BTreeMap::<_, Vec<_>>::new();
    for (number, task) in part.tasks.iter_from(0).filter(|(_, task)| task.leased_at.0 > 0) {
        scanned.entry(task.worker).or_default().push(number);
    }
    for (id, tasks) in scanned {
        let is_named = |worker: &Worker| part.workers.named(&worker.name).any(|found| found == id);
        check!(part.workers.get(&id).is_some_and(is_named), "job {job} has no name for worker {id}");
        let own = part.given_to(id).filter(|(_, task)| task.worker == id);
        let mut found: Vec<_> = own.map(|(number, _)| number).collect();
        found.sort_unstable();
        check!(found == tasks, "job {job} has lost track of the tasks of worker {id}");
    }
    Ok(())
}

/// Checks that a part takes not much more memory than its tasks need.
fn check_memory(job: JobId, part: &Shared<Part>) -> Result<(), String> {
    let rows = || part.tasks.iter_from(0);
    let mentioned = rows().filter(|(_, task)| task.is_mentioned()).count();
    check!(rows().count() <= 4 * mentioned, "job {job} has far more rows than tasks");
    let is_idle = part.leases == 0 && part.queued() == 0 && part.unconsumed == 0;
    check!(is_idle || part.open().is_some(), "job {job} is folded, and not at rest");
    check!(part.unreported || !part.is_empty(), "job {job} has a whole part, and no rows");
    Ok(())
}
