//! `tablestack up`

use crate::local::{LocalCluster, Shape};
use crate::{Global, output};
use std::path::PathBuf;

/// Start a local cluster in the background, or those of its nodes that are not running
#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder [default: that of the access file]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Join this many new stores to the cluster. Replicas then move to them by themselves
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub add_stores: Option<u32>,
    /// Join this many new holders to the cluster. New volumes then go to them
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=2000))]
    pub add_holders: Option<u32>,
    #[command(flatten)]
    pub shape: Shape,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let folder = global.local_folder(args.dir.as_deref())?;
    let mut cluster = LocalCluster::up(&folder, &args.shape, global.timeout)?;
    if let Some(count) = args.add_stores {
        cluster.add_stores(count, global.timeout)?;
        cluster = LocalCluster::up(&folder, &args.shape, global.timeout)?;
    }
    if let Some(count) = args.add_holders {
        cluster.add_holders(count)?;
        cluster = LocalCluster::up(&folder, &args.shape, global.timeout)?;
        cluster.await_holders(&mut [], global.timeout)?;
    }
    // There is no link if the observer has been revoked or its file deleted, which is no reason to fail.
    let (access, link) = (cluster.access_file(), cluster.dashboard().ok());
    if global.json {
        return output::json(
            &serde_json::json!({ "access": access, "nodes": cluster.nodes(), "dashboard": link }),
        );
    }
    eprintln!("The cluster in {} is up: {}.", folder.display(), cluster.shape());
    if let Some(count) = args.add_stores {
        eprintln!(
            "{} joined; `tablestack node list` shows the replicas that are moving.",
            output::counted(count, "store")
        );
    }
    if let Some(link) = link {
        eprintln!("To watch it: {link}");
    }
    if args.dir.is_some() {
        eprintln!("To use it: export TABLESTACK_CLUSTER={}", access.display());
    }
    Ok(())
}
