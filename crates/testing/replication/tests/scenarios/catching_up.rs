//! A replica that is behind is fed from the log or sent a checkpoint, and is sent nothing that it has.

use crate::cluster::{Cluster, Disks, STEP, seconds};
use crate::{A, B, C, HOME};
use std::time::Duration;
use tablestack_protocol::codec;
use tablestack_replica::Config;

/// Everything is small, so that a short scenario has checkpoints, segments and reads of the disk.
pub fn cramped() -> Config {
    Config {
        tail_bytes: 500,
        append_bytes: 1_000,
        apply_bytes: 1_000,
        follower_window_bytes: 4_000,
        segment_bytes: 1_000,
        checkpoint_bytes: 4_000,
        checkpoint_idle: seconds(1.0),
        keep_log: seconds(1.0),
        ..Config::default()
    }
}

/// Writes 40 times, to 10 files of 100 bytes.
pub fn churn(cluster: &mut Cluster) {
    for round in 0..40 {
        let call = cluster.write_file(A, &format!("/file-{}", round % 10), &[round + 1; 100]);
        cluster.answer(call).unwrap();
    }
}

#[test]
fn a_follower_that_was_away_is_fed_from_the_disk_released_blob_log_and_all() {
    let mut cluster = Cluster::with(3, Config { keep_log: seconds(60.0), ..cramped() });
    cluster.kill(C);
    churn(&mut cluster);
    cluster.run(seconds(2.0));
    assert_eq!(cluster.disk(A, HOME).blob_log.len(), 1_000);
    cluster.restart(C);
    cluster.converge();
    assert_eq!(cluster.checkpoints_sent, 0);
}

#[test]
fn all_restart_from_a_checkpoint_and_the_log_after_it() {
    let mut cluster = Cluster::with(3, cramped());
    cluster.save(A, "early");
    churn(&mut cluster);
    cluster.save(A, "late");
    assert!(cluster.disk(A, HOME).checkpoint.is_some());
    cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
    assert_eq!(cluster.words(), ["early", "late"]);
    cluster.converge();
}

#[test]
fn power_cuts_in_quick_succession_do_not_leave_ever_more_log_to_run() {
    let mut cluster = Cluster::with(3, Config { checkpoint_bytes: 100_000, ..Config::default() });
    let incarnation = cluster.config.checkpoint_busy / 4;
    for _ in 0..12 {
        let (leader, end) = (cluster.await_leader(), cluster.now + incarnation);
        while cluster.now < end {
            cluster.write_file(leader, "/file", &[1; 100]);
            cluster.run(seconds(0.5));
        }
        cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
        let to_run = cluster.now - Duration::from_micros(cluster.database(A, HOME).1.stamp().time.0);
        assert!(to_run < 6 * incarnation, "the last {to_run:?} must be run again");
    }
}

#[test]
fn a_follower_that_is_still_running_its_own_log_is_sent_no_checkpoint() {
    let mut cluster = Cluster::with(3, Config { checkpoint_bytes: u64::MAX, apply_bytes: 1, ..cramped() });
    (0..200).for_each(|_| cluster.save(A, "word"));
    cluster.replica_thread(A).hasten_checkpoint(HOME);
    cluster.run(seconds(0.3));
    assert!(cluster.disk(A, HOME).entries.len() < 10 && cluster.disk(B, HOME).checkpoint.is_none());
    cluster.kill(B);
    cluster.save(A, "missed");
    cluster.restart(B);
    cluster.converge();
    assert_eq!(cluster.checkpoints_sent, 0);
}

#[test]
fn an_empty_disk_is_sent_one_checkpoint_under_load_and_can_then_lead() {
    let mut cluster = Cluster::with(3, cramped());
    cluster.save(A, "early");
    churn(&mut cluster);
    cluster.run(seconds(2.0));
    cluster.restart_from(B, Disks::new());
    (0..5).for_each(|_| churn(&mut cluster));
    assert!(cluster.database(B, HOME).0 + 5 > cluster.database(A, HOME).0);
    cluster.converge();
    assert_eq!(cluster.checkpoints_sent, 1);

    cluster.restart(B);
    cluster.converge();
    cluster.kill(A);
    assert_eq!(cluster.await_leader(), B);
    assert_eq!(cluster.words(), ["early"]);
}

#[test]
fn a_crash_at_any_moment_of_catching_up_does_no_harm() {
    for steps in 0..60 {
        let mut cluster = Cluster::with(3, cramped());
        let old = cluster.copy_disks(B);
        churn(&mut cluster);
        cluster.restart_from(B, old);
        (0..steps).for_each(|_| cluster.step());
        cluster.restart(B);
        cluster.converge();
    }
}

#[test]
fn a_follower_whose_whole_window_was_lost_is_soon_sent_it_again() {
    let mut cluster = Cluster::with(3, Config { follower_window_bytes: 3_000, ..Config::default() });
    cluster.cut(A, C);
    (0..200).for_each(|_| cluster.save(A, "word"));
    cluster.heal();
    let (goal, _) = cluster.database(A, HOME);
    assert!(cluster.run_until(|cluster| cluster.database(C, HOME).0 >= goal) < seconds(1.0));
}

/// Each file takes longer on the link than the leader waits for a full window to move.
#[test]
fn a_window_that_is_queued_on_a_slow_link_is_not_sent_again() {
    const FILE: [u8; 5_000] = [1; _];
    let (append_bytes, follower_window_bytes) = (FILE.len(), 3 * FILE.len());
    let mut cluster = Cluster::with(3, Config { append_bytes, follower_window_bytes, ..Config::default() });
    cluster.delays.insert((A, C));
    for _ in 0..10 {
        let call = cluster.write_file(A, "/file", &FILE);
        cluster.answer(call).unwrap();
    }
    let (goal, mut files_carried) = (cluster.database(A, HOME).0, 0);
    while cluster.database(C, HOME).0 < goal {
        let next = cluster.network.iter().position(|(to, it)| (it.heading.from, *to) == (A, C));
        let Some((_, message)) = next.map(|next| cluster.network.remove(next)) else {
            assert!(cluster.now < seconds(20.0), "it never caught up");
            cluster.step();
            continue;
        };
        if codec::encode(&message).len() > FILE.len() {
            files_carried += 1;
            assert!(files_carried <= 10, "a file was sent twice");
            cluster.run(seconds(0.7));
        }
        let now = cluster.now;
        cluster.replica_thread(C).receive(now, message);
    }
}

static BIG_FILE: [u8; 20_000] = [1; _];
const FILES_A_WINDOW: usize = 5;

fn with_big_files() -> Cluster {
    let (append_bytes, follower_window_bytes) = (BIG_FILE.len(), FILES_A_WINDOW * BIG_FILE.len());
    Cluster::with(3, Config { append_bytes, follower_window_bytes, ..Config::default() })
}

/// Steps until a request is answered, and returns how many big files C was sent meanwhile.
fn files_sent_until(cluster: &mut Cluster, request: u64) -> usize {
    let (mut files, end) = (0, cluster.now + seconds(1.0));
    while !cluster.answers.contains_key(&request) {
        assert!(cluster.now < end, "there is no answer");
        cluster.step();
        let to_c = cluster.network.iter().filter(|(to, _)| *to == C);
        files += to_c.filter(|(_, it)| codec::encode(it).len() > BIG_FILE.len()).count();
    }
    assert!(cluster.answers[&request].is_ok());
    files
}

/// Writes 40 big files, and then reads for a while, with only C to confirm the reads.
fn files_sent_to_a_stalled_disk(cluster: &mut Cluster) -> usize {
    let mut files = 0;
    for _ in 0..40 {
        let call = cluster.write_file(A, "/file", &BIG_FILE);
        files += files_sent_until(cluster, call);
    }
    cluster.cut(A, B);
    let end = cluster.now + seconds(0.8);
    while cluster.now < end {
        let read = cluster.look(A, 0);
        files += files_sent_until(cluster, read);
    }
    cluster.heal();
    cluster.store(C).stalled = false;
    cluster.converge();
    files
}

#[test]
fn a_follower_that_waits_for_its_disk_is_sent_one_window_however_many_heartbeats_it_answers() {
    let mut cluster = with_big_files();
    cluster.store(C).stalled = true;
    let files = files_sent_to_a_stalled_disk(&mut cluster);
    assert!((FILES_A_WINDOW..=FILES_A_WINDOW + 1).contains(&files), "{files} were sent");
}

#[test]
fn a_probe_that_waits_for_a_disk_is_not_sent_again_with_each_heartbeat() {
    let mut cluster = with_big_files();
    cluster.cuts.insert((A, C));
    let call = cluster.write_file(A, "/file", &BIG_FILE);
    cluster.answer(call).unwrap();
    cluster.heal();
    // C refuses the next append, and its disk stalls before the probe has come.
    let is_probed = |cluster: &Cluster| {
        cluster.network.iter().any(|(to, it)| *to == C && codec::encode(it).len() > BIG_FILE.len())
    };
    cluster.run_until(is_probed);
    cluster.store(C).stalled = true;
    let files = files_sent_to_a_stalled_disk(&mut cluster);
    assert!(files <= 4, "{files} were sent");
}

#[test]
fn late_refusals_do_not_send_the_leader_back_for_ever() {
    let mut cluster = Cluster::with(3, Config { append_bytes: 1_000, ..Config::default() });
    cluster.cuts.insert((A, C));
    cluster.save(A, "missed");
    cluster.heal();
    cluster.delays.insert((C, A));
    churn(&mut cluster);
    let refusals: Vec<_> =
        cluster.network.iter().filter(|(_, it)| it.heading.from == C).rev().cloned().collect();
    cluster.heal();
    // Only the first of the appends that repair it gets through.
    cluster.run(2 * STEP);
    cluster.cuts.insert((A, C));
    cluster.run(4 * STEP);
    cluster.network.extend(refusals);
    cluster.run(4 * STEP);
    cluster.heal();
    cluster.converge();
}

#[test]
fn a_follower_catches_up_though_each_transfer_outlasts_the_kept_log() {
    let mut cluster = Cluster::with(3, Config { kept_log_bytes: 2_000, ..cramped() });
    let keep_busy = |cluster: &mut Cluster| {
        for _ in 0..20 {
            let call = cluster.write_file(A, "/file", &[1; 1_000]);
            cluster.answer(call).unwrap();
            cluster.run(seconds(0.1));
        }
    };
    cluster.kill(C);
    keep_busy(&mut cluster);
    cluster.late_checkpoints = Some(Vec::new());
    cluster.restart(C);
    for _ in 0..20 {
        keep_busy(&mut cluster);
        for (from, to, checkpoint) in cluster.late_checkpoints.replace(Vec::new()).unwrap() {
            cluster.send_checkpoint(from, to, checkpoint);
        }
    }
    assert!((2..8).contains(&cluster.checkpoints_sent), "{} were sent", cluster.checkpoints_sent);
    assert!(cluster.database(C, HOME).0 + 5 > cluster.database(A, HOME).0);
}

/// C misses 80 kB. Returns how long it takes to catch up, while 20 kB a second more are written.
fn catch_up_from_the_log(catch_up_rate: u64, is_needed: bool) -> Duration {
    let (checkpoint_bytes, keep_log) = (u64::MAX, seconds(60.0));
    let mut cluster = Cluster::with(3, Config { catch_up_rate, checkpoint_bytes, keep_log, ..cramped() });
    cluster.isolate(C);
    for _ in 0..80 {
        let call = cluster.write_file(A, "/file", &[1; 1_000]);
        cluster.answer(call).unwrap();
    }
    cluster.heal();
    if is_needed {
        cluster.kill(B);
    }
    let (start, applied) = (cluster.now, |cluster: &Cluster, node| cluster.database(node, HOME).0);
    while applied(&cluster, C) + 3 < applied(&cluster, A) {
        assert!(cluster.now < start + seconds(20.0), "it never caught up");
        cluster.write_file(A, "/file", &[2; 1_000]);
        cluster.run(seconds(0.05));
    }
    assert_eq!(cluster.checkpoints_sent, 0);
    cluster.now - start
}

#[test]
fn a_follower_gains_on_a_growing_log_at_the_catch_up_rate_unless_commits_wait_for_it() {
    assert!(catch_up_from_the_log(1 << 20, false) < seconds(2.0));
    // One window, of 4 kB, may go at once.
    assert!((seconds(7.5)..seconds(9.0)).contains(&catch_up_from_the_log(10_000, false)));
    assert!(catch_up_from_the_log(10_000, true) < seconds(2.0));
}

#[test]
fn a_follower_catches_up_even_at_a_rate_of_nothing() {
    let (checkpoint_bytes, keep_log) = (u64::MAX, seconds(60.0));
    let mut cluster = Cluster::with(3, Config { catch_up_rate: 0, checkpoint_bytes, keep_log, ..cramped() });
    cluster.isolate(C);
    for _ in 0..12 {
        let call = cluster.write_file(A, "/file", &[1; 1_000]);
        cluster.answer(call).unwrap();
    }
    cluster.heal();
    let missed = cluster.database(A, HOME).0;
    cluster.run(seconds(4.0));
    let early = cluster.database(C, HOME).0;
    cluster.run(seconds(12.0));
    assert!(early < missed && cluster.database(C, HOME).0 + 3 >= cluster.database(A, HOME).0);
    assert_eq!(cluster.checkpoints_sent, 0);
}

#[test]
fn a_transferee_has_kept_the_log_for_a_follower_that_lives_and_lags() {
    let mut cluster = Cluster::with(3, cramped());
    cluster.save(A, "early");
    cluster.store(C).stalled = true;
    churn(&mut cluster);
    cluster.run(seconds(4.0));
    cluster.replica_thread(A).leave();
    cluster.run_until(|cluster| cluster.leader() == Some(B));
    cluster.store(C).stalled = false;
    cluster.converge();
    assert_eq!(cluster.checkpoints_sent, 0);
}
