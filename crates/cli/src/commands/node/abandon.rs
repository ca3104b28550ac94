//! `tablestack node abandon`: the one command that can lose saved data.
//!
//! It works from what the living stores say, since the map partition may be among those without a
//! majority. If it is, the new map is imposed on the stores directly.

use crate::survey::{PartitionView, ReplicaView, Stuck, Survey};
use crate::{Exit, Global, output};
use std::time::Instant;
use tablestack_protocol::admin::Abandon;
use tablestack_protocol::cluster::Store;
use tablestack_protocol::{NodeId, PartitionId};

const RISKS: &str = "\
This can lose data that was acknowledged as saved, and nobody can tell how much.
  - Each of those partitions goes back to what its remaining replicas have. Whatever only the
    abandoned stores had is lost: usually the last moments, but more if those replicas lagged.
    A replica that has lost its log has only its last checkpoint, which may be minutes old.
  - Every running job is cancelled. Remove it and submit it again. A job that had only just
    finished may lack results or files; verify it.
  - Files that were changed in that time may be missing, be back as they were, or fail to read.
    One that was moved may have both names, or neither. Uploads that are under way fail.
  - Mail to named mailboxes from that time may be missing, lack its body, or be delivered a
    second time.
  - What was saved before now may never give its disk back, even when it is deleted.
  - The abandoned stores can never come back. If they still run somewhere, cut off, they go on
    as a cluster of their own, and all that is written there is lost too. Stop them first.
If they can be started again, try that first. It loses nothing if most of each partition's
folders are intact, and the others may then be empty. But if an old copy has to make up that
majority, it can lose as much as this does, and perhaps without a word.";

#[derive(clap::Args)]
pub struct Args {
    /// By name, such as store-4, or by number. Name none if stores have only lost their logs
    #[arg(value_name = "STORE", value_parser = crate::bootstrap::store_number)]
    pub stores: Vec<NodeId>,
    /// Do it. Without this, it only says what would happen
    #[arg(long)]
    pub accept_data_loss: bool,
}

pub async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let survey = await_starts(global).await?;
    let abandon = plan(&survey, args.stores)?;
    let mut map = survey.map.abandon(&abandon.stores, &abandon.partitions)?;
    describe(&survey, &abandon);
    if !args.accept_data_loss {
        return Err(Exit::Usage.because("nothing was changed; to go ahead, add --accept-data-loss"));
    }
    let client = global.client().await?;
    if abandon.partitions.contains(&PartitionId::MAP) {
        map.sign(global.access()?.credential()?, client.random());
        for (_, store) in map.members() {
            client.impose(&store.address, map.clone()).await?;
        }
    } else {
        client.call(PartitionId::MAP, abandon.clone()).await?;
    }
    await_leaders(global, &abandon.partitions).await?;
    super::two_names::finish_moves(&client, global).await;
    if global.json {
        return output::json(&serde_json::json!({ "recovered": abandon.partitions }));
    }
    output::line(
        "The partitions serve again. They regain their replicas as soon as there are stores for them.",
    )
}

/// A store answers before it has opened all its replicas. A plan made then would leave out partitions that are stuck.
async fn await_starts(global: &Global) -> anyhow::Result<Survey> {
    let (started, mut told) = (Instant::now(), false);
    loop {
        let survey = Survey::take(&global.access()?, global.timeout).await?;
        let mut replicas = survey.partitions.iter().flat_map(|partition| &partition.replicas);
        let Some(starting) = replicas.find(|replica| replica.role == "starting") else { return Ok(survey) };
        if started.elapsed() > global.timeout {
            return Err(Exit::Unavailable.because(format!(
                "{} is still starting, so nothing was changed; try again, or stop it and name it too",
                starting.node
            )));
        }
        if !std::mem::replace(&mut told, true) {
            eprintln!("waiting, since {} is still starting", starting.node);
        }
        tokio::time::sleep(super::POLL).await;
    }
}

fn plan(survey: &Survey, stores: Vec<NodeId>) -> anyhow::Result<Abandon> {
    if survey.partitions.is_empty() {
        return Err(Exit::Unavailable.because(survey.summary()));
    }
    let is_named = |name: &str| stores.iter().any(|&node| Store::name_of(node) == name);
    if let Some(alive) = survey.nodes.iter().find(|store| is_named(&store.node) && store.error.is_none()) {
        return Err(
            Exit::Usage.because(format!("{} answers; use `node remove` for a living store", alive.node))
        );
    }
    let loses_replica = |partition: &PartitionView| partition.replicas.iter().any(|it| is_named(&it.node));
    let stuck = survey.partitions.iter().filter(|partition| match partition.stuck {
        Some(Stuck::LogsLost { .. } | Stuck::Diverged { .. } | Stuck::OutOfStep { .. }) => true,
        Some(Stuck::AwaitsStores { .. }) => loses_replica(partition),
        None => false,
    });
    let stuck: Vec<_> = stuck.collect();
    if stuck.is_empty() && stores.is_empty() {
        return Err(Exit::Usage.because("no partition has lost its logs; name the stores to give up"));
    }
    if stuck.is_empty() {
        return Err(
            Exit::Usage.because("no partition is waiting for those stores; `node remove` loses nothing")
        );
    }
    // One that is only cut off could hold a newer map, or the best copy of a partition.
    if let Some(silent) = survey.nodes.iter().find(|store| !is_named(&store.node) && store.error.is_some()) {
        return Err(
            Exit::Usage.because(format!("{} does not answer either; start it, or name it too", silent.node))
        );
    }
    if let Some(empty) = stuck.iter().find(|partition| partition.term == 0 && loses_replica(partition)) {
        let id = empty.partition_id;
        return Err(Exit::Failed.because(format!(
            "no living store has anything of partition {id}; start one of its stores, from a backup if need be"
        )));
    }
    // Their logs contradict each other, so the partition can go on with only one kind.
    for partition in stuck.iter().filter(|it| it.replicas.iter().any(|replica| replica.revived)) {
        let is_later = |it: &&ReplicaView| !it.revived && it.committed > Some(0) && it.role != "learner";
        if let Some(later) = partition.replicas.iter().find(is_later) {
            return Err(Exit::Usage.because(format!(
                "{}'s replica of partition {} has not gone on from the backup, as others have; stop that \
                 store and name it too, or restore the backup again",
                later.node, partition.partition_id
            )));
        }
    }
    Ok(Abandon { stores, partitions: stuck.iter().map(|partition| partition.partition_id).collect() })
}

fn describe(survey: &Survey, abandon: &Abandon) {
    eprintln!("These partitions are stuck, and would go on with what is left:");
    for partition in survey.partitions.iter().filter(|it| abandon.partitions.contains(&it.partition_id)) {
        let left = partition.replicas.iter().filter(|replica| replica.role != "learner");
        let left = left.filter_map(|it| Some(format!("{} (at entry {})", it.node, it.committed?)));
        let left = left.collect::<Vec<_>>().join(", ");
        eprintln!("  partition {} ({}): {left}", partition.partition_id, partition.kind);
    }
    eprintln!("\n{RISKS}\n");
}

async fn await_leaders(global: &Global, recovered: &[PartitionId]) -> anyhow::Result<()> {
    let started = Instant::now();
    loop {
        let survey = Survey::take(&global.access()?, global.timeout).await?;
        let leads = |id: &PartitionId| {
            survey.partitions.iter().any(|it| it.partition_id == *id && it.leader.is_some())
        };
        if recovered.iter().all(leads) {
            return Ok(());
        }
        if started.elapsed() > global.timeout {
            return Err(Exit::Unavailable.because(format!("the map has changed, but {}", survey.summary())));
        }
        tokio::time::sleep(super::POLL).await;
    }
}
