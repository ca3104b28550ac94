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

use crate::log::Position;
use crate::peer::Testimony;
use std::collections::BTreeMap;
use tablestack_protocol::NodeId;

#[derive(Default)]
pub(crate) struct Rejoin {
    suspect: bool,
    /// The newest log that the last inquiry heard of, until this replica's is as new.
    best: Option<Position>,
    round: u64,
    /// Who has answered in this round, in which life, and where its log ended.
    answers: BTreeMap<NodeId, (u64, Position)>,
    /// The lives that answered the round before.
    lives: Vec<u64>,
}

/// What follows from weighing the answers.
pub(crate) enum Inquiry {
    Idle,
    NextRound,
    Cleared,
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
            self.answers.insert(from, (life, testimony.last));
        }
    }

    /// Ends the round, if all the `others` have answered. `term` is the highest that anyone has named.
    pub fn weigh(&mut self, others: usize, term: u64) -> Inquiry {
        if self.answers.len() < others {
            return Inquiry::Idle;
        }
        let (lives, logs): (Vec<u64>, Vec<Position>) =
            std::mem::take(&mut self.answers).into_values().unzip();
        self.round += 1;
        if lives != self.lives {
            self.lives = lives;
            return Inquiry::NextRound;
        }
        // Only founding leaves term 0, so these are all empty disks.
        if term == 0 {
            return Inquiry::Idle;
        }
        self.best = logs.into_iter().max();
        if std::mem::take(&mut self.suspect) { Inquiry::Cleared } else { Inquiry::Idle }
    }

    /// This replica's own log is durable up to `last`.
    pub fn reached(&mut self, last: Position) {
        self.best.take_if(|best| last >= *best);
    }
}
