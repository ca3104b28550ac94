//! Which directories the tasks of a block use, and how. It is worked out with the block, on any core.

use crate::line::Definition;
use crate::names::Key;
use foldhash::HashMap;
use std::ops::Range;
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::targets::Verb;
use tablestack_protocol::tasks::Work;
use tablestack_protocol::{Path, path};

/// A file that so many tasks of a block read is lent to every partition, so it matters little where those are.
const POPULAR: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Act {
    Read,
    Make,
    Remove,
}

/// One name that a task uses.
#[derive(Clone, Copy)]
pub(crate) struct Use {
    /// A position in [`Usage::directories`].
    pub directory: usize,
    /// The name's [`stable_hash`].
    pub hash: u64,
    pub act: Act,
}

#[derive(Default)]
pub(crate) struct Usage {
    pub directories: Vec<Key>,
    uses: Vec<Use>,
    tasks: Vec<Range<usize>>,
}

impl Usage {
    /// What the block's task at this position does, apart from reading popular files.
    pub fn of(&self, task: usize) -> &[Use] {
        &self.uses[self.tasks[task].clone()]
    }
}

#[derive(Default)]
pub(crate) struct UsageBuilder {
    usage: Usage,
    positions: HashMap<Key, usize>,
    readers: HashMap<(usize, u64), u32>,
}

impl UsageBuilder {
    pub fn add(&mut self, task: &Definition) {
        let (start, mut last) = (self.usage.uses.len(), None);
        let reads = task.reads.iter().map(|path| (path, Act::Read));
        reads.chain(changes(&task.work).map(|(path, act)| (path.as_str(), act))).for_each(|(path, act)| {
            let Some((parent, name)) = path::split(path) else { return };
            let directory = match last {
                Some((same, directory)) if same == parent => directory,
                _ => last.insert((parent, self.position(Key::of(parent)))).1,
            };
            let hash = stable_hash(name);
            if act == Act::Read {
                *self.readers.entry((directory, hash)).or_default() += 1;
            }
            self.usage.uses.push(Use { directory, hash, act });
        });
        self.usage.tasks.push(start..self.usage.uses.len());
    }

    pub fn finish(self) -> Usage {
        let UsageBuilder { mut usage, readers, .. } = self;
        let counts = |it: &&Use| it.act != Act::Read || readers[&(it.directory, it.hash)] < POPULAR;
        let mut kept = Vec::with_capacity(usage.uses.len());
        for range in &mut usage.tasks {
            let start = kept.len();
            kept.extend(usage.uses[range.clone()].iter().filter(counts));
            *range = start..kept.len();
        }
        Usage { uses: kept, ..usage }
    }

    fn position(&mut self, directory: Key) -> usize {
        *self.positions.entry(directory).or_insert_with(|| {
            self.usage.directories.push(directory);
            self.usage.directories.len() - 1
        })
    }
}

fn changes(work: &Work) -> impl Iterator<Item = (&Path, Act)> {
    let changed = work.paths(&[Verb::Writes, Verb::WritesAll, Verb::Removes]);
    changed.map(|(path, verb)| (path, if verb == Verb::Removes { Act::Remove } else { Act::Make }))
}
