//! What an attempt that has succeeded leaves behind, besides its files.

use crate::context::Context;
use crate::messages::TaskMail;
use crate::tables::{AttemptOutcome, Failures, Fate, Part, PartMut};
use bytes::Bytes;
use std::mem;
use tablestack_engine::{Txn, invariant};
use tablestack_protocol::TaskNumber;
use tablestack_protocol::command_line::command_line;
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::jobs::Digest;
use tablestack_protocol::mail::{Message, Outgoing, Receiver};
use tablestack_protocol::tasks::{Kind, TaskState};

impl PartMut<'_> {
    /// Sends the attempt's messages, and what it adds to a growing job. Returns whether any message leaves this
    /// partition.
    pub(crate) fn publish(
        &mut self,
        cx: &mut Context,
        number: TaskNumber,
        effects: Effects<Content>,
    ) -> bool {
        for op in &effects.files {
            if let FileOp::Write { content, .. } | FileOp::Extend { content, .. } = op {
                self.progress.file_bytes = self.progress.file_bytes.saturating_add(content.size());
            }
        }
        let remote = self.send_mail(cx, number, effects.sends);
        if let Some(yields) = effects.yields {
            self.send_additions(cx.txn, yields.additions, true);
        }
        remote > 0
    }

    /// Returns how many of the messages leave this partition.
    fn send_mail(&mut self, cx: &mut Context, number: TaskNumber, sends: Vec<Outgoing<Content>>) -> u64 {
        let jammed = sends.iter().find_map(|send| match &send.to {
            Receiver::Mailbox(name) if cx.mail.is_jammed(cx.txn, name) => Some(name.clone()),
            _ => None,
        });
        if jammed.is_some() {
            self.growth.jammed = jammed;
        }
        self.progress.messages += sends.len() as u64;
        let sender = self.tasks.edit(number).id.clone();
        let mut remote = 0;
        for (seq, Outgoing { to, body }) in (0..).zip(sends) {
            let message = Message { sender: sender.clone(), seq, body };
            match to {
                Receiver::Task(to) => {
                    remote += u64::from(to.partition != cx.txn.here());
                    cx.txn.send(to.partition, &TaskMail { job: self.job, task: to.number, message });
                }
                Receiver::Mailbox(name) => {
                    let home = cx.txn.map().home_of(&name);
                    remote += u64::from(home != cx.txn.here());
                    cx.mail.send(cx.txn, name, message);
                    if cx.txn.format().has::<13>() {
                        self.mail_marks.insert(home, cx.txn.streams.mark(home));
                    }
                }
            }
        }
        self.progress.remote_messages += remote;
        remote
    }

    /// Ends a task as done, and tells its followers. `is_remote` says whether it has had an effect elsewhere so far.
    pub(crate) fn record_result(
        &mut self,
        txn: &mut Txn,
        number: TaskNumber,
        result: [u8; 32],
        is_remote: bool,
    ) {
        let kind = self.unfinished(number).and_then(|(_, pending)| Kind::of(&pending.spec.work));
        let is_real = matches!(kind, Some(Kind::Exec | Kind::Python));
        if is_real {
            self.record_attempt(txn, number, AttemptOutcome::Done, None);
        }
        self.uncount_reads(txn, number);
        let part: &mut Part = self;
        let task = part.tasks.edit(number);
        let is_unprompted = task.prompted_at().is_none();
        let done = Fate::Done { result, priority: task.priority(), retries: task.retries(), is_unprompted };
        let Fate::Pending(pending) = mem::replace(&mut task.fate, done) else {
            return invariant::report("a task is done only once");
        };
        task.state = TaskState::Done;
        task.finished_at = txn.now();
        let worker = task.worker;
        let is_followed_elsewhere = pending.followers.iter().any(|later| later.partition != txn.here());
        part.has_passed_at_once |= task.attempts == 1;
        part.progress.done += 1;
        part.progress.digest.add(Digest::of_task(&task.id, &result));
        part.progress.remote_effects += u64::from(is_remote || is_followed_elsewhere);

        if let Some(command) = command_line(&pending.spec.work) {
            self.commands.insert(number, command);
        }
        if is_real && pending.dependants().next().is_some() && txn.format().has::<14>() {
            self.followers.insert(number, pending.dependants().copied().collect());
        }
        if pending.spec.section.is_some() {
            self.sections.remove(number);
        }
        self.announce_end(txn, number);
        // A task that is done keeps no messages, even if its worker ended it at an early step.
        txn.free(self.consume_all_mail(number, &pending));
        self.tell_of_done(txn, number, &pending.followers, None);
        self.begin_telling(txn, number, None);
        self.weigh_success(txn, worker, &pending);
    }

    /// A step has consumed so many `messages`, and leaves this `state`.
    pub(crate) fn record_step(&mut self, txn: &mut Txn, number: TaskNumber, messages: u32, state: Bytes) {
        txn.free(self.consume_mail(number, messages));
        let Some(history) = self.history_mut(number) else { return };
        history.step_state = state;
        history.stepped = true;
        history.losses = 0;
        history.outages = 0;
        history.failed = Failures::default();
        self.tasks.edit(number).state = TaskState::Waiting;
        self.reconsider(txn, number);
    }
}
