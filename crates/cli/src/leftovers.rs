//! Removing a job and its files, and measuring what the stores still hold afterwards.

use crate::local::{LocalCluster, Role};
use crate::usage::{disk_used, resident_memory};
use serde::Serialize;
use std::time::{Duration, Instant};
use tablestack_client::Client;

/// Rows and disk are freed in the background. That counts as finished once nothing is freed for this long.
const SETTLED: Duration = Duration::from_secs(20);

pub async fn remove(client: &Client, job: &str, root: &str) -> anyhow::Result<()> {
    client.jobs().remove(client.jobs().get(job).await?.id).await?;
    // Some shapes have no files.
    if client.files().stat(&root.parse()?).await.is_ok() {
        client.files().delete(&root.parse()?, true).await?;
    }
    Ok(())
}

/// Of all stores and holders together.
#[derive(Clone, Copy, Serialize)]
pub struct Leftovers {
    memory_bytes: u64,
    disk_bytes: u64,
}

impl Leftovers {
    pub async fn after_removing(
        client: &Client,
        cluster: &LocalCluster,
        job: &str,
        root: &str,
    ) -> anyhow::Result<Leftovers> {
        remove(client, job, root).await?;
        let (mut before, mut since) = (Leftovers::of(cluster), Instant::now());
        while since.elapsed() < SETTLED {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let now = Leftovers::of(cluster);
            let shrank = |now: u64, before: u64| now < before - before / 50;
            if shrank(now.memory_bytes, before.memory_bytes) || shrank(now.disk_bytes, before.disk_bytes) {
                (before, since) = (now, Instant::now());
            }
        }
        Ok(Leftovers::of(cluster))
    }

    fn of(cluster: &LocalCluster) -> Leftovers {
        let stores = || cluster.nodes().iter().filter(|node| node.role != Role::Worker);
        Leftovers {
            memory_bytes: stores().filter_map(|node| resident_memory(node.pid?)).sum(),
            disk_bytes: stores().map(|node| disk_used(&node.data)).sum(),
        }
    }
}
