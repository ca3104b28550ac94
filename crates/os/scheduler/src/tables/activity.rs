//! How much was done here in each of the last seconds, and in all.
//!
//! This adds no work for each task. The jobs' parts keep counts anyway, and once a second their counts are summed. A
//! second in which nothing was done or running leaves no row.

use super::part::Part;
use serde::{Deserialize, Serialize};
use tablestack_protocol::Time;
use tablestack_protocol::jobs::Progress;
use tablestack_tables::{Row, Shared, Tables, Tree};

const SECOND: u64 = 1_000_000;
const KEPT: usize = 1000;

/// The totals from which `activity` is worked out.
#[derive(Clone, Default, Tables)]
#[variables(name = "activity_totals")]
pub struct Activity {
    /// What was done in each recent second that was not idle.
    #[table(name = "activity", key(began))]
    pub seconds: Tree<Time, Second>,
    /// When the current second began.
    began: Time,
    /// The totals up to then.
    before: Second,
    /// The progress of the parts that have been freed. It is kept so that no total ever falls.
    pub(crate) retired: Progress,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct Second {
    /// The tasks that were done in it.
    pub done: u64,
    /// The messages that tasks sent in it.
    pub messages: u64,
    /// The slots that were busy at the end of the second.
    pub busy_slots: u64,
}

impl Activity {
    /// Closes the current second, if `now` lies in a later one. Each entry does this before it changes anything, so all
    /// partitions count their busy slots at one instant, and a slot that moves between them is counted once.
    pub(crate) fn note<'a>(&mut self, now: Time, parts: impl Iterator<Item = &'a Shared<Part>>) {
        let now = Time(now.0 / SECOND * SECOND);
        if now == self.began {
            return;
        }
        let mut totals = Second { done: self.retired.done, messages: self.retired.messages, busy_slots: 0 };
        for part in parts {
            totals.done += part.summary().done;
            totals.messages += part.summary().messages;
            totals.busy_slots += part.open().map_or(0, |part| part.busy_slots);
        }
        let second = Second {
            done: totals.done.saturating_sub(self.before.done),
            messages: totals.messages.saturating_sub(self.before.messages),
            ..totals
        };
        if second != Second::default() {
            self.seconds.insert(self.began, second);
        }
        self.before = totals;
        self.began = now;
        if let Some(&(oldest, _)) = self.seconds.first().filter(|_| self.seconds.len() > KEPT) {
            self.seconds.remove(&oldest);
        }
    }
}
