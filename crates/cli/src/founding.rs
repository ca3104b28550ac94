//! The files that make a cluster: its authority, the clients' access file and the stores' own.

use crate::Exit;
use crate::global::ACCESS_FILE;
use anyhow::{Context, anyhow};
use clap::value_parser;
use serde::{Deserialize, Serialize};
use std::fs;
use std::path::Path;
use tablestack_net::{Access, Authority, Role, private};
use tablestack_protocol::cluster::{ClusterMap, Store};

pub const STORE_FILE: &str = "store.toml";
const AUTHORITY_FILE: &str = "authority.toml";

/// How a new cluster divides its rows, and how often it copies them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::Args, Serialize, Deserialize)]
pub struct Partitioning {
    /// Copies of each partition [default: 3, or one on each store if there are fewer]
    #[arg(long, value_parser = value_parser!(u16).range(1..=9))]
    pub replicas: Option<u16>,
    /// Partitions for tasks, mail, names and small files
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u16).range(1..=4096))]
    pub partitions: u16,
    /// Partitions for the blocks of large files [default: one for each store, and at least 2]
    #[arg(long, value_parser = value_parser!(u16).range(1..=4096))]
    pub bulk_partitions: Option<u16>,
}

impl Default for Partitioning {
    fn default() -> Partitioning {
        Partitioning { replicas: None, partitions: 16, bulk_partitions: None }
    }
}

/// What every store of a cluster starts from. Only its addresses may ever be edited.
#[derive(Serialize, Deserialize)]
pub struct StoreFile {
    replicas: u16,
    partitions: u16,
    bulk_partitions: u16,
    /// It lists all stores, in the order of their numbers.
    pub access: Access,
}

impl StoreFile {
    pub fn load(path: &Path) -> anyhow::Result<StoreFile> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        // The parser's full report quotes the file, and so might quote the key.
        let file: StoreFile = toml::from_slice(&bytes).map_err(|error| {
            let (path, why) = (path.display(), error.message());
            anyhow!("{path} is not a store's file ({why}); use the {STORE_FILE} that `tablestack init` wrote")
        })?;
        Ok(file)
    }

    pub fn map(&self) -> ClusterMap {
        let store = |(number, address): (u32, &String)| Store {
            name: store_name(number).into(),
            address: address.into(),
        };
        let stores = (1..).zip(&self.access.stores).map(store).collect();
        ClusterMap::founding(stores, self.replicas.into(), self.partitions, self.bulk_partitions)
    }
}

pub fn store_name(number: u32) -> String {
    format!("store-{number}")
}

/// Writes a new cluster's files, over any that are there.
pub fn write_credentials(
    folder: &Path,
    stores: Vec<String>,
    partitioning: Partitioning,
) -> anyhow::Result<()> {
    let count = u16::try_from(stores.len()).unwrap_or(u16::MAX).min(4096);
    let replicas = partitioning.replicas.unwrap_or(count.min(3));
    if replicas > count {
        return Err(Exit::Usage.because(format!("{replicas} replicas need as many stores, not {count}")));
    }
    let authority = Authority::generate()?;
    let store_file = StoreFile {
        replicas,
        partitions: partitioning.partitions,
        bulk_partitions: partitioning.bulk_partitions.unwrap_or(count.max(2)),
        access: authority.issue(Role::Store, stores.clone())?,
    };
    let write = || {
        private::create_folder(folder)?;
        private::write(&folder.join(AUTHORITY_FILE), toml::to_string(&authority)?.as_bytes())?;
        private::write(&folder.join(STORE_FILE), toml::to_string(&store_file)?.as_bytes())?;
        anyhow::Ok(authority.issue(Role::Admin, stores)?.save(&folder.join(ACCESS_FILE))?)
    };
    write().with_context(|| format!("cannot write the credentials to {}", folder.display()))
}
