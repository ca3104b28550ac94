//! The file service as clients call it.
//!
//! A full store still takes lookups and deletions, so what those can hold is bounded: the weight of the calls
//! that are parked, and the loans that they leave behind.

use crate::tables::{Files, Key, Parked, ParkedCalls, Purpose, TxnTimestamp, in_directory};
use crate::transaction::Stop;
use std::time::Duration;
use tablestack_engine::{Query, Run, System, Txn};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileMisuse, FileOp, List, Listing, Node, Transact};
use tablestack_protocol::limits::{LIGHT_WEIGHT, PAGE_ROWS, PARKED_CHANGES_WEIGHT, PARKED_LOOKUPS_WEIGHT};
use tablestack_protocol::procedure::CallId;
use tablestack_protocol::procedures::weight_of_ops;
use tablestack_protocol::{Refusal, ensure};

const CALL_EXPIRES_AFTER: Duration = Duration::from_secs(10);
/// A call that has linked an upload cannot be made anew. So it stays for as long as its caller could learn its answer.
const UPLOAD_EXPIRES_AFTER: Duration = Duration::from_secs(320);
/// An expired call leaves its requests for loans behind. With so many, no more calls expire, so that their weight goes on
/// keeping new ones out.
const MAX_UNANSWERED_LOANS: usize = 64 << 10;

impl Run<Files> for Transact {
    fn run(self, files: &mut Files, txn: &mut Txn) -> Result<Vec<Option<Node>>, Refusal> {
        txn.require_kind(PartitionKind::Work)?;
        let id = txn.call_id()?;
        for op in &self.ops {
            ensure(!matches!(op, FileOp::Seal { .. } | FileOp::Temporary { .. }), FileMisuse::NotATask)?;
            if let FileOp::Peek { directory, .. } = op {
                ensure(txn.is_kind(directory.maker(), PartitionKind::Work), FileMisuse::NoSuchDirectory)?;
            }
        }
        // A change is refused here or never, since its content is about to be adopted. A lookup is refused later, and
        // only if it has to wait.
        let has_room = files.parked_calls.change_weight < txn.allowed(PARKED_CHANGES_WEIGHT);
        ensure(has_room || only_look(&self.ops), Refusal::Busy)?;
        let ops = txn.adopt(|adoption| {
            self.ops.into_iter().map(|op| op.convert(|it| adoption.content(it))).collect()
        })?;
        files.transact(txn, None, id, ops)
    }
}

impl Files {
    /// Tries a parked call again, and saves its answer for the caller.
    pub(crate) fn resume_call(
        &mut self,
        txn: &mut Txn,
        parked: TxnTimestamp,
        id: CallId,
        ops: Vec<FileOp<Content>>,
    ) {
        let is_lookup = only_look(&ops);
        // Its caller may have given up, or have been killed. One that still waits makes a light call anew at little cost.
        let is_light = !has_upload(&ops) && weight_of_ops(&ops) <= LIGHT_WEIGHT;
        let is_old = txn.format().has::<15>() && txn.now().since(parked.parked_at) > CALL_EXPIRES_AFTER;
        if !is_lookup && (id.has_expired(txn.format(), txn.now()) || is_light && is_old) {
            return self.refuse_calls(txn, vec![parked], Refusal::Expired);
        }
        *self.parked_calls.like(&ops) -= weight_of_ops(&ops);
        let answer = self.transact(txn, Some(parked), id, ops);
        txn.answer::<Transact>(id, is_lookup, answer);
    }

    /// After an unsafe recovery no parked call may take effect, since its content may have lost bytes.
    pub(crate) fn refuse_all_calls(&mut self, txn: &mut Txn) {
        self.refuse_calls(txn, self.calls_that(|_, _, ops| has_upload(ops)), Refusal::UploadExpired);
        self.refuse_calls(txn, self.calls_that(|_, _, _| true), Refusal::Expired);
    }

    /// Refuses the calls that have waited long for a partition that seems down. A caller that still waits makes its call
    /// anew. So what was given up takes no room, and does not take effect much later.
    pub(crate) fn expire_calls(&mut self, txn: &mut Txn) {
        let expired = self.calls_that(|timestamp, parked, ops| {
            let patience = if has_upload(ops) { UPLOAD_EXPIRES_AFTER } else { CALL_EXPIRES_AFTER };
            txn.now().since(timestamp.parked_at) > patience && self.waits_for_outage(txn, timestamp, parked)
        });
        let unanswered = self.names.loans().iter().filter(|(_, loan)| loan.held().is_none());
        if !expired.is_empty() && unanswered.count() < txn.allowed(MAX_UNANSWERED_LOANS) {
            self.refuse_calls(txn, expired, Refusal::Expired);
        }
    }

    fn calls_that(
        &self,
        pick: impl Fn(TxnTimestamp, &Parked, &[FileOp<Content>]) -> bool,
    ) -> Vec<TxnTimestamp> {
        let picked = self.parked.iter().filter(|(timestamp, parked)| {
            matches!(&parked.purpose, Purpose::Call { ops, .. } if pick(*timestamp, parked, ops))
        });
        picked.map(|row| row.0).collect()
    }

    fn refuse_calls(&mut self, txn: &mut Txn, calls: Vec<TxnTimestamp>, refusal: Refusal) {
        for timestamp in calls {
            let purpose = self.parked.get(&timestamp).map(|parked| parked.purpose.clone());
            let Some(Purpose::Call { id, ops }) = purpose else { continue };
            *self.parked_calls.like(&ops) -= weight_of_ops(&ops);
            self.unpark(txn, Some(timestamp));
            txn.free(ops.iter().filter_map(FileOp::content));
            txn.answer::<Transact>(id, only_look(&ops), Err(refusal.clone()));
        }
    }

    fn transact(
        &mut self,
        txn: &mut Txn,
        parked: Option<TxnTimestamp>,
        id: CallId,
        ops: Vec<FileOp<Content>>,
    ) -> Result<Vec<Option<Node>>, Refusal> {
        let answer = match self.plan(txn, parked, None, None, |plan| ops.iter().for_each(|op| plan.add(op))) {
            Ok(changes) => Ok(self.apply(txn, changes).answers),
            Err(Stop::Refused(error)) => {
                txn.free(ops.iter().filter_map(FileOp::content));
                Err(error.into())
            }
            Err(Stop::Missing(missing)) => {
                let weight = weight_of_ops(&ops);
                let is_new_lookup = parked.is_none() && only_look(&ops);
                ensure(!is_new_lookup || has_room_for_lookup(self.parked_calls, weight), Refusal::Busy)?;
                *self.parked_calls.like(&ops) += weight;
                self.park(txn, parked, Purpose::Call { id, ops }, missing.borrowing_all());
                return Err(Refusal::Parked);
            }
        };
        let borrowed = parked.and_then(|parked| self.parked.get(&parked)).map(|row| row.keys.clone());
        self.unpark(txn, parked);
        borrowed.iter().flatten().for_each(|key| self.return_if_surplus(txn, key));
        answer
    }
}

fn has_upload(ops: &[FileOp<Content>]) -> bool {
    ops.iter().any(|op| matches!(op.content(), Some(Content::Large(_))))
}

fn only_look<C>(ops: &[FileOp<C>]) -> bool {
    ops.iter().all(FileOp::only_looks)
}

/// Light lookups may go on to twice the bound, so that heavy ones cannot keep them out.
fn has_room_for_lookup(parked: ParkedCalls, weight: usize) -> bool {
    parked.lookup_weight < PARKED_LOOKUPS_WEIGHT * if weight <= LIGHT_WEIGHT { 2 } else { 1 }
}

impl Query<Files> for List {
    fn answer(&self, files: &Files, system: &System) -> Result<Listing, Refusal> {
        let limit = (self.limit as usize).clamp(1, PAGE_ROWS);
        let after = Key { directory: self.directory, name: self.after.clone().unwrap_or_default() };
        let here = in_directory(files.names.entries(), &after).map(|(key, node)| (key, Some(node)));
        let away =
            in_directory(&files.lent, &after).filter(|(_, lent)| lent.exclusive).map(|(key, _)| (key, None));
        let is_wanted = |(key, _): &(&Key, _)| **key != after;
        let mut names: Vec<_> = (here.filter(is_wanted).take(limit + 1))
            .chain(away.filter(is_wanted).take(limit + 1))
            .map(|(key, node)| (key.name.clone(), node.cloned()))
            .collect();
        names.sort_by(|left, right| left.0.cmp(&right.0));
        let more = names.len() > limit;
        names.truncate(limit);
        let spread = files.spread_of(self.directory).cloned();
        let is_gone = self.directory.maker() == system.here() && !files.knows(self.directory);
        Ok(Listing { names, more, is_gone, spread })
    }
}
