//! Replicas that move between stores, with crashes in the middle.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rand::Rng;
use serde_json::Value;

use super::Harm;
use crate::cluster::describe;
use crate::cluster::node::Node;
use crate::trial::sleep_ms;

const CHANGE_LIMIT: Duration = Duration::from_secs(120);

impl Harm<'_> {
    /// A store joins and takes replicas, the leader gives up all of its own, and then all is undone.
    pub(super) async fn change_members(&mut self) -> Result<()> {
        let newcomer = self.cluster.newcomer().await?;
        newcomer.start()?;
        let (name, leader) = (self.await_name(&newcomer).await?, &self.store(0).name);
        self.amid_crash("node settle", &newcomer).await?;
        self.amid_crash(&format!("node drain {leader}"), &newcomer).await?;
        self.change(&format!("node undrain {leader}")).await?;
        if self.random.random() {
            newcomer.kill().await;
            self.change(&format!("node remove {name}")).await?;
        } else {
            self.amid_crash(&format!("node remove {name}"), self.store(2)).await?;
        }
        newcomer.kill().await;
        self.change("node settle").await
    }

    /// The leader stays dead until its replicas have been rebuilt on a store that joins, and then returns.
    pub(super) async fn rebuild_dead_store(&mut self) -> Result<()> {
        self.store(0).kill().await;
        let newcomer = self.cluster.newcomer().await?;
        newcomer.start()?;
        let name = self.await_name(&newcomer).await?;
        self.change("node settle").await?;
        self.store(0).start()?;
        self.change(&format!("node remove {name}")).await?;
        newcomer.kill().await;
        self.change("node settle").await
    }

    /// Kills the leader, another store or `third` while the command runs, and starts it again at once.
    async fn amid_crash(&mut self, command: &str, third: &Node) -> Result<()> {
        let victim = [self.store(0), self.store(1), third][self.random.random_range(0..3)];
        let delay_ms = self.random.random_range(0..1500);
        let crash = async {
            sleep_ms(delay_ms).await;
            victim.kill().await;
            victim.start()
        };
        tokio::try_join!(self.change(command), crash)?;
        Ok(())
    }

    async fn change(&self, command: &str) -> Result<()> {
        self.store(0).note(command);
        let output = tokio::time::timeout(CHANGE_LIMIT, self.cluster.run_when_available(command)).await;
        let output =
            output.with_context(|| format!("`{command}` had not ended after {CHANGE_LIMIT:?}"))??;
        ensure!(output.status.success(), "`{command}` failed with {}", describe(&output));
        Ok(())
    }

    /// The name that the cluster gives it.
    async fn await_name(&self, newcomer: &Node) -> Result<String> {
        let prefix = format!("{}:", newcomer.host);
        for _ in 0..300 {
            let status = self.cluster.run("status --json").await?;
            let status: Value = serde_json::from_slice(&status.stdout).unwrap_or_default();
            let mut nodes = status["nodes"].as_array().into_iter().flatten();
            let node = nodes.find(|node| node["address"].as_str().is_some_and(|at| at.starts_with(&prefix)));
            if let Some(name) = node.and_then(|node| node["node"].as_str()) {
                return Ok(name.into());
            }
            sleep_ms(200).await;
        }
        bail!("{} did not join", newcomer.name)
    }
}
