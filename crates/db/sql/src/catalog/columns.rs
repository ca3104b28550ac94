//! The catalog itself, as a view and as pages of reference.

use crate::error::Result;
use crate::view;
use crate::view::{Column, Kind, Shape, Wanted};

view! {
    /// One row for each column of each view, and of each stored table.
    COLUMNS = "columns", gathered(columns) |row: Row| {
        /// Its table's number.
        table_id: Integer = row.table_id,
        /// `public` for a view, and `sys` for a stored table.
        table_schema: Text = row.table.schema,
        /// Its table, as a query names it. That of a stored table begins with `sys.`.
        table_name: Text = row.table.to_string(),
        /// What that holds.
        table_description: Text = row.table.doc,
        /// Its place in the table, from 1.
        position: Integer = row.position,
        /// Its name.
        name: Text = row.column.name,
        /// Its type.
        data_type: Text = sql_name(row.column.kind),
        /// What it holds.
        description: Text = row.column.doc,
    }
}

struct Row {
    table_id: usize,
    table: &'static Shape,
    position: usize,
    column: &'static Column,
}

async fn columns(wanted: &Wanted) -> Result<Vec<Row>> {
    let rows_of = |(table_id, table): (usize, &'static Shape)| {
        (1..).zip(table.columns).map(move |(position, column)| Row { table_id, table, position, column })
    };
    Ok((1..).zip(wanted.listed).flat_map(rows_of).collect())
}

fn sql_name(kind: Kind) -> &'static str {
    match kind {
        Kind::Text => "text",
        Kind::Integer => "bigint",
        Kind::Real => "double precision",
        Kind::Boolean => "boolean",
        Kind::Timestamp => "timestamp with time zone",
    }
}

/// A table's section of the reference, in Markdown.
pub fn describe(table: &Shape) -> String {
    let row =
        |column: &Column| format!("| `{}` | {} | {} |\n", column.name, sql_name(column.kind), column.doc);
    let rows: String = table.columns.iter().map(row).collect();
    format!("\n### `{table}`\n\n{}\n\n| column | type | holds |\n| --- | --- | --- |\n{rows}", table.doc)
}
