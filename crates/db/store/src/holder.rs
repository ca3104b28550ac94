//! The holder inside a store. It answers at the store's port, and speaks to the owners as any client does.

use crate::Settings;
use crate::disk::{Folder, Log, VolumeFiles, hand_over_bulk_segments, path_of};
use crate::error::{At, Result, StoreError};
use crate::node::{Holding, Node};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, RandomState};
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tablestack_driver::network::Network;
use tablestack_driver::{Driver, Options};
use tablestack_holder::Stop;
use tablestack_net::Connector;
use tablestack_wire::Name;
use tablestack_wire::cluster::{ClusterMap, Store};
use tablestack_wire::holders::Identity;
use tablestack_wire::ids::stable_hash;
use tablestack_wire::volumes::VolumeId;
use tokio::time::sleep;

/// How long a holder's call to an owner is tried.
const PATIENCE: Duration = Duration::from_secs(10);
/// The pause before the stores are looked for again.
pub const RETRY: Duration = Duration::from_millis(100);

pub async fn open(settings: &Settings, folder: &Folder, log: &Log, map: &ClusterMap) -> Result<Arc<Holding>> {
    let (data, files) = (&settings.data, VolumeFiles::open(&settings.data)?);
    hand_over_bulk_segments(folder, log, map, |owner, segment| {
        path_of(data, VolumeId::of_segment(owner, segment))
    })?;
    let store = map.stores.get(&settings.node).ok_or(StoreError::NoSuchNode(settings.node))?;
    let settings = tablestack_holder::Settings {
        identity: Identity::Store(settings.node),
        seat: seat(data, &store.address)?,
        incarnation: RandomState::new().hash_one(SystemTime::now()),
        name: Store::name_of(settings.node),
        address: store.address.clone(),
        zone: store.zone.clone(),
        machine: Connector::new(&settings.access)?.machine(),
        host_id: host_id(&store.address),
        reserve: settings.disk_reserve,
        scrub_rest: settings.scrub_rest,
        dead_after: settings.replica.dead_after,
    };
    Holding::open(files, data, settings).await
}

/// A number that no clone of the folder has, here or on another machine.
pub fn seat(data: &Path, address: &str) -> Result<u64> {
    let folder = std::fs::metadata(data).at(data)?;
    Ok(match std::fs::read("/proc/sys/kernel/random/boot_id") {
        Ok(boot) => {
            BuildHasherDefault::<DefaultHasher>::new().hash_one((boot, folder.dev(), folder.ino(), address))
        }
        Err(_) => RandomState::new().hash_one(address),
    })
}

/// A number that all nodes on this machine share until it boots again. Its name would not do, since clones of one image
/// have the same. A network namespace counts as a machine, and so does each loopback address of a trial cluster.
pub fn host_id(address: &str) -> u64 {
    let is_loopback = address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback());
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id");
    match (boot, std::fs::read_link("/proc/self/ns/net")) {
        // SQL shows 63 bits as they are.
        (Ok(boot), Ok(network)) if !is_loopback => stable_hash(&format!("{boot}{}", network.display())) >> 1,
        _ => 0,
    }
}

pub async fn run(node: Arc<Node>) -> Result<()> {
    let connector = Connector::new(&node.settings.access)?;
    let driver = loop {
        let addresses = Vec::from_iter(node.maps.kept().members().map(|(_, store)| store.address.clone()));
        // The rows of another history say nothing of this folder's files. The store will stop when it hears of it.
        match connect(&connector, &addresses).await {
            Ok(driver) if driver.map().history() == node.maps.kept().history() => break driver,
            _ => sleep(RETRY).await,
        }
    };
    let (denials, teller) = (node.denials.clone(), driver.clone());
    tokio::spawn(async move { denials.keep_telling(teller).await });
    Err(explain(node.holding.holder.run(driver).await, &node.settings.data))
}

pub async fn connect(connector: &Connector, addresses: &[Name]) -> tablestack_driver::Result<Driver> {
    let options = Options { timeout: PATIENCE, seed: RandomState::new().hash_one(SystemTime::now()) };
    Driver::connect(Arc::new(connector.clone()), addresses, options).await
}

pub fn explain(stop: Stop, data: &Path) -> StoreError {
    match stop {
        Stop::Disk(cause) => StoreError::Disk { path: data.into(), cause },
        Stop::Refused(refusal) => StoreError::TurnedAway(refusal.to_string()),
    }
}
