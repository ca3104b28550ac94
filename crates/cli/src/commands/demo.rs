//! `tablestack demo`

use super::verify::Verification;
use crate::global::connect;
use crate::local::{self, LocalCluster};
use crate::{Global, block_on, job_file, output};
use std::env;
use std::path::{Path, PathBuf};
use tablestack_client::submit::Pace;
use tablestack_client::verify::Leniency;
use tablestack_jobfile::generate::{Recipe, Shape};
use tablestack_net::Access;

const TASKS: u64 = 5_000;

/// Start a local cluster, run and verify a small night on it, and show what to try next
#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder [default: that of the access file]
    #[arg(long)]
    dir: Option<PathBuf>,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let folder = global.local_folder(args.dir.as_deref())?;
    let cluster = LocalCluster::up(&folder, &local::Shape::default(), global.timeout)?;
    eprintln!("A cluster is up in {}: {}.", folder.display(), cluster.shape());
    block_on(async {
        let client = &connect(&Access::load(&cluster.access_file())?, global.timeout).await?;
        // A fresh seed gives fresh paths, so the demo can be repeated.
        let seed = client.random() % 1_000_000;
        let (name, file) = (format!("demo-{seed}"), folder.join("demo.jsonl"));
        job_file::generate(Recipe::new(Shape::Night, TASKS, seed), &file).await?;
        let tasks = output::counted(TASKS, "task");
        eprintln!("Running {tasks} that exchange messages and files, from {}.", file.display());
        eprintln!("Each holds a slot for 20 to 200 ms, so the number of slots sets the pace.\n");
        let report = job_file::run(client, &name, job_file::open(&file)?, Pace::default()).await?;
        report.print(global)?;
        report.outcome()?;
        let verification =
            Verification::of(client, &name, job_file::open(&file)?, Leniency::default()).await?;
        if !global.json {
            output::line(&verification)?;
        }
        verification.outcome()?;
        suggest(&cluster, args.dir.as_deref(), seed);
        Ok(())
    })
}

fn suggest(cluster: &LocalCluster, chosen_folder: Option<&Path>, seed: u64) {
    // As it was typed, since it may not be on the path yet.
    let program =
        env::args_os().next().map_or("tablestack".into(), |program| program.to_string_lossy().into_owned());
    let folder_flag = chosen_folder.map_or(String::new(), |folder| format!(" --dir {}", folder.display()));
    eprintln!("\nThe cluster is still running.");
    if let Ok(link) = cluster.dashboard() {
        eprintln!("Watch it at {link}");
    }
    eprintln!("Try:\n");
    if chosen_folder.is_some() {
        eprintln!("    export TABLESTACK_CLUSTER={}", cluster.access_file().display());
    }
    eprintln!("    {program} status");
    eprintln!("    {program} fs ls /night-{seed}/done/s1");
    eprintln!("    {program} task explain last s1/report0");
    eprintln!("    {program} generate night --tasks 50000 --seed {} | {program} run -", seed + 1);
    eprintln!("    {program} down{folder_flag}");
}
