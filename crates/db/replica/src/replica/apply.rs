//! Running committed entries through the database, a bounded amount in each poll.
//!
//! They come from the log's tail or, after a start, from the host. An entry is applied only once it is
//! durable here too, so whatever the database refers to is on this store's blob log.

use super::Replica;
use crate::context::Context;
use crate::entry::Body;
use crate::recovery::Recovery;
use crate::toil::Toil;
use crate::{Effect, Entry, LogRead, Mark};
use std::collections::VecDeque;
use tablestack_engine::Database;
use tablestack_tables::{SWELLING_BYTES, weigh_unpacking};
use tablestack_wire::content::Address;

/// Entries are read back from the disk for this many polls at once.
const POLLS_A_READ: usize = 16;
/// One entry may unpack the store's room divided by this. Other threads draw on the same room before it is measured again.
const SWELLING_DIVISOR: u64 = 32;

/// Entries that are no longer in the tail, on their way back from the disk.
#[derive(Default)]
pub(super) struct Replay {
    entries: VecDeque<Entry>,
    reading: bool,
    /// The last read brought nothing, so the next waits for a beat.
    stalled: bool,
}

impl Replay {
    pub fn take(&mut self, entries: Vec<Entry>) {
        *self = Replay { stalled: entries.is_empty(), entries: entries.into(), reading: false };
    }
}

impl Replica {
    fn appliable(&self) -> u64 {
        let log = &self.raft.raft_log;
        let limit = if self.is_diverged() { Some(log.applied) } else { self.deferred_after() };
        log.committed.min(log.persisted).min(limit.unwrap_or(u64::MAX))
    }

    /// Whether another poll would get further without any input.
    pub fn can_apply(&self) -> bool {
        self.applied() < self.appliable() && !self.replay.reading && !self.replay.stalled
    }

    /// Applies committed entries, and returns about how much memory that has taken by unpacking pages.
    pub(super) fn apply(&mut self, cx: &mut Context) -> usize {
        self.replay.stalled &= !cx.beat;
        let mut unpacked = 0;
        while self.applied() < self.appliable() && cx.may_apply > 0 && !self.must_pack_first(cx) {
            let Some(entry) = self.next_entry(cx) else { break };
            cx.may_apply -= 1;
            if let Some(inflated) = entry.inflate() {
                let body = inflated.body();
                let ((), bytes) = weigh_unpacking(|| self.run(cx, &entry, &body));
                let toil = Toil::new(inflated.size(), self.database.whole_effort(), bytes);
                cx.may_apply = cx.may_apply.saturating_sub(toil.whole());
                if let Some(leader) = &mut self.leader {
                    leader.note_toil(cx, &self.database, &body, toil);
                }
                unpacked += bytes.min(SWELLING_BYTES);
            }
            self.raft.raft_log.applied = entry.index;
        }

        let mut unneeded = self.applied();
        if let Some(leader) = &self.leader {
            self.everywhere = leader.followers.everywhere().min(unneeded);
            unneeded = unneeded.min(leader.followers.slowest_alive(cx));
            self.slowest_alive = unneeded;
        }
        // One entry may be larger than the whole tail, and should not be read back only to be applied.
        let written = self.raft.raft_log.persisted;
        let evictable =
            self.applied().max(written.saturating_sub(2 * cx.config.entries_in_flight)).min(written);
        self.raft.mut_store().evict(unneeded, evictable, cx.tail_bytes());
        unpacked
    }

    /// Goes on from a later state of the tables, as if it had run the entries up to there.
    pub(super) fn skip_to(&mut self, cx: &mut Context, mark: &Mark, database: Database) {
        self.raft.raft_log.applied = mark.index;
        (self.database, self.blob_log) = (database, mark.blob_log);
        cx.hear(self.database.stamp());
    }

    fn next_entry(&mut self, cx: &mut Context) -> Option<Entry> {
        let (index, log) = (self.applied() + 1, self.raft.store());
        match self.replay.entries.pop_front() {
            Some(entry) if entry.index == index => return Some(entry),
            _ => self.replay.entries.clear(),
        }
        let entry = log.in_tail(index).cloned();
        if entry.is_none() && !self.replay.reading && !self.replay.stalled {
            let range = index..log.tail_start().min(self.appliable() + 1);
            let max_bytes = POLLS_A_READ * cx.config.apply_bytes;
            cx.effects.push(Effect::ReadLog(LogRead {
                partition: self.partition,
                range,
                max_bytes,
                follower: None,
            }));
            self.replay.reading = true;
        }
        entry
    }

    fn run(&mut self, cx: &mut Context, entry: &Entry, body: &Body) {
        let is_new_term = body.header.term != self.database.header().term;
        let blobs = self.database.content.blobs.len();
        // Only the present leader's samples can still be disputed.
        if let Some(sample) = body.sample.filter(|_| self.leader.is_none() && entry.term == self.raft.term)
            && entry.index > self.found_on_disk
        {
            self.compare_sample(cx, body.header.leader, sample);
        }
        self.database.allow_swelling(cx.room.map_or(0, |room| (room.now / SWELLING_DIVISOR) as usize));
        self.database.spare(self.sparing(cx));
        match &mut self.leader {
            Some(leader) => leader.run(cx, &mut self.database, entry, body),
            None => {
                self.database.begin(body.header);
                self.database.calls(body.calls());
                self.database.finish();
                cx.hear(self.database.stamp());
            }
        }
        if entry.index <= self.found_on_disk {
            cx.clock.recall(body.header.stamp.time);
        }
        let attached = body.placement.map_or(0, |(address, len)| {
            self.blob_log = Address { offset: address.offset + len, ..address };
            len
        });
        // A mere tick can free bytes too, as when a lease runs out, and only a checkpoint gives them back.
        let is_busy = body.busy || self.database.content.blobs.len() < blobs;
        self.checkpoints.count(cx, entry.body.len() as u64 + u64::from(attached), is_busy, is_new_term);
        if self.recovery.is_recovering()
            && body.recovering.contains(&(cx.node, cx.incarnation(self.partition)))
        {
            tracing::debug!(partition = %self.partition, "recovered by an entry that names it");
            self.recovery = Recovery::default();
            self.forgo_vote();
        }
    }
}
