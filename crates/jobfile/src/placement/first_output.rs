//! Placing a task by its group first, and otherwise by the directory of its first output. This serves small jobs, and blocks
//! that were pinned before format 14, so it must not change.
//!
//! A task that writes into a directory which has [spread](Spread) goes to the home of its file's name, whatever its group.
//! A task that has no place in a group goes where the directory's first writer went, for its first [`DIRECTORY_TASKS`] writers.

use super::writers::{DIRECTORIES, Directory};
use super::{Placement, Position};
use crate::block::{Block, Output, Ties};
use crate::graph::Index;
use crate::names::Key;
use tablestack_protocol::files::Spread;

const DIRECTORY_TASKS: u32 = 512;

impl Placement {
    pub(super) fn place_by_first_output<T>(&mut self, block: &Block<T>, task: &Ties, indexes: &[Index]) {
        let index = indexes[task.name as usize];
        let earlier_place = self.address(index).map(|place| place.position);
        let fixed = earlier_place.or_else(|| match task.output {
            Some(output) => self.spread_home(output),
            // It makes no name, so its mail and its edges are all that can cross.
            None => self.follow_awaiter(index),
        });
        let home = task.group.and_then(|group| self.join_group(group, fixed));
        let position = fixed
            .or(home)
            .or_else(|| self.directory_home(task.output?))
            .unwrap_or_else(|| self.follow_or_run(block, task, indexes));
        if earlier_place.is_none() {
            self.put(index, position);
        }
        if let Some(output) = task.output {
            self.count_writer(output.directory, position);
        }
    }

    fn directory(&self, key: Key) -> Option<Directory> {
        self.directories[key.slot(DIRECTORIES)].filter(|directory| directory.key == key)
    }

    fn spread_home(&self, output: Output) -> Option<Position> {
        let Directory { writers, visits, .. } = self.directory(output.directory)?;
        let home = Spread::position(output.name_hash, self.loads.len()) as Position;
        (visits > Spread::AFTER_VISITS && visits >= writers / 2 && !self.is_overloaded(home)).then_some(home)
    }

    fn directory_home(&self, output: Output) -> Option<Position> {
        let Directory { maker, writers, .. } = self.directory(output.directory)?;
        (writers < DIRECTORY_TASKS && !self.is_overloaded(maker)).then_some(maker)
    }

    fn count_writer(&mut self, key: Key, at: Position) {
        let known = self.directory(key).unwrap_or(Directory { key, maker: at, writers: 0, visits: 0 });
        let (writers, visits) = (known.writers + 1, known.visits + u32::from(at != known.maker));
        self.directories[key.slot(DIRECTORIES)] = Some(Directory { writers, visits, ..known });
    }
}
