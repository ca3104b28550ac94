//! Whether a program could have obeyed a SIGTERM. Linux forgets that with the process, so the keeper looks while it runs.

use super::alarms::SNOOZE;
use super::tree;
use std::time::{Duration, Instant};

/// A program is first inspected at this age, and again whenever it is a quarter older.
const FIRST_INSPECTION: Duration = Duration::from_millis(20);

pub struct Handlers {
    began: Instant,
    /// Whether to look often, and until the end.
    is_close: bool,
    pub were_seen: bool,
    absent_since: Option<Instant>,
    pub next_inspection: Option<Instant>,
}

impl Handlers {
    pub fn watch(is_close: bool) -> Handlers {
        let began = Instant::now();
        let next_inspection = Some(began + FIRST_INSPECTION);
        Handlers { began, is_close, were_seen: false, absent_since: None, next_inspection }
    }

    pub fn inspect_if_due(&mut self) {
        let now = Instant::now();
        if self.next_inspection.is_none_or(|due| now < due) {
            return;
        }
        let (are_seen, pause) = (tree::handles_sigterm(), (now - self.began) / 4);
        self.were_seen |= are_seen;
        if self.is_close {
            self.absent_since = self.absent_since.or(Some(Instant::now())).filter(|_| !are_seen);
            self.next_inspection = Some(now + pause.min(SNOOZE));
        } else {
            self.next_inspection = (!are_seen).then(|| now + pause);
        }
    }

    pub fn absence(&self) -> Duration {
        self.absent_since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}
