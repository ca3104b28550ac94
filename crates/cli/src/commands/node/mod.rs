//! `tablestack node`

mod abandon;
mod consent;
pub(crate) mod holders;
mod successors;
mod waiting;

use crate::survey::{Survey, explaining};
use crate::{Exit, Global, block_on, output};
use holders::{Named, Until};
use tablestack_client::Client;
use tablestack_protocol::PartitionId;
use tablestack_protocol::admin::SetStoreState;
use tablestack_protocol::cluster::{GetMap, Health, Move, Partition, StoreState};
use tablestack_protocol::holders::SetHolderState;
use waiting::{await_bytes, await_news, await_none, await_safety, once_drained};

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
    /// Move all replicas and volumes off stores or holders, and wait until nothing needs their disks. The nodes stay in the cluster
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
    /// Wait until no replica is moving, and `status` would exit with 0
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
                explaining(&global.access()?, drain(global, client, &named, Until::Empty)).await
            }
            Verb::Undrain(Nodes { nodes }) => {
                let client = &global.client().await?;
                set(global, client, &Named::find_live(client, &nodes).await?, StoreState::Active, false).await
            }
            Verb::Remove { nodes, accept_data_loss } => {
                explaining(&global.access()?, remove(global, &nodes.nodes, accept_data_loss)).await
            }
            Verb::Settle => explaining(&global.access()?, settle(global)).await,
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
    let moves = map.partitions.iter().flat_map(|(id, partition)| {
        let (joining, leaving) = partition.change();
        joining.iter().map(move |&to| (id, Move::new(leaving.first().copied(), to)))
    });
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

async fn set(
    global: &Global,
    client: &Client,
    named: &Named,
    state: StoreState,
    accepts_loss: bool,
) -> anyhow::Result<()> {
    let before = client.read(PartitionId::MAP, GetMap).await?;
    for (done, &store) in named.stores.iter().enumerate() {
        if let Err(error) = once_drained(client, SetStoreState { store, state, accepts_loss }).await {
            // A drain that is refused drains no store.
            for &store in named.stores[..done].iter().filter(|_| state == StoreState::Draining) {
                let state = before.stores.get(&store).map_or(StoreState::Active, |it| it.state);
                client.call(PartitionId::MAP, SetStoreState { store, state, accepts_loss }).await?;
            }
            if done > 0 {
                await_news(global, client).await?;
            }
            return Err(error);
        }
    }
    for &holder in &named.holders {
        once_drained(client, SetHolderState { holder, state, accepts_loss }).await?;
    }
    if state == StoreState::Active && !named.stores.is_empty() {
        await_news(global, client).await?;
    }
    Ok(())
}

/// With [`Until::Empty`], success means that the nodes' disks may be erased.
async fn drain(global: &Global, client: &Client, named: &Named, until: Until) -> anyhow::Result<()> {
    set(global, client, named, StoreState::Draining, false).await?;
    if !named.stores.is_empty() {
        await_none(global, client, "replicas left to move", |map| {
            // A partition is not safe without the store until it has settled among its new voters.
            let held: usize = named.stores.iter().map(|&store| map.held_by(store).count()).sum();
            if held > 0 { held } else { map.partitions.values().filter(|it| !it.settled).count() }
        })
        .await?;
    }
    named.await_volumes(client, until).await?;
    if until == Until::Empty && !named.stores.is_empty() {
        await_bytes(global).await?;
    }
    Ok(())
}

async fn remove(global: &Global, names: &[String], accepts_loss: bool) -> anyhow::Result<()> {
    let client = &global.client().await?;
    let (map, mut named) = (client.read(PartitionId::MAP, GetMap).await?, Named::find(client, names).await?);
    named.stores.retain(|&store| !map.is_removed(store));
    named.drop_removed(client).await?;
    drain(global, client, &named, if accepts_loss { Until::NothingCanMove } else { Until::Empty }).await?;
    set(global, client, &named, StoreState::Removed, accepts_loss).await?;
    if let Err(error) = successors::list_in_access_file(global, &client.read(PartitionId::MAP, GetMap).await?)
    {
        output::remark(format!(
            "The access file was not updated ({error}). See that its `stores` lists the remaining stores."
        ));
    }
    Ok(())
}

pub(super) async fn settle(global: &Global) -> anyhow::Result<()> {
    let client = &global.client().await?;
    await_none(global, client, "partitions and stores not yet at rest", |map| {
        let is_sound = |partition: &Partition| {
            let up = partition.replicas.iter().filter(|&node| map.stores[node].condition() == "up");
            partition.is_at_rest() && partition.excused.is_empty() && up.count() == usize::from(map.copies)
        };
        // One that has just joined is silent until it has started, and is then given its share.
        let silent = map
            .members()
            .filter(|(_, store)| (store.state, store.health) == (StoreState::Active, Health::Silent));
        silent.count() + map.partitions.values().filter(|partition| !is_sound(partition)).count()
    })
    .await?;
    await_safety(global).await
}
