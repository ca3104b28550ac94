//! Copies: how a task learns of an input whose name is elsewhere, without a loan.
//!
//! The task *looks* the name up at its home, and keeps the answer in its own row. The copy is good for as
//! long as the [seal](super::seals) under which it came. So no table has a row for the name, on either
//! side, and nothing has to go back.
//!
//! Each input is looked up at most once. If there is no copy to be had, or its seal has gone, the task
//! borrows the name as any transaction does, so the oldest still always ends. It also borrows a name that
//! its partition has looked up lately, since one loan serves any number of tasks.

use super::{Age, Demand, Files, Key, Need, Purpose};
use crate::Kernel;
use crate::record::Record;
use serde::{Deserialize, Serialize};
use tablestack_protocol::content::Content;
use tablestack_protocol::{Inode, PartitionId};

/// What a task knows about one of its inputs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Input {
    #[default]
    Unknown,
    /// It has been looked up in vain, or is not worth looking up.
    ToBorrow,
    Copied(FileCopy),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileCopy {
    pub home: PartitionId,
    /// The seal's number, which also tells the directory.
    pub seal: u64,
    pub inode: Inode,
    pub content: Content,
}

/// Which input of which parked task a question or an answer is about.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Asker {
    pub(super) age: Age,
    pub(super) input: u32,
}

impl Files {
    pub(super) fn is_good(&self, copy: &FileCopy, directory: Inode) -> bool {
        self.seals.get(&(directory, copy.home)).is_some_and(|seal| seal.serial == copy.seal)
    }
}

impl Kernel {
    /// Returns whether it has asked. If not, the name is to be borrowed.
    pub(super) fn look_up(&mut self, key: &Key, asker: Asker) -> bool {
        let home = self.files.home(key);
        let asks = home != self.partition
            && self.files.looked_up.insert(key.hash())
            && !self.files.loans.contains(key);
        if asks {
            self.post(home, Record::LookUp(key.clone(), asker));
        }
        asks
    }

    pub(crate) fn hear_look_up(&mut self, reader: PartitionId, key: Key, asker: Asker) {
        let directory = key.directory;
        let file = self.files.entries.get(&key).and_then(|node| Some((node.inode, node.content.clone()?)));
        let file = file.filter(|_| !self.files.recounting.contains(&reader) && self.seal(directory, reader));
        if file.is_none() {
            // The reader is about to ask for a loan, which is two hops sooner this way.
            self.hear_borrow(reader, key, Demand { age: asker.age, need: Need::Read });
        }
        self.post(reader, Record::Found { asker, directory, file });
    }

    pub(crate) fn hear_found(
        &mut self,
        home: PartitionId,
        Asker { age, input }: Asker,
        directory: Inode,
        file: Option<(Inode, Content)>,
    ) {
        let copy = file.and_then(|(inode, content)| {
            Some(FileCopy { home, seal: self.files.use_seal(directory, home, self.ticks)?, inode, content })
        });
        let Some(parked) = self.files.parked.get_mut(&age) else { return };
        let Purpose::Start { job, task } = parked.purpose else { return };
        let was_last = parked.looking == 1;
        parked.looking = parked.looking.saturating_sub(1);
        self.scheduler.learn_input(job, task, input, copy.map_or(Input::ToBorrow, Input::Copied));
        if was_last {
            self.stop_looking(age);
        }
    }

    /// After a [recount](super::recount), some answers may never come.
    pub(super) fn stop_all_looking(&mut self) {
        let looking = self.files.parked.iter().filter(|(_, parked)| parked.looking > 0);
        looking.map(|row| row.0).collect::<Vec<_>>().into_iter().for_each(|age| self.stop_looking(age));
    }

    fn stop_looking(&mut self, age: Age) {
        let Some(parked) = self.files.parked.get_mut(&age) else { return };
        parked.looking = 0;
        let (0, &Purpose::Start { job, task }) = (parked.missing, &parked.purpose) else { return };
        // With no claim to keep, it need not be planned until it starts.
        let is_done = parked.keys.is_empty() && parked.unseen_from == 0;
        if is_done {
            self.files.parked.remove(&age);
        }
        self.resume_start((!is_done).then_some(age), job, task);
    }
}
