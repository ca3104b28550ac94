//! `tablestack replicas`

use super::node;
use crate::survey::{explaining, roll_call};
use crate::{Exit, Global, block_on, output};
use clap::value_parser;
use tablestack_protocol::PartitionId;
use tablestack_protocol::admin::SetReplicas;
use tablestack_protocol::cluster::{GetMap, StoreState};
use tablestack_protocol::limits::MAX_REPLICAS;

/// Unless the operator asks for more, a large file has no more copies than this.
const USUAL_COPIES: u16 = 3;

/// Show or change how many copies the cluster keeps
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    pub verb: Verb,
}

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Show the number of replicas of each partition, and of copies of each large file
    Show,
    /// Raise or lower the number of replicas while the cluster runs, and wait as `node settle` does
    Set {
        /// Replicas of each partition
        #[arg(value_name = "N", value_parser = value_parser!(u16).range(1..=MAX_REPLICAS.into()))]
        replicas: u16,
        /// Copies of each large file [default: as many as now, but raised with N up to 3]
        #[arg(long, value_name = "COPIES", value_parser = value_parser!(u16).range(1..=MAX_REPLICAS.into()))]
        large_files: Option<u16>,
    },
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    block_on(async {
        let client = global.client().await?;
        if let Verb::Set { replicas, large_files } = args.verb {
            let map = client.read(PartitionId::MAP, GetMap).await?;
            if !map.format().has::<14>() {
                return Err(Exit::Failed.because("this needs format 14; run `tablestack upgrade` first"));
            }
            // Before format 15 the replicas that stay read nothing back.
            if replicas < map.copies && !map.format().has::<15>() {
                return Err(Exit::Failed.because("this needs format 15; run `tablestack upgrade` first"));
            }
            let holders = roll_call::list(&client, PartitionId::MAP).await?;
            let separate =
                holders.iter().filter(|(id, it)| id.store().is_none() && it.state != StoreState::Removed);
            let nodes = (map.members().count() + separate.count()).min(MAX_REPLICAS.into()) as u16;
            let volume_copies =
                large_files.unwrap_or(map.volume_copies().min(nodes).max(replicas.min(USUAL_COPIES)));
            client.call(PartitionId::MAP, SetReplicas { replicas, volume_copies }).await?;
            explaining(&global.access()?, node::settle(global)).await?;
        }
        let map = client.read(PartitionId::MAP, GetMap).await?;
        let (replicas, large_files) = (map.copies, map.volume_copies());
        match global.json {
            true => output::json(&serde_json::json!({ "replicas": replicas, "large_files": large_files })),
            false => output::line(format!(
                "replicas of a partition: {replicas}\ncopies of a large file: {large_files}"
            )),
        }
    })
}
