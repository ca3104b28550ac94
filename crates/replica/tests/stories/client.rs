//! The one client of a story. It tries nothing twice, so each answer is the store's own.

use crate::HOME;
use crate::cluster::Cluster;
use bytes::Bytes;
use tablestack_protocol::codec::{self, Encoded};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::Claim;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::mail::{Body, Inbox, Receive, SendMail};
use tablestack_protocol::procedures::{Answer, Call, CallId, Invocation, Read};
use tablestack_protocol::wire::{Ask, Request};
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_replica::ConnectionId;

pub const CLIENT: ConnectionId = ConnectionId(1);

impl Cluster {
    pub fn ask(&mut self, node: NodeId, ask: Ask) -> u64 {
        self.serial += 1;
        let (now, request) = (self.now, Request { id: self.serial, stamp: self.stamp, ask });
        self.shard(node).request(now, CLIENT, request);
        self.serial
    }

    pub fn call(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        call: impl Into<Call>,
        attachment: &[u8],
    ) -> u64 {
        let (call, id) = (call.into(), CallId { at: self.stamp.time, nonce: (self.serial + 1).into() });
        let orders_for = if let Call::Exchange(exchange) = &call {
            Some(Claim { grant: exchange.grant, key: Default::default() })
        } else {
            None
        };
        let (class, attachment) = (call.class(), Bytes::copy_from_slice(attachment));
        let invocation = Encoded::new(&Invocation { id: call.needs_id().then_some(id), call });
        self.ask(node, Ask::Call { partition, class, orders_for, invocation, attachment })
    }

    #[track_caller]
    pub fn answer(&mut self, id: u64) -> Answer {
        self.run_until(|cluster| cluster.answers.contains_key(&id));
        self.answers[&id].clone()
    }

    /// Begins to add a word to the one mailbox that the stories use.
    pub fn post(&mut self, node: NodeId, word: &str) -> u64 {
        let bodies = vec![Body::Inline(Bytes::copy_from_slice(word.as_bytes()))];
        self.call(node, HOME, SendMail { sender: "teller".into(), mailbox: "words".into(), bodies }, &[])
    }

    #[track_caller]
    pub fn save(&mut self, node: NodeId, word: &str) {
        let id = self.post(node, word);
        self.answer(id).unwrap();
    }

    /// Begins to read the mailbox. With a wait, it waits for a first word.
    pub fn look(&mut self, node: NodeId, wait_ms: u32) -> u64 {
        let read = Read::Receive(Receive { mailbox: "words".into(), limit: u32::MAX, wait: wait_ms > 0 });
        self.ask(node, Ask::Read { partition: HOME, read, wait_ms })
    }

    pub fn write_file(&mut self, node: NodeId, path: &str, bytes: &[u8]) -> u64 {
        let content =
            NewContent::Attached { offset: 0, len: bytes.len() as u32, checksum: codec::checksum(bytes) };
        let write = FileOp::Write { path: path.parse().unwrap(), content, replace: true };
        self.call(node, HOME, Transact { ops: vec![write] }, bytes)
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
