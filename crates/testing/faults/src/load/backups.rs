//! Backups into one folder, one after another. Each is restored into a cluster of another shape, where the jobs that
//! had been acknowledged before the backup began must end and be verified.

use std::fs;
use std::process::Output;

use anyhow::{Result, ensure};

use super::jobs::SHAPES;
use crate::cluster::{Cluster, Size, describe};
use crate::trial::{Trial, sleep_ms};

/// The latest jobs are verified, since those were running. Earlier backups have had the others.
const JOBS_VERIFIED: usize = 3;

pub async fn run(trial: &Trial) -> Result<()> {
    for round in (0..).take_while(|_| trial.settings.backups && trial.goes_on()) {
        sleep_ms(1000).await;
        let jobs = trial.recorder.acknowledged_jobs();
        let output = tokio::select! {
            output = trial.cluster.run_when_available("backup backup") => Some(output?),
            // Dropping the command kills it, which must leave the earlier backup whole.
            () = trial.kill_submitters.notified() => None,
        };
        let is_taken = output.as_ref().is_some_and(|output| output.status.success());
        let has_gaps =
            output.as_ref().is_some_and(|it| String::from_utf8_lossy(&it.stderr).contains("had lost"));
        ensure!(!has_gaps, "a backup lacks some bytes");
        let has_lapsed = |output: &&Output| describe(output).contains("run the backup again");
        if let Some(failure) = output.as_ref().filter(|output| !is_taken && !has_lapsed(output)) {
            anyhow::bail!("a backup has failed: {}", describe(failure));
        }
        if trial.cluster.folder.join("backup/manifest").exists() {
            restore(trial, round, if is_taken { &jobs } else { &[] }).await?;
        }
    }
    Ok(())
}

async fn restore(trial: &Trial, round: usize, jobs: &[String]) -> Result<()> {
    let (folder, partitions) = (trial.cluster.folder.join("restored"), trial.cluster.partitions);
    let stores = [1, 5, 2][round % 3];
    let size =
        Size { stores, holders: round % 2, store_flags: String::new(), partitions, workers_in_a_process: 8 };
    let new = Cluster::bootstrap(&trial.cluster.programs, &folder, size, false).await?;
    new.nodes().try_for_each(|node| node.start())?;
    new.expect("restore ../backup --timeout 120").await?;
    let simulated = jobs.iter().rev().filter(|job| SHAPES.iter().any(|shape| job.starts_with(shape)));
    for job in simulated.take(JOBS_VERIFIED) {
        new.expect(&format!("job wait {job}")).await?;
        new.expect(&format!("verify ../{job}.jsonl --name {job} --allow-reruns")).await?;
    }
    let status = new.status().await?;
    ensure!(
        !status["alerts"].to_string().contains("invariant"),
        "a restored cluster has met a bug: {status}"
    );
    new.kill_all().await;
    trial.cluster.stores[0].note(&format!("restored a backup on {stores} stores, with {} jobs", jobs.len()));
    Ok(fs::remove_dir_all(folder)?)
}
