//! `tablestack upgrade`

use crate::survey::Survey;
use crate::{Global, block_on, output};
use anyhow::ensure;
use serde_json::json;
use tablestack_protocol::cluster::RaiseFormat;
use tablestack_protocol::{Format, PartitionId};

/// End a rolling upgrade: switch the cluster to this release's format. All processes must run this release, and none can
/// go back afterwards
#[derive(clap::Args)]
pub struct Args {
    /// Only say whether the cluster is ready for that
    #[arg(long)]
    pub check: bool,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let (before, after) = block_on(async {
        let client = global.client().await?;
        let survey = Survey::take(&global.access()?, global.timeout).await?;
        let before = survey.map.format();
        if before < Format::CURRENT {
            let obstacles = obstacles(&survey).join("\n  ");
            ensure!(obstacles.is_empty(), "the cluster stays in format {before}:\n  {obstacles}");
            if !args.check {
                client.call(PartitionId::MAP, RaiseFormat(Format::CURRENT)).await?;
                return Ok((before, Format::CURRENT));
            }
        }
        Ok((before, before))
    })?;
    if global.json {
        return output::json(&json!({"format": after, "raised": after > before}));
    }
    output::remark(match after {
        _ if after > before => format!("The cluster has gone from format {before} to {after}."),
        Format::CURRENT => format!("The cluster is in format {after} already."),
        _ => format!("The cluster is ready to leave format {before}."),
    });
    Ok(())
}

fn obstacles(survey: &Survey) -> Vec<String> {
    let stores = survey.nodes.iter().filter_map(|store| match store.format {
        Some(format) if format >= Format::CURRENT => None,
        Some(_) => Some(format!("{} runs an older release; restart it with this one", store.node)),
        None => Some(format!("{} does not answer; start it with this release, or remove it", store.node)),
    });
    let others = survey.outdated.iter().map(|credential| {
        format!("a process with the credential {credential} runs an older release; restart it with this one")
    });
    stores.chain(others).collect()
}
