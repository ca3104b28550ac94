//! Giving up on a second opinion when all the nodes that could give one are busy.
//!
//! A wrong task should fail promptly, but a sound one that has met a broken worker should wait for any time. So a
//! search that has long started nothing holds an *inquiry*: it asks every partition which of its
//! jobs are seen to work. The waiting tasks of the other jobs are to blame. Inquiries repeat while
//! tasks wait, so a running attempt that fails a moment later delays the blame only by a moment.

use crate::engine::{OrBroken, System, Txn};
use crate::protocol::cluster::PartitionKind;
use crate::protocol::limits::TICK;
use crate::protocol::{JobId, TaskNumber};
use crate::scheduler::tables::{Evidence, Inquiry, Need, Question, Scheduler, SearchId, Task};
use std::collections::BTreeSet;
use std::iter;

/// For how long a search must have started nothing, and a task must have waited in it.
pub(crate) const OPINION_PATIENCE_TICKS: u64 = 100;
/// How many jobs one inquiry asks about. If a search has more, they take turns.
const JOBS_AN_INQUIRY: usize = 64;
/// How many tasks one entry releases from a search that has ended.
pub(crate) const RELEASED_AN_ENTRY: usize = 4096;

impl Scheduler {
    /// A job is seen to work if one of its tasks is done, or runs on a node that `need` does not avoid.
    pub(crate) fn find_evidence(&self, need: &Need, question: &Question) -> Evidence {
        let has_done_one = |job: &JobId| self.parts.get(job).is_some_and(|part| part.progress.done > 0);
        let elsewhere = self.sessions.iter().filter(|(id, _)| {
            self.worker_rows.get(&id.worker).is_some_and(|worker_row| !need.avoids(&worker_row.worker))
        });
        let running = elsewhere.flat_map(|(_, session)| &session.leases).map(|lease| lease.job);
        let mut working: BTreeSet<_> = question.jobs.iter().copied().filter(has_done_one).collect();
        working.extend(running.filter(|job| question.jobs.contains(job)));
        Evidence { began: question.began, working }
    }

    /// Ends a search's inquiry if all have answered, and begins the next. A partition that is down is waited for,
    /// since it may have the evidence.
    pub(super) fn inquire(&mut self, txn: &mut Txn, id: SearchId, need: &Need) {
        let Some(current) = self.referrals.inquiry(id).or_broken("only a live search inquires") else {
            return;
        };
        let is_answered = |inquiry: &mut Inquiry| {
            txn.map().of_kind(PartitionKind::Work).all(|other| inquiry.answered.contains(&other))
        };
        match current.take_if(is_answered) {
            Some(ended) => {
                self.give_up_on(txn, id, &ended.question.jobs);
                self.begin_inquiry(txn, id, need, Some(ended.last_job));
            }
            None if current.is_none() => self.begin_inquiry(txn, id, need, None),
            None => {}
        }
    }

    fn begin_inquiry(&mut self, system: &System, id: SearchId, need: &Need, after: Option<JobId>) {
        let referrals = &self.referrals;
        let first = referrals.next_job(id, after).or_else(|| referrals.next_job(id, None));
        let jobs = iter::successors(first, |&job| referrals.next_job(id, Some(job)));
        let question = Question { began: system.ticks(), jobs: jobs.take(JOBS_AN_INQUIRY).collect() };
        // The inquiry before may have given up on all the search's tasks.
        let Some(&last_job) = question.jobs.last() else { return };
        let evidence = self.find_evidence(need, &question);
        if let Some(inquiry) = self.referrals.inquiry(id).or_broken("a referred task has a search") {
            *inquiry = Some(Inquiry { question, answered: BTreeSet::new(), last_job });
        }
        self.referrals.on_evidence(system.here(), id, &evidence);
    }

    fn give_up_on(&mut self, txn: &mut Txn, id: SearchId, jobs: &BTreeSet<JobId>) {
        let overdue = jobs.iter().flat_map(|&job| {
            let tasks = self.referrals.tasks_of(id, job).map(move |number| (job, number));
            tasks.take_while(|&(job, number)| self.has_waited_enough(txn, job, number))
        });
        for (job, number) in overdue.take(RELEASED_AN_ENTRY).collect::<Vec<_>>() {
            self.referrals.remove_task(id, job, number);
            if let Some(mut part) = self.part_if_open(job) {
                part.blame_task_unheard(txn, number);
            }
        }
    }

    /// A failure on a worker that is set aside says nothing about the task, so such a task goes on waiting.
    fn has_waited_enough(&self, system: &System, job: JobId, number: TaskNumber) -> bool {
        let history = self.task(job, number).and_then(Task::history);
        history.and_then(|history| history.failed.on_nodes.last()).is_none_or(|failure| {
            system.now().since(failure.at) >= TICK * OPINION_PATIENCE_TICKS as u32
                && !self.health.is_set_aside(failure.worker)
        })
    }
}
