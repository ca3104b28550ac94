//! Calls under every role, on five databases with their streams.
//!
//! Each call passes the store's own admission. Then it must not panic, must [cost](crate::cost) no more than
//! its weight allows, must change only [what its role may](roles), and must leave the invariants whole. A
//! [twin](partition) that is loaded from checkpoints must do exactly the same. And whatever was sent, an
//! administrator can [delete it all](cleanup) in the end.

mod cleanup;
mod names;
mod partition;
mod roles;

use crate::asks::{Client, bootstrap_map};
use crate::choices::Choices;
use crate::invent::Style;
use partition::{Admitted, Partition};
use tablestack_engine::{Database, Header, Room};
use tablestack_kernel::OS;
use tablestack_protocol::frames::Ask;
use tablestack_protocol::roles::Role;
use tablestack_protocol::streams::{Deliver, Trim};
use tablestack_protocol::{PartitionId, SessionId, Time, limits};

/// A run ends early once its calls have weighed this much, so that none takes long.
const RUN_WEIGHT: usize = 16 << 20;

pub fn run(input: &[u8]) {
    let mut steps = Choices::steps(input);
    let mut cluster = Cluster::new(Style::new(&mut steps.next().expect("there is always one")));
    for mut step in steps {
        if cluster.weight < RUN_WEIGHT {
            cluster.step(&mut step);
        }
    }
    cluster.check();
    cleanup::delete_everything(&mut cluster);
}

struct Cluster {
    partitions: Vec<Partition>,
    client: Client,
    now: Time,
    weight: usize,
}

impl Cluster {
    fn new(style: Style) -> Cluster {
        let map = bootstrap_map();
        let partitions = map.partitions.keys().map(|&id| Partition::new(Database::new(&OS, id, map.clone())));
        Cluster { partitions: partitions.collect(), client: Client::new(style), now: Time(1), weight: 0 }
    }

    fn databases(&self) -> Vec<&Database> {
        self.partitions.iter().map(Partition::database).collect()
    }

    fn step(&mut self, choices: &mut Choices) {
        let at = choices.below(self.partitions.len());
        let databases: Vec<_> = self.partitions.iter().map(Partition::database).collect();
        match choices.below(40) {
            0 => self.partitions[at].reload_twin(),
            1 => self.check(),
            2..4 => {
                let sent = self.client.read(choices, &databases);
                sent.into_iter().for_each(|(role, ask)| _ = self.send(role, ask));
            }
            4..10 => self.run_entry(at, choices),
            _ => {
                let sent = self.client.call(choices, &databases, self.now);
                // Other calls may join it in its entry.
                if let Some(at) =
                    sent.and_then(|(role, ask)| self.send(role, ask)).filter(|_| !choices.one_in(4))
                {
                    self.run_entry(at, choices);
                }
            }
        }
    }

    /// Does what a store does with a request. Returns the partition at which a call now waits.
    fn send(&mut self, role: Role, ask: Ask) -> Option<usize> {
        let cost = OS.weigh(role, &ask).ok()?;
        match ask {
            Ask::Call { partition, invocation, blob, .. } => {
                let database = self.partitions[usize::from(partition.0)].database();
                if cost.weight > limits::CALL_WEIGHT
                    || cost.prerequisite.is_some_and(|mark| !database.has_reached(mark))
                {
                    return None;
                }
                let weight = cost.weight;
                let worker = cost.subscriber.map(|subscriber| SessionId::from_bits(subscriber.id).worker);
                self.weight += weight;
                let call = Admitted { role, worker, invocation, blob, weight };
                self.partitions[usize::from(partition.0)].queue(call);
                Some(partition.0.into())
            }
            Ask::Read { partition, read, .. } => {
                self.partitions[usize::from(partition.0)].read(&read);
                None
            }
            _ => None,
        }
    }

    fn run_entry(&mut self, at: usize, choices: &mut Choices) {
        let laziness = self.client.style.bias("laziness", 4) as usize;
        for from in 0..self.partitions.len() {
            if choices.below(4) >= laziness {
                self.deliver(from, at, choices.pick(&[1, 2, usize::MAX]));
            }
        }
        let ticks = if choices.one_in(100) { 60 } else { choices.pick(&[0, 0, 1]) };
        self.now.0 += 1_000 + u64::from(ticks) * limits::TICK.as_micros() as u64 / 4;
        let header = self.header(at, ticks);
        let term = header.term + u64::from(choices.one_in(50));
        let least = limits::MIN_ROOM_BYTES as u64;
        let room =
            Room { now: least, assured: 2 * least, disk_is_short: term.is_multiple_of(2), disk_left: None };
        let room = choices.one_in(30).then_some(room);
        self.partitions[at].run_entry(Header { term, room, held: choices.one_in(30), ..header });
    }

    fn header(&self, at: usize, ticks: u8) -> Header {
        let mut header = Header { ticks, held: false, ..*self.partitions[at].database().header() };
        header.stamp.time = self.now;
        header
    }

    /// Queues the oldest batches that the sender still has, of which the receiver may have had some already.
    fn deliver(&mut self, from: usize, to: usize, most: usize) {
        let (sender, receiver) = (PartitionId(from as u16), PartitionId(to as u16));
        let outbox = self.partitions[from].database().outboxes().find(|&(to, _)| to == receiver);
        let Some((_, outbox)) = outbox.filter(|(_, outbox)| !outbox.is_empty()) else { return };
        let received = self.partitions[to].database().streams.received.get(&sender).copied().unwrap_or(0);
        let (first, is_owed) = (outbox.first().max(received.saturating_sub(1)), received < outbox.end());
        let batches = outbox.iter_from(first).take(most.saturating_add(1)).cloned().collect();
        let is_untrimmed = outbox.first() < received;
        if is_owed {
            self.partitions[to].queue(Admitted::own(Deliver { from: sender, after: 0, first, batches }));
        }
        if is_untrimmed {
            self.partitions[from].queue(Admitted::own(Trim { delivered: vec![(receiver, received)] }));
        }
    }

    fn check(&self) {
        self.partitions.iter().for_each(Partition::check);
        names::check(&self.databases());
    }
}
