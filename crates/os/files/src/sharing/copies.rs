//! Copies: how a task learns of an input whose name is elsewhere, without a loan.
//!
//! The task *looks* the name up at its home, and keeps the answer in its own row. The copy is good for as long as the
//! [directory read lock](super::read_locks) under which it came. So no table has a row for the name, on either side,
//! and nothing has to go back.
//!
//! Each input is looked up at most once. If there is no copy to be had, or its read lock has gone, the task borrows the
//! name as any transaction does, so the oldest transaction still always ends. It also borrows a name that its partition
//! has looked up lately, since one loan serves any number of tasks.

use crate::messages::FileMessage;
use crate::tables::{Asker, Demand, FileCopy, Files, Input, Key, Need, Purpose, TxnTimestamp, Woken};
use tablestack_engine::{OrBroken, Txn};
use tablestack_protocol::content::Content;
use tablestack_protocol::{Inode, PartitionId};

impl Files {
    /// Asks a name's home for a copy, if that is worthwhile. Returns whether it has asked. If not, the caller must
    /// borrow the name.
    pub(crate) fn look_up(&mut self, txn: &mut Txn, key: &Key, asker: Asker) -> bool {
        let home = self.home(key);
        let asks =
            home != txn.here() && self.looked_up.insert(key.hash()) && !self.names.loans().contains(key);
        if asks {
            txn.send(home, &FileMessage::LookUp(key.clone(), asker));
        }
        asks
    }

    pub(crate) fn on_look_up(&mut self, txn: &mut Txn, reader: PartitionId, key: Key, asker: Asker) {
        let directory = key.directory;
        let file = self.names.entries().get(&key).filter(|node| node.special().is_none());
        let file = file.and_then(|node| Some((node.inode, node.content.clone()?)));
        let file = file.filter(|_| self.read_lock(txn, directory, reader));
        if file.is_none() {
            // Without a copy the reader would ask for a loan next. Acting on that request now saves two hops.
            let need = if self.is_likely_consumed(&key) { Need::Write } else { Need::Read };
            self.on_borrow(txn, reader, key, Demand { timestamp: asker.timestamp, need });
        }
        txn.send(reader, &FileMessage::Found { asker, directory, file });
    }

    /// Whether a file's reader will probably move or delete it: files of its directory do change, and nobody else wants
    /// this one. It is then lent exclusively at once, as a cache line is in the *exclusive* state of MESI.
    fn is_likely_consumed(&self, key: &Key) -> bool {
        self.read_locked.get(&key.directory).is_some_and(|it| it.broken && it.readers.is_empty())
            && !self.is_contested(key)
            && self.names.entries().get(key).is_some_and(|node| !node.is_directory())
    }

    pub(crate) fn on_found(
        &mut self,
        txn: &Txn,
        home: PartitionId,
        Asker { timestamp, position }: Asker,
        directory: Inode,
        file: Option<(Inode, Content)>,
    ) {
        let copy = file.and_then(|(inode, content)| {
            Some(FileCopy {
                home,
                read_lock: self.use_read_lock(directory, home, txn.ticks())?,
                inode,
                content,
            })
        });
        // The answer is late if the task has stopped waiting.
        let Some(parked) = self.parked.get_mut(&timestamp) else { return };
        let Purpose::Start { job, task } = parked.purpose else { return };
        let was_last = parked.looking == 1;
        parked.looking = parked.looking.saturating_sub(1);
        self.woken.push(Woken::Learned {
            job,
            task,
            position,
            input: copy.map_or(Input::ToBorrow, Input::Copied),
        });
        if was_last {
            self.stop_looking(timestamp);
        }
    }

    /// Stops waiting for all lookups. A repair has dropped their answers.
    pub(crate) fn stop_all_looking(&mut self) {
        let looking = self.parked.iter().filter(|(_, parked)| parked.looking > 0);
        looking
            .map(|row| row.0)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|timestamp| self.stop_looking(timestamp));
    }

    fn stop_looking(&mut self, timestamp: TxnTimestamp) {
        let Some(parked) = self.parked.get_mut(&timestamp).or_broken("a task that looks up inputs is parked")
        else {
            return;
        };
        parked.looking = 0;
        let (0, &Purpose::Start { job, task }) = (parked.missing, &parked.purpose) else { return };
        // A task that has no lock requests to keep need not be planned again until it starts.
        let is_done = parked.keys.is_empty() && parked.unseen_from == 0;
        if is_done {
            self.parked.remove(&timestamp);
        }
        self.woken.push(Woken::Start { job, task, parked: (!is_done).then_some(timestamp) });
    }
}
