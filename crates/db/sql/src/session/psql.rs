//! `\dt` and `\d`.
//!
//! psql asks PostgreSQL's catalog, in a dialect that nothing else speaks, and a little differently in each
//! release. But it always reads its answer by position. So its query is known by its first table, and is
//! rewritten item by item into one on our `columns`. Any other use of that catalog fails as usual.

/// What psql asks about a table, and no table of ours has.
const EMPTY: [&str; 4] =
    ["pg_policy pol", "pg_statistic_ext", "pg_publication p", "pg_class c, pg_catalog.pg_inherits i"];

/// A table's name without its schema.
const BARE_NAME: &str = "replace(table_name, 'sys.', '')";

/// How each of psql's items begins, and what it is here. Any other is null.
const ITEMS: [(&str, &str); 17] = [
    ("c.oid", "table_id"),
    ("n.nspname", "table_schema"),
    ("c.relname", BARE_NAME),
    ("CASE c.relkind", "'table'"),
    ("c.relkind", "'r'"),
    ("c.relchecks", "0"),
    ("c.reltablespace", "0"),
    ("c.relpersistence", "'p'"),
    ("c.relreplident", "'d'"),
    ("pg_catalog.pg_get_userbyid", "'tablestack'"),
    ("pg_catalog.obj_description", "table_description"),
    ("a.attname", "name"),
    ("pg_catalog.format_type", "data_type"),
    ("a.attnotnull", "false"),
    ("a.attstorage", "'p'"),
    ("pg_catalog.col_description", "description"),
    ("CASE c.relpersistence", "'permanent'"),
];

pub fn translate(query: &str) -> Option<String> {
    let (items, rest) = query.trim_start().strip_prefix("SELECT ")?.split_once("\nFROM pg_catalog.")?;
    if EMPTY.iter().any(|table| rest.starts_with(table)) {
        return Some("SELECT 1 WHERE false".into());
    }
    let quoted_after = |text| rest.split_once(text)?.1.split_once('\'').map(|(value, _)| value);
    let conditions = if rest.starts_with("pg_attribute a\n") {
        format!("table_id = '{}' ORDER BY position", quoted_after("a.attrelid = '")?)
    } else if !rest.starts_with("pg_class c\n") {
        return None;
    } else if let Some(table) = quoted_after("WHERE c.oid = '") {
        format!("position = 1 AND table_id = '{table}'")
    } else if rest.contains("pg_catalog.pg_namespace n") {
        let table = quoted_after("c.relname OPERATOR(pg_catalog.~) '").unwrap_or(".");
        let unqualified = if rest.contains("pg_table_is_visible") { "^public$" } else { "." };
        let schema = quoted_after("n.nspname OPERATOR(pg_catalog.~) '").unwrap_or(unqualified);
        let wants_tables = quoted_after("c.relkind IN ('").is_none_or(|kind| kind == "r");
        format!(
            "position = 1 AND {wants_tables} AND {BARE_NAME} ~ '{table}' AND table_schema ~ '{schema}' \
             ORDER BY table_schema, table_name"
        )
    } else {
        return None;
    };
    let items: Vec<_> =
        split(items).enumerate().map(|(position, item)| translate_item(position, item.trim())).collect();
    Some(format!("SELECT {} FROM columns WHERE {conditions}", items.join(", ")))
}

fn translate_item(position: usize, item: &str) -> String {
    let value = ITEMS.iter().find(|(start, _)| item.starts_with(start)).map_or("NULL", |(_, value)| value);
    match item.rsplit_once(" as \"") {
        Some((_, heading)) => format!("{value} AS \"{heading}"),
        None => format!("{value} AS item_{position}"),
    }
}

/// At the commas that are outside parentheses.
fn split(items: &str) -> impl Iterator<Item = &str> {
    let mut depth = 0;
    items.split(move |letter| {
        depth += i32::from(letter == '(') - i32::from(letter == ')');
        letter == ',' && depth == 0
    })
}
