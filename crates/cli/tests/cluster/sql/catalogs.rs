//! Users' own queries on the catalogs, and values that PostgreSQL's clients could not show.

use crate::harness::Cluster;
use serde_json::json;

#[test]
fn a_query_that_is_laid_out_like_psqls_keeps_its_conditions() {
    const TABLES: &str =
        "\nFROM pg_catalog.pg_class c\nLEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace\n";
    let cluster = Cluster::start(&["--workers=0"]);
    let mut session = cluster.session();
    for (items, condition, expected) in [
        ("c.relname", "c.relname = 'no_such_table'", ""),
        ("count(*)", "n.nspname = 'public' AND c.relname = 'jobs'", "1"),
        ("n.nspname", "c.relname = 'loans'", "sys"),
        ("c.oid,\n  n.nspname,\n  c.relname", "n.nspname <> 'sys'\nAND n.nspname <> 'public'", ""),
    ] {
        assert_eq!(
            session.query(&format!("SELECT {items}{TABLES}WHERE {condition}")),
            expected,
            "{condition}"
        );
    }
}

#[test]
fn the_information_schema_has_postgresqls_positions_and_types() {
    let cluster = Cluster::start(&["--workers=0"]);
    let mut session = cluster.session();
    let standard = "select table_schema, table_name, ordinal_position, column_name, data_type
        from information_schema.columns order by 1, 2, 3";
    let own = "select nspname, relname, attnum, attname, format_type(atttypid, null)
        from pg_attribute a join pg_class c on c.oid = attrelid join pg_namespace n on n.oid = relnamespace order by 1, 2, 3";
    let listed = session.query(standard);
    assert!(listed.contains("public|jobs|1|job|text\npublic|jobs|2|state|text\npublic|jobs|3|tasks|bigint"));
    assert_eq!(listed, session.query(own));
}

#[test]
fn no_value_has_a_nul_at_which_psql_would_end_it() {
    let cluster = Cluster::start(&["--workers=0"]);
    let task = json!({"id": "reader", "sim": {"reads": ["/in/first", "/in/last"]}});
    cluster.with_job("submit", "night", [task]).ok();
    let reads = cluster.session().query("select reads from sys.tasks where id = 'reader'");
    assert_eq!(serde_json::from_str::<serde_json::Value>(&reads).unwrap(), json!(["/in/first", "/in/last"]));
}

#[test]
fn a_misspelt_column_of_an_empty_catalog_is_an_error() {
    let cluster = Cluster::start(&["--workers=0"]);
    for (query, right, wrong) in [
        ("select ? from pg_index", "indisunique", "indisuniqe"),
        ("select conname as name from pg_constraint where ? = 'p' order by name", "contype", "kind"),
        ("select c.relname from pg_class c join pg_index i on ? = c.oid", "i.indrelid", "i.relid"),
        ("select ? from pg_class c left join pg_catalog.pg_am m on m.oid = c.oid", "m.amname", "m.name"),
    ] {
        cluster.run(&["sql", &query.replace('?', right)]).ok();
        cluster.run(&["sql", &query.replace('?', wrong)]).fails(2, &format!("there is no column {wrong}"));
    }
}
