//! A query cannot hurt the cluster, and a cluster that is hurt gives no part of an answer.

use crate::driving::Background;
use crate::harness::{Cluster, STORES, eventually, is_running, noise, peak_memory};
use rustix::process::Signal;
use serde_json::json;
use std::io::{self, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::{fs, thread};

const ENDLESS: &str = "select sum(value % 7) from generate_series(1, 9000000000000000)";

#[test]
fn sql_writes_nothing_and_survives_what_it_is_sent() {
    let cluster = Cluster::start(&["--workers=0", "--sql-memory=8M"]);
    let (mut session, file) = (cluster.session(), cluster.path("stolen.csv"));
    for statement in [
        "insert into jobs (job) values ('x')".to_owned(),
        "update tasks set state = 'done'".into(),
        "delete from files".into(),
        "drop table tasks".into(),
        "create view v as select 1".into(),
        "select * into copied from tasks".into(),
        "explain analyze delete from files".into(),
        format!("copy tasks to '{file}'"),
        "create external table t (line text) stored as textfile location '/etc/passwd'".into(),
    ] {
        session.fails(&statement, "25006");
    }
    assert!(!Path::new(&file).exists());
    session.fails("select * from '/etc/passwd'", "42000");
    session.fails("set datafusion.runtime.memory_limit = '1T'", "42000");
    session.fails("select * from generate_series(1, 100000000) order by value % 1001", "53200");
    session.fails(&format!("select 1{}", "+1".repeat(60_000)), "54000");
    session.fails(&format!("select 1{}", " union select 1".repeat(8000)), "54000");
    session.fails(&format!("select {}1{}", "(".repeat(30_000), ")".repeat(30_000)), "42601");
    session.fails(&format!("select {}slots{} from tasks", "abs(".repeat(40), ")".repeat(40)), "54000");
    let doubling =
        (1..40).map(|n| format!(", t{n} as (select * from t{0} union all select * from t{0})", n - 1));
    session
        .fails(&format!("with t0 as (select 1){} select * from t39", doubling.collect::<String>()), "54000");
    session.fails("select nothing; select 1", "42000");
    session.query("set statement_timeout = 100");
    session.fails(ENDLESS, "57014");
    session.query("set statement_timeout = 0");

    for (seed, store) in (0..).zip(STORES) {
        let mut socket = TcpStream::connect(("127.0.0.1", cluster.node(store).ports[1])).unwrap();
        let _ = socket.write_all(&noise(seed, 1 << 20));
    }
    assert_eq!(session.query("select count(*) from tasks"), "0");
    cluster.await_health();
}

#[test]
fn a_timeout_holds_for_the_later_statements_of_its_own_message() {
    let cluster = Cluster::start(&["--workers=0"]);
    let mut session = cluster.session();
    let error = session.fails(&format!("set statement_timeout = 100; {ENDLESS}"), "57014");
    assert!(error.contains("after 100ms"), "{error}");
}

#[test]
fn a_transaction_keeps_its_snapshot_for_a_bounded_time() {
    let cluster = Cluster::start(&["--workers=0", "--sql-timeout=2"]);
    let (mut session, count) = (cluster.session(), "select count(*) from mailboxes");
    eventually("a transaction has begun", || session.try_query(&format!("rollback; begin; {count}")).is_ok());
    cluster.run(&["mail", "send", "box", "hello"]).ok();
    let mut ending = None;
    eventually("the transaction has expired", || {
        ending = session.try_query(count).map(|rows| assert_eq!(rows, "0")).err();
        ending.is_some()
    });
    assert!(ending.unwrap().to_string().contains("keeps its snapshot for at most 2s"));
    session.await_rows(&format!("rollback; {count}"), "1");
}

/// The stores and their runners.
fn processes(cluster: &Cluster) -> Vec<i32> {
    let stores = STORES.map(|store| cluster.node(store).pid.unwrap());
    let all =
        fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let parent = |pid: i32| {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        stat.rsplit_once(") ")?.1.split(' ').nth(1)?.parse().ok()
    };
    all.filter(|&pid| parent(pid).is_some_and(|parent| stores.contains(&parent))).chain(stores).collect()
}

#[test]
fn a_runner_holds_no_file_of_its_store() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.run(&["sql", "select 1"]).ok();
    let mut runners = processes(&cluster);
    runners.truncate(runners.len() - STORES.len());
    assert!(!runners.is_empty());
    for file in runners.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd")).unwrap()) {
        let path = fs::read_link(file.unwrap().path()).unwrap_or_default();
        assert!(!STORES.iter().any(|store| path.starts_with(cluster.node(store).data)), "{path:?}");
    }
}

/// The clock ticks that the threads for queries have used.
fn query_ticks(cluster: &Cluster) -> u64 {
    let threads =
        processes(cluster).into_iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task"))).flatten();
    let stats = threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("stat")).ok());
    stats.filter_map(|stat| stat.split_once("(sql) ")?.1.split(' ').nth(11)?.parse::<u64>().ok()).sum()
}

#[test]
fn a_query_that_builds_huge_values_loses_its_session_and_hurts_nothing_else() {
    let cluster = Cluster::start(&["--workers=0", "--sql-memory=32M"]);
    cluster.with_job("submit", "job", (0..2000).map(|n| json!({"id": n.to_string(), "sim": {}}))).ok();
    let mut bystanders = [(); 3].map(|()| cluster.session());
    bystanders.iter_mut().for_each(|session| drop(session.query("select count(*) from tasks")));
    let peaks = || STORES.map(|store| peak_memory(cluster.node(store).pid.unwrap()));
    let before = peaks();
    let grown =
        (0..6).fold("state".to_owned(), |inner, _| format!("replace({inner}, 'a', 'aaaaaaaaaaaaaaaa')"));
    let wide =
        (0..300).map(|n| format!("max(id || '{n}{}')", "x".repeat(400))).collect::<Vec<_>>().join(", ");
    for statement in [
        "select repeat('x', 2000000000)".to_owned(),
        "select length(lpad('', 500000000, 'x'))".into(),
        "select count(*) from tasks where reverse(repeat(id, 200000)) = ''".into(),
        "select max(rpad(id, 1000000)) from tasks".into(),
        format!("select max({grown}) from tasks"),
        "select string_agg(id, repeat('x', 1000000)) from tasks".into(),
        "select string_agg(id, repeat('x', 1000)) over (order by id) from tasks".into(),
        "with recursive t(s) as (select 'x' union all select s || s from t) select max(length(s)) from t"
            .into(),
        "select max(value) over () from generate_series(1, 100000000000)".into(),
        "select percentile_disc(0.5) within group (order by value) from tasks, generate_series(1, 100000)"
            .into(),
        format!("select {wide} from tasks, generate_series(1, 10000) group by value"),
    ] {
        cluster.session().fails(&statement, "53200");
    }
    for (before, after) in before.into_iter().zip(peaks()) {
        assert!(after < before + (100 << 20), "a store grew from {before} to {after} bytes");
    }
    for session in &mut bystanders {
        assert_eq!(session.query("select count(*), min(lpad(id, 5, '0')) from tasks"), "2000|00000");
    }
    cluster.run(&["sql", "select repeat('x', 2000000000)"]).fails(1, "--sql-memory");
    let all = processes(&cluster);
    cluster.kill(&STORES);
    eventually("the runners have followed their stores", || !all.iter().any(|&pid| is_running(pid)));
}

/// The constant is repeated for each row, and that is refused before its memory is taken.
#[test]
fn more_text_than_a_batch_can_hold_is_an_error_that_names_the_limit() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let mut session = cluster.session();
    for value in ["string_agg('a', repeat('x', 1000000))", "repeat('x', 1000000)"] {
        let error = session.fails(&format!("select {value} from generate_series(1, 2200)"), "54000");
        assert!(error.contains("2 GiB"), "{error}");
    }
    assert_eq!(
        session.query("select length(string_agg('a', repeat('x', 1000))) from generate_series(1, 3)"),
        "2003"
    );
}

#[test]
fn no_number_in_a_query_makes_a_store_allocate() {
    let cluster = Cluster::start(&["--workers=0", "--sql-memory=32M"]);
    cluster.with_job("submit", "job", (0..200).map(|n| json!({"id": n.to_string(), "sim": {}}))).ok();
    let mut session = cluster.session();
    let rows: usize = session.query("select count(*) from tasks where partition_id = 1").parse().unwrap();
    let peaks = || STORES.map(|store| peak_memory(cluster.node(store).pid.unwrap()));
    let before = peaks();
    for limit in [10_000, 50_000_000, 9_999_999_999_999_999, i64::MAX] {
        for (select, rest) in [
            ("distinct id", "order by id"),
            ("distinct id", ""),
            ("id", "order by id desc"),
            ("id", ""),
            ("id, max(slots)", "group by id order by max(slots) desc"),
            ("id, min(ready_at)", "group by id order by 2"),
        ] {
            let query = format!("select {select} from tasks where partition_id = 1 {rest} limit {limit}");
            assert_eq!(session.query(&query).lines().count(), rows, "{query}");
        }
    }
    for (before, after) in before.into_iter().zip(peaks()) {
        assert!(after < before + (100 << 20), "a store grew from {before} to {after} bytes");
    }
}

#[test]
fn distinct_texts_are_counted_in_many_groups() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--sql-memory=128M"]);
    let counts = "select count(distinct nullif(value % 3, 0)::text) as n \
        from generate_series(0, 299999) group by value / 6";
    assert_eq!(cluster.session().query(&format!("select sum(n) from ({counts}) counts")), "100000");
}

/// Each scan has a batch of wide rows in its hands, and sends next to nothing.
#[test]
fn wide_rows_and_many_waiting_scans_stay_within_a_stores_limit() {
    let cluster = Cluster::start(&["--workers=0", "--sql-memory=32M"]);
    let wide = |n: u32| json!({"id": format!("{n:0>120}"), "sim": {}});
    cluster.with_job("submit", "job", (0..40_000).map(wide)).ok();
    cluster.session().await_rows("select count(id) from tasks", "40000");
    let peaks = || STORES.map(|store| peak_memory(cluster.node(store).pid.unwrap()));
    let before = peaks();
    let scan = |n| format!("select length(id) > {n} from tasks");
    let scans = (0..40).map(scan).collect::<Vec<_>>().join(" union all ");
    let mut sessions = [(); 6].map(|()| cluster.session());
    for session in &mut sessions {
        match session.try_query(&format!("begin; declare c cursor for {scans}; fetch 1 from c")) {
            Ok(row) => assert_eq!(row, "t"),
            Err(error) => assert!(error.to_string().contains("--sql-memory"), "{error}"),
        }
    }
    await_rest(&cluster);
    for (before, after) in before.into_iter().zip(peaks()) {
        assert!(after < before + (150 << 20), "a store grew from {before} to {after} bytes");
    }
    drop(sessions);
    cluster.session().await_rows("select count(id) from tasks", "40000");
}

/// With a limit of one byte, it is as if their neighbours had taken all. And the store has more memory
/// than a runner may, which a runner that is being started must not be blamed for.
#[test]
fn small_queries_are_answered_whatever_the_others_have_taken() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--sql-memory=1"]);
    let heavy = |n: u32| json!({"id": n.to_string(), "exec": {"argv": ["x".repeat(40_000)]}});
    cluster.with_job("submit", "job", (0..2000).map(heavy)).ok();
    let ask = || {
        let mut session = cluster.session();
        assert_eq!(session.query("select count(submitted_at) from jobs"), "1");
        assert_eq!(session.query("select state, count(*) from tasks group by state"), "ready|2000");
    };
    thread::scope(|scope| (0..22).for_each(|_| drop(scope.spawn(ask))));
    cluster.session().fails("select * from generate_series(1, 1000000) order by value % 1001", "53200");
}

#[test]
fn a_statement_that_is_stuck_in_planning_is_timed_out_cancelled_or_abandoned() {
    // Constants are folded by the planner, and this one takes a million million steps.
    const STUCK: &str = "select repeat('a', 2000000) like '%' || repeat('a', 1000000) || 'b'";
    let cluster = Cluster::start(&["--workers=0", "--sql-timeout=1000"]);
    let mut session = cluster.session();
    // The transaction gets its time and its snapshot first, or the statement might time out while it waits for those.
    session.query("begin; select 1; set statement_timeout = 100");
    assert!(session.fails(STUCK, "57014").contains("ended the session"));

    let url = cluster.run(&["sql", "--url"]).ok().text();
    for signal in [Signal::INT, Signal::KILL] {
        let before = query_ticks(&cluster);
        let mut psql =
            Background::start(Command::new("psql").args([url.trim(), "-Xc", STUCK]).stderr(Stdio::piped()));
        eventually("the statement is stuck", || query_ticks(&cluster) > before + 100);
        psql.signal(signal);
        let said = io::read_to_string(psql.0.stderr.take().unwrap()).unwrap();
        assert!(signal == Signal::KILL || said.contains("cancelled at the user's request"), "{said}");
        await_rest(&cluster);
    }
    assert_eq!(cluster.session().query("select 1"), "1");
}

/// A store can stop its work only between two batches, and counts a batch's state only once it has been made.
#[test]
fn work_without_a_known_cost_stays_out_of_the_stores() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    cluster.with_job("submit", "job", (0..20).map(|n| json!({"id": n.to_string(), "sim": {}}))).ok();
    let mut session = cluster.session();
    let long = format!("'%{}x'", "_".repeat(300));
    for (rest, work, is_sent) in [
        ("1 from tasks where id like '%1_%'", "like(", true),
        (&format!("1 from tasks where id like {long}"), "like(", false),
        ("1 from tasks where id ilike job", "like(", false),
        ("1 from tasks where id ~ '(.?){200}x'", "~(", false),
        ("count(slots), min(attempts) from tasks group by id", "AggregateExec", true),
        (
            "count(distinct slots::int2), count(distinct attempts::int2) from tasks group by id",
            "AggregateExec",
            false,
        ),
    ] {
        let plan = session.query(&format!("explain select {rest}"));
        assert_eq!(plan.split_once("RemoteExec").unwrap().1.contains(work), is_sent, "{plan}");
        session.query(&format!("select {rest}"));
    }
}

#[test]
fn a_query_stops_when_its_client_vanishes() {
    let cluster = Cluster::start(&["--workers=0", "--sql-timeout=1000"]);
    let before = query_ticks(&cluster);
    let client = Background::start(cluster.command(&["sql", ENDLESS]).stdout(Stdio::null()));
    eventually("the query runs", || query_ticks(&cluster) > before + 100);
    drop(client);
    await_rest(&cluster);
}

fn await_rest(cluster: &Cluster) {
    let mut readings = Vec::new();
    eventually("the query has stopped", || {
        readings.push(query_ticks(cluster));
        readings.len() > 20 && readings[readings.len() - 20] == readings[readings.len() - 1]
    });
}

/// Of five stores, partition 0 is on the first three, and partitions 2 and 3 need one of the last two.
#[test]
fn a_partition_without_a_majority_is_named_and_fails_only_the_queries_that_need_it() {
    let cluster = Cluster::start(&["--stores=5", "--workers=0"]);
    cluster.with_job("submit", "job", (0..2000).map(|n| json!({"id": n.to_string(), "sim": {}}))).ok();
    let task = cluster.session().query("select min(id) from tasks where partition_id = 1");
    cluster.kill(&["store-4", "store-5"]);
    let mut session = cluster.session();
    session.await_rows(&format!("select state from tasks where job = 'job' and id = '{task}'"), "ready");
    session.await_rows("select job, state from jobs", "job|running");
    session.await_rows("select count(*) > 0 from tasks where partition_id = 4", "t");
    session.await_rows("select partition_id from partitions where kind = 'work' and leader is null", "2\n3");
    let outcome = cluster.run(&["sql", "select id from tasks"]).fails(3, "is unavailable");
    assert!(
        outcome.stderr.contains("partition 2 ") || outcome.stderr.contains("partition 3 "),
        "{}",
        outcome.stderr
    );
    assert_eq!(outcome.text(), "");
    session.fails("select * from tasks where job = 'job' and id = 'nowhere'", "57P03");

    cluster.kill(&["store-2", "store-3"]);
    cluster.run(&["sql", "select job from jobs"]).fails(3, "partition 0 is unavailable");
    cluster.session().await_rows("select node from nodes where role = 'store' and state = 'up'", "store-1");
    assert_eq!(cluster.session().query("select distinct stale from replicas"), "t");
    cluster.heal();
    cluster.session().await_rows("select count(*) from tasks", "2000");
    cluster.session().await_rows("select distinct stale from replicas", "f");
}

#[test]
fn joins_of_tables_that_do_not_fit_in_memory_are_answered() {
    let cluster = Cluster::start(&["--workers=0", "--sql-memory=8M"]);
    for (job, ids) in [("a", 0..120_000), ("b", 100_000..200_000)] {
        cluster.with_job("submit", job, ids.map(|id| json!({"id": format!("{id:060}"), "sim": {}}))).ok();
    }
    let [a, b] = ["a", "b"].map(|job| {
        format!("(select nullif(id, '{:060}') as id from tasks where job = '{job}') {job}", 100_000)
    });
    let mut session = cluster.session();
    for (join, expected) in
        [("join", "19999|19999"), ("left join", "120000|19999"), ("full join", "200001|99999")]
    {
        assert_eq!(
            session.query(&format!("select count(*), count(b.id) from {a} {join} {b} on a.id = b.id")),
            expected
        );
    }
    let unmatched = format!("select count(*) from {a} where not exists (select from {b} where a.id = b.id)");
    assert_eq!(session.query(&unmatched), "100001");
}
