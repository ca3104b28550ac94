//! Passing a client's bytes to another store, which that client cannot reach.
//!
//! The two shake hands with each other inside the tunnel, so this store can read nothing, and is believed
//! about nothing. A tunnel ends when either end closes or vanishes, or its credential is revoked.

use crate::node::Node;
use std::io;
use std::time::Duration;
use tablestack_net::{Connection, FrameError, keep_close_watch};
use tablestack_wire::limits::TUNNEL_BUFFER_BYTES;
use tablestack_wire::{NodeId, Refusal};
use tokio::io::{BufReader, copy_buf};
use tokio::net::TcpStream;
use tokio::time::timeout;

/// For the client to name a store, and for that store to take a connection.
const OPENED_WITHIN: Duration = Duration::from_secs(2);
/// The frame that names a store is no longer than this.
const REQUEST_BYTES: usize = 16;

pub async fn serve(node: &Node, connection: Connection) {
    if let Err(error) = carry(node, connection).await {
        tracing::debug!(%error, "a tunnel has failed");
    }
}

async fn carry(node: &Node, mut connection: Connection) -> Result<(), FrameError> {
    let client = connection.peer;
    let _counted = node.tunnels.count();
    let dialed = timeout(OPENED_WITHIN, dial(node, &mut connection)).await;
    let (to, far) = dialed.map_err(|_| FrameError::TooSlow)??;
    connection.writer.send(&Ok::<(), Refusal>(())).await?;
    let near = connection.into_socket();
    if node.tunnels.is_warning_due() {
        let host = near.peer_addr()?.ip();
        tracing::warn!(%client, "{host} reaches store {to} only by a tunnel through this one; check the network between them");
    }
    Ok(splice(near, far).await?)
}

/// Connects to the store that the client names. The address is from this store's own map.
async fn dial(node: &Node, client: &mut Connection) -> Result<(NodeId, TcpStream), FrameError> {
    let to: NodeId = match client.reader.next_len().await? {
        ..=REQUEST_BYTES => client.reader.receive().await?,
        bytes => return Err(FrameError::TooLarge(bytes)),
    };
    let map = node.maps.kept();
    let store = map.members().find(|&(member, _)| member == to && to != node.settings.node);
    let (_, store) = store.ok_or_else(|| io::Error::other(format!("{to} is no other store of the map")))?;
    let socket = TcpStream::connect(&*store.address).await?;
    keep_close_watch(&socket)?;
    Ok((to, socket))
}

async fn splice(mut near: TcpStream, mut far: TcpStream) -> io::Result<()> {
    let ((from_near, mut to_near), (from_far, mut to_far)) = (near.split(), far.split());
    let [mut from_near, mut from_far] =
        [from_near, from_far].map(|half| BufReader::with_capacity(TUNNEL_BUFFER_BYTES, half));
    tokio::select! {
        ended = copy_buf(&mut from_near, &mut to_far) => ended.map(drop),
        ended = copy_buf(&mut from_far, &mut to_near) => ended.map(drop),
    }
}
