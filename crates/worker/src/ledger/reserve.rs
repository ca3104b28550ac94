//! The tasks of one session that wait at the worker for slots.

use std::collections::VecDeque;
use tablestack_protocol::LeaseId;
use tablestack_protocol::exchange::Assignment;
use tablestack_protocol::limits::RESERVE_PATIENCE;
use tablestack_protocol::planted::Bug;
use tokio::time::Instant;

#[derive(Default)]
pub struct Reserve {
    /// By priority, and then by age. Each has the time at which it is to be returned.
    waiting: VecDeque<(Assignment, Instant)>,
    /// None is to be returned before this. It is not moved when a task starts, which spares the worker's timer.
    next_review: Option<Instant>,
}

impl Reserve {
    pub fn add(&mut self, assignment: Assignment, now: Instant) {
        let rank = |task: &Assignment| (task.priority, task.is_capped);
        let place = self.waiting.partition_point(|(other, _)| rank(other) >= rank(&assignment));
        self.waiting.insert(place, (assignment, now + RESERVE_PATIENCE));
        self.next_review.get_or_insert(now + RESERVE_PATIENCE);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Assignment> {
        self.waiting.iter().map(|(assignment, _)| assignment)
    }

    pub fn take(&mut self, position: usize) -> Option<Assignment> {
        self.waiting.remove(position).map(|(assignment, _)| assignment)
    }

    /// Returns whether the task was waiting here.
    pub fn remove(&mut self, lease_id: LeaseId) -> bool {
        let position = self.waiting.iter().position(|(assignment, _)| assignment.lease_id == lease_id);
        position.and_then(|position| self.waiting.remove(position)).is_some()
    }

    pub fn next_review(&self) -> Option<Instant> {
        self.next_review.filter(|_| !self.waiting.is_empty() && !Bug::KeepReservations.is_planted())
    }

    /// Removes the tasks that have waited too long.
    pub fn take_overdue(&mut self, now: Instant) -> Vec<LeaseId> {
        let mut overdue = Vec::new();
        if self.next_review().is_some_and(|at| at <= now) {
            overdue
                .extend(self.waiting.iter().filter(|&&(_, due)| due <= now).map(|(task, _)| task.lease_id));
            self.waiting.retain(|&(_, due)| due > now);
            self.next_review = self.waiting.iter().map(|&(_, due)| due).min();
        }
        overdue
    }
}
