//! How tasks wait for each other: by counting.
//!
//! A task knows only how many tasks and messages it waits for. Whoever ends tells those that wait for
//! it, by a record, whether they are on this partition or another.

use super::parts::Part;
use super::task::Task;
use super::turns::Place;
use crate::Kernel;
use crate::record::Record;
use smol_str::format_smolstr;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{JobId, Name, TaskNumber, Time};

impl Kernel {
    pub(crate) fn satisfy(&mut self, job: JobId, number: TaskNumber, at: Time) {
        let Some(part) = self.scheduler.part(job).filter(|part| part.is_open()) else { return };
        let task = part.tasks.edit(number);
        let Some(pending) = task.pending_mut() else { return };
        pending.satisfied = pending.satisfied.saturating_add(1);
        task.ready_at = task.ready_at.max(at);
        self.reconsider(job, number);
    }

    pub(crate) fn doom(&mut self, job: JobId, number: TaskNumber, round: u32, cause: Name) {
        // The sender may have heard of a retry before this partition has.
        self.begin_round(job, round);
        let Some(part) = self.scheduler.part(job).filter(|part| part.is_open() && part.round == round) else {
            return;
        };
        let Some(history) = part.tasks.edit(number).history_mut() else { return };
        if history.doomed.as_ref().is_none_or(|(earlier, _)| *earlier < round) {
            history.doomed = Some((round, cause));
            self.reconsider(job, number);
        }
    }

    /// Makes a waiting task ready, or skips it, if the time has come.
    pub(super) fn reconsider(&mut self, job: JobId, number: TaskNumber) {
        let Some(part) = self.scheduler.part(job).filter(|part| part.is_open()) else { return };
        let Some(task) =
            part.tasks.get(number).filter(|task| task.is_defined() && task.state == TaskState::Waiting)
        else {
            return;
        };
        let doomed = task.history().and_then(|history| history.doomed.as_ref());
        if let Some((_, cause)) = doomed.filter(|(round, _)| *round == part.round) {
            let error = format_smolstr!("it needs task {cause}, which failed");
            self.give_up(job, number, TaskState::Skipped, error);
        } else if task.pending().is_some_and(|pending| pending.can_start()) {
            part.enqueue(number);
        }
    }

    /// Ends a task as failed or skipped, and dooms all that wait for it. It keeps its specification
    /// and its mail, for a retry.
    pub(super) fn give_up(&mut self, job: JobId, number: TaskNumber, state: TaskState, error: Name) {
        let now = self.now();
        let Some(part) = self.scheduler.part(job) else { return };
        let (round, task) = (part.round, part.tasks.edit(number));
        let Some(history) = task.history_mut() else { return };
        (history.error, history.ended_in) = (Some(error), round);
        (task.state, task.finished_at) = (state, now);
        match state {
            TaskState::Failed => part.progress.failed += 1,
            _ => part.progress.skipped += 1,
        }

        let cause = task.culprit();
        let mut dependants: Vec<_> =
            task.pending().into_iter().flat_map(|pending| pending.dependants()).copied().collect();
        dependants.dedup();
        if let Some(stale) = part.growth.announce(number) {
            self.free_body(stale);
        }
        for later in dependants {
            self.post(
                later.partition,
                Record::Doomed { job, task: later.number, round, cause: cause.clone() },
            );
        }
    }
}

impl Task {
    /// The failed task that is to blame for this one having failed or been skipped.
    pub(super) fn culprit(&self) -> Name {
        match self.history().and_then(|history| history.doomed.as_ref()) {
            Some((_, cause)) if self.state == TaskState::Skipped => cause.clone(),
            _ => self.id.clone(),
        }
    }
}

impl Part {
    pub(super) fn enqueue(&mut self, number: TaskNumber) {
        let task = self.tasks.edit(number);
        if let Some(pending) = task.pending() {
            self.ready.insert(Place::new(pending.spec.priority, task.slots, number), ());
            task.state = TaskState::Ready;
        }
    }
}
