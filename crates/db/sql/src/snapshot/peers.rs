//! A coordinator's connections to the stores that hold partitions' snapshots for it.
//!
//! A connection, or *line*, carries one request at a time. So TCP pushes back on a scan whose reader is
//! slow, and to hang up is to cancel. Lines that come free are parked for the next request.

use super::detour::{Dialed, Dialer};
use super::request::{Reply, Request};
use crate::error::Error;
use crate::sync::lock;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_net::{Connection, Service};
use tablestack_wire::roles::{Credential, Role};
use tablestack_wire::{NodeId, PartitionId, Refusal};
use tokio::time::{Instant, timeout};

/// A store that works on a request says so this often.
pub const HEARTBEAT: Duration = Duration::from_millis(250);
/// One that is silent for this long is taken for paused or cut off.
const SILENCE: Duration = Duration::from_secs(3);
/// For each store.
const PARKED_LINES: usize = 64;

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
    /// What it means for a query that relied on this store's snapshot of a partition.
    pub fn losing(self, partition: PartitionId) -> Error {
        match self {
            Broken::Failed(error) => error,
            Broken::Refused(Refusal::NoSnapshot) => Error::SnapshotLost {
                partition,
                cause: "it has expired, or its store was near --memory-limit".into(),
            },
            other => Error::SnapshotLost { partition, cause: other.to_string() },
        }
    }
}

pub struct Peers {
    pub dialer: Dialer,
    home: NodeId,
    /// How often the store that this process belongs to has not answered in time. It cannot be down, or cut off.
    pub home_silences: AtomicU64,
    /// The other end closes a line that has been idle for longer than this.
    idle_limit: Duration,
    parked: Mutex<BTreeMap<NodeId, Vec<Parked>>>,
    /// Whose queries the lines are for.
    caller: Mutex<Option<Credential>>,
    /// Whether the other stores know `ForCaller`.
    pub may_name_caller: AtomicBool,
}

struct Parked {
    since: Instant,
    connection: Connection,
}

pub struct Line {
    pub store: NodeId,
    connection: Connection,
    /// A detour is not parked, so that the direct way is used again as soon as it works.
    may_be_parked: bool,
    /// Whether its store has said that it works on the rows of the latest request.
    is_toiling: bool,
    reads_rows: bool,
    caller: Option<Credential>,
    peers: Arc<Peers>,
}

impl Peers {
    pub fn new(dialer: Dialer, home: NodeId, idle_limit: Duration) -> Peers {
        Peers {
            dialer,
            home,
            home_silences: AtomicU64::new(0),
            idle_limit,
            parked: Mutex::default(),
            caller: Mutex::default(),
            may_name_caller: AtomicBool::new(false),
        }
    }

    /// No other lock is taken while this one is held.
    pub fn caller(&self) -> Option<Credential> {
        *lock(&self.caller)
    }

    /// The stores count the lines that are parked against the caller that they were dialed for.
    pub fn work_for(&self, caller: Credential) {
        if lock(&self.caller).replace(caller) != Some(caller) {
            lock(&self.parked).clear();
        }
    }

    pub async fn send(self: &Arc<Self>, store: NodeId, request: &Request) -> Result<Line, Broken> {
        let (caller, parked) = (self.caller(), self.unpark(store));
        let is_new = parked.is_none();
        let Dialed { connection, is_detour } = match parked {
            Some(connection) => Dialed { connection, is_detour: false },
            None => self.dial(store).await?,
        };
        let mut line = Line {
            store,
            connection,
            may_be_parked: !is_detour,
            is_toiling: false,
            reads_rows: false,
            caller,
            peers: self.clone(),
        };
        if is_new {
            let first = match caller {
                Some(caller) if store == self.home || self.may_name_caller.load(Relaxed) => {
                    Request::ForCaller(caller)
                }
                _ => Request::For(caller.map_or(Role::Store, |it| it.role)),
            };
            line.send(&first).await?;
        }
        line.send(request).await?;
        Ok(line)
    }

    async fn dial(&self, store: NodeId) -> Result<Dialed, Broken> {
        let began = Instant::now();
        self.dialer.dial(store, Service::Queries).await.map_err(|why| match began.elapsed() < SILENCE {
            true => self.broken(store, why),
            false => self.silent(store, why),
        })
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
        lines.retain(|line| line.since.elapsed() < self.idle_limit);
        lines.pop().map(|line| line.connection)
    }

    pub fn silent(&self, store: NodeId, cause: impl ToString) -> Broken {
        self.home_silences.fetch_add((store == self.home).into(), Relaxed);
        self.broken(store, cause)
    }

    /// Whatever broke one line has probably broken the parked ones too.
    pub fn broken(&self, store: NodeId, cause: impl ToString) -> Broken {
        lock(&self.parked).remove(&store);
        Broken::Line(store, cause.to_string())
    }
}

impl Line {
    pub async fn send(&mut self, request: &Request) -> Result<(), Broken> {
        (self.is_toiling, self.reads_rows) =
            (false, matches!(request, Request::Ask { .. } | Request::Run { .. }));
        match timeout(SILENCE, self.connection.writer.send(request)).await {
            Ok(sent) => sent.map_err(|error| self.peers.broken(self.store, error)),
            Err(_) => Err(self.peers.silent(self.store, "it does not listen")),
        }
    }

    /// The next piece of the answer, or `None` once it is complete.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Broken> {
        loop {
            return match timeout(SILENCE, self.connection.reader.receive()).await {
                Ok(Ok(Reply::Working)) => {
                    self.is_toiling = self.reads_rows;
                    continue;
                }
                Ok(Ok(Reply::HangUpAfterwards)) => {
                    (self.may_be_parked, self.is_toiling) = (false, false);
                    continue;
                }
                Ok(Ok(Reply::Data(data))) => Ok(Some(data)),
                Ok(Ok(Reply::Done)) => Ok(None),
                Ok(Ok(Reply::Refused(refusal))) => Err(Broken::Refused(refusal)),
                Ok(Ok(Reply::Failed(error))) => Err(Broken::Failed(error)),
                Ok(Err(error)) => {
                    let broken = self.peers.broken(self.store, error);
                    Err(if self.is_toiling { Broken::Failed(Error::StoreLost(self.store)) } else { broken })
                }
                Err(_) => Err(self.peers.silent(self.store, "it has fallen silent")),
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
        if lines.len() < PARKED_LINES && self.may_be_parked && self.caller == self.peers.caller() {
            lines.push(Parked { since: Instant::now(), connection: self.connection });
        }
    }
}
