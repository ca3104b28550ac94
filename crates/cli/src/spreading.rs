//! Waiting until every store and holder acts on a change of the map.

use crate::survey::roll_call;
use futures::future::join_all;
use std::time::{Duration, Instant};
use tablestack_client::Client;
use tablestack_protocol::cluster::{ClusterMap, GetMap, Health, StoreState};
use tablestack_protocol::limits::{SILENT_TICKS, TICK};
use tablestack_protocol::{Name, PartitionId};

/// How long a store is given to hear of a change, before the operator is told that it has not.
const SPREADS_WITHIN: Duration = Duration::from_secs(5);
const HOLDERS_FOLLOW_WITHIN: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(20);

/// The stores whose maps still lack a change.
pub async fn unaware_stores(
    client: &Client,
    map: &ClusterMap,
    has: impl Fn(&ClusterMap) -> bool,
) -> Vec<Name> {
    let has = &has;
    let hears = |address| {
        soon(move || async move { client.status(address).await.is_ok_and(|status| has(&status.map)) })
    };
    let heard = join_all(map.members().map(|(_, store)| hears(store.address.as_str()))).await;
    map.members().zip(heard).filter(|(_, heard)| !heard).map(|((_, store), _)| store.name.clone()).collect()
}

/// The same of the partitions' own copies of it.
pub async fn unaware_partitions(
    client: &Client,
    map: &ClusterMap,
    has: impl Fn(&ClusterMap) -> bool,
) -> Vec<Name> {
    let client = &client.with_timeout(SPREADS_WITHIN);
    let has = &has;
    let hears = |partition| {
        soon(move || async move { client.read(partition, GetMap).await.is_ok_and(|it| has(&it)) })
    };
    let heard = join_all(map.partitions.keys().copied().map(hears)).await;
    let unaware = map.partitions.keys().zip(heard).filter(|(_, heard)| !heard);
    unaware.map(|(partition, _)| format!("partition {partition}").into()).collect()
}

/// The separate holders that have not been heard since now. Any other has been told that the map has changed.
pub async fn silent_holders(client: &Client) -> anyhow::Result<Vec<Name>> {
    let separate = async || {
        let all = roll_call::list(client, PartitionId::MAP).await?.into_iter();
        let separate = all.filter(|(id, holder)| id.store().is_none() && holder.state != StoreState::Removed);
        anyhow::Ok(Vec::from_iter(separate.map(|(_, holder)| holder)))
    };
    if separate().await?.iter().any(|holder| holder.health == Health::Up) {
        tokio::time::sleep(TICK * SILENT_TICKS as u32 + HOLDERS_FOLLOW_WITHIN).await;
    }
    Ok(separate().await?.into_iter().filter(|it| it.health != Health::Up).map(|it| it.name).collect())
}

async fn soon<F: Future<Output = bool>>(holds: impl Fn() -> F) -> bool {
    let started = Instant::now();
    while started.elapsed() < SPREADS_WITHIN {
        if holds().await {
            return true;
        }
        tokio::time::sleep(POLL).await;
    }
    false
}
