//! A worker whose machine is [slow](tablestack_protocol::rates) gives up its work.
//!
//! It abandons the attempts that are cheap to repeat, and *rests*: it lends no slots, and its partition counts on none.
//! Only work can show that the machine is well again. So it then begins with one slot, and [widens](super::crowding).
//!
//! An attempt that has worked for long stays, and gets the link to itself. It too is abandoned once it has been saving for
//! longer than it had worked. That is the rule of ski rental, which costs at most twice what hindsight would.
//!
//! A task that is still there after the rest has found no other machine, as if this one has the only GPU. The worker is then
//! *needed*, and heeds no verdict for a while. Only a task that it has given up can show that. So it does not rest while all
//! its attempts are worth their wait.

use super::{Ledger, Task};
use std::time::Duration;
use tablestack_protocol::exchange::Assignment;
use tablestack_protocol::tasks::Kind;
use tablestack_protocol::{JobId, PartitionId, TaskNumber, codec};
use tokio::time::Instant;

/// The rest doubles if the machine is found to be slow again within the longest.
pub const FIRST_REST: Duration = Duration::from_secs(15);
const LONGEST_REST: Duration = Duration::from_secs(120);
/// An attempt whose work began no longer ago is repeated, whatever it is doing.
pub const YOUNG: Duration = Duration::from_secs(10);
/// A later attempt stays, since there may be no other machine for it.
const ATTEMPTS_GIVEN_UP: u32 = 2;
const NEEDED_FOR: Duration = Duration::from_secs(300);

pub type TaskKey = (PartitionId, JobId, TaskNumber);

#[derive(Default)]
pub struct Rest {
    /// The latest one's end, and its length.
    latest: Option<(Instant, Duration)>,
    /// The tasks that it has given up for that one.
    given_up: Vec<TaskKey>,
    needed_until: Option<Instant>,
}

impl Rest {
    pub fn lasts(&self, now: Instant) -> bool {
        self.latest.is_some_and(|(end, _)| now < end)
    }

    pub fn note_start(&mut self, task: TaskKey, now: Instant) {
        if !self.lasts(now) && self.given_up.contains(&task) {
            *self = Rest { needed_until: Some(now + NEEDED_FOR), ..Rest::default() };
        }
    }
}

/// How much of an attempt's work would be lost with it.
#[derive(Clone, Copy)]
pub struct Stake {
    pub task: (JobId, TaskNumber),
    may_repeat: bool,
    began: Instant,
    /// For how long it works in all, once that is known. The rest of its time goes into moving bytes.
    work: Option<Duration>,
}

impl Stake {
    pub fn of(assignment: &Assignment, now: Instant) -> Stake {
        let may_repeat = !assignment.runs_once && assignment.attempt <= ATTEMPTS_GIVEN_UP;
        // A `sim` task's sleep comes right after its kind, and the rest can be long.
        let work = match codec::decode_versioned(assignment.work.bytes()) {
            Ok((Kind::Sim, sleep_ms)) => Some(Duration::from_millis(sleep_ms)),
            Ok((Kind::Collect, _)) => Some(Duration::ZERO),
            _ => None,
        };
        Stake { task: (assignment.job, assignment.task), may_repeat, began: now, work }
    }

    /// `has_vacated` tells that its work is over.
    pub fn review(&mut self, task: &impl Task, has_vacated: bool, now: Instant) {
        self.began = task.waited_until(now).unwrap_or(self.began);
        if has_vacated || task.is_saving() {
            self.work.get_or_insert(now - self.began);
        }
    }

    fn is_cheap(self, now: Instant) -> bool {
        let age = now - self.began;
        age <= YOUNG || self.work.is_some_and(|work| age / 2 >= work)
    }

    pub fn is_small(self, now: Instant) -> bool {
        self.may_repeat && self.is_cheap(now)
    }
}

impl<T: Task> Ledger<T> {
    /// A rest begins and ends with a new stay.
    pub(super) fn review_rest(&mut self, now: Instant) {
        if let Some(current) = self.sessions.last_mut().filter(|last| last.is_current() && !last.is_opening())
            && current.rests != self.rest.lasts(now)
        {
            current.leave();
        }
    }

    /// Returns when the rest ends.
    pub(super) fn begin_rest(&mut self, now: Instant) -> Instant {
        if !self.rest.lasts(now) {
            self.rest.given_up.clear();
        }
        let length = match self.rest.latest {
            Some((end, length)) if now < end => length,
            Some((end, length)) if now < end + LONGEST_REST => LONGEST_REST.min(2 * length),
            _ => FIRST_REST,
        };
        // The rest is not extended, since only new work can show that the machine is well again.
        let end = self.rest.latest.map(|(end, _)| end).filter(|&end| now < end).unwrap_or(now + length);
        self.rest.latest = Some((end, length));
        self.crowding.begin_with_one_slot(end);
        self.review_rest(now);
        end
    }

    pub fn on_slowness(&mut self, now: Instant) {
        if self.rest.needed_until.is_some_and(|until| now < until) {
            return;
        }
        let stakes = Vec::from_iter(self.sessions.iter_mut().flat_map(|it| it.review_stakes(now)));
        if !stakes.is_empty() && !stakes.iter().any(|stake| stake.is_cheap(now)) {
            return;
        }
        let end = self.begin_rest(now);
        let tasks = Vec::from_iter(self.sessions.iter_mut().flat_map(|it| it.abandon_small_stakes(now)));
        let abandoned = tasks.len();
        // It comes back to where those tasks are, and so learns whether another worker has taken them.
        self.destination = tasks.first().map_or(self.destination, |&(partition, ..)| partition);
        self.rest.given_up.extend(tasks);
        if abandoned > 0 {
            let (worker, rest_s) = (self.name(), (end - now).as_secs());
            tracing::warn!(%worker, abandoned, rest_s, "its machine is far slower than the others; gave tasks back");
        }
    }
}
