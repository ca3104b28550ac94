//! Saving a log while its attempt runs, and reading logs back.

use super::adoption::adopt_log;
use crate::context::Context;
use crate::tables::{Lease, Scheduler};
use tablestack_engine::{Adoption, Query, Run, System, Txn};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::WorkerMisuse;
use tablestack_protocol::jobs::JobRefusal;
use tablestack_protocol::logs::{FoundLog, LOG_PAGE_BYTES, LOG_PAGES, Pages, ReadLog, SaveLog};
use tablestack_protocol::programs::Log;
use tablestack_protocol::roles::Credential;
use tablestack_protocol::tasks::TaskMisuse;
use tablestack_protocol::{JobId, Refusal, TaskNumber, ensure};

impl Run<Scheduler> for SaveLog {
    fn run(self, scheduler: &mut Scheduler, Context { txn, .. }: Context) -> Result<(), Refusal> {
        let Some(&Lease { job, task, .. }) = scheduler.lease(self.session, self.lease_id) else {
            return Ok(());
        };
        ensure(self.streams.iter().all(|it| it.pages.len() as u64 <= LOG_PAGES), WorkerMisuse::LogTooLarge)?;
        let [stdout, stderr] = self.streams;
        let news =
            txn.adopt(|adoption| Ok([adopt_pages(adoption, stdout)?, adopt_pages(adoption, stderr)?]))?;
        // The rows of a removed job are freed only after its last lease has ended.
        if let Some(mut part) = scheduler.edit_part(job) {
            part.keep_pages(txn, task, news);
        }
        Ok(())
    }
}

fn adopt_pages(adoption: &mut Adoption, offer: Pages<NewContent>) -> Result<Pages, Refusal> {
    let mut pages = Vec::new();
    for (offset, page) in offer.pages {
        let page = page.convert(|content| adoption.content(content))?;
        ensure(page.content.size() <= LOG_PAGE_BYTES, WorkerMisuse::LogTooLarge)?;
        pages.push((offset, *page));
    }
    Ok(Pages { size: offer.size, pages })
}

impl Scheduler {
    /// Keeps the log of an attempt whose program has ended, but whose other effects do not count.
    pub(super) fn salvage_log(&mut self, txn: &mut Txn, job: JobId, task: TaskNumber, log: Log<NewContent>) {
        if let Some(mut part) = self.edit_part(job)
            && let Ok(log) = txn.adopt(|adoption| adopt_log(adoption, log))
        {
            part.keep_log(txn, task, *log);
        }
    }
}

impl Query<Scheduler> for ReadLog {
    fn answer_to(
        &self,
        to: Credential,
        scheduler: &Scheduler,
        system: &System,
    ) -> Result<Self::Output, Refusal> {
        scheduler.require_shown(system, self.job, to).and_then(|()| self.answer(scheduler, system))
    }

    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<FoundLog, Refusal> {
        let part = scheduler.readable_part(self.job).ok_or(JobRefusal::NoSuchJob)?;
        let task = part.tasks.get(self.task).ok_or(TaskMisuse::Reference)?;
        let log = part.find_log(self.task, self.attempt);
        Ok(FoundLog { log, attempts: task.attempts, state: part.state_of(task) })
    }
}
