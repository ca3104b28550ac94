//! The records, and the ways to find them.

use crate::accesses::{self, Access, Sheet, Version};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_protocol::aging::AgeClock;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::teams::Party;
use tablestack_protocol::{Inode, JobId, Name, PartitionId, Time};
use tablestack_tables::{Row, Tables, Tree};

/// The poll by which the partition learns which of its orphans it may drop.
#[derive(Clone, Default, Tables)]
#[variables(name = "lineage_polls")]
pub struct Lineage {
    /// One row for each program or function that has read or written a file.
    #[table(name = "lineage_records", key(record))]
    pub records: Tree<Inode, Record>,
    /// The files of each record, packed. The view `lineage` unpacks them.
    #[table(name = "lineage_sheets", key(record, sheet), secret(accesses))]
    pub(crate) sheets: Tree<(Inode, u32), Sheet>,
    /// An index of the records by the versions that they have read.
    #[table(name = "lineage_reads", key(version, record))]
    pub(crate) reads: Tree<(Inode, Inode), ()>,
    /// An index of the records by the hashes of the URLs that they have read or written.
    #[table(name = "lineage_outside", key(hash, record))]
    pub(crate) outside: Tree<(u64, Inode), ()>,
    /// An index of the records by the hashes of the outside versions that they have read or written.
    #[table(name = "lineage_outside_versions", key(hash, wrote, record))]
    #[since(15)]
    pub(crate) outside_versions: Tree<(u64, bool, Inode), ()>,
    /// The hashes of the outside versions whose last reader here has been dropped, until all partitions are told.
    #[table(name = "lineage_released", key(hash))]
    #[since(15)]
    pub(crate) released: Tree<u64, ()>,
    /// The records that have no output left, and of which no reader is known.
    #[table(name = "lineage_orphans", key(orphaned_at, record))]
    pub orphans: Tree<(Time, Inode), ()>,
    /// How many records each job has on the partition.
    #[table(name = "lineage_counts", key(job), value(records))]
    pub(crate) counts: Tree<JobId, u64>,
    /// On partition 0: the names of the jobs that have records, which outlive `job rm`.
    #[table(name = "lineage_jobs", key(job))]
    pub(crate) names: Tree<JobId, KeptName>,
    /// When the latest poll began.
    pub(crate) polled_at: Time,
    /// The orphans that it is about, less those that have been read.
    pub(crate) polled: BTreeSet<Inode>,
    /// The partitions that have yet to answer it.
    pub(crate) awaited: BTreeSet<PartitionId>,
    /// The time by which orphans grow old.
    #[since(15)]
    pub clock: AgeClock,
    /// Whether `lineage_outside_versions` has the records from before format 15.
    #[since(15)]
    pub(crate) is_indexed: bool,
    /// Until then, the first record that it may lack.
    #[since(15)]
    pub(crate) unindexed_from: Inode,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct Record {
    /// The task's job.
    pub job: JobId,
    /// The task's id.
    pub task: Name,
    /// The name of its worker.
    pub worker: Name,
    /// A program's command line.
    pub command: Option<Name>,
    /// When its result was recorded.
    pub finished_at: Time,
    /// Its outputs' inodes lie from this one up to the record's number.
    pub first_output: Inode,
    /// How many of its outputs still exist.
    pub live: u32,
    /// When the last of them went, if it has.
    pub orphaned_at: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub(crate) struct KeptName {
    /// The job's name.
    name: Name,
    /// Whose rights it had.
    party: Party,
    /// The partitions that have records of it.
    keepers: BTreeSet<PartitionId>,
}

impl Lineage {
    /// A record's reads, and then its writes.
    pub fn accesses(&self, record: Inode) -> impl Iterator<Item = Access> {
        let sheets = self.sheets.iter_from(&(record, 0)).take_while(move |((of, _), _)| *of == record);
        sheets.flat_map(|(_, sheet)| accesses::unpack(sheet))
    }

    /// The record that wrote this version, if it is on this partition.
    pub(crate) fn writer(&self, version: Inode) -> Option<(Inode, &Record)> {
        let (number, record) = self.records.iter_from(&version).next()?;
        (record.first_output..*number).contains(&version).then_some((*number, record))
    }

    /// The records here that may have written this version, or may have read it. Their accesses tell for sure.
    pub fn candidates(&self, version: &Version, wrote: bool) -> Vec<Inode> {
        match version {
            Version::File(inode) if wrote => Vec::from_iter(self.writer(*inode).map(|(number, _)| number)),
            Version::File(inode) => listed_under(&self.reads, *inode).collect(),
            Version::Outside(text) => listed_under(&self.outside, Version::hash_of(text)).collect(),
        }
    }

    /// Whether a record here has read a version from `first` up to `end`.
    pub(crate) fn has_read(&self, first: Inode, end: Inode) -> bool {
        self.reads.iter_from(&(first, Inode(0))).next().is_some_and(|((version, _), ())| *version < end)
    }

    /// The records here that wrote the outside version with this hash, or that read it.
    pub(crate) fn with_outside(&self, hash: u64, wrote: bool) -> impl Iterator<Item = Inode> {
        let rows = self.outside_versions.iter_from(&(hash, wrote, Inode(0)));
        rows.map_while(move |&((of, how, record), ())| ((of, how) == (hash, wrote)).then_some(record))
    }

    /// On partition 0. A job's first record may not have been reported yet, but then the job is still listed.
    pub fn job(&self, job: JobId) -> Option<(Name, Party)> {
        self.names.get(&job).map(|kept| (kept.name.clone(), kept.party.clone()))
    }

    /// The jobs that have records here.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.counts.iter().map(|&(job, _)| job)
    }

    pub(crate) fn keep_name(&mut self, job: &Job, keeper: PartitionId) {
        let new = || KeptName {
            name: job.name.clone(),
            party: job.owner.party(&job.steering),
            keepers: BTreeSet::new(),
        };
        self.names.get_or_insert_with(&job.id, new).keepers.insert(keeper);
    }

    pub(crate) fn release_name(&mut self, job: JobId, keeper: PartitionId) {
        if self.names.get_mut(&job).is_some_and(|it| it.keepers.remove(&keeper) && it.keepers.is_empty()) {
            self.names.remove(&job);
        }
    }

    pub(crate) fn check_all(&self) -> Result<(), String> {
        let (mut reads, mut outside, mut counts) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
        for (number, record) in self.records.iter() {
            *counts.entry(record.job).or_insert(0) += 1;
            for access in self.accesses(*number) {
                outside.extend(access.version.own_hash().map(|hash| (hash, access.wrote, *number)));
                match access.version {
                    Version::File(inode) if !access.wrote => _ = reads.insert((inode, *number)),
                    Version::File(inode) if self.writer(inode).is_none_or(|(it, _)| it != *number) => {
                        return Err(format!("version {inode} does not lead to its record {number}"));
                    }
                    _ => {}
                }
            }
        }
        let are_indexed = self.reads.iter().map(|row| row.0).eq(reads)
            && self.counts.iter().copied().eq(counts)
            && (!self.is_indexed || self.outside_versions.iter().map(|row| row.0).eq(outside));
        let are_orphans =
            self.orphans.iter().all(|((_, it), ())| self.records.get(it).is_some_and(|it| it.live == 0));
        (are_indexed && are_orphans)
            .then_some(())
            .ok_or("the lineage's indexes differ from its records".into())
    }
}

fn listed_under<K: Copy + Ord>(index: &Tree<(K, Inode), ()>, key: K) -> impl Iterator<Item = Inode> {
    index.iter_from(&(key, Inode(0))).map_while(move |((of, record), ())| (*of == key).then_some(*record))
}
