//! `tablestack store`

use crate::bootstrap::{self, StoreFile};
use crate::local::tuning::Tuning;
use crate::{Exit, Global, OrExit, joining, queries, revoked};
use anyhow::Context;
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, io};
use tablestack_protocol::cluster::Store;
use tablestack_store::{Settings, StoreError};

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

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let file = StoreFile::load(&args.config).or_exit(Exit::Usage)?;
    let claim = joining::Claim {
        data: args.data.clone(),
        node: args.node,
        join: args.join.clone(),
        zone: args.zone.clone(),
        bootstrap: args.bootstrap,
    };
    let (node, news) = joining::identify(&claim, &file, global)?;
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
