//! Replicas that move between stores, with crashes in the middle.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::Rng;
use serde_json::{Value, json};

use super::Harm;
use crate::cluster::node::Node;
use crate::record::What;
use crate::trial::sleep_ms;

const CHANGE_LIMIT: Duration = Duration::from_secs(120);
/// How many looks at `status`, half a second apart, must show a partition stuck.
const STUCK_LOOKS: u32 = 3;
/// A store that has run for this long beside all the others has no excuse for not having recovered.
const RECOVERY_LIMIT: Duration = Duration::from_secs(10);

struct Restart {
    store: String,
    at: Instant,
}

impl Harm<'_> {
    /// A store joins and takes replicas, the leader gives up all of its own, and then all is undone.
    pub(super) async fn change_members(&mut self) -> Result<()> {
        let newcomer = self.cluster.newcomer().await?;
        newcomer.start()?;
        let (name, leader) = (self.await_name(&newcomer).await?, &self.store(0).name);
        let restarted = [
            self.amid_crash("node settle", &newcomer).await?,
            self.amid_crash(&format!("node drain {leader}"), &newcomer).await?,
        ];
        self.change(&format!("node undrain {leader}")).await?;
        if self.random.random() {
            self.kill_and_remove(&newcomer, &name, &restarted).await?;
        } else {
            self.amid_crash(&format!("node remove {name}"), self.store(2)).await?;
        }
        newcomer.kill().await;
        self.change("node settle").await
    }

    /// The leader stays dead until its replicas have been rebuilt on a store that joins, and then returns.
    pub(super) async fn rebuild_dead_store(&mut self) -> Result<()> {
        self.rebuild(None).await
    }

    async fn rebuild(&mut self, last_copies_left_at: Option<u64>) -> Result<()> {
        let has_last_copies = last_copies_left_at.is_some();
        self.store(0).kill().await;
        let newcomer = self.cluster.newcomer().await?;
        newcomer.start()?;
        let name = self.await_name(&newcomer).await?;
        match self.change("node settle").await {
            // The partitions are at rest. A volume cannot be while the dead store has the last good copy of a block.
            Err(error) if has_last_copies && error.to_string().contains("error: not yet at rest") => {}
            settled => settled?,
        }
        self.store(0).start()?;
        self.change(&format!("node remove {name}")).await?;
        if let Some(began) = last_copies_left_at {
            self.trial.recorder.add(began, What::LastCopiesAway);
        }
        newcomer.kill().await;
        self.change("node settle").await
    }

    pub(super) async fn rot_and_rebuild(&mut self) -> Result<()> {
        let began = self.trial.recorder.now();
        self.store(0).kill().await;
        let others = [self.disk(1), self.disk(2)];
        let (rotted, shared) = self.disk(0).rot_other_copies(others, &mut self.random)?;
        self.store(0).note(&format!(
            "it has the last good copy of {rotted} bytes; {shared} bad copies are shared blobs"
        ));
        self.rebuild(Some(began)).await
    }

    /// If a store that has just `restarted` has not recovered yet, this harms two replicas of three. Their
    /// partition must then have no leader, say just that, and recover by itself when the newcomer is back.
    async fn kill_and_remove(&self, newcomer: &Node, name: &str, restarted: &[Restart]) -> Result<()> {
        let remove = format!("node remove {name}");
        let recent = restarted.iter().filter(|restart| restart.at.elapsed() < RECOVERY_LIMIT);
        let recent: Vec<String> = recent.map(|restart| restart.store.clone()).collect();
        newcomer.kill().await;
        let began = self.trial.recorder.now();
        tokio::select! {
            removed = self.change(&remove) => return removed,
            stuck = self.await_stuck(name, &recent) => stuck?,
        }
        self.trial.recorder.add(began, What::AwaitedDeadStore);
        newcomer.start()?;
        ensure!(super::recover(self.trial).await?, "the cluster did not recover when {name} came back");
        newcomer.kill().await;
        self.change(&remove).await
    }

    /// Ends when `status` keeps saying that a partition waits for `dead` alone, for the sake of `restarted`.
    async fn await_stuck(&self, dead: &str, restarted: &[String]) -> Result<()> {
        let is_stuck = |partition: &Value| {
            let recovering = partition["stuck"]["recovering"].as_array().map_or(&[][..], Vec::as_slice);
            partition["leader"].is_null()
                && partition["stuck"]["stores"] == json!([dead])
                && !recovering.is_empty()
                && recovering.iter().all(|store| restarted.iter().any(|name| store == name))
        };
        let mut looks = 0;
        while looks < STUCK_LOOKS {
            sleep_ms(500).await;
            let status = self.cluster.status().await?;
            let stuck = status["partitions"].as_array().into_iter().flatten().any(is_stuck);
            looks = if stuck { looks + 1 } else { 0 };
        }
        Ok(())
    }

    /// Kills the leader, another store or `third` while the command runs, and starts it again at once.
    async fn amid_crash(&mut self, command: &str, third: &Node) -> Result<Restart> {
        let victim = [self.store(0), self.store(1), third][self.random.random_range(0..3)];
        let delay_ms = self.random.random_range(0..1500);
        let crash = async {
            sleep_ms(delay_ms).await;
            victim.kill().await;
            victim.start()?;
            Ok(Restart { store: victim.name.clone(), at: Instant::now() })
        };
        Ok(tokio::try_join!(self.change(command), crash)?.1)
    }

    pub(super) async fn change(&self, command: &str) -> Result<()> {
        self.store(0).note(command);
        let output = tokio::time::timeout(CHANGE_LIMIT, self.cluster.run_when_available(command)).await;
        let output =
            output.with_context(|| format!("`{command}` had not ended after {CHANGE_LIMIT:?}"))??;
        let errors = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{command}` failed with {}: {errors}", output.status);
        Ok(())
    }

    /// The name that the cluster gives it.
    pub(super) async fn await_name(&self, newcomer: &Node) -> Result<String> {
        let prefix = format!("{}:", newcomer.host);
        for _ in 0..300 {
            let status = self.cluster.status().await?;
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
