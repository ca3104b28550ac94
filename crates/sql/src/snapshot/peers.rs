//! What a coordinator and the stores that hold its images say to each other, on the stores' own port.
//!
//! A connection, or *line*, carries one request at a time. So TCP pushes back on a scan whose reader is
//! slow, and to hang up is to cancel. Lines that come free are parked for the next request.

use super::questions::AnyQuestion;
use crate::error::Error;
use crate::lock;
use crate::tables::Given;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_net::{Connection, Connector, Service};
use tablestack_protocol::cluster::ClusterMap;
use tablestack_protocol::{Epoch, Name, NodeId, PartitionId, Refusal};
use tokio::time::{Instant, timeout};

/// A store that works on a request says so this often.
pub const HEARTBEAT: Duration = Duration::from_millis(250);
/// One that is silent for this long is taken for paused or cut off.
const SILENCE: Duration = Duration::from_secs(3);
/// For each store.
const PARKED_LINES: usize = 64;

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Is answered with a new epoch and the map, and keeps that epoch open until this line's next request.
    Open,
    /// Keeps the image until this line's next request.
    Hold {
        epoch: Epoch,
        partition: PartitionId,
    },
    Ask {
        epoch: Epoch,
        partition: PartitionId,
        question: AnyQuestion,
    },
    Run {
        epoch: Epoch,
        partition: PartitionId,
        plan: Bytes,
        given: Arc<Given>,
    },
    /// It only ends what the line holds, and has no reply.
    LetGo,
    /// Nobody will ask for an image of this epoch again. It has no reply.
    Release(Epoch),
}

/// The last three end a request.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    Working,
    Data(Bytes),
    Done,
    Refused(Refusal),
    Failed(Error),
}

#[derive(Debug, thiserror::Error)]
pub enum Broken {
    #[error("store {0} cannot be reached: {1}")]
    Line(NodeId, String),
    #[error(transparent)]
    Refused(Refusal),
    #[error(transparent)]
    Failed(Error),
}

impl Broken {
    /// What it means for a query that relied on this store's image of a partition.
    pub fn losing(self, partition: PartitionId) -> Error {
        match self {
            Broken::Failed(error) => error,
            other => Error::SnapshotLost { partition, cause: other.to_string() },
        }
    }
}

pub struct Peers {
    connector: Connector,
    addresses: Mutex<BTreeMap<NodeId, Name>>,
    /// The other end closes a line that has been idle for longer than this.
    idle_limit: Duration,
    parked: Mutex<BTreeMap<NodeId, Vec<(Instant, Connection)>>>,
}

pub struct Line {
    pub store: NodeId,
    connection: Connection,
    peers: Arc<Peers>,
}

impl Peers {
    pub fn new(connector: Connector, idle_limit: Duration) -> Peers {
        Peers { connector, addresses: Mutex::default(), idle_limit, parked: Mutex::default() }
    }

    pub fn learn(&self, map: &ClusterMap) {
        lock(&self.addresses).extend(map.members().map(|(id, store)| (id, store.address.clone())));
    }

    pub async fn send(self: &Arc<Self>, store: NodeId, request: &Request) -> Result<Line, Broken> {
        let connection = match self.unpark(store) {
            Some(connection) => connection,
            None => self.dial(store).await?,
        };
        let mut line = Line { store, connection, peers: self.clone() };
        line.send(request).await?;
        Ok(line)
    }

    /// Sends a request that is answered in one piece.
    pub async fn exchange(self: &Arc<Self>, store: NodeId, request: &Request) -> Result<Bytes, Broken> {
        let mut line = self.send(store, request).await?;
        let answer = line.answer().await?;
        line.park();
        Ok(answer)
    }

    fn unpark(&self, store: NodeId) -> Option<Connection> {
        let mut parked = lock(&self.parked);
        let lines = parked.get_mut(&store)?;
        lines.retain(|(since, _)| since.elapsed() < self.idle_limit);
        lines.pop().map(|(_, connection)| connection)
    }

    async fn dial(&self, store: NodeId) -> Result<Connection, Broken> {
        let address = lock(&self.addresses).get(&store).cloned().unwrap_or_default();
        let dialled = self.connector.connect_to(&address, Service::Queries).await;
        dialled.map_err(|error| self.broken(store, error))
    }

    /// Whatever broke one line has probably broken the parked ones too.
    fn broken(&self, store: NodeId, cause: impl ToString) -> Broken {
        lock(&self.parked).remove(&store);
        Broken::Line(store, cause.to_string())
    }
}

impl Line {
    pub async fn send(&mut self, request: &Request) -> Result<(), Broken> {
        match timeout(SILENCE, self.connection.writer.send(request)).await {
            Ok(sent) => sent.map_err(|error| self.peers.broken(self.store, error)),
            Err(_) => Err(self.peers.broken(self.store, "it does not listen")),
        }
    }

    /// The next piece of the answer, or `None` once it is complete.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Broken> {
        loop {
            return match timeout(SILENCE, self.connection.reader.receive()).await {
                Ok(Ok(Reply::Working)) => continue,
                Ok(Ok(Reply::Data(data))) => Ok(Some(data)),
                Ok(Ok(Reply::Done)) => Ok(None),
                Ok(Ok(Reply::Refused(refusal))) => Err(Broken::Refused(refusal)),
                Ok(Ok(Reply::Failed(error))) => Err(Broken::Failed(error)),
                Ok(Err(error)) => Err(self.peers.broken(self.store, error)),
                Err(_) => Err(self.peers.broken(self.store, "it has fallen silent")),
            };
        }
    }

    /// An answer that comes in one piece.
    pub async fn answer(&mut self) -> Result<Bytes, Broken> {
        let mut answer = Bytes::new();
        while let Some(data) = self.next().await? {
            answer = data;
        }
        Ok(answer)
    }

    /// Only for a line whose last request has ended.
    pub fn park(self) {
        let mut parked = lock(&self.peers.parked);
        let lines = parked.entry(self.store).or_default();
        if lines.len() < PARKED_LINES {
            lines.push((Instant::now(), self.connection));
        }
    }
}
