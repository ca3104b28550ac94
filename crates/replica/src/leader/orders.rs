//! Pushing orders to workers, over the connection that each grant last named.
//!
//! Small inputs that were written a moment ago travel with the lease, which saves a round trip.

use super::tape::Tape;
use crate::context::Context;
use crate::{ConnectionId, Kernel};
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_protocol::exchange::Orders;
use tablestack_protocol::wire::Tell;
use tablestack_protocol::{GrantId, Ticket, limits};

/// The largest input that travels with its lease.
const INPUT_BYTES: u64 = 16 << 10;
/// The most that do so in one push.
const PUSH_BYTES: u64 = 256 << 10;
/// A grant that has been silent for this long has expired.
const SILENCE: Duration = limits::TICK.saturating_mul(4 * limits::LEASE_TICKS as u32);

#[derive(Default)]
pub(super) struct Routes {
    /// Each grant's connection, and when it was last used.
    routes: BTreeMap<GrantId, (ConnectionId, Duration)>,
    swept_at: Duration,
}

impl Routes {
    pub fn set(&mut self, cx: &Context, grant: GrantId, connection: ConnectionId) {
        self.routes.insert(grant, (connection, cx.now));
    }

    pub fn forget(&mut self, grant: GrantId) {
        self.routes.remove(&grant);
    }

    pub fn connection_closed(&mut self, closed: ConnectionId) {
        self.routes.retain(|_, (connection, _)| *connection != closed);
    }

    pub fn poll(&mut self, cx: &Context) {
        if cx.beat && cx.since(self.swept_at) > SILENCE {
            self.routes.retain(|_, (_, used_at)| cx.since(*used_at) < SILENCE);
            self.swept_at = cx.now;
        }
    }

    pub fn push(&mut self, cx: &mut Context, kernel: &Kernel, tape: &Tape, grants: Vec<(GrantId, Ticket)>) {
        for (grant, from) in grants {
            // Without a connection the orders are lost, and the worker will ask for them again.
            let Some((connection, used_at)) = self.routes.get_mut(&grant) else { continue };
            *used_at = cx.now;
            let mut room = PUSH_BYTES;
            for mut orders in kernel.orders(grant, from) {
                enclose_inputs(&mut orders, tape, &mut room);
                cx.tell(*connection, Tell::Orders(orders));
            }
        }
    }
}

fn enclose_inputs(orders: &mut Orders, tape: &Tape, room: &mut u64) {
    for input in orders.assignments.iter_mut().flat_map(|assignment| &mut assignment.inputs) {
        let size = input.content.size();
        if size <= INPUT_BYTES.min(*room)
            && let Some(bytes) = tape.recall(&input.content)
        {
            input.bytes = Some(bytes);
            *room -= size;
        }
    }
}
