//! The tasks that take turns on a file, and the queues in which they wait.

use serde::{Deserialize, Serialize};
use tablestack_protocol::{JobId, Name, PartitionId, TaskNumber};
use tablestack_tables::{Row, Tables, Tree};

/// The counter of the queues for turns on files.
#[derive(Clone, Default, Tables)]
#[variables(name = "turn_totals")]
pub struct FileTurns {
    /// The queue of each contested path whose hash the partition is the home of. The first task has the turn.
    #[table(name = "turn_queues", key(path, serial))]
    pub(crate) queues: Tree<(Name, u64), Contender>,
    /// The partition's tasks that wait for a turn.
    #[table(name = "awaited_turns", key(job, number), value(path))]
    pub(crate) awaited: Tree<(JobId, TaskNumber), Name>,
    /// The partition's tasks that have a turn.
    #[table(name = "held_turns", key(job, number))]
    pub(crate) held: Tree<(JobId, TaskNumber), Turn>,
    /// The paths that a task which has read them may change only in a turn.
    #[table(name = "guarded_paths", key(path))]
    pub(crate) guarded: Tree<Name, ()>,
    /// How many tasks have joined the partition's queues.
    pub(crate) contenders: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Row)]
pub(crate) struct Contender {
    /// The partition of the task.
    pub task_partition: PartitionId,
    /// Its job.
    pub job: JobId,
    /// Its number.
    pub number: TaskNumber,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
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

    pub(crate) fn is_idle(&self) -> bool {
        self.queues.is_empty() && self.awaited.is_empty() && self.held.is_empty()
    }

    pub(crate) fn rows(&self) -> usize {
        self.queues.len() + self.awaited.len() + self.held.len() + self.guarded.len()
    }
}
