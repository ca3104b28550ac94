//! A worker's books: where each of its slots is, and what it must tell whom. There is no I/O here.
//!
//! A worker runs each task under a lease (Gray and Cheriton, 1989). It counts a lease from when it sent the last
//! exchange that was answered, and stops the task before the partition can give it to another worker.
//!
//! A task starts only when enough of the worker's slots are free in fact, and until then waits in the worker's *reserve*.
//! The worker asks for a reserve that fits its [pace], and returns the tasks that wait too long. A task that has only its
//! results left to save *vacates* its slots. The rows count them until its report, so the reserve grows by as many.
//!
//! Two rules keep a worker from being over its slots in the cluster's tables. They hold for its memory and resources too.
//!
//! 1. A slot is lent again only once the partition that had it has said that it is released.
//! 2. When a partition cannot be reached in time, the worker *fences* that session: it stops its tasks. Once they have
//!    gone, those slots are free in fact, but the partition's rows may still count them. So the worker begins a new
//!    *incarnation*, with a new id, before it lends them again. The sessions of the old one drain.
//!
//! A partition times leases in ticks, and counts few ticks while it is slow. So a lease may still be live there
//! after the worker can no longer be sure of it. Before it fences, the worker therefore *holds* its tasks still for
//! a while. They keep their slots, and go on if the session is renewed after all.
//!
//! Free slots do not wait for that. While a partition is silent, the worker looks for a *refuge*, which is another that
//! answers. If it has one when the leases may have ended, a new incarnation takes the free slots there.
//! If its refuges [fall silent too](flight), the fault is the worker's own.

mod crowding;
mod flight;
mod linger;
mod pace;
mod reserve;
mod session;
mod slowness;
mod starts;
#[cfg(test)]
mod tests;

pub use session::Dispatch;

use crate::piece::Piece;
use crowding::Crowding;
use flight::Flight;
use linger::{Linger, WHILE_AHEAD};
use pace::Pace;
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use session::Session;
use slowness::Rest;
use std::time::Duration;
use tablestack_protocol::exchange::{Assignment, Assignments, Opening, Worker, WorkerKey};
use tablestack_protocol::limits::GATHER;
use tablestack_protocol::resources::Equipment;
use tablestack_protocol::tasks::Kind;
use tablestack_protocol::{Inode, LeaseId, Name, PartitionId, SessionId, Time};
use tokio::time::Instant;

/// A worker with fewer running tasks than this reports at once: another is unlikely to end soon, and the job may
/// well be waiting for just this one.
const CROWD: usize = 8;
/// How long to wait before opening a new session, when a partition has refused to open one.
const REOPEN: Duration = Duration::from_millis(100);
/// A refuge counts only when the silence has outlasted its answer by this long. Otherwise all stores may have stalled.
const REFUGE_AFTER: Duration = Duration::from_secs(1);

/// What stays the same through all of a worker's incarnations.
pub struct Identity {
    pub node: Name,
    pub index: usize,
    pub slots: u32,
    pub equipment: Equipment,
}

/// A running task, which stops when it is dropped.
pub trait Task {
    fn can_be_held(&self) -> bool;
    /// Whether it waits for a [turn](crate::turns), and so has not begun its work.
    fn awaits_turn(&self) -> bool;
    /// Whether it is the wide task that [stays](crate::turns), however long it waits.
    fn stays_for_turn(&self) -> bool {
        false
    }
    /// Until when it has waited for a turn and for its inputs, if it does that before its work.
    fn waited_until(&self, _now: Instant) -> Option<Instant> {
        None
    }
    /// Whether it is known to have only its outputs left to save, though it may still hold its slots.
    fn is_saving(&self) -> bool {
        false
    }
    /// It goes on without its slots.
    fn vacate(&mut self) {}
    /// Pauses the task until it is resumed.
    fn hold(&mut self);
    fn resume(&mut self);
    /// Returns `ending`, its last report, if the task can be dropped now. A task that has processes to end
    /// counts as running until they have gone, and then reports `ending` itself.
    fn stop(&mut self, ending: Piece) -> Option<Piece>;
}

pub struct Ledger<T> {
    identity: Identity,
    random: SmallRng,
    /// The first incarnation's name, such as `node/17.k3f9x`, and how many incarnations have ended.
    first_name: Name,
    rebirths: u64,
    /// The latest session of the current incarnation.
    last_stay: SessionId,
    key: WorkerKey,
    /// Oldest first. Only the last can be current.
    sessions: Vec<Session<T>>,
    partitions: Vec<PartitionId>,
    /// Where the worker stays, or will next.
    destination: PartitionId,
    /// A partition that has answered while another was silent, and from when that counts.
    refuge: Option<(PartitionId, Instant)>,
    /// The latest move to a refuge.
    flight: Option<Flight>,
    reopen_at: Option<Instant>,
    leaving: bool,
    /// An operator has dismissed it, and waits to see in its last stay's row that it leaves.
    owes_farewell: bool,
    pace: Pace,
    crowding: Crowding,
    rest: Rest,
    /// See [`Linger::departure`]. It follows the cluster's clock with each exchange.
    departure: Option<Instant>,
    /// Whether a task that has ended since the last exchange was too brief for its report to let a departure pass.
    has_brief_task: bool,
    /// A reserve with more slots than this lasts until the next departure has been answered.
    ample_reserve: u32,
}

impl<T: Task> Ledger<T> {
    /// The first session is opened at the first of `partitions`.
    pub fn new(identity: Identity, partitions: Vec<PartitionId>, seed: u64) -> Ledger<T> {
        let mut random = SmallRng::seed_from_u64(seed);
        let key = WorkerKey(random.random());
        let digit = |place| char::from_digit((key.worker().0 / 36u64.pow(place) % 36) as u32, 36);
        let token: String = (0..5).filter_map(digit).collect();
        Ledger {
            first_name: format!("{}/{}.{token}", identity.node, identity.index).into(),
            rebirths: 0,
            identity,
            last_stay: SessionId { worker: key.worker(), stay: 0 },
            key,
            random,
            sessions: Vec::new(),
            destination: partitions.first().copied().unwrap_or(Inode::ROOT.maker()),
            partitions,
            refuge: None,
            flight: None,
            reopen_at: None,
            leaving: false,
            owes_farewell: false,
            pace: Pace::default(),
            crowding: Crowding::default(),
            rest: Rest::default(),
            departure: None,
            has_brief_task: false,
            ample_reserve: 0,
        }
    }

    /// The name of the current incarnation.
    pub fn name(&self) -> Name {
        Worker::later_name(&self.first_name, self.rebirths)
    }

    pub fn has(&self, session: SessionId) -> bool {
        self.sessions.iter().any(|other| other.id == session)
    }

    /// The partitions that have failed to renew the leases of some session.
    pub fn unrenewed(&self) -> impl Iterator<Item = PartitionId> {
        self.sessions.iter().filter(|it| it.is_on_hold() || it.is_fenced()).map(|it| it.partition)
    }

    pub fn has_sessions(&self) -> bool {
        !self.sessions.is_empty()
    }

    /// Whether it was leaving, and has nothing left to tell anyone.
    pub fn has_left(&self) -> bool {
        self.leaving && !self.owes_farewell && self.sessions.is_empty()
    }

    pub fn running(&self) -> usize {
        self.sessions.iter().map(Session::running).sum()
    }

    /// Holds or fences the sessions that have run out of time. Call it first whenever `now` has moved on, so that
    /// assignments which were delayed by a pause start nothing.
    pub fn advance(&mut self, now: Instant) {
        self.sessions.iter_mut().for_each(|session| session.return_overdue(now));
        self.review_crowding(now);
        self.review_rest(now);
        self.refuge = self.refuge.filter(|_| self.wastes_slots(now));
        self.sessions.iter_mut().for_each(|session| session.hold_if_overdue(now));
        self.write_off_held(now);
        while let Some(session) = self.sessions.iter_mut().find(|session| session.must_fence(now)) {
            let (id, partition, stopped) = (session.id, session.partition, session.running());
            // If it is on hold, the partition may be at fault.
            let is_deaf = session.is_deaf(now) && !session.is_on_hold();
            session.fence();
            if stopped > 0 {
                tracing::warn!(worker = %self.name(), %partition, stopped, "cannot renew leases; stopped their tasks");
            }
            self.end_incarnation(id);
            self.turn_from(partition);
            if is_deaf {
                self.rest_for_broken_link(now);
            }
        }
    }

    fn wastes_slots(&self, now: Instant) -> bool {
        let busy: u64 = self.sessions.iter().map(Session::busy).sum();
        !self.leaving
            && busy < self.identity.slots.into()
            && self.sessions.iter().any(|session| session.wastes_slots(now))
    }

    pub fn needs_refuge(&self, now: Instant) -> bool {
        self.refuge.is_none() && self.wastes_slots(now)
    }

    /// Where to look for a refuge, in random order.
    pub fn possible_refuges(&mut self, now: Instant) -> Vec<PartitionId> {
        let mut others = self.partitions.clone();
        others.retain(|&other| !self.sessions.iter().any(|it| it.partition == other && it.wastes_slots(now)));
        others.shuffle(&mut self.random);
        others
    }

    /// One of the possible refuges has answered.
    pub fn found_refuge(&mut self, partition: PartitionId, now: Instant) {
        self.refuge = Some((partition, now + REFUGE_AFTER));
    }

    /// Takes the free slots from the sessions that are on hold, if there is a refuge.
    fn write_off_held(&mut self, now: Instant) {
        while self.refuge.is_some_and(|(_, from)| from <= now)
            && let Some(session) = self.sessions.iter_mut().find(|session| session.may_be_written_off())
        {
            let (id, partition) = (session.id, session.partition);
            session.leave();
            session.write_off();
            tracing::info!(worker = %self.name(), %partition, "gets no answer; takes its free slots elsewhere");
            let was_current = id == self.last_stay;
            self.end_incarnation(id);
            self.turn_from(partition);
            if was_current {
                self.note_flight(partition, now);
            }
        }
    }

    fn turn_from(&mut self, silent: PartitionId) {
        if silent == self.destination {
            let others = self.partitions.iter().copied().filter(|&other| other != silent);
            let refuge = self.refuge.map(|(refuge, _)| refuge).filter(|&refuge| refuge != silent);
            self.destination = refuge.or_else(|| others.choose(&mut self.random)).unwrap_or(silent);
        }
    }

    /// Begins a new incarnation, unless the `lost` session belongs to an earlier one already.
    fn end_incarnation(&mut self, lost: SessionId) {
        if lost.worker == self.last_stay.worker {
            self.sessions.iter_mut().for_each(Session::leave);
            self.key = WorkerKey(self.random.random());
            self.last_stay = SessionId { worker: self.key.worker(), stay: 0 };
            self.rebirths += 1;
            tracing::info!(worker = %self.name(), "has lost a session, and so takes this new name");
        }
    }

    pub fn on_assignments(&mut self, assignments: Assignments, now: Instant) {
        let Some(session) = self.sessions.iter_mut().find(|session| session.id == assignments.session) else {
            return;
        };
        if let Some(partition) = assignments.move_to.filter(|_| session.is_current()) {
            self.destination = partition;
        }
        let dismissed = assignments.dismissed;
        session.on_assignments(assignments, now);
        if dismissed && !self.leaving {
            self.owes_farewell = true;
            self.leave();
        }
    }

    pub fn report(&mut self, session: SessionId, piece: Piece, now: Instant) {
        if let Some((slots, held)) = self.session(session).and_then(|session| session.report(piece, now)) {
            self.has_brief_task |= held < GATHER;
            self.pace.note_end(slots, held, now);
        }
    }

    pub fn vacate(&mut self, session: SessionId, lease_id: LeaseId, now: Instant) {
        if let Some((slots, held)) = self.session(session).and_then(|session| session.vacate(lease_id, now)) {
            self.pace.note_end(slots, held, now);
            // No report may leave for a while, and the partition takes the slots for busy.
            if let Some(current) = self.sessions.last_mut().filter(|it| it.is_current() && it.seems_full()) {
                current.has_news(now);
            }
        }
    }

    /// The tasks of a session that wait for slots.
    pub fn waiting(&self, session: SessionId) -> impl Iterator<Item = &Assignment> {
        self.sessions.iter().filter(move |it| it.id == session).flat_map(Session::waiting)
    }

    /// The exchange that was dispatched last for this session has been answered.
    pub fn answered(&mut self, session: SessionId, renewals: u64, now: Instant) {
        if session == self.last_stay && self.session(session).is_some_and(|last| last.has_said_leaving()) {
            self.owes_farewell = false;
        }
        if let Some(took) = self.session(session).and_then(|session| session.answered(renewals, now)) {
            self.pace.note_round_trip(took);
        }
    }

    /// A heartbeat to go beside the session's exchange in flight, if the session has leases to keep.
    pub fn renewal(&mut self, session: SessionId) -> Option<Dispatch> {
        self.session(session)?.renewal()
    }

    pub fn renewed(&mut self, session: SessionId, sent_at: Instant, now: Instant) {
        if let Some(session) = self.session(session) {
            session.renewed(sent_at, now);
        }
    }

    pub fn too_large(&mut self, session: SessionId, error: String) {
        if let Some(session) = self.session(session) {
            session.too_large(error);
        }
    }

    /// The partition has no such session any more, so its tasks stop and all its slots are back.
    pub fn closed(&mut self, session: SessionId, now: Instant) {
        if self.session(session).is_some_and(|session| session.is_opening()) {
            self.reopen_at = self.reopen_at.max(Some(now + REOPEN));
        }
        if let Some(lost) =
            self.session(session).filter(|session| session.is_on_hold() && !session.is_spent())
        {
            let (partition, stopped) = (lost.partition, lost.running());
            if stopped > 0 {
                tracing::warn!(worker = %self.name(), %partition, stopped, "leases have expired; stopped their tasks");
            }
            self.end_incarnation(session);
        }
        self.sessions.retain(|other| other.id != session);
    }

    /// The partition's state has been rolled back to before an answer that it gave this session. Other partitions
    /// may have been rolled back too, and count slots that they had released. So the worker begins a new
    /// incarnation.
    pub fn undone(&mut self, session: SessionId) {
        if let Some(lost) = self.session(session) {
            let (partition, stopped) = (lost.partition, lost.running());
            tracing::warn!(worker = %self.name(), %partition, stopped, "leases were undone; stopped their tasks");
            self.end_incarnation(session);
            self.sessions.retain(|other| other.id != session);
        }
    }

    /// A connection has broken, and assignments may have nowhere to go until the next exchange.
    pub fn disconnected(&mut self) {
        self.sessions.iter_mut().for_each(Session::hurry);
    }

    /// Asks for no more tasks.
    pub fn leave(&mut self) {
        (self.leaving, self.reopen_at) = (true, None);
        self.sessions.iter_mut().for_each(Session::leave);
    }

    /// Leaves, and gives back the tasks that still run.
    pub fn abandon(&mut self) {
        self.leave();
        self.owes_farewell = false;
        self.sessions.iter_mut().for_each(Session::fence);
    }

    /// An exchange that is due, if there is one. `time` is the cluster's.
    pub fn dispatch(&mut self, now: Instant, time: impl Fn() -> Time) -> Option<Dispatch> {
        self.sessions.retain(|session| !session.is_over(now));
        self.reopen_at = self.reopen_at.filter(|&at| now < at);
        if self.may_open() {
            self.open(now, time());
        }
        self.lend_amounts(now);
        for position in 0..self.sessions.len() {
            if self.to_lend(position) > 0 {
                self.sessions[position].has_news(now);
            }
        }
        let linger = self.linger();
        let position =
            self.sessions.iter().position(|session| session.due(linger).is_some_and(|due| due <= now))?;
        (self.departure, self.has_brief_task) = (Some(Linger::departure(now, time())), false);
        let more = self.to_lend(position);
        let has_later_stay = self.has(self.last_stay) || self.needs_a_stay();
        let widest_elsewhere = self.sessions[..position].iter().flat_map(Session::running_widths).max();
        let vacated: u64 = self.sessions.iter().map(Session::vacancies).sum();
        let has_programs_ahead = self.has_programs_ahead();
        let may_gather = self.pace.are_tasks_long() || self.is_far_ahead();
        self.ample_reserve = self.pace.reserve(self.identity.slots, GATHER, now);
        let session = &mut self.sessions[position];
        let reserve = if session.is_current() {
            let linger = if has_programs_ahead { WHILE_AHEAD + 2 * GATHER } else { linger.longest() };
            let by_pace = self.pace.reserve(self.identity.slots, linger, now);
            by_pace.saturating_add(vacated.try_into().unwrap_or(u32::MAX))
        } else {
            0
        };
        let goes_on = (session.id != self.last_stay || self.reopen_at.is_some()) && has_later_stay;
        let mut dispatch = session.dispatch(more, reserve, goes_on, may_gather, now);
        dispatch.exchange.widest_elsewhere = widest_elsewhere.unwrap_or(0);
        Some(dispatch)
    }

    /// The current session gets all the memory and resources that no other holds.
    fn lend_amounts(&mut self, now: Instant) {
        let all = self.identity.equipment.amounts.clone();
        let left = self.sessions.iter().fold(all, |left, session| left.minus(&session.held_amounts()));
        if let Some(current) = self.sessions.last_mut().filter(|last| last.is_current() && !left.is_empty()) {
            current.lend_amounts(&left, now);
        }
    }

    /// How many more slots to lend to a session. The current one gets all that are left when each earlier one has as many
    /// as its tasks occupy. An earlier incarnation or a fenced session gets none, since the rows may still count them.
    fn to_lend(&self, position: usize) -> u64 {
        let held: u64 = self.sessions.iter().map(Session::held).sum();
        let owed: u64 = self.sessions[..position].iter().map(Session::owed).sum();
        let left = u64::from(self.identity.slots).saturating_sub(held + owed);
        match &self.sessions[position] {
            session if session.rests => 0,
            session if session.is_current() => {
                left.min(self.crowding.most_to_lend().saturating_sub(held + owed))
            }
            session if session.is_fenced() => 0,
            session if session.id.worker == self.last_stay.worker => left.min(session.owed()),
            _ => 0,
        }
    }

    /// When there is next something to do, if nothing happens before.
    pub fn wake_at(&self) -> Option<Instant> {
        let linger = self.linger();
        let times = self
            .sessions
            .iter()
            .flat_map(|session| [Some(session.deadline()), session.due(linger), session.next_return()]);
        let refuge = self.refuge.filter(|_| self.sessions.iter().any(Session::may_be_written_off));
        times.chain([self.reopen_at, self.crowding.wake_at(), refuge.map(|(_, from)| from)]).flatten().min()
    }

    /// By when it must be told of a task that ends `at` that time. Unless another task waits for the slots, that is only
    /// when the report would leave.
    pub fn must_hear_by(&self, at: Instant) -> Instant {
        let is_awaited = self.sessions.iter().any(|session| session.waiting().next().is_some());
        if is_awaited { at } else { self.linger().end(at) }
    }

    /// Whether a new session may be opened now. An incarnation opens its sessions one at a time, because a
    /// partition takes the opening of a session older than one that it has seen for a late duplicate.
    fn may_open(&self) -> bool {
        let in_the_way = |session: &Session<T>| {
            session.is_current() || (session.is_opening() && session.id.worker == self.last_stay.worker)
        };
        self.needs_a_stay() && self.reopen_at.is_none() && !self.sessions.iter().any(in_the_way)
    }

    /// A worker that leaves needs one only to say so, if it has lost its last stay before it could.
    fn needs_a_stay(&self) -> bool {
        !self.leaving || (self.owes_farewell && !self.has(self.last_stay))
    }

    fn open(&mut self, now: Instant, at: Time) {
        self.last_stay.stay += 1;
        let worker = Worker {
            name: self.name(),
            node: self.identity.node.clone(),
            slots: self.identity.slots,
            equipment: self.identity.equipment.clone(),
        };
        let opening = Opening { worker, at, rests: self.rest.lasts(now) };
        let mut session = Session::new(self.last_stay, self.key, self.destination, opening, now);
        if self.leaving {
            session.leave();
        }
        self.sessions.push(session);
    }

    /// While programs wait in a reserve, no core waits for an exchange.
    fn has_programs_ahead(&self) -> bool {
        let mut heads = self.sessions.iter().filter_map(|session| session.waiting().next());
        heads.any(|task| Kind::of(&task.work) == Some(Kind::Exec))
    }

    fn is_far_ahead(&self) -> bool {
        let slots = self.sessions.iter().flat_map(Session::waiting).map(|it| u64::from(it.slots));
        self.has_programs_ahead() && slots.sum::<u64>() > self.ample_reserve.into()
    }

    fn linger(&self) -> Linger {
        let patience = if self.has_brief_task { Duration::ZERO } else { self.pace.patience() };
        match self.departure {
            Some(departure) if self.is_far_ahead() => {
                Linger::ForDeparture { departure, patience: WHILE_AHEAD - GATHER }
            }
            Some(departure) if self.has_programs_ahead() => Linger::ForDeparture { departure, patience },
            _ if self.running() < CROWD => Linger::None,
            Some(departure) if self.pace.are_tasks_long() => Linger::ForDeparture { departure, patience },
            _ => Linger::Briefly,
        }
    }

    fn session(&mut self, id: SessionId) -> Option<&mut Session<T>> {
        self.sessions.iter_mut().find(|session| session.id == id)
    }
}
