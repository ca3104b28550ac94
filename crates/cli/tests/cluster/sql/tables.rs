//! What the tables hold, how little a lookup reads, and what the procedures do.

use super::{Error, Session};
use crate::driving::FOR_EVER;
use crate::harness::{Cluster, eventually, noise};
use serde_json::json;
use tablestack_protocol::codec::checksum;

#[test]
fn the_tables_tell_of_a_job_in_progress() {
    let cluster = Cluster::with_stuck_night();
    let mut session = cluster.session();
    let last_block = format!("2|5|{}", checksum(&noise(1, (2 << 20) + 5)[2 << 20..]));
    let result = cluster.explain("night", "align")["result"].as_str().unwrap().to_owned();
    for (query, expected) in [
        ("select job, state, tasks, messages, file_bytes, finished_at from jobs", "night|running|8|2|700|"),
        (
            "select id, state, attempts from tasks order by id",
            "align|done|1\nbroken|failed|2\ndoomed|skipped|0\nmove|done|1\npublish|waiting|0\nreport|waiting|0\nstuck|running|1\nwide|ready|0",
        ),
        (
            "select result from tasks where id = 'align' and ready_at <= started_at and started_at <= finished_at",
            &result,
        ),
        ("select waits_for, missing_tasks, missing_messages from tasks where id = 'report'", "messages|0|1"),
        (
            "select l.job, task, attempt, l.slots, busy, state from leases l join workers w on w.worker = l.worker",
            "night|stuck|1|2|2|active",
        ),
        (
            "select task, needs, kind from dependencies order by task",
            "doomed|broken|after\npublish|report|after\nreport|stuck|message",
        ),
        (
            "select job, sender, receiver, seq, bytes from messages order by bytes",
            "|me|box|0|5\nnight|align|report|0|20\nnight|align|report|1|3000",
        ),
        ("select mailbox, waiting from mailboxes where mailbox = 'box'", "box|1"),
        (
            "select path from directories order by path",
            "/\n/night\n/night/done\n/night/done/sample\n/reference",
        ),
        (
            "select path, size, writer from files order by path",
            "/night/done/sample/aligned|700|align\n/reference/genome|2097157|",
        ),
        ("select count(*), sum(b.size) from files f join blocks b on b.inode = f.inode", "4|2097857"),
        (
            "select block, size, checksum from blocks where path = '/reference/genome' and block = 2",
            &last_block,
        ),
        (
            "select role, state, count(*), count(address) from nodes group by 1, 2 order by 1",
            "store|up|3|3\nworker|up|2|0",
        ),
        ("select count(distinct node) from replicas where partition_id = 1", "3"),
        ("select count(*) from partitions where kind = 'work'", "4"),
        ("select sum(tasks), sum(ready), sum(running), sum(done) from partition_load", "8|1|1|2"),
        ("select count(*) > 0 from streams where sent > 0", "t"),
        ("select subject, count(*) from events where kind = 'attempt_failed' group by 1", "broken|2"),
        ("select count(*) from information_schema.columns where table_name = 'leases'", "10"),
    ] {
        assert_eq!(session.query(query), expected, "{query}");
    }

    cluster.run(&["fs", "rm", "-r", "/night"]).ok();
    cluster.run(&["fs", "rm", "/reference/genome"]).ok();
    assert_eq!(session.query("select count(*) from files; select count(*) from blocks"), "0\n0");
    session.query("call cancel_job('night')");
    cluster.run(&["job", "rm", "night"]).ok();
    assert_eq!(session.query("select count(*) from tasks; select receiver from messages"), "0\nbox");
}

#[test]
fn a_task_shows_its_priority_retries_and_command_also_when_it_is_done() {
    let cluster = Cluster::start(&[]);
    let argv = ["sh", "-c", "exit 0"];
    let tasks = [
        json!({"id": "done program", "priority": -7, "retries": 3, "exec": {"argv": argv}}),
        json!({"id": "done sim", "priority": 9, "retries": 1, "sim": {}}),
        json!({"id": "wide program", "priority": 2, "retries": 5, "slots": 999, "exec": {"argv": argv}}),
    ];
    cluster.with_job("submit", "job", tasks).ok();
    let mut session = cluster.session();
    session.await_rows("select done from jobs", "2");
    assert_eq!(
        session.query("select priority, retries, command from tasks order by id"),
        "-7|3|sh -c 'exit 0'\n9|1|\n2|5|sh -c 'exit 0'"
    );
    assert_eq!(session.query("select priority, retries from sys.tasks order by id"), "-7|3\n9|1\n2|5");
    assert_eq!(session.query("select count(*) from sys.task_commands"), "1");

    session.query("call cancel_job('job')");
    cluster.run(&["job", "rm", "job"]).ok();
    session.await_rows("select count(*) from sys.task_commands", "0");
}

#[test]
fn a_tree_that_moves_have_nested_beyond_any_path_fails_no_query() {
    const MOVES: usize = 6;
    let cluster = Cluster::start(&["--workers=0", "--sql-memory=128M"]);
    cluster.put("/t0/small", b"x");
    cluster.put("/t0/large", &noise(1, (1 << 20) + 1));
    cluster.put("/other/file", b"x");
    for n in 0..MOVES {
        let target = format!("/t{}{}", n + 1, "/a".repeat(2000));
        cluster.run(&["fs", "mv", &format!("/t{n}"), &target]).ok();
    }
    // Its path has 4,095 bytes, and its subdirectory's 4,097.
    let last = format!("/t{MOVES}{}", "/a".repeat(2046));
    let (deep, directories) = (format!("/t{MOVES}{}", "/a".repeat(2000 * MOVES)), 3 + 2000 * MOVES);
    let mut session = cluster.session();
    for (query, expected) in [
        ("select count(*) from files", "3"),
        (
            "select path, directory, size from files order by size, path",
            &format!("/other/file|/other|1\n{deep}/small|{deep}|1\n{deep}/large|{deep}|1048577"),
        ),
        ("select count(*), count(path) from blocks", "4|4"),
        (&format!("select count(*) from blocks where path || '' = '{deep}/large'"), "2"),
        ("select count(*) from directories", &directories.to_string()),
        (
            "select count(path), max(length(path)), count(directory) from directories",
            &format!("{directories}|{}|{}", deep.len(), directories - 1),
        ),
        (&format!("select count(*), count(path) from directories where directory = '{last}'"), "1|1"),
        (&format!("select count(*) from directories where path = '{last}'"), "1"),
        (&format!("select count(*) from directories where path = '{last}/a'"), "1"),
    ] {
        assert_eq!(session.query(query), expected, "{query:.80}");
    }
}

/// Every task writes into one directory, which therefore spreads, and whose names are on loan for a while.
#[test]
fn lookups_agree_with_scans_and_work_is_done_where_the_rows_are() {
    const TASKS: usize = 3000;
    let cluster = Cluster::start(&[]);
    let task = |n| json!({"id": format!("t{n}"), "sim": {"writes": [{"path": format!("/out/f{n}"), "bytes": n % 7}]}});
    cluster.with_job("run", "many", (0..TASKS).map(task)).ok();
    let mut session = cluster.session();
    assert_eq!(
        session.query("select count(*) from files where path = '/out/f' || substr(writer, 2)"),
        TASKS.to_string()
    );
    let worker = session.query("select worker from tasks where job = 'many' and id = 't5'");
    let mut lookups = vec![
        ("tasks", "job = 'many' and id = 't77'".to_owned()),
        ("tasks", "job = 'many' and id = 'nobody'".into()),
        ("tasks", "job = 'other'".into()),
        ("tasks", format!("worker = '{worker}' and state = 'done'")),
        ("tasks", "partition_id = 2".into()),
        ("files", "directory = '/out'".into()),
        ("files", "directory = '/'".into()),
        ("files", "path like '/out/f1%'".into()),
        ("files", "path like '/o_t/f2_'".into()),
        ("files", "path like '%7'".into()),
        ("files", "path = '/out/f1/below'".into()),
        ("directories", "path = '/'".into()),
        ("directories", "path like '/%'".into()),
        ("blocks", "path like '/out/%'".into()),
        ("files", "path like 'nope/%'".into()),
        ("files", "path = 'x/out/f77'".into()),
        ("directories", "path = 'anything'".into()),
        ("directories", "directory = 'x'".into()),
    ];
    lookups.extend((0..TASKS).step_by(150).map(|n| ("files", format!("path = '/out/f{n}'"))));
    for (table, condition) in lookups {
        // A limit keeps the condition away from the scan.
        let scan =
            format!("select * from (select * from {table} limit 1000000) where {condition} order by 1, 2");
        assert_eq!(
            session.query(&format!("select * from {table} where {condition} order by 1, 2")),
            session.query(&scan),
            "{condition}"
        );
    }
    assert_eq!(
        session.query(
            "select count(*) from (select id from tasks where partition_id = 2 and slots > 0 limit 3)"
        ),
        "3"
    );

    for (query, partitions, rows_sent) in [
        ("select * from tasks where job = 'many' and id = 't77'", 1, 1),
        ("select * from files where path = '/out/f77'", 1, 1),
        ("select state, avg(run_ms) from tasks where id like '%7' group by state", 4, 4),
        ("select id from tasks order by finished_at desc limit 2", 4, 8),
    ] {
        let plan = session.query(&format!("explain analyze {query}"));
        let remote = plan.lines().find(|line| line.contains("RemoteExec")).expect(&plan);
        assert_eq!(remote.split(']').next().unwrap().split(',').count(), partitions, "{plan}");
        assert!(remote.contains(&format!("output_rows={rows_sent}]")), "{plan}");
    }

    for rest in [
        "jobs j left join tasks t using (job) where t.id = 't77' and t.job = 'many'",
        "tasks t full join jobs j on t.job = j.job where t.id = 't77' and t.job = 'many'",
        "jobs j left join tasks t on t.job = j.job and j.job = 'many' and t.id = 't77'",
        "tasks t left join jobs j on t.job = j.job where j.job = 'many' and t.id = 't77'",
        "tasks where job = coalesce('many', job) and not id <> 't77'",
        "tasks where job between 'many' and 'many' and (id = 't77') = true",
    ] {
        let plan = session.query(&format!("explain select count(*) from {rest}"));
        let scan = plan.lines().find(|line| line.contains("ScanExec: tasks")).expect(&plan);
        assert!(scan.contains("job=many") && scan.contains("id=t77"), "{plan}");
    }

    let union = "select 'job' kind, job from jobs union all select 'task', id from tasks";
    let plan = session.query(&format!("explain select * from ({union}) u where kind = 'job'"));
    assert!(plan.contains("EmptyExec") && !plan.contains("ScanExec: tasks"), "{plan}");

    for (inside, outside) in [("true", "x = z and y = z"), ("b.id = c.id", "x = z")] {
        let three = format!("select a.id x, b.id y, c.id z from tasks a, tasks b, tasks c where {inside}");
        let plan = session.query(&format!("explain select count(*) from ({three}) t where {outside}"));
        assert_eq!(plan.matches("HashJoinExec").count(), 2, "{plan}");
    }

    for condition in [
        "true = (a.id = b.id)",
        "(a.id <> b.id) = false",
        "(a.id = b.id) <> false",
        "coalesce(a.id = b.id, false)",
        "a.id between b.id and b.id",
        "case when true then a.id = b.id end",
    ] {
        let plan = session.query(&format!("explain select 1 from tasks a join tasks b on {condition}"));
        assert!(plan.contains("HashJoinExec"), "{plan}");
    }

    cluster.with_job("run", "one", [json!({"id": "only", "sim": {}})]).ok();
    let row = session.query("select worker, partition_id from tasks where job = 'one'");
    let (worker, partition) = row.split_once('|').unwrap();
    let plan =
        session.query(&format!("explain select id from tasks where job = 'one' and worker = '{worker}'"));
    assert!(plan.contains(&format!("partitions=[{partition}]")), "{plan}");
    assert!(!session.query("explain select id from tasks where worker = 'nobody'").contains("RemoteExec"));
}

/// Half of the tasks fail, and are retried once their workers have been drained. So they change workers.
#[test]
fn lookups_by_worker_agree_with_scans_after_a_retry_a_failover_a_restart_and_a_removal() {
    const TASKS: usize = 200;
    let cluster = Cluster::start(&["--slots=8"]);
    let agree = |rows: usize| {
        let mut found = 0;
        // A transaction cannot start again by itself when a leader moves.
        eventually("the lookups are answered", || {
            count_by_lookups(&mut cluster.session()).map(|count| found = count).is_ok()
        });
        assert_eq!(found, rows);
    };
    let task = |n: usize| match n % 2 {
        0 => json!({"id": format!("t{n}"), "sim": {"sleep_ms": 5}}),
        _ => json!({"id": format!("t{n}"), "exec": {"argv": ["false"]}}),
    };
    cluster.with_job("run", "first", (0..TASKS).map(task)).fails(1, "");
    agree(TASKS);

    let _successor = cluster.start_worker(&[]);
    let mut session = cluster.session();
    for worker in session.query("select distinct worker from tasks").lines() {
        session.query(&format!("call drain_worker('{worker}')"));
    }
    session.query("call retry_job('first')");
    session.await_rows("select count(*) from tasks where attempts = 2 and state = 'failed'", "100");
    agree(TASKS);

    cluster.kill(&[&cluster.leader(1)]);
    cluster.with_job("run", "second", (0..TASKS).step_by(2).map(task)).ok();
    agree(TASKS + TASKS / 2);

    cluster.down().ok();
    cluster.heal();
    agree(TASKS + TASKS / 2);

    cluster.run(&["job", "rm", "first"]).ok();
    agree(TASKS / 2);
}

/// Looks up each worker's tasks, and demands the same rows of a scan.
fn count_by_lookups(session: &mut Session) -> Result<usize, Error> {
    let mut found = 0;
    for worker in session.try_query("begin; select distinct worker from tasks")?.lines() {
        let mut ask = |from| {
            session.try_query(&format!("select job, id from {from} where worker = '{worker}' order by 1, 2"))
        };
        let lookup = ask("tasks")?;
        // A limit keeps the condition away from the scan.
        assert_eq!(lookup, ask("(select * from tasks limit 1000000)")?, "{worker}");
        found += lookup.lines().count();
    }
    Ok(found)
}

#[test]
fn procedures_retry_and_cancel_jobs_and_drain_workers() {
    let cluster = Cluster::start(&["--slots=1"]);
    let mut session = cluster.session();
    cluster.with_job("run", "needy", [json!({"id": "read", "sim": {"reads": ["/input"]}})]).fails(1, "");
    cluster.put("/input", b"here");
    session.query("call retry_job('needy')");
    session.await_rows("select state, done from jobs", "done|1");
    assert!(session.fails("call retry_job('needy')", "55000").contains("done"));
    session.fails("call cancel_job('nothing')", "55000");
    session.fails("call drain_worker('nobody')", "55000");
    session.fails("call reboot()", "42000");

    cluster.with_job("submit", "long", [json!({"id": "nap", "sim": {"sleep_ms": FOR_EVER}})]).ok();
    session.await_rows("select task from leases", "nap");
    let worker = session.query("select worker from leases");
    let state = format!("select state, busy from workers where worker = '{worker}'");
    session.query(&format!("call drain_worker('{worker}')"));
    assert_eq!(session.query(&state), "draining|1");
    session.query("call cancel_job('long')");
    session.await_rows(&state, "left|0");
    assert_eq!(session.query("select state from jobs where job = 'long'"), "cancelled");

    cluster
        .with_job("run", "later", (0..20).map(|n| json!({"id": n.to_string(), "sim": {"sleep_ms": 10}})))
        .ok();
    assert_eq!(
        session.query(&format!("select count(*) from tasks where job = 'later' and worker = '{worker}'")),
        "0"
    );
}

#[test]
fn cancelling_returns_only_when_every_partition_has_heard() {
    let cluster = Cluster::with_job_that_cannot_settle("idle");
    let mut session = cluster.session();
    session.query("set statement_timeout = 500");
    session.fails("call cancel_job('idle')", "57014");
    cluster.heal();
    session.query("set statement_timeout = 0");
    session.query("call cancel_job('idle')");
    assert_eq!(session.query("select state, count(*) from tasks group by state"), "cancelled|100");
}

#[test]
fn retrying_returns_only_when_every_partition_has_heard() {
    let cluster = Cluster::start(&["--stores=2", "--replicas=1"]);
    assert_eq!(cluster.leader(0), "store-1");
    let task = |n: u32| json!({"id": n.to_string(), "sim": {"reads": ["/missing"]}});
    cluster.with_job("submit", "doomed", (0..100).map(task)).ok();
    cluster.session().await_rows("select state from jobs", "failed");
    cluster.kill(&["store-2"]);
    let mut session = cluster.session();
    session.query("set statement_timeout = 500");
    session.fails("call retry_job('doomed')", "57014");
}
