//! Noise, oversized frames and connections that never finish cost bounded memory, and stop nothing.

use super::{Line, block_on, call};
use crate::harness::{Cluster, DEADLINE, noise, peak_memory};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;
use tablestack_net::{Access, Allowance, ConnectError, Connection, Role, Service};
use tablestack_protocol::content::Content;
use tablestack_protocol::frames::{Ask, Request};
use tablestack_protocol::limits::MAX_FRAME_BYTES;
use tablestack_protocol::procedure::Invocation;
use tablestack_protocol::{PartitionId, Refusal, codec};

/// More than any port has seats for strangers.
const STRANGERS: usize = 4500;
/// What a store may grow by under any of this. Far more than that is sent.
const BOUND_BYTES: u64 = 256 << 20;

pub(super) fn allow_many_files() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

pub(super) fn lone_store() -> Cluster {
    allow_many_files();
    Cluster::start(&["--stores=1", "--workers=1"])
}

pub(super) fn stores_peak(cluster: &Cluster) -> u64 {
    peak_memory(cluster.node("store-1").pid.unwrap())
}

/// With new connections to both ports.
pub(super) fn check_service(cluster: &Cluster, job: &str) {
    let writes = [json!({"path": format!("/{job}"), "bytes": 2_000_000})];
    cluster.with_job("run", job, [json!({"id": "task", "sim": {"writes": writes}})]).ok();
    let query = format!("select state from tasks where job = '{job}'");
    assert_eq!(cluster.run(&["sql", &query, "--format=csv"]).ok().text(), "state\ndone\n");
}

fn header(len: usize, checksum: u32) -> Vec<u8> {
    [(len as u32).to_le_bytes(), checksum.to_le_bytes()].concat()
}

#[test]
fn strangers_get_no_answer_and_keep_nobody_out() {
    let cluster = lone_store();
    check_service(&cluster, "before");
    let before = stores_peak(&cluster);
    // The starts of a TLS record, of a request for TLS and of a login of 2 GB, as PostgreSQL has them.
    let openings: [&[u8]; 4] =
        [b"", b"\x16\x03\x01\x3f\xff", b"\0\0\0\x08\x04\xd2\x16\x2f", b"\x7f\xff\xff\xff\0\x03\0\0"];
    for port in cluster.node("store-1").ports {
        let connect = |opening: &[u8]| {
            let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
            socket.set_read_timeout(Some(DEADLINE)).unwrap();
            socket.write_all(opening).map(|()| socket).unwrap()
        };
        for (seed, opening) in (0..40).zip(openings.iter().cycle()) {
            let (mut socket, bytes) = (connect(opening), noise(seed, 1 << 20));
            assert!((0..512).any(|_| socket.write_all(&bytes).is_err()), "port {port} takes endless noise");
        }
        let crowd = if port == cluster.node("store-1").ports[0] { STRANGERS } else { STRANGERS / 7 };
        let idlers: Vec<_> =
            openings[..3].iter().cycle().take(crowd).map(|opening| connect(opening)).collect();
        check_service(&cluster, &format!("during-{port}"));
        for mut idler in idlers {
            let mut told = Vec::new();
            let ended = idler.read_to_end(&mut told);
            assert!(
                !ended.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock),
                "it is kept for ever"
            );
            assert!(told.len() < 512, "port {port} told a stranger {}", String::from_utf8_lossy(&told));
        }
    }
    assert!(stores_peak(&cluster) < before + BOUND_BYTES);
}

#[test]
fn bad_frames_end_only_their_own_connection() {
    let cluster = lone_store();
    let (admin, observer) = (cluster.issue(Role::Admin, "boss"), cluster.issue(Role::Observer, "watcher"));
    let send = async |access: &Access, bytes: Vec<u8>| {
        let mut line = Line::open(access, Service::Requests).await.unwrap();
        let _ = line.connection.writer.send_framed(&bytes).await;
        line
    };
    block_on(async {
        assert!(send(&admin, header(MAX_FRAME_BYTES + 1, 0)).await.ends().await);
        assert!(send(&observer, header(Allowance::of(Role::Observer).frame_bytes + 1, 0)).await.ends().await);
        assert!(send(&admin, [header(3, 0), vec![1, 2, 3]].concat()).await.ends().await);
        // Noise of small numbers often gets some way into a request, and at times all the way.
        for seed in 0..500 {
            let body: Vec<_> = noise(seed, 200).iter().map(|byte| byte % 5).collect();
            send(&observer, [header(body.len(), codec::checksum(&body)), body].concat()).await;
        }
    });
    check_service(&cluster, "after");
}

#[test]
fn one_credential_has_only_so_many_connections_and_unfinished_frames() {
    let cluster = lone_store();
    let (rogue, honest) = (cluster.issue(Role::Observer, "rogue"), cluster.issue(Role::Observer, "honest"));
    check_service(&cluster, "before");
    let (before, allowance) = (stores_peak(&cluster), Allowance::of(Role::Observer));
    let unfinished = [header(allowance.frame_bytes, 0), vec![0; allowance.frame_bytes - 1]].concat();
    block_on(async {
        let mut lines = Vec::new();
        for _ in 0..allowance.connections {
            lines.push(Line::open(&rogue, Service::Requests).await.unwrap());
        }
        let another = Line::open(&rogue, Service::Requests).await;
        assert!(matches!(another, Err(ConnectError::Refused(Refusal::Full(_)))));
        let sending = join_all(lines.iter_mut().map(|line| line.connection.writer.send_framed(&unfinished)));
        let _ = tokio::time::timeout(Duration::from_secs(3), sending).await;

        Line::open(&honest, Service::Requests)
            .await
            .unwrap()
            .ask(Ask::Status { known_map: 0 })
            .await
            .unwrap();
        check_service(&cluster, "during");
        assert!(join_all(lines.iter_mut().take(2).map(Line::ends)).await.into_iter().all(|ends| ends));
    });
    assert!(stores_peak(&cluster) < before + BOUND_BYTES);
}

/// These lines are in the middle of frames that take all of the credential's allowance.
async fn check_that_they_make_way(shared: &Access, mut lines: Vec<Line>) {
    // That is enough for a frame which is in nobody's way.
    let creeping = async {
        loop {
            for line in &mut lines {
                let _ = line.connection.writer.send_framed(&[0; 256 << 10]).await;
            }
            tokio::time::sleep(Duration::from_secs(15)).await;
        }
    };
    let mut honest = Line::open(shared, Service::Requests).await.unwrap();
    let large = call(PartitionId::MAP, Invocation(vec![0; 1 << 20].into()), Bytes::new());
    tokio::select! {
        answered = tokio::time::timeout(DEADLINE, honest.ask(large)) => assert!(answered.is_ok()),
        _ = creeping => {}
    }
}

#[test]
fn frames_that_stand_still_make_way_for_others_of_their_credential() {
    let cluster = lone_store();
    let (shared, allowance) = (cluster.issue(Role::Submitter, "shared"), Allowance::of(Role::Submitter));
    // No socket's buffers hold this much, so the store has made room for the frame by the time that it is sent.
    let begun = [header(allowance.frame_bytes, 0), vec![0; allowance.frame_bytes / 2]].concat();
    block_on(async {
        let mut lines = Vec::new();
        for _ in 0..allowance.arriving_bytes / allowance.frame_bytes {
            let mut line = Line::open(&shared, Service::Requests).await.unwrap();
            line.connection.writer.send_framed(&begun).await.unwrap();
            lines.push(line);
        }
        check_that_they_make_way(&shared, lines).await;
    });
}

#[test]
fn smaller_frames_make_way_too_when_all_stand_still() {
    const BYTES: usize = 4 << 20;
    let cluster = lone_store();
    let (shared, allowance) = (cluster.issue(Role::Submitter, "shared"), Allowance::of(Role::Submitter));
    let begin = async |_| {
        let mut line = Line::open(&shared, Service::Requests).await.unwrap();
        let Connection { reader, writer, .. } = &mut line.connection;
        writer.send_framed(&header(BYTES, 0)).await.unwrap();
        // The store tells of a frame's progress once it has made room for it.
        while tokio::time::timeout(Duration::from_millis(250), reader.receive_bytes()).await.is_err() {
            let _ = writer.send_framed(&[0]).await;
        }
        line
    };
    block_on(async {
        let lines = join_all((0..allowance.arriving_bytes / BYTES).map(begin)).await;
        check_that_they_make_way(&shared, lines).await;
    });
}

#[test]
fn answers_that_an_observer_never_reads_do_not_pile_up() {
    let cluster = lone_store();
    let rogue = cluster.issue(Role::Observer, "rogue");
    cluster.put("/small", &noise(1, 60_000));
    let content =
        cluster.with_client(async |client| Ok(client.files().stat(&"/small".parse()?).await?.content));
    let Some(Content::Small { partition, extent }) = content else { panic!("it is not small") };
    let ask = Ask::Fetch { partition, extents: vec![extent; 250] };
    let request = Request { id: 1, stamp: Default::default(), ask };
    check_service(&cluster, "before");
    let before = stores_peak(&cluster);
    block_on(async {
        let mut lines = Vec::new();
        for _ in 0..100 {
            let mut line = Line::open(&rogue, Service::Requests).await.unwrap();
            line.connection.writer.send(&request).await.unwrap();
            // The answer has begun, or the connection has been closed.
            let _ = line.connection.reader.next_len().await;
            lines.push(line);
        }
        check_service(&cluster, "during");
    });
    assert!(stores_peak(&cluster) < before + 2 * BOUND_BYTES);
}

#[test]
fn two_thousand_workers_that_connect_at_once_all_get_in() {
    let cluster = lone_store();
    let access = cluster.access("worker.toml");
    let connect = async |access: Access| {
        let client = tablestack::global::connect(&access, DEADLINE).await;
        client.unwrap()
    };
    block_on(async {
        let clients = try_join_all((0..2000).map(|_| tokio::spawn(connect(access.clone())))).await.unwrap();
        check_service(&cluster, "during");
        drop(clients);
    });
}
