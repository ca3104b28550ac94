//! What users do, through the real client library. Each workload checks what it is told.
//!
//! They begin new work while the storm lasts, and all of it must end after that.

pub mod crowd;
mod files;
pub mod giants;
mod jobs;
mod mail;
mod melees;
mod order;
mod remakes;
mod scripts;
mod tree;

pub use jobs::run_one_job;
pub use mail::MAILBOXES;

use crate::checks::check_cut;
use crate::promise::{FILES, MAIL, PROGRESS, RIGHT_RESULTS, SNAPSHOT};
use crate::sim::Sim;
use crate::{Climate, Promise};
use futures::TryStreamExt;
use futures::future::{join_all, pending};
use rand::rngs::SmallRng;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::{Client, Error, Result};
use tablestack_protocol::Path;
use tablestack_protocol::cluster::StoreState;
use tablestack_protocol::files::FileError;
use tablestack_sim_core::chance::a_while;
use tablestack_sim_core::checks::{self, Spoilt};
use tablestack_sim_core::faults::STUTTER;
use tablestack_sim_core::record::{count, ensure, violate};
use tablestack_sim_core::world::World;
use tokio::time::{sleep, timeout};

/// The timeout of a client that outlasts every fault.
const PATIENT: Duration = Duration::from_secs(3600);
/// The longest stall of a partition that is allowed for.
const PROMPT: Duration = Duration::from_secs(3);
/// How often a query begins again, when its global snapshot is lost.
const RESTARTS: usize = 8;

pub async fn run(sim: &Arc<Sim>) {
    let submitters = join_all((0..sim.scenario.submitters).map(|number| jobs::run(sim, number)));
    tokio::join!(biased; submitters, files::run(sim), mail::run(sim), crowd::run(sim), giants::run(sim), take_snapshots(sim));
}

async fn take_snapshots(sim: &Arc<Sim>) {
    let (client, random) = (patient_client(sim).await, &mut sim.random());
    // Separate processes are kept in order by the map partition, which only calm weather never takes away.
    let stranger = if sim.scenario.is_calm() { Some(patient_client(sim).await) } else { None };
    while sim.is_stormy() {
        sleep(a_while(random, Duration::from_secs(6))).await;
        if sim.scenario.is_calm() {
            order::forge_stamps(sim).await;
        }
        let stranger = stranger.as_ref().filter(|_| sim.now() > PROMPT);
        let mut taken = take_snapshot(sim, &client, stranger, random).await;
        order::check_stamp(client.stamp());
        // Snapshots go with their leader, so a move or a restart makes a query begin again.
        for _ in 0..RESTARTS {
            if !sim.scenario.moves || taken != Err(Spoilt::ByLeadershipTransfer) {
                break;
            }
            count("check: snapshots that a leadership transfer spoilt");
            let _ = timeout(PROMPT, await_leaders(sim)).await;
            taken = take_snapshot(sim, &client, stranger, random).await;
        }
        match taken {
            Ok(()) => {}
            Err(why) if sim.scenario.climate == Climate::Calm && sim.now() > PROMPT => {
                violate(SNAPSHOT, format_args!("it could not be taken: {why:?}"))
            }
            Err(_) => count("check: snapshots that could not be taken"),
        }
    }
}

async fn take_snapshot(
    sim: &Sim,
    client: &Client,
    stranger: Option<&Client>,
    random: &mut SmallRng,
) -> Result<(), Spoilt> {
    let meanwhile = async {
        if let Some(stranger) = stranger {
            order::save_in_order(client, stranger).await;
        }
    };
    let cut = checks::take_snapshot(sim, client, meanwhile, random).await?;
    check_cut(&cut);
    order::check_order(&cut.snapshots);
    Ok(())
}

async fn await_leaders(sim: &Sim) {
    let all_are_led = |world: &World| world.map.partitions.keys().all(|&it| world.leader(it).is_some());
    while !all_are_led(&sim.world()) {
        sleep(Duration::from_millis(10)).await;
    }
}

pub async fn delete_everything(sim: &Arc<Sim>) {
    let client = &patient_client(sim).await;
    // A submitter that was killed may have opened its job again, after it was removed.
    for job in insist(RIGHT_RESULTS, || client.jobs().list()).await {
        jobs::cancel(client, &job).await;
        jobs::remove(client, &job).await;
    }
    for name in MAILBOXES.into_iter().chain(order::MAILBOXES) {
        let mailbox = client.mailbox(name);
        insist(MAIL, || mailbox.remove()).await;
    }
    for entry in list(client, "/").await {
        delete(client, &format!("/{}", entry.name)).await;
    }
}

/// While only a minority is harmed, a client too gets past the store that is to blame.
/// An only replica is no minority, and its stutter may have to be waited out.
async fn promptly<T>(sim: &Sim, request: impl Future<Output = T>) -> T {
    promptly_after(sim, Duration::ZERO, request).await
}

/// A block needs two zones for as long as two serve. If one store is all of the second zone, a write may therefore wait
/// until partition 0 has called that store silent.
fn wait_for_a_zone(sim: &Sim) -> Duration {
    let map = sim.world().map.clone();
    let active = map.members().filter(|(_, store)| store.state == StoreState::Active);
    let zones = Vec::from_iter(active.map(|(_, store)| &store.zone));
    let all_but_one_in = |zone| zones.iter().filter(|&&other| other != zone).count() == 1;
    let hangs_on_one = zones.len() > 2 && zones.iter().any(|&zone| !zone.is_empty() && all_but_one_in(zone));
    let is_harmed = sim.scenario.climate == Climate::Minority && sim.scenario.holders == 0;
    let needs_both = map.volume_copies() > 1 && map.format().has::<15>();
    if hangs_on_one && is_harmed && needs_both { sim.scenario.config.silent_after } else { Duration::ZERO }
}

/// Like [`promptly`], for a request that may first have to wait for so long.
async fn promptly_after<T>(sim: &Sim, wait: Duration, request: impl Future<Output = T>) -> T {
    let (began, output) = (sim.now(), request.await);
    let took = sim.now() - began;
    let limit = wait + if sim.scenario.stutters_alone() { STUTTER + PROMPT } else { PROMPT };
    ensure!(PROGRESS, took <= limit || sim.scenario.climate > Climate::Minority, "a request took {took:?}");
    output
}

async fn patient_client(sim: &Arc<Sim>) -> Client {
    sim.connect(sim.new_process(), PATIENT).await
}

/// Repeats a request for as long as the cluster's health is to blame. Any other error breaks `promise`.
async fn insist<T, F: Future<Output = Result<T>>>(promise: Promise, request: impl Fn() -> F) -> T {
    loop {
        match request().await {
            Ok(output) => return output,
            Err(error) if error.is_unavailable() => sleep(Duration::from_millis(100)).await,
            Err(error) => {
                violate(promise, format_args!("a request failed: {error}"));
                pending().await
            }
        }
    }
}

pub fn is_not_found(error: &Error) -> bool {
    matches!(error.named(), Some(FileError::NotFound(_)))
}

pub fn path(text: &str) -> Path {
    text.parse().expect("workloads make good paths")
}

async fn list(client: &Client, directory: &str) -> Vec<tablestack_client::files::Entry> {
    insist(FILES, || async {
        match client.files().list(&path(directory)).await {
            Err(error) if is_not_found(&error) => Ok(Vec::new()),
            entries => entries?.try_collect().await,
        }
    })
    .await
}

/// Makes sure that there is nothing of this name.
pub async fn delete(client: &Client, name: &str) {
    insist(FILES, || async {
        match client.files().delete(&path(name), true).await {
            Err(error) if is_not_found(&error) => Ok(()),
            deleted => deleted,
        }
    })
    .await
}
