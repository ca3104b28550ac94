//! The store's one port.
//!
//! A connection names its service, and its certificate decides whether it may have it. For replication
//! the first frame is a [`Hello`], and only then may Raft's messages or a checkpoint follow.

mod catch_up;
mod clients;
mod fetch;
mod links;
mod outbox;
mod peers;

pub use catch_up::send_checkpoint;
pub use links::Links;
pub use outbox::Outbox;
pub use peers::Peers;

use crate::Images;
use crate::node::Node;
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tablestack_net::{Acceptor, Connection, Role, Service};
use tablestack_protocol::NodeId;
use tablestack_replica::{ConnectionId, Mark};
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::sync::Semaphore;

/// Connections that have not yet shown a certificate. More wait in the system's backlog.
const HANDSHAKES: usize = 1024;
/// Room for every worker of a large cluster to come at once, after a failover.
const BACKLOG: u32 = 8192;

#[derive(Serialize, Deserialize)]
struct Hello {
    from: NodeId,
    /// So that a store that answers at another's address gets none of its messages.
    to: NodeId,
    purpose: Purpose,
}

#[derive(Serialize, Deserialize)]
enum Purpose {
    Link,
    CatchUp(Mark),
    Fetch,
}

pub async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub async fn accept(node: Arc<Node>, listener: TcpListener, acceptor: Acceptor) {
    let handshakes = Arc::new(Semaphore::new(HANDSHAKES));
    for id in (0..).map(ConnectionId) {
        let handshake = handshakes.clone().acquire_owned().await;
        let (socket, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let (node, acceptor) = (node.clone(), acceptor.clone());
        tokio::spawn(async move {
            let connection = acceptor.accept(socket).await;
            drop(handshake);
            match connection {
                Ok(connection) => serve(node, id, connection).await,
                Err(error) => tracing::debug!(%from, %error, "turned a connection away"),
            }
        });
    }
}

async fn serve(node: Arc<Node>, id: ConnectionId, connection: Connection) {
    match (connection.service, connection.role) {
        (Service::Requests, _) => clients::serve(node, id, connection).await,
        (Service::Replication, Role::Store) => serve_store(node, id, connection).await,
        (Service::Queries, Role::Store) | (Service::SqlLogin, Role::Admin) => {
            node.queries.serve(connection, Images(node.clone())).await;
        }
        (service, role) => tracing::debug!(?service, ?role, "turned a connection away"),
    }
}

async fn serve_store(node: Arc<Node>, id: ConnectionId, mut connection: Connection) {
    match connection.reader.receive().await {
        Ok(Hello { from, to, .. }) if to != node.settings.node => {
            tracing::warn!("store {from} looks for store {to} at this address");
        }
        Ok(Hello { from, purpose: Purpose::Link, .. }) => links::receive(&node, from, connection).await,
        Ok(Hello { from, purpose: Purpose::CatchUp(mark), .. }) => {
            catch_up::receive_checkpoint(&node, from, mark, connection);
        }
        Ok(Hello { purpose: Purpose::Fetch, .. }) => clients::serve(node, id, connection).await,
        Err(error) => tracing::debug!(%error, "a store's certificate was used without a greeting"),
    }
}

/// Opens a connection to another store.
async fn dial(node: &Node, to: NodeId, purpose: Purpose) -> Result<Connection, String> {
    let map = node.maps.kept();
    let store = map.stores.get(&to).ok_or("it is not in the map")?;
    let connection = node.connector.connect_to(&store.address, Service::Replication).await;
    let mut connection = connection.map_err(|error| error.to_string())?;
    let hello = Hello { from: node.settings.node, to, purpose };
    connection.writer.send(&hello).await.map_err(|error| error.to_string())?;
    Ok(connection)
}
