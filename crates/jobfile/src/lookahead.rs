//! Holds back blocks whose tasks name many that are still to come.
//!
//! A chunk has the address of every task that it names. So a block that is sent at once forces a place on tasks of
//! which nothing is known but their ids, and those then write their files on other partitions. Such a block waits
//! instead, until their own lines have been read. A file in which tasks name mostly near lines is never held.

use crate::block::Block;
use crate::graph::Index;
use std::collections::VecDeque;
use tablestack_protocol::tasks::NewTask;

/// A block waits while more than one in so many of its names have no place.
const AWAITED_ONE_IN: usize = 8;
/// The most that is held, in bytes of the file, with [`TASK_BYTES`] more for each line.
const MOST_BYTES: usize = 1 << 30;
const TASK_BYTES: usize = 400;
/// Beyond so many blocks, what is known about the partitions' backlogs is stale by the time that a block is sent.
const LONG_BLOCKS: usize = 16;

pub(crate) struct Held {
    pub block: Block<NewTask>,
    /// The index of each of its names.
    pub indexes: Vec<Index>,
    pub bytes: usize,
}

#[derive(Default)]
pub(crate) struct Lookahead {
    held: VecDeque<Held>,
    bytes: usize,
    /// The file is a pipe, or names tasks that are out of reach. To hold blocks would only delay them, so no more are held.
    has_given_up: bool,
}

impl Lookahead {
    pub fn hold(&mut self, held: Held, may_wait: bool) {
        self.has_given_up |= !may_wait || self.bytes > MOST_BYTES;
        self.bytes += held.weight();
        self.held.push_back(held);
    }

    /// The oldest block, if it need not wait any longer. `awaited` counts the tasks that have no place yet.
    pub fn release(&mut self, awaited: impl Fn(&[Index]) -> usize) -> Option<Held> {
        let may_go = |Held { indexes, .. }: &mut Held| {
            self.has_given_up || awaited(indexes) * AWAITED_ONE_IN <= indexes.len()
        };
        self.held.pop_front_if(may_go).inspect(|held| self.bytes -= held.weight())
    }

    pub fn is_long(&self) -> bool {
        self.held.len() > LONG_BLOCKS
    }
}

impl Held {
    fn weight(&self) -> usize {
        self.bytes + TASK_BYTES * self.block.tasks.len()
    }
}
