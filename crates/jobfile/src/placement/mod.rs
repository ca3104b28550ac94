//! Chooses each task's partition: by its own line if the planner has [looked ahead](crate::lookahead) that far, and
//! otherwise by its first mention.
//!
//! Mail, dependencies and names are cheapest within a partition, and a partition is one thread. So
//! tasks that belong together stay together, but only up to a bound, beyond which they spread:
//!
//! 1. A task goes where [most of its names](by_names) are, since a name elsewhere costs much more than mail. In a small
//!    job only [its first output](first_output) counts.
//! 2. A group's first [`GROUP_TASKS`] tasks go to its home, the partition that had the least when the
//!    group was first seen.
//! 3. Failing that, a task joins a neighbour in the graph, unless [`FOLLOWERS`] tasks have done so already.
//!    So chains stay, and fan-outs spread.
//! 4. The rest go to the partition that has the least, in short runs.
//!
//! A partition that is behind with its work may be *spared* a block. It is charged its share all the same.
//! A job may also *use* only some of its partitions. The others get tasks only by the first two rules.
//!
//! Groups are only a hint, and are ignored in a block whose ties plainly cut across them. An overloaded
//! partition gets nothing by the first three rules. `journal/placement.md` has the figures.

mod by_names;
mod clans;
mod first_output;
mod homes;
mod position;
mod writers;

pub(crate) use position::Position;

use crate::block::{Block, Local, Mentioned, Ties};
use crate::graph::Index;
use crate::names::{Key, Names};
use crate::usage::Usage;
use homes::Homes;
use tablestack_protocol::limits::MAX_TASK_NUMBER;
use writers::{DIRECTORIES, Directory};

const GROUP_TASKS: u32 = 2048;
const FOLLOWERS: u8 = 16;
/// A task's first prerequisite may be one that the whole job shares.
const PREREQUISITES_TRIED: usize = 4;
const LONGEST_RUN: u64 = 32;

#[derive(Clone, Copy)]
pub(crate) struct TaskAddress {
    pub position: Position,
    pub number: u32,
    followers: u8,
}

#[derive(Clone, Copy)]
enum Standing {
    Unmentioned,
    /// The task that first mentioned it is in a block that is still held.
    Awaited {
        by: Index,
    },
    Placed(TaskAddress),
}

#[derive(Clone, Copy, Default)]
struct Group {
    home: Option<Position>,
    tasks: u32,
}

pub(crate) struct Placement {
    standings: Vec<Standing>,
    groups: Names<Group>,
    homes: Homes,
    directories: Vec<Option<Directory>>,
    /// How many tasks each partition has, which is also its next task's number.
    numbers: Vec<u32>,
    /// The same, with those that it was spared; and the sum of that over the partitions that are used.
    loads: Vec<u32>,
    placed: u64,
    /// The partitions that are used, from `start` on. Ties go to the first, so that small jobs do not all meet on one.
    used: Vec<Position>,
    is_used: Vec<bool>,
    start: usize,
    /// The partition of the current run, and the load at which that ends.
    run: (Position, u32),
    hubs: usize,
}

impl Placement {
    pub fn new(partitions: usize, rotation: usize) -> Placement {
        let start = rotation % partitions;
        Placement {
            standings: Vec::new(),
            groups: Names::default(),
            homes: Homes::default(),
            directories: vec![None; DIRECTORIES],
            numbers: vec![0; partitions],
            loads: vec![0; partitions],
            placed: 0,
            used: (start..partitions).chain(0..start).map(|position| position as Position).collect(),
            is_used: vec![true; partitions],
            start,
            run: (0, 0),
            hubs: 0,
        }
    }

    /// Places the tasks that the block defines: by their names, if its `usage` is given.
    pub fn define<T>(
        &mut self,
        block: &Block<T>,
        usage: Option<&Usage>,
        indexes: &[Index],
        known_tasks: usize,
    ) {
        self.standings.resize(known_tasks, Standing::Unmentioned);
        match usage {
            Some(usage) => self.place_by_names(block, usage, indexes),
            None => block.tasks.iter().for_each(|task| self.place_by_first_output(block, task, indexes)),
        }
        for (name, &index) in block.names.iter().zip(indexes) {
            if let standing @ Standing::Unmentioned = &mut self.standings[index as usize] {
                *standing =
                    Standing::Awaited { by: indexes[block.tasks[name.first_by as usize].name as usize] };
            }
        }
    }

    /// How many of these tasks have no place yet.
    pub fn awaited(&self, indexes: &[Index]) -> usize {
        indexes.iter().filter(|&&index| self.address(index).is_none()).count()
    }

    /// Places the tasks that the block mentions and nobody has defined yet. Returns the place of each of its names.
    pub fn settle<T>(&mut self, block: &Block<T>, indexes: &[Index]) -> Vec<TaskAddress> {
        let place = |(name, &index): (&Mentioned, &Index)| {
            self.address(index).unwrap_or_else(|| {
                let by = &block.tasks[name.first_by as usize];
                let position = self.choose_for_mentioned(name, by, indexes[by.name as usize]);
                self.put(index, position)
            })
        };
        block.names.iter().zip(indexes).map(place).collect()
    }

    /// Uses these partitions from now on, or all if the list names none.
    pub fn use_only(&mut self, wanted: &[Position]) {
        let all = 0..self.loads.len();
        let wants_all = !wanted.iter().any(|&position| all.contains(&position.into()));
        let is_used = Vec::from_iter(all.clone().map(|it| wants_all || wanted.contains(&(it as Position))));
        if is_used == self.is_used {
            return;
        }
        // A partition that joins has nothing to make up for.
        let mean = self.placed / self.used.len() as u64;
        self.loads.fill(mean as u32);
        let order = (self.start..all.end).chain(0..self.start);
        self.used =
            order.filter(|&position| is_used[position]).map(|position| position as Position).collect();
        (self.is_used, self.placed, self.run) = (is_used, mean * self.used.len() as u64, (0, 0));
    }

    /// Charges partitions their share of so many `tasks`, as if they had been given them.
    pub fn spare(&mut self, spared: &[Position], tasks: usize) {
        let share = tasks.div_ceil(self.used.len().saturating_sub(spared.len()).max(1)) as u32;
        for &position in spared {
            if let Some(load) = self.loads.get_mut(usize::from(position))
                && self.is_used[usize::from(position)]
            {
                (*load, self.placed) = ((*load + share).min(MAX_TASK_NUMBER), self.placed + u64::from(share));
            }
        }
    }

    pub fn most_tasks(&self) -> u32 {
        self.numbers.iter().copied().max().unwrap_or(0)
    }

    fn address(&self, index: Index) -> Option<TaskAddress> {
        match self.standings[index as usize] {
            Standing::Placed(address) => Some(address),
            Standing::Unmentioned | Standing::Awaited { .. } => None,
        }
    }

    fn follow_or_run<T>(&mut self, block: &Block<T>, task: &Ties, indexes: &[Index]) -> Position {
        self.follow_awaiter(indexes[task.name as usize])
            .or_else(|| self.follow_neighbour(block, task, indexes))
            .unwrap_or_else(|| self.next_in_run())
    }

    fn follow_awaiter(&mut self, index: Index) -> Option<Position> {
        let Standing::Awaited { by } = self.standings[index as usize] else { return None };
        self.follow(by)
    }

    fn follow_neighbour<T>(&mut self, block: &Block<T>, task: &Ties, indexes: &[Index]) -> Option<Position> {
        let first_to_mention = &block.tasks[block.names[task.name as usize].first_by as usize];
        let neighbours = block.after(task).iter().take(PREREQUISITES_TRIED).chain([&first_to_mention.name]);
        neighbours.map(|&local: &Local| indexes[local as usize]).find_map(|other| self.follow(other))
    }

    /// Places a task whose own line is still to come.
    fn choose_for_mentioned(&mut self, name: &Mentioned, by: &Ties, by_index: Index) -> Position {
        // Collectors that all groups write to would otherwise all join the first group.
        if name.across_groups || (by.group.is_none() && name.times > FOLLOWERS.into()) {
            self.hubs += 1;
            return self.used[self.hubs % self.used.len()];
        }
        self.follow(by_index).unwrap_or_else(|| self.next_in_run())
    }

    /// Counts a task into its group, and returns the group's home if that has room for it.
    fn join_group(&mut self, key: Key, placed_at: Option<Position>) -> Option<Position> {
        let (loads, used) = (&self.loads, &self.used);
        let group = self.groups.get_or_insert(key, Group::default());
        let home = *group.home.get_or_insert_with(|| placed_at.unwrap_or_else(|| lightest(loads, used)));
        group.tasks = group.tasks.saturating_add(1);
        (group.tasks <= GROUP_TASKS && !self.is_overloaded(home)).then_some(home)
    }

    fn follow(&mut self, leader: Index) -> Option<Position> {
        let place = self.address(leader)?;
        if place.followers == FOLLOWERS
            || !self.is_used[usize::from(place.position)]
            || self.is_overloaded(place.position)
        {
            return None;
        }
        self.standings[leader as usize] =
            Standing::Placed(TaskAddress { followers: place.followers + 1, ..place });
        Some(place.position)
    }

    /// Neighbouring lines tend to be related, hence runs. They start short, so that a small job spreads.
    /// Followers count toward a run, or it would put the whole of many chains on one partition.
    fn next_in_run(&mut self) -> Position {
        let (position, ends_at) = self.run;
        if self.loads[position as usize] >= ends_at {
            let length = (self.placed / (4 * self.used.len() as u64)).clamp(1, LONGEST_RUN);
            let position = lightest(&self.loads, &self.used);
            self.run = (position, self.loads[position as usize] + length as u32);
        }
        self.run.0
    }

    /// Whether a partition is ahead of the mean by more than one whole group and a thirty-second.
    fn is_overloaded(&self, position: Position) -> bool {
        self.is_ahead_by(position, GROUP_TASKS)
    }

    fn is_ahead_by(&self, position: Position, tasks: u32) -> bool {
        let excess = self.loads[position as usize].saturating_sub(tasks);
        u64::from(excess) * self.used.len() as u64 > self.placed + self.placed / 32
    }

    fn put(&mut self, index: Index, position: Position) -> TaskAddress {
        let place = TaskAddress { position, number: self.numbers[position as usize], followers: 0 };
        self.numbers[position as usize] += 1;
        self.loads[position as usize] += 1;
        self.placed += u64::from(self.is_used[position as usize]);
        self.standings[index as usize] = Standing::Placed(place);
        place
    }
}

fn lightest(loads: &[u32], used: &[Position]) -> Position {
    used.iter().copied().min_by_key(|&position| loads[usize::from(position)]).unwrap_or(0)
}
