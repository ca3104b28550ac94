//! The bank's stores. They are the database's own, with its SQL service, and differ only in the application they name.

use futures::future::BoxFuture;
use std::io;
use std::net::TcpListener;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tablestack_bank::APPLICATION;
use tablestack_engine::Database;
use tablestack_net::{Access, Authority, Connection, Gate, Role, private};
use tablestack_sql::{Catalog, Limits, Server};
use tablestack_store::{Config, Instruments, QUERY_THREADS, Queries, Settings, Snapshots};
use tablestack_wire::cluster::{ClusterMap, Store};
use tablestack_wire::{Epoch, NodeId, PartitionId, Refusal, Time};

pub const CLIENT_ACCESS: &str = "client.toml";
const STORE_ACCESS: &str = "store.toml";
const REPLICAS: usize = 3;
const WORK_PARTITIONS: u16 = 4;

/// Every declared table is in it, and the bank adds nothing.
pub static CATALOG: LazyLock<Catalog> = LazyLock::new(|| Catalog::new(&APPLICATION));

pub fn init(folder: &Path, addresses: Vec<String>) -> anyhow::Result<()> {
    anyhow::ensure!(!folder.join(STORE_ACCESS).exists(), "{} has a cluster already", folder.display());
    private::create_folder(folder)?;
    let authority = Authority::generate()?;
    authority.issue(Role::Store, addresses.clone())?.save(&folder.join(STORE_ACCESS))?;
    authority.issue(Role::Submitter, addresses.clone())?.save(&folder.join(CLIENT_ACCESS))?;
    for number in 1..=addresses.len() as u32 {
        tablestack_store::bootstrap(&settings(folder, NodeId(number))?)?;
    }
    Ok(())
}

pub fn serve(folder: &Path, node: NodeId) -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_env_filter("warn").with_writer(io::stderr).init();
    let settings = settings(folder, node)?;
    let access = settings.access.clone();
    Ok(tablestack_store::serve(settings, |map, gate| start_sql(access, node, map, gate))?)
}

fn settings(folder: &Path, node: NodeId) -> anyhow::Result<Settings> {
    let access = Access::load(&folder.join(STORE_ACCESS))?;
    let stores = (1..).zip(&access.stores).map(|(number, address)| Store::new(NodeId(number), address, ""));
    Ok(Settings {
        moved: Default::default(),
        application: &APPLICATION,
        map: ClusterMap::bootstrap(stores.collect(), REPLICAS, WORK_PARTITIONS, 0),
        access,
        node,
        data: folder.join(format!("store{node}")),
        revoked: Default::default(),
        listen: None,
        replica_threads: 1,
        memory_limit: 1 << 30,
        evict_above: 512 << 20,
        disk_reserve: 64 << 20,
        scrub_rest: Duration::from_secs(3600),
        replica: Config::default(),
    })
}

fn start_sql(access: Access, node: NodeId, map: &ClusterMap, gate: &Gate) -> io::Result<Box<dyn Queries>> {
    let listener = TcpListener::bind(format!("{}:0", Store::host_of(&map.stores[&node].address)))?;
    let settings = tablestack_sql::Settings {
        catalog: &CATALOG,
        access,
        gate: gate.clone(),
        node,
        map: map.clone(),
        limits: Limits {
            timeout: Duration::from_secs(60),
            memory_bytes: 1 << 30,
            store_memory_bytes: 1 << 30,
            threads: 2,
        },
        http_port: 0,
        thread_name: QUERY_THREADS,
    };
    Ok(Box::new(Sql(Server::start(settings, listener).map_err(io::Error::other)?)))
}

/// The store and its SQL service know nothing of each other, so these two join them.
struct Sql(Server);
struct StoreSnapshots(Snapshots);

impl Queries for Sql {
    fn serve(&self, connection: Connection, snapshots: Snapshots) -> BoxFuture<'_, ()> {
        Box::pin(async move { self.0.serve(connection, &StoreSnapshots(snapshots)).await })
    }

    fn say_farewell(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.0.say_farewell())
    }

    fn watch(&self, _: Instruments) -> io::Result<()> {
        Ok(())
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
