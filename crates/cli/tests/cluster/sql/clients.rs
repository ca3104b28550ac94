//! The real psql and psycopg, which `scripts/test` installs, and our own command.

use crate::harness::{Cluster, Outcome};
use serde_json::{Value, json};
use std::process::Command;

pub fn url(cluster: &Cluster) -> String {
    cluster.run(&["sql", "--url"]).ok().text().trim().into()
}

/// Runs a script of this folder against the first store.
pub fn python(cluster: &Cluster, script: &str) -> Command {
    let mut python = Command::new("/usr/bin/python3");
    python.arg("-B").arg(format!("{}/tests/cluster/sql/{script}", env!("CARGO_MANIFEST_DIR")));
    python.env("URL", url(cluster)).env("PORT", cluster.node("store-1").ports[1].to_string());
    python
}

fn psql(url: &str, command: &str) -> Outcome {
    Outcome::of(
        Command::new("psql").args([url, "--no-psqlrc", "--no-align", "--no-password", "-c", command]),
        &[],
    )
}

#[test]
fn psql_lists_and_describes_tables_and_needs_tls_and_the_password() {
    let cluster = Cluster::with_stuck_night();
    let url = url(&cluster);
    assert!(url.contains(&cluster.node("store-2").ports[1].to_string()));
    for (command, expected) in [
        (r"\dt", "public|tasks|table|"),
        (r"\dt work*", "public|workers|table|tablestack\n(1 row)"),
        (r"\d tasks", "finished_at|timestamp with time zone|"),
        (r"\dt task*", "public|tasks|table|tablestack\n(1 row)"),
        (r"\dt sys.*", "sys|loans|table|"),
        (r"\dt *.tasks", "public|tasks|table|tablestack\nsys|tasks|table|tablestack\n(2 rows)"),
        (r"\d sys.loans", "Default\npartition_id|bigint|||\ndirectory|bigint|"),
        (r"\d+ leases", "The worker that holds it."),
        ("select id, slots from tasks where state = 'running'", "id|slots\nstuck|2\n(1 row)"),
    ] {
        let text = psql(&url, command).ok().text();
        assert!(text.contains(expected), "{command}\n{text}");
    }
    psql(&url, r"\d loans").fails(1, "Did not find");
    psql(&url, r"\d nothing").fails(1, "Did not find");
    psql(&url.replacen("@", "x@", 1), "select 1").fails(2, "authentication failed");
    psql(&format!("{}&sslmode=disable", url.split("&sslmode").next().unwrap()), "select 1")
        .fails(2, "needs TLS");
    cluster.kill(&["store-1"]);
    psql(&url, "select 1").ok();
}

#[test]
fn psql_fetches_rows_through_a_cursor() {
    let cluster = Cluster::start(&["--workers=0"]);
    let mut psql = Command::new("psql");
    psql.args([&url(&cluster), "--no-psqlrc", "--no-align", "--tuples-only", "--set=FETCH_COUNT=2"]);
    let script = b"select * from generate_series(1, 5); select * from generate_series(6, 7);";
    assert_eq!(Outcome::of(&mut psql, script).ok().text(), "1\n2\n3\n4\n5\n6\n7\n");

    let mut session = cluster.session();
    let endless = "declare c cursor for select * from generate_series(1, 1000000000000)";
    assert_eq!(session.query(&format!("begin; {endless}; fetch 2 from c; fetch next from C")), "1\n2\n3");
    session.fails("commit; fetch next from c", "34000");
    session.fails(endless, "0A000");
    session.fails("declare c cursor with hold for select 1", "0A000");
    session.fails("begin; declare c cursor for select * into copied from tasks", "25006");
}

#[test]
fn what_would_differ_from_postgresql_is_mended_or_refused() {
    let cluster = Cluster::with_stuck_night();
    let mut session = cluster.session();
    let off = "abs(1000 * extract(epoch from finished_at - started_at) - run_ms)";
    assert_eq!(
        session.query(&format!("select count(*) from tasks where {off} < 0.0001 and run_ms > 0")),
        "2"
    );
    session.fails("select 'abc' similar to 'b'", "0A000");
    session.fails("explain (analyze) select 1", "42000");
    assert_eq!(session.query("set time zone 'UTC'; show time zone"), "UTC");
    session.fails("set time zone 'Europe/Paris'", "42000");
    session.fails("savepoint here", "0A000");
    session.fails("begin; savepoint a; savepoint b; release a; release b", "42000");
    session.fails("rollback; begin; savepoint a; rollback to a", "0A000");
}

#[test]
fn psycopg_passes_parameters_keeps_a_snapshot_and_cancels() {
    let cluster = Cluster::with_stuck_night();
    let script = include_bytes!("psycopg_client.py");
    let mut python = Command::new("/usr/bin/python3");
    Outcome::of(python.arg("-").env("URL", url(&cluster)), script).ok();
}

#[test]
fn sqlalchemy_connects_and_lists_tables() {
    let cluster = Cluster::with_stuck_night();
    Outcome::of(&mut python(&cluster, "sqlalchemy_client.py"), &[]).ok();
}

#[test]
fn malformed_messages_get_a_protocol_error_and_nothing_panics() {
    let cluster = Cluster::start(&["--workers=0"]);
    Outcome::of(&mut python(&cluster, "malformed_client.py"), &[]).ok();
    let log = cluster.log("store-1");
    assert!(!log.contains("panicked"), "{log}");
}

#[test]
fn a_request_to_cancel_ends_in_order_and_hits_no_later_statement() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    Outcome::of(&mut python(&cluster, "cancel_client.py"), &[]).ok();
}

#[test]
fn the_command_prints_three_formats_and_reads_scripts() {
    let cluster = Cluster::start(&["--workers=0"]);
    let query = "select * from (values (1, 'a,\"b\"', true), (200, null, false)) as t(n, text, flag)";
    assert_eq!(
        cluster.run(&["sql", query]).ok().text(),
        "  n  text   flag\n  1  a,\"b\"  t\n200         f\n"
    );
    assert_eq!(
        cluster.run(&["sql", query, "--format=csv"]).ok().text(),
        "n,text,flag\n1,\"a,\"\"b\"\"\",t\n200,,f\n"
    );
    let json =
        |query| serde_json::from_slice::<Value>(&cluster.run(&["sql", query, "--json"]).ok().stdout).unwrap();
    assert_eq!(
        json(query),
        json!([{"n": 1, "text": "a,\"b\"", "flag": true}, {"n": 200, "text": null, "flag": false}])
    );
    assert_eq!(json("select job from jobs"), json!([]));
    assert_eq!(json("select * from generate_series(1, 50000)").as_array().unwrap().len(), 50_000);

    let unnamed = "select job, job, count(*), count(*), 1, 1 from jobs group by job order by count, 1";
    assert_eq!(
        cluster.run(&["sql", unnamed, "--format=csv"]).ok().text(),
        "job,job,count,count,?column?,?column?\n"
    );

    let script = b"begin; -- it's one snapshot;\nselect ';\n' = '' as a;\ncommit;\nselect 2 as b";
    assert_eq!(cluster.run_with_input(&["sql", "--format=csv"], script).ok().text(), "a\nf\nb\n2\n");
    assert_eq!(cluster.run(&["sql", "select nothing from tasks"]).fails(2, "nothing").text(), "");
    assert_eq!(cluster.run(&["sql", "select 1 / count(*) from tasks"]).fails(1, "zero").text(), "");
    cluster.down().ok();
    cluster.run(&["sql", "select 1", "--timeout=0.2"]).fails(3, "is the cluster up?");
}

#[test]
fn with_the_url_no_driver_takes_a_stranger_or_a_worker_for_a_store() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--partitions=1"]);
    let access = cluster.path("a&b c%/access.toml");
    std::fs::create_dir(cluster.path("a&b c%")).unwrap();
    std::fs::copy(cluster.path("access.toml"), &access).unwrap();
    let url = cluster.run(&["sql", "--url", "--cluster", &access]).ok().text();
    let mut script = python(&cluster, "impostor.py");
    Outcome::of(script.arg(cluster.path("")).env("URL", url.trim()), &[]).ok();
}
