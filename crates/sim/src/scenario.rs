//! All that a seed decides before the run: the cluster's shape, its limits, its work and its climate.
//!
//! Limits are often tiny, so that a minute of light work goes where only a night of heavy work would.

use crate::faults::{self, Fault};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::time::Duration;
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_replica::Config;

/// Well beyond a lease.
const LONGEST_FAULT: Duration = Duration::from_secs(14);

/// How hard faults strike. The milder it is, the more is promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Climate {
    /// Nothing fails.
    Calm,
    /// Stores are killed, one at a time. No task may run twice.
    Failovers,
    /// Workers fail, and one store at a time. Tasks must be reassigned within ten seconds.
    Minority,
    /// Anything, and all at once. Only time may be lost.
    Storm,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub climate: Climate,
    /// The kinds of fault. Those of one lane strike one after another.
    pub lanes: Vec<Vec<Fault>>,
    /// The longest fault. When it is short, faults come so fast that they hit the recovery from others.
    pub longest_fault: Duration,
    pub stores: u32,
    pub replicas: usize,
    pub work_partitions: u16,
    pub bulk_partitions: u16,
    pub config: Config,
    /// Each worker process's number of workers, and their slots.
    pub workers: Vec<(usize, u32)>,
    /// One way, in fair weather.
    pub latency_ms: u64,
    /// The longest fsync of a healthy disk.
    pub sync_ms: u64,
    pub submitters: usize,
    pub file_clients: usize,
    /// How often they all wake together, for a few operations each.
    pub file_beat_ms: u64,
    pub mail_senders: usize,
    pub crowded_directory: bool,
    /// Whether jobs are large enough to reach the kernel's own bounds.
    pub heavy: bool,
    /// Whether stores join and leave.
    pub moves: bool,
    /// Whether a majority is lost for good, in place of all other faults.
    pub forcing: bool,
    /// Whether the machines are only slow, in place of all other faults.
    pub overload: bool,
    /// Whether half of the jobs have tasks that delete each other's inputs.
    pub duels: bool,
}

impl Scenario {
    pub fn draw(seed: u64) -> Scenario {
        use Climate::{Calm, Failovers, Minority, Storm};
        let random = &mut SmallRng::seed_from_u64(seed);
        let replicas = pick(random, &[1, 3, 3, 3, 3, 3, 3, 5]);
        let processes = random.random_range(1..=3);
        let climate =
            pick(random, &[Calm, Failovers, Minority, Minority, Storm]).max(pick(random, &[Calm, Storm]));
        let light = Scenario {
            seed,
            heavy: false,
            moves: false,
            forcing: false,
            overload: false,
            duels: false,
            file_beat_ms: 1500,
            climate,
            lanes: faults::draw_lanes(climate, replicas, random),
            stores: replicas as u32 + pick(random, &[0, 0, 0, 1, 2]),
            replicas,
            work_partitions: pick(random, &[1, 2, 2, 2, 3, 3, 4, 6]),
            bulk_partitions: pick(random, &[1, 1, 2]),
            config: draw_config(random),
            workers: (0..processes)
                .map(|_| (random.random_range(1..=2), pick(random, &[1, 2, 4, 16])))
                .collect(),
            latency_ms: pick(random, &[1, 1, 2, 5]),
            sync_ms: pick(random, &[0, 2, 5, 20]),
            submitters: pick(random, &[0, 1, 1, 2, 3]),
            file_clients: pick(random, &[0, 2, 3, 4]),
            mail_senders: pick(random, &[0, 1, 3]),
            crowded_directory: random.random_ratio(1, 6),
            longest_fault: match climate {
                Storm => pick(random, &[LONGEST_FAULT, LONGEST_FAULT, LONGEST_FAULT / 4, LONGEST_FAULT / 16]),
                _ => LONGEST_FAULT,
            },
        };
        let mut scenario = match (random.random_ratio(1, 64), random.random_ratio(1, 12)) {
            (true, _) => light.made_heavy(),
            // Borrowing names is the subtlest part of the kernel, and gets some seeds to itself.
            (_, true) => Scenario {
                work_partitions: light.work_partitions.max(3),
                submitters: 0,
                file_clients: 5,
                file_beat_ms: 150,
                crowded_directory: random.random_ratio(1, 3),
                ..light
            },
            _ => light,
        };
        // New draws go last, so that a seed keeps the scenario that it had.
        let config = &mut scenario.config;
        config.patch_interval = pick(random, &[Duration::from_millis(100), config.patch_interval]);
        config.patch_from_bytes = pick(random, &[0, 2 << 10, config.patch_from_bytes]);
        scenario
    }

    /// With wide workers, and batches of the size that users get.
    pub fn made_heavy(self) -> Scenario {
        let Config { tail_bytes, recent_bytes, checkpoint_interval, keep_log, .. } = self.config;
        let config = Config {
            tail_bytes,
            recent_bytes,
            checkpoint_interval,
            keep_log,
            checkpoint_bytes: 1 << 20,
            patch_interval: self.config.patch_interval,
            patch_from_bytes: self.config.patch_from_bytes,
            ..Config::default()
        };
        Scenario { heavy: true, config, workers: vec![(4, 64); 3], submitters: 2, ..self }
    }

    pub fn with_duels(self) -> Scenario {
        Scenario { duels: true, submitters: self.submitters.max(1), ..self }
    }

    pub fn replay_command(&self) -> String {
        let flags = [
            (self.heavy, " --heavy"),
            (self.moves, " --moves"),
            (self.forcing, " --forcing"),
            (self.overload, " --overload"),
            (self.duels, " --duels"),
        ];
        let flags: String = flags.into_iter().filter_map(|(is_set, flag)| is_set.then_some(flag)).collect();
        format!("cargo run --profile sim -p tablestack-sim -- --seed {}{flags}", self.seed)
    }

    pub(crate) fn map(&self) -> ClusterMap {
        let store = |number: u32| Store::new(NodeId(number), &number.to_string(), "");
        let stores = (1..=self.stores).map(store).collect();
        ClusterMap::founding(stores, self.replicas, self.work_partitions, self.bulk_partitions)
    }

    pub(crate) fn slots(&self) -> u64 {
        self.workers.iter().map(|&(workers, slots)| workers as u64 * u64::from(slots)).sum()
    }

    pub(crate) fn widest_worker(&self) -> u32 {
        self.workers.iter().map(|&(_, slots)| slots).max().unwrap_or(1)
    }
}

/// The timings that the promises rest on are left as users get them.
fn draw_config(random: &mut SmallRng) -> Config {
    let (usual, seconds) = (Config::default(), Duration::from_secs);
    Config {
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
    }
}

pub(crate) fn pick<T: Clone>(random: &mut SmallRng, choices: &[T]) -> T {
    choices.choose(random).expect("there is always a choice").clone()
}

/// Up to `longest`, with short times as likely as long ones on a logarithmic scale.
pub(crate) fn a_while(random: &mut SmallRng, longest: Duration) -> Duration {
    let limit = longest.as_millis() as u64 >> random.random_range(0..5);
    Duration::from_millis(random.random_range(limit / 2..=limit))
}
