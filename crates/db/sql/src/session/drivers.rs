//! Statements that drivers send word for word, and that use what this dialect lacks. Each has an equivalent here.

const EQUIVALENTS: [(&str, &str); 5] = [
    // A pool of asyncpg cleans a connection. No session here has advisory locks or listens.
    ("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;", "CLOSE ALL; RESET ALL"),
    // psycopg looks up a type, which SQLAlchemy has it do at each connection. There is no `regtype` here.
    (
        "SELECT typname AS name, oid, typarray AS array_oid, oid::regtype::text AS regtype, typdelim AS delimiter \
         FROM pg_type t WHERE t.oid = to_regtype($1) ORDER BY t.oid",
        "SELECT typname AS name, oid, typarray AS array_oid, format_type(oid, null) AS regtype, typdelim AS delimiter \
         FROM pg_type WHERE $1::text IN (typname, format_type(oid, null))",
    ),
    // ADBC lists the plain types that have a binary form, which all of ours do. There is no `regproc` here.
    (
        "SELECT oid, typname, typreceive, typbasetype, typrelid, typarray FROM pg_catalog.pg_type \
         WHERE (typreceive != 0 OR typsend != 0) AND typtype != 'r' AND typreceive::TEXT != 'array_recv'",
        "SELECT oid, typname, typreceive, typbasetype, typrelid, typarray FROM pg_type",
    ),
    // pgcli asks for the search path, which never changes.
    ("SELECT * FROM unnest(current_schemas(true))", "VALUES ('pg_catalog'), ('public')"),
    // JDBC asks for PostgreSQL's limit before it lists foreign keys.
    ("SELECT setting FROM pg_catalog.pg_settings WHERE name='max_index_keys'", "SELECT '32' AS setting"),
];

pub fn translate(text: &str) -> &str {
    let found = EQUIVALENTS.iter().find(|(theirs, _)| text.split_whitespace().eq(theirs.split_whitespace()));
    found.map_or(text, |(_, ours)| ours)
}
