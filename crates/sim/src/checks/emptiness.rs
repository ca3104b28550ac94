//! When everything has been deleted, every replica must catch up, and come to hold nothing.

use crate::Promise;
use crate::record::{self, violate};
use crate::world::{Sim, World};
use std::time::Duration;
use tablestack_protocol::Inode;
use tablestack_protocol::cluster::ReplicaRole;
use tablestack_replica::Kernel;
use tokio::time::sleep;

/// Longer than an idle loan or upload lasts, and the checkpoint after that.
const PATIENCE: Duration = Duration::from_secs(90);
/// A replica that is this many entries behind an idle leader is not following it.
const LAG: u64 = 20;

pub async fn await_emptiness(sim: &Sim) {
    let deadline = sim.now() + PATIENCE;
    loop {
        let Some((promise, what)) = first_remnant(&sim.world()) else { break };
        if sim.now() >= deadline {
            return violate(promise, what);
        }
        sleep(Duration::from_millis(537)).await;
    }
    let world = sim.world();
    for kernel in world.kernels() {
        kernel
            .events
            .rows
            .iter()
            .for_each(|(_, event)| record::count(&format!("event: {}", event.kind.as_str())));
    }
}

fn first_remnant(world: &World) -> Option<(Promise, String)> {
    if let Some(what) = first_laggard(world) {
        return Some((Promise::Progress, what));
    }
    let rows = world.kernels().find_map(|kernel| Some(rows_in(kernel)).filter(|rows| !rows.is_empty()));
    let tape = || {
        let store = world
            .stores
            .values()
            .find(|store| store.disk.tape_bytes() > 0 && !world.map.is_removed(store.node))?;
        Some(format!("store {} has {} bytes of tape", store.node, store.disk.tape_bytes()))
    };
    Some((Promise::NoLeak, rows.or_else(tape)?))
}

fn first_laggard(world: &World) -> Option<String> {
    let all: Vec<_> = world
        .stores
        .values()
        .flat_map(|store| store.status().into_iter().map(|it| (store.node, it)))
        .collect();
    let (node, status) = all.iter().find(|(_, status)| {
        let ahead =
            all.iter().any(|(_, it)| it.partition == status.partition && it.applied > status.applied + LAG);
        ahead || !matches!(status.role, ReplicaRole::Leader | ReplicaRole::Follower)
    })?;
    let others: Vec<_> =
        all.iter().filter(|(other, it)| other != node && it.partition == status.partition).collect();
    Some(format!("store {node} is stuck at {status:?}, beside {others:?}"))
}

/// Names the tables that are not empty.
fn rows_in(kernel: &Kernel) -> String {
    let Kernel { files, content, mail, scheduler, jobs, .. } = kernel;
    let tables = [
        ("names", files.entries.len()),
        ("lent names", files.lent.len()),
        ("loans", files.loans.len()),
        ("seals", files.seals.len()),
        ("parked transactions", files.parked.len()),
        ("claims", files.claims.len()),
        // The root is never deleted.
        ("sealed directories", files.sealed.iter().filter(|row| row.0 != Inode::ROOT).count()),
        ("spreads", files.spreads.iter().filter(|row| row.0 != Inode::ROOT).count()),
        ("directories", files.visits.iter().filter(|row| row.0 != Inode::ROOT).count()),
        ("attachments", content.attachments.len()),
        ("uploads", content.uploads.len()),
        ("blocks", content.blocks.len()),
        ("unlinked uploads", content.unlinked.len()),
        ("mailboxes", mail.mailboxes.len()),
        ("messages", mail.messages.len()),
        ("jobs", jobs.rows.len()),
        ("parts of jobs", scheduler.parts.len()),
        ("deferred tasks", scheduler.deferred.len()),
        ("leases", scheduler.grants.iter().map(|(_, grant)| grant.leases.len()).sum()),
        ("draining grants", scheduler.grants.iter().filter(|(_, grant)| grant.draining).count()),
        ("bytes in outboxes", kernel.streams.outboxes.values().map(|outbox| outbox.bytes() as usize).sum()),
    ];
    let held = tables.iter().filter(|&&(_, rows)| rows > 0);
    held.map(|(name, rows)| format!("partition {} has {rows} {name}; ", kernel.partition())).collect()
}

pub fn describe_stall(world: &World) -> String {
    for kernel in world.kernels() {
        let partition = kernel.partition();
        kernel.files.parked.iter().for_each(|row| tracing::info!(%partition, ?row, "parked"));
        kernel.files.claims.iter().for_each(|row| tracing::info!(%partition, ?row, "claim"));
        kernel.files.lent.iter().for_each(|row| tracing::info!(%partition, ?row, "lent"));
        kernel.files.loans.iter().for_each(|row| tracing::info!(%partition, ?row, "loan"));
        kernel.files.spreads.iter().for_each(|row| tracing::info!(%partition, ?row, "spread"));
        kernel.scheduler.grants.iter().for_each(|row| tracing::info!(%partition, ?row, "grant"));
        kernel.jobs.rows.iter().for_each(|(_, row)| tracing::info!(job = ?kernel.jobs.report(row), "job"));
    }
    let what = first_laggard(world).unwrap_or_else(|| world.kernels().map(rows_in).collect());
    format!("the work has not ended: {what}")
}
