//! Several databases, and the streams between them.

use bytes::Bytes;
use tablestack_engine::{Database, Header};
use tablestack_kernel::{OS, Os};
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::{Address, Extent, NewContent};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::jobs::{GetJob, Job};
use tablestack_protocol::procedure::{self, Answer, CallId, Invocation, ProcedureId, Read};
use tablestack_protocol::streams::{Deliver, Trim};
use tablestack_protocol::{JobId, NodeId, PartitionId, Time, codec};

pub const MAP: usize = 0;
/// The first job that is opened, which the tests call "job".
pub const JOB: JobId = JobId(1);

/// Partitions by their numbers, whose batches move only when the test says so.
pub struct Scenario {
    pub databases: Vec<Database>,
    /// The size of the blob that each call carries.
    pub blob_bytes: u32,
    calls: u128,
}

/// A call of any procedure.
#[derive(Clone)]
pub struct Call {
    procedure: ProcedureId,
    arguments: Bytes,
    pub needs_id: bool,
}

impl<C: procedure::Call> From<C> for Call {
    fn from(call: C) -> Call {
        Call { procedure: C::SIGNATURE.id, arguments: codec::encode(&call), needs_id: !C::IDEMPOTENT }
    }
}

impl Call {
    /// As it lies in the log.
    pub fn encode(&self, id: Option<CallId>) -> Vec<u8> {
        [&codec::encode(&(id, self.procedure))[..], &self.arguments].concat()
    }
}

/// A database that runs the operating system.
pub trait Kernel {
    fn os(&self) -> &Os;
    fn ask(&self, read: &impl Read) -> Answer;
}

impl Kernel for Database {
    fn os(&self) -> &Os {
        self.tables()
    }

    fn ask(&self, read: &impl Read) -> Answer {
        self.read(&OS.prepare(&Invocation::new(None, read))?)
    }
}

pub fn write(path: &str, replace: bool) -> FileOp {
    FileOp::Write { path: path.parse().unwrap(), content: NewContent::Empty, replace }
}

impl Scenario {
    /// The map partition, and so many work partitions.
    pub fn new(partitions: u16) -> Scenario {
        // Some tests raise the whole process, so the others would get their format by chance.
        tablestack_protocol::Format::CURRENT.agree();
        let map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", "")], 1, partitions, 0);
        Scenario {
            databases: map.partitions.keys().map(|&id| Database::new(&OS, id, map.clone())).collect(),
            blob_bytes: 0,
            calls: 0,
        }
    }

    pub fn entry(&mut self, at: usize, calls: impl IntoIterator<Item = impl Into<Call>>) -> Vec<Answer> {
        self.entry_with(at, Header { ticks: 0, ..*self.databases[at].header() }, calls)
    }

    pub fn entry_with(
        &mut self,
        at: usize,
        header: Header,
        calls: impl IntoIterator<Item = impl Into<Call>>,
    ) -> Vec<Answer> {
        let database = &mut self.databases[at];
        database.begin(header);
        let run = |call: Call| {
            self.calls += 1;
            let id = call.needs_id.then_some(CallId { at: Time(0), nonce: self.calls });
            let address = Address { offset: self.calls as u32 * self.blob_bytes, ..Address::default() };
            let blob = (self.blob_bytes > 0).then_some(Extent { address, len: self.blob_bytes, checksum: 0 });
            database.call(&call.encode(id), blob)
        };
        let answers = calls.into_iter().map(Into::into).map(run).collect();
        database.finish();
        answers
    }

    pub fn call(&mut self, at: usize, call: impl Into<Call>) -> Answer {
        self.entry(at, [call]).remove(0)
    }

    /// The id of the latest call, if it had one.
    /// An entry with a second's ticks, whose clock shows this much more than the last one's.
    pub fn leap(&mut self, at: usize, time: std::time::Duration) {
        let mut header = Header { ticks: 10, ..*self.databases[at].header() };
        header.stamp.time = header.stamp.time.after(time);
        self.entry_with(at, header, Vec::<Call>::new());
    }

    /// Likewise, but the records of the past grow that much older, as if all the ticks had come.
    pub fn age(&mut self, at: usize, time: std::time::Duration) {
        let os: &mut Os = self.databases[at].tables_mut();
        (os.lineage.clock, os.scheduler.past.clock) = Default::default();
        self.leap(at, time);
    }

    pub fn last_call(&self) -> CallId {
        CallId { at: Time(0), nonce: self.calls }
    }

    pub fn job(&self) -> Job {
        let get = GetJob { name: "job".into(), settled: false };
        codec::decode(&self.databases[MAP].ask(&get).unwrap()).unwrap()
    }

    pub fn delivery(&self, from: usize, to: usize) -> Deliver {
        let outbox =
            self.databases[from].streams.outboxes.get(&PartitionId(to as u16)).cloned().unwrap_or_default();
        let from = PartitionId(from as u16);
        // An unsafe recovery leaves a gap in the numbers. No delivery spans one, or repeats what lies before it.
        let wanted = self.databases[to].streams.received.get(&from).copied().unwrap_or(0);
        let (next, _) = outbox.run_from(wanted);
        let (oldest, run) = outbox.run_from(0);
        let (first, run) = outbox.run_from(if next > oldest + run.count() as u64 { wanted } else { 0 });
        Deliver { from, after: 0, first, batches: run.cloned().collect() }
    }

    pub fn deliver(&mut self, from: usize, to: usize) {
        self.call(to, self.delivery(from, to)).unwrap();
    }

    /// Like [`settle`](Self::settle), but a batch at a time, each of which is then dropped from its outbox.
    pub fn drain(&mut self, partitions: &[usize]) {
        let pairs = || partitions.iter().flat_map(|&from| partitions.iter().map(move |&to| (from, to)));
        while pairs().filter(|&(from, to)| from != to && self.deliver_one(from, to)).count() > 0 {}
    }

    /// Returns whether there was a batch.
    pub fn deliver_one(&mut self, from: usize, to: usize) -> bool {
        let mut delivery = self.delivery(from, to);
        delivery.batches.truncate(1);
        if delivery.batches.is_empty() {
            return false;
        }
        let delivered = vec![(PartitionId(to as u16), delivery.first + 1)];
        self.call(to, delivery).unwrap();
        self.call(from, Trim { delivered }).unwrap();
        true
    }

    /// Lets these partitions talk until they have nothing more to say.
    pub fn settle(&mut self, partitions: &[usize]) {
        for _ in 0..10 {
            for &from in partitions {
                partitions.iter().filter(|&&to| to != from).for_each(|&to| self.deliver(from, to));
            }
        }
    }
}
