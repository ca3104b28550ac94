//! A directory that spreads over the partitions while it is being listed, and is then deleted.

use super::{delete, insist, list, path, patient_client};
use crate::promise::FILES;
use crate::sim::Sim;
use rand::Rng;
use std::collections::BTreeSet;
use std::sync::Arc;
use tablestack_client::Client;
use tablestack_protocol::PartitionId;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_sim_core::chance::a_while;
use tablestack_sim_core::record::{count, ensure};
use tokio::time::sleep;

/// A few more than a directory's maker lends before it spreads.
const NAMES: usize = 1040;

/// Makes many names and deletes them again. As one transaction that changes nothing, but on any other
/// partition than the directory's own, it has the directory spread.
pub fn passing_names(directory: &str) -> impl Iterator<Item = FileOp> {
    (0..NAMES).map(move |number| path(&format!("{directory}/passing{number}"))).flat_map(|path| {
        [
            FileOp::Write { path: path.clone(), content: NewContent::Empty, replace: false },
            FileOp::Delete { path, recursive: false },
        ]
    })
}

pub async fn run(sim: &Arc<Sim>) {
    if !sim.scenario.crowded_directory {
        return;
    }
    let (client, random) = (&patient_client(sim).await, &mut sim.random());
    sleep(a_while(random, crate::STORM)).await;
    let mut names = BTreeSet::new();
    for round in 0..6 {
        let partition = PartitionId(random.random_range(1..=sim.scenario.work_partitions));
        let new: Vec<String> = (0..8).map(|number| format!("{number}-{round}")).collect();
        let make =
            |name| FileOp::MakeDirectory { path: path(&format!("/crowd/{name}/inner")), existing_ok: true };
        let mut ops: Vec<FileOp> = new.iter().map(make).collect();
        ops.extend(passing_names("/crowd").filter(|_| round == 2));
        let transact = insist(FILES, || client.call(partition, Transact { ops: ops.clone() }));
        let (_, during) = tokio::join!(biased; transact, names_in_crowd(client));
        ensure!(FILES, names.is_subset(&during), "a listing has missed {:?}", names.difference(&during));
        names.extend(new);
    }
    let after = names_in_crowd(client).await;
    ensure!(FILES, after == names, "a listing is wrong about {:?}", names.symmetric_difference(&after));
    delete(client, "/crowd").await;
    count("files: a crowded directory was deleted");
}

async fn names_in_crowd(client: &Client) -> BTreeSet<String> {
    let entries = list(client, "/crowd").await;
    ensure!(FILES, entries.is_sorted_by(|one, next| one.name < next.name), "a listing is out of order");
    entries.into_iter().map(|entry| entry.name.into()).collect()
}
