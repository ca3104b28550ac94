//! Which of a worker's waiting tasks starts next, of all its sessions.

use super::session::Session;
use super::{Ledger, Task};
use crate::outfit::Gpus;
use std::cmp::Reverse;
use tablestack_protocol::PartitionId;
use tablestack_protocol::exchange::{Assignment, SessionProof};
use tablestack_protocol::gaps;
use tablestack_protocol::planted::Bug;
use tablestack_protocol::resources::GPU;
use tokio::time::Instant;

/// A waiting task, with its session's position and its own in that session's reserve.
#[derive(Clone, Copy)]
struct Waiting<'a> {
    session: usize,
    position: usize,
    task: &'a Assignment,
}

impl gaps::Waiting for Waiting<'_> {
    fn slots(self) -> u32 {
        self.task.slots
    }

    fn priority(self) -> i8 {
        self.task.priority
    }
}

impl<T: Task> Ledger<T> {
    /// Starts waiting tasks for as long as one may.
    ///
    /// A task may take a slot that is still lent to a session that drains. So no slot idles while the worker moves. Its
    /// own session is lent that slot later. The current session releases nothing, so its slots are for its own tasks.
    pub fn start_waiting(
        &mut self,
        now: Instant,
        mut start: impl FnMut(PartitionId, SessionProof, Assignment, Gpus) -> T,
    ) {
        while let Some(Waiting { session, position, task }) = self.next_to_start() {
            let taken = self.sessions.iter().flat_map(Session::taken_gpus);
            let gpus = Gpus::first_free(task.needs.amounts.count(GPU), taken);
            let (job, number) = (task.job, task.task);
            let session = &mut self.sessions[session];
            self.rest.note_start((session.partition, job, number), now);
            let (partition, proof) =
                (session.partition, SessionProof { session: session.id, key: session.key });
            session.start(position, now, gpus, |assignment| start(partition, proof, assignment, gpus));
        }
    }

    fn next_to_start(&self) -> Option<Waiting<'_>> {
        let slots = u64::from(self.identity.slots);
        let (current, earlier) = match self.sessions.split_last() {
            Some((last, earlier)) if last.is_current() => (last.held(), earlier),
            _ => (0, &self.sessions[..]),
        };
        let for_earlier = slots.saturating_sub(current);
        let could_ever_fit =
            |it: &Waiting| it.session == earlier.len() || u64::from(it.task.slots) <= for_earlier;
        let heads = (0..self.sessions.len()).filter_map(|session| self.waiting_in(session).next());
        let first = heads.filter(could_ever_fit).min_by_key(|it| Reverse(it.task.priority))?;

        let free = slots.saturating_sub(self.sessions.iter().map(Session::busy).sum());
        let free_for_earlier = for_earlier.saturating_sub(earlier.iter().map(Session::busy).sum()).min(free);
        let fits = |it: Waiting| {
            let free = if it.session < earlier.len() { free_for_earlier } else { free };
            u64::from(it.task.slots) <= free && self.has_amounts_for(it.task)
                || Bug::StartWithoutSlots.is_planted()
        };
        let all = (0..self.sessions.len()).flat_map(|session| self.waiting_in(session));
        let running = self.sessions.iter().flat_map(Session::running_widths);
        let may_fill = |it: Waiting| it.task.needs.is_empty();
        gaps::next_to_start(first, all, (self.identity.slots, free as u32), running, fits, may_fill)
    }

    fn waiting_in(&self, session: usize) -> impl Iterator<Item = Waiting<'_>> {
        self.sessions[session].waiting().enumerate().map(move |(position, task)| Waiting {
            session,
            position,
            task,
        })
    }

    fn has_amounts_for(&self, task: &Assignment) -> bool {
        let needed =
            || self.sessions.iter().fold(task.needs.amounts.clone(), |sum, it| sum.plus(&it.busy_amounts));
        task.needs.is_empty() || self.identity.equipment.amounts.covers(&needed())
    }
}
