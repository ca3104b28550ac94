//! Joins a store and its SQL service, neither of which depends on the other.

use futures::future::BoxFuture;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use tablestack_net::{Connection, Gate};
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::{Epoch, PartitionId, Refusal};
use tablestack_sql::{Kernel, Limits, Server};
use tablestack_store::{Images, QUERY_THREADS, Queries, Settings};

struct Service(Server);
struct StoreImages(Images);

/// Serves SQL at `address`, or else on any port of the host at which the store listens.
pub fn start(
    store: &Settings,
    map: &ClusterMap,
    gate: &Gate,
    address: Option<String>,
    limits: Limits,
) -> io::Result<Box<dyn Queries>> {
    let address = address.unwrap_or_else(|| {
        let known_as = map.stores.get(&store.node).map_or("", |own| &own.address);
        let own = store.listen.as_deref().unwrap_or(known_as);
        format!("{}:0", Store::host_of(own))
    });
    let listener = TcpListener::bind(&address)
        .map_err(|cause| io::Error::other(format!("cannot listen on {address}: {cause}")))?;
    tracing::info!(address = %listener.local_addr()?, "serving SQL");
    let (access, map) = (store.access.clone(), map.clone());
    let settings = tablestack_sql::Settings {
        access,
        gate: gate.clone(),
        node: store.node,
        map,
        limits,
        thread_name: QUERY_THREADS,
    };
    Ok(Box::new(Service(Server::start(settings, listener).map_err(io::Error::other)?)))
}

impl Queries for Service {
    fn serve(&self, connection: Connection, images: Images) -> BoxFuture<'_, ()> {
        Box::pin(async move { self.0.serve(connection, &StoreImages(images)).await })
    }
}

impl tablestack_sql::Images for StoreImages {
    fn image(&self, partition: PartitionId, epoch: Epoch) -> BoxFuture<'_, Result<Arc<Kernel>, Refusal>> {
        Box::pin(self.0.get(partition, epoch))
    }

    fn release(&self, epoch: Epoch) {
        self.0.release(epoch);
    }
}
