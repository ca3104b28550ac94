//! What an operator decides about a store.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{self, PathBuf};
use std::time::Duration;
use tablestack_engine::Application;
use tablestack_net::{Access, Credential};
use tablestack_replica::Config;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::{Name, NodeId};

#[derive(Clone, Debug)]
pub struct Settings {
    /// The services that it runs.
    pub application: &'static Application,
    /// A store's credentials.
    pub access: Access,
    /// Credentials that it refuses whatever its map says.
    pub revoked: BTreeSet<Credential>,
    /// The bootstrap map. The data folder has any later one.
    pub map: ClusterMap,
    /// Addresses that stores have now, whatever any map says.
    pub moved: BTreeMap<NodeId, Name>,
    pub node: NodeId,
    pub data: PathBuf,
    /// Where to listen, if not at the store's address in the map.
    pub listen: Option<String>,
    /// Threads that run work partitions. Each has its own log, so a data folder keeps the number that it was made with.
    pub replica_threads: usize,
    /// New work is refused while the process holds more memory than this.
    pub memory_limit: u64,
    /// Rows that have not been used lately are evicted while the process holds more memory than this.
    pub evict_above: u64,
    /// New work is refused while the disk has less room than this.
    pub disk_reserve: u64,
    /// The pause between two passes of the scrub.
    pub scrub_rest: Duration,
    pub replica: Config,
}

impl Settings {
    /// An operator may have edited the stores' addresses, and those must hold without a majority.
    pub(crate) fn apply_addresses(&self, map: &mut ClusterMap) {
        let initial = self.map.stores.iter().map(|(node, store)| (node, &store.address));
        for (node, address) in initial.chain(&self.moved) {
            map.stores.entry(*node).and_modify(|store| store.move_to(address));
        }
    }

    /// A file beside the data folder, where a restore of that does not take it back.
    pub(crate) fn beside_data(&self, ending: &str) -> PathBuf {
        let data = path::absolute(&self.data).unwrap_or_else(|_| self.data.clone());
        let mut file = PathBuf::from_iter(data.components()).into_os_string();
        file.push(ending);
        file.into()
    }
}
