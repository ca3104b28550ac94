//! `tablestack sql` at a terminal, and with a script.

use super::clients::python;
use crate::driving::FOR_EVER;
use crate::harness::{Cluster, Outcome};
use serde_json::json;

fn at_the_prompt(scenario: &str) {
    let cluster = Cluster::start(&["--workers=1"]);
    cluster.with_job("submit", "night", [json!({"id": "long", "sim": {"sleep_ms": FOR_EVER}})]).ok();
    let mut python = python(&cluster, "prompt_client.py");
    python.args([scenario, env!("CARGO_BIN_EXE_tablestack"), &cluster.path("")]);
    Outcome::of(&mut python, &[]).ok();
    assert_eq!(cluster.session().query("select state from jobs"), "running");
}

#[test]
fn ctrl_c_ends_the_statement_and_keeps_the_transaction_and_the_settings() {
    at_the_prompt("interrupt");
}

#[test]
fn a_statement_with_a_bad_token_fails_alone() {
    at_the_prompt("mistype");
}

#[test]
fn the_loss_of_a_session_with_a_setting_ends_the_prompt() {
    at_the_prompt("lose_the_session");
}

#[test]
fn a_semicolon_in_a_comment_a_name_or_a_string_ends_no_statement() {
    let cluster = Cluster::start(&["--workers=0"]);
    let script = "/* not\nselect 1;\n/* these */ select 2;\n*/\nselect $$a;\nb$$ as \"it's;\n\", E'\\';\n' as c; -- it's\nselect 3 as d;\n";
    let printed = cluster.run_with_input(&["sql", "--format=json"], script.as_bytes()).ok().text();
    let rows =
        Vec::from_iter(printed.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap()));
    assert_eq!(rows, [json!([{"it's;\n": "a;\nb", "c": "';\n"}]), json!([{"d": 3}])]);
}
