//! A job's part as a whole: its announcement, its retries, its reports and its removal.

use crate::messages::SchedulerMessage;
use crate::tables::{EmptyPart, Failures, Part, PartMut, Scheduler};
use std::collections::BTreeSet;
use tablestack_engine::streams::chores::ROWS_A_CHORE;
use tablestack_engine::{OrBroken, Txn};
use tablestack_files::Gone;
use tablestack_jobs::{PartReport, Progressed};
use tablestack_protocol::Inode;
use tablestack_protocol::content::Content;
use tablestack_protocol::jobs::Owner;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{JobId, PartitionId, TaskNumber, Time};
use tablestack_tables::Shared;

const ROWS_A_STEP: usize = 4096;
/// A full bag has up to 256 messages.
const BAGS_A_CHORE: usize = 4;
const REPORT_EVERY_TICKS: u64 = 2;

impl PartMut<'_> {
    /// Begins a retry, unless the part has heard of it before.
    pub(crate) fn begin_round(&mut self, txn: &mut Txn, round: u32) {
        if self.round < round {
            self.round = round;
            self.reopen(txn);
            if txn.format().has::<15>() {
                self.failed_before += self.progress.failed;
            }
            self.progress.failed = 0;
            self.progress.skipped = 0;
            self.progress.cancelled = 0;
            txn.send(txn.here(), &SchedulerMessage::ContinueRetry { job: self.job, from: 0 });
        }
    }

    /// Revives some of the tasks that failed or were skipped in an earlier round.
    pub(crate) fn continue_retry(&mut self, txn: &mut Txn, from: TaskNumber) {
        let mut rows = self.tasks.iter_from(from);
        let stale = rows.by_ref().take(ROWS_A_STEP).filter(|(_, task)| self.will_revive(task));
        let stale: Vec<_> = stale.map(|(number, _)| number).collect();
        let next = rows.map(|(number, _)| number).next();
        for &number in &stale {
            self.revive(number, txn.now());
        }
        for number in stale {
            self.reconsider(txn, number);
        }
        txn.spend(ROWS_A_STEP);
        if let Some(from) = next {
            txn.send(txn.here(), &SchedulerMessage::ContinueRetry { job: self.job, from });
        }
    }

    fn revive(&mut self, number: TaskNumber, now: Time) {
        let task = self.tasks.edit(number);
        task.state = TaskState::Waiting;
        task.begin_to_wait(now);
        task.finished_at = Time::default();
        if let Some(history) = task.history_mut().or_broken("a task that is revived is not done") {
            history.failures = 0;
            history.failed = Failures::default();
            history.losses = 0;
            history.longest_lost_ms = 0;
            history.outages = 0;
            history.error = None;
            history.withdrawn = false;
            history.cancelled = false;
        }
    }

    /// Marks the part as removed. Leases refer to task rows, so the rows are freed only after the last lease has ended.
    pub(crate) fn remove(&mut self, txn: &mut Txn) {
        self.removed = true;
        self.clear_queues();
        self.free_if_abandoned(txn);
    }

    /// Begins to free the rows, if the part has been removed and has no lease left.
    pub(crate) fn free_if_abandoned(&self, txn: &mut Txn) {
        if self.removed && self.leases == 0 {
            txn.put_off(&SchedulerMessage::ContinueRemoval(self.job));
        }
    }
}

impl Part {
    /// Drops a step's worth of rows, and returns the content that they referred to.
    fn drop_some_rows(&mut self, txn: &mut Txn) -> Vec<Content> {
        let mut contents = Vec::new();
        let mut bags = 0..BAGS_A_CHORE;
        self.bags.drain_from(&(0, 0), |_| bags.next().is_some(), |_, bag| contents.extend(bag.contents()));
        txn.spend(self.further_followers.drop_some());
        let end = self.tasks.end().saturating_sub(ROWS_A_CHORE as u32);
        txn.spend(self.tasks.iter_from(end).count() + bags.start * ROWS_A_CHORE / BAGS_A_CHORE);
        txn.spend(self.growth.values.len().min(ROWS_A_CHORE));
        let last = self.tasks.iter_from(end).filter_map(|(_, task)| task.pending());
        contents.extend(last.flat_map(|pending| pending.bag.contents()));
        self.other_logs.drain_from(&(end, 0), |_| true, |_, row| contents.extend(row.log.contents()));
        self.logs.drain_from(&end, |_| true, |_, log| contents.extend(log.contents().cloned()));
        self.commands.drain_from(&end, |_| true, |_, _| {});
        self.attempts.drain_from(&(end, 0), |_| true, |_, _| {});
        self.seals.drain_from(&end, |_| true, |_, _| {});
        self.followers.drain_from(&end, |_| true, |_, _| {});
        self.growth.offers.drain_from(&(end, Inode(0)), |_| true, |_, _| {});
        self.growth.versions.drain_from(
            &end,
            |_| true,
            |_, version| txn.send(version.maker(), &Gone(version)),
        );
        self.tasks.truncate(end);
        self.growth.drop_values(ROWS_A_CHORE, &mut contents);
        contents
    }

    fn standing(&self) -> PartReport {
        PartReport {
            round: self.round,
            halted: self.is_halted(),
            progress: self.progress.clone(),
            tally: self.growth.tally.clone(),
            temporaries: self.temporaries.undeleted,
            temporaries_held: self.temporaries.held(),
            awaits_submission: self.temporaries.undeleted > 0 && self.ring().is_empty(),
        }
    }
}

impl Scheduler {
    pub(crate) fn open_part(&mut self, job: JobId, owner: Owner) {
        match self.parts.get_mut(&job) {
            None => self.empty_parts.get_or_insert_with(&job, EmptyPart::default).owner = owner,
            // A write would unfold a part that is folded.
            Some(part) if owner != Owner::default() => {
                part.owner = owner;
                self.queues.note_change(job);
            }
            Some(_) => {}
        }
        self.newest_job = self.newest_job.max(job);
    }

    /// The map partition has had an unsafe recovery, and may have forgotten reports, retries or whole jobs.
    pub(crate) fn report_all_again(&mut self) {
        let empty = self.empty_parts.iter().map(|&(job, _)| job);
        for job in self.parts.keys().copied().chain(empty).collect::<Vec<_>>() {
            self.edit_part(job);
        }
    }

    pub(crate) fn continue_removal(&mut self, txn: &mut Txn, job: JobId) {
        // A part may be told twice to go, and then the other chain of steps may have freed it.
        let Some(part) = self.parts.get_mut(&job) else { return };
        let contents = part.drop_some_rows(txn);
        let has_rows = !part.bags.is_empty() || !part.further_followers.is_empty() || part.tasks.end() > 0;
        if !has_rows && part.growth.values.is_empty() {
            self.activity.retired.add(&part.progress);
            self.past.forget(job);
            self.parts.remove(&job);
        } else {
            txn.put_off(&SchedulerMessage::ContinueRemoval(job));
        }
        txn.free(contents);
    }

    /// Builds the queues of a partition that has come from format 11.
    pub(crate) fn list_all_jobs(&mut self) {
        for (&job, part) in self.parts.iter_mut().filter(|(_, part)| part.open().is_some()) {
            part.sort_queues();
            self.queues.note_change(job);
        }
    }

    pub(crate) fn index_kinds(&mut self) {
        for job in Vec::from_iter(self.queues.jobs()) {
            self.parts.get_mut(&job).into_iter().for_each(|part| part.index_kinds());
            self.queues.note_change(job);
        }
    }

    /// Reports each changed part to the map partition: every few ticks, and at once when the job may have ended.
    /// Only those that have `changed` in this entry can have come to that.
    pub(crate) fn report_progress(&mut self, txn: &mut Txn, changed: BTreeSet<JobId>) {
        if txn.is_stalled(PartitionId::MAP) {
            return;
        }
        let is_due = txn.is_time_for(REPORT_EVERY_TICKS);
        for job in if is_due { self.unreported.clone() } else { changed } {
            if self.report_part(txn, job, is_due) {
                self.unreported.remove(&job);
            }
        }
    }

    /// Returns whether the job has no news left.
    fn report_part(&mut self, txn: &mut Txn, job: JobId, is_due: bool) -> bool {
        // A job that has been removed has nobody to report to. A write would unfold a part that is folded.
        let has_news = |part: &&mut Shared<Part>| part.open().is_some_and(|it| it.unreported && !it.removed);
        let Some(part) = self.parts.get_mut(&job).filter(has_news) else { return true };
        if !is_due && part.progress.ended() < part.progress.tasks && !part.is_halted() {
            return false;
        }
        part.mail_marks.retain(|&home, mark| !txn.streams.has_delivered(home, *mark));
        // This report could end the job, and whoever sees that must find its messages in their mailboxes.
        if !part.mail_marks.is_empty() && part.progress.ended() == part.progress.tasks && part.is_open() {
            return false;
        }
        part.unreported = false;
        txn.send(PartitionId::MAP, &Progressed(job, part.standing()));
        if part.is_empty() {
            self.empty_parts.insert(job, EmptyPart::of(part));
            self.parts.remove(&job);
        } else if part.is_worth_folding() {
            part.fold();
        }
        true
    }
}
