//! A directory that is yet to be made can be put anywhere. The tasks of a block that are tied by such directories are a
//! *clan*, and make them all on one partition. So the writers of a small shuffle gather where its readers will.

use super::homes::Homes;
use super::{GROUP_TASKS, Position};
use crate::block::Ties;
use crate::names::Key;
use crate::usage::{Act, Usage, Use};

/// With fewer reads, chance would tie whole blocks together.
const GATHERED_FILES: usize = 3;

/// Disjoint sets, by union-find (Tarjan, 1975). None is larger than a group may be.
pub(super) struct Clans(Vec<Clan>);

/// Each task has one, which counts only while it has no other parent than itself.
#[derive(Clone, Copy)]
pub(super) struct Clan {
    parent: usize,
    size: u32,
    group: Option<Key>,
    pub spans_groups: bool,
    /// Where it has last made a directory.
    pub position: Option<Position>,
}

impl Clans {
    /// A task joins the makers of the new directories in which it writes, or from which it gathers most of its inputs.
    pub fn of(tasks: &[Ties], usage: &Usage, homes: &Homes) -> Clans {
        let alone = |parent: usize| Clan {
            parent,
            size: 1,
            group: tasks[parent].group,
            spans_groups: false,
            position: None,
        };
        let mut clans = Clans((0..tasks.len()).map(alone).collect());
        let mut makers = vec![None::<usize>; usage.directories.len()];
        for task in 0..tasks.len() {
            let reads = usage.of(task).iter().filter(|name| name.act == Act::Read);
            let fresh = reads.clone().filter(|name| makers[name.directory].is_some()).count();
            let gathers = fresh >= GATHERED_FILES && 2 * fresh > reads.count();
            let ties = |name: &&Use| homes.is_new(name) && (gathers || name.act == Act::Make);
            for name in usage.of(task).iter().filter(ties) {
                match &mut makers[name.directory] {
                    Some(maker) => clans.join(*maker, task),
                    maker => *maker = (name.act == Act::Make).then_some(task),
                }
            }
        }
        clans
    }

    pub fn of_task(&mut self, task: usize) -> &mut Clan {
        let head = self.head(task);
        &mut self.0[head]
    }

    fn head(&mut self, mut task: usize) -> usize {
        while self.0[task].parent != task {
            self.0[task].parent = self.0[self.0[task].parent].parent;
            task = self.0[task].parent;
        }
        task
    }

    fn join(&mut self, one: usize, other: usize) {
        let (one, other) = (self.head(one), self.head(other));
        let size = self.0[one].size + self.0[other].size;
        if one != other && size <= GROUP_TASKS {
            self.0[one].spans_groups |=
                self.0[other].spans_groups || self.0[one].group != self.0[other].group;
            (self.0[one].size, self.0[other].parent) = (size, one);
        }
    }
}
