//! A table as SQL and the reference see it.

use tablestack_schema::Column;

/// A table as SQL and the reference see it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table {
    pub name: &'static str,
    pub doc: &'static str,
    pub columns: Vec<Column>,
}

impl Table {
    pub fn position(&self, column: &str) -> Option<usize> {
        self.columns.iter().position(|it| it.name == column)
    }

    fn has_shape_of(&self, other: &Table) -> bool {
        let [ours, theirs] = [self, other].map(|table| table.columns.iter().map(|it| (it.name, it.kind)));
        self.name == other.name && ours.eq(theirs)
    }
}

/// Of the declarations with one name and the same columns, keeps the first.
pub(crate) fn merged(declared: Vec<Table>) -> Vec<Table> {
    let mut tables: Vec<Table> = Vec::new();
    for table in declared {
        if !tables.iter().any(|earlier| earlier.has_shape_of(&table)) {
            tables.push(table);
        }
    }
    tables
}
