//! What a leader knows of its followers beyond what Raft does.
//!
//! Acknowledgements stop here, and Raft is *credited* with only as much of each as may count. A recovering replica's
//! acknowledgement never counts beyond what is committed already. No acknowledgement counts beyond what the leader's
//! own disk has, so every committed entry is on the blob log of the store that answers for it. And while a voter is
//! [excused](tablestack_wire::excuses), none counts beyond what a majority has without that one.
//!
//! This is also where a follower that lags is sent old entries from the disk.

use crate::context::Context;
use crate::log::Raft;
use crate::peer::{Kind, RaftMessage, Standing};
use crate::{Effect, Entry, LogRead, Shortage};
use raft::eraftpb::{Message, MessageType};
use raft::{Progress, ProgressState};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tablestack_engine::Room;
use tablestack_wire::excuses::Excuse;
use tablestack_wire::{NodeId, PartitionId};

/// Raft limits the messages in flight to a follower. The limit in bytes is usually reached first.
pub(crate) const APPENDS_IN_FLIGHT: usize = 256;
/// A probe is large from the size of an append divided by this.
const LARGE_PROBE_DIVISOR: usize = 4;
const MILESTONE_INTERVAL: Duration = Duration::from_secs(3);

pub(crate) struct Followers {
    partition: PartitionId,
    all: BTreeMap<NodeId, Follower>,
    /// How far the log was committed at the last two checks, and when the later was.
    checks: ([u64; 2], Duration),
    /// How far followers had to have run the log at those checks. They need not run what a delta will cover.
    due: [u64; 2],
    /// Like `checks`, but further apart. A follower that lacks the earlier is behind, and not just slow.
    milestones: ([u64; 2], Duration),
    /// How far followers had to have run the log at the later milestone.
    due_at_milestone: u64,
    /// When allowances were last topped up, and how many bytes had been appended to the log by then.
    topped_up: (Duration, u64),
}

#[derive(Default)]
pub(super) struct Follower {
    /// The follower's incarnation, which all the other fields describe.
    incarnation: Option<u64>,
    trusted: bool,
    /// Whether it is a voter that is not excused, and not a learner.
    votes: bool,
    /// Whether its last response in this configuration showed every life that this leader knew of.
    knows_lives: bool,
    /// What the follower last reported of itself.
    pub standing: Standing,
    heard_at: Duration,
    pub acknowledged: u64,
    /// When `acknowledged` last grew.
    advanced_at: Duration,
    pub applied: u64,
    /// The last index and the size of each append in flight.
    window: VecDeque<(u64, usize)>,
    full: bool,
    moved_at: Duration,
    /// When it was last sent entries.
    sent_at: Duration,
    /// While the host reads old entries for it: when to give up on that.
    reading_until: Duration,
    /// How many bytes may be read for it. The last read may have overdrawn that.
    allowance: i64,
    /// The follower is sent no checkpoint before this time.
    installing_until: Duration,
    /// Whether it has lacked entries that were committed some seconds before, and has not caught up since.
    is_behind: bool,
    /// How many committed entries it had yet to run at the last milestone.
    unrun: Option<u64>,
    /// It has the log, but is seconds late in running it, and does not gain.
    is_outpaced: bool,
    /// The last checkpoint that it was sent for that reason.
    lifted_to: Option<u64>,
}

impl Follower {
    fn new(cx: &Context, incarnation: Option<u64>) -> Follower {
        Follower { incarnation, heard_at: cx.now, ..Follower::default() }
    }

    fn is_alive(&self, cx: &Context) -> bool {
        cx.since(self.heard_at) < cx.config.election
    }

    /// Closes Raft's window, which counts messages, when our window of bytes is full.
    fn throttle(&mut self, cx: &Context, progress: &mut Progress) {
        while self.window.pop_front_if(|(index, _)| *index <= self.acknowledged).is_some() {
            self.moved_at = cx.now;
        }
        let bytes: usize = self.window.iter().map(|(_, bytes)| bytes).sum();
        let full = bytes >= cx.config.follower_window_bytes && progress.state == ProgressState::Replicate;
        if full != self.full {
            (self.full, self.moved_at) = (full, cx.now);
            progress.ins.set_cap(if full { 1 } else { APPENDS_IN_FLIGHT });
        }
    }

    /// Whether it has a full window to answer, or a large probe that may still be waiting for its disk.
    fn has_enough(&self, cx: &Context, progress: &Progress) -> bool {
        let is_probed = progress.state == ProgressState::Probe && progress.paused;
        let is_large = |&(_, bytes): &(u64, usize)| bytes >= cx.config.append_bytes / LARGE_PROBE_DIVISOR;
        let is_recent = cx.since(self.sent_at) < cx.config.election / 2;
        self.full || is_probed && is_recent && self.window.back().is_some_and(is_large)
    }
}

fn progress(raft: &mut Raft, node: NodeId) -> &mut Progress {
    raft.mut_prs().get_mut(node.0.into()).expect("Raft tracks every member")
}

/// A full window that does not move may have been lost, or may be queued on a slow link, which sending it
/// again would clog for good. So an empty append goes after it, and the follower refuses that if it has a gap.
fn check_for_loss(raft: &mut Raft, node: NodeId) {
    let index = progress(raft, node).next_idx - 1;
    let Some(log_term) = raft.store().state.term_at(index) else {
        return progress(raft, node).become_probe();
    };
    let (msg_type, to, term) = (MessageType::MsgAppend, node.0.into(), raft.term);
    raft.msgs.push(Message { msg_type, to, from: raft.id, term, index, log_term, ..Default::default() });
}

impl Followers {
    pub fn new(cx: &Context, partition: PartitionId, raft: &Raft) -> Followers {
        let checks = ([raft.raft_log.last_index(); 2], cx.now);
        let topped_up = (cx.now, raft.store().appended_bytes);
        let (due, milestones) = (checks.0, ([raft.raft_log.committed; 2], cx.now));
        let all = BTreeMap::new();
        let mut followers =
            Followers { partition, all, checks, due, milestones, due_at_milestone: 0, topped_up };
        followers.adopt(cx, raft);
        followers
    }

    /// Follows a change of the partition's members.
    pub fn adopt(&mut self, cx: &Context, raft: &Raft) {
        let members = &raft.store().members;
        self.all.retain(|&node, _| members.is_on(node));
        for node in members.stores().filter(|&node| node != cx.node) {
            let follower = self.all.entry(node).or_insert_with(|| Follower::new(cx, None));
            follower.knows_lives = false;
            follower.votes = members.needed_for(Excuse::Commits).any(|voter| voter == node);
        }
    }

    /// Takes a follower's response in this term, and returns whether Raft should see it too.
    pub fn hear(
        &mut self,
        cx: &Context,
        raft: &mut Raft,
        from: NodeId,
        incarnation: u64,
        response: &mut RaftMessage,
    ) -> bool {
        let Some(follower) = self.all.get_mut(&from) else { return false };
        if follower.incarnation.replace(incarnation).is_some_and(|known| known != incarnation) {
            *follower = Follower { votes: follower.votes, ..Follower::new(cx, Some(incarnation)) };
            *progress(raft, from) = Progress::new(raft.raft_log.last_index() + 1, APPENDS_IN_FLIGHT);
        }
        follower.knows_lives = !response.lives.lacks_any_of(&raft.store().state.lives);
        let progress = progress(raft, from);
        progress.recent_active = true;
        (follower.heard_at, follower.standing) = (cx.now, response.sender);
        follower.trusted |= !response.sender.recovering;
        follower.applied = follower.applied.max(response.sender.applied);
        let acknowledged = follower.acknowledged;
        // This is how the leader learns that a checkpoint has been installed. But after a start the log
        // goes far beyond what is applied, and Raft would end its search there and send all that again.
        if progress.state != ProgressState::Probe || follower.applied + 1 >= progress.next_idx {
            follower.acknowledged = follower.acknowledged.max(follower.applied);
        }
        if response.sender.installing {
            follower.installing_until = cx.now + cx.config.election;
        }
        if response.sender.recovering || !follower.votes {
            response.context.clear();
        }
        let acknowledges = response.kind == Kind::AppendResponse && !response.reject;
        if acknowledges {
            follower.acknowledged = follower.acknowledged.max(response.index);
        }
        if follower.acknowledged > acknowledged {
            follower.advanced_at = cx.now;
        }
        !acknowledges
    }

    /// Raft takes each response to a heartbeat for a sign that an append was lost, and sends one more. But only
    /// acknowledgements wait for the follower's disk, and every round of reads is a heartbeat. So Raft sees a follower
    /// that has enough in the one state in which it sends nothing.
    pub fn pass_heartbeat_response(&self, cx: &Context, raft: &mut Raft, from: NodeId, response: Message) {
        let at = progress(raft, from);
        if !self.all.get(&from).is_some_and(|follower| follower.has_enough(cx, at)) {
            return drop(raft.step(response));
        }
        let before = (std::mem::replace(&mut at.state, ProgressState::Snapshot), at.paused);
        let _ = raft.step(response);
        let at = progress(raft, from);
        (at.state, at.paused) = before;
    }

    pub fn credit(&mut self, raft: &mut Raft) {
        let most = self.most_to_commit(raft);
        for (&node, follower) in &self.all {
            let committed = raft.raft_log.committed;
            let index =
                follower.acknowledged.min(if follower.trusted { most.max(committed) } else { committed });
            if index > progress(raft, node).matched {
                let (msg_type, from, term) = (MessageType::MsgAppendResponse, node.0.into(), raft.term);
                let _ = raft.step(Message { msg_type, from, term, index, ..Default::default() });
            }
        }
    }

    /// Raft would count an excused voter, which may even be this leader.
    fn most_to_commit(&self, raft: &Raft) -> u64 {
        let (members, persisted) = (&raft.store().members, raft.raft_log.persisted);
        if members.excused.is_empty() {
            return persisted;
        }
        let has = |node| match self.all.get(&node) {
            Some(follower) if follower.trusted => follower.acknowledged.min(persisted),
            Some(_) => 0,
            None => persisted,
        };
        let ends = members.needed_for(Excuse::Commits).map(has);
        ends.filter(|&end| members.can_commit_with(|node| has(node) >= end)).max().unwrap_or(0)
    }

    /// Keeps followers that are recovering or excused out of Raft's CheckQuorum: a leader that only they can hear has
    /// lost its majority.
    pub fn discount_uncounted(&self, raft: &mut Raft) {
        for (&node, _) in self.all.iter().filter(|(_, follower)| !follower.trusted || !follower.votes) {
            progress(raft, node).recent_active = false;
        }
    }

    pub fn recovering(&self) -> Vec<(NodeId, u64)> {
        let recovering = self.all.iter().filter(|(_, follower)| !follower.trusted);
        recovering.filter_map(|(&node, follower)| Some((node, follower.incarnation?))).collect()
    }

    pub fn has_unconfirmed(&self) -> bool {
        self.all.values().any(|follower| follower.standing.unconfirmed)
    }

    /// The followers that could lead: voters that have recovered and have been heard from lately.
    pub(super) fn fit(&self, cx: &Context) -> impl Iterator<Item = (NodeId, &Follower)> {
        let fit = self.all.iter().filter(|(_, it)| it.votes && it.trusted && it.is_alive(cx));
        fit.map(|(&node, follower)| (node, follower))
    }

    pub(super) fn silence_of(&self, cx: &Context, node: NodeId) -> Duration {
        self.all.get(&node).map_or(Duration::ZERO, |follower| cx.since(follower.heard_at))
    }

    /// Like [`silence_of`](Self::silence_of), but with the time before this leader's, if it has waited for that follower
    /// in vain from the start.
    pub(super) fn absence_of(&self, cx: &Context, node: NodeId) -> Duration {
        let is_unheard = self.all.get(&node).is_some_and(|it| it.incarnation.is_none() && !it.is_alive(cx));
        self.silence_of(cx, node).max(if is_unheard { cx.silence_in_map(node) } else { Duration::ZERO })
    }

    /// Whether a follower has recovered, has been heard from lately, and has a configuration and an entry on its disk.
    pub(super) fn has(&self, cx: &Context, node: NodeId, configuration: u64, index: u64) -> bool {
        self.all.get(&node).is_some_and(|it| {
            let is_whole = it.trusted && !it.standing.incomplete && it.acknowledged >= index;
            is_whole && it.is_alive(cx) && it.standing.configuration == configuration
        })
    }

    /// Whether an excused follower is heard again, has a configuration, and knows of the lives that began without it.
    pub(super) fn has_returned(&self, cx: &Context, node: NodeId, configuration: u64) -> bool {
        let is_back = |it: &Follower| it.is_alive(cx) && it.knows_lives;
        self.all.get(&node).is_some_and(|it| is_back(it) && it.standing.configuration == configuration)
    }

    /// The worst shortage on this store or on a follower that has been heard from lately.
    pub fn shortage(&self, cx: &Context) -> Option<Shortage> {
        let alive = self.all.values().filter(|follower| follower.is_alive(cx));
        alive.filter_map(|follower| follower.standing.shortage).chain(cx.shortage).max()
    }

    /// The least room on this store or on a follower that has been heard from lately.
    pub fn room(&self, cx: &Context) -> Option<Room> {
        let alive = self.all.values().filter(|follower| follower.is_alive(cx));
        alive.filter_map(|follower| follower.standing.room).chain(cx.room).reduce(Room::least)
    }

    /// Whether a follower has recovered, is neither incomplete nor diverged, has what was committed a moment ago, and
    /// has run every entry that no delta will cover.
    pub(super) fn keeps_up(&self, cx: &Context, node: NodeId) -> bool {
        self.is_level(cx, node, self.due[0])
    }

    /// Like [`keeps_up`](Self::keeps_up). But a follower that runs entries more slowly than they are logged never does,
    /// and need only have installed the checkpoint that it was sent for that.
    pub(super) fn is_as_near_as_it_gets(&self, cx: &Context, node: NodeId) -> bool {
        let lifted_to = self.all.get(&node).and_then(|it| it.lifted_to);
        self.is_level(cx, node, self.due[0].min(lifted_to.unwrap_or(u64::MAX)))
    }

    fn is_level(&self, cx: &Context, node: NodeId, applied: u64) -> bool {
        let is_level = |it: &Follower| it.acknowledged >= self.checks.0[0] && it.applied >= applied;
        let is_sound = |it: &Follower| it.trusted && !it.standing.incomplete && !it.standing.diverged;
        self.all.get(&node).is_some_and(|it| is_sound(it) && it.is_alive(cx) && is_level(it))
    }

    /// Whether followers may have committed entries that they have been told not to run.
    pub(super) fn may_be_deferring(&self) -> bool {
        self.due != self.checks.0
    }

    /// The live followers that have the log up to `index`, and so have a use for a delta from there.
    pub(super) fn holding(&self, cx: &Context, index: u64) -> impl Iterator<Item = (NodeId, &Follower)> {
        let holding = self.all.iter().filter(move |(_, it)| it.is_alive(cx) && it.acknowledged >= index);
        holding.map(|(&node, follower)| (node, follower))
    }

    pub(super) fn configuration_of(&self, node: NodeId) -> Option<u64> {
        self.all.get(&node).map(|follower| follower.standing.configuration)
    }

    pub(super) fn has_read_back(&self, node: NodeId) -> bool {
        self.all.get(&node).is_some_and(|follower| follower.standing.has_read_back)
    }

    /// Some follower has the log up to here.
    pub fn anywhere(&self) -> u64 {
        self.all.values().map(|follower| follower.acknowledged).max().unwrap_or(u64::MAX)
    }

    /// Every follower has the log up to here.
    pub fn everywhere(&self) -> u64 {
        self.all.values().map(|follower| follower.acknowledged).min().unwrap_or(u64::MAX)
    }

    /// Every follower that has been heard of lately has the log up to here.
    pub fn slowest_alive(&self, cx: &Context) -> u64 {
        let alive = self.all.values().filter(|follower| follower.is_alive(cx));
        alive.map(|follower| follower.acknowledged).min().unwrap_or(u64::MAX)
    }

    /// The followers that need a checkpoint, because the entries that they lack are gone, or they have no disk for
    /// those, or they have diverged, or they cannot run the log as fast as it grows.
    pub fn stranded(&self, cx: &Context, raft: &Raft) -> Vec<NodeId> {
        let first = raft.raft_log.first_index();
        let is_stranded = |node: NodeId| raft.prs().get(node.0.into()).is_some_and(|at| at.next_idx < first);
        let lacks_disk = |it: &Follower| {
            let is_stuck = it.is_behind && cx.since(it.advanced_at) >= cx.config.election;
            it.votes && is_stuck && it.standing.shortage.is_some_and(Shortage::is_of_disk)
        };
        let waiting = self.all.iter().filter(|(_, it)| it.is_alive(cx) && cx.now >= it.installing_until);
        waiting
            .filter(|&(&node, it)| {
                it.standing.diverged || it.is_outpaced || is_stranded(node) || lacks_disk(it)
            })
            .map(|(&node, _)| node)
            .collect()
    }

    pub fn sending_checkpoint(&mut self, to: NodeId, index: u64) {
        if let Some(follower) = self.all.get_mut(&to).filter(|it| it.is_outpaced) {
            tracing::debug!(partition = %self.partition, %to, "a follower runs the log more slowly than it grows");
            follower.lifted_to = Some(index);
        }
    }

    pub fn checkpoint_sent(&mut self, cx: &Context, to: NodeId) {
        if let Some(follower) = self.all.get_mut(&to) {
            (follower.is_outpaced, follower.unrun) = (false, None);
            follower.installing_until = cx.now + cx.config.election;
        }
    }

    pub fn sent(&mut self, cx: &Context, to: NodeId, entries: &[Entry]) {
        if let (Some(follower), Some(last)) = (self.all.get_mut(&to), entries.last()) {
            // Entries that are sent again take the place of those that were lost.
            while follower.window.pop_back_if(|(index, _)| *index >= entries[0].index).is_some() {}
            follower.window.push_back((last.index, entries.iter().map(Entry::size).sum()));
            follower.sent_at = cx.now;
        }
    }

    /// Sends a follower the entries that the host has read for it.
    pub fn send_old(&mut self, raft: &mut Raft, to: NodeId, entries: Vec<Entry>) {
        let Some(follower) = self.all.get_mut(&to).filter(|_| !entries.is_empty()) else { return };
        follower.reading_until = Duration::ZERO;
        follower.allowance -= entries.iter().map(Entry::size).sum::<usize>() as i64;
        raft.mut_store().lend(entries);
        raft.send_append(to.0.into());
        raft.mut_store().lend(Vec::new());
    }

    pub fn poll(&mut self, cx: &mut Context, raft: &mut Raft, covered_after: Option<u64>) {
        if cx.since(self.checks.1) >= cx.config.election / 2 + cx.pace.delay {
            self.checks = ([self.checks.0[1], raft.raft_log.committed], cx.now);
            self.due = [self.due[1], covered_after.unwrap_or(raft.raft_log.committed)];
        }
        if cx.beat {
            self.top_up(cx, raft);
            self.note_who_is_behind(cx, raft);
        }
        let on_disk = raft.raft_log.first_index()..raft.store().tail_start();
        for (&node, follower) in &mut self.all {
            if follower.full && cx.since(follower.moved_at) >= cx.config.heartbeat {
                follower.moved_at = cx.now;
                check_for_loss(raft, node);
            }
            let progress = progress(raft, node);
            // Raft acts on a late rejection, and goes back before what the follower has since acknowledged. Answers to
            // those appends say nothing new, so Raft would send them for ever.
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
            follower.throttle(cx, progress);
            let hungry = !progress.is_paused() && follower.is_alive(cx) && follower.allowance >= 0;
            if hungry && on_disk.contains(&progress.next_idx) && cx.now >= follower.reading_until {
                follower.reading_until = cx.now + cx.config.election;
                let (range, max_bytes) = (progress.next_idx..on_disk.end, cx.config.append_bytes);
                let read = LogRead { partition: self.partition, range, max_bytes, follower: Some(node) };
                cx.effects.push(Effect::ReadLog(read));
            }
        }
    }

    fn note_who_is_behind(&mut self, cx: &Context, raft: &Raft) {
        if cx.since(self.milestones.1) >= MILESTONE_INTERVAL {
            self.milestones = ([self.milestones.0[1], raft.raft_log.committed], cx.now);
            self.note_who_is_outpaced(cx);
        }
        for follower in self.all.values_mut() {
            let goal = if follower.is_behind { self.checks.0[0] } else { self.milestones.0[0] };
            follower.is_behind = follower.acknowledged < goal;
        }
    }

    fn note_who_is_outpaced(&mut self, cx: &Context) {
        let [earlier, committed] = self.milestones.0;
        let due = std::mem::replace(&mut self.due_at_milestone, self.due[0]);
        for follower in self.all.values_mut() {
            let could_run =
                follower.is_alive(cx) && follower.acknowledged >= earlier && !follower.standing.installing;
            let unrun = could_run.then(|| committed.saturating_sub(follower.applied));
            let before = std::mem::replace(&mut follower.unrun, unrun);
            follower.is_outpaced = follower.applied < due && before.is_some() && unrun >= before;
        }
    }

    /// The followers that are catching up, or would have to if they were up.
    pub fn behind(&self) -> Vec<NodeId> {
        let is_behind = |it: &Follower| it.is_behind || it.acknowledged < self.milestones.0[0];
        self.all.iter().filter(|(_, it)| is_behind(it)).map(|(&node, _)| node).collect()
    }

    /// Adds to the bytes that may be read from disk for each follower: the catch-up rate, plus what the log has grown
    /// by, or a follower might never catch up. There is no limit while commits wait for a follower that lags.
    fn top_up(&mut self, cx: &Context, raft: &Raft) {
        let log = raft.store();
        let (at, appended) = std::mem::replace(&mut self.topped_up, (cx.now, log.appended_bytes));
        // With less than one read a second, a follower would hardly gain at all.
        let rate = cx.config.catch_up_rate.max(cx.config.append_bytes as u64);
        let rated = rate as f64 * cx.since(at).as_secs_f64();
        let is_level =
            |node| self.fit(cx).any(|(fit, it)| fit == node && it.acknowledged >= raft.raft_log.committed);
        let is_urgent = !log.members.can_commit_with(|node| node == cx.node || is_level(node));
        let earned =
            if is_urgent { i64::MAX } else { (rated + (log.appended_bytes - appended) as f64) as i64 };
        // An unused allowance may not grow to much more than one window.
        let most = earned.saturating_add(cx.config.follower_window_bytes as i64);
        self.all.values_mut().for_each(|it| it.allowance = it.allowance.saturating_add(earned).min(most));
    }
}
