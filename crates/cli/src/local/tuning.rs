//! How stores and workers are tuned, whether `up` starts them or the user does.

use crate::bootstrap::StoreFile;
use crate::global::{seconds, size};
use clap::value_parser;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::time::Duration;
use tablestack_kernel::OS;
use tablestack_protocol::NodeId;
use tablestack_store::{Config, Settings, machine_memory};

pub const DEFAULT_DISK_RESERVE: u64 = 1 << 30;
const DEFAULT_SQL_MEMORY: u64 = 1 << 30;
const LEAST_SQL_MEMORY: u64 = 64 << 20;
pub const DEFAULT_SCRUB_REST: Duration = Duration::from_secs(3600);
/// One thread serves at least this many slots, unless told otherwise.
const SLOTS_A_THREAD: usize = 64;

/// The flags that `up` passes on to its stores.
#[derive(Clone, Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
#[command(next_help_heading = "Tuning of each store")]
pub struct Tuning {
    /// Threads for work partitions; a data folder keeps the number that it began with [default: by the cores]
    #[arg(long, value_parser = value_parser!(u16).range(1..=256))]
    pub replica_threads: Option<u16>,
    /// Refuse new work while using more memory than this, such as 8G [default: 70% of the machine's]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub memory_limit: Option<u64>,
    /// Evict unused rows to the disk while using more memory than this [default: half of --memory-limit]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub evict_above: Option<u64>,
    /// Refuse new work while the disk has less room than this [default: 1G]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub disk_reserve: Option<u64>,
    /// Has no effect. Units that were written for format 11 may pass it
    #[arg(long, value_parser = size, hide = true)]
    pub cache: Option<u64>,
    /// Write a partition's checkpoint after about this much log [default: 128M]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub checkpoint_after: Option<u64>,
    /// Keep about this much of a partition's log for a replica that is behind [default: 1G]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub kept_log: Option<u64>,
    /// The rest between two checks of all that is on the disk [default: 3600]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub scrub_rest: Option<Duration>,
    /// How long a leader may be silent before another is elected [default: 1]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub election_timeout: Option<Duration>,
    /// How long a store may be silent before its replicas are rebuilt elsewhere [default: 300]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub dead_after: Option<Duration>,
    /// Bytes a second at which one replica is copied, beyond what is newly written; a store sends two at a time [default: 200M]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub catch_up_rate: Option<u64>,
    /// The longest that an SQL statement runs, and that a transaction keeps its snapshot [default: 60]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub sql_timeout: Option<Duration>,
    /// Memory for all SQL sessions together, and as much again for their work inside the store [default: 1G, and inside the store at most a quarter of --memory-limit]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub sql_memory: Option<u64>,
}

impl Tuning {
    /// Fills in what depends on the machine, for one of `stores` that share it.
    pub fn sharing_with(&self, stores: u32) -> Tuning {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        // The kernel is three quarters of a store's work. A power of two divides partitions evenly.
        let replica_threads = 1 << (cores / stores as usize).clamp(1, 16).ilog2();
        Tuning {
            replica_threads: self.replica_threads.or(Some(replica_threads)),
            memory_limit: self.memory_limit.or(Some(machine_memory() / 10 * 7 / u64::from(stores))),
            ..self.clone()
        }
    }

    /// The flags that a separate holder has too.
    pub fn for_holder(&self) -> Tuning {
        let Tuning { disk_reserve, scrub_rest, dead_after, .. } = *self;
        Tuning { disk_reserve, scrub_rest, dead_after, ..Tuning::default() }
    }

    pub fn settings(&self, file: &StoreFile, node: u32, data: &Path) -> Settings {
        let (tuning, defaults) = (self.sharing_with(1), Config::default());
        Settings {
            application: &OS,
            access: file.access.clone(),
            map: file.map(),
            moved: file.moved(),
            node: NodeId(node),
            data: data.into(),
            listen: None,
            revoked: Default::default(),
            replica_threads: tuning.replica_threads.map_or(1, usize::from),
            memory_limit: tuning.memory_limit.unwrap_or(u64::MAX),
            evict_above: tuning.evict_above.unwrap_or(tuning.memory_limit.unwrap_or(u64::MAX) / 2),
            disk_reserve: tuning.disk_reserve.unwrap_or(DEFAULT_DISK_RESERVE),
            scrub_rest: tuning.scrub_rest.unwrap_or(DEFAULT_SCRUB_REST),
            replica: Config {
                catch_up_rate: tuning.catch_up_rate.unwrap_or(defaults.catch_up_rate),
                dead_after: tuning.dead_after.unwrap_or(defaults.dead_after),
                checkpoint_bytes: tuning.checkpoint_after.unwrap_or(defaults.checkpoint_bytes),
                kept_log_bytes: tuning.kept_log.unwrap_or(defaults.kept_log_bytes),
                election: tuning
                    .election_timeout
                    .map_or(defaults.election, |wait| wait.max(3 * defaults.heartbeat)),
                ..defaults
            },
        }
    }

    pub fn sql_limits(&self, settings: &Settings) -> tablestack_sql::Limits {
        // The machine has room for a quarter more than the limit.
        let in_store = (settings.memory_limit / 4).clamp(LEAST_SQL_MEMORY, DEFAULT_SQL_MEMORY);
        tablestack_sql::Limits {
            timeout: self.sql_timeout.unwrap_or(Duration::from_secs(60)),
            memory_bytes: self.sql_memory.unwrap_or(DEFAULT_SQL_MEMORY) as usize,
            store_memory_bytes: self.sql_memory.unwrap_or(in_store) as usize,
            threads: settings.replica_threads.max(2),
        }
    }

    pub fn flags(&self) -> Vec<String> {
        let Tuning {
            replica_threads,
            memory_limit,
            evict_above,
            disk_reserve,
            cache: _,
            checkpoint_after,
            kept_log,
            scrub_rest,
            election_timeout,
            dead_after,
            catch_up_rate,
            sql_timeout,
            sql_memory,
        } = self;
        let flags = [
            replica_threads.map(|count| format!("--replica-threads={count}")),
            memory_limit.map(|bytes| format!("--memory-limit={bytes}")),
            evict_above.map(|bytes| format!("--evict-above={bytes}")),
            disk_reserve.map(|bytes| format!("--disk-reserve={bytes}")),
            checkpoint_after.map(|bytes| format!("--checkpoint-after={bytes}")),
            kept_log.map(|bytes| format!("--kept-log={bytes}")),
            scrub_rest.map(|rest| format!("--scrub-rest={}", rest.as_secs_f64())),
            election_timeout.map(|wait| format!("--election-timeout={}", wait.as_secs_f64())),
            dead_after.map(|wait| format!("--dead-after={}", wait.as_secs_f64())),
            catch_up_rate.map(|bytes| format!("--catch-up-rate={bytes}")),
            sql_timeout.map(|limit| format!("--sql-timeout={}", limit.as_secs_f64())),
            sql_memory.map(|bytes| format!("--sql-memory={bytes}")),
        ];
        flags.into_iter().flatten().collect()
    }
}

/// The threads of a worker process with so many slots, which is one of `processes` that share the machine.
pub fn threads_for(slots: usize, processes: usize) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    slots.div_ceil(SLOTS_A_THREAD).min(cores.div_ceil(processes))
}
