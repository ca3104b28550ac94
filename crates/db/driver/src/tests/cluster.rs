//! Three stores, each of which answers at once for an owner and for its own holder.

use crate::content::{Blocks, Uploads};
use crate::driver::{Driver, Options};
use crate::error::Result;
use crate::lock::lock;
use crate::network::{Connection, Network};
use crate::tls::responses;
use bytes::Bytes;
use futures::future::{self, BoxFuture, try_join_all};
use futures::{FutureExt, sink, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tablestack_net::{FrameError, FrameReader, FrameWriter};
use tablestack_wire::builtin::AwaitAnswer;
use tablestack_wire::cluster::{ClusterMap, Health, Store, StoreStatus};
use tablestack_wire::content::{BeginUpload, NewContent, Striped};
use tablestack_wire::frames::{Ask, Request, Response, Tell};
use tablestack_wire::limits::BLOCK_BYTES;
use tablestack_wire::procedure::{Answer, Invocation, Opened, Procedure};
use tablestack_wire::volumes::{
    Hint, LocateBlocks, Located, NoteBlocks, OpenVolume, OpenedVolume, Place, Site, TouchVolumes, VolumeId,
};
use tablestack_wire::{HolderId, Name, NodeId, PartitionId, Refusal, Stamp, Time, UploadId, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::sleep;

pub const WORK: PartitionId = PartitionId(1);
pub const HOLDERS: [u64; 3] = [1, 2, 3];
pub const KEPT_LINKS: usize = 20;
pub const TIMEOUT: Duration = Duration::from_secs(15);
/// What one block takes on the thin link.
pub const BLOCK_TIME: Duration = Duration::from_secs(4);
const PACKET_BYTES: usize = 16 << 10;
const UPLOAD: UploadId = UploadId(1);

/// How a holder answers.
#[derive(Clone, Copy, PartialEq)]
pub enum Mood {
    Sound,
    Silent,
    Full,
    /// It sends wrong bytes.
    Lying,
}

#[derive(Default)]
pub struct State {
    /// The connections to these stores share one thin link, and take turns on it.
    pub thin: Vec<u64>,
    /// Each of those connections stands still now and then, as TCP does after a loss.
    pub is_lossy: bool,
    /// The store that is on the client's machine, if any.
    pub local: Option<u64>,
    /// How long each holder takes to answer for a block. It answers for many at once.
    pub delays: BTreeMap<u64, Duration>,
    /// The owner leaves out only a holder that the writer calls down.
    pub keeps_slow_holders: bool,
    /// A volume gets only one holder.
    pub has_one_copy: bool,
    /// No call is answered.
    pub is_leaderless: bool,
    /// Nor is any lookup.
    pub refuses_reads: bool,
    /// So many more calls are refused as expired.
    pub expiries: u32,
    /// Calls are parked, and have expired when their answers are asked for.
    pub parks_in_vain: bool,
    moods: BTreeMap<u64, Mood>,
    /// The blocks that each holder has, by volume and offset.
    pub copies: BTreeSet<(u64, VolumeId, u32)>,
    pub volumes: BTreeMap<VolumeId, Vec<HolderId>>,
    pub closed: BTreeSet<VolumeId>,
    /// The rows of the one upload.
    pub blocks: BTreeMap<u64, Place>,
    /// The blocks that have been put, in however many requests.
    pub puts: u32,
    pub lookups: u32,
}

#[derive(Clone)]
pub struct Cluster {
    state: Arc<Mutex<State>>,
    thin_link: Arc<tokio::sync::Mutex<()>>,
}

pub fn block() -> Bytes {
    vec![1; BLOCK_BYTES].into()
}

pub async fn write(driver: &Driver, blocks: u32) -> Result<NewContent> {
    Uploads::new(driver, WORK).write(stream::iter((0..blocks).map(|_| Ok(block()))), None, 32).await
}

pub async fn read_all(driver: &Driver, striped: &Arc<Striped>) -> Result<()> {
    let blocks = Blocks::new(driver, striped.clone());
    let all = try_join_all((0..striped.blocks()).map(|number| blocks.read(number))).await?;
    assert!(all.iter().all(|bytes| *bytes == block()));
    Ok(())
}

impl Cluster {
    pub fn of_three_stores() -> Cluster {
        Cluster { state: Arc::default(), thin_link: Arc::default() }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }

    pub fn set(&self, holders: &[u64], mood: Mood) {
        self.state().moods.extend(holders.iter().map(|&holder| (holder, mood)));
    }

    pub async fn driver(&self) -> Driver {
        Driver::connect(Arc::new(self.clone()), &["1".into()], Options { timeout: TIMEOUT, seed: 0 })
            .await
            .unwrap()
    }

    /// Writes and links so many blocks.
    pub async fn save(&self, blocks: u32) -> Arc<Striped> {
        self.link(write(&self.driver().await, blocks).await.unwrap())
    }

    /// Checks that all the holders of each block have it.
    pub fn link(&self, content: NewContent) -> Arc<Striped> {
        let mut state = self.state();
        if let NewContent::Placed(blocks) = content {
            state.blocks = (0..).zip(blocks.iter().map(|block| block.place)).collect();
        }
        for Place { volume, span } in state.blocks.values() {
            assert!(state.volumes[volume].iter().all(|it| state.copies.contains(&(
                it.0,
                *volume,
                span.offset
            ))));
        }
        let hint =
            state.blocks.get(&0).map(|&place| Hint { place, holders: state.volumes[&place.volume].clone() });
        let size = (state.blocks.len() * BLOCK_BYTES) as u64;
        Arc::new(Striped { upload: UPLOAD, linked_at: Time(1), size, stripes: vec![WORK], hint })
    }

    fn pipe(&self, store: u64) -> (FrameWriter<DuplexStream>, FrameReader<DuplexStream>) {
        let ((writer, mut from), (mut to, reader)) = (duplex(4 << 20), duplex(4 << 20));
        let link = self.state().thin.contains(&store).then(|| self.thin_link.clone());
        let is_lossy = self.state().is_lossy;
        tokio::spawn(async move {
            let (mut packet, mut packets) = (vec![0; PACKET_BYTES], 0);
            while let Ok(len @ 1..) = from.read(&mut packet).await {
                packets += 1;
                if is_lossy && packets % (100 * store) == 0 {
                    sleep(BLOCK_TIME).await;
                }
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

    async fn serve(
        self,
        store: u64,
        mut asked: FrameReader<DuplexStream>,
        answers: FrameWriter<DuplexStream>,
    ) -> Result<(), FrameError> {
        let answers = Arc::new(tokio::sync::Mutex::new(answers));
        loop {
            while let Some(progress) = asked.progress().await? {
                answers.lock().await.send(&progress).await?;
            }
            let Request { id, ask, .. } = asked.receive().await?;
            let delay = self.state().delays.get(&store).copied().filter(|_| matches!(ask, Ask::Put { .. }));
            let Some(answer) = self.state().answer(store, ask) else { continue };
            let (answers, response) =
                (answers.clone(), Response { stamp: Stamp::default(), tell: Tell::Answer { id, answer } });
            let send = async move { answers.lock().await.send(&response).await };
            match delay {
                Some(delay) => drop(tokio::spawn(sleep(delay).then(|()| send))),
                None => send.await?,
            }
        }
    }
}

impl Network for Cluster {
    fn most_kept_links(&self) -> usize {
        KEPT_LINKS
    }

    fn machine(&self) -> Name {
        self.state().local.map(|store| store.to_string().into()).unwrap_or_default()
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let store = address.parse().unwrap();
        let ((requests, asked), (answers, answered)) = (self.pipe(store), self.pipe(store));
        tokio::spawn(self.clone().serve(store, asked, answers));
        let requests = sink::unfold(requests, |mut requests, request: Request| async move {
            requests.send(&request).await.map_err(io::Error::other).map(|()| requests)
        });
        future::ok(Connection { requests: Box::pin(requests), responses: responses(answered) }).boxed()
    }
}

impl State {
    fn answer(&mut self, store: u64, ask: Ask) -> Option<Answer> {
        Some(match (ask, self.moods.get(&store).copied().unwrap_or(Mood::Sound)) {
            (Ask::Put { .. } | Ask::Get { .. }, Mood::Silent) => return None,
            (Ask::Read { .. }, _) if self.refuses_reads => Err(Refusal::NotLeader { leader: None }),
            (Ask::Call { .. }, _) if self.is_leaderless => Err(Refusal::NotLeader { leader: None }),
            (Ask::Call { .. }, _) if self.expiries > 0 => {
                self.expiries -= 1;
                Err(Refusal::Expired)
            }
            (Ask::Call { .. }, _) if self.parks_in_vain => Err(Refusal::Parked),
            (Ask::Read { .. }, _) if self.parks_in_vain => Ok(codec::encode(&Answer::Err(Refusal::Expired))),
            (Ask::Put { .. }, Mood::Full) => Err(Refusal::Full("no room".into())),
            (Ask::Put { volume, .. }, _) if self.closed.contains(&volume) => Err(Refusal::UploadExpired),
            (Ask::Put { volume, blocks, .. }, _) => {
                self.puts += blocks.len() as u32;
                self.copies.extend(blocks.iter().map(|block| (store, volume, block.offset)));
                Ok(Bytes::new())
            }
            (Ask::Get { .. }, Mood::Lying) => Ok(vec![2; BLOCK_BYTES].into()),
            (Ask::Get { volume, offset, .. }, _) => {
                self.copies.contains(&(store, volume, offset)).then(block).ok_or(Refusal::NoBytes)
            }
            (Ask::Call { invocation, .. } | Ask::Read { read: invocation, .. }, _) => {
                Ok(self.run(&invocation))
            }
            _ => Ok(status(store)),
        })
    }

    fn run(&mut self, invocation: &Invocation) -> Bytes {
        if let Some(OpenVolume { lock, shun, down, .. }) = opened(invocation) {
            let shun = if self.keeps_slow_holders { down } else { shun };
            let mut holders = Vec::from(HOLDERS.map(HolderId));
            holders.retain(|holder| Some(holder) != shun.first());
            holders.truncate(if self.has_one_copy { 1 } else { HOLDERS.len() });
            let volume = VolumeId { owner: WORK, serial: self.volumes.len() as u64, lock };
            self.volumes.insert(volume, holders.clone());
            codec::encode(&OpenedVolume {
                volume,
                holders: sites(holders),
                capacity_bytes: 1 << 40,
                width: 0,
            })
        } else if let Some(TouchVolumes { touch, close }) = opened(invocation) {
            self.closed.extend(close.iter().map(|volume| volume.0));
            codec::encode(&Vec::from_iter(touch.iter().map(|it| it.0).filter(|it| self.closed.contains(it))))
        } else if let Some(NoteBlocks { blocks, .. }) = opened(invocation) {
            assert!(blocks.iter().all(|(_, block)| !self.closed.contains(&block.place.volume)));
            self.blocks.extend(blocks.iter().map(|(number, block)| (*number, block.place)));
            Bytes::new()
        } else if let Some(LocateBlocks { from, .. }) = opened(invocation) {
            self.lookups += 1;
            let blocks = self.blocks.range(from..).map(|(&number, &place)| (number, place)).collect();
            let volumes = self.volumes.clone().into_iter().collect();
            codec::encode(&Located {
                blocks,
                lost: Vec::new(),
                volumes,
                stripes: Vec::new(),
                sites: sites(HOLDERS.map(HolderId).into()),
            })
        } else if let Some(BeginUpload { .. }) = opened(invocation) {
            codec::encode(&UPLOAD)
        } else if let Some(AwaitAnswer { .. }) = opened(invocation) {
            codec::encode(&Answer::Ok(Bytes::new()))
        } else {
            Bytes::new()
        }
    }
}

fn opened<P: Procedure>(invocation: &Invocation) -> Option<P> {
    let opened = Opened::new(&invocation.0).unwrap();
    (opened.procedure == P::SIGNATURE.id).then(|| invocation.procedure().unwrap())
}

fn sites(holders: Vec<HolderId>) -> Vec<Site> {
    let site = |holder: HolderId| Site {
        holder,
        address: holder.0.to_string().into(),
        machine: holder.0.to_string().into(),
        health: Health::Up,
    };
    holders.into_iter().map(site).collect()
}

fn status(store: u64) -> Bytes {
    let stores = HOLDERS.map(|number| Store::new(NodeId(number as u32), &number.to_string(), ""));
    let map = ClusterMap::bootstrap(stores.into(), 3, 1, 1);
    codec::encode(&StoreStatus {
        unchecked_bytes: 0,
        node: NodeId(store as u32),
        map_version: map.version,
        history: map.history(),
        map,
        replicas: Vec::new(),
        short_of: None,
        disk_bytes: None,
        ailment: None,
        consent: None,
        uptime: Default::default(),
        format: tablestack_wire::Format::CURRENT,
        outdated: Vec::new(),
    })
}
