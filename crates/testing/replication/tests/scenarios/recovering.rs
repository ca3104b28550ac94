//! A replica that has started counts for nothing until it has all that it may once have promised.

use crate::cluster::{Cluster, Disks, seconds};
use crate::{A, B, C, D, E, HOME};
use tablestack_protocol::Refusal;
use tablestack_protocol::cluster::ReplicaRole::{Candidate, Follower, Recovering};
use tablestack_replica::Config;

#[test]
fn a_cluster_resumes_by_itself_after_a_power_cut() {
    for stores in [1, 3, 5] {
        let mut cluster = Cluster::of(stores);
        cluster.save(A, "saved");
        cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
        assert!(cluster.run_until(|cluster| cluster.leader().is_some()) < seconds(1.0));
        assert_eq!(cluster.words(), ["saved"]);
        cluster.converge();
    }
}

#[test]
fn empty_disks_never_form_a_cluster() {
    for stores in [1, 3] {
        let mut cluster = Cluster::unborn(stores, Config::default());
        cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
        cluster.run(seconds(10.0));
        assert!(cluster.statuses(HOME).values().all(|status| status.role == Recovering));
    }
}

#[test]
fn two_that_lack_a_write_do_not_carry_on_without_it() {
    for keeps_old_copy in [true, false] {
        let mut cluster = Cluster::of(3);
        let old = if keeps_old_copy { cluster.copy_disks(B) } else { Disks::new() };
        cluster.cut(A, C);
        cluster.save(A, "on A and B only");
        cluster.isolate(A);
        cluster.restart_from(B, old);
        cluster.run(seconds(10.0));
        assert_eq!((cluster.leader(), cluster.role(B)), (None, Recovering));

        cluster.heal();
        assert_eq!(cluster.words(), ["on A and B only"]);
        cluster.converge();
    }
}

#[test]
fn having_heard_of_a_better_log_it_votes_for_no_worse() {
    let mut cluster = Cluster::of(3);
    let old = cluster.copy_disks(B);
    cluster.cut(A, C);
    cluster.save(A, "on A and B only");
    // A answers B's recovery request, and is gone before B has caught up.
    cluster.restart_from(B, old);
    cluster.restart(A);
    cluster.run(seconds(0.5));
    cluster.isolate(A);
    cluster.run(seconds(10.0));
    assert_eq!((cluster.leader(), cluster.role(B)), (None, Recovering));

    cluster.heal();
    assert_eq!(cluster.words(), ["on A and B only"]);
}

#[test]
fn a_better_log_that_is_then_lost_is_not_awaited_for_ever() {
    let mut cluster = Cluster::of(3);
    cluster.save(A, "saved");
    cluster.run(seconds(0.1));
    cluster.isolate(A);
    cluster.post(A, "never committed");
    cluster.run(seconds(0.2));
    cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
    // Its disk hangs, so it answers the recovery requests but can win no election.
    cluster.store(A).stalled = true;
    cluster.heal();
    cluster.run(seconds(0.5));
    cluster.restart_from(A, Disks::new());
    assert_eq!(cluster.words(), ["saved"]);
}

#[test]
fn a_recovering_replica_counts_toward_no_commit_and_no_read() {
    let mut cluster = Cluster::of(3);
    cluster.kill(C);
    cluster.restart(B);
    let (call, read) = (cluster.post(A, "word"), cluster.look(A, 0));
    assert!(matches!(cluster.answer(call), Err(Refusal::LeaderChanged { .. })));
    assert!(matches!(cluster.answer(read), Err(Refusal::NotLeader { .. })));
    assert_eq!(cluster.role(B), Recovering);

    cluster.restart(C);
    cluster.converge();
}

#[test]
fn an_entry_that_the_others_commit_clears_it_while_one_is_down() {
    let mut cluster = Cluster::of(5);
    cluster.save(A, "before");
    cluster.kill(E);
    cluster.restart_from(B, Disks::new());
    cluster.run_until(|cluster| cluster.role(B) == Follower);
    cluster.kill(D);
    cluster.save(A, "needs B");
    assert_eq!(cluster.words(), ["before", "needs B"]);
}

#[test]
fn an_old_disk_does_not_apply_a_tail_that_was_overwritten() {
    // Whether the first thing that it hears is a heartbeat depends on the moment.
    for steps in 0..20 {
        let mut cluster = Cluster::with(3, Config { hand_back: seconds(60.0), ..Config::default() });
        cluster.isolate(A);
        let stale = cluster.post(A, "stale");
        cluster.answer(stale).unwrap_err();
        let with_stale_tail = cluster.copy_disks(A);
        cluster.run_until(|cluster| cluster.leader() == Some(B));
        cluster.heal();
        cluster.save(B, "true");
        cluster.converge();
        (0..steps).for_each(|_| cluster.step());

        // B remembers that A has its entries, and says in each heartbeat that they are committed.
        cluster.restart_from(A, with_stale_tail);
        cluster.converge();
        assert_eq!(cluster.words(), ["true"]);
    }
}

#[test]
fn a_forgotten_vote_is_not_given_to_another() {
    let mut cluster = Cluster::unborn(3, Config::default());
    cluster.start_bootstrapped();
    cluster.run_until(|cluster| [A, B, C].iter().all(|&node| cluster.role(node) != Recovering));
    cluster.network.clear();
    cluster.cut(A, C);
    cluster.delays.extend([(A, B), (C, B)]);
    cluster.run(seconds(0.3));
    cluster.store(B).paused = true;
    cluster.run(seconds(0.6));
    let old = cluster.copy_disks(B);

    // Both win B's pre-vote, and stand in the same term.
    cluster.delays.clear();
    cluster.store(B).paused = false;
    let term = |cluster: &Cluster, node| cluster.statuses(HOME)[&node].term;
    cluster.run_until(|cluster| term(cluster, A) == 2 && term(cluster, C) == 2);
    cluster.delays.extend([(C, B), (B, A)]);
    cluster.run(seconds(0.05));
    let vote_for_a_and_request_of_c = std::mem::take(&mut cluster.network);

    cluster.delays.clear();
    cluster.restart_from(B, old);
    cluster.run_until(|cluster| cluster.role(B) == Follower);
    cluster.network.extend(vote_for_a_and_request_of_c);
    cluster.run(seconds(0.03));
    // A has heard of B's new life, and so does not count the vote of the old one either.
    assert_eq!((cluster.role(A), cluster.role(C)), (Candidate, Candidate));
    assert_eq!((term(&cluster, A), term(&cluster, B), term(&cluster, C)), (2, 2, 2));
    cluster.heal();
    cluster.converge();
}

#[test]
fn an_entry_cannot_slip_between_two_recovery_responses() {
    let mut cluster = Cluster::of(5);
    let (old_a, old_b) = (cluster.copy_disks(A), cluster.copy_disks(B));
    cluster.cuts.extend([(A, D), (A, E)]);
    cluster.delays.insert((A, C));
    let call = cluster.post(A, "saved");
    cluster.run(seconds(0.05));

    // B has acknowledged it, and forgets. C tells B of a log without it, and only then gets it.
    cluster.cut(A, B);
    cluster.restart_from(B, old_b);
    cluster.run(seconds(0.1));
    cluster.delays.clear();
    cluster.answer(call).unwrap();

    // A forgets too, and gives the last answer. Only C has the entry now, and it is cut off.
    cluster.restart_from(A, old_a);
    cluster.heal();
    cluster.isolate(C);
    cluster.run(seconds(10.0));
    assert_eq!(cluster.leader(), None);
    cluster.heal();
    assert_eq!(cluster.words(), ["saved"]);
}
