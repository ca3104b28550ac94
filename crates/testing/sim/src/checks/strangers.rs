//! Only the worker that holds a task's lease can read its mail.
//!
//! Simulated workers are honest. So at each exchange a stranger asks, with another key, for the mail of one lease.

use crate::promise::MAIL;
use crate::sim::os;
use tablestack_engine::Database;
use tablestack_protocol::cost::Cost;
use tablestack_protocol::exchange::{LeaseProof, SessionProof, WorkerKey};
use tablestack_protocol::frames::Ask;
use tablestack_protocol::mail::ReadMail;
use tablestack_protocol::procedure::Invocation;
use tablestack_protocol::{SessionId, codec};
use tablestack_replica::Weighed;
use tablestack_sim_core::record::{count, violate};

pub fn try_stranger(database: &Database, Weighed { request, cost, .. }: &Weighed) {
    let (Ask::Call { proof, .. }, Ok(Cost { subscriber: Some(subscriber), .. })) = (&request.ask, cost)
    else {
        return;
    };
    let session = SessionId::from_bits(subscriber.id);
    let key: WorkerKey = codec::decode(proof).expect("the store has accepted this proof");
    let mut leases =
        os(database).scheduler.sessions.get(&session).into_iter().flat_map(|session| &session.leases);
    let Some(lease) = leases.find(|lease| lease.messages > 0) else { return };
    count("check: mail that a stranger asks for");
    let session_proof = SessionProof { session, key: WorkerKey(!key.0) };
    let read = ReadMail { lease: LeaseProof { session_proof, lease_id: lease.lease_id }, from: 0 };
    let read =
        database.application().prepare(&Invocation::new(None, &read)).expect("the read is well formed");
    if database.read(&read).is_ok() {
        violate(MAIL, format_args!("a stranger can read the mail of task {}", lease.task));
    }
}
