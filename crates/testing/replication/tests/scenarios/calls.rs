//! What a leader does with calls, reads, ticks and snapshots, when nothing much goes wrong.

use crate::client::{CLIENT, weighed, words};
use crate::cluster::{Cluster, seconds};
use crate::{A, B, C, HOME};
use bytes::Bytes;
use tablestack_kernel::OS;
use tablestack_protocol::cluster::{HoldUnsureSaves, OpenEpoch, Resource};
use tablestack_protocol::frames::{Ask, Request, Wait};
use tablestack_protocol::mail::{Body, Receive, RemoveMailbox, SendMail};
use tablestack_protocol::procedure::{CallId, Invocation};
use tablestack_protocol::streams::{Deliver, Trim};
use tablestack_protocol::{Epoch, NodeId, PartitionId, Refusal, codec};
use tablestack_replica::{Config, Shortage};

#[test]
fn nothing_is_answered_until_a_majority_has_it_on_disk() {
    let mut cluster = Cluster::of(3);
    cluster.store(B).stalled = true;
    cluster.store(C).stalled = true;
    let call = cluster.post(A, "word");
    cluster.run(seconds(3.0));
    assert!(!cluster.answers.contains_key(&call));
    cluster.store(C).stalled = false;
    cluster.answer(call).unwrap();
}

#[test]
fn lost_acknowledgements_cost_only_time() {
    let mut cluster = Cluster::of(3);
    cluster.cuts.extend([(B, A), (C, A)]);
    let call = cluster.post(A, "word");
    cluster.run(seconds(0.3));
    cluster.heal();
    cluster.answer(call).unwrap();
    assert_eq!(cluster.words(), ["word"]);
}

#[test]
fn a_reassured_save_passes_a_hold_and_is_one_call_with_its_unsure_tries() {
    let mut cluster = Cluster::of(3);
    cluster.save(A, "first");
    let [early, late] = [1, 2].map(|nonce| CallId { at: cluster.stamp.time, nonce }.unsure());
    let send = |cluster: &mut Cluster, id, word: &'static str| {
        let mail = SendMail {
            sender: "teller".into(),
            mailbox: "words".into(),
            bodies: vec![Body::Inline(word.into())],
        };
        let (invocation, proof, blob) = (Invocation::new(Some(id), &mail), Bytes::new(), Bytes::new());
        let call = cluster.ask(A, Ask::Call { partition: HOME, can_wait: Wait::No, proof, invocation, blob });
        cluster.answer(call).map(drop)
    };
    assert_eq!(send(&mut cluster, early, "early"), Ok(()));
    let hold = cluster.call(A, HOME, HoldUnsureSaves, &[]);
    cluster.answer(hold).unwrap();
    assert_eq!(send(&mut cluster, late, "late"), Err(Refusal::Busy));
    assert_eq!(send(&mut cluster, early.reassured(), "early"), Ok(()));
    assert_eq!(send(&mut cluster, late.reassured(), "late"), Ok(()));
    cluster.run(seconds(2.0));
    assert_eq!(send(&mut cluster, late, "late"), Ok(()));
    assert_eq!(cluster.words(), ["first", "early", "late"]);
}

#[test]
fn calls_that_arrive_together_share_an_entry() {
    let mut cluster = Cluster::of(3);
    let (before, _) = cluster.database(A, HOME);
    let calls: Vec<_> = (0..1000).map(|_| cluster.post(A, "word")).collect();
    calls.into_iter().for_each(|call| drop(cluster.answer(call).unwrap()));
    assert!(cluster.database(A, HOME).0 <= before + 2);
}

#[test]
fn a_busy_or_full_store_pushes_back_on_growth_alone() {
    let mut cluster = Cluster::with(3, Config { queue_bytes: 1000, ..Config::default() });
    let remove =
        |cluster: &mut Cluster| cluster.call(A, HOME, RemoveMailbox { mailbox: "other".into() }, &[]);
    let growth: Vec<_> = (0..100).map(|_| cluster.post(A, "word")).collect();
    let vital = remove(&mut cluster);
    assert_eq!(cluster.answer(growth[99]), Err(Refusal::Busy));
    cluster.answer(vital).unwrap();

    cluster.replica_thread(A).set_shortage(Some(short_of_disk(A)));
    let (growth, vital) = (cluster.post(A, "word"), remove(&mut cluster));
    assert_eq!(cluster.answer(growth), Err(short_of_disk(A).into()));
    cluster.answer(vital).unwrap();
}

#[test]
fn a_partition_has_only_as_much_room_as_its_poorest_replica() {
    let mut cluster = Cluster::of(3);
    for (shortage, answer) in [(Some(short_of_disk(C)), Err(short_of_disk(C).into())), (None, Ok(()))] {
        cluster.replica_thread(C).set_shortage(shortage);
        cluster.run(seconds(0.5));
        let growth = cluster.post(A, "word");
        assert_eq!(cluster.answer(growth).map(drop), answer);
    }
}

pub fn short_of_disk(node: NodeId) -> Shortage {
    Shortage { severe: false, of: Resource::Disk, node }
}

#[test]
fn a_client_cannot_work_the_streams() {
    let mut cluster = Cluster::of(1);
    let deliver = Deliver { from: PartitionId(2), after: 0, first: 0, batches: Vec::new() };
    let call = cluster.call(A, HOME, deliver, &[]);
    assert!(matches!(cluster.answer(call), Err(Refusal::Malformed(_))));
    let call = cluster.call(A, HOME, Trim { delivered: Vec::new() }, &[]);
    assert!(matches!(cluster.answer(call), Err(Refusal::Malformed(_))));
}

#[test]
fn a_read_waits_as_long_as_it_asked_to() {
    let mut cluster = Cluster::of(3);
    let (brief, patient) = (cluster.look(A, 200), cluster.look(A, 5_000));
    assert_eq!(cluster.answer(brief), Err(Refusal::NotYet));
    cluster.run(seconds(1.0));
    cluster.save(A, "at last");
    assert_eq!(words(cluster.answers[&patient].as_ref().unwrap()), ["at last"]);
}

#[test]
fn ticks_keep_real_time_and_a_pause_is_not_made_up() {
    let mut cluster = Cluster::of(1);
    let before = cluster.database(A, HOME).1.ticks();
    cluster.run(seconds(2.0));
    assert_eq!(cluster.database(A, HOME).1.ticks(), before + 20);
    cluster.store(A).paused = true;
    cluster.run(seconds(10.0));
    cluster.store(A).paused = false;
    cluster.run(seconds(1.0));
    assert_eq!(cluster.database(A, HOME).1.ticks(), before + 30);
}

#[test]
fn ticks_share_entries_at_rest_and_a_call_finds_them_all_counted() {
    let mut cluster = Cluster::of(1);
    cluster.save(A, "before");
    let (entries, ticks) = (cluster.database(A, HOME).0, cluster.database(A, HOME).1.ticks());
    cluster.run(seconds(2.8));
    assert_eq!(cluster.database(A, HOME).0, entries + 14);
    cluster.store(A).paused = true;
    cluster.run(seconds(10.0));
    cluster.store(A).paused = false;
    cluster.save(A, "after");
    // On waking, one tick has passed.
    assert_eq!(cluster.database(A, HOME).1.ticks(), ticks + 29);
}

#[test]
fn a_snapshot_holds_what_came_before_its_epoch_until_it_is_released_or_expires() {
    let mut cluster = Cluster::of(3);
    let snapshot = |cluster: &mut Cluster, node, partition, epoch| {
        let now = cluster.now;
        cluster.replica_thread(node).want_snapshot(now, partition, epoch, 0);
        cluster.run_until(|cluster| cluster.snapshots.contains_key(&0));
        cluster.snapshots.remove(&0).unwrap()
    };
    cluster.save(A, "before");
    let open = cluster.call(C, PartitionId::MAP, OpenEpoch, &[]);
    let epoch: Epoch = codec::decode(&cluster.answer(open).unwrap()).unwrap();
    cluster.save(A, "after");

    let read = Receive { mailbox: "words".into(), limit: 9, wait: false };
    let read = OS.prepare(&Invocation::new(None, &read)).unwrap();
    let frozen = snapshot(&mut cluster, A, HOME, epoch).unwrap();
    assert_eq!(words(&frozen.read(&read).unwrap()), ["before"]);
    assert!(snapshot(&mut cluster, C, PartitionId::MAP, epoch).is_ok());
    assert!(matches!(snapshot(&mut cluster, B, HOME, epoch), Err(Refusal::NotLeader { leader: Some(A) })));

    cluster.replica_thread(C).release_snapshots(epoch);
    cluster.run(seconds(0.1));
    assert!(matches!(snapshot(&mut cluster, C, PartitionId::MAP, epoch), Err(Refusal::NoSnapshot)));
    assert!(snapshot(&mut cluster, A, HOME, epoch).is_ok());

    cluster.run(seconds(4.0));
    assert!(matches!(snapshot(&mut cluster, A, HOME, epoch), Err(Refusal::NoSnapshot)));
}

#[test]
fn a_frame_that_was_refused_is_not_acted_on_when_it_comes_again() {
    let mut cluster = Cluster::of(3);
    let call = SendMail {
        sender: "teller".into(),
        mailbox: "words".into(),
        bodies: vec![Body::Inline("word".into())],
    };
    let id = Some(CallId { at: cluster.stamp.time, nonce: 0 });
    let invocation = Invocation::new(id, &call);
    let ask = Ask::Call {
        partition: HOME,
        can_wait: Wait::No,
        proof: Bytes::new(),
        invocation,
        blob: Bytes::new(),
    };
    cluster.replica_thread(A).set_shortage(Some(short_of_disk(A)));
    let id = cluster.ask(A, ask.clone());
    assert!(matches!(cluster.answer(id), Err(Refusal::Full(_))));

    cluster.replica_thread(A).set_shortage(None);
    let (now, stamp) = (cluster.now, cluster.stamp);
    cluster.replica_thread(A).request(now, CLIENT, weighed(Request { id, stamp, ask }));
    cluster.run(seconds(1.0));
    assert!(cluster.words().is_empty());
}
