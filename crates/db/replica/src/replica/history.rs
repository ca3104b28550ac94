//! What keeps two histories of a partition apart: its replicas' [lives](crate::lives), and its unsafe recoveries.
//!
//! An unsafe recovery is the only thing that undoes committed entries. A folder from before it may have those, and Raft
//! never looks at an entry again once it is committed. So the leader shows its log's outline, and a replica whose
//! commits it does not show is *undone*: its thread replaces it with an empty one.

use super::Replica;
use crate::context::Context;
use crate::lives::Lives;
use crate::log::Position;
use crate::peer::{RaftMessage, Says};
use crate::recovery::Recovery;
use tablestack_wire::NodeId;
use tablestack_wire::cluster::History;
use tablestack_wire::history::TERMS_A_RECOVERY;
use tablestack_wire::planted::Bug;
use tablestack_wire::repair::Progress;

impl Replica {
    pub(super) fn lives(&self) -> &Lives {
        &self.raft.store().state.lives
    }

    pub(super) fn begin_life(&mut self, cx: &Context) {
        let log = self.raft.mut_store();
        log.state.lives.begin(cx.node, cx.incarnation(self.partition), cx.clock.read(cx.node, cx.now).wall);
        log.must_write = true;
    }

    /// Learns what lives the sender knows of, and returns whether its own is the present one.
    pub(super) fn heeds(&mut self, cx: &mut Context, from: NodeId, says: &Says) -> bool {
        let is_planted = [Bug::HeedReplacedLives, Bug::VoteWithEmptyDisk, Bug::VoteWithBootstrapDisk];
        let Some(theirs) = says.lives().filter(|_| !is_planted.into_iter().any(Bug::is_planted)) else {
            return true;
        };
        let is_replaced = theirs.has_later(cx.node, self.lives());
        let log = self.raft.mut_store();
        self.writes.has_lives |= log.state.lives.learn(theirs);
        log.must_write |= self.writes.has_lives;
        if is_replaced {
            self.recover_again(cx);
        }
        let is_present = !self.lives().has_later(from, theirs);
        if !is_present && !matches!(says, Says::Replaced(_)) {
            cx.send(from, self.partition, Says::Replaced(self.lives().clone()));
        }
        is_present
    }

    fn recover_again(&mut self, cx: &mut Context) {
        if !self.recovery.is_recovering() {
            tracing::warn!(
                partition = %self.partition,
                "another process has run as this store, so this one recovers again; see that only one runs"
            );
        }
        self.recover_anew(cx);
    }

    pub(super) fn recover_anew(&mut self, cx: &mut Context) {
        self.step_down(cx);
        self.writes.forget_promises();
        (self.recovery, self.matched) = (Recovery::recovering(), Position::default());
        cx.end_incarnation(self.partition);
        self.begin_life(cx);
    }

    /// Whether the map tells of an unsafe recovery of which no applied entry knows yet.
    fn awaits_repair(&self) -> bool {
        self.database.header().unsafe_recoveries < self.members().unsafe_recoveries
    }

    pub fn is_repairing(&self) -> bool {
        self.awaits_repair() || self.database.repair.is_under_way()
    }

    pub(super) fn repair(&self) -> Option<Progress> {
        if self.awaits_repair() { Some(Progress::default()) } else { self.database.repair.progress() }
    }

    /// Goes on to the terms of the partition's last unsafe recovery.
    pub(super) fn leap_term(&mut self, cx: &mut Context) {
        let first = self.members().first_term();
        if self.raft.term < first {
            self.raft.become_follower(first, raft::INVALID_ID);
            self.settle(cx);
        }
    }

    /// Whether a term belongs to an unsafe recovery that this store's map lacks. Voters of the old history must not use it.
    pub(super) fn is_of_later_recovery(&self, message: &RaftMessage) -> bool {
        message.sender.configuration > self.members().configuration
            && message.term >= self.members().first_term() + TERMS_A_RECOVERY
    }

    /// Whether this comes from a leader that may lack what was committed here before an unsafe recovery, or shows
    /// that a [restore](super::restores) has parted this replica from the others.
    pub fn is_undone_by(&self, says: &Says) -> bool {
        if self.is_left_behind_by(says) {
            return true;
        }
        let Says::Raft(RaftMessage { outline: Some(outline), term, .. }) = says else { return false };
        let log = &self.raft.raft_log;
        let committed = Position { term: log.term(log.committed).unwrap_or(0), index: log.committed };
        committed.recoveries() < term / TERMS_A_RECOVERY
            && !outline.follows(committed)
            && !Bug::KeepUndoneLog.is_planted()
    }

    /// Whether the log goes with a sender of that history. This store may have no map yet that could tell.
    pub(super) fn is_of_cluster(&mut self, history: Option<History>) -> bool {
        let cluster = &mut self.raft.mut_store().state.cluster;
        history.is_none_or(|history| *cluster.get_or_insert(history.bootstrap) == history.bootstrap)
    }

    /// The bootstrap of the cluster that its log was written in.
    pub fn cluster(&self) -> Option<u64> {
        self.raft.store().state.cluster
    }
}
