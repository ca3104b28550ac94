//! Faults of a worker that runs programs. Each has a job of its own, without retries, which must end `done`.
//!
//! A program knows its worker by `FAULTS_SOURCE`, which is the address of that process.

use std::fs;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rustix::process::Signal;
use serde_json::json;

use super::Harm;
use crate::trial::sleep_ms;

/// The first attempt keeps a lock, and the next fails unless that is free at once.
const ALONE: &str = r#"
    exec 9>> "$OUTSIDE.lock"
    flock -n 9 || { echo "the last attempt still runs" >&2; exit 1; }
    [ -e "$OUTSIDE" ] && exit
    echo "$FAULTS_SOURCE" > "$OUTSIDE.draft"; mv "$OUTSIDE.draft" "$OUTSIDE"; exec sleep 600"#;

impl Harm<'_> {
    pub(super) async fn cut_then_pause_worker(&mut self) -> Result<()> {
        let job = self.submit_programs(1, ALONE).await?;
        let note = self.cluster.folder.join(&job);
        for _ in (0..400).take_while(|_| !note.exists()) {
            sleep_ms(100).await;
        }
        let host = fs::read_to_string(&note).context("the program never began")?;
        let worker = self.cluster.workers.iter().find(|worker| worker.host.to_string() == host.trim());
        let worker = worker.context("the program ran on no worker")?;

        self.cluster.stores.iter().for_each(|store| self.cluster.network.cut(worker.host, store.host));
        sleep_ms(self.random.random_range(0..4700)).await;
        worker.signal(Signal::STOP);
        let ended = self.await_done(&job).await;
        worker.signal(Signal::CONT);
        self.cluster.network.heal();
        ended
    }

    pub(super) async fn break_worker(&mut self) -> Result<()> {
        let broken = self.cluster.workers[self.random.random_range(0..self.cluster.workers.len())].host;
        let script = format!("[ $FAULTS_SOURCE = {broken} ] && PATH=/nowhere; sleep 0.1");
        let job = self.submit_programs(100, &script).await?;
        self.await_done(&job).await
    }

    /// Returns the job's name.
    async fn submit_programs(&self, count: usize, script: &str) -> Result<String> {
        let job = format!("victims-{}", self.trial.recorder.now());
        let exec = json!({"argv": ["sh", "-c", script], "env": {"OUTSIDE": self.cluster.folder.join(&job)}});
        let line =
            |n| format!("{}\n", json!({"id": format!("t{n}"), "group": format!("g{n}"), "exec": exec}));
        fs::write(self.cluster.folder.join("victims.jsonl"), (0..count).map(line).collect::<String>())?;
        self.cluster.expect(&format!("submit victims.jsonl --name {job}")).await?;
        Ok(job)
    }

    async fn await_done(&self, job: &str) -> Result<()> {
        let output = self.cluster.run_when_available(&format!("job wait {job}")).await?;
        ensure!(output.status.success(), "job {job} has failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}
