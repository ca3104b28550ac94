//! What a worker reads of a task that it holds: whatever did not fit in the assignment.

use crate::tables::Scheduler;
use tablestack_engine::{Query, System};
use tablestack_mail::page;
use tablestack_protocol::exchange::WorkerMisuse;
use tablestack_protocol::mail::{Message, ReadMail};
use tablestack_protocol::sections::{Continuation, ReadSection};
use tablestack_protocol::{Refusal, exchange};

impl Query<Scheduler> for ReadMail {
    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<Vec<Message>, Refusal> {
        let (lease, part, pending) = scheduler.proven(&self.lease)?;
        let rest = part.mail_of(lease.task, pending, pending.consumed.saturating_add(self.from));
        Ok(page(rest.take(lease.messages.saturating_sub(self.from) as usize)).collect())
    }
}

impl Query<Scheduler> for ReadSection {
    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<Continuation, Refusal> {
        let (lease, part, _) = scheduler.proven(&self.lease)?;
        let section = part.sections.rows.get(&(lease.task, self.index)).ok_or(WorkerMisuse::NoSuchSection)?;
        let (before, count) = (self.inputs_before as usize, section.reads.iter().count());
        let files = lease.inputs.files.iter().skip(before).take(count);
        let times = lease.inputs.times.as_deref().unwrap_or_default().iter().skip(before).take(count);
        let inputs = files.map(|(_, content)| exchange::Input { content: content.clone(), bytes: None });
        Ok(Continuation {
            work: section.work.bytes().clone(),
            receivers: section.receivers.clone(),
            inputs: inputs.collect(),
            input_times: times.copied().collect(),
        })
    }
}
