//! `tablestack down`

use crate::local::LocalCluster;
use crate::{Global, output};
use std::path::PathBuf;

/// Stop a local cluster, and keep its data
#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder [default: that of the access file]
    #[arg(long)]
    pub dir: Option<PathBuf>,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let folder = global.local_folder(args.dir.as_deref())?;
    let stopped = LocalCluster::down(&folder)?;
    if global.json {
        return output::json(&serde_json::json!({ "stopped": stopped }));
    }
    eprintln!("Stopped {stopped} processes. The data stays in {}.", folder.display());
    Ok(())
}
