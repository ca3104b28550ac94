//! A store that stays away is excused, so that the others can restart without it.

use crate::catching_up::cramped;
use crate::cluster::{Cluster, Disks, seconds};
use crate::mayhem::{endure, mend};
use crate::{A, B, C, D, E, HOME};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;
use std::sync::Arc;
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::{ClusterMap, ReplicaRole};
use tablestack_protocol::excuses::Excuse;
use tablestack_protocol::frames::Ask;
use tablestack_replica::{Config, Effect};

/// All that a store has on its disk. The default is an empty folder.
#[derive(Clone, Default)]
struct Folder(Disks, Option<Arc<ClusterMap>>);

impl Cluster {
    fn copy_folder(&self, node: NodeId) -> Folder {
        Folder(self.copy_disks(node), self.stores[&node].map.clone())
    }

    fn restart_on(&mut self, node: NodeId, Folder(disks, map): Folder) {
        (self.store(node).disks, self.store(node).map) = (disks, map);
        self.restart(node);
    }

    pub fn deliver_maps(&mut self, node: NodeId) {
        for map in self.store(node).late_maps.take().unwrap_or_default() {
            self.carry_out(node, Effect::KeepMap(map));
        }
    }

    #[track_caller]
    pub fn await_excused(&mut self, node: NodeId) {
        self.run_until(|cluster| {
            let mut partitions = cluster.newest_map().partitions.values();
            partitions.all(|it| it.settled && it.is_excused(node, Excuse::Recoveries))
        });
    }

    #[track_caller]
    pub fn await_no_excuse(&mut self) {
        self.run_until(|cluster| {
            cluster.newest_map().partitions.values().all(|it| it.settled && it.excused.is_empty())
        });
    }

    /// The client has looked for a newer map, which replicas that have all restarted demand while a store is silent.
    pub fn confirm(&mut self) {
        let leader = self.await_leader();
        self.ask(leader, Ask::Confirm { partition: HOME });
    }

    fn is_granted(&self, request: u64) -> bool {
        self.answers.get(&request).is_some_and(Result::is_ok)
    }
}

#[test]
fn two_stores_of_three_restart_without_the_third_though_one_has_any_disk() {
    for (age, victims) in (0..4).flat_map(|age| [&[A][..], &[B], &[A, B], &[B, A]].map(|it| (age, it))) {
        let (mut cluster, harmed) = (Cluster::of(3), victims[0]);
        let mut folders = vec![Folder::default(), cluster.copy_folder(harmed)];
        cluster.save(A, "before");
        cluster.kill(C);
        cluster.await_excused(C);
        folders.push(cluster.copy_folder(harmed));
        cluster.save(A, "without C");
        folders.push(cluster.copy_folder(harmed));

        cluster.restart_on(harmed, folders.swap_remove(age));
        victims[1..].iter().for_each(|&victim| cluster.restart(victim));
        cluster.run_until(|cluster| [A, B].iter().all(|&node| cluster.role(node) != ReplicaRole::Recovering));
        cluster.run(seconds(3.0));
        cluster.confirm();
        assert_eq!(cluster.words(), ["before", "without C"]);

        cluster.restart(C);
        cluster.await_no_excuse();
        cluster.kill(harmed);
        cluster.run(seconds(3.0));
        cluster.save(cluster.leader().unwrap(), "with C");
        assert_eq!(cluster.words(), ["before", "without C", "with C"]);
    }
}

#[test]
fn three_stores_of_five_restart_without_the_others_though_two_have_old_disks() {
    let mut cluster = Cluster::of(5);
    [D, E].into_iter().for_each(|node| cluster.kill(node));
    [D, E].into_iter().for_each(|node| cluster.await_excused(node));
    let old = [A, B].map(|node| (node, cluster.copy_folder(node)));
    cluster.save(A, "on all three");
    old.into_iter().for_each(|(node, folder)| cluster.restart_on(node, folder));
    cluster.run(seconds(5.0));
    cluster.confirm();
    assert_eq!(cluster.words(), ["on all three"]);

    cluster.kill(if cluster.leader() == Some(A) { B } else { A });
    let call = cluster.post(cluster.leader().unwrap(), "on a minority");
    cluster.run(seconds(19.0));
    assert!(!cluster.is_granted(call) && cluster.leader().is_none());
}

#[test]
fn a_short_absence_excuses_nobody_and_nor_does_a_cut_from_one_leader() {
    let mut cluster = Cluster::of(3);
    cluster.isolate(B);
    cluster.run(seconds(9.0));
    cluster.heal();
    cluster.run(seconds(1.0));
    cluster.cut(A, B);
    cluster.run(seconds(19.0));
    assert!(cluster.newest_map().partitions.values().all(|it| it.configuration == 0));
}

#[test]
fn a_change_of_leader_does_not_put_off_an_excuse() {
    let mut cluster = Cluster::of(5);
    cluster.kill(E);
    cluster.run(seconds(7.0));
    let leader = cluster.await_leader();
    cluster.store(leader).paused = true;
    cluster.run_until(|cluster| cluster.leader().is_some_and(|it| it != leader));
    cluster.store(leader).paused = false;
    assert!(cluster.newest_map().partitions.values().all(|it| it.excused.is_empty()));
    cluster.run(seconds(4.0));
    assert!(cluster.newest_map().partitions.values().all(|it| it.is_excused(E, Excuse::Recoveries)));
}

/// This is the price. The store that it waits for may come back with nothing.
#[test]
fn an_excused_store_makes_no_majority() {
    let mut cluster = Cluster::of(3);
    cluster.isolate(C);
    cluster.await_excused(C);
    cluster.save(A, "saved");
    cluster.kill(B);
    cluster.heal();
    let requests = [cluster.post(A, "never"), cluster.look(A, 0)];
    cluster.run(seconds(10.0));
    assert!(!requests.into_iter().any(|request| cluster.is_granted(request)));
    assert_eq!((cluster.leader(), cluster.role(C)), (None, ReplicaRole::Recovering));

    cluster.restart_on(B, Folder::default());
    cluster.await_no_excuse();
    assert_eq!(cluster.words()[0], "saved");
}

/// A commits with C in the old configuration, loses its disk, and starts in the new one.
#[test]
fn a_write_that_slips_in_before_an_excuse_is_kept_and_its_last_holder_is_elected() {
    let mut cluster = Cluster::of(3);
    cluster.isolate(C);
    cluster.run(seconds(9.0));
    cluster.store(A).late_maps = Some(Vec::new());
    cluster.run_until(|cluster| !cluster.newest_map().partitions[&HOME].excused.is_empty());
    cluster.heal();
    cluster.isolate(B);
    cluster.save(A, "on A and C only");

    cluster.heal();
    cluster.isolate(C);
    cluster.restart_on(A, Folder::default());
    cluster.run(seconds(10.0));
    assert_eq!(cluster.leader(), None);
    cluster.heal();
    cluster.await_no_excuse();
    assert_eq!(cluster.words(), ["on A and C only"]);
}

/// Were C to count before B knew of its return, A's old folder and B would go on without what A had committed with C.
#[test]
fn a_store_that_returns_counts_only_once_all_the_others_would_ask_it() {
    for maps_missed in 0..3 {
        let mut cluster = Cluster::of(3);
        cluster.kill(C);
        cluster.await_excused(C);
        let (old, first) = (cluster.copy_folder(A), cluster.newest_map().partitions[&HOME].configuration);
        cluster.restart(C);
        cluster.run_until(|cluster| {
            cluster.stores[&B].map.as_ref().unwrap().partitions[&HOME].configuration
                >= first + 2 - maps_missed
        });
        cluster.store(B).late_maps = Some(Vec::new());
        cluster.run(seconds(2.0));
        cluster.isolate(B);
        let call = cluster.post(A, "on A and C only");
        cluster.run(seconds(0.2));
        assert_eq!(cluster.is_granted(call), maps_missed == 0);

        cluster.heal();
        cluster.isolate(C);
        cluster.restart_on(A, old);
        cluster.restart(B);
        cluster.run(seconds(10.0));
        assert!(maps_missed > 0 || cluster.leader().is_none());
        cluster.heal();
        cluster.await_no_excuse();
        assert!(maps_missed > 0 || cluster.words() == ["on A and C only"]);
    }
}

/// A majority that sees its loss is beyond the promise on disks, but must not go on without a saved write.
#[test]
fn a_majority_of_empty_folders_loses_nothing_at_any_step_of_an_excuse() {
    let mut served = BTreeSet::new();
    let cases = (1..=6).flat_map(|step| [A, B, C].map(|spared| (step, spared)));
    for ((step, spared), moment) in cases.flat_map(|case| [0, 2, 4, 8].map(|moment| (case, moment))) {
        let mut cluster = Cluster::of(3);
        cluster.isolate(C);
        let mut posts = Vec::new();
        let mut post = |cluster: &mut Cluster| {
            let word = posts.len().to_string();
            posts.extend(cluster.leader().map(|leader| (cluster.post(leader, &word), word)));
            cluster.step();
        };
        while cluster.newest_map().partitions[&HOME].configuration < step {
            assert!(cluster.now < seconds(30.0));
            if cluster.newest_map().partitions[&HOME].is_excused(C, Excuse::Recoveries) {
                cluster.heal();
            }
            post(&mut cluster);
        }
        (0..moment).for_each(|_| post(&mut cluster));
        cluster.heal();
        for node in [A, B, C].into_iter().filter(|&node| node != spared) {
            cluster.restart_on(node, Folder::default());
        }
        cluster.run(seconds(8.0));
        if cluster.leader().is_some() {
            let kept = cluster.words();
            let lost = posts.iter().find(|(call, word)| cluster.is_granted(*call) && !kept.contains(word));
            assert_eq!(lost, None, "at step {step}, with {spared} spared");
            served.insert(spared);
        }
    }
    assert_eq!(served, [A, B].into(), "they go on only from a store that has all");
}

/// The next configuration may have settled on A and C, so B alone cannot tell that they have not been replaced since.
#[test]
fn two_that_restart_listen_for_a_newer_map_if_one_is_a_step_from_counting_again() {
    let mut cluster = Cluster::unborn(3, Config::default());
    cluster.map.partitions.get_mut(&HOME).unwrap().excused.insert(C, Excuse::Commits);
    cluster.start_bootstrapped();
    cluster.stores.values_mut().for_each(|store| store.late_maps = Some(Vec::new()));
    cluster.run(seconds(3.0));
    assert_ne!(cluster.role(B), ReplicaRole::Recovering);

    [A, C].into_iter().for_each(|node| cluster.restart(node));
    cluster.stores.values_mut().for_each(|store| store.late_maps = Some(Vec::new()));
    cluster.run(cluster.config.listen * 3 / 4);
    assert_eq!(cluster.role(A), ReplicaRole::Recovering);
}

/// The old run of B must not make a majority with C, which was away when B was replaced.
#[test]
fn a_store_that_returns_knows_of_the_lives_that_began_without_it() {
    let mut cluster = Cluster::of(3);
    cluster.isolate(C);
    cluster.await_excused(C);
    let frozen = std::mem::take(cluster.store(B));
    cluster.restart(B);
    cluster.run_until(|cluster| cluster.role(B) == ReplicaRole::Follower);
    cluster.heal();
    cluster.await_no_excuse();
    cluster.isolate(C);
    cluster.save(cluster.leader().unwrap(), "on A and the new B");

    *cluster.store(B) = frozen;
    cluster.heal();
    cluster.isolate(A);
    cluster.run(seconds(10.0));
    assert_eq!(cluster.leader(), None);
    cluster.heal();
    assert_eq!(cluster.words(), ["on A and the new B"]);
}

#[test]
fn a_store_that_returns_counts_again_before_it_has_caught_up() {
    let mut cluster = Cluster::with(3, cramped());
    cluster.isolate(C);
    cluster.await_excused(C);
    (0..200).for_each(|number| cluster.save(A, &number.to_string()));
    cluster.store(C).log_stalled = true;
    cluster.heal();
    cluster.await_no_excuse();
    cluster.kill(A);
    cluster.store(C).log_stalled = false;
    cluster.run(seconds(5.0));
    assert_eq!(cluster.words().len(), 200);
}

#[test]
fn an_excused_store_is_replaced_while_the_others_restart() {
    for moment in 0..20 {
        let mut cluster = Cluster::of(3);
        cluster.save(A, "kept");
        cluster.kill(C);
        cluster.await_excused(C);
        cluster.replace(C, D);
        cluster.run(seconds(0.07 * f64::from(moment)));
        cluster.restart([A, B][moment as usize % 2]);
        cluster.await_drained(C);
        cluster.await_no_excuse();
        cluster.confirm();
        assert_eq!(cluster.words(), ["kept"]);
    }
}

/// Stores stay away for long enough, and most faults come just as an excuse takes a step.
#[test]
fn nothing_saved_is_lost_and_nothing_stale_is_read() {
    let seeds = std::env::var("SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let random = &mut SmallRng::seed_from_u64(seed);
        let (election, soon) = (seconds(0.3), seconds(0.1));
        let config =
            Config { election, roll_call: soon, silent_after: election, excuse_after: election, ..cramped() };
        let cluster = Cluster::with(
            *[3, 3, 5].choose(random).unwrap(),
            Config { greeting_timeout: election, ..config },
        );
        let mut nodes = cluster.nodes();
        nodes.shuffle(random);
        let mut folders: Vec<_> =
            nodes[..nodes.len() / 2].iter().map(|&it| (it, vec![Folder::default()])).collect();
        let (mut configuration, mut faults_due) = (0, 0);
        endure(cluster, &nodes, random, |cluster, random, node| {
            if cluster.now > seconds(25.0) {
                cluster.nodes().into_iter().for_each(|node| cluster.deliver_maps(node));
            }
            let now = cluster.newest_map().partitions[&HOME].configuration;
            if std::mem::replace(&mut configuration, now) != now && random.random_ratio(1, 3) {
                faults_due = 4;
            }
            if random.random_ratio(1, if faults_due > 0 { 8 } else { 150 }) {
                faults_due = (faults_due - 1).max(0);
                meddle(cluster, random, node, &mut folders);
            }
        });
    }
}

fn meddle(cluster: &mut Cluster, random: &mut SmallRng, node: NodeId, folders: &mut [(NodeId, Vec<Folder>)]) {
    let (harmed, copies) = &mut folders[random.random_range(0..folders.len())];
    let fault = random.random_range(0..12);
    if fault < 6 {
        mend(cluster);
    }
    match fault {
        0..3 => cluster.isolate(node),
        3 => cluster.kill(node),
        4..6 => cluster.nodes().into_iter().for_each(|node| cluster.deliver_maps(node)),
        6 => cluster.restart(node),
        7 => {
            let other = *cluster.nodes().choose(random).unwrap();
            cluster.cut(node, other);
        }
        8 if cluster.store(node).replica_thread.is_some() => {
            cluster.store(node).late_maps.get_or_insert_default();
        }
        8..10 => copies.push(cluster.copy_folder(*harmed)),
        _ => cluster.restart_on(*harmed, copies.choose(random).unwrap().clone()),
    }
}
