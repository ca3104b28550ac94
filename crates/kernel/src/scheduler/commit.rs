//! How an attempt ends. Its result, mail and files take effect together, or not at all.
//!
//! The commit checks that each of the task's reads still names the file that it was given. So the task
//! behaves as if it had run at that instant, and one that lost a race runs again at no cost.

use super::Until;
use super::grants::{Finished, Lease};
use super::task::{Fate, Task};
use crate::Kernel;
use crate::events::EventKind;
use crate::files::{Age, Input, Key, Plan, Purpose, Stop};
use crate::procedure::abridge;
use crate::record::Record;
use bytes::Bytes;
use smol_str::format_smolstr;
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::{Effects, Outcome};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::jobs::Digest;
use tablestack_protocol::limits::{MAX_LOSSES, OUTAGES_IN_A_LOSS, SUSPECT_LOSSES};
use tablestack_protocol::mail::{Message, Receiver};
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{GrantId, JobId, Name, PartitionId, TaskNumber, TaskRef, Ticket, path};

/// Suspects wait up to this many ticks before they run again, so that they seldom meet.
const SUSPECT_DELAY_TICKS: u64 = 20;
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
        let Some(lease) = self.end_lease(grant, ticket) else { return };
        let mut effects = finished.take_effects();
        let Finished { outcome, parked, .. } = finished;
        if let Some(log) = effects.log.take() {
            self.keep_log(&lease, *log);
        }
        let mut value = effects.yields.as_mut().and_then(|yields| yields.value.take());
        match (verdict, outcome) {
            (Verdict::Applied { remote, shared, readers }, Some(Outcome::Done { result })) => {
                if !readers.is_empty() {
                    written_directories(&effects)
                        .for_each(|path| self.pass_around_directories(path, &readers));
                }
                shared.into_iter().for_each(|key| self.pass_around(key, &readers));
                let remote = self.publish(&lease, effects) | remote;
                self.record_result(&lease, result, remote, parked.is_some());
                return value.into_iter().for_each(|value| self.keep_value(lease.job, lease.task, value));
            }
            (Verdict::Applied { .. }, Some(Outcome::Stepped { state })) => {
                self.publish(&lease, effects);
                self.record_step(&lease, state);
                return value.into_iter().for_each(|value| self.free_body(value));
            }
            (Verdict::Void(why), _) => self.repeat_attempt(&lease, why),
            (Verdict::Stopped(Stop::Refused(error)), _) => {
                self.fail_attempt(lease.job, lease.task, &error.to_string())
            }
            (_, Some(Outcome::Failed { error })) => {
                self.fail_attempt(lease.job, lease.task, &error);
                value.take().into_iter().for_each(|value| self.keep_value(lease.job, lease.task, value));
            }
            _ => self.repeat_attempt(&lease, "it reported no outcome"),
        }
        value.into_iter().for_each(|value| self.free_body(value));
        self.free_effects(effects);
    }

    pub(crate) fn resume_commit(&mut self, grant: GrantId, ticket: Ticket) {
        if let Some(finished) =
            self.scheduler.lease_mut(grant, ticket).and_then(|lease| lease.finished.take())
        {
            self.commit(grant, ticket, *finished);
        }
    }

    pub(super) fn abandon(&mut self, grant: GrantId, ticket: Ticket, why: &'static str) {
        if let Some(lease) = self.end_lease(grant, ticket) {
            self.repeat_attempt(&lease, why);
        }
    }

    /// Runs a task again without using a retry, and tells the operator why.
    fn repeat_attempt(&mut self, lease: &Lease, why: &'static str) {
        let part = self.scheduler.parts.get(&lease.job).filter(|part| part.is_open());
        if let Some(task) = part.and_then(|part| part.tasks.get(lease.task)) {
            self.log_event(EventKind::AttemptRepeated, task.id.clone(), Name::new_static(why));
        }
        self.run_again(lease.job, lease.task);
    }

    /// The lease's worker has died, and in an `outage` the partition's leader too.
    pub(super) fn lose(&mut self, grant: GrantId, ticket: Ticket, outage: bool) {
        let Some(lease @ Lease { job, task, .. }) = self.end_lease(grant, ticket) else { return };
        let Some(history) = self.scheduler.part(job).and_then(|part| part.tasks.edit(task).history_mut())
        else {
            return;
        };
        if outage {
            history.outages = (history.outages + 1) % OUTAGES_IN_A_LOSS;
            if history.outages > 0 {
                return self.repeat_attempt(&lease, "its worker and its partition's leader were lost");
            }
        }
        history.losses = history.losses.saturating_add(1);
        if history.losses >= MAX_LOSSES {
            let error = format_smolstr!("{MAX_LOSSES} workers died while they ran it");
            self.give_up(job, task, TaskState::Failed, error);
        } else {
            self.run_again(job, task);
        }
    }

    pub(super) fn fail_attempt(&mut self, job: JobId, number: TaskNumber, error: &str) {
        let error = Name::new(abridge(error));
        let Some(task) = self.scheduler.part(job).map(|part| part.tasks.edit(number)) else { return };
        let (id, retries) = (task.id.clone(), task.pending().map_or(0, |pending| pending.spec.retries));
        let Some(history) = task.history_mut() else { return };
        history.failures = history.failures.saturating_add(1);
        history.error = Some(error.clone());
        if history.failures > retries {
            self.give_up(job, number, TaskState::Failed, error.clone());
        } else {
            self.run_again(job, number);
        }
        self.log_event(EventKind::AttemptFailed, id, error);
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
        let lease = scheduler.grants.get(&grant).and_then(|grant| grant.leases.get(grant.position(ticket)?));
        let Some(lease) = lease else { return Verdict::Void("its lease has ended") };
        let inputs_stand = shortcuts.holds(&lease.witness, moment.ticks);
        let plan = Plan::new(
            files,
            shortcuts,
            moment,
            Some((lease.job, TaskRef { partition: moment.here, number: lease.task })),
        );
        let pending = scheduler.task(lease.job, lease.task).and_then(Task::pending);
        let mut has_changed = false;
        let planned = plan.run(age, |plan| {
            match pending.filter(|_| !inputs_stand) {
                Some(pending) => {
                    has_changed = pending.reads().zip(&*lease.inputs).any(|((path, known), (given, _))| {
                        // Only a task that has not started looks names up.
                        let known = if let Input::Unknown = known { &Input::ToBorrow } else { known };
                        plan.read(path, known).is_none_or(|(inode, _)| inode != *given) && !plan.is_blocked()
                    })
                }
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
    fn end_lease(&mut self, id: GrantId, ticket: Ticket) -> Option<Lease> {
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
        effects.yields.into_iter().for_each(|yields| self.add(job, yields.additions));
        remote > 0
    }

    fn record_result(&mut self, lease: &Lease, result: [u8; 32], remote: bool, was_parked: bool) {
        let (here, now, job) = (self.partition, self.now(), lease.job);
        let Some(part) = self.scheduler.part(job) else { return };
        let task = part.tasks.edit(lease.task);
        let Fate::Pending(pending) = std::mem::replace(&mut task.fate, Fate::Done(result)) else { return };
        (task.state, task.finished_at) = (TaskState::Done, now);
        part.progress.done += 1;
        part.progress.digest.add(Digest::of_task(&task.id, &result));
        part.progress.remote_commits += u64::from(was_parked);
        part.progress.remote_effects +=
            u64::from(remote || pending.followers.iter().any(|later| later.partition != here));
        // A task that is done keeps no mail, even if its worker ended it at an early step.
        let stored = part.consume_all_mail(lease.task, &pending);
        part.growth.announce(lease.task).into_iter().for_each(|stale| self.free_body(stale));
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

    fn run_again(&mut self, job: JobId, number: TaskNumber) {
        let Some(part) = self.scheduler.part(job) else { return };
        let (is_open, task) = (part.is_open(), part.tasks.edit(number));
        if !is_open {
            task.state = TaskState::Cancelled;
        } else if task.history().is_some_and(|history| history.losses >= SUSPECT_LOSSES) {
            task.state = TaskState::Ready;
            let delay = stable_hash(&format!("{}/{}", task.id, task.attempts)) % SUSPECT_DELAY_TICKS;
            self.scheduler.deferred.insert((Until::Tick(self.ticks + 1 + delay), job, number), ());
        } else {
            part.enqueue(number);
        }
    }
}
