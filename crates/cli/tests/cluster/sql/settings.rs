//! A setting or a mode is obeyed, for as long as PostgreSQL would obey it, or else it is refused.

use super::clients::url;
use crate::harness::{Cluster, Outcome};
use serde_json::json;
use std::process::Command;

#[test]
fn a_read_only_transaction_calls_no_procedure() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.with_job("submit", "job", [json!({"id": "task", "sim": {}})]).ok();
    let mut session = cluster.session();
    for start in [
        "begin read only",
        "begin; set transaction isolation level serializable, read only",
        "set session characteristics as transaction read only",
    ] {
        session.fails(&format!("{start}; call cancel_job('job')"), "25006");
        assert_eq!(session.query("rollback; select state from jobs"), "running");
    }
    session.query("set default_transaction_read_only = off; begin read only; commit; call cancel_job('job')");
    session.await_rows("select state from jobs", "cancelled");
}

#[test]
fn a_setting_ends_with_its_transaction_if_that_is_undone_or_it_is_local() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let mut session = cluster.session();
    for (statements, expected) in [
        ("begin; set local statement_timeout = '51s'", "51s"),
        ("commit", "1min"),
        ("begin; set statement_timeout = '52s'; rollback", "1min"),
        ("begin; set statement_timeout = '53s'; set local statement_timeout = '54s'; commit", "53s"),
        ("set statement_timeout = '55s'", "55s"),
        ("rollback", "55s"),
        ("set search_path = \"$user\", public; set extra_float_digits = 3", "55s"),
    ] {
        assert_eq!(session.query(&format!("{statements}; show statement_timeout")), expected, "{statements}");
    }
    for dropped in ["local statement_timeout = 5", "search_path = public, sys", "extra_float_digits = -3"] {
        session.fails(&format!("set {dropped}"), "42000");
    }
}

#[test]
fn a_setting_is_undone_with_the_rest_of_its_message() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let mut session = cluster.session();
    session.query("set statement_timeout = 50001");
    session.fails("set statement_timeout = 50002; select * from missing", "42000");
    assert_eq!(session.query("show statement_timeout"), "50001ms");
    for undone in ["rollback", "begin; rollback"] {
        let statements = format!("set statement_timeout = 50003; {undone}; show statement_timeout");
        assert_eq!(session.query(&statements), "50001ms");
    }
    session.fails("set statement_timeout = 50004; commit; select * from missing", "42000");
    assert_eq!(session.query("show statement_timeout"), "50004ms");
}

#[test]
fn the_settings_of_a_login_are_obeyed_or_refused() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let psql = |variable: &str, value: &str| {
        let mut psql = Command::new("psql");
        Outcome::of(psql.args([&url(&cluster), "-XAtc", "show statement_timeout"]).env(variable, value), &[])
    };
    assert_eq!(psql("PGOPTIONS", "-c statement_timeout=50s --application-name=a\\ b").ok().text(), "50s\n");
    assert_eq!(psql("PGTZ", "UTC").ok().text(), "1min\n");
    psql("PGTZ", "Asia/Tokyo").fails(2, "timezone is always UTC");
    psql("PGCLIENTENCODING", "LATIN1").fails(2, "client_encoding is always UTF8");
    psql("PGOPTIONS", "-c search_path=sys").fails(2, "search_path is always public");
}

#[test]
fn now_is_one_instant_for_the_statements_of_one_message() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let mut session = cluster.session();
    let both = session.query("select now(); select now()");
    let (first, second) = both.split_once('\n').unwrap();
    assert_eq!(first, second);
    assert_ne!(session.query("select now()"), first);
}
