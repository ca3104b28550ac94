//! Transactions that wait for rows.
//!
//! A parked transaction has a *lock request* for each row that it missed. The request stays until the transaction ends,
//! even after the row has arrived, and keeps younger transactions on other partitions from taking the row away.
//! Planning again only adds requests, so the oldest transaction always ends. Only while it waits for a partition that
//! seems down, and cannot end anyway, does it let go of the rows that have arrived.
//!
//! To request a million rows in one entry would stop the partition for seconds. So a plan stops after a bounded number
//! of misses, and the transaction then *looks ahead*: it borrows the rows for its remaining steps, a stretch at a time,
//! and drops each stretch's lock requests as it goes on. The loans linger, so its next whole plan finds the rows at
//! hand.

use crate::messages::FileMessage;
use crate::sharing::{Way, release};
use crate::tables::{
    Asker, Files, Intent, Key, LINGER_TICKS, LockRequest, LongWalker, Need, Parked, Purpose, TxnTimestamp,
    Woken, take_distinct,
};
use smallvec::SmallVec;
use std::collections::BTreeSet;
use tablestack_engine::{OrBroken, Txn};
use tablestack_protocol::{JobId, PartitionId, Path, TaskNumber};
use xxhash_rust::xxh3::xxh3_64;

pub(super) const MISSES_AT_ONCE: usize = 16 << 10;
/// A commit that misses more names than this borrows them, since its intents are searched one by one.
pub(super) const MAX_INTENTS: usize = 64;
/// The loans of a transaction with this many lock requests linger, since it may take longer than an idle loan lasts.
/// So do the trails of this many walks.
const LINGERING_FROM_LOCK_REQUESTS: usize = 1 << 10;

/// The rows that a transaction needs. It may need more once it has seen them.
#[derive(Default)]
pub(crate) struct Missing {
    pub(super) rows: Vec<(Key, Need)>,
    /// Which of those are names that a step changes, and not only directories on the way. It stops at [`MAX_INTENTS`].
    pub(super) changed: Vec<Key>,
    /// The ends of a task's paths, along which it may send [walks](crate::sharing).
    pub(super) ways: Vec<Way>,
    /// The first step that was not looked at, or 0 if there is none.
    pub(super) unseen_from: usize,
    /// Whether these rows were found by looking ahead.
    pub(super) is_ahead: bool,
}

impl Missing {
    pub(super) fn count(&self) -> usize {
        self.rows.len() + self.ways.len()
    }

    pub(super) fn add_row(&mut self, key: &Key, need: Need) {
        if self.rows.last().is_none_or(|last| (&last.0, last.1) != (key, need)) {
            self.rows.push((key.clone(), need));
        }
    }

    /// Has the walks to these paths bring exclusive loans, which the task's commit would otherwise have to wait for.
    pub fn take(&mut self, paths: impl FnOnce() -> Vec<Path>) {
        if !self.ways.is_empty() {
            let hashes = BTreeSet::from_iter(paths().iter().map(|path| xxh3_64(path.as_str().as_bytes())));
            let taken = self.ways.iter_mut().filter(|way| hashes.contains(&way.path_hash));
            taken.for_each(|way| way.needs.1 = Need::Write);
        }
    }

    pub fn changed_names(&self) -> usize {
        self.changed.len()
    }

    /// Has the changed names borrowed like the others, so that they can stay here afterwards.
    pub fn borrowing_all(mut self) -> Missing {
        self.changed.clear();
        self
    }
}

impl Files {
    /// Parks a transaction until `missing` is at hand. One that was parked before keeps its `timestamp`.
    pub(crate) fn park(
        &mut self,
        txn: &mut Txn,
        timestamp: Option<TxnTimestamp>,
        purpose: Purpose,
        missing: Missing,
    ) -> TxnTimestamp {
        let Missing { mut rows, changed, ways, unseen_from, is_ahead } = missing;
        self.transactions_parked += 1;
        let new =
            TxnTimestamp { parked_at: txn.now(), parked_on: txn.here(), serial: self.transactions_parked };
        let before = timestamp.and_then(|timestamp| self.parked.remove(&timestamp));
        let timestamp = timestamp.unwrap_or(new);
        let mut parked = Parked { unseen_from, ..Parked::new(purpose) };
        if let Some(mut before) = before {
            self.give_up_lock_requests(timestamp, before.keys.split_off(before.lasting), Some(txn.ticks()));
            before.intents.iter_mut().for_each(|intent| release(txn, intent));
            parked.borrows_all = before.borrows_all || !before.intents.is_empty();
            parked.keys = before.keys;
            parked.lasting = before.lasting;
            (parked.trails, parked.rounds) = (before.trails, before.rounds);
        }
        let first_walk = self.names.next_walk();
        for way in ways {
            match self.begin_walk(txn, timestamp, way) {
                Ok(()) => parked.looking += 1,
                Err(way) => rows.push((way.first.clone(), way.first_need())),
            }
        }
        parked.rounds += u8::from(parked.looking > 0 && !is_ahead);
        let (is_large, heard_at) = (parked.looking as usize >= LINGERING_FROM_LOCK_REQUESTS, txn.ticks());
        if is_large {
            self.walks_kept_until = heard_at + LINGER_TICKS;
        }
        parked.purpose.note_progress(&mut self.long_walkers, heard_at);
        if let Some(walker) =
            (is_large && txn.format().has::<15>()).then(|| parked.purpose.walker()).flatten()
        {
            self.long_walkers.get_or_insert_with(&walker, || LongWalker { first_walk, heard_at });
        }
        let may_prepare = !parked.borrows_all && changed.len() < MAX_INTENTS && unseen_from == 0 && !is_ahead;
        if may_prepare && let Some(intents) = self.prepare(txn, timestamp, &changed, &rows) {
            parked.intents = intents;
            rows.clear();
        }
        for (key, need) in rows {
            let request = self.lock_requests.get_or_insert_with(&(key.clone(), timestamp), || {
                parked.keys.push(key.clone());
                LockRequest { need, waiting: false }
            });
            parked.missing += u32::from(!request.waiting);
            *request = LockRequest { need: request.need.max(need), waiting: true };
            self.unsettled.push(key);
        }
        if !is_ahead {
            parked.lasting = parked.keys.len();
        }
        self.parked.insert(timestamp, parked);
        timestamp
    }

    /// Asks for intents, if each of `rows` is a `changed` name that can have one. Otherwise it asks for none, so that no
    /// intent is held while its commit waits for another transaction.
    fn prepare(
        &self,
        txn: &mut Txn,
        timestamp: TxnTimestamp,
        changed: &[Key],
        rows: &[(Key, Need)],
    ) -> Option<Vec<Intent>> {
        if changed.is_empty() || !rows.iter().all(|(key, _)| changed.contains(key)) {
            return None;
        }
        let intents =
            changed.iter().map(|key| self.intent_for(txn.here(), key)).collect::<Option<Vec<_>>>()?;
        for (position, Intent { key, home, .. }) in (0..).zip(&intents) {
            let need =
                rows.iter().filter(|row| row.0 == *key).fold(Need::Create, |need, row| need.max(row.1));
            txn.send(*home, &FileMessage::Prepare(key.clone(), need, Asker { timestamp, position }));
        }
        Some(intents)
    }

    /// Hands a task its trails. If those are all that it has missed, it need not be planned again until it starts.
    pub(crate) fn wake_start(&mut self, timestamp: TxnTimestamp, job: JobId, task: TaskNumber) {
        let Some(parked) = self.parked.get_mut(&timestamp).or_broken("a task that is woken is parked") else {
            return;
        };
        let trails = std::mem::take(&mut parked.trails);
        let is_done = parked.keys.is_empty() && parked.unseen_from == 0 && !parked.has_gaps;
        if is_done {
            self.parked.remove(&timestamp);
        }
        self.woken.push(Woken::Start { job, task, parked: (!is_done).then_some(timestamp), trails });
    }

    /// Ends a transaction's wait, if it is parked, and gives up its intents and lock requests.
    pub(crate) fn unpark(&mut self, txn: &mut Txn, timestamp: Option<TxnTimestamp>) {
        if let Some(timestamp) = timestamp
            && let Some(Parked { keys, mut intents, .. }) = self.parked.remove(&timestamp)
        {
            intents.iter_mut().for_each(|intent| release(txn, intent));
            let linger_from = (keys.len() >= LINGERING_FROM_LOCK_REQUESTS).then_some(txn.ticks());
            self.give_up_lock_requests(timestamp, keys, linger_from);
        }
    }

    /// Drops the granted lock requests and intents of transactions that wait for a partition that seems down. They keep
    /// their timestamps, and request again whatever their next plan misses.
    pub(crate) fn let_go_while_stalled(&mut self, txn: &mut Txn, is_any_stalled: bool) {
        let can_let_go = |parked: &Parked| {
            let has_rows = parked.keys.len() > parked.missing as usize;
            has_rows || parked.intents.iter().any(|intent| intent.held().is_some())
        };
        // Nobody here knows where a walk has got to. But homes that are up pass it on at once.
        let stalled = self.parked.iter().filter(|(timestamp, parked)| {
            let is_walk_stuck = parked.looking > 0 && (is_any_stalled || timestamp.is_old(txn));
            can_let_go(parked) && (is_walk_stuck || self.waits_for_outage(txn, *timestamp, parked))
        });
        for timestamp in stalled.map(|row| row.0).collect::<Vec<_>>() {
            self.let_go(txn, timestamp);
        }
    }

    fn let_go(&mut self, txn: &mut Txn, timestamp: TxnTimestamp) -> Option<()> {
        let Parked { keys, lasting, .. } = self.parked.get(&timestamp)?;
        let is_kept = |key: &Key| self.is_waiting_for(key, timestamp);
        let lasting = keys.iter().take(*lasting).filter(|key| is_kept(key)).count();
        let (kept, granted): (Vec<_>, Vec<_>) = keys.iter().cloned().partition(is_kept);
        let parked = self.parked.get_mut(&timestamp)?;
        (parked.lasting, parked.keys) = (lasting, kept);
        parked.intents.iter_mut().filter(|it| it.held().is_some()).for_each(|it| release(txn, it));
        // Under load, a healthy partition seems down too. A transaction that lost its loans each time would never end.
        self.give_up_lock_requests(timestamp, granted, Some(txn.ticks()));
        Some(())
    }

    /// Grants the lock requests whose rows have arrived. Returns the transactions that now miss nothing.
    pub(crate) fn grant_lock_requests(&mut self, here: PartitionId) -> Vec<(TxnTimestamp, Purpose)> {
        let keys = take_distinct(&mut self.touched);
        let mut complete = Vec::new();
        for key in &keys {
            let is_met =
                |request: &LockRequest| request.waiting && self.at_hand(here, key, request.need).is_some();
            let met: SmallVec<[_; 2]> =
                self.lock_requests_on(key).filter(|(_, request)| is_met(request)).collect();
            for (timestamp, request) in met {
                self.lock_requests
                    .insert((key.clone(), timestamp), LockRequest { waiting: false, ..request });
                let Some(parked) =
                    self.parked.get_mut(&timestamp).or_broken("a lock request has a transaction")
                else {
                    continue;
                };
                parked.missing -= 1;
                if !parked.is_waiting() {
                    complete.push((timestamp, parked.purpose.clone()));
                }
            }
        }
        self.unsettled.extend(keys);
        complete
    }

    fn give_up_lock_requests(&mut self, timestamp: TxnTimestamp, keys: Vec<Key>, linger_from: Option<u64>) {
        for key in keys {
            if let Some(tick) = linger_from {
                self.names.use_loan(&key, tick + LINGER_TICKS);
            }
            let request = (key, timestamp);
            self.lock_requests.remove(&request);
            self.unsettled.push(request.0);
        }
    }
}
