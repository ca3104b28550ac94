//! The store's one port.
//!
//! A connection names its service, and its certificate decides whether it may have it. For replication
//! the first frame is a [`Hello`], and only then may Raft's messages or a checkpoint follow.

mod backup;
mod blocks;
mod catch_up;
mod clients;
mod fetch;
mod guard;
mod links;
mod requests;
mod tunnels;

pub use catch_up::send_checkpoint;
pub use links::Links;

use crate::damage::serve_pages;
use crate::node::{Hello, Holding, Maps, Node, Purpose};
use crate::queries::Queries;
use crate::snapshots::Snapshots;
use std::io;
use std::sync::Arc;
use tablestack_net::{Acceptor, Budget, Connection, Lobby, Service};
use tablestack_replica::ConnectionId;
use tokio::net::{TcpListener, TcpSocket, lookup_host};

/// Connections that have not yet shown a certificate. There is room for all of a large cluster's clients.
const HANDSHAKES: usize = 4096;
/// Room for every client of a large cluster to come at once, after a failover.
const BACKLOG: u32 = 8192;

pub async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub async fn accept(node: Arc<Node>, listener: TcpListener, acceptor: Acceptor, queries: Arc<dyn Queries>) {
    let serve = move |id, connection, budget| serve(node.clone(), queries.clone(), id, connection, budget);
    accept_each(listener, acceptor, serve).await
}

pub async fn accept_for_holder(
    holding: Arc<Holding>,
    maps: Arc<Maps>,
    listener: TcpListener,
    acceptor: Acceptor,
) {
    accept_each(listener, acceptor, move |_, connection, budget| {
        blocks::serve(holding.clone(), maps.clone(), connection, budget)
    })
    .await
}

async fn accept_each<F: Future<Output = ()> + Send>(
    listener: TcpListener,
    acceptor: Acceptor,
    serve: impl Fn(ConnectionId, Connection, Budget) -> F + Clone + Send + 'static,
) {
    let mut lobby = Lobby::new(listener, HANDSHAKES);
    for id in (0..).map(ConnectionId) {
        let accepted = lobby.accept().await;
        let Ok((socket, seat)) =
            accepted.inspect_err(|error| tracing::warn!(%error, "cannot accept a connection"))
        else {
            continue;
        };
        let (acceptor, serve) = (acceptor.clone(), serve.clone());
        tokio::spawn(async move {
            match seat.during(acceptor.accept(socket)).await {
                Some(Ok((connection, pass))) => {
                    let budget = pass.budget.clone();
                    let left_behind = crate::outdated::until_left_behind(connection.peer, connection.format);
                    tokio::select! {
                        _ = pass.while_valid(serve(id, connection, budget)) => {}
                        () = left_behind => {}
                    }
                }
                Some(Err(error)) => tracing::debug!(%error, "turned a connection away"),
                None => {}
            }
        });
    }
}

async fn serve(
    node: Arc<Node>,
    queries: Arc<dyn Queries>,
    id: ConnectionId,
    connection: Connection,
    budget: Budget,
) {
    match connection.service {
        Service::Requests => clients::serve(node, id, connection, budget).await,
        Service::Replication => serve_store(node, id, connection, budget).await,
        Service::Backup => backup::serve(&node, connection),
        Service::Tunnel => tunnels::serve(&node, connection).await,
        Service::Queries | Service::SqlLogin => queries.serve(connection, Snapshots(node)).await,
    }
}

async fn serve_store(node: Arc<Node>, id: ConnectionId, mut connection: Connection, budget: Budget) {
    let ours = node.settings.application.name();
    match connection.reader.receive().await {
        Ok(Hello { from, to, .. }) if to != node.settings.node => {
            tracing::warn!("store {from} looks for store {to} at this address");
        }
        Ok(Hello { from, application, .. }) if application != ours => {
            tracing::error!(
                "store {from} runs `{application}`, and this one `{ours}`; run the same program on all"
            );
        }
        Ok(Hello { from, purpose: Purpose::Link, .. }) => links::receive(node, from, None, connection).await,
        Ok(Hello { from, purpose: Purpose::LinkFor(partition), .. }) => {
            links::receive(node, from, Some(partition), connection).await
        }
        Ok(Hello { from, purpose: Purpose::CatchUp(offer), .. }) => {
            catch_up::receive_checkpoint(&node, from, offer, connection);
        }
        Ok(Hello { purpose: Purpose::Fetch, .. }) => clients::serve(node, id, connection, budget).await,
        Ok(Hello { purpose: Purpose::Pages(partition), .. }) => {
            _ = serve_pages(&node, partition, connection).await
        }
        Err(error) => tracing::debug!(%error, "a store's certificate was used without a greeting"),
    }
}
