//! How a task's plan uses the trails of its walks, and asks for more walks.

use super::Plan;
use crate::sharing::Way;
use crate::tables::{Key, Need, Step, TRAIL_NAMES, Trail};
use crate::transaction::parked::MAX_INTENTS;
use hashbrown::HashTable;
use tablestack_protocol::{Inode, path};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

fn hash(step: &Step) -> u64 {
    xxh3_64_with_seed(step.name.as_bytes(), step.directory.0)
}

impl<'a> Plan<'a, '_> {
    #[inline]
    fn step_to(&mut self, directory: Inode, name: &str) -> Option<Step<'a>> {
        if self.trails.lists.iter().all(|list| list.is_empty()) {
            return None;
        }
        let steps = self.trails.steps.get_or_insert_with(|| {
            let trails = || self.trails.lists.into_iter().flatten();
            let live = || trails().filter(|trail| !self.files.names.has_expired(trail.serial));
            // Many trails share most of their directories.
            let most = live().map(|trail| trail.inodes.len() + 1).sum::<usize>();
            let mut steps = HashTable::with_capacity(most.min(live().count() + TRAIL_NAMES));
            for step in live().flat_map(Trail::steps) {
                let is_same = |other: &Step| other.directory == step.directory && other.name == step.name;
                let latest = steps.entry(hash(&step), is_same, hash).or_insert(step).into_mut();
                if latest.serial < step.serial {
                    *latest = step;
                }
            }
            steps
        });
        let is_it = |step: &Step| step.directory == directory && step.name == name;
        steps.find(xxh3_64_with_seed(name.as_bytes(), directory.0), is_it).copied()
    }

    /// The step of a trail that still holds for this name, with its inode.
    #[inline]
    pub(super) fn follow_trail(&mut self, directory: Inode, name: &str) -> Option<(Inode, Step<'a>)> {
        let step = self.step_to(directory, name)?;
        Some((step.inode.filter(|&inode| self.files.names.still_holds(inode, step.serial))?, step))
    }

    /// Notes that `key` is missing, which is the name at the byte `from` of `path`. The plan asks for a walk if it may, and
    /// otherwise for the row.
    pub(super) fn miss_way(&mut self, key: Key, path: &str, from: usize, needs: (Need, Need)) {
        let rest = &path[from..];
        // A walk gets one more name than it can follow, so that it takes no directory for the path's end.
        let slashes = rest.bytes().enumerate().filter(|&(_, byte)| byte == b'/');
        let beyond = slashes.take_while(|_| rest.len() > 2 * TRAIL_NAMES).nth(TRAIL_NAMES);
        let names = beyond.map_or(rest, |(end, _)| &rest[..end]);
        let has_room = self.is_reading || self.left_out == 0 && self.missing.ways.len() < MAX_INTENTS;
        if !self.may_walk || !has_room || self.step_to(key.directory, &key.name).is_some() {
            let need = if rest.len() == key.name.len() { needs.1 } else { needs.0 };
            return self.missing.add_row(&key, need);
        }
        // A directory in which a task writes is mostly new, and one walk finds that out for all its files.
        let parent = |names| path::split(names).map(|(parent, _)| parent);
        let is_alike =
            |way: &'_ Way| way.first == key && path::split(&way.names).map(|it| it.0) == parent(names);
        if self.is_reading || !self.missing.ways.iter().any(is_alike) {
            self.missing.ways.push(Way {
                first: key,
                names: names.into(),
                needs,
                path_hash: xxh3_64(path.as_bytes()),
            });
        }
    }
}
