//! What an operator decides about a store.

use std::path::PathBuf;
use std::time::Duration;
use tablestack_net::Access;
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::ClusterMap;
use tablestack_replica::Config;

#[derive(Clone, Debug)]
pub struct Settings {
    /// A store's credentials.
    pub access: Access,
    /// The founding map. The data folder has any later one.
    pub map: ClusterMap,
    pub node: NodeId,
    pub data: PathBuf,
    /// Where to listen, if not at the store's address in the map.
    pub listen: Option<String>,
    /// Threads that run work partitions; half as many run bulk ones. Each has its own log, so a data
    /// folder keeps the number that it was made with.
    pub shards: usize,
    /// New work is refused while the process holds more memory than this.
    pub memory_limit: u64,
    /// New work is refused while the disk has less room than this.
    pub disk_reserve: u64,
    /// How much of the blocks of large files may stay in the page cache.
    pub cache_bytes: u64,
    /// The rest between two passes of the scrub.
    pub scrub_rest: Duration,
    pub replica: Config,
}
