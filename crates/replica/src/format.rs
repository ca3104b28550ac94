//! A build must refuse a data folder that it would misread, so whatever changes the bytes of a log or a
//! checkpoint must change [`FORMAT_VERSION`] too. This takes a digest of both for one small history.

use crate::entry::{Body, LoggedCall};
use crate::log::Log;
use crate::{Entry, Kernel, LogState, Mark};
use bytes::Bytes;
use tablestack_kernel::Header;
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::{Address, NewContent};
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::jobs::OpenJob;
use tablestack_protocol::mail::{self, SendMail};
use tablestack_protocol::procedures::{Call, CallId, Invocation};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{FORMAT_VERSION, GrantId, JobId, NodeId, PartitionId, Time, WorkerId, codec};
use tablestack_tables::{PageId, Persist, Sink};

const RECORD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format.txt");
const ATTACHMENT: &[u8] = b"bytes";

/// All that would be on a disk, end to end.
#[derive(Default)]
struct Written(Vec<u8>);

impl Sink for Written {
    fn put(&mut self, bytes: &[u8]) -> PageId {
        self.0.extend(bytes);
        PageId(self.0.len() as u64)
    }

    fn keep(&mut self, _: PageId) -> bool {
        false
    }
}

impl Written {
    /// Logs each call in an entry of its own, and then takes a checkpoint.
    fn add_partition(&mut self, partition: PartitionId, calls: Vec<Call>) {
        let map = ClusterMap::founding(vec![Store::new(NodeId(1), "host:1", "zone")], 1, 1, 1);
        let mut log = Log::new(LogState::default(), map.partitions[&partition].clone());
        let (mut kernel, mut tape) = (Kernel::new(partition, map), Address::default());
        for (index, call) in (1..).zip(calls) {
            let id = call.needs_id().then_some(CallId { at: Time(0), nonce: index.into() });
            let invocation = codec::encode(&Invocation { id, call });
            let len = ATTACHMENT.len() as u32;
            let attachment = Some((len, codec::checksum(ATTACHMENT)));
            let body = Body {
                placement: Some((tape, len)),
                header: Header { term: 1, ticks: 1, ..Header::default() },
                suspects: vec![(NodeId(2), 3)],
                busy: true,
                calls: vec![LoggedCall { invocation: &invocation, attachment }],
            };
            kernel.begin(body.header);
            body.calls().for_each(|(invocation, extent)| drop(kernel.call(invocation, extent).unwrap()));
            kernel.finish();
            tape.offset += len;
            self.0.extend(body.seal());
            log.append(Entry { index, term: 1, body: body.seal(), attachments: Bytes::new() });
        }
        let mark = Mark { partition, index: log.state.range().end - 1, term: 1, tape };
        self.0.extend(codec::encode(&(log.state, mark)));
        kernel.save(self);
    }
}

/// It leaves a file, a message, and tasks that are done, failed, running, ready and waiting.
fn work() -> Vec<Call> {
    let (len, checksum) = (ATTACHMENT.len() as u32, codec::checksum(ATTACHMENT));
    let content = NewContent::Attached { offset: 0, len, checksum };
    let write = FileOp::Write { path: "/directory/file".parse().unwrap(), content, replace: false };
    let bodies = vec![mail::Body::Inline(Bytes::from_static(b"word"))];
    let task = |number| NewTask {
        number,
        id: format!("task-{number}").into(),
        slots: 1,
        spec: Spec { messages: u32::from(number == 4), ..Spec::default() },
    };
    let exchange = |opening, reports| {
        let grant = GrantId { worker: WorkerId(1), stay: 1 };
        Exchange { grant, opening, lent: 1, leaving: false, resend_from: None, renewals: 0, reports }.into()
    };
    let worker = Worker { name: "worker".into(), node: "node".into(), slots: 1 };
    let report = |ticket, outcome| {
        vec![Report { ticket, part: 0, effects: Effects::default(), outcome: Some(outcome) }]
    };
    vec![
        Transact { ops: vec![write] }.into(),
        SendMail { sender: "sender".into(), mailbox: "box".into(), bodies }.into(),
        Submit { job: JobId(1), chunk: 0, tasks: (0..5).map(task).collect(), edges: Vec::new() }.into(),
        exchange(Some(Opening { worker, at: Time(1) }), Vec::new()),
        exchange(None, report(0, Outcome::Done { result: [7; 32] })),
        exchange(None, report(1, Outcome::Failed { error: "why".into() })),
    ]
}

#[test]
fn the_format_changes_only_with_its_version() {
    let mut written = Written::default();
    written.add_partition(PartitionId::MAP, vec![OpenJob { name: "job".into(), block_lines: 1 }.into()]);
    written.add_partition(PartitionId(1), work());
    let (len, checksum) = (written.0.len(), codec::checksum(&written.0));
    let found = format!("format {FORMAT_VERSION}: {len} bytes with checksum {checksum:08x}\n");
    let is_raised =
        !std::fs::read_to_string(RECORD).unwrap().starts_with(&format!("format {FORMAT_VERSION}:"));
    if is_raised && std::env::var_os("UPDATE_FORMAT").is_some() {
        std::fs::write(RECORD, &found).unwrap();
    }
    assert_eq!(
        found,
        std::fs::read_to_string(RECORD).unwrap(),
        "the bytes on disk have changed; raise FORMAT_VERSION, then run UPDATE_FORMAT=1 cargo test format"
    );
}
