//! What is never logged costs a bounded amount too: fetches, waiting reads, pipelined reads and sockets.

use super::abuse::{allow_many_files, check_service, lone_store, stores_peak};
use super::{Line, block_on};
use crate::harness::{Cluster, Outcome, tablestack};
use futures::future::join_all;
use serde_json::json;
use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::Duration;
use tablestack_net::{ConnectError, Role, Service};
use tablestack_protocol::content::{Address, Extent, Segment};
use tablestack_protocol::frames::{Ask, Request, Response, Tell};
use tablestack_protocol::jobs::GetJob;
use tablestack_protocol::procedure::{Answer, Invocation, Read};
use tablestack_protocol::tasks::{ListTasks, TaskFilter};
use tablestack_protocol::{JobId, PartitionId, Refusal, codec};

/// What a store may grow by. Without its bounds, each of these tests takes several times as much.
const BOUND_BYTES: u64 = 512 << 20;

fn read(partition: PartitionId, read: &impl Read, wait_ms: u32) -> Ask {
    Ask::Read { partition, read: Invocation::new(None, read), wait_ms }
}

impl Line {
    /// Sends so many copies of a request in one write.
    async fn flood(&mut self, ask: &Ask, copies: u64) {
        for id in 1..=copies {
            self.connection
                .writer
                .push(&Request { id, stamp: Default::default(), ask: ask.clone() })
                .unwrap();
        }
        // The store may hang up meanwhile.
        let _ = self.connection.writer.flush().await;
    }

    /// There is none if the store has hung up.
    async fn next_answer(&mut self) -> Option<Answer> {
        loop {
            let Response { tell, .. } = self.connection.reader.receive().await.ok()?;
            if let Tell::Answer { answer, .. } = tell {
                return Some(answer);
            }
        }
    }
}

#[test]
fn an_observers_large_fetches_take_turns() {
    let cluster = lone_store();
    let rogue = cluster.issue(Role::Observer, "rogue");
    check_service(&cluster, "before");
    let before = stores_peak(&cluster);
    // What was never written reads as zeros.
    let address = Address { segment: Segment { term: 99, number: 99 }, offset: 0 };
    let extent = Extent { address, len: 30 << 20, checksum: codec::checksum(&vec![0; 30 << 20]) };
    let fetch = Ask::Fetch { partition: PartitionId(1), extents: vec![extent] };
    block_on(async {
        let mut lines = join_all((0..100).map(|_| Line::open(&rogue, Service::Requests))).await;
        for line in lines.iter_mut().flatten() {
            line.flood(&fetch, 1).await;
        }
        // Each answer has begun, or its connection has been closed.
        join_all(lines.iter_mut().flatten().map(|line| line.connection.reader.next_len())).await;
        check_service(&cluster, "during");
    });
    assert!(stores_peak(&cluster) < before + BOUND_BYTES);
    assert_eq!(cluster.run_as("rogue", &["fs", "get", "/before", "-"]).ok().stdout.len(), 2_000_000);
}

#[test]
fn only_so_many_of_an_observers_reads_wait() {
    let cluster = lone_store();
    let rogue = cluster.issue(Role::Observer, "rogue");
    cluster.with_job("submit", "endless", [json!({"id": "task", "slots": 1000, "sim": {}})]).ok();
    let wait = read(PartitionId::MAP, &GetJob { name: "endless".into(), settled: true }, 30_000);
    block_on(async {
        let mut line = Line::open(&rogue, Service::Requests).await.unwrap();
        line.flood(&wait, 10_000).await;
        assert_eq!(line.next_answer().await, Some(Err(Refusal::Busy)));
        check_service(&cluster, "during");
    });
}

#[test]
fn an_observers_pipelined_reads_do_not_pile_up() {
    let cluster = Cluster::start(&["--stores=1", "--workers=1", "--partitions=1"]);
    let rogue = cluster.issue(Role::Observer, "rogue");
    cluster.with_job("run", "long", (0..5000).map(|n| json!({"id": format!("{n:0>150}"), "sim": {}}))).ok();
    let before = stores_peak(&cluster);
    let list = read(PartitionId(1), &ListTasks { job: JobId(1), from: 0, filter: TaskFilter::All }, 0);
    block_on(async {
        let mut line = Line::open(&rogue, Service::Requests).await.unwrap();
        assert!(line.ask(list.clone()).await.unwrap().len() > 200_000);
        line.flood(&list, 10_000).await;
        for _ in 0..10_000 {
            if line.next_answer().await.is_none() {
                break;
            }
        }
    });
    check_service(&cluster, "after");
    assert!(stores_peak(&cluster) < before + BOUND_BYTES);
}

#[test]
fn sockets_leave_a_store_its_own_files_and_an_admin_a_place() {
    const FILES: usize = 1024;
    allow_many_files();
    let cluster = Cluster::unstarted();
    let up = tablestack(&["up", "--stores=1", "--workers=1", "--partitions=2", "--disk-reserve=16M"]);
    let mut limited = Command::new("prlimit");
    limited.arg(format!("--nofile={FILES}")).arg(up.get_program()).args(up.get_args());
    Outcome::of(limited.args(["--dir", &cluster.path(""), "--timeout=120"]), &[]).ok();
    check_service(&cluster, "before");
    let store = cluster.node("store-1");
    let open_files = || fs::read_dir(format!("/proc/{}/fd", store.pid.unwrap())).unwrap().count();
    block_on(async {
        let mut lines = Vec::new();
        for access in [cluster.issue(Role::Submitter, "rogue"), cluster.access("worker.toml")] {
            let refusal = loop {
                match Line::open(&access, Service::Requests).await {
                    Ok(line) => lines.push(line),
                    Err(refusal) => break refusal,
                }
            };
            assert!(matches!(refusal, ConnectError::Refused(Refusal::Full(_))), "{refusal}");
        }
        assert!(lines.len() > FILES / 3);
        // A full backlog leaves a stranger outside, which is as good.
        let knock = |port| {
            TcpStream::connect_timeout(&SocketAddr::from(([127, 0, 0, 1], port)), Duration::from_secs(1))
        };
        let crowd = |port| (0..FILES / 4).map_while(|_| knock(port).ok()).collect::<Vec<_>>();
        let _strangers: Vec<_> = store.ports.iter().map(|&port| crowd(port)).collect();
        cluster.put("/during", &vec![1; 5_000_000]);
        assert!(open_files() < FILES / 8 * 7);
    });
    check_service(&cluster, "after");
    assert!(!cluster.log("store-1").contains("Too many open files"));
}
