//! Scenarios that a seed makes up. A minority of the disks may go back in time, and all else may fail.

use crate::HOME;
use crate::catching_up::cramped;
use crate::client::words;
use crate::cluster::{Cluster, Disks, seconds};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use tablestack_protocol::{NodeId, Refusal};

#[test]
fn nothing_saved_is_lost_and_nothing_stale_is_read() {
    let seeds = std::env::var("SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        tell(&mut SmallRng::seed_from_u64(seed));
    }
}

fn tell(random: &mut SmallRng) {
    let stores = *[3, 5].choose(random).unwrap();
    let cluster = Cluster::with(stores, cramped());
    let mut nodes = cluster.nodes();
    nodes.shuffle(random);
    let mut copies = nodes[..stores / 2].iter().map(|&node| (node, vec![Disks::new()])).collect();
    endure(cluster, &nodes, random, |cluster, random, node| {
        if random.random_ratio(1, 60) {
            meddle(cluster, random, node, &mut copies);
        }
    });
}

/// Writes and reads on all `nodes` while `meddle` has a turn at each step, and then checks every answer.
pub fn endure(
    mut cluster: Cluster,
    nodes: &[NodeId],
    random: &mut SmallRng,
    mut meddle: impl FnMut(&mut Cluster, &mut SmallRng, NodeId),
) {
    let (mut posts, mut looks, mut late) = (Vec::new(), Vec::new(), Vec::new());

    for step in 0..6_000 {
        let node = *nodes.choose(random).unwrap();
        meddle(&mut cluster, random, node);
        if cluster.store(node).replica_thread.is_some() {
            match random.random_range(0..20) {
                0..4 => posts.push((step.to_string(), cluster.post(node, &step.to_string()))),
                4 => drop(cluster.write_file(node, &format!("/{}", step % 5), &[step as u8; 50])),
                5 => {
                    let saved =
                        posts.iter().rfind(|(_, call)| matches!(cluster.answers.get(call), Some(Ok(_))));
                    looks.extend(saved.map(|(word, _)| (word.clone(), cluster.look(node, 0))));
                }
                _ => {}
            }
        }
        late.extend(cluster.network.iter().filter(|_| random.random_ratio(1, 50)).cloned());
        cluster.network.retain(|_| !random.random_ratio(1, 50));
        cluster.network.extend(late.extract_if(.., |_| random.random_ratio(1, 100)));
        cluster.step();
    }

    mend(&mut cluster);
    cluster.run(seconds(15.0));
    cluster.converge();
    let kept = last_words(&mut cluster);
    for (word, call) in posts {
        let copies = kept.iter().filter(|kept| **kept == word).count();
        match cluster.answers.get(&call) {
            Some(Ok(_)) => assert_eq!(copies, 1, "{word} was saved"),
            Some(Err(Refusal::LeaderChanged { .. })) | None => assert!(copies <= 1),
            Some(Err(_)) => assert_eq!(copies, 0, "{word} was refused"),
        }
    }
    for (saved_before, look) in looks {
        if let Some(Ok(inbox)) = cluster.answers.get(&look) {
            let seen = words(inbox);
            assert!(seen.contains(&saved_before) && kept.starts_with(&seen));
        }
    }
}

/// A store that was slow gets its leadership back long after the faults, which may be just now. That happens once.
fn last_words(cluster: &mut Cluster) -> Vec<String> {
    let leader = cluster.await_leader();
    let look = cluster.look(leader, 0);
    match cluster.answer(look) {
        Err(Refusal::NotLeader { .. }) => {
            let heir = cluster.await_leader();
            assert_eq!(heir, cluster.newest_map().partitions[&HOME].replicas[0]);
            cluster.words()
        }
        answer => words(&answer.unwrap()),
    }
}

fn meddle(
    cluster: &mut Cluster,
    random: &mut SmallRng,
    node: NodeId,
    copies: &mut BTreeMap<NodeId, Vec<Disks>>,
) {
    let other = *cluster.nodes().choose(random).unwrap();
    match (random.random_range(0..16), copies.get_mut(&node)) {
        (0, _) => cluster.kill(node),
        (1, _) => cluster.restart(node),
        (2, _) => cluster.isolate(node),
        (3, _) => drop(cluster.cuts.insert((node, other))),
        (4, _) => drop(cluster.delays.insert((node, other))),
        (5, _) => cluster.store(node).stalled = true,
        (6, _) => cluster.store(node).paused = true,
        (7, _) => cluster
            .store(node)
            .replica_thread
            .iter_mut()
            .for_each(|replica_thread| replica_thread.peer_lost(other)),
        (8..10, Some(copies)) => copies.push(cluster.copy_disks(node)),
        (10..13, Some(copies)) => cluster.restart_from(node, copies.choose(random).unwrap().clone()),
        (13.., _) => mend(cluster),
        _ => {}
    }
}

pub fn mend(cluster: &mut Cluster) {
    cluster.heal();
    for node in cluster.nodes() {
        let store = cluster.store(node);
        (store.stalled, store.paused) = (false, false);
        if store.replica_thread.is_none() {
            cluster.restart(node);
        }
    }
}
