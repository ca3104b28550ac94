//! A parsed block. All that can be done without the rest of the file is done here, on any core.
//!
//! Most names that a block mentions, it mentions several times. So each gets a number within the
//! block, and the one thread that knows the whole job looks it up only once.

use crate::flaw::{Flaw, Problem};
use crate::line::{Definition, Id, Line, salvage_id};
use crate::names::Key;
use crate::source::Text;
use foldhash::HashMap;
use std::ops::Range;
use tablestack_protocol::Name;

/// A position in [`Block::names`].
pub(crate) type Local = u32;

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
    last_after_by: Option<u32>,
}

/// A task's place in the graph.
pub(crate) struct Ties {
    pub line: u32,
    pub name: Local,
    pub group: Option<Key>,
    pub messages: u32,
    after: Range<usize>,
    receivers: Range<usize>,
}

impl<T> Block<T> {
    pub fn parse(text: &Text, mut payload: impl FnMut(Definition) -> T) -> Block<T> {
        let mut block = Block { names: vec![], tasks: vec![], payloads: vec![], flaw: None, lists: vec![] };
        let mut locals = HashMap::default();
        for (bytes, number) in text.lines().zip(text.first_line..=u32::MAX) {
            match Line::parse(bytes) {
                Ok(line) => {
                    block.tie(&line, number, &mut locals);
                    block.payloads.push(payload(line.definition));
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
        self.tasks.push(Ties { line: number, name, group, messages: line.messages, after, receivers });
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
                last_after_by: None,
            });
            self.names.len() as Local - 1
        })
    }
}
