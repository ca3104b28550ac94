//! The borrower's side of a loan.
//!
//! A loan is kept until it is recalled or falls idle. So the directories at the top of every path are
//! at hand everywhere, and a file is usually still here when the task after its writer reads it.

use super::{Age, Demand, Files, Key};
use crate::Kernel;
use crate::record::Record;
use serde::{Deserialize, Serialize};
use tablestack_protocol::PartitionId;
use tablestack_protocol::files::Node;

/// How many ticks a loan may lie unused. Shared directories are few, and dearer to be without.
const IDLE_TICKS: u64 = 20;
pub(super) const IDLE_DIRECTORY_TICKS: u64 = 300;
/// How much longer the loans of a large transaction stay. They can be recalled like any other.
const LINGER_TICKS: u64 = 200;
/// Each tick reviews an eighth of the loans, within these bounds.
const REVIEWED_A_TICK: (usize, usize) = (256, 16 << 10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loan {
    pub lender: PartitionId,
    pub state: LoanState,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LoanState {
    Asked(Demand),
    Held(Held),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    /// If so, `node` is the only copy.
    pub exclusive: bool,
    pub node: Option<Node>,
    /// The oldest transaction for which the lender wants it back.
    pub recalled: Option<Age>,
    /// The tick at which it was last used, roughly; or a later one, until which it lingers.
    pub used: u64,
}

impl Loan {
    pub fn held(&self) -> Option<&Held> {
        match &self.state {
            LoanState::Held(held) => Some(held),
            LoanState::Asked(_) => None,
        }
    }
}

impl Files {
    /// Whether it takes more than one entry to review them.
    pub(crate) fn has_many_loans(&self) -> bool {
        self.loans.len() > REVIEWED_A_TICK.0
    }

    pub(super) fn held_mut(&mut self, key: &Key) -> Option<&mut Held> {
        match &mut self.loans.get_mut(key)?.state {
            LoanState::Held(held) => Some(held),
            LoanState::Asked(_) => None,
        }
    }

    /// A recall that finds no loan has crossed with its return.
    pub(crate) fn hear_recall(&mut self, key: Key, age: Age) {
        if let Some(held) = self.held_mut(&key) {
            held.recalled = Some(held.recalled.map_or(age, |earlier| earlier.min(age)));
            self.unsettled.push(key);
        }
    }
}

impl Kernel {
    pub(crate) fn hear_lend(&mut self, lender: PartitionId, key: Key, exclusive: bool, node: Option<Node>) {
        let is_awaited = !self.files.recounting.contains(&lender);
        let is_welcome = match self.files.loans.get(&key) {
            Some(loan) => loan.lender == lender && loan.held().is_none(),
            None => !exclusive && self.files.home(&key) == lender,
        };
        if is_awaited && is_welcome {
            let state = LoanState::Held(Held { exclusive, node, recalled: None, used: self.ticks });
            self.files.loans.insert(key.clone(), Loan { lender, state });
            self.files.touched.push(key);
        } else if is_awaited || exclusive && node.is_some() {
            // The lender is not known here as its home, or it is the only copy of a loan that is written off.
            self.post(lender, Record::Return(key, node.filter(|_| exclusive)));
        }
    }

    /// Returns a loan that must go back, and asks for one if `demand` is not met.
    pub(super) fn settle_borrowing(&mut self, key: &Key, home: PartitionId, demand: Option<Demand>) {
        let mut lender = home;
        match self.files.loans.get(key) {
            Some(Loan { state: LoanState::Held(held), .. }) => {
                let outranked = held.recalled.is_some_and(|age| demand.is_none_or(|ours| age < ours.age));
                let too_weak =
                    !held.exclusive && demand.is_some_and(|ours| ours.need.is_exclusive(held.node.is_some()));
                if !outranked && !too_weak {
                    return;
                }
                self.give_back(key);
            }
            Some(&Loan { lender: asked_of, state: LoanState::Asked(asked) }) => {
                if demand.is_none_or(|ours| ours.age >= asked.age && ours.need <= asked.need) {
                    return;
                }
                lender = asked_of;
            }
            None => {}
        }
        if let Some(demand) = demand {
            self.files.loans.insert(key.clone(), Loan { lender, state: LoanState::Asked(demand) });
            if !self.files.recounting.contains(&lender) {
                self.post(lender, Record::Borrow(key.clone(), demand));
            }
        }
    }

    pub(crate) fn return_idle_loans(&mut self) {
        let (files, now) = (&self.files, self.now());
        let mut loans = files.loans.iter_from(&files.next_to_review);
        let is_idle = |(key, loan): &&(Key, Loan)| {
            loan.held().is_some_and(|held| self.ticks > held.used + held.idle_ticks())
                && files.demand(key).is_none()
                && !self.streams.is_stalled(loan.lender, now)
        };
        let reviewed =
            loans.by_ref().take((files.loans.len() / 8).clamp(REVIEWED_A_TICK.0, REVIEWED_A_TICK.1));
        let idle: Vec<Key> = reviewed.filter(is_idle).map(|(key, _)| key.clone()).collect();
        let next = loans.map(|(key, _)| key.clone()).next().unwrap_or_default();
        self.files.next_to_review = next;
        idle.iter().for_each(|key| self.give_back(key));
    }

    pub(super) fn give_back(&mut self, key: &Key) {
        if let Some(Loan { lender, state: LoanState::Held(held) }) = self.files.loans.remove(key) {
            if held.node.is_some() {
                self.shortcuts.disturb(key);
            }
            self.post(lender, Record::Return(key.clone(), held.node.filter(|_| held.exclusive)));
        }
    }
}

impl Held {
    /// Uses are noted only now and then, so that most of them write nothing.
    pub(super) fn fresh_until(&self) -> u64 {
        self.used + self.idle_ticks() / 2
    }

    pub(super) fn linger(&mut self, ticks: u64) {
        self.used = ticks + LINGER_TICKS;
    }

    fn idle_ticks(&self) -> u64 {
        let shared_directory = !self.exclusive && self.node.as_ref().is_some_and(Node::is_directory);
        if shared_directory { IDLE_DIRECTORY_TICKS } else { IDLE_TICKS }
    }
}
