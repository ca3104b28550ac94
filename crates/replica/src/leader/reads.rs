//! Reads, which are fresh or refused.
//!
//! A read runs only after a majority has confirmed, since it arrived, that this replica still leads.
//! One round of heartbeats confirms all the reads that have gathered, and no clock is trusted. A read
//! that then finds nothing yet may wait: every later state of the kernel is at least as fresh.

use crate::context::{Asker, Context};
use crate::log::Raft;
use crate::{ConnectionId, Kernel};
use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};
use std::collections::VecDeque;
use std::time::Duration;
use tablestack_protocol::Refusal;
use tablestack_protocol::planted::Bug;
use tablestack_protocol::procedures::Read;

/// How many waiting reads are tried again after an entry, and on a beat. They take turns, so a crowd
/// of them is answered later, and does not slow the partition.
const RETRIES_PER_POLL: usize = 32;
const RETRIES_PER_BEAT: usize = 2048;

#[derive(Default)]
pub(crate) struct Reads {
    /// They arrived after the round that is under way began.
    gathering: Vec<Reader>,
    round: Option<Round>,
    rounds: u64,
    /// Those that were tried longest ago come first.
    waiting: VecDeque<Reader>,
    /// How far the log had been applied at the last poll.
    applied: u64,
}

struct Round {
    readers: Vec<Reader>,
    /// Once a majority has answered: the entry that must be applied first.
    confirmed: Option<u64>,
}

struct Reader {
    asker: Asker,
    read: Read,
    until: Duration,
    /// The last entry that it has seen the effects of.
    tried: u64,
}

impl Reads {
    pub fn take(&mut self, cx: &Context, asker: Asker, read: Read, wait_ms: u32) -> Result<(), Refusal> {
        if self.gathering.len() >= cx.config.waiting_reads {
            return Err(Refusal::Busy);
        }
        let until = cx.now + Duration::from_millis(wait_ms.into()).min(cx.config.longest_wait);
        self.gathering.push(Reader { asker, read, until, tried: 0 });
        Ok(())
    }

    pub fn connection_closed(&mut self, connection: ConnectionId) {
        self.waiting.retain(|reader| reader.asker.connection != connection);
    }

    pub fn poll(&mut self, cx: &mut Context, raft: &mut Raft, kernel: &Kernel) {
        let changed = std::mem::replace(&mut self.applied, raft.raft_log.applied) != self.applied;
        if changed || cx.beat {
            self.retry(cx, kernel);
        }
        self.end_round(cx, raft, kernel);
        if self.round.is_none() && !self.gathering.is_empty() {
            self.begin_round(raft);
            // A lone replica is its own majority.
            self.end_round(cx, raft, kernel);
        }
    }

    fn begin_round(&mut self, raft: &mut Raft) {
        self.rounds += 1;
        let confirmed = Bug::ReadWithoutMajority.is_planted().then_some(0);
        self.round = Some(Round { readers: std::mem::take(&mut self.gathering), confirmed });
        let name = Entry { data: Bytes::copy_from_slice(&self.rounds.to_le_bytes()), ..Default::default() };
        let entries = vec![name].into();
        let _ = raft.step(Message { msg_type: MessageType::MsgReadIndex, entries, ..Default::default() });
    }

    fn end_round(&mut self, cx: &mut Context, raft: &mut Raft, kernel: &Kernel) {
        let Some(round) = &mut self.round else { return };
        let name = self.rounds.to_le_bytes();
        if let Some(state) = raft.read_states.drain(..).find(|state| state.request_ctx == name) {
            round.confirmed = Some(state.index);
        }
        if let Some(round) =
            self.round.take_if(|round| round.confirmed.is_some_and(|index| index <= self.applied))
        {
            round.readers.into_iter().for_each(|reader| self.attempt(cx, kernel, reader));
        }
    }

    fn retry(&mut self, cx: &mut Context, kernel: &Kernel) {
        for _ in 0..if cx.beat { RETRIES_PER_BEAT } else { RETRIES_PER_POLL } {
            let Some(reader) = self.waiting.pop_front_if(|reader| reader.tried < self.applied) else { break };
            self.attempt(cx, kernel, reader);
        }
        if cx.beat {
            self.waiting.retain(|reader| {
                let over = reader.until <= cx.now;
                if over {
                    cx.answer(reader.asker, kernel.read(&reader.read));
                }
                !over
            });
        }
    }

    fn attempt(&mut self, cx: &mut Context, kernel: &Kernel, reader: Reader) {
        match kernel.read(&reader.read) {
            Err(Refusal::NotYet) if cx.now < reader.until => {
                if self.waiting.len() < cx.config.waiting_reads {
                    self.waiting.push_back(Reader { tried: self.applied, ..reader });
                } else {
                    cx.answer(reader.asker, Err(Refusal::Busy));
                }
            }
            answer => cx.answer(reader.asker, answer),
        }
    }

    pub fn refuse_all(self, cx: &mut Context, refusal: &Refusal) {
        let confirming = self.round.into_iter().flat_map(|round| round.readers);
        for reader in self.waiting.into_iter().chain(confirming).chain(self.gathering) {
            cx.answer(reader.asker, Err(refusal.clone()));
        }
    }
}
