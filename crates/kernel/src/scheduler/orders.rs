//! What a worker is told. Orders are made from the rows, on the leader only, so any leader can make
//! them again.

use super::grants::Lease;
use crate::Kernel;
use tablestack_protocol::exchange::{Assignment, Input, Orders, StepInput};
use tablestack_protocol::limits::CALL_BYTES;
use tablestack_protocol::{GrantId, Ticket};

/// About what a receiver or an input adds to a frame, apart from its bytes.
const ROW_BYTES: usize = 64;

impl Kernel {
    /// The grant's orders from ticket `from` on, cut so that each fits a frame.
    pub fn orders(&self, id: GrantId, from: Ticket) -> Vec<Orders> {
        let Some(grant) = self.scheduler.grants.get(&id) else { return Vec::new() };
        let orders_from = |from| Orders {
            grant: id,
            from,
            upto: grant.next_ticket,
            assignments: Vec::new(),
            released: grant.released,
            move_to: grant.move_to,
            dismissed: grant.dismissed,
            cancelled: grant.cancelled.clone(),
        };
        let (mut all, mut orders, mut bytes) = (Vec::new(), orders_from(from), 0);
        let unheard = grant.leases_from(from);
        for assignment in
            unheard.iter().filter(|lease| !lease.is_committing()).filter_map(|lease| self.assignment(lease))
        {
            if bytes >= CALL_BYTES {
                all.push(Orders {
                    upto: assignment.ticket,
                    ..std::mem::replace(&mut orders, orders_from(assignment.ticket))
                });
                bytes = 0;
            }
            bytes += size_of_assignment(&assignment);
            orders.assignments.push(assignment);
        }
        all.push(orders);
        all
    }

    fn assignment(&self, lease: &Lease) -> Option<Assignment> {
        let part = self.scheduler.parts.get(&lease.job)?;
        let task = part.tasks.get(lease.task)?;
        let pending = task.pending()?;
        Some(Assignment {
            ticket: lease.ticket,
            job: lease.job,
            task: lease.task,
            id: task.id.clone(),
            attempt: task.attempts,
            slots: lease.slots,
            suspect: task.is_suspect(),
            work: pending.spec.work.clone(),
            receivers: pending.spec.receivers.clone(),
            inputs: lease
                .inputs
                .iter()
                .map(|(_, content)| Input { content: content.clone(), bytes: None })
                .collect(),
            mail: part.first_page_of_mail(lease.task, pending, lease.messages),
            messages: lease.messages,
            step: pending.spec.in_steps.then(|| StepInput {
                state: task.history().map(|history| history.state.clone()).unwrap_or_default(),
                last: pending.consumed + lease.messages == pending.spec.messages,
            }),
        })
    }
}

fn size_of_assignment(assignment: &Assignment) -> usize {
    let rows = assignment.inputs.len() + assignment.receivers.len();
    let state = assignment.step.as_ref().map_or(0, |step| step.state.len());
    assignment.work.bytes().len() + rows * ROW_BYTES + assignment.mail.bytes().len() + state
}
