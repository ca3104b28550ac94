//! Reaching a store by way of a third, when the link to it is dead.
//!
//! A connection is first tried directly. If that fails or is slow, other stores are asked one after another to
//! open it instead, and to pass frames both ways. The first connection that is made wins, as in Happy
//! Eyeballs (RFC 8305). Only stores may ask, and only for a store in the map.

use super::request::Request;
use crate::sync::lock;
use futures::FutureExt;
use futures::future::{BoxFuture, select_ok};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_driver::SharedEpoch;
use tablestack_driver::network::{self, Network};
use tablestack_net::{ConnectError, Connection, Connector, FrameError, Reader, Service, Writer};
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::{Name, NodeId};
use tokio::time::sleep;

/// Each way is given this long before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(200);
/// With one dead link any third store will do, unless it is down.
const DETOURS: usize = 2;
/// How long a third store is given to reach the far end.
const OPENED_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Dialer {
    connector: Connector,
    home: NodeId,
    addresses: Arc<Mutex<BTreeMap<NodeId, Name>>>,
    /// The stores that were last reached by a detour. The direct way to them gets no head start, since one query
    /// may dial a store dozens of times in a row.
    detoured: Arc<Mutex<BTreeSet<NodeId>>>,
}

pub struct Dialed {
    pub connection: Connection,
    pub is_detour: bool,
}

impl Dialer {
    pub fn new(connector: Connector, home: NodeId) -> Dialer {
        Dialer { connector, home, addresses: Arc::default(), detoured: Arc::default() }
    }

    pub fn learn(&self, map: &ClusterMap) {
        let mut addresses = lock(&self.addresses);
        addresses.extend(map.members().map(|(id, store)| (id, store.address.clone())));
        addresses.retain(|&id, _| !map.is_removed(id));
    }

    /// The error is that of the direct way.
    pub async fn dial(&self, to: NodeId, service: Service) -> Result<Dialed, ConnectError> {
        let dialed = self.race(to, service, self.head_start(to)).await?;
        match dialed.is_detour {
            true => lock(&self.detoured).insert(to),
            false => lock(&self.detoured).remove(&to),
        };
        Ok(dialed)
    }

    fn head_start(&self, to: NodeId) -> Duration {
        if lock(&self.detoured).contains(&to) { Duration::ZERO } else { HEAD_START }
    }

    async fn race(&self, to: NodeId, service: Service, head_start: Duration) -> Result<Dialed, ConnectError> {
        let error = tokio::select! {
            direct = self.directly(to, service) => match direct {
                Ok(connection) => return Ok(Dialed { connection, is_detour: false }),
                Err(error) if error.is_permanent() => return Err(error),
                Err(error) => error,
            },
            Some(dialed) = self.try_detours(to, service, head_start) => return Ok(dialed),
        };
        self.try_detours(to, service, Duration::ZERO).await.ok_or(error)
    }

    async fn directly(&self, to: NodeId, service: Service) -> Result<Connection, ConnectError> {
        let address = lock(&self.addresses).get(&to).cloned().unwrap_or_default();
        self.connector.connect_to(&address, service).await
    }

    async fn try_detours(&self, to: NodeId, service: Service, delay: Duration) -> Option<Dialed> {
        let others = (lock(&self.addresses).keys().copied())
            .filter(|&via| via != to && via != self.home)
            .choose_multiple(&mut rand::rng(), DETOURS);
        let start = |(turn, via)| {
            sleep(delay + HEAD_START * turn).then(move |()| self.through(via, to, service)).boxed()
        };
        let tries: Vec<_> = (0..).zip(others).map(start).collect();
        if tries.is_empty() {
            return None;
        }
        let (connection, _) = select_ok(tries).await.ok()?;
        Some(Dialed { connection, is_detour: true })
    }

    async fn through(&self, via: NodeId, to: NodeId, service: Service) -> Result<Connection, ConnectError> {
        let mut connection = self.directly(via, Service::Queries).await?;
        connection.writer.send(&Request::Detour { to, service }).await?;
        let opened = tokio::time::timeout(OPENED_WITHIN, connection.reader.receive::<()>());
        opened.await.map_err(|_| ConnectError::TimedOut)??;
        Ok(connection)
    }

    /// The third store's part. It hangs up if it cannot reach `to`, and when either end does.
    pub async fn relay(&self, mut near: Connection, to: NodeId, service: Service) -> Result<(), FrameError> {
        let mut far = self.directly(to, service).await.map_err(io::Error::from)?;
        near.writer.send(&()).await?;
        tokio::select! {
            ended = pass_on(&mut near.reader, &mut far.writer) => ended,
            ended = pass_on(&mut far.reader, &mut near.writer) => ended,
        }
    }
}

async fn pass_on(from: &mut Reader, to: &mut Writer) -> Result<(), FrameError> {
    loop {
        to.send_encoded(from.receive_bytes().await?).await?;
    }
}

/// The driver with which a store opens epochs, and runs `CALL`, takes the same detours.
impl Network for Dialer {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<network::Connection>> {
        let store = lock(&self.addresses).iter().find(|(_, known)| *known == address).map(|(&id, _)| id);
        let Some(store) = store else { return Network::connect(&self.connector, address) };
        let dialer = self.clone();
        Box::pin(async move { Ok(dialer.dial(store, Service::Requests).await?.connection.into()) })
    }

    fn epoch(&self) -> SharedEpoch {
        self.connector.epoch()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_net::{Acceptor, Authority, Gate, Role};
    use tokio::net::TcpListener;
    use tokio::time::Instant;

    #[tokio::test]
    async fn only_the_first_dial_across_a_dead_link_waits_for_the_direct_way() {
        let access = Authority::generate().unwrap().issue(Role::Store, Vec::new()).unwrap();
        let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (silent, third) = (bind().await, bind().await);
        let dialer = Dialer::new(Connector::new(&access).unwrap(), NodeId(1));
        let address = |listener: &TcpListener| Name::from(listener.local_addr().unwrap().to_string());
        lock(&dialer.addresses).extend([(NodeId(2), address(&silent)), (NodeId(3), address(&third))]);
        let acceptor = Acceptor::new(&access, Gate::new(&access)).unwrap();
        let open_detour = async || {
            let (mut connection, _) = acceptor.accept(third.accept().await.unwrap().0).await.unwrap();
            connection.reader.receive::<Request>().await.unwrap();
            connection.writer.send(&()).await.unwrap();
            connection
        };
        let waits = async || {
            let began = Instant::now();
            let (dialed, _far_end) = tokio::join!(dialer.dial(NodeId(2), Service::Queries), open_detour());
            assert!(dialed.unwrap().is_detour);
            began.elapsed() >= HEAD_START
        };
        assert!(waits().await);
        // A busy machine can make any one dial that slow.
        for _ in 0..100 {
            if !waits().await {
                return;
            }
        }
        panic!("every dial waited");
    }
}
