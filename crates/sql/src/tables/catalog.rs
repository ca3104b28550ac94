//! The declarations themselves, as a table and as the reference in `docs/sql.md`.

use super::declare::Column;
use super::{TABLES, Table, Wanted};
use crate::error::Result;

table! {
    /// One row for each column of each of these tables.
    COLUMNS = "columns", gathered(columns) |row: Row| {
        /// Its table's number.
        table_id: Integer = row.table_id,
        /// Its table.
        table_name: Text = row.table.name,
        /// What that holds.
        table_description: Text = row.table.doc,
        /// Its place in the table, from 1.
        position: Integer = row.position,
        /// Its name.
        name: Text = row.column.name,
        /// Its type.
        data_type: Text = row.column.kind.sql_name(),
        /// What it holds.
        description: Text = row.column.doc,
    }
}

struct Row {
    table_id: usize,
    table: &'static Table,
    position: usize,
    column: &'static Column,
}

async fn columns(_: &Wanted) -> Result<Vec<Row>> {
    let rows_of = |(table_id, &table): (usize, &&'static Table)| {
        (1..).zip(table.columns).map(move |(position, column)| Row { table_id, table, position, column })
    };
    Ok((1..).zip(TABLES).flat_map(rows_of).collect())
}

/// Every table, in Markdown.
pub fn reference() -> String {
    let section = |table: &&Table| {
        let row = |column: &Column| {
            format!("| `{}` | {} | {} |\n", column.name, column.kind.sql_name(), column.doc)
        };
        let rows: String = table.columns.iter().map(row).collect();
        format!(
            "\n### `{}`\n\n{}\n\n| column | type | holds |\n| --- | --- | --- |\n{rows}",
            table.name, table.doc
        )
    };
    TABLES.iter().map(section).collect()
}
