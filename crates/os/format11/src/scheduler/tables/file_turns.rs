//! The tasks that take turns on a file, and the queues in which they wait.

use crate::protocol::{JobId, Name, PartitionId, TaskNumber};
use serde::{Deserialize, Serialize};
use tablestack_tables::{FrozenTables, Tree};

/// The counter of the queues for turns on files.
#[derive(Clone, Default, FrozenTables)]
pub struct FileTurns {
    /// The queue of each contested path whose hash the partition is the home of. The first task has the turn.
    #[table]
    pub(crate) queues: Tree<(Name, u64), Contender>,
    /// The partition's tasks that wait for a turn.
    #[table]
    pub(crate) awaited: Tree<(JobId, TaskNumber), Name>,
    /// The partition's tasks that have a turn.
    #[table]
    pub(crate) held: Tree<(JobId, TaskNumber), Turn>,
    /// The paths that a task which has read them may change only in a turn.
    #[table]
    pub(crate) guarded: Tree<Name, ()>,
    /// How many tasks have joined the partition's queues.
    pub(crate) contenders: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contender {
    /// The partition of the task.
    pub task_partition: PartitionId,
    /// Its job.
    pub job: JobId,
    /// Its number.
    pub number: TaskNumber,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Turn {
    /// The contested path.
    pub path: Name,
    /// The tick at which the turn began.
    pub since_tick: u64,
}

impl FileTurns {
    /// A path's queue, in order.
    pub(crate) fn queue<'a>(&'a self, path: &'a Name) -> impl Iterator<Item = (u64, Contender)> {
        let rows = self.queues.iter_from(&(path.clone(), 0));
        rows.map_while(move |((other, serial), contender)| (other == path).then_some((*serial, *contender)))
    }
}
