//! The schema `sys`: every stored table as it is, with its partition's number first. Tables mask their own secrets.

use crate::error::Result;
use crate::view::arrays::{self, ArrayRef};
use crate::view::{
    Batches, Column, Keys, Kind, Opening, Origin, Piece, Reader, SYS, Scanner, Shape, Size, View, Wanted,
    pieces,
};
use bytes::Bytes;
use futures::future::BoxFuture;
use std::iter;
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_schema::Cell;
use tablestack_tables::{PARTITION_COLUMN, Portion, Scan, Table};
use tablestack_wire::Time;

const PARTITION: Column =
    Column { name: PARTITION_COLUMN, kind: Kind::Integer, doc: "The partition that has the row." };

struct Stored {
    table: Table,
    shape: Shape,
}

struct Opened {
    stored: &'static Stored,
    snapshot: Arc<Database>,
    portion: Portion,
    /// The wanted columns, as positions in the view.
    columns: Vec<usize>,
    /// Those of them that are stored, as positions in the table.
    stored_columns: Vec<usize>,
    equal: Vec<(usize, Cell)>,
}

/// The view lasts as long as the process, as a declared one does.
pub fn view_of(table: Table) -> &'static View {
    let columns = iter::once(PARTITION).chain(table.columns.iter().copied()).collect::<Vec<_>>().leak();
    let shape = Shape { schema: SYS, name: table.name, doc: table.doc, columns };
    let stored = Box::leak(Box::new(Stored { table, shape }));
    Box::leak(Box::new(View { shape, origin: Origin::Scanned(stored) }))
}

impl Scanner for Stored {
    fn plan<'a>(&'a self, wanted: &'a Wanted) -> BoxFuture<'a, Result<Vec<Piece<Bytes>>>> {
        let size = if equalities(&self.table, &wanted.keys).is_empty() { Size::Many } else { Size::Some };
        Box::pin(async move { Ok(pieces(wanted.all_partitions().await?, Bytes::new(), size)) })
    }

    fn open(&'static self, Opening { snapshot, columns, keys, .. }: Opening) -> Result<Box<dyn Reader>> {
        let stored_columns = columns.iter().filter_map(|column| column.checked_sub(1)).collect();
        let equal = equalities(&self.table, &keys);
        Ok(Box::new(Opened {
            stored: self,
            snapshot,
            portion: Portion::WHOLE,
            columns,
            stored_columns,
            equal,
        }))
    }
}

/// The cells that every wanted row has.
fn equalities(table: &Table, keys: &Keys) -> Vec<(usize, Cell)> {
    let wanted_cell = |column: &Column| match column.kind {
        Kind::Integer => keys.integer(column.name).map(Cell::Integer),
        Kind::Text => keys.text(column.name).map(|text| Cell::Text(text.into())),
        Kind::Real | Kind::Boolean | Kind::Timestamp => None,
    };
    let columns = table.columns.iter().enumerate();
    columns.filter_map(|(position, column)| Some((position, wanted_cell(column)?))).collect()
}

impl Reader for Opened {
    /// A table has no index that a scan could use.
    fn is_long(&self) -> bool {
        true
    }

    fn turn_to(&mut self, view: tablestack_tables::View<Database>) {
        self.snapshot = view.tables;
        self.portion = view.portion;
    }

    fn batches(&self, limit: usize) -> Batches<'_> {
        let Stored { table, shape } = self.stored;
        let scan = Scan { table, columns: &self.stored_columns, equal: &self.equal, portion: self.portion };
        let rows = self.snapshot.scan(scan).take(limit);
        shape.weighed_batches(rows, &self.columns, |row| weigh(row), |rows| self.arrays(rows))
    }
}

impl Opened {
    fn arrays(&self, rows: &[Vec<Cell>]) -> Vec<ArrayRef> {
        let kinds = self.stored_columns.iter().map(|&column| self.stored.table.columns[column].kind);
        let mut stored =
            kinds.enumerate().map(|(place, kind)| array(kind, rows.iter().map(|row| &row[place])));
        let partition = || arrays::integers(iter::repeat_n(Some(self.snapshot.here().0), rows.len()));
        self.columns
            .iter()
            .filter_map(|&column| if column == 0 { Some(partition()) } else { stored.next() })
            .collect()
    }
}

fn weigh(row: &[Cell]) -> usize {
    let text_bytes = |cell: &Cell| if let Cell::Text(text) = cell { text.len() } else { 0 };
    size_of_val(row) + row.iter().map(text_bytes).sum::<usize>()
}

fn array<'a>(kind: Kind, cells: impl Iterator<Item = &'a Cell>) -> ArrayRef {
    macro_rules! values {
        ($variant:ident($value:ident) => $as:expr) => {
            cells.map(|cell| if let Cell::$variant($value) = cell { Some($as) } else { None })
        };
    }
    match kind {
        Kind::Integer => arrays::integers(values!(Integer(integer) => *integer)),
        Kind::Real => arrays::reals(values!(Real(real) => *real)),
        Kind::Boolean => arrays::booleans(values!(Boolean(boolean) => *boolean)),
        Kind::Timestamp => arrays::timestamps(values!(Timestamp(micros) => Time(*micros as u64))),
        Kind::Text => arrays::texts(values!(Text(text) => text)),
    }
}
