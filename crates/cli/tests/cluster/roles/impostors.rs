//! Requests that no command sends, in another's name.

use super::{Line, call};
use crate::driving::FOR_EVER;
use crate::harness::{Cluster, DEADLINE};
use bytes::Bytes;
use serde_json::json;
use tablestack_client::Error;
use tablestack_net::{Role, Service};
use tablestack_protocol::exchange::{SessionRefusal, WorkerKey};
use tablestack_protocol::holders::{HolderRefusal, Identity, ReportHoldings};
use tablestack_protocol::locks::{FileLock, LockKind, LockLeaseId, LockRefusal, SetLocks};
use tablestack_protocol::logs::SaveLog;
use tablestack_protocol::procedure::Invocation;
use tablestack_protocol::tasks::{ListTasks, TaskFilter};
use tablestack_protocol::{Inode, NodeId, PartitionId, Refusal, SessionId, codec};

const PARTITION: PartitionId = PartitionId(1);

fn refusal<T: std::fmt::Debug>(answer: Result<T, Error>) -> Refusal {
    match answer {
        Err(Error::Refused(refusal)) => refusal,
        other => panic!("{other:?}"),
    }
}

#[test]
fn nobody_writes_anothers_log_reports_anothers_holdings_or_frees_anothers_lock() {
    let cluster = Cluster::start(&["--stores=1", "--partitions=1", "--workers=1"]);
    cluster.with_job("submit", "long", [json!({"id": "task", "sim": {"sleep_ms": FOR_EVER}})]).ok();
    cluster.await_state("long", "task", "running");
    let (worker, holder) = (cluster.access("worker.toml"), cluster.issue(Role::Holder, "stranger"));
    cluster.with_client(async |client| {
        let job = client.jobs().get("long").await?.id;
        let page = client.read(PARTITION, ListTasks { job, from: 0, filter: TaskFilter::All }).await?;
        let session = SessionId { worker: page.tasks[0].worker.unwrap(), stay: 1 };
        let save = SaveLog { session, lease_id: 0, streams: Default::default() };
        let mut line = Line::open(&worker, Service::Requests).await?;
        for proof in [Bytes::new(), codec::encode(&WorkerKey(7))] {
            let answer = line.ask(call(PARTITION, Invocation::new(None, &save), proof)).await;
            assert_eq!(answer, Err(SessionRefusal::NotYours.into()));
        }

        let report = ReportHoldings { identity: Identity::Store(NodeId(1)), life: 0, findings: Vec::new() };
        let holder = tablestack::global::connect(&holder, DEADLINE).await?;
        assert!(refusal(holder.call(PARTITION, report).await).is(HolderRefusal::NotAStore));

        let id = LockLeaseId { file: Inode::new(PARTITION, 1), lease: 1 };
        let set = |serial, locks| SetLocks {
            id,
            serial,
            begins: true,
            locks,
            host: "host".into(),
            path: "/file".into(),
        };
        client.call(PARTITION, set(1, vec![FileLock::whole(LockKind::Flock)])).await?;
        let worker = tablestack::global::connect(&worker, DEADLINE).await?;
        assert!(refusal(worker.call(PARTITION, set(2, Vec::new())).await).is(LockRefusal::NotYours));
        Ok(())
    });
}
