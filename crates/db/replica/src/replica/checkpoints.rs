//! Checkpoints: when to take one, what it lets us drop, and how one brings a follower back.
//!
//! A checkpoint is a snapshot on disk, which the host writes on another thread. The dead parts of the blob log are
//! released as soon as the checkpoint is durable. The Raft log that it covers is kept a little longer, for any replica
//! that still lacks it.
//!
//! A start must run all the log after the checkpoint, so a busy partition takes one every so often. That
//! goes by the times in the log, which no restart sets back.
//!
//! A follower that needs entries which are gone is sent a fresh checkpoint, in place of Raft's InstallSnapshot. The
//! follower writes that like one of its own, and only then takes it as its state, so a crash at any point leaves a disk
//! that makes sense. So is a follower that has the entries, but falls ever further behind in running them.
//!
//! If the log after that checkpoint is gone by then, the follower needs another. So the leader keeps twice as
//! much log with each transfer in a row, until one fits.

use super::Replica;
use crate::context::Context;
use crate::leader::Base;
use crate::log::Position;
use crate::{Checkpoint, Effect, Mark};
use raft::StateRole;
use raft::eraftpb::Snapshot;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_wire::content::{Address, Segment};
use tablestack_wire::{NodeId, PartitionId, Time};

/// A partition is busy if it has logged the size at which a checkpoint is due, divided by this.
const BUSY_DIVISOR: u64 = 16;
/// How often the kept log doubles at most.
const MOST_DOUBLINGS: u32 = 6;
/// Transfers are in a row if one begins within this long of the end of the last.
const TRANSFER_GAP: Duration = Duration::from_secs(600);

pub(super) struct Checkpoints {
    /// Stretches this replica's intervals, so that a store's partitions do not all fall due together.
    stretch: f64,
    /// The bytes of entries that this incarnation has applied.
    logged: u64,
    latest: Taken,
    /// The time of the last entry in the latest checkpoint, which an earlier incarnation may have taken.
    saved_until: Time,
    /// When something last happened that may have left dead bytes on the blob log, if that was after the latest
    /// checkpoint.
    busy_at: Option<Duration>,
    /// Whether this incarnation or an earlier one may have written to the blob log.
    has_blob_log: bool,
    /// Whether the next checkpoint is wanted as soon as possible.
    hastened: bool,
    /// The log cannot be read up to here, so it is kept for nobody.
    damaged: u64,
    /// The checkpoint that the host is writing.
    writing: Option<Checkpoint>,
    /// Whether `writing` came from another store.
    installing: bool,
    /// A checkpoint from another store, which waits for its turn to be written.
    received: Option<Checkpoint>,
    /// Durable checkpoints whose entries the log still holds.
    uncompacted: VecDeque<Taken>,
    /// The followers to which the host is sending the latest checkpoint.
    sending: BTreeSet<NodeId>,
    /// How many transfers in a row have followed the first.
    repeats: u32,
    /// When a transfer last ended.
    sent_at: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Taken {
    index: u64,
    logged: u64,
    at: Duration,
}

impl Checkpoints {
    pub fn new(cx: &Context, partition: PartitionId, saved: &Database) -> Checkpoints {
        // Multiples of the golden ratio spread evenly, however many there are.
        let spread = (f64::from(partition.0) + 0.5 * f64::from(cx.node.0)) * 0.618_034;
        Checkpoints {
            stretch: 0.75 + spread.fract() / 2.0,
            logged: 0,
            latest: Taken { index: 0, logged: 0, at: cx.now },
            saved_until: saved.stamp().time,
            busy_at: None,
            has_blob_log: false,
            hastened: false,
            damaged: 0,
            writing: None,
            installing: false,
            received: None,
            uncompacted: VecDeque::new(),
            sending: BTreeSet::new(),
            repeats: 0,
            sent_at: None,
        }
    }

    pub fn count(&mut self, cx: &Context, bytes: u64, busy: bool, is_new_term: bool) {
        self.logged += bytes;
        // What earlier terms have written and not committed is dead from here on.
        if busy || is_new_term && self.has_blob_log {
            self.busy_at = Some(cx.now);
        }
    }

    /// There may be bytes on the blob log that no entry will ever account for.
    pub fn note_blob_log(&mut self, cx: &Context) {
        (self.has_blob_log, self.busy_at) = (true, Some(cx.now));
    }

    pub fn logged(&self) -> u64 {
        self.logged
    }

    pub fn is_installing(&self) -> bool {
        self.installing || self.received.is_some()
    }

    fn has_recent_transfer(&self, cx: &Context) -> bool {
        !self.sending.is_empty() || self.sent_at.is_some_and(|at| cx.since(at) < TRANSFER_GAP)
    }

    /// Returns whether `to` was not being sent one already.
    fn begin_transfer(&mut self, cx: &Context, to: NodeId) -> bool {
        if self.sending.is_empty() {
            self.repeats = if self.has_recent_transfer(cx) { self.repeats + 1 } else { 0 };
        }
        self.sending.insert(to)
    }

    /// How much log is kept for a follower that lacks it. A store that is short of room keeps the least.
    fn kept_log_bytes(&self, cx: &Context) -> u64 {
        let may_grow = self.has_recent_transfer(cx) && cx.shortage.is_none();
        let doublings = if may_grow { self.repeats.min(MOST_DOUBLINGS) } else { 0 };
        cx.config.kept_log_bytes.saturating_mul(1 << doublings)
    }

    fn write(&mut self, cx: &mut Context, checkpoint: Checkpoint) {
        self.saved_until = checkpoint.database.stamp().time;
        self.latest = Taken { index: checkpoint.mark.index, logged: self.logged, at: cx.now };
        (self.busy_at, self.hastened) = (None, false);
        self.writing = Some(checkpoint.clone());
        cx.effects.push(Effect::Checkpoint(checkpoint));
    }
}

impl Replica {
    pub(super) fn tend_checkpoints(&mut self, cx: &mut Context) {
        if cx.beat {
            self.compact_log(cx);
            self.read_back_if_staying(cx);
        }
        if self.checkpoints.writing.is_some() {
            return;
        }
        if let Some(received) = self.checkpoints.received.take() {
            // Receiving it may have put bytes on the blob log that were released here already. If it is not installed,
            // it takes a checkpoint of our own to release them again.
            self.checkpoints.hastened = true;
            if received.mark.index > self.applied() {
                self.checkpoints.installing = true;
                self.checkpoints.write(cx, received);
            }
        } else if cx.beat && self.applied() > 0 && !self.is_diverged() && self.is_checkpoint_due(cx) {
            let checkpoint = self.freeze();
            self.packing.note_checkpoint();
            self.checkpoints.write(cx, checkpoint);
        }
    }

    fn is_checkpoint_due(&self, cx: &Context) -> bool {
        let (config, checkpoints) = (&cx.config, &self.checkpoints);
        let Checkpoints { stretch, latest, .. } = *checkpoints;
        let logged = checkpoints.logged - latest.logged;
        // Only a checkpoint gives back what has been deleted.
        let quiet_since = checkpoints.busy_at.map(|at| if cx.shortage.is_some() { latest.at } else { at });
        let may_free = quiet_since.is_some_and(|at| cx.since(at) > config.checkpoint_idle.mul_f64(stretch));
        if !checkpoints.sending.is_empty() {
            return may_free || logged > checkpoints.kept_log_bytes(cx);
        }
        let is_slow_to_run = logged > config.checkpoint_bytes / BUSY_DIVISOR
            && self.database.stamp().time.since(checkpoints.saved_until)
                > config.checkpoint_busy.mul_f64(stretch);
        // Changed pages can be evicted only once they are saved, and a short log may change them all.
        let may_evict = cx.is_memory_nearly_full()
            && cx.memory_shortage.is_none()
            && self.has_much_unsaved()
            && cx.since(latest.at) > config.checkpoint_idle.mul_f64(stretch / 2.0);
        is_slow_to_run
            || may_evict
            || checkpoints.hastened
            || latest.index < checkpoints.damaged
            || logged as f64 > config.checkpoint_bytes as f64 * stretch
            || logged > 0 && cx.since(latest.at) > config.checkpoint_interval.mul_f64(stretch)
            || may_free
            || !self.stranded_followers(cx).is_empty()
    }

    pub fn checkpoint_written(&mut self, cx: &mut Context) {
        let Some(checkpoint) = self.checkpoints.writing.take() else { return };
        if std::mem::take(&mut self.checkpoints.installing) {
            self.install(cx, &checkpoint);
        }
        self.checkpoints.uncompacted.push_back(Taken { at: cx.now, ..self.checkpoints.latest });
        let (below, keep) = (checkpoint.mark.blob_log, checkpoint.database.clone());
        cx.effects.push(Effect::ReleaseBlobLog { partition: self.partition, below, keep });
        for to in self.stranded_followers(cx) {
            if self.checkpoints.begin_transfer(cx, to) {
                tracing::info!(partition = %self.partition, %to, "sending a checkpoint");
                cx.effects.push(Effect::SendCheckpoint { to, checkpoint: checkpoint.clone() });
                if let Some(leader) = &mut self.leader {
                    let logged = self.checkpoints.latest.logged;
                    leader.deltas.rebase(to, Base { snapshot: checkpoint.clone(), logged });
                    leader.followers.sending_checkpoint(to, checkpoint.mark.index);
                }
            }
        }
    }

    /// Makes a checkpoint due, unless one is being written or the log is still kept behind an earlier one. Another
    /// would then free nothing.
    pub fn hasten_checkpoint(&mut self) {
        let checkpoints = &mut self.checkpoints;
        checkpoints.hastened = checkpoints.writing.is_none() && checkpoints.uncompacted.is_empty();
    }

    pub fn log_damaged(&mut self) {
        self.checkpoints.damaged = self.applied();
    }

    pub fn checkpoint_sent(&mut self, cx: &Context, to: NodeId) {
        self.checkpoints.sending.remove(&to);
        self.checkpoints.sent_at = Some(cx.now);
        if let Some(leader) = &mut self.leader {
            leader.followers.checkpoint_sent(cx, to);
        }
    }

    pub fn checkpoint_received(&mut self, checkpoint: Checkpoint) {
        self.checkpoints.received = Some(checkpoint);
    }

    fn stranded_followers(&self, cx: &Context) -> Vec<NodeId> {
        let leader = self.leader.as_ref().filter(|_| !self.is_diverged());
        leader.map_or_else(Vec::new, |leader| leader.followers.stranded(cx, &self.raft))
    }

    pub(super) fn holds(&self, mark: &Mark) -> bool {
        self.raft.raft_log.match_term(mark.index, mark.term)
    }

    pub(super) fn freeze(&self) -> Checkpoint {
        let (index, log) = (self.applied(), self.raft.store());
        let term = log.state.term_at(index).expect("the log is never compacted beyond what was applied");
        // Earlier terms have ended, so what they wrote and never committed can be released too.
        let blob_log =
            self.blob_log.max(Address { segment: Segment { term: term as u32, number: 0 }, offset: 0 });
        let mark = Mark { partition: self.partition, index, term, blob_log };
        Checkpoint { mark, database: Arc::new(self.database.clone()) }
    }

    fn install(&mut self, cx: &mut Context, Checkpoint { mark, database }: &Checkpoint) {
        if mark.index <= self.applied() {
            return;
        }
        if mark.term > self.raft.term || self.raft.state != StateRole::Follower {
            self.raft.become_follower(mark.term.max(self.raft.term), raft::INVALID_ID);
            self.settle(cx);
        }
        if self.holds(mark) {
            self.raft.raft_log.commit_to(mark.index);
            // The next checkpoint looks this entry's term up among those that have gone to the host.
            self.write(cx);
        } else {
            let mut snapshot = Snapshot::default();
            let metadata = snapshot.mut_metadata();
            (metadata.index, metadata.term) = (mark.index, mark.term);
            metadata.set_conf_state(self.raft.store().conf_state());
            assert!(self.raft.restore(snapshot), "a checkpoint is sent only to a member");
            self.raft.mut_store().restart_after(Position { term: mark.term, index: mark.index });
            self.raft.raft_log.stable_snap(mark.index);
            self.raft.on_persist_snap(mark.index);
        }
        self.skip_to(cx, mark, Database::clone(database));
        self.set_diverged(false);
    }

    fn compact_log(&mut self, cx: &Context) {
        let is_damaged = self.raft.raft_log.first_index() <= self.checkpoints.damaged;
        let kept_log_bytes = self.checkpoints.kept_log_bytes(cx);
        // A follower whose disk hangs is alive, and never catches up.
        let lacks_disk = cx.shortage.is_some_and(|it| it.is_of_disk());
        let Checkpoints { uncompacted, logged, .. } = &mut self.checkpoints;
        while let Some(taken) = uncompacted.pop_front_if(|taken| {
            is_damaged
                || taken.index <= self.everywhere
                || (taken.index <= self.slowest_alive || lacks_disk)
                    && cx.since(taken.at) > cx.config.keep_log
                || *logged - taken.logged > kept_log_bytes
        }) {
            self.raft.mut_store().compact(taken.index);
        }
    }
}
