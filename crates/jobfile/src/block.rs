//! A parsed block. All that can be done without the rest of the file is done here, on any core.
//!
//! Most names that a block mentions, it mentions several times. So each gets a number within the
//! block, and the one thread that knows the whole job looks it up only once.

use crate::flaw::{Flaw, Problem};
use crate::line::{Definition, Id, Line, salvage_id};
use crate::names::Key;
use crate::source::Text;
use foldhash::{HashMap, HashMapExt};
use std::ops::Range;
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::tasks::Work;
use tablestack_protocol::{Name, path};

/// A position in [`Block::names`].
pub(crate) type Local = u32;

/// Fewer edges within a block say too little about its groups.
const AMPLE_EDGES: usize = 2048;

pub(crate) struct Block<T> {
    pub names: Vec<Mentioned>,
    pub tasks: Vec<Ties>,
    /// What the block's user made of each task's definition.
    pub payloads: Vec<T>,
    /// The first bad line. The block stops short of it.
    pub flaw: Option<Flaw>,
    lists: Vec<Local>,
}

pub(crate) struct Mentioned {
    pub name: Name,
    pub key: Key,
    /// The position of the first task that has this name anywhere in its line.
    pub first_by: u32,
    /// How many times other tasks name it.
    pub times: u32,
    /// Whether those tasks are of more than one group.
    pub across_groups: bool,
    /// Its group, if the block has its line.
    group: Option<Key>,
    last_after_by: Option<u32>,
}

/// A task's place in the graph.
pub(crate) struct Ties {
    pub line: u32,
    pub name: Local,
    pub group: Option<Key>,
    pub messages: u32,
    pub output: Option<Output>,
    after: Range<usize>,
    receivers: Range<usize>,
}

/// The first file that a task writes.
#[derive(Clone, Copy)]
pub(crate) struct Output {
    pub directory: Key,
    pub name_hash: u64,
}

/// Pairs of tasks, and how many of them are within one group.
#[derive(Default)]
struct Pairs {
    all: usize,
    within: usize,
}

impl Pairs {
    fn count(&mut self, is_within: bool) {
        (self.all, self.within) = (self.all + 1, self.within + usize::from(is_within));
    }

    fn are_often_within(&self) -> bool {
        8 * self.within > self.all
    }
}

impl<T> Block<T> {
    pub fn parse(text: &Text, mut payload: impl FnMut(Definition) -> T) -> Block<T> {
        // Growing these would copy them several times over.
        let (lines, names) = (text.line_count, 2 * text.line_count);
        let mut block = Block {
            names: Vec::with_capacity(names),
            tasks: Vec::with_capacity(lines),
            payloads: Vec::with_capacity(lines),
            flaw: None,
            lists: Vec::with_capacity(4 * lines),
        };
        let mut locals = HashMap::with_capacity(names);
        for (bytes, number) in text.lines().zip(text.first_line..=u32::MAX) {
            match Line::parse(bytes).and_then(|line| line.map(Line::with_export).transpose()) {
                _ if number == u32::MAX => {
                    block.flaw = Some(Flaw { line: number, task: None, problem: Problem::TooManyTasks })
                }
                Ok(None) => {}
                Ok(Some((line, export))) => {
                    block.tie(&line, number, &mut locals);
                    block.payloads.push(payload(line.definition));
                    if let Some(export) = export {
                        block.tie(&export, number, &mut locals);
                        block.payloads.push(payload(export.definition));
                    }
                }
                Err(why) => {
                    let problem = Problem::BadLine(why);
                    block.flaw = Some(Flaw { line: number, task: salvage_id(bytes), problem });
                    break;
                }
            }
        }
        block
    }

    /// Forgets the groups if they would only scatter tasks that belong together.
    pub fn drop_misleading_groups(&mut self) {
        if !self.has_telling_groups() {
            self.tasks.iter_mut().for_each(|task| task.group = None);
            self.names.iter_mut().for_each(|name| name.across_groups = false);
        }
    }

    /// Whether the groups tell anything: that tasks of one are tied by the graph, or write in one directory.
    /// They are believed unless there is ample evidence to the contrary.
    fn has_telling_groups(&self) -> bool {
        let (mut edges, mut writers, mut last_writers) =
            (Pairs::default(), Pairs::default(), HashMap::default());
        for (task, group) in self.tasks.iter().filter_map(|task| Some((task, task.group?))) {
            let others = self.after(task).iter().chain(self.receivers(task));
            others
                .filter_map(|&other| self.names[other as usize].group)
                .for_each(|other| edges.count(group == other));
            if let Some(other) = task.output.and_then(|output| last_writers.insert(output.directory, group)) {
                writers.count(group == other);
            }
        }
        edges.all < AMPLE_EDGES || edges.are_often_within() || writers.are_often_within()
    }

    /// The tasks of its own group and block that `task` comes after or sends to.
    pub fn ties_within_group(&self, task: &Ties) -> impl Iterator<Item = Local> {
        let others = self.after(task).iter().chain(self.receivers(task));
        others.copied().filter(|&other| self.names[other as usize].group == task.group)
    }

    /// The tasks that `task` comes after, each once.
    pub fn after(&self, task: &Ties) -> &[Local] {
        &self.lists[task.after.clone()]
    }

    /// The receiver of each of its sends.
    pub fn receivers(&self, task: &Ties) -> &[Local] {
        &self.lists[task.receivers.clone()]
    }

    pub fn name(&self, local: Local) -> &Name {
        &self.names[local as usize].name
    }

    fn tie(&mut self, line: &Line, number: u32, locals: &mut HashMap<Key, Local>) {
        let position = Some(self.tasks.len() as u32);
        let group = line.group.as_deref().map(Key::of);
        let name = self.local(&line.definition.id, locals);
        self.names[name as usize].group = group;
        let start = self.lists.len();
        for Id(earlier) in &line.after {
            let earlier = self.mention(earlier, group, locals);
            if std::mem::replace(&mut self.names[earlier as usize].last_after_by, position) != position {
                self.lists.push(earlier);
            }
        }
        let middle = self.lists.len();
        for Id(receiver) in &line.receivers {
            let receiver = self.mention(receiver, group, locals);
            self.lists.push(receiver);
        }
        let (after, receivers) = (start..middle, middle..self.lists.len());
        let output = first_output(&line.definition.work);
        self.tasks.push(Ties {
            line: number,
            name,
            group,
            messages: line.messages,
            output,
            after,
            receivers,
        });
    }

    fn mention(&mut self, name: &str, by_group: Option<Key>, locals: &mut HashMap<Key, Local>) -> Local {
        let local = self.local(name, locals);
        let mentioned = &mut self.names[local as usize];
        mentioned.times += 1;
        let first = self.tasks.get(mentioned.first_by as usize);
        mentioned.across_groups |= first.is_some_and(|first| first.group != by_group);
        local
    }

    fn local(&mut self, name: &str, locals: &mut HashMap<Key, Local>) -> Local {
        let key = Key::of(name);
        *locals.entry(key).or_insert_with(|| {
            self.names.push(Mentioned {
                name: name.into(),
                key,
                first_by: self.tasks.len() as u32,
                times: 0,
                across_groups: false,
                group: None,
                last_after_by: None,
            });
            self.names.len() as Local - 1
        })
    }
}

fn first_output(work: &Work) -> Option<Output> {
    let path = match work {
        Work::Sim { outputs, .. } | Work::Collect { outputs } => &outputs.writes.first()?.0,
        Work::Exec(program) => &program.outputs.first()?.1,
        Work::Python { .. } => return None,
    };
    let (directory, name) = path::split(path.as_str())?;
    Some(Output { directory: Key::of(directory), name_hash: stable_hash(name) })
}
