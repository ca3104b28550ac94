//! The files that make a cluster: its authority, and a first credential for stores, workers, an observer
//! and an administrator.

use crate::Exit;
use crate::global::ACCESS_FILE;
use crate::issuer::{AUTHORITY_FILE, ISSUED_FILE, Issuer};
use anyhow::{Context, anyhow, ensure};
use clap::value_parser;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use tablestack_net::{Access, Authority, Role, private};
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::limits::MAX_REPLICAS;
use tablestack_protocol::{Name, NodeId};
use tablestack_store::Settings;

pub const STORE_FILE: &str = "store.toml";
pub const OBSERVER_FILE: &str = "observer.toml";
pub const WORKER_FILE: &str = "worker.toml";

/// A new cluster has so many work partitions by default, counting the spare ones.
const PARTITIONS: u16 = 64;

/// How a new cluster divides its rows, and how often it copies them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::Args, Serialize, Deserialize)]
pub struct Partitioning {
    /// Copies of each partition [default: 3, or one on each store if there are fewer]
    #[arg(long, value_parser = value_parser!(u16).range(1..=MAX_REPLICAS.into()))]
    pub replicas: Option<u16>,
    /// Partitions for tasks, mail, names and small files [default: two for each store up to 64, at least 16, and at least one for each store; `init` adds spare ones, up to 64, for stores that join later]
    #[arg(long, value_parser = value_parser!(u16).range(1..=4096))]
    pub partitions: Option<u16>,
    /// Only to restore the backup of a cluster that began in format 11. `tablestack restore` says how many
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..=4096))]
    pub inherited_partitions: Option<u16>,
    /// Has no effect. Scripts that were written for format 11 may pass it
    #[arg(long, hide = true)]
    pub bulk_partitions: Option<u16>,
}

/// What every store of a cluster starts from. Only its addresses may ever be edited.
#[derive(Serialize, Deserialize)]
pub struct StoreFile {
    replicas: u16,
    partitions: u16,
    /// Further work partitions, which come into use as stores join.
    #[serde(default)]
    spare_partitions: u16,
    /// Only a cluster that began in format 11 or earlier has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    bulk_partitions: Option<u16>,
    /// Whether the replicas began [in groups](ClusterMap::group_replicas), as they do from format 14 on.
    #[serde(default)]
    grouped: bool,
    /// The hosts and zones of the initial stores, which decided where the replicas began.
    places: Vec<Location>,
    /// The stores' credential. It lists the initial stores, in the order of their numbers.
    pub access: Access,
    /// The new addresses of stores whose old ones are gone, by their names.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    moved: BTreeMap<String, String>,
}

#[derive(Serialize, Deserialize)]
struct Location {
    host: String,
    zone: String,
}

impl StoreFile {
    pub fn load(path: &Path) -> anyhow::Result<StoreFile> {
        let text = tablestack_text::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        // The parser's full report quotes the file, and so might quote the key.
        let mut file: StoreFile = toml::from_str(&text).map_err(|error| {
            let (path, why) = (path.display(), error.message());
            anyhow!("{path} is not a store's file ({why}); use the {STORE_FILE} that `tablestack init` wrote")
        })?;
        let (path, count) = (path.display(), file.places.len());
        ensure!(
            file.access.stores.len() == count,
            "{path} must list {count} stores; others join with --join"
        );
        for (name, address) in &file.moved {
            let node = store_number(name).map_err(|why| anyhow!("{path} has moved {name}; {why}"))?;
            crate::commands::init::address(address)
                .map_err(|why| anyhow!("{path} has moved {name}; {why}"))?;
            if let Some(listed) = file.access.stores.get_mut((node.0 as usize).wrapping_sub(1)) {
                listed.clone_from(address);
            }
        }
        Ok(file)
    }

    pub fn moved(&self) -> BTreeMap<NodeId, Name> {
        let moved = self.moved.iter();
        moved.filter_map(|(name, address)| Some((store_number(name).ok()?, address.into()))).collect()
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        Ok(private::write(path, toml::to_string(self)?.as_bytes())?)
    }

    pub fn map(&self) -> ClusterMap {
        let store = |((number, address), place): ((u32, &String), &Location)| Store {
            host: place.host.as_str().into(),
            ..Store::new(NodeId(number), address, &place.zone)
        };
        let stores = (1..).zip(&self.access.stores).zip(&self.places).map(store).collect();
        let mut map = ClusterMap::bootstrap_with_spares(
            stores,
            self.replicas.into(),
            (self.partitions, self.spare_partitions),
            self.bulk_partitions.unwrap_or(0),
        );
        if self.grouped {
            map.group_replicas();
        }
        map
    }
}

/// Prepares a store's data folder to bootstrap the cluster of the file at `config`, and returns whether it did.
///
/// A receipt beside that file outlasts the data folder. Without it, a flag left in every store's start
/// script would begin a new and empty cluster on the day that no disk is mounted.
pub fn prepare_once(config: &Path, settings: &Settings) -> anyhow::Result<bool> {
    let receipt = receipt(config, settings.node);
    let cluster = settings.access.cluster.as_bytes();
    if fs::read(&receipt).is_ok_and(|bootstrapped| bootstrapped == cluster) {
        return Ok(false);
    }
    private::write(&receipt, cluster).with_context(|| format!("cannot write {}", receipt.display()))?;
    let bootstrapped = tablestack_store::bootstrap(settings);
    if bootstrapped.is_err() {
        fs::remove_file(&receipt)?;
    }
    Ok(bootstrapped.map(|()| true)?)
}

pub fn receipt(config: &Path, node: NodeId) -> PathBuf {
    config.with_file_name(format!("{}.bootstrapped", store_name(node.0)))
}

pub fn store_name(number: u32) -> String {
    Store::name_of(NodeId(number)).into()
}

/// Parses a store's name or number.
pub fn store_number(text: &str) -> Result<NodeId, String> {
    let number = text.strip_prefix("store-").unwrap_or(text).parse();
    number.map(NodeId).map_err(|_| "expected a store, such as store-4".into())
}

/// A new cluster, of which nothing is written yet.
pub struct NewCluster {
    authority: Authority,
    store_file: StoreFile,
}

impl NewCluster {
    pub fn plan(
        stores: Vec<String>,
        zones: &[String],
        partitioning: Partitioning,
    ) -> anyhow::Result<NewCluster> {
        let count = u16::try_from(stores.len()).unwrap_or(u16::MAX).min(4096);
        let replicas = partitioning.replicas.unwrap_or(count.min(3));
        if replicas > count {
            return Err(Exit::Usage.because(format!("{replicas} replicas need as many stores, not {count}")));
        }
        let authority = Authority::generate()?;
        let place = |(position, address): (usize, &String)| Location {
            host: Store::host_of(address).into(),
            zone: zones.get(position).cloned().unwrap_or_default(),
        };
        let places = stores.iter().enumerate().map(place).collect();
        let partitions = partitioning.partitions.unwrap_or((2 * count).clamp(16, PARTITIONS).max(count));
        let store_file = StoreFile {
            places,
            grouped: true,
            replicas,
            bulk_partitions: partitioning.inherited_partitions,
            partitions,
            spare_partitions: partitioning.partitions.unwrap_or(PARTITIONS).saturating_sub(partitions),
            access: authority.issue(Role::Store, stores)?,
            moved: BTreeMap::new(),
        };
        Ok(NewCluster { authority, store_file })
    }

    /// For a cluster that will not outgrow its one machine.
    pub fn without_spares(mut self) -> NewCluster {
        self.store_file.spare_partitions = 0;
        self
    }

    pub fn id(&self) -> &str {
        self.authority.cluster()
    }

    /// Writes its credentials, unless that would replace a file.
    pub fn write(self, folder: &Path) -> anyhow::Result<()> {
        if let Some(file) = credentials_in(folder).next() {
            let folder = folder.display();
            return Err(Exit::Usage
                .because(format!("{folder} has a cluster's credentials, in {file}; choose another folder")));
        }
        let NewCluster { authority, store_file } = self;
        let stores = store_file.access.stores.clone();
        let write = || {
            private::create_folder(folder)?;
            let mut issuer = Issuer::new(folder, authority);
            issuer.record(STORE_FILE, &store_file.access)?;
            store_file.save(&folder.join(STORE_FILE))?;
            issuer.issue(Role::Worker, WORKER_FILE, stores.clone())?;
            issuer.issue(Role::Observer, OBSERVER_FILE, stores.clone())?;
            issuer.issue(Role::Admin, ACCESS_FILE, stores).map(drop)
        };
        write().with_context(|| format!("cannot write the credentials to {}", folder.display()))
    }
}

/// Those of a new cluster's files whose names are taken in this folder.
pub fn credentials_in(folder: &Path) -> impl Iterator<Item = &'static str> {
    let all = [ACCESS_FILE, OBSERVER_FILE, WORKER_FILE, STORE_FILE, ISSUED_FILE, AUTHORITY_FILE];
    all.into_iter().filter(move |file| folder.join(file).symlink_metadata().is_ok())
}

/// The cluster to which one of those files belongs.
pub fn cluster_of(folder: &Path, file: &str) -> anyhow::Result<String> {
    Ok(match file {
        AUTHORITY_FILE | ISSUED_FILE => Issuer::load(folder)?.authority.cluster().into(),
        STORE_FILE => StoreFile::load(&folder.join(file))?.access.cluster,
        _ => Access::load(&folder.join(file))?.cluster,
    })
}
