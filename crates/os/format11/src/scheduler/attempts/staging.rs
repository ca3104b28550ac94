//! Effects that come in several reports, from the first report until the attempt's outcome.
//!
//! They wait in memory on every replica, so they are weighed as they come, against the room that
//! the entry's header gives. These rules bound them, whatever a worker sends:
//!
//! 1. An attempt that outgrows the room, and also what its stores assure each attempt, **fails**. The error names the
//!    limit.
//! 2. One that outgrows only the present room is **postponed**: it runs again later, at no cost to its task.
//! 3. All attempts but the largest share as much room again. If they outgrow that, the largest of them is postponed.
//!    This rule never stops the largest of all, so one attempt after another ends or breaks the first rule.
//!
//! In each case the attempt's effects are freed at once, and its worker is told to stop it.

use crate::engine::{OrBroken, System};
use crate::protocol::exchange::Effects;
use crate::protocol::limits::{EFFECT_WEIGHT, LIGHT_EFFECTS_BYTES, MAX_SECTION_BYTES, MAX_STAGED_BYTES};
use crate::protocol::{JobId, LeaseId, SessionId, TaskNumber, limits};
use crate::scheduler::context::Context;
use crate::scheduler::tables::{Finished, Lease, Scheduler, Stopped, Task, Weight};
use crate::wire::content::Content;

impl Scheduler {
    /// Keeps a part of a running attempt's effects, and then enforces the rules.
    pub(crate) fn stage(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        lease_id: LeaseId,
        part: Effects<Content>,
    ) {
        let lease = self.sessions.get_mut(&session).and_then(|session| session.lease_mut(lease_id));
        let Some(lease) = lease.or_broken("only a live lease stages effects") else {
            return cx.txn.free(part.contents());
        };
        let Lease { job, task, .. } = *lease;
        let finished = lease.finished.get_or_insert_default();
        self.staged.add(session, lease_id, finished, part);
        let weight = finished.staged;
        if let Err(stopped) = self.weigh(cx.txn, job, task, weight) {
            self.stop_attempt(cx, session, lease_id, stopped);
        }
        self.make_way(cx);
    }

    /// Enforces the third rule.
    fn make_way(&mut self, cx: &mut Context) -> Option<()> {
        let shared = cx.txn.header().room.map_or(u64::MAX, |room| room.now).min(MAX_STAGED_BYTES as u64);
        while let Some((session, lease_id)) = self.staged.in_the_way(shared) {
            self.stop_attempt(cx, session, lease_id, Stopped::Postponed)?;
        }
        Some(())
    }

    /// The limit on an attempt's effects, whatever room the stores have. It grows with the length of the task's line in
    /// the job file, or a valid job could be refused: every two bytes of a line can name a new directory.
    fn fixed_limit(&self, job: JobId, task: TaskNumber) -> usize {
        let section = self.task(job, task).and_then(|task| task.pending()?.spec.section);
        let line_bytes = section.map_or(0, |section| section.count as usize * MAX_SECTION_BYTES);
        MAX_STAGED_BYTES + line_bytes * (1 + EFFECT_WEIGHT / 2)
    }

    fn weigh(
        &self,
        system: &System,
        job: JobId,
        task: TaskNumber,
        Weight { memory, disk }: Weight,
    ) -> Result<(), Stopped> {
        limits::EFFECTS.with_max(self.fixed_limit(job, task)).check(memory as usize)?;
        let Some(room) = system.header().room else { return Ok(()) };
        limits::ROOM.with_max(room.now.max(room.assured) as usize).check(memory as usize)?;
        // The first time, others may have filled the disk. A task that was postponed before is held to a limit, or it
        // could fill the disk again and again.
        let history = self.task(job, task).and_then(Task::history);
        if system.header().held && room.disk_is_short && history.is_some_and(|history| history.postponed > 0)
        {
            limits::EFFECTS_ON_FULL_DISK.check(disk as usize)?;
        }
        let counted = if system.header().held { memory + disk } else { memory };
        if counted <= room.now { Ok(()) } else { Err(Stopped::Postponed) }
    }

    /// Whether an attempt that has ended may commit. Thousands may end on stores that are full, so until the stores
    /// have room again, all attempts but the lightest share the room of one attempt.
    pub(crate) fn take_room_to_commit(&mut self, system: &System, finished: &Finished) -> bool {
        let taken = &mut self.staged.taken_while_full;
        let Some(room) = system.header().room.filter(|_| system.header().held) else {
            *taken = 0;
            return true;
        };
        let memory = finished.staged.with(&finished.effects).memory;
        if memory <= LIGHT_EFFECTS_BYTES {
            return true;
        }
        let fits = *taken + memory <= room.now;
        *taken += if fits { memory } else { 0 };
        fits
    }
}
