//! `\dt` and `\d`.
//!
//! psql asks PostgreSQL's catalog, in a dialect that nothing else speaks, and a little differently in each
//! release. But it always reads its answer by position. So its query is known by its first items and by every
//! line from `FROM` on, and is rewritten item by item into one on our `columns`. Any other query is run as it is written.

/// What psql asks about a table, and no table of ours has: how the items begin, and how the tables do.
const EMPTY: [(&str, &str); 4] = [
    ("pol.polname, pol.polpermissive,", "pg_policy pol"),
    ("oid, stxrelid::pg_catalog.regclass,", "pg_statistic_ext"),
    ("pubname\n", "pg_publication p"),
    ("c.oid::pg_catalog.regclass", "pg_class c, pg_catalog.pg_inherits i"),
];

/// How the items of its other queries begin.
const OPENINGS: [&str; 4] = [
    "n.nspname as \"Schema\",\n  c.relname as \"Name\",\n  CASE c.relkind WHEN 'r' THEN 'table'",
    "c.oid,\n  n.nspname,\n  c.relname",
    "c.relchecks, c.relkind, c.relhasindex,",
    "a.attname,\n  pg_catalog.format_type(a.atttypid, a.atttypmod),\n  (SELECT ",
];

/// The lines of those queries, without a first `WHERE` or `AND`. A `?` is a string.
const LINES: [&str; 19] = [
    "pg_class c",
    "pg_attribute a",
    "LEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace",
    "LEFT JOIN pg_catalog.pg_am am ON am.oid = c.relam",
    "LEFT JOIN pg_catalog.pg_am am ON (c.relam = am.oid)",
    "LEFT JOIN pg_catalog.pg_class tc ON (c.reltoastrelid = tc.oid)",
    "LEFT JOIN pg_catalog.pg_index i ON i.indexrelid = c.oid",
    "LEFT JOIN pg_catalog.pg_class c2 ON i.indrelid = c2.oid",
    "n.nspname <> 'pg_catalog'",
    "n.nspname <> 'information_schema'",
    "n.nspname !~ '^pg_toast'",
    "pg_catalog.pg_table_is_visible(c.oid)",
    "c.relname OPERATOR(pg_catalog.~) ?",
    "n.nspname OPERATOR(pg_catalog.~) ?",
    "c.oid = ?",
    "a.attrelid = ? AND a.attnum > 0 AND NOT a.attisdropped",
    "ORDER BY 1,2",
    "ORDER BY 2, 3",
    "ORDER BY a.attnum",
];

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
    if EMPTY
        .iter()
        .any(|(opening, table)| format!("{items}\n").starts_with(opening) && rest.starts_with(table))
    {
        return Some("SELECT 1 WHERE false".into());
    }
    let is_psqls = OPENINGS.iter().any(|opening| items.starts_with(opening))
        && rest.contains("WHERE ")
        && rest.trim_end().trim_end_matches(';').lines().all(is_known);
    if !is_psqls {
        return None;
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

fn is_known(line: &str) -> bool {
    let line = line.trim().trim_start_matches("WHERE ").trim_start_matches("AND ");
    let line = line.trim_end_matches(" COLLATE pg_catalog.default");
    let without_strings = Vec::from_iter(line.split('\'').step_by(2)).join("?");
    LINES.contains(&line)
        || LINES.contains(&&*without_strings)
        || without_strings.replace("?,", "") == "c.relkind IN (?)"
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
