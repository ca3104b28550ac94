//! How tasks wait for each other: by counting.
//!
//! A task knows only how many tasks and messages it waits for. A task that ends tells those that wait for it by a
//! partition message, whether they are on this partition or another.

use crate::messages::{SchedulerMessage, Telling};
use crate::tables::{IN_ROW, Part, PartMut, Pending, Task};
use smol_str::format_smolstr;
use tablestack_engine::{OrBroken, Txn};
use tablestack_protocol::mail::Body;
use tablestack_protocol::tasks::{NewTask, TaskState};
use tablestack_protocol::{Name, TaskNumber, TaskRef, Time};

/// How many further followers are told of a task's end in one step.
const FOLLOWERS_A_STEP: u32 = 4096;
/// A task with more followers dooms them in a chore. So a wide graph is skipped depth first, and its millions of messages
/// never stand in a queue, ahead of other jobs' few.
const DOOMED_AT_ONCE: usize = 64;

impl PartMut<'_> {
    /// Saves a task's row, unless it has one or some of its sections have yet to come.
    pub(crate) fn define(&mut self, txn: &mut Txn, new: NewTask) {
        if self.tasks.get(new.number).is_some_and(Task::is_defined) {
            return;
        }
        let Some(spec) = self.sections.keep(new.number, new.spec) else { return };
        self.index(&new.id, new.number);
        self.progress.tasks += 1;
        let part: &mut Part = self;
        let task = part.tasks.edit(new.number);
        task.id = new.id;
        task.slots = new.slots;
        task.begin_to_wait(txn.now());
        if let Some(pending) = task.pending_mut().or_broken("a task is defined before it is done") {
            pending.spec = spec;
            task.follow(&part.steering);
        }
        self.count_reads(new.number);
        self.reconsider(txn, new.number);
    }

    /// Makes `later` wait for `earlier`, which may have ended already, or not have been defined yet.
    pub(crate) fn add_follower(&mut self, txn: &mut Txn, earlier: TaskNumber, later: TaskRef) {
        let job = self.job;
        let part: &mut Part = self;
        let task = part.tasks.edit(earlier);
        match task.pending_mut() {
            Some(pending) if pending.followers.len() >= IN_ROW && txn.format().has::<15>() => {
                part.further_followers.push(earlier, later)
            }
            Some(pending) => pending.followers.push(later),
            None => {
                let since = txn.format().has::<15>().then_some(task.finished_at);
                return self.tell_of_done(txn, earlier, &[later], since);
            }
        }
        // The task may have failed in an earlier round, since a retry revives tasks only gradually.
        if let Some(round) = task.given_up_in() {
            let doomed = SchedulerMessage::Doomed { job, task: later.number, round, cause: task.culprit() };
            txn.send(later.partition, &doomed);
        }
    }

    /// One of the task's prerequisites was done `at` that time.
    pub(crate) fn satisfy(&mut self, txn: &mut Txn, number: TaskNumber, at: Time) {
        let task = self.tasks.edit(number);
        // In an invalid job, a task may be done before all that claim to precede it.
        let Some(pending) = task.pending_mut() else { return };
        pending.satisfied = pending.satisfied.saturating_add(1);
        task.prompt(at);
        self.reconsider(txn, number);
    }

    /// The task can never start in this round, because task `cause` has failed.
    pub(crate) fn doom(&mut self, txn: &mut Txn, number: TaskNumber, cause: Name) {
        if self.tasks.get(number).is_some_and(|task| task.terms().follows_any_end) {
            let now = txn.now();
            self.satisfy(txn, number, now);
            // The critical path has only tasks that are done.
            let task = self.tasks.edit(number);
            if task.ready_at == now {
                task.begin_to_wait(now);
            }
            return;
        }
        let round = self.round;
        // A task may be done without the message that `cause` was to send it.
        let Some(history) = self.tasks.edit(number).history_mut() else { return };
        if history.doomed.as_ref().is_none_or(|(earlier, _)| *earlier < round) {
            history.doomed = Some((round, cause));
            self.reconsider(txn, number);
        }
    }

    /// Makes a waiting task ready, or skips it, if the time has come.
    pub(crate) fn reconsider(&mut self, txn: &mut Txn, number: TaskNumber) {
        let is_waiting =
            |task: &&Task| self.is_open() && task.is_defined() && task.state == TaskState::Waiting;
        let Some(task) = self.tasks.get(number).filter(is_waiting) else { return };
        let doomed = task.history().and_then(|history| history.doomed.as_ref());
        if let Some((_, cause)) = doomed.filter(|(round, _)| *round == self.round) {
            let error = format_smolstr!("it needs task {cause}, which failed");
            self.give_up(txn, number, TaskState::Skipped, error);
        } else if task.is_withdrawn() {
            self.skip_withdrawn(txn, number);
        } else if task.pending().is_some_and(Pending::can_start) && !task.is_held() {
            self.enqueue(number);
        }
    }

    /// The task must be in no queue, and have no lease.
    pub(crate) fn skip_withdrawn(&mut self, txn: &mut Txn, number: TaskNumber) {
        self.give_up(txn, number, TaskState::Skipped, Name::new_static("it was withdrawn"));
    }

    /// Ends a task as failed or skipped, and dooms all that wait for it. It keeps its specification and its messages,
    /// for a retry.
    pub(crate) fn give_up(&mut self, txn: &mut Txn, number: TaskNumber, state: TaskState, error: Name) {
        let job = self.job;
        let round = self.round;
        let Some(history) = self.history_mut(number) else { return };
        let is_cancelled = history.cancelled;
        let (state, error) = if is_cancelled {
            (TaskState::Skipped, Name::new_static("it was cancelled"))
        } else {
            (state, error)
        };
        history.error = Some(error);
        history.ended_in = round;
        match state {
            TaskState::Failed => self.progress.failed += 1,
            _ if is_cancelled => self.progress.cancelled += 1,
            _ => self.progress.skipped += 1,
        }
        self.announce_end(txn, number);

        let task = self.tasks.edit(number);
        task.state = state;
        task.finished_at = txn.now();
        let followers = task.pending().map_or(0, |pending| pending.followers.len());
        if followers > DOOMED_AT_ONCE && txn.format().has::<15>() {
            txn.put_off(&SchedulerMessage::Doom { job, number, round, followers: followers as u32 });
        } else {
            self.doom_dependants(txn, number, followers);
        }
        self.begin_telling(txn, number, Some(round));
    }

    /// Returns how many tasks it has told: the first `followers` in the row, and the receivers.
    pub(crate) fn doom_dependants(&self, txn: &mut Txn, number: TaskNumber, followers: usize) -> usize {
        let Some((task, pending)) = self.unfinished(number) else { return 0 };
        let mut dependants =
            Vec::from_iter(pending.followers.iter().take(followers).chain(&pending.spec.receivers));
        dependants.dedup();
        let (job, round) = (self.job, self.round);
        for later in &dependants {
            let doomed = SchedulerMessage::Doomed { job, task: later.number, round, cause: task.culprit() };
            txn.send(later.partition, &doomed);
        }
        dependants.len()
    }

    /// Begins to tell a task's further followers that it is done, or has been `given_up_in` a round. Any that come later
    /// are told when they come.
    pub(crate) fn begin_telling(&self, txn: &mut Txn, number: TaskNumber, given_up_in: Option<u32>) {
        let (job, left) = (self.job, (0, self.further_followers.count(number)));
        if left.1 > 0 {
            txn.send(txn.here(), &SchedulerMessage::Tell(Telling { job, number, given_up_in, left }));
        }
    }

    pub(crate) fn continue_telling(&self, txn: &mut Txn, telling: Telling) -> Option<()> {
        let Telling { job, number, given_up_in, left: (from, end) } = telling;
        let task = self.tasks.get(number).or_broken("a task with followers has a row")?;
        let until = end.min(from.saturating_add(FOLLOWERS_A_STEP));
        let followers = self.further_followers.of(number, from).take((until - from) as usize);
        match given_up_in {
            None => self.tell_of_done(txn, number, followers, Some(task.finished_at)),
            // A retry has begun, and the followers would ignore the news.
            Some(round) if round < self.round => return None,
            Some(round) => followers.for_each(|later| {
                let (task, cause) = (later.number, task.culprit());
                txn.send(later.partition, &SchedulerMessage::Doomed { job, task, round, cause });
            }),
        }
        txn.spend((until - from) as usize);
        if until < end {
            txn.send(txn.here(), &SchedulerMessage::Tell(Telling { left: (until, end), ..telling }));
        }
        Some(())
    }

    /// Lists a task of a growing job as ended, and frees the value of its earlier end.
    pub(crate) fn announce_end(&mut self, txn: &mut Txn, number: TaskNumber) {
        txn.free(self.growth.announce(number).and_then(Body::into_stored));
    }
}
