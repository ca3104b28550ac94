//! The worker's side of one grant: what it has lent, heard and started, and what it has yet to say.

use super::Task;
use crate::piece::{self, Piece, Receipt};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;
use tablestack_client::content::batch_len;
use tablestack_protocol::exchange::{Assignment, Exchange, Opening, Orders, Outcome, WorkerKey};
use tablestack_protocol::limits::{HEARTBEAT, SELF_FENCE};
use tablestack_protocol::planted::Bug;
use tablestack_protocol::procedures::Class;
use tablestack_protocol::{GrantId, PartitionId, Ticket};
use tokio::time::Instant;

/// How long a grant holds its tasks still for a partition that answers nothing. Its slots idle meanwhile.
pub const HOLD: Duration = Duration::from_secs(10);
/// How long a fenced grant goes on trying to deliver its reports. A partition that was down has counted
/// no ticks meanwhile, so it may still take them, and the work is then not done twice.
const LAST_WORDS: Duration = Duration::from_secs(20);

pub struct Grant<T> {
    pub id: GrantId,
    key: WorkerKey,
    pub partition: PartitionId,
    opening: Option<Opening>,
    lent: u64,
    released: u64,
    /// The latest answer, which shows the partition what history this grant belongs to.
    renewals: u64,
    /// Every ticket below this has been heard.
    heard: Ticket,
    /// Every ticket below this is known to have been issued.
    issued: Ticket,
    running: BTreeMap<Ticket, T>,
    unsent: VecDeque<Piece>,

    sent_on: bool,
    leaving: bool,
    /// While its tasks are held still: when to give up on them.
    held_until: Option<Instant>,
    fenced: bool,

    /// When the latest exchange was sent.
    sent_at: Instant,
    /// When the latest exchange that has been answered was sent.
    renewed_at: Instant,
    in_flight: Option<Class>,
    /// Since when there have been reports to send, or slots to lend.
    news_since: Option<Instant>,
    urgent: bool,
}

/// An exchange, ready to go. It replaces any that its grant has in flight.
pub struct Dispatch {
    pub partition: PartitionId,
    pub exchange: Exchange,
    pub key: WorkerKey,
    pub attachment: Bytes,
    pub class: Class,
    pub receipts: Vec<Receipt>,
}

impl<T: Task> Grant<T> {
    pub fn new(
        id: GrantId,
        key: WorkerKey,
        partition: PartitionId,
        opening: Opening,
        now: Instant,
    ) -> Grant<T> {
        Grant {
            id,
            key,
            partition,
            opening: Some(opening),
            lent: 0,
            released: 0,
            renewals: 0,
            heard: 0,
            issued: 0,
            running: BTreeMap::new(),
            unsent: VecDeque::new(),
            sent_on: false,
            leaving: false,
            held_until: None,
            fenced: false,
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

    pub fn running(&self) -> usize {
        self.running.len()
    }

    /// The slots that a task of this grant does or could yet occupy.
    pub fn held(&self) -> u64 {
        if self.fenced { 0 } else { self.lent.saturating_sub(self.released) }
    }

    pub fn is_over(&self, now: Instant) -> bool {
        let drained = !self.is_current() && self.released >= self.lent && self.running.is_empty();
        // Only orders show that the partition knows, and a grant that was lent nothing needs none.
        let told = self.sent_on || (self.in_flight.is_none() && !self.urgent);
        (drained && told) || (self.fenced && now >= self.deadline())
    }

    /// When the grant is next held, fenced or given up, unless it is renewed.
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
        if self.must_fence(now) && !self.is_on_hold() && self.running.values().all(T::can_be_held) {
            tracing::debug!(partition = %self.partition, "cannot renew leases; holding their tasks");
            self.running.values_mut().for_each(T::hold);
            (self.held_until, self.urgent) = (Some(now + HOLD), true);
        }
    }

    pub fn must_fence(&self, now: Instant) -> bool {
        !self.fenced && now >= self.deadline()
    }

    /// Stops every task, and starts none again.
    pub fn fence(&mut self) {
        self.leave();
        (self.fenced, self.held_until) = (true, None);
        mem::take(&mut self.running).into_keys().for_each(|ticket| self.abandon(ticket));
    }

    pub fn leave(&mut self) {
        self.urgent |= !self.leaving;
        self.leaving = true;
    }

    pub fn hurry(&mut self) {
        self.urgent = true;
    }

    pub fn has_news(&mut self, now: Instant) {
        self.news_since.get_or_insert(now);
    }

    pub fn hear(&mut self, orders: Orders, mut start: impl FnMut(Assignment) -> T) {
        let Orders { from, upto, assignments, released, move_to, mut cancelled, .. } = orders;
        self.released = self.released.max(released);
        self.sent_on |= move_to.is_some();
        self.issued = self.issued.max(upto);
        cancelled.sort_unstable();
        if self.is_on_hold() {
            // Nothing may start, so the assignments are asked for again.
        } else if from > self.heard {
            self.urgent = true;
        } else {
            let heard = self.heard;
            for assignment in assignments.into_iter().filter(|assignment| assignment.ticket >= heard) {
                if self.fenced || cancelled.binary_search(&assignment.ticket).is_ok() {
                    self.abandon(assignment.ticket);
                } else {
                    self.running.insert(assignment.ticket, start(assignment));
                }
            }
            self.heard = heard.max(upto);
            // Orders that were sent again may have been cut short.
            self.urgent |= heard < self.heard && self.heard < self.issued;
        }
        for ticket in cancelled {
            if self.running.remove(&ticket).is_some() {
                self.abandon(ticket);
            }
        }
    }

    fn abandon(&mut self, ticket: Ticket) {
        self.unsent.push_back(Piece::ending(ticket, 0, Outcome::Abandoned));
        self.urgent = true;
    }

    pub fn report(&mut self, piece: Piece, now: Instant) {
        let (ticket, is_last) = (piece.report.ticket, piece.report.outcome.is_some());
        let was_running =
            if is_last { self.running.remove(&ticket).is_some() } else { self.running.contains_key(&ticket) };
        // A task that was stopped has been reported abandoned, whatever it had just sent.
        if was_running {
            self.unsent.push_back(piece);
            self.urgent |= !is_last;
            self.has_news(now);
        }
    }

    /// When the next exchange should go, if news may wait for `linger`.
    pub fn due(&self, linger: Duration) -> Option<Instant> {
        let news = if self.urgent { Some(self.sent_at) } else { self.news_since.map(|since| since + linger) };
        let heartbeat = self.sent_at + HEARTBEAT;
        match self.in_flight {
            None => Some(news.map_or(heartbeat, |news| news.min(heartbeat))),
            // A heartbeat may wait at the leader until the next tick. It says nothing, so news replaces it.
            Some(Class::Heartbeat) => news,
            Some(_) => None,
        }
    }

    /// The next exchange, which lends `more` slots.
    pub fn dispatch(&mut self, more: u64, now: Instant) -> Dispatch {
        let class = if self.urgent || self.news_since.is_some() { Class::Vital } else { Class::Heartbeat };
        let count = batch_len(self.unsent.iter().map(|piece| piece.size));
        let packed = piece::pack(self.unsent.drain(..count).collect());
        self.lent += more;
        (self.sent_at, self.in_flight) = (now, Some(class));
        (self.urgent, self.news_since) = (!self.unsent.is_empty(), None);
        let exchange = Exchange {
            grant: self.id,
            opening: self.opening.clone(),
            lent: self.lent,
            leaving: self.leaving,
            resend_from: (self.heard < self.issued).then_some(self.heard),
            renewals: self.renewals,
            reports: packed.reports,
        };
        Dispatch {
            partition: self.partition,
            exchange,
            key: self.key,
            attachment: packed.attachment,
            class,
            receipts: packed.receipts,
        }
    }

    pub fn answered(&mut self, renewals: u64, now: Instant) {
        (self.opening, self.in_flight, self.renewals) = (None, None, renewals);
        if !self.fenced {
            self.renewed_at = self.sent_at;
        }
        if self.is_on_hold() {
            // The leases had not ended, but an answer that was slow does not show that they still have not.
            self.held_until = (now >= self.renewed_at + SELF_FENCE).then_some(now + HOLD);
            self.urgent |= self.is_on_hold() || self.heard < self.issued;
            if !self.is_on_hold() {
                tracing::debug!(partition = %self.partition, "renewed leases in the end");
                self.running.values_mut().for_each(T::resume);
            }
        }
    }
}
