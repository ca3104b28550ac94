//! Joins a store, its SQL service and its HTTP port, none of which starts another.

use crate::catalog::CATALOG;
use crate::team_bytes;
use futures::future::BoxFuture;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_net::{Access, Connection, Gate};
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::{Epoch, PartitionId, Refusal, Time};
use tablestack_sql::{Limits, Server};
use tablestack_store::{Instruments, QUERY_THREADS, Queries, Settings, Snapshots};

struct Service {
    sql: Server,
    http: TcpListener,
    access: Access,
    gate: Gate,
}

struct StoreSnapshots(Snapshots);

/// `addresses` are for SQL and for HTTP. One that is missing is any port of the host at which the store listens.
pub fn start(
    store: &Settings,
    map: &ClusterMap,
    gate: &Gate,
    addresses: [Option<String>; 2],
    limits: Limits,
) -> io::Result<Box<dyn Queries>> {
    let known_as = map.stores.get(&store.node).map_or("", |own| &own.address);
    let any_port = format!("{}:0", Store::host_of(store.listen.as_deref().unwrap_or(known_as)));
    let [sql, http] = addresses.map(|address| {
        let address = address.as_ref().unwrap_or(&any_port);
        TcpListener::bind(address)
            .map_err(|cause| io::Error::other(format!("cannot listen on {address}: {cause}")))
    });
    let (sql, http, access, gate) = (sql?, http?, store.access.clone(), gate.clone());
    tracing::info!(sql = %sql.local_addr()?, http = %http.local_addr()?, "serving SQL and HTTP");
    let settings = tablestack_sql::Settings {
        catalog: &CATALOG,
        access: access.clone(),
        gate: gate.clone(),
        node: store.node,
        map: map.clone(),
        limits,
        http_port: http.local_addr()?.port(),
        thread_name: QUERY_THREADS,
    };
    Ok(Box::new(Service { sql: Server::start(settings, sql).map_err(io::Error::other)?, http, access, gate }))
}

impl Queries for Service {
    fn serve(&self, connection: Connection, snapshots: Snapshots) -> BoxFuture<'_, ()> {
        Box::pin(async move { self.sql.serve(connection, &StoreSnapshots(snapshots)).await })
    }

    fn say_farewell(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.sql.say_farewell())
    }

    fn watch(&self, instruments: Instruments) -> io::Result<()> {
        let (access, gate, sessions) = (self.access.clone(), self.gate.clone(), self.sql.sessions());
        team_bytes::count_in_background(access.clone(), sessions.clone(), instruments.clone())?;
        tablestack_web::start(
            tablestack_web::Settings { access, gate, sessions, instruments },
            self.http.try_clone()?,
        )
    }
}

impl tablestack_sql::Snapshots for StoreSnapshots {
    fn snapshot(
        &self,
        partition: PartitionId,
        epoch: Epoch,
    ) -> BoxFuture<'_, Result<Arc<Database>, Refusal>> {
        Box::pin(self.0.get(partition, epoch))
    }

    fn release(&self, epoch: Epoch) {
        self.0.release(epoch);
    }

    fn memory(&self) -> (u64, u64) {
        self.0.memory()
    }

    fn now(&self) -> Time {
        self.0.now()
    }
}
