//! Transfers over links that are slow, to stores that answer at once.

use crate::driver::{Driver, Options};
use crate::error::Error;
use crate::network::{Connection, Network};
use crate::tls::responses;
use bytes::Bytes;
use futures::future::{self, BoxFuture, join_all};
use futures::{FutureExt, sink};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};
use tablestack_net::{FrameError, FrameReader, FrameWriter};
use tablestack_wire::cluster::{ClusterMap, Store, StoreStatus};
use tablestack_wire::content::{Extent, PutBlock, TouchUploads, checksum};
use tablestack_wire::frames::{Ask, Request, Response, Tell};
use tablestack_wire::limits::BLOCK_BYTES;
use tablestack_wire::{NodeId, PartitionId, Refusal, Stamp, UploadId, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

const WORK: PartitionId = PartitionId(1);
const BULK: PartitionId = PartitionId(2);
const BLOCKS: u32 = 32;
/// What one block takes on the thin link.
const BLOCK_TIME: Duration = Duration::from_secs(4);
const PACKET_BYTES: usize = 16 << 10;
/// A block whose first try is lost, and for which there is then no room.
const TOO_MUCH: &[u8] = b"too much";

/// The connections to some stores share one thin link, and take turns on it.
struct Thin {
    to: Vec<NodeId>,
    link: Arc<Mutex<()>>,
}

fn map() -> ClusterMap {
    let stores = (1..=3).map(|number| Store::new(NodeId(number), &number.to_string(), ""));
    ClusterMap::bootstrap(stores.collect(), 3, 1, 1)
}

impl Thin {
    fn pipe(&self, store: NodeId) -> (FrameWriter<DuplexStream>, FrameReader<DuplexStream>) {
        let ((writer, mut from), (mut to, reader)) = (duplex(4 << 20), duplex(4 << 20));
        let link = self.to.contains(&store).then(|| self.link.clone());
        tokio::spawn(async move {
            let mut packet = vec![0; PACKET_BYTES];
            while let Ok(len @ 1..) = from.read(&mut packet).await {
                if let Some(link) = &link {
                    let _turn = link.lock().await;
                    sleep(BLOCK_TIME * len as u32 / BLOCK_BYTES as u32).await;
                }
                to.write_all(&packet[..len]).await?;
            }
            io::Result::Ok(())
        });
        (FrameWriter::new(writer), FrameReader::new(reader))
    }
}

impl Network for Thin {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let node = NodeId(address.parse().unwrap());
        let ((requests, asked), (answers, answered)) = (self.pipe(node), self.pipe(node));
        tokio::spawn(serve(node, asked, answers));
        let requests = sink::unfold(requests, |mut requests, request: Request| async move {
            requests.send(&request).await.map_err(io::Error::other).map(|()| requests)
        });
        future::ok(Connection { requests: Box::pin(requests), responses: responses(answered) }).boxed()
    }
}

async fn serve(
    node: NodeId,
    mut asked: FrameReader<DuplexStream>,
    mut answers: FrameWriter<DuplexStream>,
) -> Result<(), FrameError> {
    let mut has_lost_one = false;
    loop {
        while let Some(progress) = asked.progress().await? {
            answers.send(&progress).await?;
        }
        let Request { id, ask, .. } = asked.receive().await?;
        let answer = match ask {
            Ask::Fetch { .. } => Ok(codec::encode(&vec![block()])),
            Ask::Call { blob, .. } if blob == TOO_MUCH => match mem::replace(&mut has_lost_one, true) {
                true => Err(Refusal::Full("no room".into())),
                false => continue,
            },
            Ask::Call { partition: BULK, .. } => Ok(codec::encode(&0u32)),
            Ask::Call { .. } => Ok(Bytes::new()),
            _ => {
                let (map, (replicas, short_of, ailment)) = (map(), Default::default());
                let (map_version, history) = (map.version, map.history());
                Ok(codec::encode(&StoreStatus {
                    node,
                    map,
                    map_version,
                    history,
                    replicas,
                    short_of,
                    disk_bytes: None,
                    ailment,
                    consent: None,
                    uptime: Default::default(),
                }))
            }
        };
        answers.send(&Response { stamp: Stamp::default(), tell: Tell::Answer { id, answer } }).await?;
    }
}

fn block() -> Bytes {
    vec![1; BLOCK_BYTES].into()
}

/// Its timeout is shorter than one block takes.
async fn driver_with_thin_link_to(stores: &[NodeId]) -> Driver {
    let network = Arc::new(Thin { to: stores.into(), link: Arc::default() });
    Driver::connect(network, &["1".into()], Options { timeout: BLOCK_TIME / 2, seed: 0 }).await.unwrap()
}

/// Asks for all blocks at once, and says how long they take.
async fn fetch_all(driver: &Driver) -> Duration {
    let extent = [Extent { len: BLOCK_BYTES as u32, checksum: checksum(&block()), ..Extent::default() }];
    let began = Instant::now();
    for fetched in join_all((0..BLOCKS).map(|_| driver.fetch(BULK, &extent))).await {
        assert!(fetched.unwrap() == [block()]);
    }
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn fetches_that_move_end_and_few_are_sent_twice() {
    let took = fetch_all(&driver_with_thin_link_to(&map().partitions[&BULK].replicas).await).await;
    assert!(took < BLOCK_TIME * BLOCKS * 5 / 4, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn fetches_go_round_the_only_replica_whose_link_is_thin() {
    let took = fetch_all(&driver_with_thin_link_to(&map().partitions[&BULK].replicas[..1]).await).await;
    assert!(took < BLOCK_TIME, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn uploads_that_move_end_and_none_is_sent_twice() {
    let (driver, began) = (driver_with_thin_link_to(&map().partitions[&BULK].replicas).await, Instant::now());
    let put = PutBlock { upload: UploadId(1), block: 0, checksum: 0 };
    for saved in join_all((0..BLOCKS).map(|_| driver.call_with(BULK, put.clone(), block()))).await {
        saved.unwrap();
    }
    assert!(began.elapsed() < BLOCK_TIME * BLOCKS * 21 / 20, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_heartbeat_does_not_wait_behind_a_large_call() {
    let driver = driver_with_thin_link_to(&map().partitions[&WORK].replicas).await;
    let touch = || TouchUploads { uploads: Vec::new() };
    let heartbeat = async {
        sleep(BLOCK_TIME / 4).await;
        let began = Instant::now();
        driver.call(WORK, touch()).await.unwrap();
        began.elapsed()
    };
    let (large, took) = future::join(driver.call_with(WORK, touch(), block()), heartbeat).await;
    large.unwrap();
    assert!(took < BLOCK_TIME / 4, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_block_that_finds_no_room_is_told_so_though_an_earlier_try_went_unanswered() {
    let driver = driver_with_thin_link_to(&[]).await.with_timeout(Duration::from_secs(15));
    let put = PutBlock { upload: UploadId(1), block: 0, checksum: 0 };
    let error = driver.call_with(BULK, put, TOO_MUCH.into()).await.unwrap_err();
    assert!(matches!(error, Error::Refused(Refusal::Full(_))), "{error}");
}

#[tokio::test(start_paused = true)]
async fn fetches_that_nobody_polls_hold_up_no_others() {
    let driver = driver_with_thin_link_to(&[]).await;
    let mut paused = fetch_all(&driver).boxed();
    assert!((&mut paused).now_or_never().is_none());
    assert_eq!(fetch_all(&driver).await, Duration::ZERO);
    paused.await;
}

#[tokio::test(start_paused = true)]
async fn uploads_that_begin_together_are_not_taken_to_have_overtaken_each_other() {
    let driver = driver_with_thin_link_to(&map().partitions[&BULK].replicas).await;
    let put = PutBlock { upload: UploadId(1), block: 0, checksum: 0 };
    for saved in join_all((0..200).map(|_| driver.call_with(BULK, put.clone(), block()))).await {
        saved.unwrap();
    }
}
