//! How an attempt takes effect. Its result, mail and files do so together, or not at all.
//!
//! The commit checks that each of the task's reads still names the file that it was given. So the task
//! behaves as if it had run at that instant, and one that lost a race runs again at no cost.

use super::grants::{Finished, Lease};
use super::task::{Fate, Pending, Task};
use crate::Kernel;
use crate::files::{Age, Input, Key, Plan, Purpose, Stop};
use crate::record::Record;
use bytes::Bytes;
use std::mem;
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::{Effects, Outcome};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::jobs::Digest;
use tablestack_protocol::mail::{Message, Receiver};
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{GrantId, PartitionId, TaskRef, Ticket, path};

/// The names of more new files than this go home by and by, as idle loans.
const FILES_SENT_HOME: usize = 1 << 10;

/// What the names allow.
enum Verdict {
    /// The attempt's changes to files have been made.
    Applied {
        remote: bool,
        /// Its new files, if they are to leave this partition, and the partitions that are likely to read them.
        shared: Vec<Key>,
        readers: Vec<PartitionId>,
    },
    Stopped(Stop),
    /// The attempt does not count, for this reason.
    Void(&'static str),
}

/// Where an attempt has written. Neighbouring files mostly share their directory, which then comes once.
fn written_directories(effects: &Effects<Content>) -> impl Iterator<Item = &str> {
    let mut last = None;
    let directories = effects.files.iter().filter_map(|op| match op {
        FileOp::Write { path, .. } => Some(path::split(path.as_str())?.0),
        _ => None,
    });
    directories.filter(move |&directory| last.replace(directory) != Some(directory))
}

/// Plans the task's reads, up to the first that is known not to name the file that the lease was given.
fn has_changed_input<'a>(plan: &mut Plan<'a>, pending: &'a Pending, lease: &Lease) -> bool {
    pending.reads().zip(&*lease.inputs).any(|((path, known), (given, _))| {
        // Only a task that has not started looks names up.
        let known = if let Input::Unknown = known { &Input::ToBorrow } else { known };
        plan.read(path, known).is_none_or(|(inode, _)| inode != *given) && !plan.is_blocked()
    })
}

impl Kernel {
    /// Acts on all that an attempt has reported so far, or puts that back in its lease to wait.
    pub(super) fn commit(&mut self, grant: GrantId, ticket: Ticket, mut finished: Finished) {
        let verdict = match &finished.outcome {
            None => return self.stage(grant, ticket, finished),
            Some(Outcome::Abandoned) => Verdict::Void("an upload of its had expired"),
            Some(Outcome::Failed { .. }) => self.change_files(grant, ticket, finished.parked, [].iter()),
            Some(_) => self.change_files(grant, ticket, finished.parked, finished.file_ops()),
        };
        if let Verdict::Stopped(Stop::Missing(missing)) = verdict {
            finished.parked = Some(self.park(finished.parked, Purpose::Commit { grant, ticket }, missing));
            return self.stage(grant, ticket, finished);
        }
        self.unpark(finished.parked);
        if let Some(lease) = self.end_lease(grant, ticket) {
            self.conclude(&lease, verdict, finished);
        }
    }

    /// Does the rest of what the verdict calls for, and frees the content that this leaves over.
    fn conclude(&mut self, lease: &Lease, verdict: Verdict, mut finished: Finished) {
        let mut effects = finished.take_effects();
        if let Some(log) = effects.log.take() {
            self.keep_log(lease, *log);
        }
        let value = effects.yields.as_mut().and_then(|yields| yields.value.take());
        let value_counts = matches!(
            (&verdict, &finished.outcome),
            (Verdict::Applied { .. }, Some(Outcome::Done { .. } | Outcome::Failed { .. }))
        );
        match (verdict, finished.outcome) {
            (Verdict::Applied { remote, shared, readers }, Some(Outcome::Done { result })) => {
                if !readers.is_empty() {
                    written_directories(&effects)
                        .for_each(|path| self.pass_around_directories(path, &readers));
                }
                shared.into_iter().for_each(|key| self.pass_around(key, &readers));
                let remote = self.publish(lease, mem::take(&mut effects)) | remote;
                self.record_result(lease, result, remote, finished.parked.is_some());
            }
            (Verdict::Applied { .. }, Some(Outcome::Stepped { state })) => {
                self.publish(lease, mem::take(&mut effects));
                self.record_step(lease, state);
            }
            (Verdict::Void(why), _) => self.repeat_attempt(lease, why),
            (Verdict::Stopped(Stop::Refused(error)), _) => {
                self.fail_attempt(lease.job, lease.task, &error.to_string())
            }
            (_, Some(Outcome::Failed { error })) => self.fail_attempt(lease.job, lease.task, &error),
            _ => self.repeat_attempt(lease, "it reported no outcome"),
        }
        match value {
            Some(value) if value_counts => self.keep_value(lease.job, lease.task, value),
            Some(value) => self.free_body(value),
            None => {}
        }
        self.free_effects(effects);
    }

    pub(crate) fn resume_commit(&mut self, grant: GrantId, ticket: Ticket) {
        if let Some(finished) =
            self.scheduler.lease_mut(grant, ticket).and_then(|lease| lease.finished.take())
        {
            self.commit(grant, ticket, *finished);
        }
    }

    fn stage(&mut self, grant: GrantId, ticket: Ticket, finished: Finished) {
        if let Some(lease) = self.scheduler.lease_mut(grant, ticket) {
            lease.finished = Some(Box::new(finished));
        }
    }

    fn change_files<'a>(
        &mut self,
        grant: GrantId,
        ticket: Ticket,
        age: Option<Age>,
        ops: impl Iterator<Item = &'a FileOp<Content>> + Clone,
    ) -> Verdict {
        let moment = self.moment();
        let Kernel { scheduler, files, shortcuts, .. } = self;
        let Some(lease) = scheduler.lease(grant, ticket) else { return Verdict::Void("its lease has ended") };
        let inputs_stand = shortcuts.holds(&lease.witness, moment.ticks);
        let writer = (lease.job, TaskRef { partition: moment.here, number: lease.task });
        let plan = Plan::new(files, shortcuts, moment, Some(writer));
        let pending = scheduler.task(lease.job, lease.task).and_then(Task::pending);
        let mut has_changed = false;
        let planned = plan.run(age, |plan| {
            match pending.filter(|_| !inputs_stand) {
                Some(pending) => has_changed = has_changed_input(plan, pending, lease),
                None => plan.pass_over(lease.inputs.len()),
            }
            ops.clone().take_while(|_| !has_changed).for_each(|op| plan.add(op));
        });
        match planned {
            _ if has_changed => Verdict::Void("a file that it read has changed"),
            Ok(changes) => {
                let files = changes.files().count();
                let readers = pending.map_or_else(Vec::new, |it| it.likely_readers(moment.here, files));
                // A commit that did not wait has borrowed nothing.
                let leave = !readers.is_empty()
                    || age.is_some()
                        && files <= FILES_SENT_HOME
                        && pending.is_some_and(|it| !it.is_awaited_at(moment.here));
                let shared = changes.files().take_while(|_| leave).cloned().collect();
                Verdict::Applied { remote: self.apply(changes).remote, shared, readers }
            }
            Err(stop) => Verdict::Stopped(stop),
        }
    }

    /// Removes a lease and frees its slots, with whatever it had staged.
    pub(super) fn end_lease(&mut self, id: GrantId, ticket: Ticket) -> Option<Lease> {
        let grant = self.scheduler.grants.get_mut(&id)?;
        let mut lease = grant.take_lease(ticket)?;
        if grant.draining {
            self.scheduler.notices.push((id, grant.next_ticket));
        }
        if let Some(mut finished) = lease.finished.take() {
            self.unpark(finished.parked);
            self.free_effects(finished.take_effects());
        }
        let part = self.scheduler.part(lease.job)?;
        part.busy_slots -= u64::from(lease.slots);
        part.leases -= 1;
        if part.removed && part.leases == 0 {
            self.post(self.partition, Record::ContinueRemoval(lease.job));
        }
        Some(lease)
    }

    /// Posts what the task sends. Returns whether any leaves this partition.
    fn publish(&mut self, lease: &Lease, effects: Effects<Content>) -> bool {
        let (here, job, number) = (self.partition, lease.job, lease.task);
        let Some(part) = self.scheduler.part(job) else { return false };
        let sender = part.tasks.edit(number).id.clone();
        let is_remote = |to: &Receiver| match to {
            Receiver::Task(task) => task.partition != here,
            Receiver::Mailbox(name) => self.map.mailbox_home(name) != here,
        };
        let remote = effects.sends.iter().filter(|send| is_remote(&send.to)).count() as u64;
        let written = effects
            .files
            .iter()
            .map(|op| if let FileOp::Write { content, .. } = op { content.size() } else { 0 });
        part.progress.file_bytes = written.fold(part.progress.file_bytes, u64::saturating_add);
        part.progress.messages += effects.sends.len() as u64;
        part.progress.remote_messages += remote;

        for (seq, send) in (0..).zip(effects.sends) {
            let message = Message { sender: sender.clone(), seq, body: send.body };
            match send.to {
                Receiver::Task(to) => {
                    self.post(to.partition, Record::TaskMail { job, task: to.number, message })
                }
                Receiver::Mailbox(name) => self.send_to_mailbox(name, message),
            }
        }
        if let Some(yields) = effects.yields {
            self.add(job, yields.additions);
        }
        remote > 0
    }

    fn record_result(&mut self, lease: &Lease, result: [u8; 32], remote: bool, was_parked: bool) {
        let (here, now, job) = (self.partition, self.now(), lease.job);
        let Some(part) = self.scheduler.part(job) else { return };
        let task = part.tasks.edit(lease.task);
        let Fate::Pending(pending) = mem::replace(&mut task.fate, Fate::Done(result)) else { return };
        (task.state, task.finished_at) = (TaskState::Done, now);
        part.progress.done += 1;
        part.progress.digest.add(Digest::of_task(&task.id, &result));
        part.progress.remote_commits += u64::from(was_parked);
        part.progress.remote_effects +=
            u64::from(remote || pending.followers.iter().any(|later| later.partition != here));
        // A task that is done keeps no mail, even if its worker ended it at an early step.
        let stored = part.consume_all_mail(lease.task, &pending);
        if let Some(stale) = part.growth.announce(lease.task) {
            self.free_body(stale);
        }
        stored.into_iter().for_each(|content| self.free(content));
        for later in &pending.followers {
            self.post(later.partition, Record::Satisfied { job, task: later.number });
        }
    }

    fn record_step(&mut self, lease: &Lease, state: Bytes) {
        let Some(part) = self.scheduler.part(lease.job) else { return };
        let stored = part.consume_mail(lease.task, lease.messages);
        let task = part.tasks.edit(lease.task);
        let Some(history) = task.history_mut() else { return };
        (history.state, history.stepped, history.losses, history.outages) = (state, true, 0, 0);
        task.state = TaskState::Waiting;
        stored.into_iter().for_each(|content| self.free(content));
        self.reconsider(lease.job, lease.task);
    }
}
