//! Keeping the [queues](crate::tables::Queues) up to date, for each dispatch and after it.

use crate::context::Context;
use crate::tables::{PANE, Part, QueueKey, Scheduler};
use std::collections::BTreeSet;
use tablestack_protocol::{JobId, Time};

/// So many of a job's queues are held against the workers at one listing.
const KINDS_SORTED_OUT: usize = 1024;

impl Scheduler {
    /// Lists anew the jobs that have changed, or whose surroundings have, and returns them.
    pub(crate) fn list_changed_jobs(&mut self, cx: &Context) -> BTreeSet<JobId> {
        let congested = cx.txn.streams.congested();
        let exposed: Vec<_> = match congested == self.queues.congested {
            true => self.queues.watched().collect(),
            false => self.queues.jobs().collect(),
        };
        self.queues.congested = congested;
        let mut changed = self.queues.take_changed();
        changed.iter().for_each(|&job| _ = self.hold_back_growth(cx, job));
        changed.extend(exposed.into_iter().filter(|&job| self.hold_back_growth(cx, job)));
        for &job in &changed {
            self.sort_out_kinds(cx.txn.ticks(), job);
            self.renew_descent(cx.txn.now(), job);
            self.list_job(job);
        }
        changed
    }

    /// Gives other queues a look, in each job that has too many [kinds](crate::tables::Part::heads) of them. A queue that
    /// leaves the window loses its claim.
    pub(crate) fn move_windows(&mut self) {
        for job in Vec::from_iter(self.queues.watched()) {
            let is_windowed = |part: &Part| part.kinds.exceed_window();
            let Some(part) = self.parts.get_mut(&job).filter(|it| it.open().is_some_and(is_windowed)) else {
                continue;
            };
            part.kinds.move_window();
            let seen = BTreeSet::from_iter(part.heads().map(|head| head.footprint()));
            let unseen = self.claims.places_of(job).filter(|place| !seen.contains(&place.footprint()));
            Vec::from_iter(unseen).into_iter().for_each(|place| self.claims.end(job, place));
            self.queues.note_change(job);
        }
    }

    /// Fills the window's pane of candidates with queues that a worker here is equipped for.
    fn sort_out_kinds(&mut self, ticks: u64, job: JobId) -> Option<()> {
        let kinds = &self.parts.get(&job)?.open().filter(|part| part.kinds.exceed_window())?.kinds;
        self.available_sessions(ticks).next()?;
        let is_suited = |head: QueueKey| {
            let needs = self.needs_at(job, head);
            let mut sessions = self.available_sessions(ticks);
            sessions.any(|(id, session)| session.capacity >= head.slots && self.is_equipped(*id, &needs))
        };
        let returning = kinds.window().filter(|&head| !kinds.is_candidate(head) && is_suited(head));
        let (mut verdicts, mut suited) = (Vec::from_iter(returning.map(|head| (head, true))), 0);
        for head in kinds.candidates_from(None).take(KINDS_SORTED_OUT) {
            match is_suited(head) {
                true if suited + 1 == PANE => break,
                true => suited += 1,
                false => verdicts.push((head, false)),
            }
        }
        for (head, is_candidate) in verdicts {
            self.parts.get_mut(&job)?.kinds.set_candidate(head, is_candidate);
        }
        Some(())
    }

    fn renew_descent(&mut self, now: Time, job: JobId) {
        if let Some(part) = self.parts.get_mut(&job)
            && let Some(descent) = part.open().and_then(|part| part.next_descent(now))
        {
            part.descent = descent;
        }
    }

    /// Decides whether a growing job's tasks may start, and returns whether that has changed. They do not name their
    /// receivers, so the job starts nothing while any of its partitions is congested, or while the last jammed mailbox
    /// that it sent to stays jammed.
    fn hold_back_growth(&mut self, cx: &Context, job: JobId) -> bool {
        let Some(part) = self.parts.get_mut(&job).filter(|part| part.open().is_some()) else { return false };
        let is_jammed = part.growth.jammed.as_ref().is_some_and(|mailbox| cx.mail.is_jammed(cx.txn, mailbox));
        let held_back = is_jammed || self.queues.congested.iter().any(|it| part.growth.homes.contains(it));
        let has_changed = held_back != part.growth.held_back;
        // A write would copy a part that a snapshot shares.
        if has_changed {
            part.growth.held_back = held_back;
        }
        has_changed
    }
}
