//! Scalar subqueries: where they may stand, and that the work around them still goes to the rows.

use crate::harness::Cluster;

#[test]
fn a_scalar_subquery_may_stand_in_an_aggregate_a_grouping_an_order_or_a_join() {
    const LEASED: &str = "(select count(*) from leases l where l.worker = w.worker)";
    let cluster = Cluster::with_stuck_night();
    let mut session = cluster.session();
    for (query, expected) in [
        ("select sum(slots * (select count(*) from workers)) from tasks".into(), "214"),
        ("select count(*) filter (where slots > (select max(slots) from workers)) from tasks".into(), "1"),
        ("select count(*) from tasks group by slots > (select max(slots) from leases) order by 1".into(), "1\n7"),
        ("select (select max(task) from leases), count(*) from tasks group by 1".into(), "stuck|8"),
        ("select count((select task from leases where slots = 7)) from tasks".into(), "0"),
        ("select id from tasks order by abs(slots - (select slots from leases)) limit 1".into(), "stuck"),
        ("select id from tasks t join jobs j on t.slots > j.done + (select count(*) from leases)".into(), "wide"),
        (
            "select sum((select count(*) from tasks where slots = 1)), sum((select count(*) from tasks where slots = 2)) from workers".into(),
            "12|2",
        ),
        (format!("select sum({LEASED}), min({LEASED}) from workers w"), "1|0"),
        (format!("select {LEASED}, count(*) from workers w group by 1 order by 1"), "0|1\n1|1"),
        (format!("select sum(busy) from workers w group by {LEASED} > 0 order by 1"), "0\n2"),
        (format!("select count(*) filter (where {LEASED} = 0) from workers w"), "1"),
        // Its value is too large to be sent to a store.
        ("select count(*) from tasks where id < (select repeat('m', 5000) from jobs)".into(), "3"),
        (
            "with recursive n(i) as (select 1::bigint union all select i + (select count(*) from tasks where slots > 1) from n where i < 5) select sum(i) from n".into(),
            "9",
        ),
    ] {
        assert_eq!(session.query(&query), expected, "{query}");
    }

    let plan = session.query("explain select sum(slots * (select count(*) from workers)) from tasks");
    let remote = plan.lines().skip_while(|line| !line.contains("RemoteExec")).nth(1);
    assert!(remote.is_some_and(|line| line.contains("AggregateExec: mode=Partial")), "{plan}");
}

#[test]
fn a_scalar_subquery_is_null_without_a_row_and_an_error_with_several() {
    const NONE: &str = "(select count(*) from leases where slots = 7 group by worker)";
    const OWN: &str = "(select count(*) from leases l where l.worker = w.worker group by l.worker)";
    let cluster = Cluster::with_stuck_night();
    let mut session = cluster.session();
    for (query, expected) in [
        (format!("select {NONE}, coalesce({NONE}, 5), (select 1 where false) is null"), "|5|t"),
        (format!("select count(*), max({NONE}) from tasks where {NONE} is null"), "8|"),
        (format!("select count(n) from (select {NONE} as n from tasks union all select 1) where n > 0"), "1"),
        (format!("select count(*) from workers w where {OWN} is null"), "1"),
        (format!("select count({OWN}), sum(coalesce({OWN}, 5)) from workers w"), "1|6"),
    ] {
        assert_eq!(session.query(&query), expected, "{query}");
    }
    for query in [
        "select job, (select id from tasks) from jobs",
        "select count(*) from tasks where slots < (select slots from workers)",
    ] {
        assert!(session.fails(query, "22000").contains("more than one row"), "{query}");
    }
}

/// All tasks have one priority, so the order in which the partitions answer decides which come first.
#[test]
fn rows_that_depend_on_no_row_are_the_same_for_each_row_and_in_each_round() {
    let cluster = Cluster::start(&["--partitions=8", "--workers=0"]);
    let task = |n| serde_json::json!({"id": format!("t{n}"), "group": format!("g{n}"), "sim": {}});
    cluster.with_job("submit", "night", (0..100).map(task)).ok();
    let mut session = cluster.session();
    for (query, expected) in [
        (
            "with first as (select id from tasks order by priority limit 5)
             select count((select f.id from first f where f.id = t.id)) from tasks t",
            "5",
        ),
        (
            "with recursive numbered as (select id, row_number() over (order by priority) n from tasks),
               walk(id, n) as (select null::text, 0::bigint
                 union all select x.id, x.n from walk w join numbered x on x.n = w.n + 1)
             select count(distinct id) from walk",
            "100",
        ),
        (
            "select count(distinct (select (select id from tasks order by priority limit 1) from tasks u where u.id = t.id))
             from tasks t",
            "1",
        ),
        // This `LIMIT` is of the last round's rows, so it is found anew.
        (
            "with recursive n(i) as (select 1 union all select i + 1 from (select i from n limit 1) last where i < 5)
             select sum(i) from n",
            "15",
        ),
    ] {
        (0..3).for_each(|_| assert_eq!(session.query(query), expected, "{query}"));
    }
}
