//! Running an entry's calls.
//!
//! They run one at a time and in order. But they are decoded a group at a time, so that the services can
//! [warm](tablestack_tables::warm) the cache for a whole group before its first call runs.

use super::Database;
use crate::NextCalls;
use crate::service::Decoded;
use tablestack_wire::content::Extent;
use tablestack_wire::membership::TendMap;
use tablestack_wire::planted::Bug;
use tablestack_wire::procedure::{Answer, CallId, Opened, Procedure, ProcedureId};
use tablestack_wire::roles::Credential;
use tablestack_wire::streams::{Deliver, Trim};
use tablestack_wire::{Format, Misuse, Refusal, ensure};

/// A group ends with the call that brings it to so many calls or bytes.
const CALLS_A_GROUP: usize = 24;
const BYTES_A_GROUP: usize = 16 << 10;
const NEEDED_BY_REPAIR: [ProcedureId; 3] = [Deliver::SIGNATURE.id, Trim::SIGNATURE.id, TendMap::SIGNATURE.id];

/// All of a call but its arguments.
struct Head {
    id: Option<CallId>,
    caller: Option<Credential>,
    procedure: ProcedureId,
    blob: Option<Extent>,
}

impl Database {
    /// Runs encoded [`Invocation`](tablestack_wire::procedure::Invocation)s with their blobs, except those that have run
    /// before. Returns the answer to each, except in an old entry: no caller's process outlives an upgrade.
    pub fn calls<'a>(&mut self, calls: impl IntoIterator<Item = (&'a [u8], Option<Extent>)>) -> Vec<Answer> {
        let mut calls = calls.into_iter().peekable();
        if self
            .edit_frozen(|frozen| calls.by_ref().for_each(|(call, blob)| frozen.call(call, blob)))
            .is_some()
        {
            return Vec::new();
        }
        let mut answers = Vec::with_capacity(calls.size_hint().0);
        let mut heads = Vec::new();
        let mut arguments = Vec::new();
        self.format().during(|| {
            while calls.peek().is_some() {
                self.decode_group(&mut calls, &mut heads, &mut arguments);
                self.warm_for_calls(&arguments);
                for (head, arguments) in heads.drain(..).zip(arguments.drain(..)) {
                    answers.push(head.and_then(|head| self.run_call(head, arguments)));
                }
            }
        });
        answers
    }

    /// Runs a single call.
    pub fn call(&mut self, invocation: &[u8], blob: Option<Extent>) -> Answer {
        self.calls([(invocation, blob)]).pop().expect("each call has an answer")
    }

    fn decode_group<'a>(
        &self,
        calls: impl Iterator<Item = (&'a [u8], Option<Extent>)>,
        heads: &mut Vec<Result<Head, Refusal>>,
        arguments: &mut Vec<Decoded>,
    ) {
        let mut bytes = 0;
        for (invocation, blob) in calls.take(CALLS_A_GROUP) {
            let (head, decoded) = match self.decode_call(invocation, blob) {
                Ok((head, decoded)) => (Ok(head), decoded),
                Err(refusal) => (Err(refusal.clone()), Err(refusal)),
            };
            heads.push(head);
            arguments.push(decoded);
            bytes += invocation.len();
            if bytes >= BYTES_A_GROUP {
                break;
            }
        }
    }

    /// This looks at no table, so it can be done before the calls ahead have run.
    fn decode_call(&self, invocation: &[u8], blob: Option<Extent>) -> Result<(Head, Decoded), Refusal> {
        let Opened { id, caller, procedure, format, arguments } = Opened::new(invocation)?;
        // The caller has heard first that the format is raised.
        ensure(format <= self.format().max(Format::FIRST_ROLLING), Refusal::Busy)?;
        let listed = self.application.procedure(procedure, true)?;
        let decode = listed.decode.ok_or(Misuse::NoSuchProcedure)?;
        ensure(id.is_some() || listed.is_idempotent, Misuse::NoCallId)?;
        Ok((Head { id, caller, procedure, blob }, format.min(self.format()).during(|| decode(arguments))))
    }

    fn warm_for_calls(&self, calls: &[Decoded]) {
        for service in &self.application.services {
            service.warm_for_calls(self.tables.as_ref(), NextCalls(calls));
        }
    }

    fn run_call(&mut self, Head { id, caller, procedure, blob }: Head, arguments: Decoded) -> Answer {
        let service = self.application.service(procedure.service)?;
        ensure(!self.repair.is_under_way() || NEEDED_BY_REPAIR.contains(&procedure), Refusal::Repairing)?;
        self.guard_restore(procedure, &arguments)?;
        let is_unsure = id.is_some_and(CallId::is_unsure);
        let id = id.map(CallId::first);
        if let Some(answer) = id.and_then(|id| self.earlier_answer(id)) {
            return answer;
        }

        ensure(!is_unsure || !self.holds_unsure_saves(), Refusal::Busy)?;

        self.pack_if_swollen();
        self.txn.call_id = id;
        self.txn.caller = caller;
        self.txn.blob = blob;
        let (answer, is_lookup) = match arguments {
            Ok(call) => service.call(self.tables.as_mut(), &mut self.txn, procedure, call),
            Err(refusal) => (Err(refusal), false),
        };
        self.txn.system.unsure_saves += u64::from(is_unsure && !is_lookup);
        if let Some(id) = id {
            self.remember(id, is_lookup, &answer);
        }
        if let Some((partition, batches)) = self.txn.arrived.take() {
            self.begin_wanted_repair();
            batches.iter().for_each(|batch| self.receive_batch(partition, batch));
        }
        answer
    }

    fn earlier_answer(&self, id: CallId) -> Option<Answer> {
        // An id from the future would keep its row for ever, or push the horizon past everybody else's calls.
        let is_early = || (id.at > self.now()).then_some(Err(Refusal::Forgotten));
        // The time never goes back, so this answer needs no row.
        let is_late = || id.has_expired(self.format(), self.now()).then_some(Err(Refusal::Expired));
        self.dedup.recall(id).or_else(is_early).or_else(is_late)
    }

    fn remember(&mut self, id: CallId, is_lookup: bool, answer: &Answer) {
        let is_worth_keeping = match answer {
            Err(Refusal::Busy | Refusal::Full(_)) => false,
            Err(Refusal::Parked) => true,
            _ => !is_lookup,
        };
        if is_worth_keeping && !Bug::SkipDedupTable.is_planted() {
            self.txn.system.dedup.remember(id, is_lookup, answer.clone());
        }
    }
}
