//! The queries of `docs/sql.md` give the right answers, and the references of tables follow the declarations.

use super::Session;
use crate::harness::Cluster;
use std::{env, fs};
use tablestack_sql::view::{PUBLIC, SYS};

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/sql.md");
const VIEWS_PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/views.md");
const STORED_TABLES_PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/sys-tables.md");

/// What each answer must contain.
const ANSWERS: [(&str, &str); 14] = [
    ("How far along is each job?", "night|running|2|1|1|1|8|25"),
    ("Why is this task not running?", "waiting|messages|message|stuck|running"),
    ("What is at the root of its wait?", "stuck|running"),
    ("Which tasks are too wide for every worker?", "night|wide|99"),
    ("What has been running longest, and where?", "night|stuck|1|worker-"),
    ("Which worker is slow?", "worker-"),
    ("What failed, and why?", "night|broken|2|/missing: no such file"),
    ("Whose mailbox is growing?", "night|report|2|3020|0\n|box|1|5|0"),
    ("Who wrote this file?", "night|align|700|"),
    ("Which directory holds the most bytes?", "/reference|1|2097157\n/night/done/sample|1|700"),
    ("Which partition is hot?", "|1|"),
    ("Which replica lags?", "|store-3|down|"),
    ("What happened lately?", "|attempt_failed|broken|"),
    ("Does capacity match the leases?", "0"),
];

#[test]
fn every_recipe_answers_its_question_while_a_store_is_down() {
    let cluster = Cluster::with_stuck_night();
    cluster.kill(&["store-3"]);
    let mut session = cluster.session();
    session.await_rows("select count(*) = count(leader) from partitions", "t");
    follow_recipes(&mut session, "Cookbook", &ANSWERS);
}

/// Runs the query of each recipe in one section of the page, whose answer must contain the given text.
pub fn follow_recipes(session: &mut Session, heading: &str, answers: &[(&str, &str)]) {
    let page = fs::read_to_string(PAGE).unwrap();
    let section = page.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
    let recipes: Vec<_> = section.split("\n### ").skip(1).collect();
    assert_eq!(recipes.len(), answers.len());
    for (recipe, &(question, answer)) in recipes.into_iter().zip(answers) {
        assert_eq!(recipe.lines().next(), Some(question));
        let rows = session.query(recipe.split("```").nth(1).unwrap().trim_start_matches("sql"));
        assert!(rows.contains(answer), "{question}\n{rows}");
    }
}

#[test]
fn the_reference_is_up_to_date() {
    check_reference(VIEWS_PAGE, PUBLIC);
}

#[test]
fn the_reference_of_stored_tables_is_up_to_date() {
    check_reference(STORED_TABLES_PAGE, SYS);
}

fn check_reference(path: &str, schema: &str) {
    let page = fs::read_to_string(path).unwrap();
    let (written, _) = page.split_once("-->\n").unwrap();
    let expected = format!("{written}-->\n{}", tablestack_views::catalog().reference(schema));
    if env::var_os("UPDATE_DOCS").is_some() {
        return fs::write(path, expected).unwrap();
    }
    assert!(page == expected, "{path} is stale; run UPDATE_DOCS=1 cargo test reference");
}
