//! A view's name and columns, and how rows become batches of those.

use super::arrays::{ArrayRef, data_type};
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::error::DataFusionError;
use std::sync::Arc;
use std::{fmt, iter};

pub use tablestack_schema::{Column, Kind};

/// The schema of the declared views. A name without a schema means one of these.
pub const PUBLIC: &str = "public";
/// The schema of the stored tables.
pub const SYS: &str = "sys";

const BATCH_ROWS: usize = 8192;
/// A batch ends with the row that brings it to this size.
const BATCH_BYTES: usize = 1 << 20;

pub type Batches<'a> = Box<dyn Iterator<Item = Result<RecordBatch, DataFusionError>> + Send + 'a>;

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub schema: &'static str,
    pub name: &'static str,
    pub doc: &'static str,
    pub columns: &'static [Column],
}

impl Shape {
    pub(crate) fn all_columns(&self) -> Vec<usize> {
        (0..self.columns.len()).collect()
    }

    pub(crate) fn arrow_schema(&self, columns: &[usize]) -> SchemaRef {
        let columns = columns.iter().map(|&position| &self.columns[position]);
        let fields = columns.map(|column| Field::new(column.name, data_type(column.kind), true));
        Arc::new(Schema::new(fields.collect::<Vec<_>>()))
    }

    /// Cuts rows into batches. `values` makes one column of some rows, and runs only for the wanted columns.
    /// `weigh` says by how many bytes a row grows then.
    pub fn batches<'a, R: 'a>(
        self,
        rows: impl Iterator<Item = R> + Send + 'a,
        columns: &'a [usize],
        weigh: impl Fn(&R) -> usize + Send + 'a,
        values: fn(&str, &[R]) -> ArrayRef,
    ) -> Batches<'a> {
        let arrays =
            move |rows: &[R]| columns.iter().map(|&it| values(self.columns[it].name, rows)).collect();
        self.weighed_batches(rows, columns, weigh, arrays)
    }

    /// Cuts rows that may be large into batches. `arrays` makes all the wanted columns of some rows.
    pub(crate) fn weighed_batches<'a, R: 'a>(
        self,
        mut rows: impl Iterator<Item = R> + Send + 'a,
        columns: &[usize],
        weigh: impl Fn(&R) -> usize + Send + 'a,
        arrays: impl Fn(&[R]) -> Vec<ArrayRef> + Send + 'a,
    ) -> Batches<'a> {
        let schema = self.arrow_schema(columns);
        Box::new(iter::from_fn(move || {
            let rows = take_batch(&mut rows, &weigh);
            (!rows.is_empty()).then(|| {
                let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
                Ok(RecordBatch::try_new_with_options(schema.clone(), arrays(&rows), &options)?)
            })
        }))
    }
}

/// How many of these rows make the next batch.
pub(super) fn batch_len<R>(rows: &[R], weigh: fn(&R) -> usize) -> usize {
    take_batch(&mut rows.iter(), |row| weigh(row)).len()
}

fn take_batch<R>(rows: &mut impl Iterator<Item = R>, weigh: impl Fn(&R) -> usize) -> Vec<R> {
    let mut batch = Vec::new();
    let mut bytes = 0;
    while batch.len() < BATCH_ROWS
        && bytes < BATCH_BYTES
        && let Some(row) = rows.next()
    {
        bytes += weigh(&row);
        batch.push(row);
    }
    batch
}

/// The shortest name by which a query can call it.
impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.schema {
            PUBLIC => f.write_str(self.name),
            schema => write!(f, "{schema}.{}", self.name),
        }
    }
}
