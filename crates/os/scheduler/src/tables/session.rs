//! Worker sessions, and their leases.
//!
//! A lease (Gray and Cheriton, 1989) is a worker's right to run one attempt. Leases have no deadlines of their own:
//! each exchange renews the whole session, and its leases expire with it.
//!
//! A *reservation* is a lease that holds no slots yet. It is [promoted](crate::dispatch) when slots come free.

use super::weight::Weight;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::mem;
use tablestack_files::{Inputs, TxnTimestamp};
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::{Effects, Outcome, Worked};
use tablestack_protocol::gaps::{self, slots_to_keep};
use tablestack_protocol::limits::{LEASE_TICKS, MAX_RESERVE_A_SLOT, QUIET_TICKS};
use tablestack_protocol::planted::Bug;
use tablestack_protocol::resources::{Amounts, Needs};
use tablestack_protocol::{JobId, LeaseId, Name, PartitionId, Refusal, Since, TaskNumber, Time};
use tablestack_schema::masked;
use tablestack_tables::Row;

#[derive(Clone, Debug, Default, Serialize, Deserialize, Row)]
pub struct Session {
    /// All of the worker's slots, including those that it has yet to lend to this partition.
    pub capacity: u32,
    /// All the slots that the worker has ever lent to the session.
    pub lent: u64,
    /// All the slots that the session has ever given back.
    pub released: u64,
    /// The slots that its leases hold.
    pub busy: u32,
    /// The slots that its reservations will hold.
    pub reserved: u32,
    /// All the memory and resources that the worker has ever lent to the session.
    #[serde(with = "Since::<12>")]
    pub lent_amounts: Amounts,
    /// The memory and resources that its leases and its reservations hold.
    #[serde(with = "Since::<12>")]
    pub busy_amounts: Amounts,
    /// How many slots' worth of reservations the worker wants.
    pub reserve: u32,
    /// The slots of the widest task that the worker runs for other sessions.
    #[serde(with = "Since::<12>")]
    pub widest_elsewhere: u32,
    /// Its reservations, in the order in which they will get slots: by priority, and then by age.
    pub(crate) reservations: VecDeque<Reservation>,
    /// Its leases, with the reservations, in no order.
    pub leases: Vec<Lease>,
    /// The ids of `leases`, in the same order. They are kept apart so that a search reads few cache lines.
    pub(crate) lease_ids: Vec<LeaseId>,
    /// The leases that the worker must stop.
    pub cancelled: Vec<LeaseId>,
    /// The leases that the worker must give back, if their tasks have not begun.
    pub withdrawn: Vec<LeaseId>,
    /// The id that its next lease will have.
    pub next_lease_id: LeaseId,
    /// Whether it takes no more tasks, and releases each slot that comes free.
    pub draining: bool,
    /// The partition to which the worker has been sent on.
    pub move_to: Option<PartitionId>,
    /// Whether an operator has asked the worker to leave.
    pub dismissed: bool,
    /// When it was opened.
    pub opened_at: Time,
    /// When it was last given a task.
    pub last_start: Time,
    /// How often it has been renewed.
    pub renewals: u64,
    /// The tick of its last renewal.
    pub heard: u64,
    /// The term of its last renewal.
    pub heard_in: u64,
    /// The tick at which it expires.
    pub deadline: u64,
    /// For how many ticks the partition has had no leader since the last renewal.
    #[serde(with = "Since::<14>")]
    pub leaderless: u8,
    /// A hash of the name of the worker's machine, or 0.
    #[serde(with = "Since::<14>")]
    pub(crate) machine: u64,
    /// Whether the worker's machine is slow, so that no slots are to be expected from it.
    #[serde(with = "Since::<15>")]
    pub rests: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lease {
    pub lease_id: LeaseId,
    pub job: JobId,
    pub task: TaskNumber,
    pub slots: u32,
    /// Even a reservation holds the amounts that its task needs.
    #[serde(with = "Since::<12>")]
    pub needs: Needs,
    /// Whether it holds no slots yet.
    pub is_reserved: bool,
    /// Whether its commit has waited so long that it has given up its slots.
    pub is_stuck: bool,
    /// The files that the task's reads named when the lease was granted.
    pub inputs: Inputs,
    /// How many messages it consumes.
    pub messages: u32,
    pub finished: Option<Box<Finished>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Reservation {
    lease_id: LeaseId,
    slots: u32,
    priority: i8,
    /// See [`Assignment::is_capped`](tablestack_protocol::exchange::Assignment::is_capped).
    #[serde(with = "Since::<14>")]
    is_capped: bool,
}

impl gaps::Waiting for Reservation {
    fn slots(self) -> u32 {
        self.slots
    }

    fn priority(self) -> i8 {
        self.priority
    }
}

/// What an attempt has reported, and that has not yet taken effect.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Finished {
    /// How many parts it has staged, and what they weigh.
    pub parts: u32,
    pub staged: Weight,
    /// The effects that came with the outcome.
    #[serde(serialize_with = "masked")]
    pub(crate) effects: Effects<Content>,
    #[serde(serialize_with = "masked")]
    pub outcome: Option<Outcome>,
    pub(crate) worked: Option<Worked>,
    /// Set while its commit waits for names.
    pub parked: Option<TxnTimestamp>,
    pub(crate) stopped: Option<Stopped>,
}
/// Why the partition has stopped an attempt before its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Stopped {
    /// The attempt fails, with this error.
    Failed(Name),
    /// One of its uploads had expired.
    Expired,
    /// There is no room for it at present.
    Postponed,
}

impl From<Refusal> for Stopped {
    fn from(refusal: Refusal) -> Stopped {
        Stopped::Failed(refusal.to_string().into())
    }
}

impl Session {
    pub(crate) fn new(capacity: u32, opened_at: Time) -> Session {
        Session { capacity, opened_at, ..Session::default() }
    }

    pub fn free(&self) -> u32 {
        (self.lent - self.released) as u32 - self.busy
    }

    pub fn free_amounts(&self) -> Amounts {
        self.lent_amounts.clone().minus(&self.busy_amounts)
    }

    /// A session that drains grants no lease, so this only grows.
    pub fn released_amounts(&self) -> Amounts {
        if self.draining { self.free_amounts() } else { Amounts::NONE }
    }

    /// The free slots, unless a reservation is waiting for more of them.
    pub(crate) fn on_offer(&self) -> u32 {
        if self.reservations.is_empty() { self.free() } else { 0 }
    }

    /// The room in its reserve for tasks of this priority. They go ahead of lower ones, so those leave them room.
    pub(crate) fn room_in_reserve(&self, priority: i8) -> u32 {
        self.room_in_reserve_of(self.reserve, priority)
    }

    /// The same if its reserve had this size.
    pub(crate) fn room_in_reserve_of(&self, size: u32, priority: i8) -> u32 {
        let behind = self.reservations.iter().rev().take_while(|other| other.priority < priority);
        let (fillers, most_fillers) = self.fillers();
        let ahead = self.reserved - behind.map(|other| other.slots).sum::<u32>();
        size.saturating_sub(ahead.saturating_sub(fillers.min(most_fillers))).min(self.most_room())
    }

    /// The room in its reserve for tasks of one slot, to run in the gaps beside the wide ones.
    pub(crate) fn room_for_fillers(&self) -> u32 {
        let (fillers, most_fillers) = self.fillers();
        most_fillers.saturating_sub(fillers).min(self.most_room())
    }

    /// How many reservations have one slot, and how many of those the last wide reservation's gaps call for.
    fn fillers(&self) -> (u32, u32) {
        if self.reserved as usize == self.reservations.len() {
            return (self.reserved, 0);
        }
        let widths = || self.reservations.iter().map(|other| other.slots);
        let gap = widths().rfind(|&slots| slots > 1).map_or(0, |slots| self.capacity % slots);
        let most = (u64::from(self.reserve) * u64::from(gap)).div_ceil(2 * u64::from(self.capacity));
        (widths().filter(|&slots| slots == 1).count() as u32, most as u32)
    }

    fn most_room(&self) -> u32 {
        // The last task may overshoot by up to the capacity, and the count must still fit.
        let most = self.capacity.saturating_mul(MAX_RESERVE_A_SLOT).min(u32::MAX - self.capacity);
        most.saturating_sub(self.reserved)
    }

    /// How many free slots a task of this width needs while it waits here.
    pub(crate) fn slots_to_keep(&self, width: u32) -> u32 {
        slots_to_keep(self.capacity, width, self.running_widths().chain([self.widest_elsewhere]))
    }

    pub(crate) fn has_wide_lease(&self) -> bool {
        self.busy as usize + self.reserved as usize > self.leases.len()
    }

    fn running_widths(&self) -> impl Iterator<Item = u32> {
        self.leases.iter().filter(|lease| !lease.is_reserved).map(|lease| lease.slots)
    }

    /// The width and the priority of the reservation that will start last.
    pub(crate) fn last_reservation(&self) -> Option<(u32, i8)> {
        self.reservations.back().map(|last| (last.slots, last.priority))
    }

    pub(crate) fn can_promote(&self) -> bool {
        self.next_to_promote().is_some()
    }

    fn next_to_promote(&self) -> Option<LeaseId> {
        let (&first, free) = (self.reservations.front()?, self.free());
        let (all, fits) = (self.reservations.iter().copied(), |it: Reservation| it.slots <= free);
        let next =
            gaps::next_to_start(first, all, (self.capacity, free), self.running_widths(), fits, |_| true);
        next.map(|it| it.lease_id)
    }

    /// Gives the next reservation its slots, if they are free.
    pub(crate) fn promote(&mut self) -> Option<&Lease> {
        let lease_id = self.next_to_promote()?;
        let position = self.reservations.iter().position(|it| it.lease_id == lease_id)?;
        let Reservation { slots, .. } = self.reservations.remove(position)?;
        self.reserved -= slots;
        self.busy += slots;
        self.release_free_slots();
        let lease = self.lease_mut(lease_id)?;
        lease.is_reserved = false;
        Some(lease)
    }

    pub(crate) fn is_drained(&self) -> bool {
        self.draining && self.leases.is_empty()
    }

    /// Whether its worker wants tasks, and has been heard lately.
    pub(crate) fn is_listening(&self, ticks: u64) -> bool {
        !self.draining && !self.rests && ticks - self.heard < QUIET_TICKS
    }

    pub(crate) fn position(&self, lease_id: LeaseId) -> Option<usize> {
        let stale = || {
            self.lease_ids.iter().position(|&other| other > lease_id && Bug::AcceptStaleAttempt.is_planted())
        };
        self.lease_ids.iter().position(|&other| other == lease_id).or_else(stale)
    }

    pub(crate) fn lease_mut(&mut self, lease_id: LeaseId) -> Option<&mut Lease> {
        self.position(lease_id).map(|position| &mut self.leases[position])
    }

    /// `lease` must have the session's next lease id.
    pub(crate) fn add_lease(&mut self, lease: Lease, priority: i8, is_capped: bool, now: Time) {
        self.next_lease_id = lease.lease_id + 1;
        if lease.is_reserved {
            let place = self
                .reservations
                .partition_point(|other| (other.priority, other.is_capped) >= (priority, is_capped));
            self.reservations.insert(
                place,
                Reservation { lease_id: lease.lease_id, slots: lease.slots, priority, is_capped },
            );
            self.reserved += lease.slots;
        } else {
            self.busy += lease.slots;
        }
        if !lease.needs.is_empty() {
            self.busy_amounts = mem::take(&mut self.busy_amounts).plus(&lease.needs.amounts);
        }
        self.last_start = now;
        self.lease_ids.push(lease.lease_id);
        self.leases.push(lease);
    }

    pub(crate) fn take_lease(&mut self, lease_id: LeaseId) -> Option<Lease> {
        let position = self.position(lease_id)?;
        self.lease_ids.swap_remove(position);
        let lease = self.leases.swap_remove(position);
        self.cancelled.retain(|&other| other != lease_id);
        self.withdrawn.retain(|&other| other != lease_id);
        self.uncount(lease_id, lease.slots, &lease.needs, lease.is_reserved);
        self.release_free_slots();
        Some(lease)
    }

    /// The lease at this position gives up its slots, or its reservation of them.
    pub(crate) fn mark_stuck(&mut self, position: usize) {
        let lease = &mut self.leases[position];
        lease.is_stuck = true;
        let (lease_id, slots, is_reserved) =
            (lease.lease_id, mem::take(&mut lease.slots), mem::take(&mut lease.is_reserved));
        let needs = mem::take(&mut lease.needs);
        self.uncount(lease_id, slots, &needs, is_reserved);
    }

    fn uncount(&mut self, lease_id: LeaseId, slots: u32, needs: &Needs, is_reserved: bool) {
        if !needs.is_empty() {
            self.busy_amounts = mem::take(&mut self.busy_amounts).minus(&needs.amounts);
        }
        if is_reserved {
            self.reservations.retain(|other| other.lease_id != lease_id);
            self.reserved -= slots;
        } else {
            self.busy -= slots;
        }
    }

    /// The leases from lease id `from` on, in order.
    pub(crate) fn leases_from(&self, from: LeaseId) -> SmallVec<[&Lease; 16]> {
        let mut leases: SmallVec<_> = self
            .lease_ids
            .iter()
            .zip(&self.leases)
            .filter(|&(&lease_id, _)| lease_id >= from)
            .map(|(_, lease)| lease)
            .collect();
        leases.sort_unstable_by_key(|lease: &&Lease| lease.lease_id);
        leases
    }

    pub(crate) fn renew(&mut self, ticks: u64, term: u64) {
        self.heard_in = term;
        self.renewals += 1;
        self.heard = ticks;
        self.leaderless = 0;
        self.deadline = ticks + LEASE_TICKS;
    }

    pub(crate) fn release_free_slots(&mut self) {
        if self.draining {
            self.released += u64::from(self.on_offer());
        }
    }
}

impl Finished {
    pub(crate) fn has_succeeded(&self) -> bool {
        matches!(self.outcome, Some(Outcome::Done { .. } | Outcome::Sealed(_) | Outcome::Stepped { .. }))
    }
}

impl Lease {
    /// The sizes of the task's reads.
    pub(crate) fn input_bytes(&self) -> u64 {
        self.inputs.files.iter().fold(0, |sum, (_, content)| sum.saturating_add(content.size()))
    }

    /// Whether its worker has reported an outcome, and runs it no longer.
    pub fn is_committing(&self) -> bool {
        self.finished.as_ref().is_some_and(|finished| finished.outcome.is_some())
    }
}
