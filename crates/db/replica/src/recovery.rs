//! Recovery: no replica trusts its disk when it starts.
//!
//! A store cannot tell that its disk is an old copy, on which votes and acknowledgements are missing. So a replica that
//! starts is *recovering*: it takes entries, but it does not vote, and counts toward no commit and no read. It recovers
//! in one of two ways.
//!
//! 1. It applies an entry that names this incarnation of it. The others committed that entry without it, and after its
//!    start, so it now has all that it can ever have promised.
//! 2. *All* the other replicas answer its recovery request. Whatever it promised, it promised to one of them. It adopts
//!    their highest term, and votes or stands only for a log as new as the best of theirs.
//!
//! The idea is that of Liskov and Cowling, "Viewstamped Replication Revisited" (2012), section 4.3. There a majority
//! must respond, the primary among them, and recovering replicas do not respond. Here they do, so that a partition can
//! come back after all its replicas have restarted.
//!
//! A voter that has been [excused](tablestack_wire::excuses) was promised nothing that the others lack, and is not asked.
//!
//! Only responses from the replica's own configuration of voters count. A store that knows a later one sends its map
//! instead, also if it has no replica any more, and recovery starts over among the new voters. Recovering replicas may
//! all have forgotten a later configuration, so a recovery that needs their word waits for the
//! [greeting](crate::greeting).
//!
//! Requests go in rounds, until two rounds in a row are answered by the same incarnations. With one round, an entry
//! could slip through: on its way to a follower when that one answers, and lost from the leader's disk by the time that
//! the leader does.
//!
//! A log that is missing or damaged, unlike an old one, is a loss that the replica can see. It is then *incomplete*,
//! and its disk says so until it has caught up. If a majority are incomplete, a saved write may have been on those
//! alone. The responses then prove nothing, and nobody recovers until an operator accepts the loss.
//!
//! A cluster's first start is no exception: see [bootstrap](crate::bootstrap).

use crate::cold_start::ColdStart;
use crate::context::Context;
use crate::log::Position;
use crate::peer::{Evidence, RecoveryResponse};
use std::collections::BTreeMap;
use tablestack_wire::cluster::{ClusterMap, Partition};
use tablestack_wire::excuses::Excuse;
use tablestack_wire::{NodeId, Time};

#[derive(Default)]
pub(crate) struct Recovery {
    recovering: bool,
    /// The end of the newest log in the last responses, until this replica's log is as new.
    best: Option<Position>,
    round: u64,
    /// When this round began, unless it is the first.
    began_at: Option<Time>,
    /// Who has responded in this round, in which incarnation, and with what.
    answers: BTreeMap<NodeId, (u64, Evidence)>,
    /// The incarnations that responded in the round before.
    incarnations: Vec<u64>,
    /// How many rounds have found too many logs incomplete.
    rounds_with_loss: u32,
    /// Whether it recovered by responses in which the replicas that were not themselves recovering were no majority.
    pub needed_recovering: bool,
}

/// What follows from weighing the responses.
pub(crate) enum Progress {
    Idle,
    NextRound,
    /// With the cold start that this was, if it needed the word of recovering replicas.
    Cleared(Option<ColdStart>),
    /// Too many logs are incomplete. This is returned only once.
    FoundLoss,
}

impl Recovery {
    pub fn recovering() -> Recovery {
        Recovery { recovering: true, ..Recovery::default() }
    }

    pub fn is_recovering(&self) -> bool {
        self.recovering
    }

    /// Whether the replica is recovering, or may still lack entries that it once acknowledged.
    pub fn is_under_way(&self) -> bool {
        self.recovering || self.best.is_some()
    }

    /// Whether this replica may vote for a candidate, perhaps itself, whose log ends at `last`.
    pub fn may_elect(&self, last: Position) -> bool {
        !self.recovering && self.best.is_none_or(|best| last >= best)
    }

    /// The voters have changed, so the responses so far are not the ones that are needed.
    pub fn start_over(&mut self) {
        self.answers.clear();
        self.incarnations.clear();
        self.round += 1;
    }

    /// The round to ask `peer` about, unless it has answered.
    pub fn question_for(&self, peer: NodeId) -> Option<u64> {
        (!self.answers.contains_key(&peer)).then_some(self.round)
    }

    pub fn hear(&mut self, from: NodeId, incarnation: u64, response: RecoveryResponse) {
        if response.round == self.round {
            self.answers.insert(from, (incarnation, response.log));
        }
    }

    /// Ends the round, if all the other voters have answered.
    pub fn weigh(&mut self, cx: &Context, members: &Partition, own: Evidence) -> Progress {
        // Had these voters been replaced, a majority would have heard of it, of those that count in the next configuration.
        let is_trusted = |node| self.answers.get(&node).is_some_and(|(_, log)| !log.recovering);
        let needs_recovering = members.could_have_moved_on_with(|node| !is_trusted(node));
        let mut asked = members.needed_for(Excuse::Recoveries).filter(|&node| node != cx.node);
        if asked.any(|node| !self.answers.contains_key(&node)) || needs_recovering && !cx.has_greeted {
            return Progress::Idle;
        }
        let answers = std::mem::take(&mut self.answers);
        let incarnations: Vec<u64> = answers.values().map(|&(incarnation, _)| incarnation).collect();
        self.round += 1;
        let now = cx.stamp().time;
        // Only a replica that has nobody to ask is done after one round.
        let at = self.began_at.replace(now).unwrap_or(now);
        if incarnations != self.incarnations {
            self.incarnations = incarnations;
            return Progress::NextRound;
        }
        // Otherwise a power cut could make all forget this life, and the next be given no higher a number.
        let has_saved_lives = |node| answers.get(&node).is_some_and(|(_, log)| log.has_saved_lives);
        if !members.is_within_one_of_a_majority(has_saved_lives) {
            return Progress::Idle;
        }
        let matters = |&(node, _): &(NodeId, Evidence)| !members.is_excused(node, Excuse::Elections);
        let others = answers.iter().map(|(&node, &(_, log))| (node, log)).filter(matters);
        let logs: Vec<_> = others.clone().chain(Some((cx.node, own)).filter(matters)).collect();
        let lost = lost_logs(&cx.map, members, &logs);
        if members.could_have_saved_on(|node| lost.contains(&node)) && !members.accepts_loss {
            let may_be_new = own.bootstrap.is_some() && cx.map.bootstrap_folders.is_empty();
            if may_be_new {
                return Progress::Idle;
            }
            // One round may have a new cluster's first entry beside responses from before its first election.
            self.rounds_with_loss = self.rounds_with_loss.saturating_add(1);
            return if self.rounds_with_loss == 2 { Progress::FoundLoss } else { Progress::Idle };
        }
        self.needed_recovering |= needs_recovering;
        self.best = others.map(|(_, log)| log.last).max();
        let end = logs.iter().map(|(_, log)| log.last.index).max().unwrap_or(0);
        let start = needs_recovering.then_some(ColdStart { at, configuration: members.configuration, end });
        if std::mem::take(&mut self.recovering) { Progress::Cleared(start) } else { Progress::Idle }
    }

    /// This replica's own log is durable up to `last`.
    pub fn reached(&mut self, last: Position) {
        self.best.take_if(|best| last >= *best);
    }
}

/// The voters whose logs may lack what they once had. The logs that it was bootstrapped with lack nothing,
/// until some log has an entry. An excused voter's is not among these, but only a commit can have settled its excuse.
fn lost_logs(map: &ClusterMap, members: &Partition, logs: &[(NodeId, Evidence)]) -> Vec<NodeId> {
    let has_settled = members.last_settled != Default::default();
    let has_begun = has_settled || logs.iter().any(|(_, log)| log.last != Position::default());
    let is_bootstrap = |node, log: &Evidence| {
        !has_begun && map.bootstrap_folders.get(node).is_some_and(|&folder| log.bootstrap == Some(folder))
    };
    logs.iter()
        .filter(|(node, log)| log.incomplete && !is_bootstrap(node, log))
        .map(|&(node, _)| node)
        .collect()
}
