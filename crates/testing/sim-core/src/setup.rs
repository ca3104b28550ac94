//! The cluster's shape, its limits and its climate.
//!
//! Limits are often tiny, so that a minute of light work goes where only a night of heavy work would.

use crate::chance::pick;
use crate::faults::{self, Fault};
use crate::zones::zone_of;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::time::Duration;
use tablestack_engine::Room;
use tablestack_replica::Config;
use tablestack_wire::NodeId;
use tablestack_wire::cluster::{ClusterMap, Store};

/// Well beyond any timeout of the stores'.
pub const LONGEST_FAULT: Duration = Duration::from_secs(14);

/// How hard faults strike. The milder it is, the more is promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Climate {
    /// Nothing fails.
    Calm,
    /// Stores are killed, one at a time.
    Failovers,
    /// Workers fail, and one store at a time. No partition may stall for long.
    Minority,
    /// Anything, and all at once. Only time may be lost.
    Storm,
}

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub climate: Climate,
    /// The kinds of fault. Those of one lane strike one after another.
    pub lanes: Vec<Vec<Fault>>,
    /// The longest fault. When it is short, faults come so fast that they hit the recovery from others.
    pub longest_fault: Duration,
    pub stores: u32,
    pub replicas: usize,
    pub work_partitions: u16,
    /// The separate holders. Each store has one more in it.
    pub holders: u32,
    pub config: Config,
    /// One way, in fair weather.
    pub latency_ms: u64,
    /// The longest fsync of a healthy disk.
    pub sync_ms: u64,
    /// How many stores there may ever be, with those that join later.
    pub most_stores: u32,
    /// What the stores allow a large transaction, if they have a limit.
    pub room: Option<Room>,
    /// Whether stores lose power during the bootstrap.
    pub disturbed_bootstrap: bool,
    /// Whether the stores are in [zones](crate::zones).
    pub zones: bool,
}

impl Setup {
    /// A small replicated cluster, in any climate.
    pub fn draw(seed: u64) -> Setup {
        use Climate::{Calm, Failovers, Minority, Storm};
        let random = &mut SmallRng::seed_from_u64(seed);
        let climate = pick(random, &[Calm, Failovers, Minority, Storm, Storm, Storm]);
        let replicas = pick(random, &[3, 3, 3, 5]);
        let stores = replicas as u32 + pick(random, &[0, 0, 1, 2]);
        Setup {
            seed,
            climate,
            lanes: faults::draw_lanes(climate, replicas, random),
            longest_fault: LONGEST_FAULT,
            stores,
            replicas,
            work_partitions: pick(random, &[2, 3, 4, 6]),
            holders: 0,
            config: draw_config(random),
            latency_ms: pick(random, &[1, 1, 2, 5]),
            sync_ms: pick(random, &[0, 2, 5, 20]),
            most_stores: stores,
            room: None,
            disturbed_bootstrap: false,
            zones: false,
        }
    }

    /// Disks also go back as far as their bootstrap, and stores are bootstrapped again.
    pub fn with_old_disks(mut self) -> Setup {
        self.lanes.push(faults::ON_OLD_DISKS.to_vec());
        Setup { climate: Climate::Storm, disturbed_bootstrap: true, ..self }
    }

    pub fn map(&self) -> ClusterMap {
        let zone = |node| if self.zones { zone_of(node) } else { "" };
        let store = |number: u32| Store::new(NodeId(number), &number.to_string(), zone(NodeId(number)));
        let stores = (1..=self.stores).map(store).collect();
        ClusterMap::bootstrap(stores, self.replicas, self.work_partitions, 0)
    }
}

/// The timings that the promises rest on are left as users get them.
pub fn draw_config(random: &mut SmallRng) -> Config {
    let (usual, seconds) = (Config::default(), Duration::from_secs);
    let config = Config {
        entries_in_flight: pick(random, &[1, usual.entries_in_flight, 8]),
        entry_bytes: pick(random, &[1 << 10, usual.entry_bytes]),
        entry_growth_bytes: pick(random, &[256, usual.entry_growth_bytes]),
        queue_bytes: pick(random, &[64 << 10, usual.queue_bytes, usual.queue_bytes]),
        append_bytes: pick(random, &[2 << 10, usual.append_bytes]),
        follower_window_bytes: pick(random, &[16 << 10, usual.follower_window_bytes]),
        tail_bytes: pick(random, &[0, 4 << 10, usual.tail_bytes]),
        apply_bytes: pick(random, &[512, usual.apply_bytes]),
        stream_window_bytes: pick(random, &[256, usual.stream_window_bytes]),
        segment_bytes: pick(random, &[4 << 10, usual.segment_bytes]),
        recent_bytes: pick(random, &[0, 4 << 10, usual.recent_bytes]),
        checkpoint_bytes: pick(random, &[8 << 10, 64 << 10, usual.checkpoint_bytes]),
        checkpoint_interval: pick(random, &[seconds(3), seconds(10), usual.checkpoint_interval]),
        keep_log: pick(random, &[seconds(0), seconds(2), usual.keep_log]),
        kept_log_bytes: pick(random, &[32 << 10, usual.kept_log_bytes, usual.kept_log_bytes]),
        ..usual
    };
    // Only saved rows can be evicted, so the stores that save most often also evict all that they can, at every beat.
    let eviction_rest =
        if config.checkpoint_bytes <= 8 << 10 { Duration::ZERO } else { config.eviction_rest };
    Config { entry_work_bytes: config.entry_bytes.min(config.entry_work_bytes), eviction_rest, ..config }
}
