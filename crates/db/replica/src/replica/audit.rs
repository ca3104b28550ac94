//! Comparing the replicas' tables, a few pages at a time.
//!
//! About once a second a leader takes a [`Sample`] of its tables, and sends it with its next entry or delta.
//! Each follower takes the same one at the same index. While they agree, nothing more is said.
//!
//! A replica that meets a sample other than its own tells all the others what it has. One that a majority outvotes has
//! [diverged](super::divergence), and that replica may be the leader. Without a majority nobody can tell who is wrong,
//! so the leader keeps sampling those pages until the missing replica is back.

use super::Replica;
use crate::context::Context;
use crate::peer::Says;
use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;
use tablestack_tables::Sample;
use tablestack_wire::NodeId;

/// A replica that lags by more samples than this is compared once it has caught up.
const ROUNDS_KEPT: usize = 16;

#[derive(Default)]
pub(super) struct Audit {
    /// Keyed by the index at which the samples were taken, and their first page.
    rounds: BTreeMap<(u64, usize), Round>,
    /// The first page of this replica's next sample, if it leads by then.
    next: usize,
    /// The first page of the last dispute that was logged.
    reported: Option<usize>,
    taken_at: Duration,
}

/// What the replicas are known to have found in the same pages at the same index.
#[derive(Default)]
struct Round {
    samples: BTreeMap<NodeId, Sample>,
    is_disputed: bool,
}

impl Audit {
    fn note(&mut self, node: NodeId, index: u64, sample: Sample) -> &mut Round {
        if self.rounds.len() > ROUNDS_KEPT {
            self.rounds.pop_first();
        }
        let round = self.rounds.entry((index, sample.from)).or_default();
        round.samples.insert(node, sample);
        round
    }
}

impl Replica {
    /// An entry can carry a sample only if the leader has applied all before it.
    pub(super) fn sample_for_next_entry(&mut self, cx: &Context) {
        if self.applied() == self.raft.raft_log.last_index()
            && self
                .leader
                .as_ref()
                .is_some_and(|it| it.sample.is_none() && it.deltas.covered_after().is_none())
            && let Some(sample) = self.sample_if_due(cx)
            && let Some(leader) = &mut self.leader
        {
            leader.sample = Some(sample);
        }
    }

    /// A leader's next sample, if one is due. It starts where the last sample ended, whoever led then.
    pub(super) fn sample_if_due(&mut self, cx: &Context) -> Option<Sample> {
        let is_due = cx.since(self.audit.taken_at) >= cx.config.audit_interval;
        // Until their first entry, the tables name whatever format their own store had agreed to.
        let is_blank = self.database.header().term == 0;
        if !is_due || is_blank || self.members().replicas.len() < 2 || self.is_diverged() {
            return None;
        }
        Some(self.take_sample(cx, self.audit.next, cx.config.audit_bytes))
    }

    /// For a follower, whose tables are at the index at which its `leader` took this sample.
    pub(super) fn compare_sample(&mut self, cx: &mut Context, leader: NodeId, sample: Sample) {
        self.take_sample(cx, sample.from, sample.bytes);
        self.on_sample(cx, leader, self.applied(), sample);
    }

    fn take_sample(&mut self, cx: &Context, from: usize, bytes: usize) -> Sample {
        let sample = Sample::of(&self.database, from, bytes);
        self.audit.note(cx.node, self.applied(), sample);
        (self.audit.next, self.audit.taken_at) = (sample.next, cx.now);
        sample
    }

    pub(super) fn on_sample(&mut self, cx: &mut Context, from: NodeId, index: u64, sample: Sample) {
        let round = self.audit.note(from, index, sample);
        let Some(&own) = round.samples.get(&cx.node) else { return };
        if round.samples.values().all(|&other| other == own) {
            return;
        }
        let (is_news, samples) = (!mem::replace(&mut round.is_disputed, true), round.samples.clone());
        if is_news {
            self.dispute(cx, index, own);
        }
        let voters = &self.members().replicas;
        let votes_for = |sample| voters.iter().filter(|voter| samples.get(voter) == Some(sample)).count();
        let is_outvoted = samples.values().any(|other| *other != own && votes_for(other) > voters.len() / 2);
        if is_outvoted {
            self.diverge(cx, "a majority of the replicas have other rows than these tables");
        }
    }

    fn dispute(&mut self, cx: &mut Context, index: u64, own: Sample) {
        self.audit.next = own.from;
        if self.audit.reported.replace(own.from) != Some(own.from) {
            tracing::error!(partition = %self.partition, index, "the replicas' tables differ; please report this");
        }
        let members = self.members();
        for node in members.stores() {
            if node != cx.node {
                cx.send(node, self.partition, Says::Sample { index, sample: own });
            }
        }
    }
}
