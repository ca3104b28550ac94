//! A part of a [growing job](tablestack_protocol::growing): taking in tasks, and keeping their values.
//!
//! Nobody knows how many tasks such a job will have, and a partition with nothing left to do may be sent
//! more. So each part counts the additions that it has posted to each other one, and those that it has
//! received. When every part reports itself closed and idle, and the counts agree for each receiver, no
//! addition is on its way, even though the reports were made at different times.

use super::Scheduler;
use super::parts::Part;
use super::task::Task;
use crate::Kernel;
use crate::procedure::Run;
use crate::record::Record;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_protocol::content::Content;
use tablestack_protocol::growing::{Additions, ConstantId, Grow, NamedTask, ValueName, home};
use tablestack_protocol::jobs::JobState;
use tablestack_protocol::limits::MAX_TASK_NUMBER;
use tablestack_protocol::mail::Body;
use tablestack_protocol::tasks::{NewTask, Spec};
use tablestack_protocol::{JobId, Name, PartitionId, Refusal, TaskNumber, TaskRef};
use tablestack_tables::Tree;

/// It is empty in the part of a job file.
#[derive(Clone, Default, Serialize)]
pub struct Growth {
    /// All the job's partitions.
    pub(super) homes: Vec<PartitionId>,
    pub(super) tally: Tally,
    pub(super) numbers: Tree<Name, TaskNumber>,
    pub(super) values: Tree<Kept, Body>,
    /// Its tasks, in the order that they ended.
    pub(super) endings: Tree<u64, TaskNumber>,
}

tablestack_tables::persist!(Growth { values: homes, tally; tables: numbers, values, endings });

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Kept {
    Task(TaskNumber),
    Constant(ConstantId),
}

/// What the map partition needs in order to see that a growing job has ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Whether programs can add no more here.
    closed: bool,
    posted: BTreeMap<PartitionId, u64>,
    received: u64,
}

impl Tally {
    /// Whether these parts are all closed, and have received all that they have posted to each other.
    pub(crate) fn balances<'a>(parts: impl Iterator<Item = (PartitionId, &'a Tally)>) -> bool {
        let mut on_their_way = BTreeMap::<PartitionId, i128>::new();
        for (partition, tally) in parts {
            if !tally.closed {
                return false;
            }
            *on_their_way.entry(partition).or_default() -= i128::from(tally.received);
            tally
                .posted
                .iter()
                .for_each(|(&to, &count)| *on_their_way.entry(to).or_default() += i128::from(count));
        }
        on_their_way.values().all(|&count| count == 0)
    }
}

/// The share of some additions that belongs on one partition. It may overtake the job's announcement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    homes: Vec<PartitionId>,
    additions: Additions<Content>,
}

impl Growth {
    pub(super) fn is_in_use(&self) -> bool {
        !self.homes.is_empty()
    }

    /// Lists a task as ended, and returns the value of an earlier end, which must be freed.
    pub(super) fn announce(&mut self, number: TaskNumber) -> Option<Body> {
        if !self.is_in_use() {
            return None;
        }
        self.endings.insert(self.endings.len() as u64, number);
        self.values.remove(&Kept::Task(number))
    }

    /// Drops up to `rows` values, and adds their content to what must be freed.
    pub(super) fn drop_values(&mut self, mut rows: usize, contents: &mut Vec<Content>) {
        let in_this_step = |_: &_| rows.checked_sub(1).inspect(|&left| rows = left).is_some();
        self.values.drain_from(&Kept::Task(0), in_this_step, |_, body| contents.extend(body.into_stored()));
    }

    /// A task is numbered when it is first mentioned.
    fn number(&mut self, id: &Name) -> Option<TaskNumber> {
        let next = self.numbers.len() as TaskNumber;
        Some(*self.numbers.get_or_insert_with(id, || next)).filter(|&number| number < MAX_TASK_NUMBER)
    }
}

impl Run for Grow {
    fn run(self, kernel: &mut Kernel) -> Result<(), Refusal> {
        kernel.require_work_partition()?;
        let part = match kernel.scheduler.growing_part(self.job) {
            Err(Refusal::NotYet) => Err(Refusal::Busy),
            found => found,
        }?;
        if let Some(state) = part.stopped {
            return Err(Refusal::JobIs(state));
        }
        if part.growth.tally.closed {
            return Err(Refusal::JobClosed);
        }
        if part.growth.homes.iter().any(|&home| kernel.streams.is_congested(home)) {
            return Err(Refusal::Busy);
        }
        self.additions.tasks.iter().try_for_each(NamedTask::check)?;
        let additions = kernel.adopt(|adoption| adoption.additions(self.additions))?;
        kernel.add(self.job, additions);
        Ok(())
    }
}

impl Scheduler {
    pub(super) fn growing_part(&self, job: JobId) -> Result<&Part, Refusal> {
        match self.readable_part(job) {
            Some(part) if part.growth.is_in_use() => Ok(part),
            _ if job > self.newest_job => Err(Refusal::NotYet),
            Some(_) => {
                Err(Refusal::malformed("the job came from a file, so it cannot grow, and has no values"))
            }
            None => Err(Refusal::NoSuchJob),
        }
    }

    pub(crate) fn begin_part(&mut self, job: JobId, homes: Vec<PartitionId>) {
        self.open_part(job);
        if let Some(part) = self.part(job) {
            part.growth.homes = homes;
        }
    }

    pub(crate) fn close_part(&mut self, job: JobId) {
        if let Some(part) = self.part(job) {
            part.growth.tally.closed = true;
        }
    }
}

impl Kernel {
    /// Sends each of the additions to its home.
    pub(super) fn add(&mut self, job: JobId, additions: Additions<Content>) {
        let Some(part) = self.scheduler.part(job) else { return self.free_additions(additions) };
        let (homes, mut shares) = (part.growth.homes.clone(), BTreeMap::<_, Additions<Content>>::new());
        for (id, body) in additions.constants {
            shares.entry(ValueName::Constant(id).home(&homes)).or_default().constants.push((id, body));
        }
        for task in additions.tasks {
            shares.entry(home(&homes, &task.id)).or_default().tasks.push(task);
        }
        shares.keys().for_each(|&to| *part.growth.tally.posted.entry(to).or_default() += 1);
        for (to, additions) in shares {
            self.post(to, Record::Added(job, Box::new(Share { homes: homes.clone(), additions })));
        }
    }

    pub(crate) fn take_share(&mut self, job: JobId, Share { homes, additions }: Share) {
        let Some(part) = self.scheduler.part(job).filter(|part| part.is_open()) else {
            return self.free_additions(additions);
        };
        part.growth.homes = homes;
        part.growth.tally.received += 1;
        self.streams.spend(additions.tasks.len());
        for (id, body) in additions.constants {
            self.keep(job, Kept::Constant(id), body);
        }
        for task in additions.tasks {
            if self.define_named(job, task).is_none() {
                return self.stop_part(job, JobState::Cancelled);
            }
        }
    }

    /// `None` if the partition has run out of task numbers.
    fn define_named(&mut self, job: JobId, mut task: NamedTask) -> Option<()> {
        let (here, part) = (self.partition, self.scheduler.part(job)?);
        let number = part.growth.number(&task.id)?;
        if let Some(first) = part.tasks.get(number).filter(|first| first.is_defined()) {
            // Whoever added it again waits to hear of its end.
            if first.has_ended() {
                part.growth.endings.insert(part.growth.endings.len() as u64, number);
            }
            return Some(());
        }
        task.after.sort_unstable();
        task.after.dedup();
        let NamedTask { id, slots, priority, retries, after, reads, work } = task;
        let spec = Spec { priority, retries, after: after.len() as u32, reads, work, ..Spec::default() };
        let earlier: Vec<_> = after.into_iter().map(|id| (home(&part.growth.homes, &id), id)).collect();
        for (to, earlier) in earlier {
            self.post(to, Record::Follow { job, earlier, later: TaskRef { partition: here, number } });
        }
        self.define(job, NewTask { number, id, slots, spec });
        Some(())
    }

    pub(crate) fn follow(&mut self, job: JobId, earlier: &Name, later: TaskRef) {
        let Some(part) = self.scheduler.part(job).filter(|part| part.is_open()) else { return };
        match part.growth.number(earlier) {
            Some(earlier) => self.add_follower(job, earlier, later),
            None => self.stop_part(job, JobState::Cancelled),
        }
    }

    /// Keeps the value of a task that has just ended. That of one which will run again is of no use.
    pub(super) fn keep_value(&mut self, job: JobId, number: TaskNumber, value: Body) {
        match self.scheduler.task(job, number).is_some_and(Task::has_ended) {
            true => self.keep(job, Kept::Task(number), value),
            false => self.free_body(value),
        }
    }

    fn keep(&mut self, job: JobId, key: Kept, value: Body) {
        match self.scheduler.part(job).filter(|part| !part.removed && !part.growth.values.contains(&key)) {
            Some(part) => drop(part.growth.values.insert(key, value)),
            None => self.free_body(value),
        }
    }

    pub(crate) fn free_additions(&mut self, additions: Additions<Content>) {
        additions.constants.into_iter().for_each(|(_, body)| self.free_body(body));
    }
}
