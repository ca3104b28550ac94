//! What users do, through the real client library. Each workload checks what it is told.
//!
//! They begin new work while the storm lasts, and all of it must end after that.

pub mod crowd;
mod files;
mod jobs;
mod mail;
mod scripts;
mod tree;

pub use jobs::run_one_job;
pub use mail::MAILBOXES;

use crate::checks::check_cut;
use crate::record::{count, ensure, violate};
use crate::scenario::a_while;
use crate::world::{Sim, World};
use crate::{Climate, Promise};
use futures::future::{join_all, pending};
use futures::{FutureExt, TryStreamExt};
use rand::rngs::SmallRng;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::{Client, Error, Result};
use tablestack_protocol::cluster::OpenEpoch;
use tablestack_protocol::files::FileError;
use tablestack_protocol::{PartitionId, Path, Refusal};
use tokio::time::{sleep, timeout};

/// The timeout of a client that outlasts every fault.
const PATIENT: Duration = Duration::from_secs(3600);
/// The longest stall of a partition that is allowed for.
const PROMPT: Duration = Duration::from_secs(3);
/// How often a query begins again, when its snapshot is lost.
const RESTARTS: usize = 8;

pub async fn run(sim: &Arc<Sim>) {
    let submitters = join_all((0..sim.scenario.submitters).map(|number| jobs::run(sim, number)));
    tokio::join!(biased; submitters, files::run(sim), mail::run(sim), crowd::run(sim), take_snapshots(sim));
}

async fn take_snapshots(sim: &Arc<Sim>) {
    let (client, random) = (patient_client(sim).await, &mut sim.random());
    while sim.is_stormy() {
        sleep(a_while(random, Duration::from_secs(6))).await;
        let mut taken = take_snapshot(sim, &client, random).await;
        // Images go with their leader, so a move or a restart makes a query begin again.
        for _ in 0..RESTARTS {
            if !sim.scenario.moves || taken != Err(Spoilt::ByHandover) {
                break;
            }
            count("check: snapshots that a handover spoilt");
            let _ = timeout(PROMPT, await_leaders(sim)).await;
            taken = take_snapshot(sim, &client, random).await;
        }
        match taken {
            Ok(()) => {}
            Err(why) if sim.scenario.climate == Climate::Calm && sim.now() > PROMPT => {
                violate(Promise::Snapshot, format_args!("it could not be taken: {why:?}"))
            }
            Err(_) => count("check: snapshots that could not be taken"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Spoilt {
    /// Each partition that gave no image has had a change of leader.
    ByHandover,
    Otherwise,
}

async fn take_snapshot(sim: &Sim, client: &Client, random: &mut SmallRng) -> Result<(), Spoilt> {
    let leadership = |partition| sim.world().leadership(partition);
    let before: Vec<_> = client.map().partitions.keys().map(|&it| (it, leadership(it))).collect();
    let epoch = client.call(PartitionId::MAP, OpenEpoch).await.map_err(|_| Spoilt::Otherwise)?;
    // Partitions that are asked late have heard of the epoch from others, or not at all.
    let ask = |(partition, before): (_, Option<_>)| {
        let delay = a_while(random, Duration::from_millis(400));
        async move {
            let image = sleep(delay).then(|()| sim.image(partition, epoch));
            let image = timeout(Duration::from_secs(5), image).await.ok().flatten();
            image.ok_or_else(|| match before.is_some() && before == leadership(partition) {
                true => Spoilt::Otherwise,
                false => Spoilt::ByHandover,
            })
        }
    };
    let images = join_all(before.into_iter().map(ask)).await;
    if let Some(&worst) = images.iter().filter_map(|image| image.as_ref().err()).max() {
        return Err(worst);
    }
    check_cut(&images.into_iter().flatten().collect::<Vec<_>>());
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
    for job in insist(Promise::RightResults, || client.jobs().list()).await {
        jobs::cancel(client, &job).await;
        jobs::remove(client, &job).await;
    }
    for name in MAILBOXES {
        let mailbox = client.mailbox(name);
        insist(Promise::Mail, || mailbox.remove()).await;
    }
    for entry in list(client, "/").await {
        delete(client, &format!("/{}", entry.name)).await;
    }
}

/// While only a minority is harmed, a client too gets past the store that is to blame.
async fn promptly<T>(sim: &Sim, request: impl Future<Output = T>) -> T {
    let (began, output) = (sim.now(), request.await);
    let took = sim.now() - began;
    ensure!(Progress, took <= PROMPT || sim.scenario.climate > Climate::Minority, "a request took {took:?}");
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

fn path(text: &str) -> Path {
    text.parse().expect("workloads make good paths")
}

async fn list(client: &Client, directory: &str) -> Vec<tablestack_client::files::Entry> {
    insist(Promise::Files, || async {
        match client.files().list(&path(directory)).await {
            Err(Error::Refused(Refusal::File(FileError::NotFound(_)))) => Ok(Vec::new()),
            entries => entries?.try_collect().await,
        }
    })
    .await
}

/// Makes sure that there is nothing of this name.
async fn delete(client: &Client, name: &str) {
    insist(Promise::Files, || async {
        match client.files().delete(&path(name), true).await {
            Err(Error::Refused(Refusal::File(FileError::NotFound(_)))) => Ok(()),
            deleted => deleted,
        }
    })
    .await
}
