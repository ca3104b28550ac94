//! The exchanges that a worker has in flight.
//!
//! A session has one at a time, and at an overloaded partition that one can wait for seconds. So an exchange that is
//! overdue is joined by *renewals*, which are heartbeats that say nothing else, and so pass the leader's queue.

use futures::FutureExt;
use futures::future::BoxFuture;
use std::task::{Context, Poll};
use std::time::Duration;
use tablestack_client::Error;
use tablestack_protocol::SessionId;
use tablestack_protocol::limits::SELF_FENCE;
use tokio::time::Instant;

/// The time from an exchange to its first renewal, and to each next.
const RENEW_EVERY: Duration = Duration::from_secs(1);
/// A renewal is given up when its answer would no longer carry the leases as far as the next renewal's.
pub const RENEWAL_PATIENCE: Duration = SELF_FENCE.saturating_sub(RENEW_EVERY);

#[derive(Default)]
pub struct Exchanges {
    in_flight: Vec<InFlight>,
    /// Each has the time at which it was sent, and tells whether it was answered.
    renewals: Vec<(SessionId, Instant, BoxFuture<'static, bool>)>,
}

struct InFlight {
    session: SessionId,
    renew_at: Instant,
    answer: BoxFuture<'static, Result<u64, Error>>,
}

impl Exchanges {
    /// Replaces the session's exchange in flight, if it has one.
    pub fn add(&mut self, session: SessionId, now: Instant, answer: BoxFuture<'static, Result<u64, Error>>) {
        self.in_flight.retain(|other| other.session != session);
        self.in_flight.push(InFlight { session, renew_at: now + RENEW_EVERY, answer });
    }

    pub fn add_renewal(&mut self, session: SessionId, now: Instant, answer: BoxFuture<'static, bool>) {
        self.renewals.push((session, now, answer));
    }

    pub fn retain(&mut self, is_open: impl Fn(SessionId) -> bool) {
        self.in_flight.retain(|exchange| is_open(exchange.session));
        self.renewals.retain(|&(session, ..)| is_open(session));
    }

    pub fn next_renewal(&self) -> Option<Instant> {
        self.in_flight.iter().map(|exchange| exchange.renew_at).min()
    }

    /// A session that is due a renewal. Its next is then due later.
    pub fn take_overdue(&mut self, now: Instant) -> Option<SessionId> {
        let overdue = self.in_flight.iter_mut().find(|exchange| exchange.renew_at <= now)?;
        overdue.renew_at = now + RENEW_EVERY;
        Some(overdue.session)
    }

    pub fn poll_answer(&mut self, context: &mut Context<'_>) -> Option<(SessionId, Result<u64, Error>)> {
        for position in 0..self.in_flight.len() {
            if let Poll::Ready(answer) = self.in_flight[position].answer.poll_unpin(context) {
                return Some((self.in_flight.remove(position).session, answer));
            }
        }
        None
    }

    /// A session whose renewal has been answered, and when that was sent.
    pub fn poll_renewal(&mut self, context: &mut Context<'_>) -> Option<(SessionId, Instant)> {
        let mut renewed = None;
        self.renewals.retain_mut(|(session, sent_at, answer)| {
            if renewed.is_some() {
                return true;
            }
            let Poll::Ready(is_answered) = answer.poll_unpin(context) else { return true };
            renewed = is_answered.then_some((*session, *sent_at));
            false
        });
        renewed
    }
}
