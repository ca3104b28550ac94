//! `tablestack demo`

use super::verify::Verification;
use crate::global::connect;
use crate::input::Input;
use crate::local::{self, LocalCluster};
use crate::{Global, block_on, job_file, output};
use std::env;
use std::path::{Path, PathBuf};
use tablestack_client::submit::Pace;
use tablestack_jobfile::generate::{Recipe, Shape};
use tablestack_net::Access;

const TASKS: u64 = 5_000;

/// Start a local cluster, run and verify a small night on it, remove it, and show what to try next
#[derive(clap::Args)]
pub struct Args {
    /// Use the cluster that `up` would start, and leave it running
    #[arg(long)]
    keep: bool,
    /// Likewise, in this folder
    #[arg(long)]
    dir: Option<PathBuf>,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let shape = local::Shape::default();
    if args.keep || args.dir.is_some() {
        let cluster = LocalCluster::up(&global.local_folder(args.dir.as_deref())?, &shape, global.timeout)?;
        let seed = block_on(night(&cluster, global))?;
        suggest(&cluster, args.dir.as_deref(), seed);
    } else {
        let work = async |cluster: &LocalCluster| night(cluster, global).await.map(drop);
        local::temporary::temporarily(&env::temp_dir(), "tablestack-demo-", &shape, global.timeout, work)?;
        eprintln!("\nThe cluster is stopped and removed. For one to look around in, try:\n");
        eprintln!("    {} demo --keep", program());
    }
    Ok(())
}

/// Runs and verifies a night, and returns its seed.
async fn night(cluster: &LocalCluster, global: &Global) -> anyhow::Result<u64> {
    eprintln!("A cluster is up in {}: {}.", cluster.folder().display(), cluster.shape());
    let client = &connect(&Access::load(&cluster.access_file())?, global.timeout).await?;
    // A fresh seed gives fresh paths, so the demo can be repeated.
    let seed = client.random() % 1_000_000;
    let (name, file) = (format!("demo-{seed}"), cluster.folder().join("demo.jsonl"));
    job_file::generate(Recipe::new(Shape::Night, TASKS, seed), &file).await?;
    let tasks = output::counted(TASKS, "task");
    eprintln!("Running {tasks} that exchange messages and files, from {}.", file.display());
    eprintln!("Each holds a slot for 20 to 200 ms, so the number of slots sets the pace.\n");
    let report = job_file::run(client, &name, Input::open(&file)?, Pace::default(), None).await?;
    report.print(global)?;
    report.outcome()?;
    let verification = Verification::of(client, &name, Input::open(&file)?, Default::default()).await?;
    if !global.json {
        output::line(&verification)?;
    }
    verification.outcome()?;
    Ok(seed)
}

/// As it was typed, since it may not be on the path yet.
fn program() -> String {
    env::args_os().next().map_or("tablestack".into(), |program| program.to_string_lossy().into_owned())
}

fn suggest(cluster: &LocalCluster, chosen_folder: Option<&Path>, seed: u64) {
    let program = program();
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
    eprintln!("    {program} run --from '{program} generate night --tasks 50000 --seed {}'", seed + 1);
    eprintln!("    {program} down{folder_flag}");
}
