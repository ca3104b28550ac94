//! `tablestack init`

use crate::bootstrap::{NewCluster, Partitioning, STORE_FILE, WORKER_FILE};
use crate::global::ACCESS_FILE;
use crate::{Exit, Global, output};
use std::collections::BTreeSet;
use std::path::PathBuf;

/// Make the credentials of a new cluster on machines of your choice
#[derive(clap::Args)]
pub struct Args {
    /// The folder to write them to
    #[arg(long)]
    pub dir: PathBuf,
    /// The address of a store; repeat it for each. Stores are numbered from 1, in this order
    #[arg(long = "store", value_name = "HOST:PORT", required = true, value_parser = address)]
    pub stores: Vec<String>,
    /// The zone (a rack, a room) of a store; repeat it for each, in the same order. A partition's
    /// replicas are kept apart by zone, and then by host
    #[arg(long = "zone", value_name = "NAME")]
    pub zones: Vec<String>,
    #[command(flatten)]
    pub partitioning: Partitioning,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let (access, store) = (args.dir.join(ACCESS_FILE), args.dir.join(STORE_FILE));
    if args.stores.iter().collect::<BTreeSet<_>>().len() < args.stores.len() {
        return Err(Exit::Usage.because("each store needs an address of its own"));
    }
    if ![0, args.stores.len()].contains(&args.zones.len()) {
        return Err(Exit::Usage.because("give a --zone for every --store, or for none"));
    }
    NewCluster::plan(args.stores, &args.zones, args.partitioning)?.write(&args.dir)?;
    let worker = args.dir.join(WORKER_FILE);
    if global.json {
        return output::json(&serde_json::json!({ "access": access, "store": store, "worker": worker }));
    }
    let (access, store, worker) = (access.display(), store.display(), worker.display());
    output::line(format!(
        "Copy {store} to each store's machine. There, run deploy/install, or else, with N as the store's number:
  tablestack store --config {STORE_FILE} --node N --data FOLDER --bootstrap    once
  tablestack store --config {STORE_FILE} --node N --data FOLDER
Workers need only --cluster {worker}
{access} is the administrator's. `tablestack credentials issue` makes files for other people."
    ))
}

pub fn address(text: &str) -> Result<String, String> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port > 0) => {
            Ok(text.into())
        }
        _ => Err("expected HOST:PORT".into()),
    }
}
