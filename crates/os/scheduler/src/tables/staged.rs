//! The effects that running attempts have reported ahead of their outcomes.

use super::session::Finished;
use std::cmp::Reverse;
use std::mem;
use std::sync::Arc;
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::{LeaseId, SessionId};
use tablestack_tables::{Tables, Tree};

/// The memory that the effects of running attempts take.
#[derive(Clone, Default, Tables)]
#[variables(name = "staged_totals")]
pub struct Staged {
    /// The effects that running attempts have reported ahead of their outcomes.
    #[table(name = "staged_effects", key(.., lease_id, part), secret(effects))]
    parts: Tree<(SessionId, LeaseId, u32), Arc<Effects<Content>>>,
    /// The attempts that have staged effects, by their bytes in memory.
    #[table(name = "staging_attempts", key(bytes, .., lease_id))]
    largest_first: Tree<(Reverse<u64>, SessionId, LeaseId), ()>,
    /// The total memory of the attempts in `staging_attempts`.
    bytes: u64,
    /// The memory of the effects that have been committed since the stores became full. Light effects do not count.
    pub(crate) taken_while_full: u64,
}

fn append(all: &mut Effects<Content>, part: Effects<Content>) {
    all.files.extend(part.files);
    all.sends.extend(part.sends);
    all.log = part.log;
    all.outside.extend(part.outside);
    all.values.extend(part.values);
    if let Some(more) = part.yields {
        let yields = all.yields.get_or_insert_default();
        yields.additions.constants.extend(more.additions.constants);
        yields.additions.tasks.extend(more.additions.tasks);
        yields.value = more.value;
    }
}

impl Staged {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn parts(&self) -> usize {
        self.parts.len()
    }

    pub(crate) fn add(
        &mut self,
        session: SessionId,
        lease_id: LeaseId,
        finished: &mut Finished,
        part: Effects<Content>,
    ) {
        let before = finished.staged;
        let after = finished.staged.with(&part);
        self.largest_first.remove(&(Reverse(before.memory), session, lease_id));
        self.largest_first.insert((Reverse(after.memory), session, lease_id), ());
        self.bytes += after.memory - before.memory;
        finished.staged = after;
        self.parts.insert((session, lease_id, finished.parts), Arc::new(part));
        finished.parts += 1;
    }

    /// An attempt's parts before the one that has its outcome.
    pub(crate) fn of(
        &self,
        session: SessionId,
        lease_id: LeaseId,
        finished: &Finished,
    ) -> Vec<Arc<Effects<Content>>> {
        if finished.staged.memory == 0 {
            return Vec::new();
        }
        let parts = self.parts.iter_from(&(session, lease_id, 0));
        parts
            .take_while(|(key, _)| (key.0, key.1) == (session, lease_id))
            .map(|(_, part)| part.clone())
            .collect()
    }

    /// Removes the effects of all an attempt's reports, and joins them.
    pub(crate) fn take(
        &mut self,
        session: SessionId,
        lease_id: LeaseId,
        finished: &mut Finished,
    ) -> Effects<Content> {
        let last = mem::take(&mut finished.effects);
        let weight = mem::take(&mut finished.staged);
        if weight.memory == 0 {
            return last;
        }
        self.largest_first.remove(&(Reverse(weight.memory), session, lease_id));
        self.bytes -= weight.memory;
        let mut all = Effects::default();
        let is_its_own = |key: &(SessionId, LeaseId, u32)| (key.0, key.1) == (session, lease_id);
        self.parts.drain_from(&(session, lease_id, 0), is_its_own, |_, part| {
            append(&mut all, Arc::unwrap_or_clone(part))
        });
        append(&mut all, last);
        all
    }

    /// The attempt that must make way, if all but the largest take more than `room` together.
    pub(crate) fn in_the_way(&self, room: u64) -> Option<(SessionId, LeaseId)> {
        let mut attempts = self.largest_first.iter().map(|(key, ())| *key);
        let (Reverse(largest), ..) = attempts.next()?;
        let (_, session, lease_id) = attempts.next()?;
        (self.bytes - largest > room).then_some((session, lease_id))
    }
}
