//! How many ready tasks there are of each priority.

use serde::{Deserialize, Serialize};

/// Counts of tasks by priority. Those that need only slots are counted apart from the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Levels(Vec<(Level, u64)>);

/// Whether the tasks have needs, and their priority.
type Level = (bool, i8);

impl Levels {
    pub(super) fn add(&mut self, level: Level, change: i64) {
        let position = self.0.binary_search_by_key(&level, |&(level, _)| level).unwrap_or_else(|position| {
            self.0.insert(position, (level, 0));
            position
        });
        let (_, count) = &mut self.0[position];
        *count = count.saturating_add_signed(change);
        if *count == 0 {
            self.0.remove(position);
        }
    }

    pub(super) fn replace(&mut self, old: &Levels, new: &Levels) {
        new.0.iter().for_each(|&(level, count)| self.add(level, count as i64));
        old.0.iter().for_each(|&(level, count)| self.add(level, -(count as i64)));
    }

    /// The priorities and counts of the tasks that need only slots, highest first.
    pub fn plain(&self) -> impl Iterator<Item = (i8, u64)> {
        self.0
            .iter()
            .rev()
            .filter_map(|&((has_needs, priority), count)| (!has_needs).then_some((priority, count)))
    }

    pub fn with_needs(&self) -> u64 {
        self.0.iter().filter(|((has_needs, _), _)| *has_needs).map(|(_, count)| count).sum()
    }

    pub fn lowest_priority(&self) -> Option<i8> {
        self.0.iter().map(|&((_, priority), _)| priority).min()
    }
}
