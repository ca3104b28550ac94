//! Keeping a row for each attempt that ends. A `sim` or `collect` task that succeeds gets none.

use crate::tables::{AttemptOutcome, AttemptRow, Part};
use tablestack_engine::System;
use tablestack_protocol::limits::{ATTEMPT_ERROR_BYTES, ATTEMPTS_KEPT};
use tablestack_protocol::resources::Usage;
use tablestack_protocol::{Name, TaskNumber};

impl Part {
    /// Records the end of an unfinished task's latest attempt, unless that has been recorded.
    pub(crate) fn record_attempt(
        &mut self,
        system: &System,
        number: TaskNumber,
        outcome: AttemptOutcome,
        error: Option<&str>,
    ) {
        let Some((task, _)) = self.unfinished(number) else { return };
        let attempt = task.attempts;
        let row = AttemptRow {
            worker: task.worker,
            outcome,
            error: error.map(|error| Name::new(&error[..error.floor_char_boundary(ATTEMPT_ERROR_BYTES)])),
            memory_mb: task.needs().amounts.memory_mb,
            usage: None,
            started_at: task.started_at().unwrap_or(task.leased_at),
            finished_at: system.now(),
        };
        // An attempt whose input is missing fails before it has a worker.
        let unleased = || AttemptRow { worker: Default::default(), started_at: system.now(), ..row.clone() };
        let row = if task.is_leased() { row } else { unleased() };
        self.attempts.get_or_insert_with(&(number, attempt), || row);
        if let Some(oldest) = attempt.checked_sub(ATTEMPTS_KEPT) {
            self.attempts.remove(&(number, oldest));
        }
    }

    /// Adds to the row of a task's latest attempt.
    pub(crate) fn record_usage(&mut self, number: TaskNumber, usage: Usage) {
        let attempt = self.tasks.get(number).map_or(0, |task| task.attempts);
        if let Some(row) = self.attempts.get_mut(&(number, attempt)) {
            row.usage = Some(usage);
        }
    }
}
