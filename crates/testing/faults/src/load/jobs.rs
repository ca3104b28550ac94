//! Paced jobs, one after another in two lanes, so that one is submitted while the other waits for its end.
//!
//! A submission is repeated until it is acknowledged, and never afterwards: from then on the cluster must
//! finish the job by itself. Each job is verified while faults go on, and again when they are over.

use std::process::Output;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use serde_json::Value;
use tokio::process::Command;

use crate::cluster::describe;
use crate::record::{JobOutcome, Micros, What};
use crate::trial::Trial;

const LANES: u64 = 2;
const SECONDS_OF_A_JOB: u64 = 12;
pub const SHAPES: [&str; 8] =
    ["night", "night", "night", "crossing", "shuffled", "renames", "hot-collector", "hot-directory"];
/// How long a command may go on once the faults are over.
const PATIENCE: Duration = Duration::from_secs(120);

pub async fn run(trial: &Trial) -> Result<()> {
    try_join_all((0..LANES).map(|lane| run_lane(trial, lane))).await?;
    Ok(())
}

async fn run_lane(trial: &Trial, lane: u64) -> Result<()> {
    let mut random = trial.random("jobs", lane);
    let mut verified = Vec::new();
    for seed in (lane..).step_by(LANES as usize).take_while(|_| trial.goes_on()) {
        let shape = if seed == 0 { "night" } else { SHAPES.choose(&mut random).context("no shape")? };
        let job = Job { trial, name: format!("{shape}-{seed}"), rate: trial.settings.rate.div_ceil(LANES) };
        let expected = job.generate(shape, seed).await?;
        let verb = if lane == 0 { "run" } else { "submit" };
        if job.submit(verb).await? && job.wait(expected).await? && job.verify().await? {
            verified.push(job);
        }
    }
    for job in verified {
        job.verify().await?;
    }
    Ok(())
}

pub struct Job<'a> {
    pub trial: &'a Trial,
    pub name: String,
    pub rate: u64,
}

impl Job<'_> {
    /// Writes the job file, and returns the digest that it must give.
    async fn generate(&self, shape: &str, seed: u64) -> Result<String> {
        let (cluster, file) = (&self.trial.cluster, format!("{}.jsonl", self.name));
        let tasks = self.rate * SECONDS_OF_A_JOB;
        let lines = cluster.expect(&format!("generate {shape} --tasks {tasks} --seed {seed}")).await?;
        std::fs::write(cluster.folder.join(&file), lines)?;
        let report = match &self.trial.settings.reference {
            Some(script) => {
                let output =
                    Command::new("python3").arg(script).arg(cluster.folder.join(&file)).output().await?;
                ensure!(output.status.success(), "the reference failed: {}", describe(&output));
                String::from_utf8(output.stdout)?
            }
            None => cluster.expect(&format!("check --digest --json {file}")).await?,
        };
        let digest = report.split(|letter: char| !letter.is_ascii_hexdigit()).find(|word| word.len() == 64);
        Ok(digest.with_context(|| format!("no digest in {report}"))?.into())
    }

    pub async fn submit(&self, verb: &str) -> Result<bool> {
        let (name, record) = (&self.name, &self.trial.recorder);
        let command = format!("{verb} {name}.jsonl --name {name} --rate {}", self.rate);
        loop {
            let began = record.now();
            tokio::select! {
                output = self.insist(&command) => {
                    let acknowledged = output?.is_some();
                    if acknowledged {
                        self.note(began, JobOutcome::Acknowledged);
                    }
                    return Ok(acknowledged);
                }
                // Dropping the command kills it.
                () = self.trial.kill_submitters.notified() => self.note(began, JobOutcome::Interrupted),
            }
        }
    }

    async fn wait(&self, expected: String) -> Result<bool> {
        let began = self.trial.recorder.now();
        let Some(output) = self.insist(&format!("job wait {} --json", self.name)).await? else {
            return Ok(false);
        };
        let report: Value = serde_json::from_slice(&output.stdout)?;
        let text = |field: &str| report[field].as_str().unwrap_or_default().to_string();
        let count = |field: &str| report[field].as_u64().with_context(|| format!("no {field} in {report}"));
        let (state, digest, tasks, reruns) =
            (text("state"), text("digest"), count("tasks")?, count("reruns")?);
        let reruns_allowed = self.trial.reruns_allowed;
        self.note(began, JobOutcome::Ended { state, tasks, reruns, reruns_allowed, digest, expected });
        Ok(true)
    }

    async fn verify(&self) -> Result<bool> {
        let (began, name) = (self.trial.recorder.now(), &self.name);
        let leniency = if self.trial.reruns_allowed { "--allow-reruns" } else { "" };
        let verified = self.insist(&format!("verify {name}.jsonl --name {name} {leniency}")).await?.is_some();
        if verified {
            self.note(began, JobOutcome::Verified);
        }
        Ok(verified)
    }

    /// Repeats a command while the cluster is unavailable. Any other failure goes on record.
    async fn insist(&self, command: &str) -> Result<Option<Output>> {
        let began = self.trial.recorder.now();
        let attempts = self.trial.cluster.run_when_available(command);
        let output = match self.trial.within(PATIENCE, attempts).await.transpose()? {
            Some(output) if output.status.success() => return Ok(Some(output)),
            Some(output) => describe(&output),
            None => format!("it had not ended {PATIENCE:?} after the last fault"),
        };
        self.note(began, JobOutcome::Failed { command: command.into(), output });
        Ok(None)
    }

    pub fn note(&self, began: Micros, outcome: JobOutcome) {
        self.trial.recorder.add(began, What::Job { name: self.name.clone(), outcome });
    }
}
