//! What drivers ask about the database, and the numbers by which `pg_catalog` knows tables and types.

use super::catalog::Catalog;
use crate::dialect::types::Type;
use crate::dialect::values::Value;
use crate::error::{Error, Result};
use std::ops::Range;

pub const DATABASE: &str = "tablestack";
/// The oids of the tables in `public`. Those in `sys` follow.
pub const PUBLIC_OIDS: Range<i64> = 1 << 14..1 << 15;

/// Each type's oid, that of its arrays, and its name in SQL, all as in PostgreSQL.
pub const TYPES: [(Type, i64, i64, &str); 11] = [
    (Type::Bool, 16, 1000, "boolean"),
    (Type::Int8, 20, 1016, "bigint"),
    (Type::Int2, 21, 1005, "smallint"),
    (Type::Int4, 23, 1007, "integer"),
    (Type::Text, 25, 1009, "text"),
    (Type::Float, 701, 1022, "double precision"),
    (Type::Date, 1082, 1182, "date"),
    (Type::Timestamp, 1114, 1115, "timestamp without time zone"),
    (Type::Timestamptz, 1184, 1185, "timestamp with time zone"),
    (Type::Interval, 1186, 1187, "interval"),
    (Type::Numeric, 1700, 1231, "numeric"),
];

pub fn add(catalog: &mut Catalog) {
    functions! { catalog;
        "current_schema"() -> Text = "public";
        "current_database"() -> Text = DATABASE;
        "pg_my_temp_schema"() -> Int8 = 0;
        "pg_type_is_visible"(oid: Int8) -> Bool = TYPES.iter().any(|it| it.1 == oid).then_some(true).ok_or_else(|| unknown("type", oid))?;
        "pg_table_is_visible"(table: Int8) -> Bool = is_visible(table)?;
    }
    catalog.add(
        &["format_type"],
        &[&[Type::Int8], &[Type::Int4]],
        &[Type::Text],
        |arguments| match *arguments {
            [Value::Null, _] => Ok(Value::Null),
            [Value::Integer(oid), Value::Null | Value::Integer(-1)] => {
                let found = TYPES.iter().find(|(_, it, ..)| *it == oid);
                found.map(|(.., name)| Value::Text((*name).into())).ok_or_else(|| unknown("type", oid))
            }
            _ => Err(Error::Refused("no column has a type modifier; write format_type(oid, null)".into())),
        },
    );
}

fn is_visible(table: i64) -> Result<bool> {
    if (PUBLIC_OIDS.start..2 * PUBLIC_OIDS.end).contains(&table) {
        return Ok(PUBLIC_OIDS.contains(&table));
    }
    Err(unknown("table", table))
}

fn unknown(what: &str, oid: i64) -> Error {
    Error::Refused(format!("no {what} has the oid {oid}"))
}
