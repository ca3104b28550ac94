//! How much was done here in each of the last seconds, and in all.
//!
//! No task pays for this. The jobs' parts count anyway, and once a second their counts are summed. A
//! second in which nothing was done or running leaves no row.

use super::Scheduler;
use crate::Kernel;
use serde::{Deserialize, Serialize};
use tablestack_protocol::Time;
use tablestack_protocol::jobs::Progress;
use tablestack_tables::Tree;

const SECOND: u64 = 1_000_000;
const KEPT: usize = 1000;

#[derive(Clone, Default, Serialize)]
pub struct Activity {
    /// By when each began.
    pub seconds: Tree<Time, Second>,
    /// When the current one began, and the sums until then.
    began: Time,
    before: Second,
    /// That of the parts that have been freed, so that no total ever falls.
    pub(super) retired: Progress,
}

tablestack_tables::persist!(Activity { values: began, before, retired; tables: seconds });

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Second {
    pub done: u64,
    pub messages: u64,
    /// At its end.
    pub busy_slots: u64,
}

impl Scheduler {
    /// The progress of all jobs that there have ever been.
    pub fn all_time(&self) -> Progress {
        let mut all = self.activity.retired.clone();
        self.parts.values().for_each(|part| all.add(&part.progress));
        all
    }
}

impl Kernel {
    pub(crate) fn note_activity(&mut self) {
        let now = Time(self.now().0 / SECOND * SECOND);
        let Scheduler { activity, parts, .. } = &mut self.scheduler;
        if now == activity.began {
            return;
        }
        let Progress { done, messages, .. } = activity.retired;
        let sums = parts.values().fold(Second { done, messages, busy_slots: 0 }, |sums, part| Second {
            done: sums.done + part.progress.done,
            messages: sums.messages + part.progress.messages,
            busy_slots: sums.busy_slots + part.busy_slots,
        });
        let before = std::mem::replace(&mut activity.before, sums);
        let second = Second {
            done: sums.done.saturating_sub(before.done),
            messages: sums.messages.saturating_sub(before.messages),
            ..sums
        };
        let began = std::mem::replace(&mut activity.began, now);
        if second != Second::default() {
            activity.seconds.insert(began, second);
        }
        if let Some(&(oldest, _)) = activity.seconds.first().filter(|_| activity.seconds.len() > KEPT) {
            activity.seconds.remove(&oldest);
        }
    }
}
