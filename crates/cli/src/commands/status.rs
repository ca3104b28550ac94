//! `tablestack status`

use crate::survey::{Health, Survey};
use crate::{Exit, Global, block_on, output, revoked};

/// Show the stores, partitions, leaders and lag. Exits with 0 only if every partition has a leader
/// and all its replicas, those vote and have caught up, and large files have all their copies; with 3 if some partition has no leader
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_: Args, global: &Global) -> anyhow::Result<()> {
    let access = global.access()?;
    let survey = block_on(async {
        let mut survey = Survey::take(&access, global.timeout).await?;
        survey.confirm(global).await;
        survey.name_lost_files(&access, global.timeout).await;
        Ok(survey)
    })?;
    if global.json {
        output::json(&survey)?
    } else {
        print(&survey)?
    }
    survey.warnings().iter().for_each(|warning| output::remark(format!("warning: {warning}")));
    // Whoever may not read that list is not the one to act on it.
    let listed = revoked::read(&global.folder()?, &global.access()?.cluster).unwrap_or_default();
    for credential in listed.difference(&survey.map.revoked).filter(|_| !survey.partitions.is_empty()) {
        let advice = format!("run `tablestack credentials revoke {credential}`");
        eprintln!(
            "warning: {credential} was revoked, and the cluster has forgotten that, as after a restore; {advice}"
        );
    }
    match survey.health {
        Health::Healthy if survey.outgrown_copies().is_some() => {
            Err(Exit::Failed.because("the cluster keeps too few replicas"))
        }
        Health::Healthy => Ok(()),
        Health::Degraded => Err(Exit::Failed.because(survey.summary())),
        Health::Unavailable => Err(Exit::Unavailable.because(survey.summary())),
    }
}

fn print(survey: &Survey) -> anyhow::Result<()> {
    let stores = survey.nodes.iter().map(|store| {
        let state = store.error.as_ref().map_or(store.state.into(), |error| format!("unreachable: {error}"));
        [store.node.clone(), store.address.clone(), store.leads.to_string(), state]
    });
    output::table(["store", "address", "leads", "state"], stores)?;
    if survey.partitions.is_empty() {
        return Ok(());
    }
    let partitions = survey.partitions.iter().map(|partition| {
        let others =
            partition.replicas.iter().filter(|replica| Some(&replica.node) != partition.leader.as_ref());
        let others = others.map(|replica| match replica.lag {
            Some(lag) => format!("{} {} (lag {lag})", replica.node, replica.role),
            None => format!("{} {}", replica.node, replica.role),
        });
        [
            partition.partition_id.to_string(),
            partition.kind.into(),
            partition.leader.clone().unwrap_or("none".into()),
            partition.term.to_string(),
            format!("{}{}", partition.committed, if partition.stale { " (may be stale)" } else { "" }),
            others.collect::<Vec<_>>().join(", "),
        ]
    });
    output::line("")?;
    output::table(["partition", "kind", "leader", "term", "committed", "other replicas"], partitions)?;
    match survey.health {
        Health::Healthy => output::line(format!("\n{}", survey.summary())),
        _ => Ok(()),
    }
}
