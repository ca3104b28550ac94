//! Load that makes starting and catching up hard. Nobody checks its answers: the stores must only recover.

use std::io::Write;

use anyhow::Result;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;
use tablestack_client::files::WriteOptions;
use tablestack_protocol::path::Path;

use crate::trial::{Trial, sleep_ms};

/// With `--ballast`. Its rows fit in this only while most of them are packed.
pub const MEMORY_LIMIT: u64 = 1400 << 20;
/// What a store may then take at its peak: the limit, and what it keeps above that for running work.
pub const MACHINE_MEMORY: u64 = MEMORY_LIMIT / 4 * 5;
const TASKS: u64 = 2_400_000;
/// Together they are longer than a frame.
const LONG_LINES: usize = 64;
const LONG_LINE_BYTES: usize = 4_400_000;

/// With `--churn`: less than is written, and a log that is gone in a moment.
pub const SLOW_CATCH_UP: &str = "--catch-up-rate 4M --kept-log 2M";
const CHURNED_FILES: u64 = 8;
const CHURNED_BYTES: usize = 4 << 20;

/// Leaves the stores with many rows and with long ones, of jobs that never run. All nodes are left dead, so
/// that the other load meets stores whose pages are packed, and which have room for it.
pub async fn take_on(trial: &Trial) -> Result<()> {
    let cluster = &trial.cluster;
    for worker in &cluster.workers {
        worker.kill().await;
    }
    let (path, mut random) = (cluster.folder.join("ballast.jsonl"), trial.random("ballast", 0));
    let mut file = std::fs::File::create(&path)?;
    for number in 0..LONG_LINES {
        let argv = ["true".into(), Alphanumeric.sample_string(&mut random, LONG_LINE_BYTES)];
        writeln!(
            file,
            "{}",
            json!({"id": format!("long-{number}"), "group": "long", "exec": {"argv": argv}})
        )?;
    }
    cluster.command(&format!("generate night --tasks {TASKS}")).stdout(file).status().await?;
    cluster.expect("submit ballast.jsonl --name ballast --timeout 120").await?;
    cluster.expect("job cancel ballast").await?;
    cluster.kill_all().await;
    Ok(std::fs::remove_file(path)?)
}

/// Replaces a few large files over and over.
pub async fn churn(trial: &Trial) -> Result<()> {
    if !trial.settings.churn {
        return Ok(());
    }
    let (client, bytes) = (trial.cluster.client().await?, vec![1; CHURNED_BYTES]);
    for number in (0..CHURNED_FILES).cycle().take_while(|_| trial.goes_on()) {
        let path: Path = format!("/churn/{number}").parse()?;
        let options = WriteOptions { replace: true, expected_size: None };
        let _ = client.files().write(&path, &bytes[..], options).await;
        sleep_ms(200).await;
    }
    Ok(())
}
