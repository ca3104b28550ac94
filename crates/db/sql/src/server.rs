//! The SQL service of one store: its threads, its port and its limits.

use crate::catalog::Catalog;
use crate::holder::{Holder, Snapshots};
use crate::limits::{Limits, STACK_BYTES};
use crate::plan::Engine;
use crate::port::{Port, Relay};
use crate::runner::{Greeting, Pool, Setup};
use crate::snapshot::Cluster;
use std::io;
use std::sync::Arc;
use tablestack_net::{Access, AccessError, Connection, Gate, Service};
use tablestack_sql_client::{Client, Login};
use tablestack_wire::NodeId;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::roles::Credential;
use tokio::runtime::{self, Runtime};

/// Against a busy replica's thread, this gets about a quarter of a core.
const NICENESS: i32 = 5;

#[derive(Clone)]
pub struct Settings {
    /// The program must give the same to [its runners](crate::run_runner).
    pub catalog: &'static Catalog,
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
    pub fn open(&self, caller: Credential) -> Client {
        let ((ours, theirs), relay) = (tokio::io::duplex(64 << 10), self.relay.clone());
        self.threads.spawn(async move {
            let (reader, writer) = tokio::io::split(theirs);
            let greeting = Greeting { caller, version: (3, 0), settings: Vec::new() };
            let (_, never_cancelled) = tokio::sync::mpsc::channel(1);
            relay.serve(reader, writer, &greeting, never_cancelled).await
        });
        Client::over(ours)
    }
}

impl Server {
    pub fn start(
        Settings { catalog, access, gate, node, map, limits, http_port, thread_name }: Settings,
        listener: std::net::TcpListener,
    ) -> Result<Server, StartError> {
        let threads = start_threads(thread_name, limits.threads)?;
        let _inside = threads.enter();
        listener.set_nonblocking(true)?;
        let number = listener.local_addr()?.port();
        let engine = Engine::new(catalog, limits.store_memory_bytes).map_err(io::Error::other)?;
        let holder = Holder::new(
            &engine,
            threads.handle().clone(),
            gate.clone(),
            Cluster::new(&access, node, &map, limits)?,
        )
        .map_err(io::Error::other)?;
        let pool = Pool::new(Setup { access: access.clone(), node, map, limits })?;
        let relay = Arc::new(Relay::new(pool, limits.timeout, holder.farewell.clone()));
        let port = Port::new(&access, gate.clone(), relay.clone())?;
        let sessions = Sessions { relay, threads: threads.handle().clone() };
        threads.spawn(port.serve(tokio::net::TcpListener::from_std(listener)?));
        Ok(Server { port: number, http_port, sessions, gate, holder, _threads: threads })
    }

    pub fn sessions(&self) -> Sessions {
        self.sessions.clone()
    }

    /// Tells its clients and the other stores that it is about to stop on purpose.
    pub async fn say_farewell(&self) {
        self.holder.farewell.say().await;
    }

    /// Serves a connection to the store's own port: a client that wants to know how to log in, or a store
    /// that coordinates queries, which may be this one.
    pub async fn serve(&self, mut connection: Connection, snapshots: &dyn Snapshots) {
        let served = match connection.service {
            Service::Queries => self.holder.serve(connection, snapshots).await,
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
        && let Err(error) = rustix::process::nice(NICENESS)
    {
        tracing::debug!(%error, "cannot lower the priority of queries");
    }
}
