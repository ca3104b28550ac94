//! A cluster of one store, whose network takes no time.

use crate::asks::{STORE, bootstrap_map};
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_kernel::OS;
use tablestack_protocol::frames::{Ask, Request};
use tablestack_protocol::roles::Role;
use tablestack_protocol::{PartitionId, Refusal, limits};
use tablestack_replica::{Config, ConnectionId, Effect, ReplicaThread, Start, Weighed};

pub struct Lone {
    pub replica_thread: ReplicaThread,
    pub now: Duration,
    pub partitions: Vec<PartitionId>,
    requests: u64,
}

impl Lone {
    pub fn new(config: Config) -> Lone {
        let partitions: Vec<_> = bootstrap_map().partitions.into_keys().collect();
        let mut replica_thread = ReplicaThread::new(&OS, config, STORE, 1, bootstrap_map());
        for &partition in &partitions {
            replica_thread.start(
                Duration::ZERO,
                partition,
                Start { log: Some(Default::default()), checkpoint: None },
            );
        }
        Lone { replica_thread, now: Duration::ZERO, partitions, requests: 0 }
    }

    /// Of the partitions that it still has, in order.
    pub fn databases(&self) -> Vec<&Database> {
        self.partitions
            .iter()
            .filter_map(|&partition| Some(self.replica_thread.database(partition)?.1))
            .collect()
    }

    pub fn ask(&mut self, connection: ConnectionId, ask: Ask) {
        self.requests += 1;
        let request = Request { id: self.requests, stamp: self.replica_thread.stamp(self.now), ask };
        self.request(connection, request);
    }

    /// The request comes from a caller in whichever role may make it.
    pub fn request(&mut self, connection: ConnectionId, request: Request) {
        let may = |&role: &Role| !matches!(OS.weigh(role, &request.ask), Err(Refusal::Forbidden { .. }));
        let role = Role::ALL.into_iter().find(may).unwrap_or(Role::Store);
        self.replica_thread.request(self.now, connection, Weighed::new(&OS, role, request));
    }

    /// The `disk` sees every effect first. Whatever it is asked to save then counts as saved.
    pub fn run(&mut self, ticks: u64, mut disk: impl FnMut(&Effect)) {
        let mut effects = Vec::new();
        for _ in 0..ticks {
            self.now += limits::TICK;
            self.replica_thread.poll(self.now, &mut effects);
            for effect in effects.drain(..).inspect(&mut disk) {
                match effect {
                    Effect::Write(write) => self.replica_thread.written(write.number),
                    Effect::Send { to: STORE, message } => self.replica_thread.receive(self.now, message),
                    Effect::Checkpoint(it) => self.replica_thread.checkpoint_written(it.mark.partition),
                    Effect::KeepMap(map) => self.replica_thread.adopt(self.now, map),
                    Effect::Discard(partition) => self.replica_thread.discarded(partition),
                    _ => {}
                }
            }
        }
    }
}
