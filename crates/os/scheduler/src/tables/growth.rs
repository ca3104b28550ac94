//! What a part of a [growing job](tablestack_protocol::growing) keeps besides its tasks.

use serde::{Deserialize, Serialize};
use tablestack_jobs::Tally;
use tablestack_protocol::content::Content;
use tablestack_protocol::growing::{ConstantId, JobKey, ValueAccess};
use tablestack_protocol::limits::MAX_TASK_NUMBER;
use tablestack_protocol::mail::Body;
use tablestack_protocol::{Inode, Name, PartitionId, TaskNumber};
use tablestack_tables::{Tables, Tree};

/// What a part of a growing job keeps besides its tasks. It is empty if the job came from a file.
#[derive(Clone, Default, Tables)]
#[variables(name = "part_growth")]
pub struct Growth {
    /// All the job's partitions.
    pub(crate) homes: Vec<PartitionId>,
    /// The secret that a worker shows to read the job's values.
    #[column(secret)]
    pub(crate) key: JobKey,
    #[column(flatten)]
    pub(crate) tally: Tally,
    /// The last mailbox that was jammed when one of its tasks sent to it.
    pub(crate) jammed: Option<Name>,
    /// Whether the part starts no task, because one of the job's partitions is congested or that mailbox is jammed.
    pub(crate) held_back: bool,
    /// The size of all the tasks that have been added here, with the constants that tasks have added.
    #[since(15)]
    pub(crate) added_bytes: u64,
    /// While its unfinished tasks take over half as much of a store's disk as is left: the least that they have taken.
    #[since(15)]
    pub(crate) outgrew_disk_at: Option<u64>,
    /// The round in which the job was found to spawn more tasks than the stores have room for.
    #[since(15)]
    pub(crate) ran_away_in: Option<u32>,
    /// The number of each task of a growing job, given when the task was first mentioned.
    #[table(name = "task_numbers", key(id), value(number))]
    pub(crate) numbers: Tree<Name, TaskNumber>,
    /// For each task with a chosen id, a hash of its program or of who submitted its call. It tells a repeat from a second use. It is masked.
    #[table(name = "task_identities", key(number), secret(identity))]
    #[since(13)]
    pub(crate) identities: Tree<TaskNumber, u64>,
    /// What a growing job's tasks have returned, and its constants.
    #[table(name = "job_values", key(owner), secret(body))]
    pub(crate) values: Tree<Kept, Body>,
    /// A growing job's tasks, in the order that they ended.
    #[table(name = "task_endings", key(position), value(number))]
    pub(crate) endings: Tree<u64, TaskNumber>,
    /// The version that the lineage has given a function's value, if that function has a record.
    #[table(name = "value_versions", key(number), value(version))]
    #[since(14)]
    pub(crate) versions: Tree<TaskNumber, Inode>,
    /// For each task that is not done, the versions of the values of the tasks that it comes after, with their ids.
    #[table(name = "value_offers", key(number, version), value(earlier))]
    #[since(14)]
    pub(crate) offers: Tree<(TaskNumber, Inode), Name>,
    /// The tasks that have spawned others, and whose values lie outside their rows. No client knows who may yet take those.
    #[table(name = "spawners", key(number))]
    #[since(15)]
    pub(crate) spawners: Tree<TaskNumber, ()>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Kept {
    Task(TaskNumber),
    Constant(ConstantId),
}

impl Growth {
    pub(crate) fn is_in_use(&self) -> bool {
        !self.homes.is_empty()
    }

    pub(crate) fn is_open_to_programs(&self) -> bool {
        self.is_in_use() && !self.tally.closed
    }

    pub(crate) fn access(&self) -> ValueAccess {
        ValueAccess { homes: self.homes.clone(), key: self.key }
    }

    pub(crate) fn begin(&mut self, access: ValueAccess) {
        self.homes = access.homes;
        self.key = access.key;
    }

    /// Lists a task as ended, and returns the value of an earlier end, which must be freed.
    pub(crate) fn announce(&mut self, number: TaskNumber) -> Option<Body> {
        if !self.is_in_use() {
            return None;
        }
        self.list_as_ended(number);
        self.values.remove(&Kept::Task(number))
    }

    pub(crate) fn list_as_ended(&mut self, number: TaskNumber) {
        self.endings.insert(self.endings.len() as u64, number);
    }

    /// Drops up to `rows` values, and adds their content to what must be freed.
    pub(crate) fn drop_values(&mut self, mut rows: usize, contents: &mut Vec<Content>) {
        let in_this_step = |_: &_| rows.checked_sub(1).inspect(|&left| rows = left).is_some();
        self.values.drain_from(&Kept::Task(0), in_this_step, |_, body| contents.extend(body.into_stored()));
    }

    /// A task is numbered when it is first mentioned. `None` means that the numbers have run out.
    pub(crate) fn number(&mut self, id: &Name) -> Option<TaskNumber> {
        let next = self.numbers.len() as TaskNumber;
        Some(*self.numbers.get_or_insert_with(id, || next)).filter(|&number| number < MAX_TASK_NUMBER)
    }
}
