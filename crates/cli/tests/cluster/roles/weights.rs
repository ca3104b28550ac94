//! Calls that would cost far more than their bytes are refused before they are logged, or cost little after all.

use super::abuse::{check_service, lone_store, stores_peak};
use super::{Line, block_on, call};
use crate::harness::{Cluster, DEADLINE};
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tablestack_client::{Client, Error};
use tablestack_net::{Access, Role, Service};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::jobs::{OpenJob, PinBlocks, SealJob};
use tablestack_protocol::limits::{self, MAX_CALL_VALUES, MAX_PART_BYTES, MAX_TASK_NUMBER, PAGE_ROWS};
use tablestack_protocol::procedure::{Call, Invocation};
use tablestack_protocol::tasks::Submit;
use tablestack_protocol::{Inode, JobId, Limit, PartitionId, Refusal, TaskRef};

const HERE: PartitionId = PartitionId(1);
/// What a store may grow by. Before calls were weighed, each of these tests took several times as much.
const BOUND_BYTES: u64 = 256 << 20;

fn as_holder_of<T>(access: &Access, work: impl AsyncFnOnce(Client) -> T) -> T {
    block_on(async { work(tablestack::global::connect(access, DEADLINE).await.unwrap()).await })
}

/// Sends a call once, just as it is.
fn send(access: &Access, procedure: impl Call) -> Refusal {
    let ask = call(HERE, Invocation::new(None, &procedure), Bytes::new());
    block_on(async { Line::open(access, Service::Requests).await.unwrap().ask(ask).await.unwrap_err() })
}

#[track_caller]
fn assert_exceeds(refusal: Refusal, limit: Limit) {
    assert!(matches!(&refusal, Refusal::TooLarge(excess) if excess.is_of(limit)), "{refusal}");
}

fn edges(job: JobId, chunk: u32, numbers: impl Iterator<Item = u32>) -> Submit {
    let edges = numbers.map(|number| (number, TaskRef { partition: HERE, number: 0 })).collect();
    Submit { job, reuses: false, chunk, tasks: Vec::new(), edges }
}

fn peeks(tag: u64, names: usize, bytes: usize) -> Transact {
    let peek = |name| FileOp::Peek {
        directory: Inode::ROOT,
        name: format!("{:x>bytes$}", format!("{tag}-{name}")).into(),
    };
    Transact { ops: (0..names).map(peek).collect() }
}

#[test]
fn a_call_that_is_too_heavy_is_refused_and_the_refusal_names_its_limit() {
    let cluster = lone_store();
    let (submitter, worker) = (cluster.issue(Role::Submitter, "rogue"), cluster.access("worker.toml"));
    let observer = cluster.issue(Role::Observer, "watcher");
    check_service(&cluster, "before");
    let before = stores_peak(&cluster);

    let scattered = edges(JobId(1), 0, (0..300_000).map(|row| row * 64));
    assert_exceeds(send(&submitter, scattered), limits::ROWS);
    let unopened = edges(JobId(4_000_000_000), 0, 0..1);
    assert_eq!(send(&submitter, unopened), Refusal::Busy);

    let deep = |top| format!("/{top}{}", "/a".repeat(2040)).parse().unwrap();
    let ops = (0..1000).map(|top| FileOp::MakeDirectory { path: deep(top), existing_ok: true }).collect();
    let refusal = send(&worker, Transact { ops });
    assert!(refusal.to_string().contains("at most 131072 rows to touch"), "{refusal}");
    assert!(refusal.to_string().ends_with("this one has 2041000; send it in several"), "{refusal}");

    let crowded = edges(JobId(1), 0, std::iter::repeat_n(0, MAX_CALL_VALUES / 2));
    assert_exceeds(send(&submitter, crowded), limits::VALUES);
    assert_exceeds(send(&observer, peeks(0, 1, MAX_PART_BYTES + 1)), limits::PATH_PART);
    assert_exceeds(send(&observer, peeks(0, PAGE_ROWS + 1, 1)), limits::LOOKUPS);

    check_service(&cluster, "after");
    assert!(stores_peak(&cluster) < before + BOUND_BYTES);
}

#[test]
fn scattered_task_numbers_cost_little_also_at_the_next_start() {
    let cluster = lone_store();
    check_service(&cluster, "before");
    let before = stores_peak(&cluster);
    cluster.with_client(async |client| {
        for name in 0..20 {
            let open = OpenJob { name: name.to_string().into(), block_lines: 1, user: None, reuses: false };
            let job = client.call(PartitionId::MAP, open).await?.id;
            client.call(HERE, edges(job, 0, (0..5000).map(|row| MAX_TASK_NUMBER - 1 - row * 64))).await?;
        }
        Ok(())
    });
    assert!(stores_peak(&cluster) < before + BOUND_BYTES);
    cluster.kill(&["store-1"]);
    cluster.heal();
    check_service(&cluster, "after");
    assert!(stores_peak(&cluster) < before + BOUND_BYTES);
}

#[test]
fn a_call_must_fit_in_the_memory_of_its_store() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--memory-limit=1M"]);
    let heavy = edges(JobId(1), 0, 0..limits::ROWS.max as u32);
    let refusal = send(&cluster.access("access.toml"), heavy);
    assert!(refusal.to_string().ends_with("or give the stores more memory"), "{refusal}");
}

#[test]
fn an_observers_many_lanes_of_lookups_cost_little_and_keep_nobody_out() {
    let cluster = lone_store();
    let observer = cluster.issue(Role::Observer, "rogue");
    check_service(&cluster, "before");
    let before = stores_peak(&cluster);
    let look = async |client: &Client, lane: u64| {
        for round in 0..8 {
            let partition = PartitionId(2 + lane as u16 % 3);
            client.call(partition, peeks(100 * lane + round, 2000, MAX_PART_BYTES)).await?;
        }
        Ok::<_, Error>(())
    };
    std::thread::scope(|scope| {
        scope.spawn(|| check_service(&cluster, "during"));
        let lanes =
            as_holder_of(&observer, async |client| join_all((0..32).map(|lane| look(&client, lane))).await);
        lanes.into_iter().for_each(Result::unwrap);
    });
    assert!(stores_peak(&cluster) < before + BOUND_BYTES);
}

#[test]
fn thousands_of_empty_jobs_cost_little() {
    let cluster = Cluster::start(&["--stores=1", "--workers=1", "--partitions=24"]);
    check_service(&cluster, "before");
    let before = stores_peak(&cluster);
    let run_empty_job = async |client: &Client, name: u32| {
        let open = OpenJob { name: name.to_string().into(), block_lines: 1, user: None, reuses: false };
        let job = client.call(PartitionId::MAP, open).await.unwrap().id;
        let pins = PinBlocks {
            job,
            from: 0,
            hashes: vec![],
            advice: Default::default(),
            last: true,
            estimate: None,
        };
        client.call(PartitionId::MAP, pins).await.unwrap();
        client.call(PartitionId::MAP, SealJob { job, tasks: 0 }).await.unwrap();
    };
    as_holder_of(&cluster.access("access.toml"), async |client| {
        stream::iter(0..10_000).for_each_concurrent(500, |name| run_empty_job(&client, name)).await
    });
    check_service(&cluster, "after");
    assert!(stores_peak(&cluster) < before + BOUND_BYTES / 2);
}
