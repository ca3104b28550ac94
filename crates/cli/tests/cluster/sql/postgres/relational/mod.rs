//! Joins, subqueries and groupings of the views themselves, with parameters. `compare.py` tells how they are compared.

use super::server::Postgres;
use super::setting;
use crate::harness::{Cluster, Outcome};
use std::process::Command;

fn compare(arguments: &[String]) {
    let (cluster, postgres) = (Cluster::start(&["--partitions=4", "--workers=2"]), Postgres::start());
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/sql/postgres/relational/compare.py");
    let mut python = Command::new("/usr/bin/python3");
    python
        .args(["-B", script, &postgres.url(), "--binary", env!("CARGO_BIN_EXE_tablestack")])
        .args(arguments);
    let outcome = Outcome::of(python.env("TABLESTACK_CLUSTER", cluster.path("access.toml")), &[]);
    println!("{}", outcome.text());
    outcome.ok();
}

#[test]
fn everyday_queries_of_the_views_have_postgresqls_answer() {
    compare(&[]);
}

#[test]
fn generated_queries_of_the_views_have_postgresqls_answer_or_an_error() {
    compare(&[
        format!("--seed={}", setting("SQL_SEED", 1)),
        format!("--queries={}", setting("SQL_QUERIES", 200)),
    ]);
}
