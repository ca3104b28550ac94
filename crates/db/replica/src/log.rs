//! A replica's log, as Raft sees it.
//!
//! Memory holds the log's outline and its newest entries, the *tail*. When Raft wants older ones for a
//! follower it is told to wait, and the host reads them meanwhile, so the thread never waits for a disk.

use crate::Entry;
use crate::cold_start::ColdStart;
use crate::lives::Lives;
use raft::eraftpb::{self, ConfState, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::ops::Range;
use tablestack_wire::cluster::{FolderId, Partition};
use tablestack_wire::history::TERMS_A_RECOVERY;
use tablestack_wire::quorums::Electorate;

pub(crate) type Raft = raft::Raft<Log>;

/// Names an entry. Of two logs, the one that ends at the greater position is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    /// How many unsafe recoveries came before its term.
    pub fn recoveries(self) -> u64 {
        self.term / TERMS_A_RECOVERY
    }
}

/// The vote, and the outline of the log: all that a replica needs to start without reading entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogState {
    pub(crate) term: u64,
    pub(crate) vote: u64,
    pub(crate) committed: u64,
    /// This log took the place of one that was lost, and may still lack what that one had.
    pub(crate) incomplete: bool,
    /// The id of the folder in which this log was made to [bootstrap](crate::bootstrap) a cluster. It is kept only
    /// while the log is incomplete.
    pub(crate) bootstrap: Option<FolderId>,
    /// The tables that go with this log differ from the leader's.
    pub(crate) diverged: bool,
    /// The [bootstrap](tablestack_wire::cluster::History::bootstrap) of the cluster that it was written in.
    pub(crate) cluster: Option<u64>,
    pub(crate) lives: Lives,
    /// The last one that this log goes on from.
    pub(crate) cold_start: ColdStart,
    /// That cold start has turned out to be a [revival](ColdStart::is_revival).
    pub(crate) revived: bool,
    /// The entry before the first that is held.
    base: Position,
    last: u64,
    /// Where each later term begins.
    terms: Vec<Position>,
}

/// Which entries a log has, without their contents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Outline {
    base: Position,
    last: u64,
    terms: Vec<Position>,
}

impl Outline {
    /// Whether the log is sure to go on from an entry that was once committed.
    pub fn follows(&self, entry: Position) -> bool {
        if entry.index < self.base.index {
            return entry.index == 0 || entry.recoveries() == self.base.recoveries();
        }
        let start = self.terms.iter().rfind(|start| start.index <= entry.index).unwrap_or(&self.base);
        entry.index <= self.last && start.term == entry.term
    }
}

impl LogState {
    pub(crate) fn outline(&self) -> Outline {
        Outline { base: self.base, last: self.last, terms: self.terms.clone() }
    }

    /// The log of a replica that is to bootstrap a cluster. It gives no right to vote.
    pub fn bootstrap(folder: FolderId) -> LogState {
        LogState { incomplete: true, bootstrap: Some(folder), ..LogState::default() }
    }

    /// The log of a replica that begins with a restored checkpoint of this entry.
    pub fn after(index: u64, term: u64) -> LogState {
        LogState {
            term,
            committed: index,
            base: Position { term, index },
            last: index,
            ..LogState::default()
        }
    }

    /// The indexes of the entries that the log holds.
    pub fn range(&self) -> Range<u64> {
        self.base.index + 1..self.last + 1
    }

    /// The last entry that is known to be committed.
    pub fn committed(&self) -> u64 {
        self.committed
    }

    /// Notes an entry, in place of any from its index on.
    fn append(&mut self, index: u64, term: u64) {
        self.terms.retain(|start| start.index < index);
        if self.terms.last().unwrap_or(&self.base).term != term {
            self.terms.push(Position { term, index });
        }
        self.last = index;
    }

    pub(crate) fn term_at(&self, index: u64) -> Option<u64> {
        let start = self.terms.iter().rfind(|start| start.index <= index).unwrap_or(&self.base);
        (self.base.index..=self.last).contains(&index).then_some(start.term)
    }
}

pub(crate) struct Log {
    pub state: LogState,
    /// The partition's row of the map.
    pub members: Partition,
    /// The newest entries. Unless it is empty, it ends with the log's last entry.
    tail: VecDeque<Entry>,
    tail_bytes: usize,
    /// The size of all entries that have been appended.
    pub appended_bytes: u64,
    /// Older entries, for as long as it takes Raft to put them in a message.
    lent: Vec<Entry>,
    /// What the next write must do besides appending.
    pub must_clear: bool,
    pub must_write: bool,
}

impl Log {
    pub fn new(state: LogState, members: Partition) -> Log {
        let (tail, lent) = Default::default();
        Log {
            state,
            members,
            tail,
            tail_bytes: 0,
            appended_bytes: 0,
            lent,
            must_clear: false,
            must_write: false,
        }
    }

    pub fn conf_state(&self) -> ConfState {
        let ids = |it: Electorate| it.voters().map(|node| node.0.into()).collect();
        let mut electorates: Vec<Vec<u64>> = self.members.electorates().map(ids).collect();
        electorates.iter_mut().for_each(|voters| voters.sort_unstable());
        ConfState {
            voters: electorates.pop().unwrap_or_default(),
            voters_outgoing: electorates.pop().unwrap_or_default(),
            learners: self.members.learners().map(|node| node.0.into()).collect(),
            ..Default::default()
        }
    }

    /// Adds an entry, in place of any from its index on.
    pub fn append(&mut self, entry: Entry) {
        while let Some(replaced) = self.tail.pop_back_if(|last| last.index >= entry.index) {
            self.tail_bytes -= replaced.size();
        }
        self.state.append(entry.index, entry.term);
        self.tail_bytes += entry.size();
        self.appended_bytes += entry.size() as u64;
        self.tail.push_back(entry);
    }

    /// Drops the entries up to `index`, which a checkpoint covers.
    pub fn compact(&mut self, index: u64) {
        let Some(term) = self.state.term_at(index) else { return };
        self.state.base = Position { term, index };
        self.state.terms.retain(|start| start.index > index);
        self.evict(index, index, 0);
        self.must_write = true;
    }

    /// Drops all entries, to go on from a checkpoint that they do not lead to.
    pub fn restart_after(&mut self, base: Position) {
        let state = LogState {
            committed: base.index,
            base,
            last: base.index,
            terms: Vec::new(),
            ..self.state.clone()
        };
        *self = Log { must_clear: true, must_write: true, ..Log::new(state, self.members.clone()) };
    }

    /// Frees the memory of entries up to `unneeded`, and of those up to `written` while the tail is
    /// larger than `bytes`.
    pub fn evict(&mut self, unneeded: u64, written: u64, bytes: usize) {
        while let Some(evicted) = self.tail.pop_front_if(|first| {
            first.index <= written && (first.index <= unneeded || self.tail_bytes > bytes)
        }) {
            self.tail_bytes -= evicted.size();
        }
    }

    /// The entries from here on are in memory.
    pub fn tail_start(&self) -> u64 {
        self.state.last + 1 - self.tail.len() as u64
    }

    pub fn in_tail(&self, index: u64) -> Option<&Entry> {
        self.tail.get(index.checked_sub(self.tail_start())? as usize)
    }

    /// Returns the first of the entries that the host has read, as far as they are still in the log.
    pub fn still_held(&self, mut entries: Vec<Entry>) -> Vec<Entry> {
        let held = |entry: &&Entry| self.state.term_at(entry.index) == Some(entry.term);
        entries.truncate(entries.iter().take_while(held).count());
        entries
    }

    pub fn lend(&mut self, entries: Vec<Entry>) {
        self.lent = entries;
    }

    fn in_memory(&self, index: u64) -> Option<&Entry> {
        self.in_tail(index).or_else(|| self.lent.get(index.checked_sub(self.lent.first()?.index)? as usize))
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let LogState { term, vote, committed, .. } = self.state;
        let hard_state = HardState { term, vote, commit: committed, ..Default::default() };
        Ok(RaftState::new(hard_state, self.conf_state()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let max_size = max_size.into().unwrap_or(u64::MAX);
        let (mut entries, mut size) = (Vec::new(), 0);
        for entry in (low..high).map_while(|index| self.in_memory(index)) {
            size += entry.size() as u64;
            if size > max_size && !entries.is_empty() {
                break;
            }
            entries.push(entry.clone().into_raft());
        }
        if entries.is_empty() { Err(StorageError::LogTemporarilyUnavailable.into()) } else { Ok(entries) }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let missing =
            if index > self.state.last { StorageError::Unavailable } else { StorageError::Compacted };
        Ok(self.state.term_at(index).ok_or(missing)?)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.state.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.state.last)
    }

    /// Checkpoints are far too large for Raft's messages, and travel around it.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
