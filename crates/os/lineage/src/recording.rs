//! Adding a record. It changes only this partition's rows, and sends nothing but a job's first.

use crate::accesses::{self, Access, Version};
use crate::messages::LineageMessage;
use crate::tables::{Lineage, Record};
use tablestack_engine::Txn;
use tablestack_protocol::{Inode, JobId, Name, PartitionId};

/// About so many accesses of earlier records are indexed at each tick.
const INDEXED_A_TICK: usize = 8 << 10;

/// What the lineage service offers to the scheduler.
pub struct Recorder<'a>(&'a mut Lineage);

/// A program or function whose result is being recorded.
pub struct Finished {
    pub job: JobId,
    pub task: Name,
    pub worker: Name,
    pub command: Option<Name>,
    pub accesses: Vec<Access>,
}

impl<'a> From<&'a mut Lineage> for Recorder<'a> {
    fn from(lineage: &'a mut Lineage) -> Recorder<'a> {
        Recorder(lineage)
    }
}

impl Recorder<'_> {
    /// `number` is an unused inode that follows those of the task's outputs, with no other file's between them.
    pub fn record(&mut self, txn: &mut Txn, number: Inode, finished: Finished) {
        let Finished { job, task, worker, command, mut accesses } = finished;
        let lineage = &mut *self.0;
        if txn.format().has::<15>() {
            accesses = accesses
                .into_iter()
                .map(|it| Access { version: it.version.without_status(), ..it })
                .collect();
        }
        accesses.sort_unstable();
        accesses.dedup();
        let (mut first_output, mut live) = (number, 0);
        for access in &accesses {
            if txn.format().has::<15>() {
                lineage.index_outside(access, number);
            }
            match &access.version {
                Version::File(inode) if access.wrote => {
                    (first_output, live) = (first_output.min(*inode), live + 1)
                }
                Version::File(inode) => _ = lineage.reads.insert((*inode, number), ()),
                Version::Outside(text) => _ = lineage.outside.insert((Version::hash_of(text), number), ()),
            }
        }
        for (position, sheet) in (0..).zip(accesses::pack(accesses)) {
            lineage.sheets.insert((number, position), sheet);
        }
        let finished_at = txn.now();
        let orphaned_at = if live == 0 { finished_at } else { Default::default() };
        let record = Record { job, task, worker, command, finished_at, first_output, live, orphaned_at };
        lineage.records.insert(number, record);
        if live == 0 {
            lineage.orphans.insert((orphaned_at, number), ());
        }
        let count = lineage.counts.get_or_insert_with(&job, || 0);
        *count += 1;
        if *count == 1 {
            txn.send(PartitionId::MAP, &LineageMessage::Keeps(job));
        }
    }
}

impl Lineage {
    fn index_outside(&mut self, access: &Access, record: Inode) {
        if let Some(hash) = access.version.own_hash() {
            self.outside_versions.insert((hash, access.wrote, record), ());
        }
    }

    /// Goes on with the records from before format 15, unless that is done.
    pub(crate) fn index_earlier_records(&mut self, txn: &mut Txn) {
        let mut count = 0;
        while !self.is_indexed && count < INDEXED_A_TICK {
            let next = self.records.iter_from(&self.unindexed_from).next().map(|(number, _)| *number);
            let Some(number) = next.filter(|_| !self.outside.is_empty()) else {
                self.is_indexed = true;
                break;
            };
            for access in Vec::from_iter(self.accesses(number)) {
                self.index_outside(&access, number);
                count += 1;
            }
            self.unindexed_from = Inode(number.0 + 1);
        }
        txn.spend(count);
    }
}
