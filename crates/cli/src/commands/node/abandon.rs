//! `tablestack node abandon`: the one command that can lose saved data.
//!
//! It works from what the living stores say, since the map partition may be among those without a majority. Over the
//! network it only looks. The stores begin the recovery themselves, once each has a [`consent`] in its data folder.

use super::consent;
use crate::survey::{PartitionView, RepairState, ReplicaView, Stuck, Survey};
use crate::{Exit, Global, OrExit, output};
use std::path::PathBuf;
use std::time::Instant;
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::Store;
use tablestack_protocol::repair::Consent;

const RISKS: &str = "\
This can lose data that was acknowledged as saved, and nobody can tell how much.
  - Each of those partitions goes back to what its remaining replicas have. Whatever only the
    abandoned stores had is lost: usually the last moments, but more if those replicas lagged.
    A replica that has lost its log has only its last checkpoint, which may be minutes old.
  - Every running job is cancelled. Remove it and submit it again. A job that had only just
    finished may lack results or files; verify it.
  - Files that were changed in that time may be missing, be back as they were, or fail to read.
    A file that was moved may have both names, or neither. Uploads that are under way fail.
  - A directory that was moved keeps one name. One that has lost its name becomes /lost+found-*.
  - Mail to named mailboxes from that time may be missing, lack its body, or be delivered a
    second time.
  - The abandoned stores can never come back. If they still run somewhere, cut off, they go on
    as a cluster of their own, and all that is written there is lost too. Stop them first.
If they can be started again, try that first. It loses nothing if most of each partition's
folders are intact, and the others may then be empty. But if an old copy has to make up that
majority, it can lose as much as this does, and perhaps without a word.";

const NOTHING_STUCK: &str = "\
No partition is stuck, so nothing that is saved would be lost. The cluster would still cancel
every running job, end all uploads, and refuse all clients until it has been repaired.";

const NEEDS_FOLDER: &str = "\
nothing was changed: an unsafe recovery cannot be started over the network. Run this command on the \
machine of each surviving store, and add `--data FOLDER` with that store's data folder. If stores share \
a machine, as after `tablestack up --dir D`, repeat the flag: `--data D/store-1 --data D/store-2`";

#[derive(clap::Args)]
pub struct Args {
    /// By name, such as store-4, or by number. Name none if stores have only lost their logs
    #[arg(value_name = "STORE", value_parser = crate::bootstrap::store_number)]
    pub stores: Vec<NodeId>,
    /// The data folder of a surviving store that runs on this machine. Repeat it for each such store
    #[arg(long, value_name = "FOLDER")]
    pub data: Vec<PathBuf>,
    /// Do it. Without this, it only says what would happen
    #[arg(long)]
    pub accept_data_loss: bool,
}

pub async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    check_folders(&args, &global.access()?.cluster)?;
    let survey = await_starts(global).await?;
    let is_stuck = survey.partitions.iter().any(|partition| partition.stuck.is_some());
    let stores = Vec::from_iter(args.stores.iter().copied().filter(|&node| !survey.map.is_removed(node)));
    match survey.repair.as_ref().map(|repair| repair.state) {
        _ if is_stuck || !stores.is_empty() => begin(&args, &stores, &survey, global).await?,
        Some(RepairState::Running) => eprintln!("The recovery has begun already."),
        Some(RepairState::Done) if !args.stores.is_empty() => {
            eprintln!("Those stores are abandoned already.")
        }
        _ => begin(&args, &stores, &survey, global).await?,
    }
    let repair = consent::follow_repair(global).await?;
    if global.json {
        let stuck = survey.partitions.iter().filter(|partition| partition.stuck.is_some());
        let recovered = Vec::from_iter(stuck.map(|partition| partition.partition_id));
        return output::json(&serde_json::json!({ "recovered": recovered, "repair": repair }));
    }
    repair.to_string().lines().try_for_each(output::line)
}

fn check_folders(args: &Args, cluster: &str) -> anyhow::Result<()> {
    if args.accept_data_loss && args.data.is_empty() {
        return Err(Exit::Usage.because(NEEDS_FOLDER));
    }
    for folder in &args.data {
        let node = tablestack_store::owner_of(folder, cluster).or_exit(Exit::Usage)?;
        if args.stores.contains(&node) {
            let (folder, store) = (folder.display(), Store::name_of(node));
            return Err(Exit::Usage.because(format!(
                "{folder} belongs to {store}, which is to be abandoned; --data is for the surviving stores"
            )));
        }
    }
    Ok(())
}

async fn begin(args: &Args, stores: &[NodeId], survey: &Survey, global: &Global) -> anyhow::Result<()> {
    let stuck = plan(survey, stores)?;
    survey
        .map
        .after_unsafe_recovery(stores, survey.partitions.iter().map(|it| it.term).max().unwrap_or(0))?;
    describe(&stuck);
    if !args.accept_data_loss {
        return Err(Exit::Usage.because(
            "nothing was changed; to go ahead, run this on the machine of each surviving store, with \
             `--data FOLDER --accept-data-loss`",
        ));
    }
    let after_recovery = survey.map.last_unsafe_recovery();
    consent::give(
        global,
        &args.data,
        &Consent { abandoned: stores.iter().copied().collect(), after_recovery },
    )
    .await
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
        tokio::time::sleep(super::waiting::POLL).await;
    }
}

/// Returns the partitions that are stuck, unless the recovery would lose more than it must.
fn plan<'a>(survey: &'a Survey, stores: &[NodeId]) -> anyhow::Result<Vec<&'a PartitionView>> {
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
    if stuck.is_empty() && stores.is_empty() && survey.map.last_unsafe_recovery() == 0 {
        return Err(Exit::Usage.because("no partition has lost its logs; name the stores to give up"));
    }
    if stuck.is_empty() && !stores.is_empty() {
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
    let has_something =
        |it: &ReplicaView| !is_named(&it.node) && (it.role != "learner" || it.committed > Some(0));
    let is_empty = |it: &PartitionView| it.term == 0 || !it.replicas.iter().any(has_something);
    if let Some(empty) = stuck.iter().find(|partition| is_empty(partition) && loses_replica(partition)) {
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
    Ok(stuck)
}

fn describe(stuck: &[&PartitionView]) {
    if stuck.is_empty() {
        return eprintln!("{NOTHING_STUCK}");
    }
    eprintln!("These partitions are stuck, and would go on with what is left:");
    for partition in stuck {
        let left = partition
            .replicas
            .iter()
            .filter_map(|it| Some(format!("{} (at entry {})", it.node, it.committed?)));
        let left = left.collect::<Vec<_>>().join(", ");
        eprintln!("  partition {} ({}): {left}", partition.partition_id, partition.kind);
    }
    eprintln!("\n{RISKS}\n");
}
