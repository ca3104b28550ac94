//! The list of all tables.

use crate::{AnyTables, Table};
use std::collections::BTreeSet;

/// The column that SQL adds to every stored table.
pub const PARTITION_COLUMN: &str = "partition_id";

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CatalogError {
    #[error("two tables are named {0}: rename one, or its group's variables")]
    RepeatedTable(&'static str),
    #[error("the table {table} has two columns named {column}")]
    RepeatedColumn { table: &'static str, column: &'static str },
    #[error("the table {0} has a column named {PARTITION_COLUMN}, which SQL adds to every table")]
    ReservedColumn(&'static str),
}

/// The tables of some groups, in the order of their declaration. Each table is in just one of the groups.
pub fn catalog<'a>(groups: impl IntoIterator<Item = &'a dyn AnyTables>) -> Result<Vec<Table>, CatalogError> {
    let tables: Vec<Table> = groups.into_iter().flat_map(|group| group.tables()).collect();
    if let Some(name) = first_repeated(tables.iter().map(|table| table.name)) {
        return Err(CatalogError::RepeatedTable(name));
    }
    for table in &tables {
        if let Some(column) = first_repeated(table.columns.iter().map(|column| column.name)) {
            return Err(CatalogError::RepeatedColumn { table: table.name, column });
        }
        if table.position(PARTITION_COLUMN).is_some() {
            return Err(CatalogError::ReservedColumn(table.name));
        }
    }
    Ok(tables)
}

fn first_repeated(mut names: impl Iterator<Item = &'static str>) -> Option<&'static str> {
    let mut seen = BTreeSet::new();
    names.find(|name| !seen.insert(*name))
}
