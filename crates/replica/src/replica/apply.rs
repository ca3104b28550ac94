//! Running committed entries through the kernel, a bounded amount in each poll.
//!
//! They come from the log's tail or, after a start, from the host. An entry is applied only once it is
//! durable here too, so whatever the kernel refers to is on this store's tape.

use super::Replica;
use crate::context::Context;
use crate::entry::Body;
use crate::rejoin::Rejoin;
use crate::{Effect, Entry, Kernel, LogRead, Mark};
use std::collections::VecDeque;
use tablestack_protocol::codec;
use tablestack_protocol::content::Address;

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

    pub(super) fn apply(&mut self, cx: &mut Context) {
        self.replay.stalled &= !cx.beat;
        let mut bytes = 0;
        while self.applied() < self.appliable() && bytes < cx.config.apply_bytes {
            let Some(entry) = self.next_entry(cx) else { break };
            bytes += 1;
            if let Some(body) = entry.inflate() {
                bytes += body.len();
                self.run(cx, &entry, &codec::decode(&body).expect("a leader encoded it"));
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
        self.raft.mut_store().evict(unneeded, evictable, cx.config.tail_bytes);
    }

    /// Goes on from a later state of the tables, as if it had run the entries up to there.
    pub(super) fn leap_to(&mut self, cx: &mut Context, mark: &Mark, kernel: Kernel) {
        self.raft.raft_log.applied = mark.index;
        (self.kernel, self.tape) = (kernel, mark.tape);
        cx.hear(self.kernel.stamp());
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
            let max_bytes = cx.config.apply_bytes;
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
        let is_new_term = body.header.term != self.kernel.header().term;
        match &mut self.leader {
            Some(leader) => leader.run(cx, &mut self.kernel, entry, body),
            None => {
                self.kernel.begin(body.header);
                for (invocation, attachment) in body.calls() {
                    let _ = self.kernel.call(invocation, attachment);
                }
                self.kernel.finish();
                cx.hear(self.kernel.stamp());
            }
        }
        let attached = body.placement.map_or(0, |(address, len)| {
            self.tape = Address { offset: address.offset + len, ..address };
            len
        });
        self.checkpoints.count(cx, entry.body.len() as u64 + u64::from(attached), body.busy, is_new_term);
        if self.rejoin.is_suspect() && body.suspects.contains(&(cx.node, cx.life(self.partition))) {
            tracing::debug!(partition = %self.partition, "rejoined by an entry that names it");
            self.rejoin = Rejoin::default();
            self.forgo_vote();
        }
    }
}
