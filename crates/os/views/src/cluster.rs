//! The cluster's nodes, and the load on its partitions. The database has views of its own for partitions and replicas.

use crate::scheduler::workers;
use crate::services::Services;
use std::collections::BTreeMap;
use tablestack_engine::Database;
use tablestack_protocol::cluster::Health;
use tablestack_protocol::{Name, PartitionId};
use tablestack_scheduler::Part;
use tablestack_sql::view::{Piece, Size, Source, Wanted, pieces};
use tablestack_sql::{AllHolders, Result, Stores, view};

view! {
    /// One row for each store, each separate holder, and each process that hosts workers. With `role = 'store'` it needs
    /// no partition to be up.
    NODES = "nodes", gathered(nodes) |row: Node| {
        /// Its name.
        node: Text = &row.name,
        /// `store`, `holder` or `worker`.
        role: Text = row.role,
        /// `up`, or `down` for a process with no worker left, a silent holder and (live) a store that does not answer.
        state: Text = if row.is_up { "up" } else { "down" },
        /// A store's or holder's `host:port`. Workers listen on none.
        address: Text = &row.server.as_ref()?.address,
        /// A store's or holder's zone.
        zone: Text = Some(&row.server.as_ref()?.zone).filter(|zone| !zone.is_empty())?,
        /// What partition 0 says of a store or holder: `up`, `draining`, `silent` or `dead`.
        condition: Text = row.server.as_ref()?.condition,
        /// Whether the row is outside the snapshot, because partition 0 has no majority.
        stale: Boolean = row.stale,
    }
}

view! {
    /// One row for each partition, with how much it has and does.
    PARTITION_LOAD = "partition_load", scanned(every_partition, itself) |snapshot: &Database| {
        /// The partition.
        partition_id: Integer = snapshot.here().0,
        /// The tasks that it stores.
        tasks: Integer = snapshot.scheduler().progress_of_parts().map(|it| it.tasks).sum::<u64>(),
        /// Those that are queued for slots.
        ready: Integer = over_parts(snapshot, |part| part.queued() as u64),
        /// Those that have a lease.
        running: Integer = over_parts(snapshot, |part| part.running().into()),
        /// Those that are done.
        done: Integer = snapshot.scheduler().progress_of_parts().map(|it| it.done).sum::<u64>(),
        /// The workers that take tasks from it.
        workers: Integer = snapshot.scheduler().sessions.iter().filter(|(_, session)| !session.draining).count(),
        /// The messages that wait there.
        messages: Integer = over_parts(snapshot, |part| part.unconsumed) + snapshot.mail().messages.len() as u64,
        /// The names of files and directories that it has at home.
        names: Integer = snapshot.files().names.entries().len(),
        /// Transactions that wait for names from other partitions.
        parked: Integer = snapshot.files().parked.len(),
        /// The bytes of the files and large messages that it owns, without the copies.
        stored_bytes: Integer = snapshot.content.extents().map(|extent| u64::from(extent.len)).sum::<u64>() + snapshot.volumes.live_bytes,
    }
}

struct Node {
    name: Name,
    role: &'static str,
    is_up: bool,
    server: Option<Server>,
    stale: bool,
}

struct Server {
    address: Name,
    zone: Name,
    condition: &'static str,
}

async fn nodes(wanted: &Wanted) -> Result<Vec<Node>> {
    let mut nodes = Vec::new();
    if wanted.keys.allow("role", "worker") {
        let mut processes: BTreeMap<Name, bool> = BTreeMap::new();
        for worker in workers::find(&wanted.snapshot, workers::WorkerRows::All).await? {
            *processes.entry(worker.worker_row.worker.node.clone()).or_default() |=
                matches!(worker.state(), "active" | "set aside" | "draining");
        }
        nodes.extend(processes.into_iter().map(|(name, is_up)| Node {
            name,
            is_up,
            role: "worker",
            server: None,
            stale: false,
        }));
    }
    let Stores { map, stale, statuses } = Stores::survey(wanted).await?;
    let stores = map.members().map(|(id, store)| Node {
        name: store.name.clone(),
        is_up: statuses.contains_key(&id),
        role: "store",
        server: Some(Server {
            address: store.address.clone(),
            zone: store.zone.clone(),
            condition: store.condition(),
        }),
        stale,
    });
    let mut holders = Vec::new();
    if wanted.keys.allow("role", "holder") {
        holders = wanted.snapshot.ask(PartitionId::MAP, AllHolders).await?;
    }
    let holders = holders.into_iter().filter(|(id, _)| id.store().is_none()).map(|(_, holder)| Node {
        role: "holder",
        is_up: holder.health == Health::Up,
        server: Some(Server { condition: holder.condition(), address: holder.address, zone: holder.zone }),
        name: holder.name,
        stale,
    });
    Ok(stores.chain(holders).chain(nodes).collect())
}

async fn every_partition(wanted: &Wanted) -> Result<Vec<Piece>> {
    Ok(pieces(wanted.all_partitions().await?, (), Size::Some))
}

fn itself(source: &Source) -> impl Iterator<Item = &Database> {
    std::iter::once(&*source.snapshot)
}

fn over_parts(snapshot: &Database, count: impl Fn(&Part) -> u64) -> u64 {
    snapshot.scheduler().unfolded_parts().map(count).sum()
}
