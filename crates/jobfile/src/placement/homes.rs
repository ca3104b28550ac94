//! Foresees on which partitions a job's names will be at home.
//!
//! A name's home is the partition that made its directory, unless that has [spread](Spread). All this is only a guess from
//! the order of the lines. A wrong one costs messages between partitions, and nothing else.

use super::position::Position;
use crate::names::Key;
use crate::usage::{Act, Usage, Use};
use std::collections::BTreeMap;
use tablestack_protocol::files::Spread;

/// How many directories are remembered. A newcomer takes the place of whatever was there.
const DIRECTORIES: usize = 1 << 19;
/// A directory that gains so many names in one stretch of tasks is too busy for one partition.
const BUSY_NAMES: i32 = 1024;
const STRETCH_TASKS: u64 = 1 << 17;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Quiet,
    /// It draws no more tasks to its maker, so that it will spread.
    Busy,
    Spread,
}

#[derive(Clone, Copy)]
struct Directory {
    key: Key,
    maker: Position,
    state: State,
    names: i32,
    /// How many names have been made in it, and how many of those by other partitions.
    made: u32,
    visits: u32,
    /// The stretch in which it last changed, and how many names it had before that.
    stretch: (u32, i32),
}

impl Directory {
    fn count(&mut self, act: Act, by: Position, stretch: u32) {
        if self.stretch.0 != stretch {
            self.stretch = (stretch, self.names);
        }
        if act == Act::Remove {
            self.names = self.names.saturating_sub(1);
            return;
        }
        (self.names, self.made) = (self.names.saturating_add(1), self.made.saturating_add(1));
        if self.state == State::Quiet && self.names.saturating_sub(self.stretch.1) > BUSY_NAMES {
            self.state = State::Busy;
        }
        if by != self.maker {
            self.visits = self.visits.saturating_add(1);
            if Spread::is_due(self.visits) && self.names.max(0) as usize <= Spread::most_staying(self.visits)
            {
                self.state = State::Spread;
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Homes {
    /// By their slots.
    directories: BTreeMap<usize, Directory>,
    /// The present block's, in the order of its [`Usage`].
    at_hand: Vec<Option<Directory>>,
    tasks: u64,
}

impl Homes {
    pub fn begin_block(&mut self, usage: &Usage) {
        let known =
            |&key: &Key| self.directories.get(&key.slot(DIRECTORIES)).copied().filter(|it| it.key == key);
        self.at_hand.extend(usage.directories.iter().map(known));
    }

    pub fn end_block(&mut self) {
        for directory in self.at_hand.drain(..).flatten() {
            self.directories.insert(directory.key.slot(DIRECTORIES), directory);
        }
    }

    /// Whether no task so far has made the name's directory.
    pub fn is_new(&self, name: &Use) -> bool {
        self.at_hand[name.directory].is_none()
    }

    /// The name's home among so many partitions, if that should draw tasks.
    pub fn of(&self, name: &Use, partitions: usize) -> Option<Position> {
        let directory = self.at_hand[name.directory].as_ref()?;
        match directory.state {
            // Of writers on many partitions, any may be the first to commit, and so make the directory.
            State::Quiet => (directory.visits <= directory.made / 2).then_some(directory.maker),
            State::Busy => None,
            State::Spread => Some(Spread::position(name.hash, partitions) as Position),
        }
    }

    /// Notes where a task of the block has gone.
    pub fn settle(&mut self, usage: &Usage, task: usize, at: Position) {
        self.tasks += 1;
        let stretch = (self.tasks / STRETCH_TASKS) as u32;
        for name in usage.of(task).iter().filter(|name| name.act != Act::Read) {
            let directory = &mut self.at_hand[name.directory];
            if directory.is_none() && name.act == Act::Make {
                let (key, state, stretch) = (usage.directories[name.directory], State::Quiet, (stretch, 0));
                *directory = Some(Directory { key, maker: at, state, names: 0, made: 0, visits: 0, stretch });
            }
            directory.iter_mut().for_each(|directory| directory.count(name.act, at, stretch));
        }
    }
}
