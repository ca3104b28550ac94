//! Invariants that span partitions hold in every snapshot of a busy, failing cluster; and they do not
//! when partitions are read one by one, so these checks can see a torn snapshot.

use super::{Error, Session};
use crate::harness::{Cluster, STORES, eventually, is_running, report_untested};
use futures::future::try_join_all;
use serde_json::json;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::Duration;
use tablestack::operator::CAPACITY;
use tablestack_client::Client;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::{PartitionId, Path};

/// Of each invariant.
const QUERIES: usize = 1000;
const PARTITIONS: u16 = 4;
const TEAR: &str = "set tablestack.snapshot = 'torn'";
/// This many letters go round a ring of as many mailboxes, and as many directories are moved about.
const RING: usize = 6;

/// Each query with its only right answer.
const INVARIANTS: [(&str, &str); 4] = [
    (CAPACITY, "0"),
    ("select count(*), count(distinct bytes) from messages where receiver like 'ring%'", "6|6"),
    ("select count(*), count(distinct inode) from files where path like '/ring/%'", "6|6"),
    (
        "select (select count(*) from files where path like '/pairs/%') - 2 * done, \
         (select count(*) from messages where job = 'pairs') - done \
         from (select count(*) as done from tasks where job = 'pairs' and state = 'done')",
        "0|0",
    ),
];

#[test]
fn invariants_hold_in_a_thousand_snapshots_of_a_night_with_failovers() {
    under_load(|cluster| {
        let answered = &AtomicUsize::new(0);
        thread::scope(|scope| {
            let askers =
                INVARIANTS.map(|invariant| scope.spawn(move || ask_repeatedly(cluster, invariant, answered)));
            let await_eighths = |eighths: usize| {
                while answered.load(Relaxed) < eighths * INVARIANTS.len() * QUERIES / 8
                    && !askers.iter().all(|asker| asker.is_finished())
                {
                    thread::sleep(Duration::from_millis(10));
                }
            };
            for (round, store) in STORES.into_iter().enumerate() {
                await_eighths(2 * round + 1);
                cluster.kill(&[store]);
                await_eighths(2 * round + 2);
                cluster.heal();
            }
            await_eighths(7);
            cluster.pause("store-2");
            eventually("others lead in its place", || {
                cluster.status()["partitions"].as_array().is_some_and(|all| {
                    all.iter().all(|partition| {
                        partition["leader"].as_str().is_some_and(|leader| leader != "store-2")
                    })
                })
            });
            cluster.resume("store-2");
        });
        let_workers_roam(cluster);
        ask_repeatedly(cluster, INVARIANTS[0], answered);
    });
}

#[test]
fn invariants_hold_while_stores_are_added_and_every_replica_moves() {
    const MAP: &str = "select node, condition from nodes where role = 'store'; \
        select partition_id, voters, moving_from, moving_to from partitions; \
        select partition_id, node, voter from replicas";
    /// Three tables show one map: all replicas are on known stores, and a partition has its voters.
    const AGREEING: (&str, &str) = (
        "select count(*) from partitions p \
         left join (select partition_id, count(*) as voters from replicas r join nodes n on n.node = r.node \
                    where voter and n.role = 'store' group by 1) r on r.partition_id = p.partition_id \
         where not p.stale and p.voters <> coalesce(r.voters, 0)",
        "0",
    );
    under_load(|cluster| {
        let (mut frozen, mut before) = (cluster.session(), String::new());
        eventually("a transaction has begun", || {
            frozen.try_query(&format!("rollback; begin; {MAP}")).map(|rows| before = rows).is_ok()
        });
        cluster.up_with(&["--add-stores=3"]).ok();
        assert_eq!(frozen.query(MAP), before);
        drop(frozen);

        let moved = &AtomicBool::new(false);
        thread::scope(|scope| {
            let _moved = StopOnDrop(moved);
            for invariant in INVARIANTS.into_iter().chain([AGREEING]) {
                let mut session = cluster.session();
                scope.spawn(move || {
                    while !moved.load(Relaxed) {
                        ask(cluster, &mut session, invariant);
                    }
                });
            }
            cluster.run(&["node", "drain", "store-1", "store-2", "store-3"]).ok();
            cluster.run(&["node", "remove", "store-1", "store-2", "store-3"]).ok();
            eventually("they have exited", || {
                !STORES.iter().any(|it| is_running(cluster.node(it).pid.unwrap()))
            });
        });
        let mut session = cluster.session();
        INVARIANTS.into_iter().for_each(|invariant| ask(cluster, &mut session, invariant));
        session.await_rows("select distinct node from replicas order by 1", "store-4\nstore-5\nstore-6");
    });
}

/// Running tasks are found through their leases, and the rest of a worker's through its chain.
#[test]
fn lookups_by_worker_and_state_agree_with_scans_of_a_busy_cluster() {
    under_load(|cluster| {
        let mut session = cluster.session();
        for round in 0..5 {
            // Stores that are short of CPU hand over their leaderships, which may cost a transaction its snapshot.
            eventually("one snapshot has a task that runs, and one that waits", || {
                compare_lookups_with_scans(&mut session, round).unwrap_or_else(|error| {
                    assert!(error.invites_repeat(), "{error}, in round {round}");
                    false
                })
            });
        }
    });
}

/// Returns whether there was something to compare.
fn compare_lookups_with_scans(session: &mut Session, round: usize) -> Result<bool, Error> {
    let worker = session.try_query("rollback; begin; select max(worker) from leases")?;
    let waiting = "select count(*) from (select state from tasks limit 10000000) where state = 'waiting'";
    if worker.is_empty() || session.try_query(waiting)? == "0" {
        return Ok(false);
    }
    let (running, own) = ("state = 'running'".to_owned(), format!("worker = '{worker}'"));
    for condition in [format!("{own} and {running}"), running, own, "state = 'waiting'".into()] {
        // A limit keeps the condition away from the scan.
        let [lookup, scan] = ["tasks", "(select job, id, state, worker from tasks limit 10000000)"]
            .map(|from| format!("select job, id from {from} where {condition} order by 1, 2"));
        let (lookup, scan) = (session.try_query(&lookup)?, session.try_query(&scan)?);
        assert_eq!(lookup, scan, "{condition}, in round {round}");
        assert!(!scan.is_empty(), "{condition} found nothing, in round {round}");
    }
    Ok(true)
}

#[test]
fn every_invariant_fails_when_partitions_are_read_one_by_one() {
    if !cfg!(debug_assertions) {
        Cluster::start(&["--workers=0"]).session().fails(TEAR, "42000");
        return report_untested("debug assertions");
    }
    under_load(|cluster| {
        let mut session = cluster.session();
        session.query(TEAR);
        // The last can be torn only while `pairs` runs.
        for (query, right) in INVARIANTS.into_iter().rev().filter(|&(query, _)| query != CAPACITY) {
            eventually(&format!("{query} is wrong"), || {
                session.try_query(query).is_ok_and(|rows| rows != right)
            });
        }
    });
    capacity_is_torn_by_a_worker_that_moves_between_two_reads();
}

/// The same reads of one snapshot stay right.
fn capacity_is_torn_by_a_worker_that_moves_between_two_reads() {
    let cluster = Cluster::start(&["--workers=1", "--slots=1", "--worker-processes=1"]);
    let (mut outside, mut jobs) = (cluster.session(), 0);
    let mut occupy_anew = || {
        if jobs > 0 {
            cluster.run(&["job", "cancel", &format!("job{jobs}")]).ok();
        }
        jobs += 1;
        let task = json!({"id": jobs.to_string(), "sim": {"sleep_ms": 3_600_000}});
        cluster.with_job("submit", &format!("job{jobs}"), [task]).ok();
        let (place, mut partition) =
            (format!("select partition_id from leases where job = 'job{jobs}'"), String::new());
        eventually("its task runs", || {
            partition = outside.try_query(&place).unwrap_or_default();
            !partition.is_empty()
        });
        partition
    };
    // A change of leader may cost a transaction its snapshot. Any answer that it gets counts.
    let mut read_around_a_move = |[torn, whole]: &mut [Session; 2]| {
        let first = occupy_anew();
        let begin = format!("begin; select count(*) from leases where partition_id = {first}");
        assert_eq!([torn.try_query(&begin)?, whole.try_query(&begin)?], ["1", "1"]);
        eventually("the worker has moved", || occupy_anew() != first);
        assert_eq!([torn.try_query(CAPACITY)?, whole.try_query(CAPACITY)?], ["1", "0"]);
        Ok::<_, Error>(())
    };
    eventually("both transactions are answered", || {
        let mut sessions = [cluster.session(), cluster.session()];
        sessions[0].query(TEAR);
        read_around_a_move(&mut sessions).inspect_err(|error| eprintln!("{error}")).is_ok()
    });
}

/// Capacity can be torn only by workers that move, and they seldom do while `pairs` gives every
/// partition a backlog. On a slow machine it has ended by now, without its first seven tasks, whose second
/// file has the name of a directory.
fn let_workers_roam(cluster: &Cluster) {
    let cancelled = cluster.run(&["job", "cancel", "pairs"]);
    if cancelled.code != Some(0) {
        cancelled.fails(1, "the job is failed");
        let undone = "select id from tasks where job = 'pairs' and state <> 'done' order by id";
        cluster.session().await_rows(undone, "0\n1\n2\n3\n4\n5\n6\nsink");
    }
}

fn ask_repeatedly(cluster: &Cluster, invariant: (&str, &str), answered: &AtomicUsize) {
    let mut session = cluster.session();
    for _ in 0..QUERIES {
        ask(cluster, &mut session, invariant);
        answered.fetch_add(1, Relaxed);
    }
}

/// A failure may cost a query its answer, which then does not count. It may never change one.
fn ask(cluster: &Cluster, session: &mut Session, (query, right): (&str, &str)) {
    eventually("a query is answered", || match session.try_query(query) {
        Ok(rows) => {
            assert_eq!(rows, right, "{query}");
            true
        }
        Err(error) => {
            assert!(error.is_unavailable(), "{query}: {error}");
            *session = cluster.session();
            false
        }
    });
}

struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// There are few slots, so that workers are always full and often move.
fn under_load(test: impl FnOnce(&Cluster)) {
    let cluster = Cluster::start(&["--workers=6", "--slots=8", "--worker-processes=2"]);
    cluster.with_client(async |client| prepare_rings(&client).await);
    submit_pairs(&cluster);
    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        scope.spawn(|| (1..).take_while(|_| !stop.load(Relaxed)).for_each(|seed| run_night(&cluster, seed)));
        scope.spawn(|| {
            cluster.with_client(async |client| {
                try_join_all((0..RING).map(|n| pass_letters(&client, n, &stop))).await
            })
        });
        scope.spawn(|| {
            cluster.with_client(async |client| {
                try_join_all((0..RING).map(|n| move_about(&client, n, &stop))).await
            })
        });
        test(&cluster);
    });
}

fn run_night(cluster: &Cluster, seed: u64) {
    let (name, file) = (format!("night{seed}"), cluster.path("night.jsonl"));
    let job = cluster.run(&["generate", "night", "--tasks=1000", &format!("--seed={seed}")]).ok();
    std::fs::write(&file, job.stdout).unwrap();
    cluster.run(&["run", &file, "--name", &name]).ok();
}

/// Each task writes two files and sends one message, to a task that never starts.
fn submit_pairs(cluster: &Cluster) {
    const TASKS: usize = 8000;
    let task = |n: usize| {
        let writes = [format!("/pairs/{}/{n}", n % 7), format!("/pairs/{n}")]
            .map(|path| json!({"path": path, "bytes": 1}));
        json!({"id": n.to_string(), "sim": {"sleep_ms": 300, "writes": writes, "sends": [{"to": "sink", "bytes": 1}]}})
    };
    let sink = json!({"id": "sink", "messages": TASKS, "slots": 1000, "sim": {}});
    cluster.with_job("submit", "pairs", [sink].into_iter().chain((0..TASKS).map(task))).ok();
}

fn path(text: String) -> Path {
    text.parse().unwrap()
}

fn partition(step: usize) -> PartitionId {
    PartitionId(1 + step as u16 % PARTITIONS)
}

/// The places that directories move between are made by different partitions.
async fn prepare_rings(client: &Client) -> anyhow::Result<()> {
    for n in 0..RING {
        client.mailbox(&format!("ring{n}")).send("test", vec![0; n + 1]).await?;
        let ops = vec![FileOp::MakeDirectory { path: path(format!("/ring/{n}")), existing_ok: false }];
        client.call(partition(n), Transact { ops }).await?;
        let content = tablestack_protocol::content::NewContent::Empty;
        let ops =
            vec![FileOp::Write { path: path(format!("/ring/{n}/moving{n}/file")), content, replace: false }];
        client.call(partition(n), Transact { ops }).await?;
    }
    Ok(())
}

async fn pass_letters(client: &Client, n: usize, stop: &AtomicBool) -> anyhow::Result<()> {
    let (mailbox, next) = (client.mailbox(&format!("ring{n}")), format!("ring{}", (n + 1) % RING));
    while !stop.load(Relaxed) {
        let delivery = mailbox.peek(1).await?;
        match delivery.letters.first() {
            Some(letter) => _ = mailbox.commit(delivery.step().send(&next, letter.body.clone())).await?,
            None => tokio::time::sleep(Duration::from_millis(2)).await,
        }
    }
    Ok(())
}

async fn move_about(client: &Client, n: usize, stop: &AtomicBool) -> anyhow::Result<()> {
    let place = |step: usize| path(format!("/ring/{}/moving{n}", step % RING));
    for step in (n..).take_while(|_| !stop.load(Relaxed)) {
        let ops = vec![FileOp::Rename { from: place(step), to: place(step + 1), replace: false }];
        client.call(partition(step + step / RING), Transact { ops }).await?;
    }
    Ok(())
}
