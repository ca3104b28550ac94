//! The worker's side of one session: what it has lent, heard and started, and what it has yet to say.

use super::Task;
use super::linger::Linger;
use super::reserve::Reserve;
use super::slowness::{Stake, TaskKey};
use crate::outfit::Gpus;
use crate::piece::{self, Piece, Receipt};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;
use tablestack_client::content::batch_len;
use tablestack_protocol::exchange::{
    Assignment, Assignments, Blame, Exchange, Opening, Outcome, Report, WorkerKey,
};
use tablestack_protocol::frames::Wait;
use tablestack_protocol::limits::{HEARTBEAT, SELF_FENCE};
use tablestack_protocol::planted::Bug;
use tablestack_protocol::resources::{Amounts, Needs};
use tablestack_protocol::{Format, LeaseId, PartitionId, SessionId, codec};
use tokio::time::Instant;

/// How long a session holds its tasks still for a partition that answers nothing. Their slots idle meanwhile.
pub const HOLD: Duration = Duration::from_secs(10);
/// When a partition has answered nothing for this long, the worker looks for one that does.
pub const SILENCE: Duration = Duration::from_secs(2);
/// How long a fenced session goes on trying to deliver its reports. A partition that was down has counted
/// no ticks meanwhile, so it may still take them, and the work is then not done twice.
const LAST_WORDS: Duration = Duration::from_secs(20);
/// A session that has asked in vain for its assignments for this long is fenced. Small frames may pass where large ones do not,
/// and its heartbeats would keep the leases of tasks that it never gets.
pub const DEAFNESS: Duration = Duration::from_secs(20);

pub struct Session<T> {
    pub id: SessionId,
    pub key: WorkerKey,
    /// The key, encoded once for all exchanges.
    proof: Bytes,
    pub partition: PartitionId,
    opening: Option<Opening>,
    /// See [`Opening::rests`].
    pub rests: bool,
    /// Whether the opening's format had no room for the machine's name, without which no input is known to be near.
    lacks_machine: bool,
    lent: u64,
    released: u64,
    lent_amounts: Amounts,
    released_amounts: Amounts,
    /// The count of renewals in the partition's latest answer. It is sent back with each exchange, so that a
    /// partition that has been rolled back can tell.
    renewals: u64,
    /// The assignment of every lease id below this has been received.
    heard: LeaseId,
    /// Every lease id below this is known to have been issued.
    issued: LeaseId,
    /// Since when it has lacked an assignment, and received none.
    deaf_since: Option<Instant>,
    /// Whether the partition has said that the session has no lease left, and will grant none.
    drained: bool,
    reserve: Reserve,
    running: BTreeMap<LeaseId, Started<T>>,
    /// The slots that the running tasks occupy.
    busy: u32,
    /// The slots that tasks have vacated, which the rows count until those tasks are reported.
    vacated: u64,
    /// The memory and resources that the running tasks need.
    pub busy_amounts: Amounts,
    unsent: VecDeque<Piece>,

    sent_on: bool,
    leaving: bool,
    /// Whether the latest exchange has said that it is leaving.
    said_leaving: bool,
    /// While its tasks are held still: when to give up on them.
    held_until: Option<Instant>,
    fenced: bool,
    /// Whether its free slots have gone to a later incarnation, while its tasks were held.
    written_off: bool,
    /// Whether it has no last words.
    forsaken: bool,

    /// When the latest exchange was sent.
    sent_at: Instant,
    /// When the latest exchange that has been answered was sent.
    renewed_at: Instant,
    in_flight: Option<InFlight>,
    /// Since when there have been reports to send, or slots to lend.
    news_since: Option<Instant>,
    urgent: bool,
}

struct Started<T> {
    task: T,
    slots: u32,
    priority: i8,
    needs: Needs,
    gpus: Gpus,
    /// Since when it occupies its slots, unless it has vacated them.
    since: Option<Instant>,
    stake: Stake,
}

/// A task that has its slots, and waits for a turn.
pub struct Queued {
    pub session: SessionId,
    pub lease_id: LeaseId,
    pub slots: u32,
    pub priority: i8,
    pub stays: bool,
    pub waited: Duration,
}

#[derive(Clone, Copy)]
enum InFlight {
    Heartbeat,
    News,
    /// This part of an attempt's effects, and no other report. A large one always goes alone.
    Report {
        lease_id: LeaseId,
        part: u32,
    },
}

/// An exchange, ready to go. It replaces any that its session has in flight.
pub struct Dispatch {
    pub partition: PartitionId,
    pub exchange: Exchange,
    /// Shows that the session is this worker's own.
    pub proof: Bytes,
    pub blob: Bytes,
    pub can_wait: Wait,
    pub receipts: Vec<Receipt>,
}

impl<T: Task> Session<T> {
    pub fn new(
        id: SessionId,
        key: WorkerKey,
        partition: PartitionId,
        opening: Opening,
        now: Instant,
    ) -> Session<T> {
        Session {
            id,
            key,
            proof: codec::encode(&key),
            partition,
            rests: opening.rests,
            opening: Some(opening),
            lacks_machine: !Format::agreed().has::<14>(),
            lent: 0,
            released: 0,
            lent_amounts: Amounts::NONE,
            released_amounts: Amounts::NONE,
            renewals: 0,
            heard: 0,
            issued: 0,
            deaf_since: None,
            drained: false,
            reserve: Reserve::default(),
            running: BTreeMap::new(),
            busy: 0,
            vacated: 0,
            busy_amounts: Amounts::NONE,
            unsent: VecDeque::new(),
            sent_on: false,
            leaving: false,
            said_leaving: false,
            held_until: None,
            fenced: false,
            written_off: false,
            forsaken: false,
            sent_at: now,
            renewed_at: now,
            in_flight: None,
            news_since: None,
            urgent: true,
        }
    }

    /// Whether this is where the worker stays, and lends its free slots.
    pub fn is_current(&self) -> bool {
        !self.sent_on && !self.leaving
    }

    pub fn is_opening(&self) -> bool {
        self.opening.is_some() && !self.fenced
    }

    pub fn is_fenced(&self) -> bool {
        self.fenced
    }

    pub fn has_said_leaving(&self) -> bool {
        self.said_leaving
    }

    /// Whether it is over but for its last exchanges, so that the partition closes it without any loss.
    pub fn is_spent(&self) -> bool {
        self.sent_on && self.running.is_empty()
    }

    pub fn running(&self) -> usize {
        self.running.len()
    }

    pub fn busy(&self) -> u64 {
        self.busy.into()
    }

    /// How many more slots its tasks occupy than it has been lent.
    pub fn owed(&self) -> u64 {
        self.busy().saturating_sub(self.held())
    }

    /// The slots that a task of this session does or could yet occupy.
    pub fn held(&self) -> u64 {
        if self.is_given_up() { self.busy() } else { self.lent.saturating_sub(self.released) }
    }

    /// By how much its vacated slots enlarge the current session's reserve. Of an earlier session's, only those count
    /// that it has yet to release.
    pub fn vacancies(&self) -> u64 {
        if self.is_current() {
            self.vacated
        } else {
            self.vacated.min(self.held().saturating_sub(self.busy()))
        }
    }

    /// Whether its rows show no free slot, though no task waits here.
    pub fn seems_full(&self) -> bool {
        self.busy() + self.vacated >= self.held() && self.waiting().next().is_none()
    }

    /// The memory and resources that a task of this session does or could yet hold.
    pub fn held_amounts(&self) -> Amounts {
        let lent = if self.is_given_up() { Amounts::NONE } else { self.lent_amounts.clone() };
        lent.minus(&self.released_amounts).at_least(&self.busy_amounts)
    }

    /// Whether the worker has taken back what it lent, without the partition's word.
    fn is_given_up(&self) -> bool {
        self.written_off || (self.fenced && self.running.is_empty())
    }

    pub fn lend_amounts(&mut self, more: &Amounts, now: Instant) {
        self.lent_amounts = more.clone().plus(&self.lent_amounts);
        self.has_news(now);
    }

    pub fn taken_gpus(&self) -> impl Iterator<Item = Gpus> {
        self.running.values().map(|started| started.gpus)
    }

    /// Whether it has slots that no task uses, or would be lent the next that come free.
    fn takes_free_slots(&self) -> bool {
        self.is_current() || self.held() > self.busy()
    }

    /// Whether it takes free slots to a partition that has long answered nothing.
    pub fn wastes_slots(&self, now: Instant) -> bool {
        now >= self.renewed_at + SILENCE && self.takes_free_slots()
    }

    pub fn may_be_written_off(&self) -> bool {
        self.is_on_hold() && self.takes_free_slots()
    }

    /// It keeps only the slots that its tasks occupy. Its incarnation must have ended.
    pub fn write_off(&mut self) {
        self.written_off = true;
        self.return_unheard();
    }

    /// It falls silent once it is unrenewed and has no task left, so that its leases expire. Its incarnation must have ended.
    pub fn forsake(&mut self) {
        self.forsaken = true;
    }

    pub fn is_over(&self, now: Instant) -> bool {
        let drained = self.drained && self.released >= self.lent && self.running.is_empty();
        // Whether the partition knows that the worker has left: it has sent the worker on, or has answered every
        // exchange.
        let told = self.sent_on || (self.in_flight.is_none() && !self.urgent);
        let is_futile = self.forsaken && self.running.is_empty() && (self.fenced || self.is_on_hold());
        (drained && told) || is_futile || (self.fenced && now >= self.deadline())
    }

    /// When the session is next held, fenced or given up, unless it is renewed.
    pub fn deadline(&self) -> Instant {
        let extra = if self.fenced || Bug::SkipFence.is_planted() { LAST_WORDS } else { Duration::ZERO };
        self.held_until.unwrap_or(self.renewed_at + SELF_FENCE + extra)
    }

    pub fn is_on_hold(&self) -> bool {
        self.held_until.is_some()
    }

    /// Holds the tasks still if their leases may have ended, and all of them can be. The wait counts
    /// from `now`, since this process may itself have been starved.
    pub fn hold_if_overdue(&mut self, now: Instant) {
        if self.must_fence(now)
            && !self.is_on_hold()
            && self.running.values().all(|started| started.task.can_be_held())
        {
            tracing::debug!(partition = %self.partition, "cannot renew leases; holding their tasks");
            self.return_all();
            self.running.values_mut().for_each(|started| started.task.hold());
            (self.held_until, self.urgent) = (Some(now + HOLD), true);
        }
    }

    pub fn must_fence(&self, now: Instant) -> bool {
        !self.fenced && (now >= self.deadline() || self.is_deaf(now))
    }

    /// Whether its assignments have long failed to come, or, if it has been written off, its exchange to get through.
    pub fn is_deaf(&self, now: Instant) -> bool {
        let stuck_since = (self.written_off && self.in_flight.is_some()).then_some(self.sent_at);
        self.deaf_since.or(stuck_since).is_some_and(|since| now >= since + DEAFNESS)
    }

    /// Stops every task, and starts none again.
    pub fn fence(&mut self) {
        self.leave();
        (self.fenced, self.held_until) = (true, None);
        let lease_ids: Vec<_> = self.running.keys().copied().collect();
        lease_ids.into_iter().for_each(|lease_id| self.abandon(lease_id));
        self.return_unheard();
    }

    pub fn leave(&mut self) {
        self.urgent |= !self.leaving;
        self.leaving = true;
        self.return_all();
    }

    pub fn hurry(&mut self) {
        self.urgent = true;
    }

    pub fn has_news(&mut self, now: Instant) {
        self.news_since = Some(self.news_since.map_or(now, |since| since.min(now)));
    }

    pub fn on_assignments(&mut self, assignments: Assignments, now: Instant) {
        let Assignments {
            from,
            upto,
            assignments,
            released,
            released_amounts,
            drained,
            move_to,
            mut cancelled,
            format,
            ..
        } = assignments;
        self.released = self.released.max(released);
        self.released_amounts = released_amounts.at_least(&self.released_amounts);
        self.drained |= drained;
        self.sent_on |= move_to.is_some();
        self.issued = self.issued.max(upto);
        if format.has::<14>() && mem::take(&mut self.lacks_machine) && self.is_current() {
            self.leave();
        }
        cancelled.sort_unstable();
        let heard = self.heard;
        if self.is_on_hold() {
            // Nothing may start, so the assignments are asked for again.
        } else if from > self.heard {
            self.urgent = true;
        } else {
            for assignment in assignments.into_iter().filter(|assignment| assignment.lease_id >= heard) {
                if self.fenced || cancelled.binary_search(&assignment.lease_id).is_ok() {
                    self.abandon(assignment.lease_id);
                } else if self.written_off && !assignment.needs.is_empty() {
                    // What it needs has been lent to a later incarnation.
                    self.give_back(assignment.lease_id);
                } else {
                    self.reserve.add(assignment, now);
                }
            }
            self.heard = heard.max(upto);
            // Assignments that were sent again may have been cut short.
            self.urgent |= heard < self.heard && self.heard < self.issued;
        }
        if self.fenced || self.written_off {
            self.return_unheard();
        }
        let deaf_since = self.deaf_since.filter(|_| heard == self.heard).unwrap_or(now);
        self.deaf_since = (self.heard < self.issued).then_some(deaf_since);
        for lease_id in cancelled {
            if self.running.contains_key(&lease_id) {
                self.abandon(lease_id);
            } else if self.reserve.remove(lease_id) {
                self.give_back(lease_id);
            }
        }
    }

    /// By priority, and then by age.
    pub fn waiting(&self) -> impl Iterator<Item = &Assignment> {
        self.reserve.iter()
    }

    pub fn running_widths(&self) -> impl Iterator<Item = u32> {
        self.running.values().filter(|started| started.since.is_some()).map(|started| started.slots)
    }

    pub fn awaiting_turns(&self, now: Instant) -> impl Iterator<Item = Queued> {
        let waiting = self.running.iter().filter(|(_, started)| started.task.awaits_turn());
        waiting.filter_map(move |(&lease_id, &Started { slots, priority, since, ref task, .. })| {
            let stays = task.stays_for_turn();
            Some(Queued { session: self.id, lease_id, slots, priority, stays, waited: now - since? })
        })
    }

    /// Starts the waiting task at this position.
    pub fn start(&mut self, position: usize, now: Instant, gpus: Gpus, start: impl FnOnce(Assignment) -> T) {
        if let Some(assignment @ Assignment { lease_id, slots, priority, .. }) = self.reserve.take(position) {
            self.busy += slots;
            let (needs, stake) = (assignment.needs.clone(), Stake::of(&assignment, now));
            if !needs.is_empty() {
                self.busy_amounts = mem::take(&mut self.busy_amounts).plus(&needs.amounts);
            }
            self.running.insert(
                lease_id,
                Started { task: start(assignment), slots, priority, needs, gpus, since: Some(now), stake },
            );
        }
    }

    /// When a waiting task may next have to be returned.
    pub fn next_return(&self) -> Option<Instant> {
        self.reserve.next_review()
    }

    pub fn return_overdue(&mut self, now: Instant) {
        self.reserve.take_overdue(now).into_iter().for_each(|lease_id| self.give_back(lease_id));
    }

    fn return_all(&mut self) {
        while let Some(assignment) = self.reserve.take(0) {
            self.give_back(assignment.lease_id);
        }
    }

    /// It has no use for these assignments, and to ask for them would put large frames ahead of its answers.
    fn return_unheard(&mut self) {
        (self.heard..self.issued).for_each(|lease_id| self.give_back(lease_id));
        (self.heard, self.deaf_since) = (self.heard.max(self.issued), None);
    }

    pub fn give_back(&mut self, lease_id: LeaseId) {
        self.stop(Piece::ending(lease_id, 0, Outcome::Returned));
    }

    /// Frees the slots of a task that goes on without them. Returns them, and for how long it held them.
    pub fn vacate(&mut self, lease_id: LeaseId, now: Instant) -> Option<(u32, Duration)> {
        let Started { task, slots, since, stake, .. } = self.running.get_mut(&lease_id)?;
        let held = now - since.take()?;
        task.vacate();
        stake.review(task, true, now);
        self.busy -= *slots;
        self.vacated += u64::from(*slots);
        Some((*slots, held))
    }

    /// Drops a lease's task, if it has one. Returns its slots, and since when it has held them, if it still did.
    fn end(&mut self, lease_id: LeaseId) -> Option<(u32, Option<Instant>)> {
        let Started { slots, needs, since, .. } = self.running.remove(&lease_id)?;
        match since {
            Some(_) => self.busy -= slots,
            None => self.vacated -= u64::from(slots),
        }
        if !needs.is_empty() {
            self.busy_amounts = mem::take(&mut self.busy_amounts).minus(&needs.amounts);
        }
        Some((slots, since))
    }

    pub fn review_stakes(&mut self, now: Instant) -> impl Iterator<Item = Stake> {
        self.running.values_mut().for_each(|it| it.stake.review(&it.task, false, now));
        self.running.values().map(|it| it.stake)
    }

    /// Goes by the latest review. Returns the tasks that it has abandoned.
    pub fn abandon_small_stakes(&mut self, now: Instant) -> Vec<TaskKey> {
        let small = self.running.iter().filter(|(_, started)| started.stake.is_small(now));
        let small = Vec::from_iter(small.map(|(&lease_id, started)| (lease_id, started.stake.task)));
        small.iter().for_each(|&(lease_id, _)| self.abandon(lease_id));
        small.into_iter().map(|(_, (job, task))| (self.partition, job, task)).collect()
    }

    fn abandon(&mut self, lease_id: LeaseId) {
        self.stop(Piece::ending(lease_id, 0, Outcome::Abandoned));
    }

    /// Stops a lease's task, if it has one. `ending` is sent only when nothing is left of the task.
    fn stop(&mut self, ending: Piece) {
        let lease_id = ending.report.lease_id;
        let ending = match self.running.get_mut(&lease_id) {
            Some(started) => started.task.stop(ending),
            None => Some(ending),
        };
        if let Some(ending) = ending {
            self.end(lease_id);
            self.unsent.push_back(ending);
            self.urgent = true;
        }
    }

    /// If this frees a task's slots, it returns them and for how long it held them.
    pub fn report(&mut self, piece: Piece, now: Instant) -> Option<(u32, Duration)> {
        let (lease_id, is_last) = (piece.report.lease_id, piece.report.outcome.is_some());
        let ended = is_last.then(|| self.end(lease_id)).flatten();
        // A task that was stopped has already been reported as abandoned, so a late report from it is dropped.
        if ended.is_some() || self.running.contains_key(&lease_id) {
            self.unsent.push_back(piece);
            self.urgent |= !is_last;
            self.has_news(now);
        }
        ended.and_then(|(slots, since)| Some((slots, now - since?)))
    }

    /// When the next exchange should go, if news may wait for `linger`.
    pub fn due(&self, linger: Linger) -> Option<Instant> {
        let news =
            if self.urgent { Some(self.sent_at) } else { self.news_since.map(|since| linger.end(since)) };
        let heartbeat = self.sent_at + HEARTBEAT;
        match self.in_flight {
            None => Some(news.map_or(heartbeat, |news| news.min(heartbeat))),
            // A heartbeat may wait at the leader until the next tick. It says nothing, so news replaces it.
            Some(InFlight::Heartbeat) => news,
            Some(InFlight::News | InFlight::Report { .. }) => None,
        }
    }

    /// The next exchange, which lends `more` slots and asks for a `reserve` of that size.
    pub fn dispatch(
        &mut self,
        more: u64,
        reserve: u32,
        goes_on: bool,
        may_gather: bool,
        now: Instant,
    ) -> Dispatch {
        let can_wait = match self.news_since {
            None if !self.urgent => Wait::ForTick,
            _ if may_gather => Wait::ToGather,
            _ => Wait::No,
        };
        let count = batch_len(self.unsent.iter().map(|piece| piece.size));
        let packed = piece::pack(self.unsent.drain(..count).collect());
        self.lent += more;
        (self.sent_at, self.said_leaving) = (now, self.leaving);
        self.in_flight = Some(match packed.reports[..] {
            _ if can_wait == Wait::ForTick => InFlight::Heartbeat,
            [Report { lease_id, part, .. }] => InFlight::Report { lease_id, part },
            _ => InFlight::News,
        });
        (self.urgent, self.news_since) = (!self.unsent.is_empty(), None);
        let exchange = Exchange {
            session: self.id,
            opening: self.opening.clone(),
            lent: self.lent,
            reserve,
            leaving: self.leaving,
            goes_on,
            resend_from: (self.heard < self.issued).then_some(self.heard),
            renewals: self.renewals,
            reports: packed.reports,
            lent_amounts: self.lent_amounts.clone(),
            widest_elsewhere: 0,
        };
        Dispatch {
            partition: self.partition,
            exchange,
            proof: self.proof.clone(),
            blob: packed.blob,
            can_wait,
            receipts: packed.receipts,
        }
    }

    /// A heartbeat that says nothing new, so it may arrive in any order with the session's exchanges. It asks for no
    /// reserve, since the partition has more to do than it can.
    pub fn renewal(&self) -> Option<Dispatch> {
        let exchange = Exchange {
            session: self.id,
            opening: None,
            lent: self.lent,
            reserve: 0,
            leaving: false,
            goes_on: false,
            resend_from: None,
            renewals: self.renewals,
            reports: Vec::new(),
            lent_amounts: self.lent_amounts.clone(),
            widest_elsewhere: 0,
        };
        (self.opening.is_none() && !self.fenced).then(|| Dispatch {
            partition: self.partition,
            exchange,
            proof: self.proof.clone(),
            blob: Bytes::new(),
            can_wait: Wait::ForTick,
            receipts: Vec::new(),
        })
    }

    /// The exchange in flight was too large to be logged. Its task fails, and the others go on.
    pub fn too_large(&mut self, error: String) {
        let Some(InFlight::Report { lease_id, part }) = self.in_flight else { return };
        self.unsent.retain(|piece| piece.report.lease_id != lease_id);
        self.stop(Piece::ending(lease_id, part, Outcome::Failed { error, blame: Blame::Task }));
        (self.in_flight, self.urgent) = (None, true);
    }

    /// Returns how long the exchange took, unless it was one that may wait.
    pub fn answered(&mut self, renewals: u64, now: Instant) -> Option<Duration> {
        let took = (!matches!(self.in_flight, Some(InFlight::Heartbeat))).then(|| now - self.sent_at);
        (self.opening, self.in_flight, self.renewals) = (None, None, renewals);
        self.renewed(self.sent_at, now);
        took
    }

    /// An exchange or a renewal that was sent at this time has been answered.
    pub fn renewed(&mut self, sent_at: Instant, now: Instant) {
        if !self.fenced {
            self.renewed_at = self.renewed_at.max(sent_at);
        }
        if self.is_on_hold() {
            // The answer shows that the leases were live when the exchange was sent. If the answer was slow they
            // may have ended since, and the tasks stay on hold.
            self.held_until = (now >= self.renewed_at + SELF_FENCE).then_some(now + HOLD);
            self.urgent |= self.is_on_hold() || self.heard < self.issued;
            if !self.is_on_hold() {
                tracing::debug!(partition = %self.partition, "renewed leases in the end");
                self.running.values_mut().for_each(|started| started.task.resume());
            }
        }
    }
}
