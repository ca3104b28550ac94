//! A snapshot has all that was acknowledged before it and nothing later, and says truly what its tasks wait for.

use super::Session;
use crate::driving::FOR_EVER;
use crate::harness::{Cluster, DEADLINE, Outcome, eventually, report_untested};
use serde_json::json;
use std::process::Command;
use std::slice::from_ref;
use std::time::SystemTime;
use tablestack_protocol::growing::{Additions, BeginJob, Grow, NamedTask, home};
use tablestack_protocol::{Name, PartitionId};
use tablestack_sql::client::Client;

fn task(id: &Name, after: &[Name]) -> NamedTask {
    let (id, after, reads, work) = (id.clone(), after.to_vec(), Default::default(), Default::default());
    NamedTask {
        id,
        slots: 1,
        priority: 0,
        retries: 0,
        after,
        reads,
        work,
        needs: Default::default(),
        terms: Default::default(),
    }
}

/// While `store-2` is down, a job grows and a transaction takes its snapshot. All that is sent to that store's partitions
/// is then in transit in the snapshot. Returns the transaction, and the id of such a task.
fn grow_beside_a_dead_store(cluster: &Cluster, name: &str) -> (Session, Name) {
    let (job, map) = cluster.with_client(async |client| {
        Ok((
            client
                .call(
                    PartitionId::MAP,
                    BeginJob { name: name.into(), key: Default::default(), user: None, reuses: false },
                )
                .await?,
            client.map(),
        ))
    });
    let is_on = |store: &str, id| *map.stores[&map.partitions[&id].replicas[0]].name == *store;
    let id_on = |store, stem: &str| {
        let mut ids = (0..).map(|number| Name::from(format!("{stem}{number}")));
        ids.find(|id| is_on(store, home(&job.partitions, id))).unwrap()
    };
    let [old, far, long] = ["old", "far", "long"].map(|stem| id_on("store-2", stem));
    let near = id_on("store-1", "near");
    let grow = |at: &Name, tasks| {
        let grow = Grow { job: job.id, additions: Additions { constants: Vec::new(), tasks } };
        cluster.with_client(async |client| Ok(client.call(home(&job.partitions, at), grow).await?))
    };
    grow(&old, vec![task(&old, &[])]);
    cluster.kill(&["store-2"]);
    // Its list of reads makes it travel in fragments.
    let reads = (0..10_000).map(|number| format!("/input/{number}")).collect::<Vec<_>>();
    let long = NamedTask { reads: reads.iter().map(String::as_str).collect(), ..task(&long, &[]) };
    let twice = task(&far, from_ref(&old));
    grow(&near, vec![task(&old, &[]), twice.clone(), twice, task(&near, from_ref(&far)), long]);

    let mut session = cluster.session();
    session.query("begin; select job from jobs");
    cluster.heal();
    (session, far)
}

#[test]
fn tasks_that_are_on_their_way_are_in_the_snapshot() {
    let cluster = Cluster::start(&["--stores=2", "--replicas=1", "--workers=0"]);
    assert_eq!(cluster.leader(0), "store-1");
    let mut names = (0..).map(|number| format!("job{number}"));
    // A snapshot waits only so long for a store to start, and is then an error.
    eventually("a snapshot is answered", || {
        let name = names.next().unwrap();
        let (mut session, far) = grow_beside_a_dead_store(&cluster, &name);
        let stem = |column| format!("rtrim({column}, '0123456789')");
        let (id, task, needs, of_job) =
            (stem("id"), stem("task"), stem("needs"), format!("where job = '{name}'"));
        let queries = [
            (format!("select tasks from jobs {of_job}"), "4"),
            (
                format!("select {id}, state, waits_for from tasks {of_job} order by 1"),
                "far|waiting|its partition\nlong|waiting|its partition\nnear|waiting|tasks\nold|ready|slots",
            ),
            (format!("select missing_tasks from tasks {of_job} and id = '{far}'"), "1"),
            (
                format!("select {task}, {needs}, needs_state from dependencies {of_job} order by 1"),
                "far|old|ready\nnear|far|waiting",
            ),
            (format!("select {needs} from dependencies {of_job} and task = '{far}'"), "old"),
        ];
        queries
            .iter()
            .all(|(query, right)| session.try_query(query).map(|rows| assert_eq!(rows, *right)).is_ok())
    });
}

#[test]
fn a_cursor_has_the_snapshot_of_its_declaration() {
    let cluster = Cluster::start(&["--workers=0"]);
    let mut session = cluster.session();
    cluster.put("/before", b"");
    session.query("begin; declare paths cursor for select path from files");
    cluster.run(&["fs", "mv", "/before", "/after"]).ok();
    match session.try_query("fetch all from paths") {
        // A failover is an error for a transaction. Rows must be right.
        Err(error) => assert!(error.to_string().contains("snapshot"), "{error}"),
        Ok(paths) => assert_eq!(paths, "/before"),
    }
    session.query("rollback");
    session.await_rows("select path from files", "/after");
}

#[test]
fn a_task_waits_for_a_wider_worker_exactly_while_the_cluster_has_none() {
    let cluster = Cluster::start(&["--workers=1", "--slots=2"]);
    let mut session = cluster.session();
    let wide = |sleep_ms| {
        (0..20).map(move |n| json!({"id": n.to_string(), "group": n.to_string(), "slots": 32, "sim": {"sleep_ms": sleep_ms}}))
    };
    let check = |session: &mut Session, reason: &str, words: &str| {
        let ready = "from tasks where job = 'waits' and state = 'ready'";
        assert_eq!(session.query(&format!("select distinct waits_for {ready}")), reason);
        for id in session.query(&format!("select min(id) {ready} group by partition_id")).lines() {
            let one = format!("select waits_for from tasks where job = 'waits' and id = '{id}'");
            assert_eq!(session.query(&one), reason);
            assert!(cluster.explain("waits", id)["waits_for"].as_str().unwrap().contains(words));
        }
    };

    // Every partition has seen this worker, and only the last sees it leave.
    let worker = cluster.start_worker(&["--slots=32"]);
    cluster.with_job("run", "before", wide(0)).ok();
    assert!(worker.terminate());
    session.await_rows("select max(slots) from workers where state = 'active'", "2");
    cluster.with_job("submit", "waits", wide(FOR_EVER)).ok();
    check(&mut session, "a wider worker", "none so wide");

    // This one stays where it has found its task, so the other partitions need never see it.
    let _worker = cluster.start_worker(&["--slots=32"]);
    session.await_rows("select count(*) from leases", "1");
    session.await_rows("select distinct waits_for from tasks where state = 'ready'", "slots");
    eventually("explain agrees", || {
        let explained = (0..20).map(|id| cluster.explain("waits", &id.to_string())["waits_for"].to_string());
        !explained.into_iter().any(|words| words.contains("none so wide"))
    });
}

#[test]
fn a_lost_worker_is_not_reported_as_drained() {
    let cluster = Cluster::start(&["--workers=1"]);
    let mut session = cluster.session();
    session.await_rows("select count(*) from workers", "1");
    cluster.pause("worker-1");
    session.await_rows("select distinct state from workers", "lost");
    let name = session.query("select min(worker) from workers");
    let error = session.try_query(&format!("call drain_worker('{name}')")).unwrap_err();
    assert!(error.to_string().contains("is lost"), "{error}");
    cluster.resume("worker-1");
}

#[test]
fn now_is_the_clusters_time_also_at_a_store_whose_clock_is_wrong() {
    const YEAR: u64 = 365 * 86_400;
    let cluster = Cluster::start(&["--workers=0"]);
    let (library, source) =
        (cluster.path("clock.so"), concat!(env!("CARGO_MANIFEST_DIR"), "/../../checks/attacks/clock.c"));
    Outcome::of(Command::new("cc").args(["-shared", "-fPIC", "-o", &library, source]), &[]).ok();
    cluster.kill(&["store-1"]);
    let mut up = cluster.command(&["up", "--dir", &cluster.path("")]);
    Outcome::of(up.env("LD_PRELOAD", library).env("CLOCK_AHEAD", YEAR.to_string()), &[]).ok();
    cluster.await_health();

    let mut only_there = cluster.access("access.toml");
    only_there.stores.truncate(1);
    let rows = tablestack::block_on(async {
        let mut session = Client::connect(&only_there, DEADLINE).await?;
        Ok(session.rows("select extract(epoch from now())::bigint").await?)
    });
    let now: u64 = rows.unwrap()[0][0].as_ref().unwrap().parse().unwrap();
    assert!(now.abs_diff(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()) < 3600, "{now}");
}

#[test]
fn a_statement_is_answered_though_the_parked_lines_have_been_reset() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let (mut session, store) = (cluster.session(), format!("127.0.0.1:{}", cluster.node("store-1").ports[0]));
    let count = "select count(*) from tasks";
    for (before, after) in [("", ""), ("", "begin;"), ("; begin", "")] {
        session.query(&format!("rollback; {count}{before}"));
        let reset = Command::new("ss").args(["--kill", "--tcp", "--no-header", "dst", &store]).output();
        if !reset.is_ok_and(|reset| !reset.stdout.is_empty()) {
            return report_untested("the right to reset connections");
        }
        assert_eq!(session.query(&format!("{after}{count}")), "0");
    }
}
