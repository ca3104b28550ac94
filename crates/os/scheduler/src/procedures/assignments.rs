//! What a worker is told. Assignments are made from the rows, on the leader only, so any leader can make
//! them again.

use crate::tables::{Lease, Part, Scheduler, Session};
use bytes::Bytes;
use std::mem;
use tablestack_engine::{Recall, System};
use tablestack_protocol::exchange::{Assignment, Assignments, Input, Particulars, StepInput};
use tablestack_protocol::limits::{ASSIGNMENTS_BYTES, CALL_BYTES};
use tablestack_protocol::mail::Body;
use tablestack_protocol::tasks::{Kind, Spec, TaskRefs};
use tablestack_protocol::{Format, LeaseId, SessionId, codec};

/// About what an assignment, a receiver or an input adds to a frame, apart from its bytes.
const ROW_BYTES: usize = 64;
/// The largest input that travels with its lease.
const INPUT_BYTES: u64 = 16 << 10;
/// The most bytes of inputs that travel in one push.
const PUSH_BYTES: u64 = 256 << 10;

impl Scheduler {
    /// The [`assignments`](Self::assignments) as they are pushed. Small inputs that were written a moment ago travel with
    /// their lease, which saves a round trip.
    pub(crate) fn encoded_assignments(
        &self,
        system: &System,
        id: SessionId,
        from: LeaseId,
        recall: Recall,
    ) -> Vec<Bytes> {
        let mut room = PUSH_BYTES;
        let encode = |mut group: Assignments| {
            group.has_separate_holders = system.has_separate_holders();
            for Assignment { job, rights, realm, undone, .. } in &mut group.assignments {
                *undone = self.undone_for(system, *job);
                *realm = rights.as_deref().and_then(|party| system.map().teams.realm_of(party)).map(Box::new);
            }
            let enclosed = enclose_inputs(&mut group, recall, &mut room);
            let listed: usize = group.assignments.iter().map(size_of_assignment).sum();
            let mut push = Vec::with_capacity(ROW_BYTES + listed + enclosed);
            codec::encode_whole_into(&group, &mut push);
            push.into()
        };
        self.assignments(id, from).into_iter().map(encode).collect()
    }

    /// The session's assignments from lease id `from` on, in groups of about the size of a call. If they would come to
    /// more than [`ASSIGNMENTS_BYTES`], the last group leaves a gap in the lease ids, so that the worker asks for the
    /// rest when it has taken these.
    pub fn assignments(&self, id: SessionId, from: LeaseId) -> Vec<Assignments> {
        // A session may expire in the entry that had news for it.
        let Some(session) = self.sessions.get(&id) else { return Vec::new() };
        let mut groups = Vec::new();
        let mut group = empty_group(id, session, from);
        let mut bytes = 0;
        let mut earlier_bytes = 0;
        let running = session.leases_from(from).into_iter().filter(|lease| !lease.is_committing());
        for assignment in running.filter_map(|lease| self.assignment(lease)) {
            if bytes >= CALL_BYTES {
                group.upto = assignment.lease_id;
                groups.push(mem::replace(&mut group, empty_group(id, session, assignment.lease_id)));
                earlier_bytes += mem::take(&mut bytes);
            }
            if earlier_bytes >= ASSIGNMENTS_BYTES {
                group.from = session.next_lease_id;
                break;
            }
            bytes += size_of_assignment(&assignment);
            group.assignments.push(assignment);
        }
        groups.push(group);
        groups
    }

    fn assignment(&self, lease: &Lease) -> Option<Assignment> {
        let (part, task, pending) = self.leased_task(lease)?;
        // For a long task, the worker fetches the receivers and inputs with its sections.
        let (receivers, inputs) = match pending.spec.section {
            Some(_) => (TaskRefs::new(), &[][..]),
            None => (pending.spec.receivers.clone(), &lease.inputs.files[..]),
        };
        let particulars = match &lease.inputs.times {
            _ if pending.spec.in_steps => Particulars::Step(StepInput {
                state: task.history().map(|history| history.step_state.clone()).unwrap_or_default(),
                last: pending.consumed + lease.messages == pending.spec.messages,
            }),
            Some(times) => Particulars::InputTimes(times.iter().take(inputs.len()).copied().collect()),
            None => part.enclosed_values(&pending.spec).map_or(Particulars::None, Particulars::Values),
        };
        let has_rights = match Kind::of(&pending.spec.work) {
            Some(Kind::Exec) => Format::in_force().has::<15>(),
            kind => kind == Some(Kind::Python),
        };
        Some(Assignment {
            lease_id: lease.lease_id,
            job: lease.job,
            task: lease.task,
            id: task.id.clone(),
            attempt: task.attempts,
            slots: lease.slots,
            priority: pending.spec.priority,
            poison: task.is_poison(),
            probation: task.probation(),
            work: pending.spec.work.clone(),
            receivers,
            inputs: inputs
                .iter()
                .map(|(_, content)| Input { content: content.clone(), bytes: None })
                .collect(),
            more_sections: pending.spec.section.map_or(0, |section| section.count - 1),
            mail: part.first_page_of_mail(lease.task, pending, lease.messages),
            messages: lease.messages,
            values: part.growth.is_in_use().then(|| Box::new(part.growth.access())),
            particulars,
            needs: lease.needs.clone(),
            reuses: part.reuses,
            given: part.given.as_slice().into(),
            rights: has_rights.then(|| Box::new(part.party())),
            realm: None,
            undone: None,
            runs_once: task.terms().runs_once,
            is_capped: part.steering.terms.max_slots.is_some(),
            lineage: part.seal(lease.task).map(Box::new),
        })
    }
}

impl Part {
    /// They spare each link of a chain a read.
    fn enclosed_values(&self, spec: &Spec) -> Option<Vec<Bytes>> {
        let takes = self.takes(spec).filter(|it| !it.is_empty() && Format::in_force().has::<14>())?;
        let inline = |name| match self.value_here(name)?.1 {
            Body::Inline(bytes) => Some(bytes.clone()),
            Body::Stored(_) => None,
        };
        takes.iter().map(inline).collect()
    }
}

/// How the session stands, for the leases from `from` on.
fn empty_group(id: SessionId, session: &Session, from: LeaseId) -> Assignments {
    Assignments {
        session: id,
        from,
        upto: session.next_lease_id,
        assignments: Vec::new(),
        released: session.released,
        drained: session.is_drained(),
        move_to: session.move_to,
        dismissed: session.dismissed,
        cancelled: session.cancelled.clone(),
        withdrawn: session.withdrawn.clone(),
        released_amounts: session.released_amounts(),
        has_separate_holders: false,
        format: Format::in_force(),
    }
}

fn size_of_assignment(assignment: &Assignment) -> usize {
    let rows = 1 + assignment.inputs.len() + assignment.receivers.len();
    let state = match &assignment.particulars {
        Particulars::Step(step) => step.state.len(),
        Particulars::Values(values) => values.iter().map(Bytes::len).sum(),
        Particulars::None | Particulars::InputTimes(_) => 0,
    };
    assignment.id.len()
        + assignment.work.bytes().len()
        + rows * ROW_BYTES
        + assignment.mail.bytes().len()
        + state
        + assignment.given.iter().map(|path| path.as_str().len()).sum::<usize>()
}

/// Encloses as many inputs as there is `room` for, and returns their size.
fn enclose_inputs(group: &mut Assignments, recall: Recall, room: &mut u64) -> usize {
    let before = *room;
    for input in group.assignments.iter_mut().flat_map(|assignment| &mut assignment.inputs) {
        let size = input.content.size();
        if size <= INPUT_BYTES.min(*room)
            && let Some(bytes) = recall(&input.content)
        {
            input.bytes = Some(bytes);
            *room -= size;
        }
    }
    (before - *room) as usize
}
