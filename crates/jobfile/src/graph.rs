//! The job's graph, checked while it grows.
//!
//! A task is *sound* once it is defined, and all that it waits for is sound: it is then certain to be
//! on no cycle, and the graph forgets its name and edges. Until then it is *open*. In a file that lists
//! causes before effects, few tasks are ever open; in any other, the work is still linear.
//!
//! Cycles are sought among the open tasks, each time that as much has been read as the last search
//! had to look at. That is after every block while few are open, and never costs more than the reading.

use crate::block::{Block, Ties};
use crate::flaw::{Flaw, Problem};
use crate::names::{Key, Names};
use smallvec::SmallVec;
use std::mem;
use tablestack_protocol::Name;
use tablestack_protocol::limits::MAX_TASK_NUMBER;

/// A task's number in the whole job. Tasks are numbered from 0 as they are first mentioned.
pub(crate) type Index = u32;

/// A position in [`Graph::open`].
type Slot = u32;
const SOUND: Slot = Slot::MAX;
const MAX_TASKS: usize = 8 * MAX_TASK_NUMBER as usize;

#[derive(Default)]
pub(crate) struct Graph {
    indexes: Names<Index>,
    tasks: Vec<Task>,
    open: Vec<Option<Open>>,
    /// By slot too. They are kept apart, since only a flaw makes anybody read them.
    labels: Vec<Label>,
    free: Vec<Slot>,
    newly_sound: Vec<Index>,
    /// Tasks and edges to read before the next search for a cycle.
    until_search: usize,
}

#[derive(Clone, Copy)]
struct Task {
    /// 0 until it is defined.
    line: u32,
    slot: Slot,
}

struct Open {
    index: Index,
    /// Its `messages`, once it is defined.
    declared: Option<u32>,
    sent: u32,
    /// Its edges from open tasks.
    waits: u64,
    followers: SmallVec<[Slot; 4]>,
}

/// What a flaw says of an open task.
struct Label {
    name: Name,
    /// The first line that mentions it, and that line's task.
    mention: (u32, Name),
}

impl Graph {
    /// Adds the file's next block, and returns the index of each of its names.
    pub fn add<T>(&mut self, block: &Block<T>) -> Result<Vec<Index>, Flaw> {
        self.newly_sound.clear();
        let indexes = self.intern(block)?;
        for task in &block.tasks {
            self.define(block, task, &indexes)?;
            let read = 1 + block.after(task).len() + block.receivers(task).len();
            self.until_search = self.until_search.saturating_sub(read);
        }
        if let Some(flaw) = &block.flaw {
            return Err(flaw.clone());
        }
        if self.until_search == 0 {
            self.refuse_cycles()?;
        }
        Ok(indexes)
    }

    /// Makes the checks that need the end of the file, and counts the tasks.
    pub fn finish(&mut self) -> Result<u64, Flaw> {
        let open = || self.open.iter().flatten();
        if let Some(unknown) = open().filter(|task| task.declared.is_none()).min_by_key(|task| task.index) {
            let Label { name, mention: (line, by) } = self.label(unknown);
            return Err(Flaw::new(*line, by, Problem::Unknown(name.clone())));
        }
        if let Some(short) = open().filter(|task| !task.has_all_mail()).min_by_key(|task| task.index) {
            let problem = Problem::WrongCount { declared: short.declared.unwrap_or(0), sent: short.sent };
            return Err(Flaw::new(self.tasks[short.index as usize].line, &self.label(short).name, problem));
        }
        self.refuse_cycles()?;
        Ok(self.tasks.len() as u64)
    }

    /// How many tasks have been mentioned.
    pub fn len(&self) -> usize {
        self.tasks.len()
    }

    /// The tasks that the last block made sound, each after all that it waits for.
    pub fn newly_sound(&self) -> &[Index] {
        &self.newly_sound
    }

    pub fn into_indexes(self) -> Names<Index> {
        self.indexes
    }

    fn intern<T>(&mut self, block: &Block<T>) -> Result<Vec<Index>, Flaw> {
        // A loop that does nothing else lets the processor overlap the table's cache misses.
        let mut next = self.tasks.len() as Index;
        let mut index_of = |key: Key| {
            let index = *self.indexes.get_or_insert(key, next);
            next += Index::from(index == next);
            index
        };
        let indexes: Vec<Index> = block.names.iter().map(|name| index_of(name.key)).collect();
        for (name, &index) in block.names.iter().zip(&indexes) {
            if (index as usize) < self.tasks.len() {
                continue;
            }
            let by = &block.tasks[name.first_by as usize];
            if self.tasks.len() == MAX_TASKS {
                return Err(Flaw::new(by.line, block.name(by.name), Problem::TooManyTasks));
            }
            let label = Label { name: name.name.clone(), mention: (by.line, block.name(by.name).clone()) };
            let slot = self.open_new(index, label);
            self.tasks.push(Task { line: 0, slot });
        }
        Ok(indexes)
    }

    fn open_new(&mut self, index: Index, label: Label) -> Slot {
        let open = Some(Open { index, declared: None, sent: 0, waits: 0, followers: SmallVec::new() });
        let Some(slot) = self.free.pop() else {
            self.open.push(open);
            self.labels.push(label);
            return self.open.len() as Slot - 1;
        };
        self.open[slot as usize] = open;
        self.labels[slot as usize] = label;
        slot
    }

    fn label(&self, task: &Open) -> &Label {
        &self.labels[self.tasks[task.index as usize].slot as usize]
    }

    fn define<T>(&mut self, block: &Block<T>, ties: &Ties, indexes: &[Index]) -> Result<(), Flaw> {
        let flaw = |problem| Err(Flaw::new(ties.line, block.name(ties.name), problem));
        let task = &mut self.tasks[indexes[ties.name as usize] as usize];
        if task.line != 0 {
            return flaw(Problem::Duplicate { first_line: task.line });
        }
        task.line = ties.line;
        let slot = task.slot;
        let open = self.open_mut(slot);
        open.declared = Some(ties.messages);
        if open.sent > ties.messages {
            return flaw(Problem::WrongCount { declared: ties.messages, sent: open.sent });
        }
        for &earlier in block.after(ties) {
            let earlier = self.tasks[indexes[earlier as usize] as usize].slot;
            if earlier != SOUND {
                self.link(earlier, slot);
            }
        }
        for &local in block.receivers(ties) {
            let receiver = self.tasks[indexes[local as usize] as usize];
            if receiver.slot == SOUND || self.open_mut(receiver.slot).has_all_mail() {
                let (receiver, line) = (block.name(local).clone(), receiver.line);
                return flaw(Problem::SendsTooMany { receiver, line });
            }
            let sent = &mut self.open_mut(receiver.slot).sent;
            *sent = sent.saturating_add(1);
            self.link(slot, receiver.slot);
        }
        self.close_from(slot);
        Ok(())
    }

    fn link(&mut self, earlier: Slot, later: Slot) {
        let followers = &mut self.open_mut(earlier).followers;
        if followers.last() != Some(&later) {
            followers.push(later);
            self.open_mut(later).waits += 1;
        }
    }

    /// Closes this task if it is now sound, and then all that waited only for it.
    fn close_from(&mut self, slot: Slot) {
        let mut next = self.newly_sound.len();
        self.note_if_sound(slot);
        while let Some(&index) = self.newly_sound.get(next) {
            next += 1;
            let slot = mem::replace(&mut self.tasks[index as usize].slot, SOUND);
            self.free.push(slot);
            for follower in self.open[slot as usize].take().map(|open| open.followers).unwrap_or_default() {
                self.open_mut(follower).waits -= 1;
                self.note_if_sound(follower);
            }
        }
    }

    fn note_if_sound(&mut self, slot: Slot) {
        let open = self.open_mut(slot);
        if open.waits == 0 && open.has_all_mail() {
            let index = open.index;
            self.newly_sound.push(index);
        }
    }

    fn open_mut(&mut self, slot: Slot) -> &mut Open {
        self.open[slot as usize].as_mut().expect("only open tasks are referred to by slot")
    }

    /// A depth-first search that keeps its own stack, since a chain may be millions deep.
    fn refuse_cycles(&mut self) -> Result<(), Flaw> {
        #[derive(Clone, Copy, PartialEq)]
        enum Mark {
            Unseen,
            OnPath,
            Cleared,
        }
        let followers = |slot: usize| self.open[slot].as_ref().map_or(&[][..], |open| &open.followers).iter();
        let (mut marks, mut path, mut steps) = (vec![Mark::Unseen; self.open.len()], Vec::new(), 0);
        for start in 0..self.open.len() {
            if marks[start] == Mark::Unseen {
                path.push((start, followers(start)));
            }
            while let Some((slot, rest)) = path.last_mut() {
                steps += 1;
                marks[*slot] = Mark::OnPath;
                match rest.next().map(|&next| (next as usize, marks[next as usize])) {
                    Some((next, Mark::Unseen)) => path.push((next, followers(next))),
                    Some((next, Mark::OnPath)) => {
                        let ring = path.iter().map(|&(slot, _)| slot).skip_while(|&slot| slot != next);
                        return Err(self.cycle(ring));
                    }
                    Some((_, Mark::Cleared)) => {}
                    None => {
                        marks[*slot] = Mark::Cleared;
                        path.pop();
                    }
                }
            }
        }
        self.until_search = steps;
        Ok(())
    }

    /// Blames the line that closed the cycle.
    fn cycle(&self, slots: impl Iterator<Item = usize>) -> Flaw {
        let mut ring: Vec<&Open> = slots.filter_map(|slot| self.open[slot].as_ref()).collect();
        let line = |task: &Open| self.tasks[task.index as usize].line;
        let last = (0..ring.len()).max_by_key(|&position| line(ring[position])).unwrap_or(0);
        ring.rotate_left(last);
        let names = ring.iter().map(|task| self.label(task).name.clone()).collect();
        Flaw::new(line(ring[0]), &self.label(ring[0]).name, Problem::Cycle(names))
    }
}

impl Open {
    fn has_all_mail(&self) -> bool {
        self.declared == Some(self.sent)
    }
}
