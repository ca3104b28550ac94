//! A part of a [growing job](tablestack_protocol::growing): sending additions to their homes, taking in tasks, and
//! keeping their values. Each part counts the shares that it sends and receives in its [`Tally`].
//!
//! [`Tally`]: tablestack_jobs::Tally

use crate::messages::{SchedulerMessage, Share};
use crate::tables::{Kept, Part, PartMut, Task};
use smol_str::format_smolstr;
use std::collections::BTreeMap;
use tablestack_engine::{System, Txn};
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::content::Content;
use tablestack_protocol::growing::{Additions, NamedTask, ValueName, home, is_made_up, taken_id};
use tablestack_protocol::interpreter::Preface;
use tablestack_protocol::jobs::Progress;
use tablestack_protocol::limits::{MAX_ID_BYTES, MAX_PARTITION_MESSAGE_BYTES};
use tablestack_protocol::mail::Body;
use tablestack_protocol::tasks::{NewTask, Spec, TaskState, Work};
use tablestack_protocol::{Name, PartitionId, TaskNumber, TaskRef};

/// A share is cut at this size, so that it fits in one partition message, which its receiver takes in at little cost.
const SHARE_BYTES: usize = MAX_PARTITION_MESSAGE_BYTES / 2;
/// About what a constant adds to a share: its id, and the address or length of its bytes.
const CONSTANT_BYTES: usize = 64;
/// The identity of a call that resumes its job. It may use any id again, but no other task may use its id.
const UNSIGNED: u64 = 0;
/// Leaves room in an id for two slashes and a number.
const STEM_BYTES: usize = MAX_ID_BYTES - 22;
/// Far more than it takes to find an id whose home is one given partition of a job.
const ID_TRIES: u64 = 4096;
/// About what a task's rows take on disk, beside what it was added with.
const ROW_BYTES: u64 = 128;
/// A checkpoint is written beside the log and the checkpoint that it replaces, so rows need their room twice.
const COPIES: u64 = 2;
/// A job has gone on growing if it has grown by so much, or by a quarter.
const RUNAWAY_BYTES: u64 = 32 << 20;
/// A constant counts for no more towards a runaway. Larger ones are too few to lie evenly on the job's partitions.
const EVEN_CONSTANT_BYTES: u64 = 128 << 10;
const RAN_AWAY: &str = "its job spawns more tasks than the stores' disks have room for; \
                        if that is meant, make room and run `tablestack job retry`";

/// The additions for each partition, in order, and each with its size.
#[derive(Default)]
struct Shares(BTreeMap<PartitionId, Vec<(usize, Additions<Content>)>>);

impl Shares {
    /// The last share for this partition, with room for `bytes` more.
    fn room(&mut self, to: PartitionId, bytes: usize) -> &mut Additions<Content> {
        let shares = self.0.entry(to).or_default();
        if shares.last().is_none_or(|(size, _)| size + bytes > SHARE_BYTES) {
            shares.push(Default::default());
        }
        let (size, additions) = shares.last_mut().expect("one has just been added if there was none");
        *size += bytes;
        additions
    }
}

/// What a constant takes of the stores' disks, in bytes of rows. No checkpoint copies what lies outside its row.
fn weight_on_stores(system: &System, body: &Body) -> u64 {
    match body.stored() {
        None => body.size(),
        Some(Content::Large(_)) if system.has_separate_holders() => 0,
        Some(content) => content.size() / COPIES,
    }
}

/// The partition has no more task numbers for a job.
pub(crate) struct OutOfNumbers;

impl Part {
    /// The values that a function's [`Preface`] lists. `None` for any other task, and for one that comes after nothing.
    pub(crate) fn takes(&self, spec: &Spec) -> Option<Vec<ValueName>> {
        match (spec.after > 0 && self.growth.is_in_use()).then(|| spec.work.decode())? {
            Ok(Work::Python { call, .. }) => Some(Preface::split(call).0.takes),
            _ => None,
        }
    }

    /// The number and the value of a task that is on this partition, and has returned something.
    pub(crate) fn value_here(&self, name: &ValueName) -> Option<(TaskNumber, &Body)> {
        let ValueName::Task(id) = name else { return None };
        let number = *self.growth.numbers.get(id)?;
        Some((number, self.growth.values.get(&Kept::Task(number))?))
    }
}

impl PartMut<'_> {
    /// Spawned tasks have come. The job has *run away* if its tasks that are not done take more of a store's disk than is
    /// left, and it has gone on growing since they took half as much. It would soon stop all jobs, so its tasks fail from now
    /// on, until it is retried. Failed tasks keep their room, so that must happen before the disk is full.
    fn watch_for_runaway(&mut self, system: &System) {
        let Some(left) = system.header().room.and_then(|room| room.disk_left) else { return };
        let Progress { tasks, done, .. } = self.progress;
        let undone = tasks.saturating_sub(done);
        let bytes_here = undone * (ROW_BYTES + self.growth.added_bytes / tasks.max(1));
        // Ids are hashed, so each of the job's partitions has about as many.
        let map = system.map();
        let replicas = self.growth.homes.iter().filter_map(|home| map.partitions.get(home));
        let each = replicas.map(|it| it.replicas.len()).sum::<usize>().div_ceil(map.members().count().max(1));
        let bytes = bytes_here.saturating_mul(COPIES * each as u64);
        let least = self.growth.outgrew_disk_at.unwrap_or(bytes).min(bytes);
        // Growth does not count while nothing is left, since something else may have filled the disk.
        self.growth.outgrew_disk_at = (left > 0 && bytes > left / 2).then_some(least);
        if bytes > left && bytes - least > RUNAWAY_BYTES.min(least / 4) {
            self.growth.ran_away_in = Some(self.round);
        }
    }

    /// Fails a task that has left its queue, if its job has run away. Returns whether it did.
    pub(crate) fn fail_if_runaway(&mut self, txn: &mut Txn, number: TaskNumber) -> bool {
        let has_run_away = self.growth.ran_away_in == Some(self.round);
        if has_run_away {
            self.give_up(txn, number, TaskState::Failed, Name::new_static(RAN_AWAY));
        }
        has_run_away
    }

    /// Sends each of the additions to its home.
    pub(crate) fn send_additions(&mut self, txn: &mut Txn, additions: Additions<Content>, are_spawned: bool) {
        let access = self.growth.access();
        let mut shares = Shares::default();
        for (id, body) in additions.constants {
            let bytes = CONSTANT_BYTES + body.inline_bytes();
            shares.room(ValueName::Constant(id).home(&access.homes), bytes).constants.push((id, body));
        }
        for task in additions.tasks {
            shares.room(home(&access.homes, &task.id), task.bytes()).tasks.push(task);
        }
        for (to, shares) in shares.0 {
            *self.growth.tally.sent.entry(to).or_default() += shares.len() as u64;
            for (_, additions) in shares {
                let share =
                    Box::new(Share { access: access.clone(), additions, reuses: self.reuses, are_spawned });
                txn.send(to, &SchedulerMessage::Added(self.job, share));
            }
        }
    }

    pub(crate) fn take_share(
        &mut self,
        txn: &mut Txn,
        Share { access, additions, reuses, are_spawned }: Share,
    ) -> Result<(), OutOfNumbers> {
        self.growth.begin(access);
        self.reuses = reuses;
        self.growth.tally.received += 1;
        txn.spend(additions.tasks.len());
        if txn.format().has::<15>() {
            self.growth.added_bytes += additions.tasks.iter().map(|task| task.bytes() as u64).sum::<u64>();
        }
        for (id, body) in additions.constants {
            if are_spawned && txn.format().has::<15>() && !self.growth.values.contains(&Kept::Constant(id)) {
                self.growth.added_bytes += weight_on_stores(txn, &body).min(EVEN_CONSTANT_BYTES);
            }
            self.keep(txn, Kept::Constant(id), body);
        }
        let has_spawn = are_spawned && !additions.tasks.is_empty() && txn.format().has::<15>();
        additions.tasks.into_iter().try_for_each(|task| self.add_named(txn, task))?;
        if has_spawn {
            self.watch_for_runaway(txn);
        }
        Ok(())
    }

    /// Adds a task, or else a failed one in its place if a different task has its id.
    fn add_named(&mut self, txn: &mut Txn, task: NamedTask) -> Result<(), OutOfNumbers> {
        let identity = txn.format().has::<13>().then(|| task.identity()).flatten();
        let is_unsigned = txn.format().has::<14>() && !is_made_up(&task.id);
        let Some(recorded) = identity.or(is_unsigned.then_some(UNSIGNED)) else {
            return self.define_named(txn, task);
        };
        let (id, number) = (task.id.clone(), self.growth.number(&task.id).ok_or(OutOfNumbers)?);
        if !self.tasks.get(number).is_some_and(Task::is_defined) {
            self.growth.identities.insert(number, recorded);
        }
        self.define_named(txn, task)?;
        let first = self.growth.identities.get(&number).copied();
        match first.zip(identity) {
            Some((first, identity)) if first != identity && self.may_go_on() => {
                self.refuse_second(txn, &id, identity)
            }
            _ => Ok(()),
        }
    }

    /// The call or the commit that added the task has long succeeded, so only a failed task can tell of it.
    fn refuse_second(&mut self, txn: &mut Txn, taken: &str, identity: u64) -> Result<(), OutOfNumbers> {
        let stem = &taken[..taken.floor_char_boundary(STEM_BYTES)];
        let ids = (0..ID_TRIES).map(|serial| format_smolstr!("{stem}//{}", identity.wrapping_add(serial)));
        let id = ids.into_iter().find(|id| home(&self.growth.homes, id) == txn.here()).ok_or(OutOfNumbers)?;
        let number = self.growth.number(&id).ok_or(OutOfNumbers)?;
        if self.tasks.get(number).is_some_and(Task::is_defined) {
            return Ok(());
        }
        // It waits, so that it is in no queue when it fails. It has no program, so a retry fails too.
        let spec = Spec { after: 1, work: Encoded::new(&Work::Exec(Box::default())), ..Spec::default() };
        self.define(txn, NewTask { number, id, slots: 1, spec });
        self.give_up(txn, number, TaskState::Failed, taken_id(taken).into());
        self.satisfy(txn, number, txn.now());
        Ok(())
    }

    fn define_named(&mut self, txn: &mut Txn, task: NamedTask) -> Result<(), OutOfNumbers> {
        let NamedTask { id, slots, priority, retries, mut after, reads, work, needs, terms } = task;
        let number = self.growth.number(&id).ok_or(OutOfNumbers)?;
        if let Some(first) = self.tasks.get(number).filter(|first| first.is_defined()) {
            // Whoever added the task again is waiting to hear of its end, so the end is listed again.
            if first.has_ended() {
                self.growth.list_as_ended(number);
            }
            return Ok(());
        }

        after.sort_unstable();
        after.dedup();
        let spec = Spec {
            priority,
            retries,
            after: after.len() as u32,
            reads,
            work,
            needs,
            terms,
            ..Spec::default()
        };
        let later = TaskRef { partition: txn.here(), number };
        for earlier in after {
            let to = home(&self.growth.homes, &earlier);
            txn.send(to, &SchedulerMessage::Follow { job: self.job, earlier, later });
        }
        self.define(txn, NewTask { number, id, slots, spec });
        Ok(())
    }

    pub(crate) fn follow(
        &mut self,
        txn: &mut Txn,
        earlier: &Name,
        later: TaskRef,
    ) -> Result<(), OutOfNumbers> {
        let earlier = self.growth.number(earlier).ok_or(OutOfNumbers)?;
        self.add_follower(txn, earlier, later);
        Ok(())
    }

    /// Keeps the value of a task that has just ended, or that will end unless it gets a second opinion. The value of a
    /// task that will run again is freed.
    pub(crate) fn keep_value(&mut self, txn: &mut Txn, number: TaskNumber, value: Body) {
        let may_end =
            |task: &Task| task.has_ended() || task.history().is_some_and(|it| it.failed.awaits_opinion());
        match self.tasks.get(number).is_some_and(may_end) {
            true => self.keep(txn, Kept::Task(number), value),
            false => txn.free(value.stored()),
        }
    }

    fn keep(&mut self, txn: &mut Txn, key: Kept, value: Body) {
        match self.removed || self.growth.values.contains(&key) {
            true => txn.free(value.stored()),
            false => _ = self.growth.values.insert(key, value),
        }
    }
}
