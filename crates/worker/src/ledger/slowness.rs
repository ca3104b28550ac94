//! A worker whose machine is [slow](tablestack_protocol::rates) gives up its work.
//!
//! It abandons the attempts that are cheap to repeat, and *rests*: it stays at no partition, so none counts on its slots.
//! Only work can show that the machine is well again. So it then begins with one slot, and [widens](super::crowding).
//!
//! An attempt that has worked for long stays, and gets the link to itself. It too is abandoned once it has been saving for
//! longer than it had worked. That is the rule of ski rental, which costs at most twice what hindsight would.

use super::session::Session;
use super::{Ledger, Task};
use std::time::Duration;
use tablestack_protocol::exchange::Assignment;
use tokio::time::Instant;

/// The rest doubles if the machine is found to be slow again within the longest.
pub const FIRST_REST: Duration = Duration::from_secs(15);
const LONGEST_REST: Duration = Duration::from_secs(120);
/// An attempt that began no longer ago is repeated, whatever it is doing.
pub const YOUNG: Duration = Duration::from_secs(5);
/// A later attempt stays, since there may be no other machine for it.
const ATTEMPTS_GIVEN_UP: u32 = 2;

/// The latest rest: its end, and its length.
#[derive(Default)]
pub struct Rest(Option<(Instant, Duration)>);

/// How much of an attempt's work would be lost with it.
#[derive(Clone, Copy)]
pub struct Stake {
    may_repeat: bool,
    began: Instant,
    saving_since: Option<Instant>,
}

impl Stake {
    pub fn of(assignment: &Assignment, now: Instant) -> Stake {
        let may_repeat = !assignment.runs_once && assignment.attempt <= ATTEMPTS_GIVEN_UP;
        Stake { may_repeat, began: now, saving_since: None }
    }

    pub fn note_saving(&mut self, now: Instant) {
        self.saving_since.get_or_insert(now);
    }

    pub fn is_small(self, now: Instant) -> bool {
        self.may_repeat
            && (now - self.began <= YOUNG || self.saving_since.is_some_and(|at| now - at >= at - self.began))
    }
}

impl<T: Task> Ledger<T> {
    pub fn on_slowness(&mut self, now: Instant) {
        let length = match self.rest.0 {
            Some((end, length)) if now < end => length,
            Some((end, length)) if now < end + LONGEST_REST => LONGEST_REST.min(2 * length),
            _ => FIRST_REST,
        };
        // The rest is not extended, or a long upload would keep the worker from an operator's drain.
        let end = self.rest.0.map(|(end, _)| end).filter(|&end| now < end).unwrap_or(now + length);
        self.rest = Rest(Some((end, length)));
        self.reopen_at = (!self.leaving).then_some(end);
        self.crowding.begin_with_one_slot(end);
        self.sessions.iter_mut().for_each(Session::leave);
        let abandoned: usize =
            self.sessions.iter_mut().map(|session| session.abandon_small_stakes(now)).sum();
        if abandoned > 0 {
            let (worker, rest_s) = (self.name(), (end - now).as_secs());
            tracing::warn!(%worker, abandoned, rest_s, "its machine is far slower than the others; gave tasks back");
        }
    }
}
