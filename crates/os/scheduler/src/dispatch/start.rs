//! Starting one task: finding the files that it reads, and granting its lease.

use super::locality::{Choice, Sources, large};
use super::pool::Dispatch;
use crate::context::Context;
use crate::messages::notify;
use crate::tables::{Lease, Part, PartMut, QueueKey, Scheduler, Until};
use tablestack_engine::{OrBroken, System, Txn};
use tablestack_files::{Inputs, Starter, Trail, TxnTimestamp, Unapplied};
use tablestack_protocol::codec;
use tablestack_protocol::files::FileError;
use tablestack_protocol::programs::Program;
use tablestack_protocol::targets::Verb;
use tablestack_protocol::tasks::{Kind, Spec, TaskState, Work};
use tablestack_protocol::{Format, JobId, PartitionId, Path, SessionId, TaskNumber, WorkerId};

/// How many tasks may be fetching their inputs, however many slots are free.
const MAX_FETCHING: u64 = 4096;
/// So many may begin at once. Beyond that, their number grows by so many in a tick.
const FETCHING_AT_ONCE: u64 = 640;
const FETCHING_A_TICK: u32 = 256;
/// So many transactions may wait for names however late the other partitions are, since those may only have slow disks.
const ALWAYS_PARKED: usize = 256;
/// How many of a program's outputs must be seen not to exist before it starts. Its commit checks them all.
const OUTPUTS_CHECKED: usize = 10_000;

/// What has come of the search for a task's inputs.
enum Found {
    Inputs(Inputs),
    /// The task waits for names.
    Parked,
    /// The task has failed an attempt.
    Refused,
}

#[derive(PartialEq, Eq)]
pub(super) enum Start {
    Leased,
    /// The task waits for the names of its inputs.
    Fetching,
    /// The task has been [passed](super::passing), and is still in its place.
    Passed,
}

impl Scheduler {
    /// Takes a task from its queue. `None` means that it has been put aside. If it has large inputs, `choose` may give
    /// it to another session.
    #[allow(clippy::too_many_arguments)]
    pub(super) fn start(
        &mut self,
        cx: &mut Context,
        job: JobId,
        place: QueueKey,
        mut id: SessionId,
        is_reserved: bool,
        congested: &[PartitionId],
        choose: impl FnOnce(&Scheduler, &System, Sources<'_>) -> Choice,
    ) -> Option<Start> {
        self.pack_if_swollen(cx);
        let number = place.number;
        let serial = self.leases_granted + 1;
        // A growing job's tasks can overtake its announcement, which alone says what rights they have.
        let lacks_rights = job > self.newest_job && !cx.txn.map().teams.directories.is_empty();
        let mut part = self.edit_part(job).or_broken("a queued task has a part")?;
        part.leave_place(place);
        if lacks_rights {
            part.defer_while_paused(cx.txn, number);
            return None;
        }
        if part.put_aside(cx.txn, number, congested)? || part.fail_if_runaway(cx.txn, number) {
            return None;
        }
        let inputs = match part.find_inputs(cx, None, number)? {
            Found::Inputs(inputs) => inputs,
            Found::Parked => {
                part.count_fetch(cx.txn, 1);
                self.staging += 1;
                return Some(Start::Fetching);
            }
            Found::Refused => return None,
        };
        if let Some(lack) = part.lack(cx.txn, number, &inputs) {
            part.wait_for(number, lack);
            self.waits.begin(cx.txn, lack);
            return None;
        }
        let maker = part.maker_of_values(cx.txn, number);
        if (maker.is_some() || large(&inputs).next().is_some()) && cx.txn.format().has::<14>() {
            match choose(self, cx.txn, Sources { inputs: &inputs, maker }) {
                Choice::Same => {}
                Choice::Nearer(nearer) => id = nearer,
                Choice::Later => {
                    self.edit_part(job)?.take_place(place);
                    return Some(Start::Passed);
                }
            }
            let near_bytes = self.sessions.get(&id).map_or(0, |it| it.near_bytes(cx.txn, large(&inputs)));
            part = self.edit_part(job)?;
            let progress = &mut part.progress;
            progress.local_read_bytes = progress.local_read_bytes.saturating_add(near_bytes);
            progress.large_read_bytes =
                large(&inputs).fold(progress.large_read_bytes, |sum, it| sum.saturating_add(it.size));
        }
        let messages = part.begin_attempt(cx, number, id.worker, is_reserved)?;
        part.count_lease(place.slots, is_reserved);
        part.last_lease = serial;
        let is_capped = part.steering.terms.max_slots.is_some();
        part.read_bytes =
            inputs.files.iter().fold(part.read_bytes, |sum, it| sum.saturating_add(it.1.size()));
        self.leases_granted = serial;
        self.balancer.granted_in_tick += u64::from(cx.txn.format().has::<15>());
        self.claims.end(job, place);
        self.waits.note_start(cx.txn, (job, number), &inputs);

        let needs = self.needs_at(job, place);
        let session = self.open_session_mut(id)?;
        let lease_id = session.next_lease_id;
        let lease = Lease {
            lease_id,
            job,
            task: number,
            slots: place.slots,
            needs,
            is_reserved,
            is_stuck: false,
            inputs,
            messages,
            finished: None,
        };
        session.add_lease(lease, place.priority.0, is_capped, cx.txn.now());
        notify(cx.txn, id, lease_id);
        Some(Start::Leased)
    }

    /// Goes on with a task whose awaited inputs have arrived. If it is still `parked`, it may need more.
    pub(crate) fn resume_start(
        &mut self,
        cx: &mut Context,
        parked: Option<TxnTimestamp>,
        job: JobId,
        number: TaskNumber,
        trails: Vec<Trail>,
    ) {
        self.staging = self.staging.saturating_sub(1);
        let is_open = self.is_open(job);
        let Some(mut part) = is_open.then(|| self.edit_part(job)).flatten() else {
            return cx.files.unpark(cx.txn, parked);
        };
        part.count_fetch(cx.txn, -1);
        if let Some(pending) = part.tasks.edit(number).pending_mut() {
            pending.has_fetched = true;
            cx.files.keep_trails(&mut pending.trails, trails);
        }
        if parked.is_none() {
            part.requeue(number);
            return self.end_hold(cx.txn.ticks(), job, number);
        }
        match part.find_inputs(cx, parked, number) {
            Some(Found::Inputs(_)) => part.requeue(number),
            Some(Found::Parked) => {
                part.count_fetch(cx.txn, 1);
                self.staging += 1;
                return;
            }
            Some(Found::Refused) | None => {}
        }
        self.end_hold(cx.txn.ticks(), job, number);
    }

    /// Whether a job has so many tasks fetching their inputs that no more may begin to. They hold no slots, so without
    /// this its whole backlog would look for names at once. Jobs that fetch share the
    /// bounds equally, and each may have one such task.
    ///
    /// Loans and trails last only for seconds. If tasks wait longer than that, they lose the names that they have found
    /// and ask again, which makes all wait longer still. So the number of waiting tasks grows gradually, and no new task
    /// starts while the messages about names stand in a queue.
    pub(super) fn fetches_enough(
        &self,
        cx: &Context,
        dispatch: &Dispatch,
        job: JobId,
        next: TaskNumber,
        limit: u64,
    ) -> bool {
        let Some(part) = self.parts.get(&job) else { return false };
        let fetching = u64::from(part.fetching(cx.txn.ticks())) * u64::from(self.fetching_jobs.max(1));
        let is_burst =
            fetching >= FETCHING_AT_ONCE && self.staging >= FETCHING_A_TICK && cx.txn.format().has::<14>();
        let is_swamped = dispatch.outruns_a_receiver && cx.files.parked() >= ALWAYS_PARKED;
        if (is_swamped || is_burst)
            && let Some((_, pending)) = part.unfinished(next)
            && !pending.has_fetched
            && (is_swamped || !pending.spec.reads.is_empty())
        {
            return true;
        }
        fetching >= limit.min(MAX_FETCHING)
    }

    pub(super) fn count_fetching_jobs(&mut self, txn: &Txn) {
        let parts = self.queues.watched().filter_map(|job| self.parts.get(&job));
        self.fetching_jobs = parts.filter(|part| part.fetching(txn.ticks()) > 0).count() as u32;
    }
}

impl PartMut<'_> {
    /// Skips a withdrawn task, and keeps back one that is held, is paused or sends to a congested partition.
    /// Returns whether it did either.
    fn put_aside(&mut self, txn: &mut Txn, number: TaskNumber, congested: &[PartitionId]) -> Option<bool> {
        let (task, pending) = self.unfinished(number)?;
        let blocked = pending.spec.receivers.iter().map(|to| to.partition).find(|to| congested.contains(to));
        if task.is_withdrawn() {
            self.skip_withdrawn(txn, number);
        } else if task.is_held() {
            self.tasks.edit(number).state = TaskState::Waiting;
        } else if self.is_paused() {
            self.defer_while_paused(txn, number);
        } else if let Some(to) = blocked {
            self.deferred.insert((Until::Room(to), self.job, number), ());
        } else {
            return Some(false);
        }
        Some(true)
    }

    fn find_inputs(
        &mut self,
        cx: &mut Context,
        parked: Option<TxnTimestamp>,
        number: TaskNumber,
    ) -> Option<Found> {
        let (_, pending) = self.unfinished(number)?;
        let is_program = Kind::of(&pending.spec.work) == Some(Kind::Exec);
        let program = || is_program.then(|| self.program(number, &pending.spec)).flatten();
        if let Some(objection) = self.objection_to_start(cx.txn, self.reads(number, pending), program) {
            cx.files.unpark(cx.txn, parked);
            self.count_attempt(number);
            self.fail_attempt(cx.txn, number, &objection);
            return Some(Found::Refused);
        }
        // In a job that reuses, the worker looks at the outputs.
        let outputs =
            if is_program && !self.reuses { self.first_outputs(number, &pending.spec) } else { Vec::new() };
        let reads = || self.reads(number, pending);
        let starter = Starter {
            job: self.job,
            task: number,
            parked,
            trails: &pending.trails,
            is_program,
            outputs: &outputs,
        };
        let format = cx.txn.format();
        match cx.files.find_inputs(cx.txn, starter, reads, || consumed_paths(&pending.spec, format)) {
            Ok(inputs) => Some(Found::Inputs(inputs)),
            Err(Unapplied::Parked(_)) => Some(Found::Parked),
            Err(Unapplied::Refused(error)) => {
                self.count_attempt(number);
                let is_folder = is_program && matches!(error, FileError::IsADirectory(_));
                let hint = if is_folder { "; in `inputs`, the name of a folder ends in /" } else { "" };
                self.fail_attempt(cx.txn, number, &format!("{error}{hint}"));
                Some(Found::Refused)
            }
            Err(Unapplied::Overtaken(path)) => {
                self.count_attempt(number);
                self.fail_attempt(
                    cx.txn,
                    number,
                    &format!("it reads {path}, which a later job has replaced"),
                );
                Some(Found::Refused)
            }
            Err(
                Unapplied::InputChanged(_)
                | Unapplied::Outdated(_)
                | Unapplied::Remnant(_)
                | Unapplied::Objection(_),
            ) => None.or_broken("only a commit finds an input changed"),
        }
    }

    /// Marks the task as given to `worker`. Returns how many messages its lease consumes.
    fn begin_attempt(
        &mut self,
        cx: &mut Context,
        number: TaskNumber,
        worker: WorkerId,
        is_reserved: bool,
    ) -> Option<u32> {
        let (_, pending) = self.unfinished(number)?;
        let reads = self.reads(number, pending);
        let dependants = pending.dependants_places(cx.txn.format());
        cx.files.expect_outputs(cx.txn, reads, dependants);
        let messages =
            if pending.spec.in_steps { self.set_aside_for_step(number)? } else { pending.unread() };
        self.count_attempt(number);

        let now = cx.txn.now();
        let worker_rows = self.worker_rows;
        let describe = || {
            let row = worker_rows.get(&worker).or_broken("a worker's row outlives its sessions")?;
            Some(row.worker.clone())
        };
        let part: &mut Part = self;
        let task = part.tasks.edit(number);
        part.workers.assign((number, task), worker, now, describe);
        if is_reserved {
            task.state = TaskState::Reserved;
        } else {
            task.take_slots(now);
        }
        Some(messages)
    }
}

impl Part {
    fn first_outputs(&self, number: TaskNumber, spec: &Spec) -> Vec<Path> {
        let outputs = self.program(number, spec).into_iter().flat_map(|program| program.outputs);
        outputs.take(OUTPUTS_CHECKED).map(|(_, path)| path).collect()
    }

    fn program(&self, number: TaskNumber, spec: &Spec) -> Option<Box<Program>> {
        let work = match spec.section {
            None => spec.work.decode(),
            Some(_) => {
                let stretches = Vec::from_iter(self.sections.of(number).map(|it| &it.work.bytes()[..]));
                codec::decode_versioned(&stretches.concat())
            }
        };
        if let Ok(Work::Exec(program)) = work { Some(program) } else { None }
    }

    /// The lease after a step belongs to the same attempt.
    fn count_attempt(&mut self, number: TaskNumber) {
        let task = self.tasks.edit(number);
        if task.history().is_some_and(|history| history.stepped)
            && let Some(history) = task.history_mut()
        {
            history.stepped = false;
        } else {
            self.progress.reruns += u64::from(task.attempts > 0);
            task.attempts = task.attempts.saturating_add(1);
        }
    }
}

/// The paths that a task has declared it will move or delete.
fn consumed_paths(spec: &Spec, format: Format) -> Vec<Path> {
    match Kind::of(&spec.work)
        .filter(|&kind| {
            (kind == Kind::Sim || kind == Kind::Exec && format.has::<14>()) && spec.section.is_none()
        })
        .map(|_| spec.work.decode())
    {
        Some(Ok(work)) => work.paths(&[Verb::Removes]).map(|(path, _)| path.clone()).collect(),
        _ => Vec::new(),
    }
}
