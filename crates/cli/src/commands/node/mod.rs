//! `tablestack node`

mod abandon;
mod consent;
pub(crate) mod holders;

use crate::survey::{Survey, explaining};
use crate::{Exit, Global, block_on, output};
use holders::{Named, Until};
use std::time::{Duration, Instant};
use tablestack_client::Client;
use tablestack_protocol::PartitionId;
use tablestack_protocol::admin::SetStoreState;
use tablestack_protocol::cluster::{ClusterMap, GetMap, Health, Partition, StoreState};

const POLL: Duration = Duration::from_millis(200);

/// List, drain and remove stores and holders, and recover partitions that lost their majority. A store joins with `store --join`
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    pub verb: Verb,
}

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Show what each store holds and leads, the holders, and the replicas that are moving
    List,
    /// Move all replicas and volumes off stores or holders, and wait until they are gone. The nodes stay in the cluster
    Drain(Nodes),
    /// End a drain: the nodes take replicas and volumes again
    Undrain(Nodes),
    /// Drain stores or holders, living or dead, and then remove them for good. Their processes exit
    Remove {
        #[command(flatten)]
        nodes: Nodes,
        /// Go ahead even if these nodes may have the last good copy of some bytes
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Wait until every partition has all its replicas on stores that are up, every volume has its copies, and nothing is moving
    Settle,
    /// Unsafe recovery: give up dead stores or lost logs, and repair the cluster. Run it on each surviving store's machine
    Abandon(abandon::Args),
}

#[derive(clap::Args)]
pub struct Nodes {
    /// By name, such as store-4, or by number
    #[arg(required = true, value_name = "NODE")]
    pub nodes: Vec<String>,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    block_on(async {
        match args.verb {
            Verb::List => list(&Survey::take(&global.access()?, global.timeout).await?, global).await,
            Verb::Drain(Nodes { nodes }) => {
                let client = &global.client().await?;
                let named = Named::find_live(client, &nodes).await?;
                explaining(&global.access()?, drain(client, &named, Until::NothingCanMove)).await
            }
            Verb::Undrain(Nodes { nodes }) => {
                let client = &global.client().await?;
                set(client, &Named::find_live(client, &nodes).await?, StoreState::Active).await
            }
            Verb::Remove { nodes, accept_data_loss } => {
                explaining(&global.access()?, remove(global, &nodes.nodes, accept_data_loss)).await
            }
            Verb::Settle => explaining(&global.access()?, settle(&global.client().await?)).await,
            Verb::Abandon(args) => abandon::run(args, global).await,
        }
    })
}

async fn list(survey: &Survey, global: &Global) -> anyhow::Result<()> {
    let map = &survey.map;
    if map.stores.is_empty() {
        return Err(Exit::Unavailable.because(survey.summary()));
    }
    let holders = holders::separate(survey, global).await;
    let name = |node| map.stores[&node].name.as_str();
    let moves = map.partitions.iter().filter_map(|(id, partition)| Some((id, partition.moving?)));
    if global.json {
        let moves = moves.map(|(id, it)| serde_json::json!({ "partition_id": id, "from": it.from.map(name), "to": name(it.to) }));
        return output::json(
            &serde_json::json!({ "nodes": survey.nodes, "holders": holders, "moves": moves.collect::<Vec<_>>() }),
        );
    }
    let stores = survey.nodes.iter().map(|store| {
        let (replicas, leads) = (store.replicas.to_string(), store.leads.to_string());
        [store.node.clone(), store.address.clone(), store.zone.clone(), replicas, leads, store.state.into()]
    });
    output::table(["store", "address", "zone", "replicas", "leads", "state"], stores)?;
    if !holders.is_empty() {
        let row = |it: holders::Listed| [it.node, it.address, it.zone, it.id, it.state.into()];
        output::table(["holder", "address", "zone", "id", "state"], holders.into_iter().map(row))?;
    }
    for (id, moving) in moves {
        let from = moving.from.map_or(String::new(), |from| format!(" from {}", name(from)));
        output::line(format!("A replica of partition {id} is moving{from} to {}.", name(moving.to)))?;
    }
    Ok(())
}

async fn set(client: &Client, named: &Named, state: StoreState) -> anyhow::Result<()> {
    for &store in &named.stores {
        client.call(PartitionId::MAP, SetStoreState { store, state }).await?;
    }
    named.set_holders(client, state).await
}

async fn drain(client: &Client, named: &Named, until: Until) -> anyhow::Result<()> {
    set(client, named, StoreState::Draining).await?;
    if !named.stores.is_empty() {
        await_none(client, "replicas left to move", |map| {
            // A partition is not safe without the store until it has settled among its new voters.
            let held: usize = named.stores.iter().map(|&store| map.held_by(store).count()).sum();
            if held > 0 { held } else { map.partitions.values().filter(|it| !it.settled).count() }
        })
        .await?;
    }
    named.await_volumes(client, until).await
}

async fn remove(global: &Global, names: &[String], accepts_loss: bool) -> anyhow::Result<()> {
    let client = &global.client().await?;
    let (map, mut named) = (client.read(PartitionId::MAP, GetMap).await?, Named::find(client, names).await?);
    named.stores.retain(|&store| !map.is_removed(store));
    named.drop_removed(client).await?;
    drain(client, &named, if accepts_loss { Until::NothingCanMove } else { Until::Empty }).await?;
    if !accepts_loss && !named.stores.is_empty() {
        await_bytes(global).await?;
    }
    set(client, &named, StoreState::Removed).await
}

/// Waits until no replica is looking for bytes, since nobody asks a removed store for any.
async fn await_bytes(global: &Global) -> anyhow::Result<()> {
    let (mut told, mut changed_at) = (None, Instant::now());
    loop {
        let survey = Survey::take(&global.access()?, global.timeout).await?;
        let replicas = survey.partitions.iter().flat_map(|partition| &partition.replicas);
        let wanted = replicas.clone().filter_map(|it| it.wanted_values).reduce(|sum, more| sum + more);
        let is_up =
            |name: &str| survey.map.members().any(|(_, it)| it.name == name && it.health == Health::Up);
        let all_have_said =
            !survey.partitions.is_empty() && replicas.clone().all(|it| it.lag.is_some() || !is_up(&it.node));
        if all_have_said && wanted.is_none() {
            return Ok(());
        }
        let wanted = wanted.unwrap_or(0);
        if told.replace(wanted) != Some(wanted) {
            eprintln!("replicas are verifying or fetching their bytes; known to be missing: {wanted}");
            changed_at = Instant::now();
        }
        if !all_have_said && wanted == 0 && changed_at.elapsed() > global.timeout {
            return Err(Exit::Unavailable.because(format!("nothing was removed: {}", survey.summary())));
        }
        if wanted > 0 && changed_at.elapsed() > global.timeout {
            return Err(Exit::Failed.because(
                "nothing was removed, since replicas lack bytes of which a store that does not answer may have the \
                 last good copy; start it, or give those bytes up with --accept-data-loss",
            ));
        }
        tokio::time::sleep(POLL).await;
    }
}

async fn settle(client: &Client) -> anyhow::Result<()> {
    await_none(client, "partitions and stores not yet at rest", |map| {
        let is_sound = |partition: &Partition| {
            let up = partition.replicas.iter().filter(|&node| map.stores[node].condition() == "up");
            partition.is_at_rest() && partition.excused.is_empty() && up.count() == usize::from(map.copies)
        };
        // One that has just joined is silent until it has started, and is then given its share.
        let silent = map.members().filter(|(_, store)| store.health == Health::Silent);
        silent.count() + map.partitions.values().filter(|partition| !is_sound(partition)).count()
    })
    .await?;
    holders::settle(client).await
}

/// Waits until the map has none of something. It gives up only while nothing at all is moving.
async fn await_none(client: &Client, what: &str, count: impl Fn(&ClusterMap) -> usize) -> anyhow::Result<()> {
    let (mut told, mut moving_at) = (0, Instant::now());
    loop {
        let map = client.read(PartitionId::MAP, GetMap).await?;
        let left = count(&map);
        if left == 0 {
            return Ok(());
        }
        if std::mem::replace(&mut told, left) != left {
            eprintln!("{what}: {left}");
        }
        if map.partitions.values().any(|partition| partition.learner().is_some()) {
            moving_at = Instant::now();
        } else if moving_at.elapsed() > client.timeout() {
            let advice =
                "see `tablestack status`; a replica needs a majority to copy from, and a store to go to";
            return Err(Exit::Failed.because(format!("{what}: {left}, and nothing is moving; {advice}")));
        }
        tokio::time::sleep(POLL).await;
    }
}
