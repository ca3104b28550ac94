//! Stores that come back from long ago: from the cluster's bootstrap, or from before they were removed.

use std::fs;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rustix::process::Signal;
use tablestack_net::Access;

use super::Harm;
use crate::cluster::node::Node;
use crate::cluster::{describe, disk};
use crate::trial::sleep_ms;

/// How many new clients look at the cluster while the retired stores run.
const LOOKS: usize = 12;
const EXIT_LIMIT_SECONDS: u64 = 30;

impl Harm<'_> {
    /// As [`roll_back_majority`](Self::roll_back_majority), to B's folder as `--bootstrap` left it.
    pub(super) async fn roll_back_to_bootstrap(&mut self) -> Result<()> {
        self.disk(1).back_up_bootstrap().await?;
        self.roll_back_to_backup().await
    }

    /// Three stores join, get every replica, and are removed. Then they boot again on their folders from before the
    /// removal, out of the cluster's reach.
    pub(super) async fn retired_stores(&mut self) -> Result<()> {
        let mut retired = Vec::new();
        let mut names = String::new();
        for _ in 0..3 {
            let newcomer = self.cluster.newcomer().await?;
            newcomer.start()?;
            names += &format!(" {}", self.await_name(&newcomer).await?);
            retired.push(newcomer);
        }
        let initial_stores: String =
            self.cluster.stores.iter().map(|store| format!(" {}", store.name)).collect();
        self.change(&format!("node drain{initial_stores}")).await?;
        for store in &retired {
            self.copy_paused(store).await?;
        }
        self.change(&format!("node undrain{initial_stores}")).await?;
        self.change(&format!("node remove{names}")).await?;
        join_all(retired.iter().map(Node::kill)).await;
        let marker = format!("/after-{}", retired[0].name);
        self.change(&format!("fs mkdir {marker}")).await?;

        for store in &retired {
            self.cluster.stores.iter().for_each(|other| self.cluster.network.cut(store.host, other.host));
            let data = self.cluster.folder.join(&store.name);
            fs::remove_dir_all(&data)?;
            // As from an image of the whole disk. It may have been killed before it left that mark.
            let _ = fs::remove_file(data.with_extension("removed"));
            fs::rename(data.with_extension("backup"), data)?;
            store.start()?;
        }
        self.look_past(&retired, &marker).await?;
        self.cluster.network.heal();
        await_exits(&retired).await?;
        self.change("node settle").await
    }

    async fn copy_paused(&self, store: &Node) -> Result<()> {
        let data = self.cluster.folder.join(&store.name);
        store.pause().await?;
        sleep_ms(100).await;
        let copied = disk::copy(&data, &data.with_extension("backup")).await;
        store.signal(Signal::CONT);
        copied
    }

    /// Each client lists the retired stores too, and must find what was made since they left.
    async fn look_past(&self, retired: &[Node], marker: &str) -> Result<()> {
        let mut access = Access::load(&self.cluster.folder.join("access.toml"))?;
        access.stores.extend(retired.iter().map(Node::advertised_address));
        access.save(&self.cluster.folder.join("with-retired.toml"))?;
        for _ in 0..LOOKS {
            sleep_ms(500).await;
            let look = format!("fs stat {marker} --cluster with-retired.toml");
            let output = self.cluster.run_when_available(&look).await?;
            ensure!(output.status.success(), "retired stores served a client: {}", describe(&output));
        }
        Ok(())
    }
}

async fn await_exits(retired: &[Node]) -> Result<()> {
    let began = Instant::now();
    for store in retired {
        while store.ended().is_none() {
            ensure!(began.elapsed().as_secs() < EXIT_LIMIT_SECONDS, "{} was not told to exit", store.name);
            sleep_ms(100).await;
        }
    }
    Ok(())
}
