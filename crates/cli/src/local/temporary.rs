//! A local cluster that lasts for one command, and leaves no process or folder behind.

use super::{LocalCluster, Shape};
use crate::block_on;
use anyhow::{Context, bail};
use std::path::Path;
use std::time::Duration;
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

/// A folder whose cluster is stopped, and which is deleted, however the command ends.
struct Scratch(TempDir);

impl Drop for Scratch {
    fn drop(&mut self) {
        if let Err(error) = LocalCluster::down(self.0.path()) {
            tracing::debug!("{error:#}");
        }
    }
}

/// Does `work` on a new cluster, in a folder of `parent` whose name begins with `prefix`.
pub fn temporarily(
    parent: &Path,
    prefix: &str,
    shape: &Shape,
    timeout: Duration,
    work: impl AsyncFnOnce(&LocalCluster) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let scratch = TempDir::with_prefix_in(prefix, parent).map(Scratch);
    let scratch = scratch.with_context(|| format!("cannot make a folder in {}", parent.display()))?;
    block_on(async {
        // These are heard from now on, and acted on once the cluster is up, and so can be stopped.
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let cluster = tokio::task::block_in_place(|| LocalCluster::up(scratch.0.path(), shape, timeout))?;
        tokio::select! {
            outcome = work(&cluster) => outcome,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    })
}
