//! A history with the calls that the simulator's workloads never make: a growing job of programs, and an operator's.

use super::run;
use bytes::Bytes;
use tablestack_engine::{Database, Header};
use tablestack_kernel::OS;
use tablestack_protocol::admin::{AddStore, Revoke, SetStoreState};
use tablestack_protocol::cluster::{ClusterMap, Store, StoreState};
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::content::{Address, NewContent};
use tablestack_protocol::encrypted::{ContentKey, Encrypted};
use tablestack_protocol::exchange::{
    Blame, DrainWorker, Effects, Exchange, Opening, Outcome, Report, Worker,
};
use tablestack_protocol::growing::{
    Additions, BeginJob, CloseJob, ConstantId, Grow, JobKey, NamedTask, Withdraw, Yield,
};
use tablestack_protocol::mail::Body as MailBody;
use tablestack_protocol::procedure::{Call, CallId, Invocation};
use tablestack_protocol::programs::{Command, Log, Printed, Program};
use tablestack_protocol::roles::{Credential, Role};
use tablestack_protocol::streams::Deliver;
use tablestack_protocol::tasks::Work;
use tablestack_protocol::{JobId, LeaseId, NodeId, PartitionId, SessionId, Time, WorkerId};
use tablestack_replica::{Body, Entry, LoggedCall};
use tablestack_tables::Sample;

const MAP: PartitionId = PartitionId::MAP;
const WORK: PartitionId = PartitionId(1);
const JOB: JobId = JobId(1);
const SESSION: SessionId = SessionId { worker: WorkerId(1), stay: 1 };
/// Every call has a blob of one byte.
const IN_BLOB: NewContent = NewContent::InBlob { offset: 0, len: 1, checksum: 0 };
const KEY: ContentKey = ContentKey([1; 16]);

struct Partition {
    database: Database,
    log: Vec<Entry>,
}

/// Each partition's blank database, with its log.
pub fn histories() -> [(Database, Vec<Entry>); 2] {
    let cluster = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "host:1", "zone")], 1, 1, 0);
    let blank = |partition| Database::new(&OS, partition, cluster.clone());
    let [mut map, mut work] = [MAP, WORK].map(|id| Partition { database: blank(id), log: Vec::new() });

    map.call(&BeginJob { name: "job".into(), key: JobKey(7), user: None, reuses: false });
    work.receive_from(&map);
    work.call(&Grow { job: JOB, additions: additions() });
    work.receive_from(&map);
    let worker =
        Worker { name: "worker".into(), node: "node".into(), slots: 1, equipment: Default::default() };
    work.call(&exchange(Some(Opening { worker, at: Time(1), rests: false }), Vec::new()));
    work.call(&exchange(None, vec![report(0, 0, None)]));
    work.call(&exchange(None, vec![report(0, 1, Some(Outcome::Done { result: [7; 32] }))]));
    let failure = Outcome::Failed { error: "why".into(), blame: Blame::Worker };
    work.call(&exchange(None, vec![report(1, 0, Some(failure))]));
    work.call(&Withdraw { job: JOB, ids: vec!["last".into()] });
    work.call(&DrainWorker { worker: SESSION.worker });

    map.receive_from(&work);
    map.call(&CloseJob { job: JOB });
    map.call(&AddStore(Store::new(NodeId(2), "host:2", "zone")));
    map.call(&SetStoreState { store: NodeId(2), state: StoreState::Draining, accepts_loss: false });
    map.call(&Revoke(Credential { role: Role::Observer, number: 1 }));
    [(blank(MAP), map.log), (blank(WORK), work.log)]
}

impl Partition {
    /// Logs the call in an entry of its own, and runs that.
    fn call<C: Call>(&mut self, call: &C) {
        let index = self.log.len() as u64 + 1;
        let id = (!C::IDEMPOTENT).then_some(CallId { at: Time(0), nonce: index.into() });
        let Invocation(invocation) = Invocation::new(id, call);
        let body = Body {
            placement: Some((Address { offset: index as u32, ..Address::default() }, 1)),
            header: Header { term: 1, ticks: 1, ..Header::default() },
            recovering: vec![(NodeId(2), 3)],
            busy: true,
            sample: Some(Sample::of(&self.database, 0, usize::MAX)),
            calls: vec![LoggedCall { invocation: &invocation, blob: Some((1, 0)) }],
        };
        let entry = Entry { index, term: 1, body: body.encode(), blobs: Bytes::new() };
        run(&mut self.database, &entry);
        self.log.push(entry);
    }

    fn receive_from(&mut self, sender: &Partition) {
        let batches = sender.database.streams.outboxes[&self.database.here()].iter_from(0).cloned().collect();
        self.call(&Deliver { from: sender.database.here(), after: 0, first: 0, batches });
    }
}

fn additions() -> Additions {
    let command = Command { argv: vec!["true".into()], ..Command::default() };
    let program = Work::Exec(Box::new(Program { command, ..Program::default() }));
    let task = |id: &str, after: &[&str]| NamedTask {
        id: id.into(),
        slots: 1,
        priority: 0,
        retries: 1,
        after: after.iter().map(|&id| id.into()).collect(),
        reads: Default::default(),
        work: Encoded::new(&program),
        needs: Default::default(),
        terms: Default::default(),
    };
    let tasks = vec![task("first", &[]), task("second", &["first"]), task("last", &["second"])];
    Additions {
        constants: vec![(ConstantId([1; 16]), MailBody::Stored(Encrypted::new(IN_BLOB, KEY)))],
        tasks,
    }
}

fn exchange(opening: Option<Opening>, reports: Vec<Report>) -> Exchange {
    Exchange {
        session: SESSION,
        opening,
        lent: 1,
        reserve: 0,
        leaving: false,
        goes_on: false,
        resend_from: None,
        renewals: 0,
        reports,
        lent_amounts: Default::default(),
        widest_elsewhere: 0,
    }
}

fn report(lease_id: LeaseId, part: u32, outcome: Option<Outcome>) -> Report {
    let printed = Printed { size: 1, start: Some(Encrypted::new(IN_BLOB, KEY)), end: Bytes::new() };
    let log = Log { attempt: 1, exit_code: 0, stdout: printed.clone(), stderr: printed };
    let yields = Yield { value: Some(MailBody::Inline("value".into())), ..Yield::default() };
    let log = outcome.is_some().then(|| Box::new(log));
    let effects = Effects { log, yields: Some(Box::new(yields)), ..Effects::default() };
    Report { lease_id, part, effects, outcome, worked: None }
}
