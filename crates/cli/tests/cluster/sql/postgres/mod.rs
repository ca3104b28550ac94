//! A query gives PostgreSQL's answer, or an error: the same queries go to a cluster and to a real PostgreSQL.
//!
//! For a longer run, or another: `SQL_SEED=7 SQL_QUERIES=100000 cargo test --workspace --test cluster postgres -- --nocapture`.

mod protocol;
mod relational;
mod server;

use super::Session;
use crate::harness::Cluster;
use serde_json::json;
use server::Postgres;
use std::collections::BTreeMap;
use tablestack_faults::grammar::{EXPRESSIONS, Grammar, may_skip_parts};
use tablestack_sql::client::{Error, Piece};

const EDGES: &str = "edges(n, i2, i4, i8, d, f, s, b, day, ts, tz, v) as (values
  (1, 1::int2, 7, 3::int8, 1.0, 0::float8, 'abc', true, date '2027-01-31', timestamp '2027-03-14 02:30:00', timestamptz '2027-11-07 05:30:00+00', interval '1 day'),
  (2, 2::int2, -7, 3, 1.00, '-0'::float8, 'ABC', false, '2024-02-29', '2027-11-07 01:30:00', '2027-11-07 06:30:00+00', '24 hours'),
  (3, null, null, null, null, null, null, null, null, null, null, null),
  (4, 300::int2, 100000, 5000000000, -2.5, 2.5::float8, '', true, '2027-01-03', '1999-12-31 23:59:59.999999', '2027-07-01 02:00:00+00', '1 mon -3 days'),
  (5, (-3)::int2, 2, -1, 12345.678, 0.1::float8, 'a,b%é', false, '1970-01-01', '2027-01-31 12:00:00.5', '2001-02-03 04:05:06.789+00', '-1:30:00.25'),
  (6, 1::int2, 1, 1, 0.5, 1, '/night/t1', true, '2027-01-31', '2027-01-31', '2027-01-31', '27 days'))";

const STORED: &str = "stored as (select slots::int as n, (slots % 5 + 1)::int2 as i2, nullif(slots::int * 3 - 20, 1) as i4,
  slots * slots as i8, round(slots / 4.0, (slots % 3)::int) as d, slots / 8::float8 as f, id as s, nullif(slots % 3, 0) = 1 as b,
  date '2027-01-25' + slots::int as day, timestamp '2027-03-13' + slots * interval '3 hours 1.5 s' as ts,
  to_timestamp(1800000000 + slots * 1000000.25) as tz, slots * interval '8 hours' as v from tasks)";

/// The tables of `shapes.txt`, with nulls and repeated rows. `r` is read in the stores, `solid` can have no null, and `a` is unique in `keyed`.
const SMALL_TABLES: &str = "with
  p(a, b, c) as (values (1, 1, 'x'), (1, 1, 'x'), (1, 2, 'y'), (2, null, 'x'), (null, 2, null), (3, 0, 'z'), (null, null, null)),
  q(a, b, c) as (values (2, 1, 'y'), (1, null, 'x'), (4, 2, null), (2, 3, 'y'), (null, 1, 'x'), (1, 1, 'x')),
  r as (select nullif(slots % 4, 3)::int as a, nullif(slots % 3, 0)::int as b, case when slots < 4 then 'x' when slots < 7 then id end as c
    from tasks where slots < 9),
  nothing as (select slots::int as a, slots::int as b, id as c from tasks where slots > 99),
  keyed as (select a, count(*)::int as b, min(c) as c from q group by a),
  one as (select 1 as a, 2 as b, 'x' as c),
  solid as (select g as a, g / 2 as b, 'x' as c from generate_series(0, 3) g)";

/// What an operator might well write. None of these may be refused.
const NEEDED: &str = include_str!("needed.sql");

#[derive(Debug, PartialEq)]
struct Answer {
    types: Vec<String>,
    rows: Vec<Vec<Option<String>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    SameAnswer,
    BothFail,
    Refused,
    /// PostgreSQL fails in a part whose value makes no difference. SQL does not say whether such a part is evaluated.
    NotEvaluated,
    /// It rounds a float to so many places, or has a `FULL JOIN` without an equality, which only we can.
    OnlyHere,
    Wrong,
}

struct Pair {
    ours: Session,
    theirs: Session,
    _servers: (Cluster, Postgres),
}

impl Pair {
    fn start() -> Pair {
        let (cluster, postgres) = (Cluster::start(&["--workers=0"]), Postgres::start());
        let tasks = (1..=20).map(|n| json!({"id": format!("t{n}"), "slots": n, "sim": {}}));
        cluster.with_job("submit", "job", tasks).ok();
        let (ours, mut theirs) = (cluster.session(), postgres.session());
        theirs.query(
            "create table tasks as select 't' || n as id, n::bigint as slots from generate_series(1, 20) n",
        );
        Pair { ours, theirs, _servers: (cluster, postgres) }
    }

    fn compare(&mut self, query: &str) -> (Verdict, String) {
        let tables =
            [("edges", EDGES), ("stored", STORED)].into_iter().filter(|(name, _)| query.contains(name));
        let tables: Vec<_> = tables.map(|(_, table)| table).collect();
        let whole =
            if tables.is_empty() { query.into() } else { format!("with {} {query}", tables.join(", ")) };
        self.judge(query, &whole, whole.contains(" limit "))
    }

    fn compare_shape(&mut self, query: &str) -> (Verdict, String) {
        let whole = match query.strip_prefix("with ") {
            Some(_) => format!("{SMALL_TABLES} select * from ({query}) whole"),
            None => format!("{SMALL_TABLES} {query}"),
        };
        match self.judge(query, &whole, query.ends_with("-- in order")) {
            (_, account)
                if account.contains("ours: Ok") && account.contains("FULL JOIN is only supported") =>
            {
                (Verdict::OnlyHere, account)
            }
            // No expression of these can fail, so it is the shape that PostgreSQL objects to.
            (Verdict::NotEvaluated, account) => (Verdict::Wrong, account),
            judged => judged,
        }
    }

    fn judge(&mut self, query: &str, whole: &str, is_ordered: bool) -> (Verdict, String) {
        let (ours, theirs) = (self.ours.answer(whole, is_ordered), self.theirs.answer(whole, is_ordered));
        let verdict = match (&ours, &theirs) {
            (Ok(ours), Ok(theirs)) if ours == theirs => Verdict::SameAnswer,
            (Err(Error::Statement { .. }), Err(Error::Statement { .. })) => Verdict::BothFail,
            (Err(Error::Statement { .. }), Ok(_)) => Verdict::Refused,
            (Ok(_), Err(Error::Statement { state, .. }))
                if !state.starts_with("42") && may_skip_parts(query) =>
            {
                Verdict::NotEvaluated
            }
            (Ok(_), Err(error)) if error.to_string().starts_with("function round(double precision, ") => {
                Verdict::OnlyHere
            }
            _ => Verdict::Wrong,
        };
        (verdict, format!("{query}\n    ours: {ours:?}\n  theirs: {theirs:?}"))
    }
}

impl Session {
    fn answer(&mut self, query: &str, is_ordered: bool) -> Result<Answer, Error> {
        let mut answer = Answer { types: Vec::new(), rows: Vec::new() };
        self.runtime.block_on(self.client.send(query))?;
        while let Some(piece) = self.runtime.block_on(self.client.next())? {
            match piece {
                Piece::Columns(all) => {
                    answer.types.extend(all.into_iter().map(|it| it.type_name.replace("varchar", "text")))
                }
                Piece::Row(row) => answer.rows.push(row),
                Piece::Complete(_) => {}
            }
        }
        if !is_ordered {
            answer.rows.sort();
        }
        Ok(answer)
    }
}

#[test]
fn what_operators_need_has_postgresqls_answer_or_its_error() {
    let mut pair = Pair::start();
    let queries = NEEDED.lines().filter(|line| !line.is_empty() && !line.starts_with("--"));
    let failures = queries.filter_map(|line| {
        let (query, expected) =
            line.strip_suffix(" -- fails").map_or((line, Verdict::SameAnswer), |it| (it, Verdict::BothFail));
        Some(pair.compare(query)).filter(|(verdict, _)| *verdict != expected).map(|(_, account)| account)
    });
    let failures: Vec<_> = failures.collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn clauses_that_would_have_another_meaning_are_refused() {
    let mut pair = Pair::start();
    for query in [
        "select sum(slots) over (w order by slots) from tasks window w as (partition by slots % 2)",
        "select rank() over v from tasks window w as (partition by slots % 2), v as (w order by slots)",
        "select (select max(t.slots) from tasks u limit 1) from tasks t",
        "select t.id from tasks t left join tasks u on exists (select 1 from tasks v where v.id = t.id and v.slots = u.slots)",
        "select count(u.*) from tasks t left join tasks u on false",
        "select count(*) from tasks tablesample bernoulli (0)",
        "select * from generate_series(1, 3) with ordinality",
        "select count(*) from tasks a join tasks b on (a.id, a.slots) = (b.id, b.slots)",
        "select n / 2 from (select 1 as n) a join (select 1.0 as n) b using (n)",
        "select id, slots from tasks group by id, rollup (slots)",
        "select (select * from (select -t.n as n) u) from (values (1), (2)) t(n) order by n",
        r#"select n, -n as "count(Int64(1))" from (values (1), (2), (2)) t(n) group by n order by count(*)"#,
        r#"with "public.tasks" as (select 1) select count(*) from public.tasks"#,
        "select string_agg(id, ',' order by (select min(id) from tasks), id) from tasks",
        "select count(*) from tasks t having exists (select 1 from tasks u where u.slots = min(t.slots))",
        "select slots, count(*) from tasks group by grouping sets ((slots), (1))",
        "select 7, count(*) from tasks group by rollup (1)",
        "select grouping(slots + 1) from tasks group by rollup (slots + 1)",
        "select grouping(x) from (select slots / 2.0 as x from tasks) t group by x",
        "with recursive r(n) as (with s as (select 4) select * from s union all select n + 1 from r where n < 6) select * from r",
        "select (select max(z) as slots from (values (1), (2)) t(z) having slots > 2) from tasks",
        "select (select count(*) from (select z * 0 as slots from (values (1), (2)) t(z) group by z * 0, z * slots) y) from tasks",
        "select slots isnull from tasks",
        "select trim(leading 'xax', 'x')",
        "select interval(0) '1.5 s'",
        r#"select u&"a" from (select 6 as u, 3 as a) t"#,
        r#"select current_schema from (select 1 as "current_schema") t"#,
        "select (select nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnna from (select 1 as nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnb) i) from (select 2 as nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnna) o",
        "select floor(random() * 20), count(*) from generate_series(1, 2000) g group by 1",
        "select distinct on (k) floor(random() * 20)::int as k from generate_series(1, 2000) g",
        "select sum(random()) = sum(random()) from tasks",
        "select (select string_agg('x', ',' order by t.slots)) from tasks t",
        "select (select max((select t.slots))) from tasks t",
        "select (select max((select (select t.slots)))) from tasks t",
        "select (select count(*) filter (where exists (select 1 where exists (select 1 where t.slots > 9)))) from tasks t",
        "select '01' in ('1', slots) from tasks",
        "select '01' in ('1', (select t.slots)) from tasks t",
        "select 9007199254740993 in (1::float8, (select (select 9007199254740991 + t.slots))) from tasks t",
        "select case 9007199254740993 when 9007199254740992 then 'a' when 1::float8 then 'b' end",
        "select slots not in (1, 2) from tasks group by grouping sets ((slots in (1, 2)), (slots))",
        "select 5 as k, 5 as l, count(*) from tasks group by rollup (k)",
        "with x as (select 1) select * from (with x as (select 2) select * from x) y",
        "select 1 from tasks having true",
        "select sum((select 1 as n)), sum((select 2 as n)) from tasks",
        "select count(*) from tasks a left join tasks b on random() < 0.5",
    ] {
        let (verdict, account) = pair.compare(query);
        assert_eq!(verdict, Verdict::Refused, "{account}");
        assert!(account.contains("0A000"), "{account}");
    }
}

#[test]
fn generated_queries_have_postgresqls_answer_or_an_error() {
    let (mut pair, mut grammar) = (Pair::start(), Grammar::new(EXPRESSIONS, setting("SQL_SEED", 1)));
    let count = tally(setting("SQL_QUERIES", 2000), || pair.compare(&grammar.query()));
    assert_eq!(count(Verdict::Wrong), 0);
    // So that to refuse everything, or to ignore errors, cannot pass.
    assert!(count(Verdict::SameAnswer) >= 4 * count(Verdict::Refused));
    assert!(count(Verdict::SameAnswer) >= 2 * count(Verdict::BothFail));
    assert!(count(Verdict::BothFail) >= 20 * count(Verdict::NotEvaluated));
}

#[test]
fn generated_shapes_have_postgresqls_answer_or_an_error() {
    let (mut pair, mut grammar) =
        (Pair::start(), Grammar::new(include_str!("shapes.txt"), setting("SQL_SEED", 1)));
    let queries = setting("SQL_QUERIES", 1000);
    let count = tally(queries, || pair.compare_shape(&grammar.shape()));
    assert_eq!(count(Verdict::Wrong), 0);
    // So that to refuse everything cannot pass.
    assert!(100 * count(Verdict::SameAnswer) >= 80 * queries);
}

#[test]
fn rare_shapes_have_postgresqls_answer_or_an_error() {
    let mut pair = Pair::start();
    let shapes = include_str!("rare_shapes.sql").lines().skip(1);
    let tables = [("p", "q"), ("r", "p"), ("q", "nothing"), ("nothing", "r"), ("solid", "keyed")];
    let queries =
        Vec::from_iter(shapes.flat_map(|it| tables.map(|(t, u)| it.replace('T', t).replace('U', u))));
    let mut rest = queries.iter();
    let count = tally(queries.len() as u64, || pair.compare_shape(rest.next().unwrap()));
    assert_eq!(count(Verdict::Wrong), 0);
    // So that to refuse everything cannot pass.
    assert!(count(Verdict::SameAnswer) > count(Verdict::Refused));
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

/// How often each verdict was given.
fn tally(queries: u64, mut compare: impl FnMut() -> (Verdict, String)) -> impl Fn(Verdict) -> u64 {
    let mut counts = BTreeMap::<Verdict, u64>::new();
    for _ in 0..queries {
        let (verdict, account) = compare();
        *counts.entry(verdict).or_default() += 1;
        if verdict > Verdict::BothFail {
            println!("{verdict:?}: {account}");
        }
    }
    println!("{counts:?}");
    move |verdict| counts.get(&verdict).copied().unwrap_or(0)
}
