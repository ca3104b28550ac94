//! The one client of a scenario. It tries nothing twice, so each answer is the store's own.

use crate::HOME;
use crate::cluster::Cluster;
use bytes::Bytes;
use tablestack_kernel::OS;
use tablestack_protocol::codec;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::{Exchange, WorkerKey};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::frames::{Ask, Request, Wait};
use tablestack_protocol::mail::{Body, Inbox, Receive, SendMail};
use tablestack_protocol::procedure::{Answer, Call, CallId, Invocation, Procedure};
use tablestack_protocol::repair::Phase;
use tablestack_protocol::roles::Role;
use tablestack_protocol::{NodeId, PartitionId, Refusal, SessionId};
use tablestack_replica::{ConnectionId, Weighed};

pub const CLIENT: ConnectionId = ConnectionId(1);
const WORKER_KEY: WorkerKey = WorkerKey(1);

/// The session of the one worker that the scenarios have.
pub fn session() -> SessionId {
    SessionId { worker: WORKER_KEY.worker(), stay: 1 }
}

/// The client has every right.
pub fn weighed(request: Request) -> Weighed {
    Weighed::new(&OS, Role::Store, request)
}

impl Cluster {
    pub fn ask(&mut self, node: NodeId, ask: Ask) -> u64 {
        self.serial += 1;
        let (now, request) = (self.now, Request { id: self.serial, stamp: self.stamp, ask });
        self.replica_thread(node).request(now, CLIENT, weighed(request));
        self.serial
    }

    pub fn call<C: Call>(&mut self, node: NodeId, partition: PartitionId, call: C, blob: &[u8]) -> u64 {
        let ask = self.asking_for(partition, call, blob, Wait::No);
        self.ask(node, ask)
    }

    pub fn call_in_no_hurry<C: Call>(&mut self, node: NodeId, partition: PartitionId, call: C) -> u64 {
        let ask = self.asking_for(partition, call, &[], Wait::ForTick);
        self.ask(node, ask)
    }

    fn asking_for<C: Call>(&self, partition: PartitionId, call: C, blob: &[u8], can_wait: Wait) -> Ask {
        let id = CallId { at: self.stamp.time, nonce: (self.serial + 1).into() };
        let is_exchange = C::SIGNATURE.id == Exchange::SIGNATURE.id;
        let proof = if is_exchange { codec::encode(&WORKER_KEY) } else { Bytes::new() };
        let blob = Bytes::copy_from_slice(blob);
        // Another test's cluster may have raised the format of the whole process.
        let invocation =
            self.newest_map().format().during(|| Invocation::new((!C::IDEMPOTENT).then_some(id), &call));
        Ask::Call { partition, can_wait, proof, invocation, blob }
    }

    #[track_caller]
    pub fn answer(&mut self, id: u64) -> Answer {
        self.run_until(|cluster| cluster.answers.contains_key(&id));
        self.answers[&id].clone()
    }

    /// Begins to add a word to the one mailbox that the scenarios use.
    pub fn post(&mut self, node: NodeId, word: &str) -> u64 {
        let bodies = vec![Body::Inline(Bytes::copy_from_slice(word.as_bytes()))];
        self.call(node, HOME, SendMail { sender: "teller".into(), mailbox: "words".into(), bodies }, &[])
    }

    #[track_caller]
    pub fn save(&mut self, node: NodeId, word: &str) {
        // A leader that has yet to hear of this client's epoch asks the others, and a client tries again.
        for _ in 0..10 {
            let id = self.post(node, word);
            match self.answer(id) {
                Err(Refusal::Ahead { .. }) => {}
                answer => return drop(answer.unwrap()),
            }
        }
        panic!("the leader does not reach the client's stamp");
    }

    /// Begins to read the mailbox. With a wait, it waits for a first word.
    pub fn look(&mut self, node: NodeId, wait_ms: u32) -> u64 {
        let read =
            Invocation::new(None, &Receive { mailbox: "words".into(), limit: u32::MAX, wait: wait_ms > 0 });
        self.ask(node, Ask::Read { partition: HOME, read, wait_ms })
    }

    pub fn write_file(&mut self, node: NodeId, path: &str, bytes: &[u8]) -> u64 {
        self.write_file_on(node, HOME, path, bytes)
    }

    pub fn write_file_on(&mut self, node: NodeId, partition: PartitionId, path: &str, bytes: &[u8]) -> u64 {
        let content =
            NewContent::InBlob { offset: 0, len: bytes.len() as u32, checksum: codec::checksum(bytes) };
        let write = FileOp::Write { path: path.parse().unwrap(), content, replace: true };
        self.call(node, partition, Transact { ops: vec![write] }, bytes)
    }

    /// Waits until all partitions serve again after an unsafe recovery.
    #[track_caller]
    pub fn await_repair(&mut self) {
        self.run_until(|cluster| {
            cluster.newest_map().partitions.iter().all(|(&id, partition)| {
                let mut replicas = cluster.statuses(id).into_values();
                partition.unsafe_recoveries > 0
                    && replicas.any(|it| it.repair.is_some_and(|repair| repair.phase == Phase::Serve))
            })
        });
    }

    /// All the words, from whoever leads.
    #[track_caller]
    pub fn words(&mut self) -> Vec<String> {
        let leader = self.await_leader();
        let id = self.look(leader, 0);
        words(&self.answer(id).unwrap())
    }
}

pub fn words(inbox: &[u8]) -> Vec<String> {
    let word = |body| match body {
        Body::Inline(bytes) => String::from_utf8(bytes.into()).unwrap(),
        Body::Stored(_) => unreachable!("words are short"),
    };
    codec::decode::<Inbox>(inbox).unwrap().messages.into_iter().map(|message| word(message.body)).collect()
}
