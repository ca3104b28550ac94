//! Transactions that wait for rows.
//!
//! A claim stays until its transaction ends, also after its row has arrived, and keeps that row from
//! younger transactions. Each replanning can only add claims, so the oldest transaction always ends.
//!
//! To claim a million rows in one entry would stop the partition for seconds. So a plan ends at a bounded
//! number of misses, and the transaction then *looks ahead*: it borrows for its remaining steps, a stretch at
//! a time, and gives up those claims as it goes. The loans linger, so its next whole plan finds them at hand.

use super::{Age, Asker, Demand, Files, Key, Need, take_distinct};
use crate::Kernel;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::procedures::CallId;
use tablestack_protocol::{GrantId, Inode, JobId, PartitionId, TaskNumber, Ticket};

pub(super) const MISSES_AT_ONCE: usize = 16 << 10;
/// A transaction with so many claims may well take longer than an idle loan lasts.
const LINGERING_FROM_CLAIMS: usize = 1 << 10;

/// The rows that a transaction needs. It may need more once it has seen them.
#[derive(Default)]
pub(crate) struct Missing {
    pub(super) rows: Vec<(Key, Need)>,
    /// A task's inputs that may be [looked up](super::copies) instead, with their positions.
    pub(super) inputs: Vec<(Key, u32)>,
    /// The first step that was not looked at, or 0 if there is none.
    pub(super) unseen_from: usize,
    /// Whether they were found by looking ahead.
    pub(super) is_ahead: bool,
}

impl Missing {
    pub(super) fn count(&self) -> usize {
        self.rows.len() + self.inputs.len()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parked {
    pub purpose: Purpose,
    pub keys: Vec<Key>,
    /// How many of its claims are waiting.
    pub missing: u32,
    /// How many of its inputs are being looked up.
    pub looking: u32,
    /// How many of the first keys are claimed until it ends.
    lasting: usize,
    /// The step from which it will look ahead, unless this is 0.
    pub(super) unseen_from: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// A client's transaction.
    Call { id: CallId, ops: Vec<FileOp<Content>> },
    /// A ready task that must find its inputs. It holds no slot meanwhile.
    Start { job: JobId, task: TaskNumber },
    /// A finished attempt, whose effects wait in its lease.
    Commit { grant: GrantId, ticket: Ticket },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub need: Need,
    pub waiting: bool,
}

impl Kernel {
    /// Parks a transaction until `missing` is at hand. One that was parked before keeps its `age`.
    pub(crate) fn park(&mut self, age: Option<Age>, purpose: Purpose, mut missing: Missing) -> Age {
        self.files.transactions_parked += 1;
        let serial = self.files.transactions_parked;
        let age = age.unwrap_or(Age { at: self.now(), partition: self.partition, serial });
        let mut looking = 0;
        for (key, input) in missing.inputs {
            if self.look_up(&key, Asker { age, input }) {
                looking += 1;
            } else {
                missing.rows.push((key, Need::Read));
            }
        }
        let (ticks, files) = (self.ticks, &mut self.files);
        let (mut keys, lasting) =
            files.parked.remove(&age).map(|it| (it.keys, it.lasting)).unwrap_or_default();
        files.give_up_claims(age, keys.split_off(lasting), Some(ticks));
        let mut parked =
            Parked { purpose, keys, missing: 0, looking, lasting, unseen_from: missing.unseen_from };
        for (key, need) in missing.rows {
            let claim = files.claims.get_or_insert_with(&(key.clone(), age), || {
                parked.keys.push(key.clone());
                Claim { need, waiting: false }
            });
            parked.missing += u32::from(!claim.waiting);
            *claim = Claim { need: claim.need.max(need), waiting: true };
            files.unsettled.push(key);
        }
        if !missing.is_ahead {
            parked.lasting = parked.keys.len();
        }
        files.parked.insert(age, parked);
        age
    }

    /// Ends a transaction's wait, if it was parked, and gives up its claims.
    pub(crate) fn unpark(&mut self, age: Option<Age>) {
        let Some((age, Parked { keys, .. })) =
            age.and_then(|age| Some((age, self.files.parked.remove(&age)?)))
        else {
            return;
        };
        let linger_from = (keys.len() >= LINGERING_FROM_CLAIMS).then_some(self.ticks);
        self.files.give_up_claims(age, keys, linger_from);
    }

    /// Plans again the transactions whose last missing row has arrived, oldest first.
    pub(crate) fn resume_parked(&mut self) {
        let keys = take_distinct(&mut self.files.touched);
        let mut resumable = Vec::new();
        for key in &keys {
            let met = self.files.claims_on(key).filter(|(_, claim)| {
                claim.waiting && self.files.at_hand(self.partition, key, claim.need).is_some()
            });
            for (age, claim) in met.collect::<SmallVec<[_; 2]>>() {
                self.files.claims.insert((key.clone(), age), Claim { waiting: false, ..claim });
                if let Some(parked) = self.files.parked.get_mut(&age) {
                    parked.missing -= 1;
                    let is_complete = parked.missing == 0 && parked.looking == 0;
                    resumable.extend(is_complete.then(|| (age, parked.purpose.clone())));
                }
            }
        }
        self.files.unsettled.extend(keys);
        resumable.sort_unstable_by_key(|&(age, _)| age);
        for (age, purpose) in resumable {
            match purpose {
                Purpose::Call { id, ops } => self.resume_call(age, id, ops),
                Purpose::Start { job, task } => self.resume_start(Some(age), job, task),
                Purpose::Commit { grant, ticket } => self.resume_commit(grant, ticket),
            }
        }
    }
}

impl Files {
    fn give_up_claims(&mut self, age: Age, keys: Vec<Key>, linger_from: Option<u64>) {
        for key in keys {
            if let Some(tick) = linger_from
                && let Some(held) = self.held_mut(&key)
            {
                held.linger(tick);
            }
            let claim = (key, age);
            self.claims.remove(&claim);
            self.unsettled.push(claim.0);
        }
    }

    pub(super) fn touch_claims_in(&mut self, directory: Inode) {
        let claimed = self.claims.iter_from(&(Key::first_in(directory), Age::default())).map(|row| &row.0.0);
        self.touched.extend(claimed.take_while(|key| key.directory == directory).cloned());
    }

    /// A claim that waits for a row which is at hand, or has not been asked for, would wait for ever.
    pub(crate) fn forgotten_claim(&self, here: PartitionId) -> Option<&Key> {
        let mut waiting = self.claims.iter().filter(|(_, claim)| claim.waiting);
        waiting.find_map(|((key, _), claim)| {
            let is_coming = self.home(key) == here || self.loans.contains(key);
            (!is_coming || self.at_hand(here, key, claim.need).is_some()).then_some(key)
        })
    }

    /// Oldest first.
    fn claims_on<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = (Age, Claim)> + 'a {
        let claims = self.claims.iter_from(&(key.clone(), Age::default()));
        claims.map_while(move |((claimed, age), claim)| (claimed == key).then_some((*age, *claim)))
    }

    pub(super) fn demand(&self, key: &Key) -> Option<Demand> {
        let demands = self.claims_on(key).map(|(age, claim)| Demand { age, need: claim.need });
        demands.reduce(|oldest, other| Demand { need: oldest.need.max(other.need), ..oldest })
    }
}
