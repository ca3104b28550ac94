//! Linearizable reads (Herlihy and Wing, 1990), by ReadIndex (Ongaro's thesis, 2014, section 6.4).
//!
//! A read runs only after a majority has confirmed, since it arrived, that this replica still leads. One round of
//! heartbeats confirms all the reads that have gathered, and no clock is trusted.
//!
//! It also waits for entries that have been unsettled for [long](SETTLING), since their callers may have given up.
//!
//! A confirmed read may wait, since every later state of the database is at least as fresh. It waits if what it asks for
//! is not there yet. It also waits for its turn: a few bytes can ask for a megabyte, so each poll makes only so many
//! bytes of answers.

use crate::context::{Asker, Context};
use crate::log::Raft;
use crate::{ConnectionId, Reservation};
use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};
use std::collections::VecDeque;
use std::time::Duration;
use tablestack_engine::{Database, PreparedRead};
use tablestack_wire::Refusal;
use tablestack_wire::limits::SETTLING;
use tablestack_wire::planted::Bug;
use tablestack_wire::procedure::Invocation;

/// How many waiting reads are tried again after an entry, and on a beat. They take turns, so a crowd
/// of them is answered later, and does not slow the partition.
const RETRIES_PER_POLL: usize = 32;
const RETRIES_PER_BEAT: usize = 2048;
const ANSWER_BYTES_PER_POLL: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Reads {
    /// Reads that arrived after the current round began, and so need the next round.
    gathering: Vec<Reader>,
    round: Option<Round>,
    rounds: u64,
    /// Reads that are confirmed, or have waited long enough. They are answered in this order.
    due: VecDeque<Reader>,
    /// Reads that have found nothing yet. Those that were tried longest ago come first.
    waiting: VecDeque<Reader>,
    /// How far the log had been applied at the last poll.
    applied: u64,
    ages: Ages,
}

/// How old the log's last entries may be.
#[derive(Default)]
struct Ages {
    /// The time of the last poll, and the log's end then.
    seen: (Duration, u64),
    /// Ends of the log, each with a time before its entries came.
    young: VecDeque<(Duration, u64)>,
    last_old: u64,
}

impl Ages {
    fn note(&mut self, now: Duration, end: u64) {
        let (then, old_end) = std::mem::replace(&mut self.seen, (now, end));
        self.young.extend((end > old_end).then_some((then, end)));
        while let Some((_, end)) = self.young.pop_front_if(|(at, _)| *at + SETTLING <= now) {
            self.last_old = end;
        }
    }
}

struct Round {
    readers: Vec<Reader>,
    /// The last entry that was old when the round began.
    last_old: u64,
    /// Once a majority has answered: the entry that must be applied first.
    confirmed: Option<u64>,
}

struct Reader {
    asker: Asker,
    read: PreparedRead,
    until: Duration,
    /// The last entry that had been applied when this read was last tried.
    tried: u64,
    _reservation: Reservation,
}

impl Reads {
    pub fn take(
        &mut self,
        cx: &Context,
        asker: Asker,
        read: &Invocation,
        wait_ms: u32,
        reservation: Reservation,
    ) -> Result<(), Refusal> {
        if self.gathering.len() + self.due.len() >= cx.config.waiting_reads {
            return Err(Refusal::Busy);
        }
        let read = cx.application.prepare(read)?;
        let until = cx.now + Duration::from_millis(wait_ms.into()).min(cx.config.longest_wait);
        self.gathering.push(Reader { asker, read, until, tried: 0, _reservation: reservation });
        Ok(())
    }

    pub fn connection_closed(&mut self, connection: ConnectionId) {
        self.waiting.retain(|reader| reader.asker.connection != connection);
        self.due.retain(|reader| reader.asker.connection != connection);
    }

    pub fn poll(&mut self, cx: &mut Context, raft: &mut Raft, database: &Database) {
        let changed = std::mem::replace(&mut self.applied, raft.raft_log.applied) != self.applied;
        self.ages.note(cx.now, raft.raft_log.last_index());
        if changed || cx.beat {
            self.retry(cx);
        }
        self.end_round(raft);
        if self.round.is_none() && !self.gathering.is_empty() {
            self.begin_round(raft);
            // A lone replica is its own majority.
            self.end_round(raft);
        }
        let mut answered = 0;
        while answered < ANSWER_BYTES_PER_POLL
            && let Some(reader) = self.due.pop_front()
        {
            answered += self.attempt(cx, database, reader);
        }
    }

    fn begin_round(&mut self, raft: &mut Raft) {
        self.rounds += 1;
        let confirmed = Bug::ReadWithoutMajority.is_planted().then_some(0);
        let readers = std::mem::take(&mut self.gathering);
        self.round = Some(Round { readers, last_old: self.ages.last_old, confirmed });
        let name = Entry { data: Bytes::copy_from_slice(&self.rounds.to_le_bytes()), ..Default::default() };
        let entries = vec![name].into();
        let _ = raft.step(Message { msg_type: MessageType::MsgReadIndex, entries, ..Default::default() });
    }

    fn end_round(&mut self, raft: &mut Raft) {
        let Some(round) = &mut self.round else { return };
        let name = self.rounds.to_le_bytes();
        if let Some(state) = raft.read_states.drain(..).find(|state| state.request_ctx == name) {
            round.confirmed = Some(state.index.max(round.last_old));
        }
        if let Some(round) =
            self.round.take_if(|round| round.confirmed.is_some_and(|index| index <= self.applied))
        {
            self.due.extend(round.readers);
        }
    }

    fn retry(&mut self, cx: &Context) {
        for _ in 0..if cx.beat { RETRIES_PER_BEAT } else { RETRIES_PER_POLL } {
            let Some(reader) = self.waiting.pop_front_if(|reader| reader.tried < self.applied) else { break };
            self.due.push_back(reader);
        }
        if cx.beat && self.waiting.iter().any(|reader| reader.until <= cx.now) {
            let (over, waiting) = self.waiting.drain(..).partition(|reader| reader.until <= cx.now);
            self.waiting = waiting;
            self.due.extend::<VecDeque<_>>(over);
        }
    }

    /// Returns the size of the answer, if there is one yet.
    fn attempt(&mut self, cx: &mut Context, database: &Database, reader: Reader) -> usize {
        let answer = database.read(&reader.read);
        let bytes = answer.as_ref().map_or(0, Bytes::len);
        match answer {
            Err(Refusal::NotYet) if cx.now < reader.until => {
                if self.waiting.len() < cx.config.waiting_reads {
                    self.waiting.push_back(Reader { tried: self.applied, ..reader });
                } else {
                    cx.answer(reader.asker, Err(Refusal::Busy));
                }
            }
            answer => cx.answer(reader.asker, answer),
        }
        bytes
    }

    pub fn refuse_all(self, cx: &mut Context, refusal: &Refusal) {
        let confirming = self.round.into_iter().flat_map(|round| round.readers);
        for reader in self.waiting.into_iter().chain(self.due).chain(confirming).chain(self.gathering) {
            cx.answer(reader.asker, Err(refusal.clone()));
        }
    }
}
