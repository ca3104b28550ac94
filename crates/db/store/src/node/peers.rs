//! Reaching other stores.
//!
//! A store fetches from them to mend its blob log, and for clients, from partitions that it does not have. Each such
//! connection carries one fetch at a time, and a few are kept for each peer.

use super::hello::{Hello, Purpose};
use super::maps::Maps;
use crate::Settings;
use crate::error::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use tablestack_net::{Connection, Connector, FrameReader, Gate, Service};
use tablestack_wire::cluster::{Health, StoreStatus};
use tablestack_wire::content::Extent;
use tablestack_wire::frames::{Ask, Request, Response, Tell};
use tablestack_wire::procedure::Answer;
use tablestack_wire::{Name, NodeId, PartitionId, Refusal, Stamp, codec};
use tokio::io::AsyncRead;
use tokio::sync::Semaphore;
use tokio::time::error::Elapsed;
use tokio::time::timeout;

const CONNECTIONS_A_PEER: usize = 4;
/// A peer whose answer makes no progress for this long is left alone for a while, so that it delays only one fetch.
const PATIENCE: Duration = Duration::from_secs(3);
const LEFT_ALONE: Duration = Duration::from_secs(10);

/// Why a fetch has brought nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Miss {
    /// Every other store has said that it lacks some of the bytes.
    Denied,
    /// A store that is down, or is no voter, has not said.
    Absent,
    /// A voter that is up has not said.
    Unanswered,
}

pub struct Peers {
    here: NodeId,
    application: Name,
    connector: Connector,
    gate: Gate,
    maps: Arc<Maps>,
    fetched_from: Mutex<BTreeMap<NodeId, Arc<Peer>>>,
}

struct Peer {
    turns: Semaphore,
    idle: Mutex<Vec<Connection>>,
    silent_at: Mutex<Option<Instant>>,
}

impl Default for Peer {
    fn default() -> Peer {
        Peer {
            turns: Semaphore::new(CONNECTIONS_A_PEER),
            idle: Mutex::default(),
            silent_at: Mutex::default(),
        }
    }
}

impl Peers {
    pub fn new(settings: &Settings, gate: Gate, maps: Arc<Maps>) -> Result<Peers> {
        let application = Name::new_static(settings.application.name());
        let connector = Connector::new(&settings.access)?;
        Ok(Peers { here: settings.node, application, connector, gate, maps, fetched_from: Mutex::default() })
    }

    /// Opens a connection to another store.
    pub async fn dial(&self, to: NodeId, purpose: Purpose) -> Result<Connection, String> {
        let map = self.maps.kept();
        let store = map.stores.get(&to).ok_or("it is not in the map")?;
        let connection = self.connector.connect_to(&store.address, Service::Replication).await;
        let mut connection = connection.map_err(|error| error.to_string())?;
        self.gate.admit(connection.peer).map_err(|refusal| refusal.to_string())?;
        let hello = Hello { from: self.here, to, application: self.application.clone(), purpose };
        connection.writer.send(&hello).await.map_err(|error| error.to_string())?;
        Ok(connection)
    }

    /// The encoded answer of the first other voter that has all of the extents.
    pub async fn fetch(&self, partition: PartitionId, extents: &[Extent]) -> Result<Bytes, Miss> {
        let map = self.maps.kept();
        let voters = &map.partitions.get(&partition).ok_or(Miss::Unanswered)?.replicas;
        let mut miss = Miss::Denied;
        for &id in voters.iter().filter(|&&id| id != self.here) {
            match self.ask(id, Ask::Fetch { partition, extents: extents.to_vec() }).await {
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(Refusal::NoBytes)) => {}
                _ if map.is_removed(id) => {}
                _ if map.stores[&id].health == Health::Up => miss = Miss::Unanswered,
                _ => miss = miss.max(Miss::Absent),
            }
        }
        Err(miss)
    }

    /// Like [`fetch`](Self::fetch), but then asks all other stores too, since any may have had a replica.
    pub async fn seek(&self, partition: PartitionId, extents: &[Extent]) -> Result<Bytes, Miss> {
        let map = self.maps.kept();
        let mut miss = match self.fetch(partition, extents).await {
            Ok(answer) => return Ok(answer),
            Err(miss) => miss,
        };
        for (id, _) in map.members().filter(|&(id, _)| id != self.here && !map.is_voter(id, partition)) {
            match self.ask(id, Ask::Fetch { partition, extents: extents.to_vec() }).await {
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(Refusal::NoBytes)) => {}
                _ => miss = miss.max(Miss::Absent),
            }
        }
        // A store that has stopped being a voter meanwhile may have been left out.
        Err(if self.maps.kept().version == map.version { miss } else { Miss::Unanswered })
    }

    /// What another store believes, without its map.
    pub async fn status(&self, of: NodeId) -> Option<StoreStatus> {
        codec::decode(&self.ask(of, Ask::Status { known_map: u64::MAX }).await?.ok()?).ok()
    }

    /// The same with its map, for as long as the caller cares to wait.
    pub async fn status_with_map(&self, of: NodeId) -> Option<StoreStatus> {
        let request = Request { id: 0, stamp: Stamp::default(), ask: Ask::Status { known_map: 0 } };
        codec::decode(&Peer::default().ask(self, of, &request, &Patience::default()).await?.ok()?).ok()
    }

    async fn ask(&self, id: NodeId, ask: Ask) -> Option<Answer> {
        let peer = self.fetched_from.lock().entry(id).or_default().clone();
        peer.ask_unless_silent(self, id, &Request { id: 0, stamp: Stamp::default(), ask }).await
    }
}

impl Peer {
    async fn ask_unless_silent(&self, peers: &Peers, id: NodeId, request: &Request) -> Option<Answer> {
        if self.silent_at.lock().is_some_and(|at| at.elapsed() < LEFT_ALONE) {
            return None;
        }
        let patience = Patience::default();
        let answer = patience.limit(self.ask(peers, id, request, &patience)).await;
        answer.inspect_err(|_| *self.silent_at.lock() = Some(Instant::now())).ok()?
    }

    async fn ask(&self, peers: &Peers, id: NodeId, request: &Request, patience: &Patience) -> Option<Answer> {
        let _turn = self.turns.acquire().await;
        // An idle connection may have broken since it was used, which says nothing about a new one.
        while let Some(kept) = self.take_idle() {
            if peers.gate.would_admit(kept.peer).is_ok()
                && let Some(answer) = self.ask_on(kept, request, patience).await
            {
                return Some(answer);
            }
        }
        self.ask_on(peers.dial(id, Purpose::Fetch).await.ok()?, request, patience).await
    }

    fn take_idle(&self) -> Option<Connection> {
        self.idle.lock().pop()
    }

    async fn ask_on(
        &self,
        mut connection: Connection,
        request: &Request,
        patience: &Patience,
    ) -> Option<Answer> {
        connection.writer.send(request).await.ok()?;
        let Tell::Answer { answer, .. } = patience.receive(&mut connection.reader).await?.tell else {
            return None;
        };
        self.idle.lock().push(connection);
        Some(answer)
    }
}

/// Times one request from its last progress.
#[derive(Default)]
struct Patience {
    has_moved: AtomicBool,
}

impl Patience {
    async fn limit<T>(&self, asking: impl Future<Output = T>) -> Result<T, Elapsed> {
        let mut asking = pin!(asking);
        loop {
            let answer = timeout(PATIENCE, &mut asking).await;
            if answer.is_ok() || !self.has_moved.swap(false, Ordering::Relaxed) {
                return answer;
            }
        }
    }

    async fn receive(&self, reader: &mut FrameReader<impl AsyncRead + Unpin>) -> Option<Response> {
        while reader.progress().await.ok()?.is_some() {
            self.has_moved.store(true, Ordering::Relaxed);
        }
        reader.receive().await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_net::append_frame;
    use tokio::io::{AsyncWriteExt, duplex};
    use tokio::time::sleep;

    /// Whether an answer is received, of which a byte comes each second until `unsent` are left.
    async fn is_received(unsent: usize) -> bool {
        let tell = Tell::Answer { id: 0, answer: Ok(vec![1; 100].into()) };
        let (mut frame, (mut near, far)) = (Vec::new(), duplex(1000));
        append_frame(&Response { stamp: Stamp::default(), tell }, &mut frame).unwrap();
        let (first, rest) = frame[..frame.len() - unsent].split_at(20);
        let trickle = async {
            for piece in [first].into_iter().chain(rest.chunks(1)) {
                near.write_all(piece).await.unwrap();
                sleep(Duration::from_secs(1)).await;
            }
        };
        let (patience, mut reader) = (Patience::default(), FrameReader::new(far));
        let ((), answer) = tokio::join!(trickle, patience.limit(patience.receive(&mut reader)));
        matches!(answer, Ok(Some(_)))
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_is_waited_for_as_long_as_its_answer_keeps_coming() {
        assert!(is_received(0).await && !is_received(1).await);
    }
}
