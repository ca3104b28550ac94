//! Reading a declared table as cells.
//!
//! A scan is lazy, computes only the wanted columns, and unpacks only the pages of its [portion](Portion). It reaches
//! its table by walking down through the groups, with a [`Cursor`].

use crate::{Portion, Table};
use tablestack_schema::Cell;

/// What is wanted of one table. Columns are given by their positions in it.
#[derive(Clone, Copy)]
pub struct Scan<'a> {
    pub table: &'a Table,
    pub columns: &'a [usize],
    /// Only rows that have all these cells are wanted. A keyed group whose key rules it out is not opened.
    pub equal: &'a [(usize, Cell)],
    pub portion: Portion,
}

/// Each row has a cell for each wanted column. The cell is null, or of the column's kind.
pub type Rows<'a> = Box<dyn Iterator<Item = Vec<Cell>> + Send + 'a>;

/// A scan that has got as far as one group.
#[derive(Clone)]
pub struct Cursor<'a> {
    pub(crate) scan: Scan<'a>,
    /// The keys of the keyed groups that it has entered. They are the table's first columns.
    pub(crate) keys: Vec<Cell>,
}

impl<'a> Cursor<'a> {
    pub(crate) fn new(scan: Scan<'a>) -> Self {
        Cursor { scan, keys: Vec::new() }
    }

    pub fn table(&self) -> &'static str {
        self.scan.table.name
    }

    pub fn variables<G: Sync>(&self, group: &'a G, cell: fn(&G, usize) -> Cell) -> Rows<'a> {
        let cursor = self.clone();
        let groups = self.has_single_page().then_some(group).into_iter();
        Box::new(groups.filter_map(move |group| cursor.row(|column| cell(group, column))))
    }

    /// Whether this is the portion that reads what cannot be divided.
    pub(crate) fn has_single_page(&self) -> bool {
        !self.scan.portion.of(1).is_empty()
    }

    pub(crate) fn has_wanted_keys(&self) -> bool {
        let mut on_keys = self.scan.equal.iter().filter(|(column, _)| *column < self.keys.len());
        on_keys.all(|(column, wanted)| self.cell(*column, |_| Cell::Null) == *wanted)
    }

    /// The wanted cells of a row, if the row is wanted.
    pub(crate) fn row(&self, own_cell: impl Fn(usize) -> Cell) -> Option<Vec<Cell>> {
        let cell = |column| self.cell(column, &own_cell);
        let is_wanted = self.scan.equal.iter().all(|(column, wanted)| cell(*column) == *wanted);
        is_wanted.then(|| self.scan.columns.iter().copied().map(cell).collect())
    }

    /// `own_cell` computes the columns that follow the groups' keys.
    fn cell(&self, column: usize, own_cell: impl Fn(usize) -> Cell) -> Cell {
        let cell = match column.checked_sub(self.keys.len()) {
            Some(own) => own_cell(own),
            None => self.keys[column].clone(),
        };
        cell.fitted_to(self.scan.table.columns[column].kind)
    }
}

/// The rows of all the fields that make up one table.
pub fn concatenate(mut found: Vec<Rows<'_>>) -> Rows<'_> {
    if found.len() == 1 { found.remove(0) } else { Box::new(found.into_iter().flatten()) }
}
