//! `tablestack store`

use crate::bootstrap::{self, StoreFile};
use crate::global::seconds;
use crate::{Exit, Global, OrExit, joining, queries, revoked};
use anyhow::Context;
use clap::value_parser;
use serde::{Deserialize, Serialize};
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{env, io};
use tablestack_kernel::OS;
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::Store;
use tablestack_store::{Config, Settings, StoreError, machine_memory};

pub(super) const DEFAULT_DISK_RESERVE: u64 = 1 << 30;
const DEFAULT_SQL_MEMORY: u64 = 1 << 30;
const LEAST_SQL_MEMORY: u64 = 64 << 20;
pub(super) const DEFAULT_SCRUB_REST: Duration = Duration::from_secs(3600);

/// Run one store in the foreground
#[derive(clap::Args)]
pub struct Args {
    /// The store.toml that `tablestack init` wrote
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// This store's number, from 1
    #[arg(long, required_unless_present = "join", conflicts_with = "join")]
    pub node: Option<u32>,
    /// Join a running cluster as a new store, which the others reach at this address. If the initial stores are
    /// gone, --cluster must name others. The same command starts the store again later
    #[arg(long, value_name = "HOST:PORT", value_parser = super::init::address, conflicts_with = "bootstrap")]
    pub join: Option<String>,
    /// The zone of a store that joins. A partition's replicas are kept apart by zone, and then by host
    #[arg(long, value_name = "NAME", requires = "join")]
    pub zone: Option<String>,
    /// Its data folder. With one that is empty or missing, it catches up from the other stores
    #[arg(long, value_name = "FOLDER")]
    pub data: PathBuf,
    /// Only prepare the data folder to bootstrap a new cluster, and exit. The cluster begins once all its stores
    /// run on such folders. It leaves a receipt beside --config, and does nothing a second time
    #[arg(long)]
    pub bootstrap: bool,
    /// Where to listen [default: the address that the other nodes know it by, or every address if
    /// this machine takes that name for its loopback]
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// Where to serve SQL; `tablestack sql --url` finds it [default: any free port beside the other]
    #[arg(long, value_name = "HOST:PORT")]
    pub sql_listen: Option<String>,
    /// Where to serve the dashboard and /metrics; `tablestack dashboard` finds it [default: likewise]
    #[arg(long, value_name = "HOST:PORT")]
    pub http_listen: Option<String>,
    #[command(flatten)]
    pub tuning: Tuning,
}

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

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let file = StoreFile::load(&args.config).or_exit(Exit::Usage)?;
    let (node, news) = joining::identify(&args, &file, global)?;
    let known_as = args.join.as_ref().or_else(|| file.access.stores.get((node.0 as usize).checked_sub(1)?));
    let moved_to = file.moved().remove(&node);
    let listen = args
        .listen
        .clone()
        .or_else(|| beyond_loopback(moved_to.as_deref().or(known_as.map(String::as_str))?));
    let revoked = revoked::read(args.config.parent().unwrap_or(Path::new("")), &file.access.cluster);
    let revoked = revoked.inspect_err(|error| tracing::warn!("{error:#}")).unwrap_or_default();
    let settings = Settings { listen, revoked, ..args.tuning.settings(&file, node.0, &args.data) };
    if let Some(map) = news {
        tablestack_store::join(&settings, &map)?;
    }
    let outcome = if args.bootstrap { bootstrap(&args.config, &settings) } else { serve(&args, &settings) };
    match outcome.as_ref().map_err(anyhow::Error::downcast_ref) {
        Err(Some(
            StoreError::NoSuchNode(_)
            | StoreError::Removed(_)
            | StoreError::Revoked
            | StoreError::RemovedSince { .. }
            | StoreError::Credentials(_),
        )) => outcome.or_exit(Exit::Usage),
        Err(Some(cause @ (StoreError::Restored | StoreError::PageLost(_)))) => {
            Err(start_again()).context(cause.to_string())
        }
        _ => outcome,
    }
}

/// The process keeps its id, so whatever supervises it notices nothing. This returns only if it fails.
fn start_again() -> io::Error {
    let mut arguments = env::args_os();
    let name = arguments.next().unwrap_or_default();
    // The link works even if the program's file has been replaced, but would give the process another name.
    let program = env::current_exe().ok().filter(|path| path.exists()).unwrap_or("/proc/self/exe".into());
    Command::new(program).arg0(name).args(arguments).exec()
}

fn bootstrap(config: &Path, settings: &Settings) -> anyhow::Result<()> {
    if !bootstrap::prepare_once(config, settings)? {
        eprintln!(
            "Nothing was bootstrapped: this store was bootstrapped before. Once started, it catches up. \
             Only if its cluster has never served, delete {} and try again.",
            bootstrap::receipt(config, settings.node).display()
        );
    }
    Ok(())
}

fn serve(args: &Args, settings: &Settings) -> anyhow::Result<()> {
    if let Some(undone) = tablestack_store::undone_revocations(settings) {
        revoked::repeat_in_background(settings.access.clone(), undone)?;
    }
    let addresses = [args.sql_listen.clone(), args.http_listen.clone()];
    let limits = args.tuning.sql_limits(settings);
    let start_sql = |map: &_, gate: &_| queries::start(settings, map, gate, addresses, limits);
    Ok(tablestack_store::serve(settings.clone(), start_sql)?)
}

/// Debian and others resolve a machine's own name to 127.0.1.1, where nobody else could reach a store.
/// This returns where to listen instead, if that is so for this address.
pub(super) fn beyond_loopback(address: &str) -> Option<String> {
    let host = Store::host_of(address);
    let resolved = address.to_socket_addrs().ok()?.next()?;
    let means_loopback = host.contains("localhost") || address.parse::<SocketAddr>().is_ok();
    (resolved.ip().is_loopback() && !means_loopback).then(|| format!("0.0.0.0:{}", resolved.port()))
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

    fn sql_limits(&self, settings: &Settings) -> tablestack_sql::Limits {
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

/// Parses a number of bytes, with an optional K, M, G or T for a power of 1,024.
pub fn size(text: &str) -> Result<u64, String> {
    let unit = text.trim_start_matches(|letter: char| letter.is_ascii_digit() || letter == '.');
    let number = text[..text.len() - unit.len()].parse::<f64>().ok();
    let unit = unit.to_ascii_uppercase();
    let power = ["", "K", "M", "G", "T"].iter().position(|&name| name == unit.trim_end_matches(['I', 'B']));
    let bytes = number.zip(power).map(|(number, power)| number * 1024f64.powi(power as i32));
    bytes
        .filter(|&bytes| bytes < u64::MAX as f64)
        .map(|bytes| bytes as u64)
        .ok_or_else(|| "expected a size such as 512M or 8G".into())
}
