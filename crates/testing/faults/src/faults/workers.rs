//! Workers that are lost, and how soon their tasks run elsewhere.
//!
//! The night's tasks are too short to watch. So each of these faults first starts a few that sleep for an
//! hour, harms a process that runs some of them, and polls until each has a newer attempt.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::Rng;
use rustix::process::Signal;
use serde_json::{Value, json};
use tablestack_client::Client;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::tasks::{TaskFilter, TaskReport, TaskState};

use super::{Fault, Harm};
use crate::cluster::node::Node;
use crate::record::{SECOND, What};
use crate::trial::sleep_ms;

const SENTINELS: usize = 8;
const WATCH_LIMIT: Duration = Duration::from_secs(40);

impl<'a> Harm<'a> {
    pub(super) async fn stop_worker(&mut self) -> Result<()> {
        let worker = &self.cluster.workers[self.random.random_range(0..self.cluster.workers.len())];
        worker.stop().await?;
        worker.start()
    }

    pub(super) async fn lose_worker(&mut self, fault: Fault) -> Result<()> {
        let (client, record) = (self.cluster.client().await?, &self.trial.recorder);
        let job = self.start_sentinels(&client).await?;
        let (worker, lost) = self.choose_victim(&client, &job).await?;
        let with_leader = fault == Fault::KillLeaderAndWorkers;
        let stutters = fault == Fault::StutterAndKillWorker;
        if with_leader || stutters {
            let partition = client.jobs().explain(&job, &lost[0].id).await?.partition;
            self.leader = super::leader_of(self.cluster, partition.0).await?;
        }
        let late_leader_ms = if self.random.random() { 0 } else { self.random.random_range(0..6000) };

        let began = record.now();
        // With a cut first, no closed connection tells of the death, as when a whole machine goes.
        if fault == Fault::CutWorker || (fault != Fault::PauseWorker && self.random.random()) {
            self.cluster.stores.iter().for_each(|store| self.cluster.network.cut(worker.host, store.host));
        }
        match fault {
            Fault::PauseWorker => worker.signal(Signal::STOP),
            Fault::CutWorker => {}
            _ => worker.kill().await,
        }
        let watch = async {
            let reassigned = tokio::time::timeout(WATCH_LIMIT, await_reassignment(&client, &job, &lost));
            let complete = reassigned.await.is_ok();
            record.add(began, What::Reassignment { with_leader, complete });
        };
        let harm_leader = async {
            if with_leader {
                sleep_ms(late_leader_ms).await;
                self.store(0).kill().await;
            } else if stutters {
                stutter(self.store(0), 100 + late_leader_ms % 800).await;
            }
        };
        tokio::join!(watch, harm_leader);

        worker.signal(Signal::CONT);
        self.cluster.network.heal();
        self.cluster.nodes().try_for_each(Node::start)?;
        Ok(client.jobs().cancel(job.id).await?)
    }

    async fn start_sentinels(&self, client: &Client) -> Result<Job> {
        let name = format!("sentinels-{}", self.trial.recorder.now());
        let line =
            |n| json!({"id": format!("t{n}"), "group": format!("g{n}"), "sim": {"sleep_ms": 3_600_000}});
        let lines: String = (0..SENTINELS).map(|number| format!("{}\n", line(number))).collect();
        std::fs::write(self.cluster.folder.join("sentinels.jsonl"), lines)?;
        self.cluster.expect(&format!("submit sentinels.jsonl --name {name}")).await?;
        Ok(client.jobs().get(&name).await?)
    }

    /// A live worker process, and the sentinels that it runs.
    async fn choose_victim(&self, client: &Client, job: &Job) -> Result<(&'a Node, Vec<TaskReport>)> {
        let began = self.trial.recorder.now();
        while self.trial.recorder.now() - began < WATCH_LIMIT.as_secs() * SECOND {
            let mut tasks = running(client, job).await?;
            if tasks.len() == SENTINELS {
                let first = tasks[0].clone();
                let explained =
                    self.cluster.expect(&format!("task explain {} {} --json", job.name, first.id)).await?;
                let explained: Value = serde_json::from_str(&explained)?;
                let Some(name) = explained["worker"].as_str() else { continue };
                let process = self.cluster.workers.iter().find(|worker| name.starts_with(&worker.name));
                tasks.retain(|task| task.worker == first.worker);
                return Ok((process.with_context(|| format!("no process hosts {name}"))?, tasks));
            }
            sleep_ms(100).await;
        }
        bail!("the tasks of {} had not all started after {WATCH_LIMIT:?}, though slots were free", job.name)
    }
}

/// For longer than a reassignment may take.
async fn stutter(store: &Node, paused_ms: u64) {
    for _ in 0..11_000 / (paused_ms + 50) {
        store.signal(Signal::STOP);
        sleep_ms(paused_ms).await;
        store.signal(Signal::CONT);
        sleep_ms(50).await;
    }
}

async fn running(client: &Client, job: &Job) -> tablestack_client::Result<Vec<TaskReport>> {
    client.jobs().find(job, TaskFilter::InState(TaskState::Running), SENTINELS).await
}

async fn await_reassignment(client: &Client, job: &Job, lost: &[TaskReport]) {
    loop {
        let now = running(client, job).await.unwrap_or_default();
        let moved = |old: &TaskReport| now.iter().any(|new| new.id == old.id && new.worker != old.worker);
        if lost.iter().all(moved) {
            return;
        }
        sleep_ms(100).await;
    }
}
