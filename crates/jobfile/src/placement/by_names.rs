//! Placing a task where most of its names are. This is greedy streaming partitioning (Stanton and Kliot, 2012).
//!
//! Each name that the task uses counts for its [home](super::homes), or for the task's [clan](super::clans) if its directory
//! is new. Each tie to a task of its group counts for the group's home. A task that no other partition *draws* more strongly
//! is placed by its group and its neighbours.

use super::clans::Clans;
use super::{GROUP_TASKS, Placement, Position, lightest};
use crate::block::{Block, Local, Ties};
use crate::graph::Index;
use crate::usage::{Act, Usage, Use};
use std::cmp::Reverse;

/// What it costs to be on another partition than a name that is read, a name that is changed, or a task of one's group.
const READ: u64 = 1;
const CHANGE: u64 = 2;
const TIE: u64 = 2;
const TIES_COUNTED: usize = 3;
/// A task that only takes from a partition is not drawn there if that is so far ahead of the mean.
const READERS_LEAD: u32 = 512;

/// What is known of a task when it is placed.
struct Newcomer<'a> {
    names: &'a [Use],
    clan: Option<Position>,
    /// Whether it makes a directory.
    founds: bool,
    /// Its group's home, if that has room, and how many ties hold it there.
    group: Option<Position>,
    ties: u64,
}

impl Placement {
    pub(super) fn place_by_names<T>(&mut self, block: &Block<T>, usage: &Usage, indexes: &[Index]) {
        self.homes.begin_block(usage);
        let mut clans = Clans::of(&block.tasks, usage, &self.homes);
        let mut scores = vec![0; self.loads.len()];
        for (number, task) in block.tasks.iter().enumerate() {
            let (names, clan) = (usage.of(number), clans.of_task(number));
            let founds = names.iter().any(|name| name.act == Act::Make && self.homes.is_new(name));
            let (group, ties) = self.hold_of_group(block, task, indexes);
            // Otherwise a few groups would be the homes of all the directories that groups share.
            let goes_apart = founds && ties == 0 && clan.spans_groups;
            let drawn = self.draw(&Newcomer { names, clan: clan.position, founds, group, ties }, &mut scores);

            let index = indexes[task.name as usize];
            let earlier_place = self.address(index).map(|place| place.position);
            let mut fixed = earlier_place.or(drawn);
            if fixed.is_none() && task.output.is_none() {
                fixed = self.follow_awaiter(index);
            }
            // A task that visits older directories says nothing of where the rest of its group belongs.
            let leads = earlier_place.is_some() || drawn.is_none() || founds;
            let home = task.group.and_then(|group| self.join_group(group, fixed.filter(|_| leads)));
            let position = fixed
                .or_else(|| goes_apart.then(|| lightest(&self.loads, &self.used)))
                .or(home)
                .unwrap_or_else(|| self.follow_or_run(block, task, indexes));
            if earlier_place.is_none() {
                self.put(index, position);
            }
            self.homes.settle(usage, number, position);
            clan.position = founds.then_some(position).or(clan.position);
        }
        self.homes.end_block();
    }

    /// The home of the task's group, and how many of the tasks that it is tied to are there or will be.
    fn hold_of_group<T>(&self, block: &Block<T>, task: &Ties, indexes: &[Index]) -> (Option<Position>, u64) {
        let group = task.group.and_then(|key| self.groups.get(key)).filter(|it| it.tasks < GROUP_TASKS);
        let Some(home) = group.and_then(|it| it.home).filter(|&it| !self.is_overloaded(it)) else {
            return (None, 0);
        };
        let is_there = |&it: &Local| self.address(indexes[it as usize]).is_none_or(|it| it.position == home);
        (Some(home), block.ties_within_group(task).take(TIES_COUNTED).take_while(is_there).count() as u64)
    }

    /// `scores` is all zeros before and after.
    fn draw(&self, task: &Newcomer, scores: &mut [u64]) -> Option<Position> {
        let known_home = |name: &Use| self.homes.of(name, self.loads.len());
        let votes = task.names.iter().filter_map(|name| {
            let home = if self.homes.is_new(name) { task.clan } else { known_home(name) };
            Some((usize::from(home?), if name.act == Act::Read { READ } else { CHANGE }))
        });
        votes.clone().for_each(|(home, weight)| scores[home] += weight);
        let best =
            votes.clone().map(|vote| vote.0).max_by_key(|&it| (scores[it], Reverse(self.loads[it])))?;
        let (score, in_group) = (scores[best], task.group.map_or(0, |home| scores[usize::from(home)]));
        let all: u64 = votes.map(|(home, _)| std::mem::take(&mut scores[home])).sum();

        let best = best as Position;
        let makes_there = |name: &Use| name.act == Act::Make && known_home(name) == Some(best);
        let belongs = task.clan == Some(best) || task.names.iter().any(makes_there);
        // A new directory will draw other tasks after it, so a few inputs are too little reason to move it.
        let is_worthwhile =
            score > in_group + TIE * task.ties && (belongs || !task.founds || 2 * score > all);
        let has_room = !self.is_ahead_by(best, if belongs { GROUP_TASKS } else { READERS_LEAD });
        (is_worthwhile && has_room || task.group == Some(best)).then_some(best)
    }
}
