//! `tablestack down`

use crate::global::default_folder;
use crate::local::LocalCluster;
use crate::{Global, output};
use std::path::PathBuf;

/// Stop a local cluster, and keep its data
#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder [default: that of the default local cluster]
    #[arg(long)]
    pub dir: Option<PathBuf>,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let folder = args.dir.map_or_else(default_folder, Ok)?;
    let stopped = LocalCluster::down(&folder)?;
    if global.json {
        return output::json(&serde_json::json!({ "stopped": stopped }));
    }
    eprintln!("Stopped {stopped} processes. The data stays in {}.", folder.display());
    Ok(())
}
