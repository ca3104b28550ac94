//! Every start is suspect.
//!
//! A store cannot tell that its disk is an old copy, on which votes and acknowledgements are missing.
//! So a replica that starts is *suspect*: it takes entries, but it does not vote, and counts toward no
//! commit and no read. It is cleared in one of two ways.
//!
//! 1. It applies an entry that names this life of it. The others committed that entry without it, and
//!    after its start, so it now has all that it can ever have promised.
//! 2. *All* the other replicas answer its inquiry. Whatever it promised, it promised to one of them.
//!    It adopts their highest term, and votes or stands only for a log as new as the best of theirs.
//!
//! Only answers from its own generation of voters count. A store that knows a later one sends its map
//! instead, also if it has no replica any more, and the inquiry starts over among the successors.
//!
//! The inquiry goes in rounds, and ends when two in a row are answered by the same lives. With one
//! round, an entry could slip through: on its way to a follower when that one answers, and lost from
//! the leader's disk by the time that the leader does.
//!
//! A log that is missing or damaged, unlike an old one, is a loss that the replica can see. It is then
//! *incomplete*, and its disk says so until it has caught up. If a majority are, a saved write may have
//! been on those alone, so the answers prove nothing and clear nobody until an operator accepts the loss.

use crate::log::Position;
use crate::peer::Testimony;
use std::collections::BTreeMap;
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::Partition;

#[derive(Default)]
pub(crate) struct Rejoin {
    suspect: bool,
    /// The newest log that the last inquiry heard of, until this replica's is as new.
    best: Option<Position>,
    round: u64,
    /// Who has answered in this round, in which life, and what.
    answers: BTreeMap<NodeId, (u64, Testimony)>,
    /// The lives that answered the round before.
    lives: Vec<u64>,
    has_found_loss: bool,
}

/// What follows from weighing the answers.
pub(crate) enum Inquiry {
    Idle,
    NextRound,
    Cleared,
    /// Too many logs are incomplete. It is said once.
    FoundLoss,
}

impl Rejoin {
    pub fn suspect() -> Rejoin {
        Rejoin { suspect: true, ..Rejoin::default() }
    }

    pub fn is_suspect(&self) -> bool {
        self.suspect
    }

    /// Whether it is suspect, or may still lack entries that it once acknowledged.
    pub fn is_under_way(&self) -> bool {
        self.suspect || self.best.is_some()
    }

    /// Whether this replica may vote for a candidate, perhaps itself, whose log ends at `last`.
    pub fn may_elect(&self, last: Position) -> bool {
        !self.suspect && self.best.is_none_or(|best| last >= best)
    }

    /// The voters have changed, so the answers so far are not the ones that are needed.
    pub fn start_over(&mut self) {
        self.answers.clear();
        self.lives.clear();
        self.round += 1;
    }

    /// The round to ask `peer` about, unless it has answered.
    pub fn question_for(&self, peer: NodeId) -> Option<u64> {
        (!self.answers.contains_key(&peer)).then_some(self.round)
    }

    pub fn hear(&mut self, from: NodeId, life: u64, testimony: Testimony) {
        if testimony.round == self.round {
            self.answers.insert(from, (life, testimony));
        }
    }

    /// Ends the round, if all the other voters have answered. `term` is the highest that anyone has
    /// named, and `incomplete` is about this replica.
    pub fn weigh(&mut self, members: &Partition, term: u64, incomplete: bool) -> Inquiry {
        if self.answers.len() + 1 < members.replicas.len() {
            return Inquiry::Idle;
        }
        let (lives, answers): (Vec<u64>, Vec<Testimony>) =
            std::mem::take(&mut self.answers).into_values().unzip();
        self.round += 1;
        if lives != self.lives {
            self.lives = lives;
            return Inquiry::NextRound;
        }
        let incomplete = usize::from(incomplete) + answers.iter().filter(|answer| answer.incomplete).count();
        // Only founding leaves term 0, so there all disks are empty.
        if (term == 0 || members.could_have_saved_on(incomplete)) && !members.accepts_loss {
            let is_known = std::mem::replace(&mut self.has_found_loss, true);
            return if is_known { Inquiry::Idle } else { Inquiry::FoundLoss };
        }
        self.best = answers.iter().map(|answer| answer.last).max();
        if std::mem::take(&mut self.suspect) { Inquiry::Cleared } else { Inquiry::Idle }
    }

    /// This replica's own log is durable up to `last`.
    pub fn reached(&mut self, last: Position) {
        self.best.take_if(|best| last >= *best);
    }
}
