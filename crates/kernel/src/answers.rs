//! Retried calls take effect once.
//!
//! The first answer to each [`CallId`] is a row. Ids sort by the time of their first try, and the
//! oldest rows are dropped first, so one *horizon* tells a forgotten call from a new one.

use crate::Kernel;
use crate::procedure::{self, Query, require};
use serde::Serialize;
use std::collections::VecDeque;
use tablestack_protocol::planted::Bug;
use tablestack_protocol::procedures::{Answer, AwaitAnswer, CallId, Invocation};
use tablestack_protocol::{Refusal, Time};
use tablestack_tables::Tree;

/// Answers are kept for five minutes. Those are counted in ticks, since the clock may leap ahead.
pub(crate) const MARK_EVERY_TICKS: u64 = 100;
const MARKS: usize = 31;
const MAX_BYTES: u64 = 64 << 20;

#[derive(Clone, Default, Serialize)]
pub(crate) struct Answers {
    rows: Tree<CallId, Answer>,
    bytes: u64,
    /// The newest id that has been forgotten.
    horizon: Option<CallId>,
    /// The time at every so many ticks, as far back as answers are kept.
    marks: VecDeque<Time>,
    /// The id of the call that is running.
    #[serde(skip)]
    pub current: Option<CallId>,
}

tablestack_tables::persist!(Answers { values: bytes, horizon, marks; tables: rows; scratch: current });

fn footprint(answer: &Answer) -> u64 {
    128 + answer.as_ref().map_or(128, |output| output.len() as u64)
}

impl Answers {
    fn recall(&self, id: CallId) -> Option<Answer> {
        let forgotten = || (Some(id) <= self.horizon).then_some(Err(Refusal::Forgotten));
        self.rows.get(&id).cloned().or_else(forgotten)
    }

    /// Records a call's answer, in place of `Parked` if that was the first.
    pub fn remember(&mut self, id: CallId, answer: Answer) {
        if Some(id) > self.horizon {
            self.bytes += footprint(&answer);
            self.bytes -= self.rows.insert(id, answer).as_ref().map_or(0, footprint);
        }
    }

    pub fn mark(&mut self, now: Time) {
        if self.marks.len() == MARKS {
            self.marks.pop_front();
        }
        self.marks.push_back(now);
    }

    pub fn forget_old(&mut self) {
        let kept_from = self.marks.front().copied().filter(|_| self.marks.len() == MARKS);
        while let Some(&(id, _)) = self.rows.first()
            && (self.bytes > MAX_BYTES || Some(id.at) < kept_from)
        {
            self.bytes -= self.rows.remove(&id).as_ref().map_or(0, footprint);
            self.horizon = Some(id);
        }
    }
}

impl Kernel {
    pub(crate) fn call_once(&mut self, Invocation { id, call }: Invocation) -> Answer {
        self.answers.current = id;
        let Some(id) = id else {
            require(!call.needs_id(), "this call needs an id")?;
            return procedure::call(self, call);
        };
        if let Some(answer) = self.answers.recall(id) {
            return answer;
        }
        require(id.at <= self.now(), "a call's id is dated in the future")?;
        let only_looks = call.only_looks();
        let answer = procedure::call(self, call);
        let worth_keeping = match answer {
            Err(Refusal::Busy | Refusal::Full(_)) => false,
            Err(Refusal::Parked) => true,
            _ => !only_looks,
        };
        if worth_keeping && !Bug::ForgetAnswers.is_planted() {
            self.answers.remember(id, answer.clone());
        }
        answer
    }
}

impl Query for AwaitAnswer {
    fn answer(&self, kernel: &Kernel) -> Result<Answer, Refusal> {
        match kernel.answers.recall(self.id) {
            Some(Err(Refusal::Parked)) => Err(Refusal::NotYet),
            Some(Err(Refusal::Forgotten)) | None => Err(Refusal::Forgotten),
            Some(answer) => Ok(answer),
        }
    }
}
