//! The columns of a row.

use crate::{Cell, Kind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Column {
    pub name: &'static str,
    pub kind: Kind,
    pub doc: &'static str,
}

/// A value that has columns. [Derive it](crate).
pub trait Row {
    /// How many columns it has.
    const WIDTH: usize;

    fn columns() -> Vec<Column>;

    /// Computes one column, whose position must be below [`WIDTH`](Self::WIDTH).
    fn cell(&self, column: usize) -> Cell;
}

impl Row for () {
    const WIDTH: usize = 0;

    fn columns() -> Vec<Column> {
        Vec::new()
    }

    fn cell(&self, _: usize) -> Cell {
        Cell::Null
    }
}

impl<R: Row> Row for Option<R> {
    const WIDTH: usize = R::WIDTH;

    fn columns() -> Vec<Column> {
        R::columns()
    }

    fn cell(&self, column: usize) -> Cell {
        self.as_ref().map_or(Cell::Null, |row| row.cell(column))
    }
}

macro_rules! row_behind {
    ($($pointer:ty),+) => {$(
        impl<R: Row> Row for $pointer {
            const WIDTH: usize = R::WIDTH;

            fn columns() -> Vec<Column> {
                R::columns()
            }

            fn cell(&self, column: usize) -> Cell {
                R::cell(self, column)
            }
        }
    )+};
}

row_behind!(Box<R>, std::sync::Arc<R>, triomphe::Arc<R>);
