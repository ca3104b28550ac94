//! The SQL service of one store: its threads, its port and its limits.

use crate::STACK_BYTES;
use crate::client::{Client, Login};
use crate::plan::Engine;
use crate::runner::{Greeting, Pool, Setup};
use crate::snapshot::{Cluster, Holder};
use crate::wire::{Port, Relay};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tablestack_kernel::Kernel;
use tablestack_net::{Access, AccessError, Connection, Gate, Role, Service};
use tablestack_protocol::cluster::ClusterMap;
use tablestack_protocol::{Epoch, NodeId, PartitionId, Refusal};
use tokio::runtime::{self, Runtime};

/// Against a busy replica's thread, this gets about a quarter of a core.
const NICENESS: i32 = 5;

/// The frozen images of the partitions that this store leads.
pub trait Images: Send + Sync {
    fn image(&self, partition: PartitionId, epoch: Epoch) -> BoxFuture<'_, Result<Arc<Kernel>, Refusal>>;

    /// Says that nobody will ask for an image of this epoch again.
    fn release(&self, epoch: Epoch);
}

#[derive(Clone)]
pub struct Settings {
    /// A store's credentials.
    pub access: Access,
    pub gate: Gate,
    pub node: NodeId,
    pub map: ClusterMap,
    pub limits: Limits,
    /// Clients are told of it with their password.
    pub http_port: u16,
    /// For the threads that run queries. A panic on one of them need not end the process.
    pub thread_name: &'static str,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limits {
    /// The longest that a statement runs, and that a transaction keeps its snapshot.
    pub timeout: Duration,
    /// For all of this store's runners together, and as much again for the fragments that it runs itself.
    pub memory_bytes: usize,
    pub threads: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Access(#[from] AccessError),
    #[error("cannot start the SQL service: {0}")]
    Io(#[from] io::Error),
}

/// It serves until it is dropped.
pub struct Server {
    port: u16,
    http_port: u16,
    sessions: Sessions,
    gate: Gate,
    holder: Holder,
    _threads: Runtime,
}

/// Sessions for the store's other ports, which check credentials and bound their number themselves.
#[derive(Clone)]
pub struct Sessions {
    relay: Arc<Relay>,
    threads: runtime::Handle,
}

impl Sessions {
    pub fn open(&self, role: Role) -> Client {
        let ((ours, theirs), relay) = (tokio::io::duplex(64 << 10), self.relay.clone());
        self.threads.spawn(async move {
            let (reader, writer) = tokio::io::split(theirs);
            relay.serve(reader, writer, &Greeting { role, version: (3, 0) }, &Default::default()).await
        });
        Client::over(ours)
    }
}

impl Server {
    pub fn start(
        Settings { access, gate, node, map, limits, http_port, thread_name }: Settings,
        listener: std::net::TcpListener,
    ) -> Result<Server, StartError> {
        let threads = start_threads(thread_name, limits.threads)?;
        let _inside = threads.enter();
        listener.set_nonblocking(true)?;
        let number = listener.local_addr()?.port();
        let engine = Engine::new(limits.memory_bytes).map_err(io::Error::other)?;
        let holder =
            Holder::new(&engine, threads.handle().clone(), Cluster::new(&access, node, &map, limits)?);
        let pool = Pool::new(Setup { access: access.clone(), node, map, limits })?;
        let relay = Arc::new(Relay::new(pool, limits.timeout));
        let port = Port::new(&access, gate.clone(), relay.clone())?;
        let sessions = Sessions { relay, threads: threads.handle().clone() };
        threads.spawn(port.serve(tokio::net::TcpListener::from_std(listener)?));
        Ok(Server { port: number, http_port, sessions, gate, holder, _threads: threads })
    }

    pub fn sessions(&self) -> Sessions {
        self.sessions.clone()
    }

    /// Serves a connection to the store's own port: a client that wants to know how to log in, or a store
    /// that coordinates queries, which may be this one.
    pub async fn serve(&self, mut connection: Connection, images: &dyn Images) {
        let served = match connection.service {
            Service::Queries => self.holder.serve(connection, images).await,
            _ => {
                let login = Login {
                    port: self.port,
                    http_port: self.http_port,
                    password: self.gate.password(connection.peer),
                };
                connection.writer.send(&login).await
            }
        };
        if let Err(error) = served {
            tracing::debug!(%error, "a connection for queries has ended");
        }
    }
}

fn start_threads(name: &str, count: usize) -> io::Result<Runtime> {
    runtime::Builder::new_multi_thread()
        .worker_threads(count)
        .max_blocking_threads(count)
        .thread_name(name)
        .thread_stack_size(STACK_BYTES)
        .on_thread_start(lower_priority)
        .enable_all()
        .build()
}

/// Elsewhere than on Linux, a priority is the whole process's.
fn lower_priority() {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::setpriority_process(None, NICENESS)
    {
        tracing::debug!(%error, "cannot lower the priority of queries");
    }
}
