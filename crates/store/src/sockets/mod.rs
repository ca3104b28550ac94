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
use tablestack_net::{Acceptor, Budget, Connection, Lobby, Service};
use tablestack_protocol::NodeId;
use tablestack_replica::{ConnectionId, Mark};
use tokio::net::{TcpListener, TcpSocket, lookup_host};

/// Connections that have not yet shown a certificate. There is room for all of a large cluster's workers.
const HANDSHAKES: usize = 4096;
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
    let mut lobby = Lobby::new(listener, HANDSHAKES);
    for id in (0..).map(ConnectionId) {
        let accepted = lobby.accept().await;
        let Ok((socket, seat)) =
            accepted.inspect_err(|error| tracing::warn!(%error, "cannot accept a connection"))
        else {
            continue;
        };
        let (node, acceptor) = (node.clone(), acceptor.clone());
        tokio::spawn(async move {
            match seat.during(acceptor.accept(socket)).await {
                Some(Ok((connection, pass))) => {
                    let budget = pass.budget.clone();
                    pass.while_valid(serve(node, id, connection, budget)).await;
                }
                Some(Err(error)) => tracing::debug!(%error, "turned a connection away"),
                None => {}
            }
        });
    }
}

async fn serve(node: Arc<Node>, id: ConnectionId, connection: Connection, budget: Budget) {
    match connection.service {
        Service::Requests => clients::serve(node, id, connection, budget).await,
        Service::Replication => serve_store(node, id, connection, budget).await,
        Service::Queries | Service::SqlLogin => node.queries.serve(connection, Images(node.clone())).await,
    }
}

async fn serve_store(node: Arc<Node>, id: ConnectionId, mut connection: Connection, budget: Budget) {
    match connection.reader.receive().await {
        Ok(Hello { from, to, .. }) if to != node.settings.node => {
            tracing::warn!("store {from} looks for store {to} at this address");
        }
        Ok(Hello { from, purpose: Purpose::Link, .. }) => links::receive(&node, from, connection).await,
        Ok(Hello { from, purpose: Purpose::CatchUp(mark), .. }) => {
            catch_up::receive_checkpoint(&node, from, mark, connection);
        }
        Ok(Hello { purpose: Purpose::Fetch, .. }) => clients::serve(node, id, connection, budget).await,
        Err(error) => tracing::debug!(%error, "a store's certificate was used without a greeting"),
    }
}

/// Opens a connection to another store.
async fn dial(node: &Node, to: NodeId, purpose: Purpose) -> Result<Connection, String> {
    let map = node.maps.kept();
    let store = map.stores.get(&to).ok_or("it is not in the map")?;
    let connection = node.connector.connect_to(&store.address, Service::Replication).await;
    let mut connection = connection.map_err(|error| error.to_string())?;
    node.gate.admit(connection.peer).map_err(|refusal| refusal.to_string())?;
    let hello = Hello { from: node.settings.node, to, purpose };
    connection.writer.send(&hello).await.map_err(|error| error.to_string())?;
    Ok(connection)
}
