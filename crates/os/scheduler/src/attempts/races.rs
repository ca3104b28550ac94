//! Turns on a contested file, so that tasks which all read and replace it do not starve each other.
//!
//! A task that has lost a race for a file which it also changes does not run again at once. It joins that path's queue,
//! on the partition that the path's hash gives, and runs when it is first. Only a newcomer can beat it then. If one
//! does, the path is *guarded* on all partitions until its queue is empty, and newcomers lose without changing it. So a
//! task needs two attempts, or three if it is the one that was beaten.
//!
//! Turns are only advice, and block no reader and no client. Validation alone keeps commits serializable, so a turn can
//! be dropped at any time. A task has at most one, so turns cannot deadlock. Nor does a task wait for a partition that
//! seems down: it does without a queue that is there, and tasks lose their turns if they are there, or their commits wait for it.

use crate::messages::{SchedulerMessage, TurnMessage};
use crate::tables::{Contender, FileTurns, Part, PartMut, Scheduler, Turn};
use std::collections::BTreeSet;
use std::time::Duration;
use tablestack_engine::{System, Txn};
use tablestack_files::Unapplied;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{JobId, Name, PartitionId, Path, TaskNumber};

/// A task that has found no slot for this many ticks gives its turn up.
const UNUSED_TURN_TICKS: u64 = 100;
const LOST: &str = "a file that it read has changed";
/// A partition seems down when it has confirmed nothing for this long, which outlasts an election.
const DOWN_AFTER: Duration = Duration::from_secs(5);
const PROBE_EVERY_TICKS: u64 = 10;

fn seems_down(system: &System, partition: PartitionId) -> bool {
    partition != system.here() && system.silence(partition) > DOWN_AFTER
}

fn has_queue_in_reach(system: &System, path: &str) -> bool {
    !seems_down(system, system.map().home_of(path))
}

fn changed_paths<'a>(
    system: &System,
    ops: impl Iterator<Item = &'a FileOp<Content>>,
) -> impl Iterator<Item = &'a Path> {
    ops.filter(|op| !(system.format().has::<13>() && op.is_observation())).flat_map(FileOp::paths)
}

impl PartMut<'_> {
    /// The attempt's `read` no longer names what it did. `ops` are the changes that it would have made.
    pub(super) fn lose_race(
        &mut self,
        txn: &mut Txn,
        number: TaskNumber,
        read: Option<Name>,
        ops: &[FileOp<Content>],
    ) {
        let contested =
            read.filter(|read| changed_paths(txn, ops.iter()).any(|it| it.as_str() == read.as_str()));
        let Some(path) = contested.filter(|path| self.is_open() && has_queue_in_reach(txn, path)) else {
            self.file_turns.end(txn, self.job, number);
            return self.repeat_attempt(txn, number, LOST);
        };
        self.note_interruption(txn, number, LOST);
        self.tasks.edit(number).state = TaskState::Ready;
        self.file_turns.ask(txn, self.job, number, path);
    }
}

/// The side of the task's partition.
impl FileTurns {
    /// A task loses if it has read a guarded path, and is about to change it out of turn.
    pub(super) fn out_of_turn<'a>(
        &self,
        system: &System,
        part: &Part,
        (job, number): (JobId, TaskNumber),
        ops: impl Iterator<Item = &'a FileOp<Content>> + Clone,
    ) -> Option<Unapplied> {
        if self.guarded.is_empty() || self.held.contains(&(job, number)) {
            return None;
        }
        let is_guarded = |path: &&Path| {
            self.guarded.contains(&Name::new(path.as_str())) && has_queue_in_reach(system, path.as_str())
        };
        let guarded = changed_paths(system, ops.clone()).find(is_guarded)?;
        if system.format().has::<13>()
            && ops.into_iter().any(|op| matches!(op, FileOp::Expect { path, .. } if path == guarded))
        {
            return Some(Unapplied::Outdated(Some(guarded.as_str().into())));
        }
        let (_, pending) = part.unfinished(number)?;
        part.reads(number, pending).position(|path| path == guarded.as_str()).map(Unapplied::InputChanged)
    }

    /// A task that has lost during its turn on this path keeps its place.
    fn ask(&mut self, txn: &mut Txn, job: JobId, number: TaskNumber, path: Name) {
        if self.held.get(&(job, number)).is_some_and(|turn| turn.path == path) {
            self.held.remove(&(job, number));
        }
        self.end(txn, job, number);
        self.awaited.insert((job, number), path.clone());
        txn.send(txn.map().home_of(&path), &TurnMessage::Ask { path, job, number });
    }

    /// Ends a task's turn, if it has one.
    pub(super) fn end(&mut self, txn: &mut Txn, job: JobId, number: TaskNumber) {
        if !self.held.is_empty()
            && let Some(Turn { path, .. }) = self.held.remove(&(job, number))
        {
            txn.send(txn.map().home_of(&path), &TurnMessage::End { path, job, number });
        }
    }
}

/// The side of the queue's partition.
impl FileTurns {
    fn on_ask(&mut self, txn: &mut Txn, path: Name, contender: Contender) {
        let first = self.queue(&path).next().map(|(_, first)| first);
        if first == Some(contender) {
            self.guard(txn, &path, true);
        } else {
            self.contenders += 1;
            self.queues.insert((path.clone(), self.contenders), contender);
        }
        if first.is_none_or(|first| first == contender) {
            self.grant_next(txn, path);
        }
    }

    /// The message is late if an unsafe recovery has emptied the queue.
    fn on_end(&mut self, txn: &mut Txn, path: Name, contender: Contender) {
        let Some((serial, _)) = self.queue(&path).next().filter(|&(_, first)| first == contender) else {
            return;
        };
        self.queues.remove(&(path.clone(), serial));
        self.grant_next(txn, path);
    }

    fn grant_next(&mut self, txn: &mut Txn, path: Name) {
        let first = self.queue(&path).next();
        match first {
            Some((_, Contender { task_partition, job, number })) => {
                txn.send(task_partition, &TurnMessage::Grant { path, job, number })
            }
            None => self.guard(txn, &path, false),
        }
    }

    fn guard(&mut self, txn: &mut Txn, path: &Name, is_guarded: bool) {
        if self.guarded.contains(path) == is_guarded {
            return;
        }
        self.on_guard(path.clone(), is_guarded);
        let others: Vec<_> = txn.map().of_kind(PartitionKind::Work).filter(|&it| it != txn.here()).collect();
        others.into_iter().for_each(|other| txn.send(other, &TurnMessage::Guard(path.clone(), is_guarded)));
    }

    fn on_guard(&mut self, path: Name, is_guarded: bool) {
        if is_guarded {
            self.guarded.insert(path, ());
        } else {
            self.guarded.remove(&path);
        }
    }
}

impl Scheduler {
    pub(crate) fn on_turn_message(&mut self, txn: &mut Txn, from: PartitionId, message: TurnMessage) {
        let contender = |job, number| Contender { task_partition: from, job, number };
        match message {
            TurnMessage::Ask { path, job, number } => {
                self.file_turns.on_ask(txn, path, contender(job, number))
            }
            TurnMessage::Grant { path, job, number } => self.begin_turn(txn, job, number, path),
            TurnMessage::End { path, job, number } => {
                self.file_turns.on_end(txn, path, contender(job, number))
            }
            TurnMessage::Guard(path, is_guarded) => self.file_turns.on_guard(path, is_guarded),
        }
    }

    fn begin_turn(&mut self, txn: &mut Txn, job: JobId, number: TaskNumber, path: Name) {
        if self.file_turns.awaited.get(&(job, number)) == Some(&path) && self.stop_awaiting(txn, job, number)
        {
            self.file_turns.held.insert((job, number), Turn { path, since_tick: txn.ticks() });
        } else {
            txn.send(txn.map().home_of(&path), &TurnMessage::End { path, job, number });
        }
    }

    /// Lets a task that awaits a turn run. Returns whether its job is still open.
    fn stop_awaiting(&mut self, txn: &mut Txn, job: JobId, number: TaskNumber) -> bool {
        self.file_turns.awaited.remove(&(job, number));
        self.part_if_open(job).map(|mut part| part.run_again(txn, number)).is_some()
    }

    /// Ends the turns of tasks that have ended without a commit, or cannot start.
    pub(crate) fn review_turns(&mut self, txn: &mut Txn) {
        let is_in_use = |&((job, number), ref turn): &((JobId, TaskNumber), Turn)| {
            let task = self.task(job, number).filter(|task| self.is_open(job) && !task.has_ended());
            task.is_some_and(|task| {
                task.state != TaskState::Ready || txn.ticks() < turn.since_tick + UNUSED_TURN_TICKS
            })
        };
        let unused: Vec<_> =
            self.file_turns.held.iter().filter(|row| !is_in_use(row)).map(|row| row.0).collect();
        unused.into_iter().for_each(|(job, number)| self.file_turns.end(txn, job, number));
        if txn.is_time_for(PROBE_EVERY_TICKS) {
            self.bypass_outages(txn);
        }
    }

    /// Waits no longer for the partitions that seem down, and probes the others: only what is sent can go unconfirmed.
    fn bypass_outages(&mut self, txn: &mut Txn) {
        let (before, mut awaited) = (self.file_turns.clone(), BTreeSet::new());
        for &((job, number), ref path) in before.awaited.iter() {
            awaited.insert(txn.map().home_of(path));
            if !has_queue_in_reach(txn, path) {
                self.stop_awaiting(txn, job, number);
            }
        }
        for ((path, _), contender) in before.queues.iter() {
            awaited.insert(contender.task_partition);
            // Only the first is dropped. It has been sent its grant, and so will not wait for one when it is back.
            if seems_down(txn, contender.task_partition) {
                self.file_turns.on_end(txn, path.clone(), *contender);
            }
        }
        let leases = self.sessions.iter().flat_map(|(_, session)| &session.leases);
        for lease in leases.filter(|lease| lease.is_stuck) {
            let parked = lease.finished.as_ref().and_then(|finished| finished.parked);
            if parked.is_some_and(|it| txn.now().since(it.parked_at) > DOWN_AFTER) {
                self.file_turns.end(txn, lease.job, lease.task);
            }
        }
        awaited.retain(|&other| other != txn.here() && txn.silence(other).is_zero());
        awaited.into_iter().for_each(|other| txn.send(other, &SchedulerMessage::Probe));
    }

    /// After an unsafe recovery, all partitions start afresh with the turns.
    pub(crate) fn forget_turns(&mut self, txn: &mut Txn) {
        for &((job, number), _) in self.file_turns.awaited.clone().iter() {
            self.stop_awaiting(txn, job, number);
        }
        (self.file_turns.guarded, self.file_turns.queues) = Default::default();
    }
}
