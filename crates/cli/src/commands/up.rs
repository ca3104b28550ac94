//! `tablestack up`

use crate::global::default_folder;
use crate::local::{LocalCluster, Shape};
use crate::{Global, output};
use std::path::PathBuf;

/// Start a local cluster in the background, or those of its nodes that are not running
#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder [default: that of the default local cluster]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Join this many new stores to the cluster. Replicas then move to them by themselves
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub add_stores: Option<u32>,
    #[command(flatten)]
    pub shape: Shape,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let folder = args.dir.clone().map_or_else(default_folder, Ok)?;
    let mut cluster = LocalCluster::up(&folder, &args.shape, global.timeout)?;
    if let Some(count) = args.add_stores {
        cluster.add_stores(count, global.timeout)?;
        cluster = LocalCluster::up(&folder, &args.shape, global.timeout)?;
    }
    // There is no link if the observer's file has been deleted, which is no reason to fail.
    let (access, link) = (cluster.access_file(), cluster.dashboard().ok());
    if global.json {
        return output::json(
            &serde_json::json!({ "access": access, "nodes": cluster.nodes(), "dashboard": link }),
        );
    }
    eprintln!("The cluster in {} is up: {}.", folder.display(), cluster.shape());
    if let Some(count) = args.add_stores {
        eprintln!("{count} more stores have joined; `tablestack node list` shows replicas moving to them.");
    }
    if let Some(link) = link {
        eprintln!("To watch it: {link}");
    }
    if args.dir.is_some() {
        eprintln!("To use it: export TABLESTACK_CLUSTER={}", access.display());
    }
    Ok(())
}
