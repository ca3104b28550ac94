//! Transactions that wait for rows.
//!
//! A claim stays until its transaction ends, also after its row has arrived, and keeps that row from
//! younger transactions. Each replanning can only add claims, so the oldest transaction always ends.

use super::{Age, Demand, Files, Key, Need};
use crate::Kernel;
use serde::{Deserialize, Serialize};
use tablestack_protocol::content::Content;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::procedures::CallId;
use tablestack_protocol::{GrantId, Inode, JobId, PartitionId, TaskNumber, Ticket};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parked {
    pub purpose: Purpose,
    pub keys: Vec<Key>,
    /// How many of its claims are waiting.
    pub missing: u32,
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
    pub(crate) fn park(&mut self, age: Option<Age>, purpose: Purpose, missing: Vec<(Key, Need)>) -> Age {
        let (at, files) = (self.now(), &mut self.files);
        files.transactions_parked += 1;
        let age = age.unwrap_or(Age { at, partition: self.partition, serial: files.transactions_parked });
        let keys = files.parked.remove(&age).map(|earlier| earlier.keys).unwrap_or_default();
        let mut parked = Parked { purpose, keys, missing: 0 };
        for (key, need) in missing {
            let claim = files.claims.get_or_insert_with(&(key.clone(), age), || {
                parked.keys.push(key.clone());
                Claim { need, waiting: false }
            });
            parked.missing += u32::from(!claim.waiting);
            *claim = Claim { need: claim.need.max(need), waiting: true };
            files.touched.push(key);
        }
        files.parked.insert(age, parked);
        age
    }

    /// Plans again the transactions whose last missing row has arrived, oldest first.
    pub(crate) fn resume_parked(&mut self) {
        let keys = self.files.take_touched();
        let mut resumable = Vec::new();
        for key in &keys {
            let met = self.files.claims_on(key).filter(|(_, claim)| {
                claim.waiting && self.files.at_hand(self.partition, key, claim.need).is_some()
            });
            for (age, claim) in met.collect::<Vec<_>>() {
                self.files.claims.insert((key.clone(), age), Claim { waiting: false, ..claim });
                if let Some(parked) = self.files.parked.get_mut(&age) {
                    parked.missing -= 1;
                    resumable.extend((parked.missing == 0).then(|| (age, parked.purpose.clone())));
                }
            }
        }
        self.files.touched = keys;
        resumable.sort_unstable_by_key(|&(age, _)| age);
        for (age, purpose) in resumable {
            match purpose {
                Purpose::Call { id, ops } => self.resume_call(age, id, ops),
                Purpose::Start { job, task } => self.resume_start(age, job, task),
                Purpose::Commit { grant, ticket } => self.resume_commit(grant, ticket),
            }
        }
    }
}

impl Files {
    /// Ends a transaction's wait, if it was parked, and gives up its claims.
    pub(crate) fn unpark(&mut self, age: Option<Age>) {
        let Some(age) = age else { return };
        for key in self.parked.remove(&age).into_iter().flat_map(|parked| parked.keys) {
            let claim = (key, age);
            self.claims.remove(&claim);
            self.touched.push(claim.0);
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
