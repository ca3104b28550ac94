//! How a table is declared. One declaration gives its schema, its documentation and its rows' values.

use super::{Piece, Source, Wanted};
use crate::error::Result;
use datafusion::arrow::array::{
    ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, RecordBatchOptions, StringArray,
    TimestampMicrosecondArray,
};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use datafusion::error::DataFusionError;
use futures::future::BoxFuture;
use std::sync::Arc;
use tablestack_protocol::Time;

const BATCH_ROWS: usize = 8192;
const UTC: &str = "+00:00";

#[derive(Debug)]
pub struct Table {
    pub name: &'static str,
    pub doc: &'static str,
    pub columns: &'static [Column],
    pub origin: Origin,
}

#[derive(Debug)]
pub struct Column {
    pub name: &'static str,
    pub kind: Kind,
    pub doc: &'static str,
}

pub type Batches<'a> = Box<dyn Iterator<Item = Result<RecordBatch, DataFusionError>> + Send + 'a>;

#[derive(Debug)]
pub enum Origin {
    /// Its rows are read where they are. `plan` runs on the coordinator, and `scan` on each piece's image.
    Scanned {
        plan: fn(&Wanted) -> BoxFuture<'_, Result<Vec<Piece>>>,
        scan: for<'a> fn(&'a Source, &'a [usize], usize) -> Batches<'a>,
    },
    /// Each of its rows is put together from several places, by the coordinator.
    Gathered(fn(&Wanted) -> BoxFuture<'_, Result<Vec<RecordBatch>>>),
}

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    Text,
    Integer,
    Real,
    Boolean,
    Timestamp,
}

impl Kind {
    pub fn sql_name(self) -> &'static str {
        match self {
            Kind::Text => "text",
            Kind::Integer => "bigint",
            Kind::Real => "double precision",
            Kind::Boolean => "boolean",
            Kind::Timestamp => "timestamp with time zone",
        }
    }

    fn data_type(self) -> DataType {
        match self {
            Kind::Text => DataType::Utf8,
            Kind::Integer => DataType::Int64,
            Kind::Real => DataType::Float64,
            Kind::Boolean => DataType::Boolean,
            Kind::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, Some(UTC.into())),
        }
    }
}

impl Table {
    pub fn all_columns(&self) -> Vec<usize> {
        (0..self.columns.len()).collect()
    }

    pub fn schema(&self, columns: &[usize]) -> SchemaRef {
        let columns = columns.iter().map(|&position| &self.columns[position]);
        let fields = columns.map(|column| Field::new(column.name, column.kind.data_type(), true));
        Arc::new(Schema::new(fields.collect::<Vec<_>>()))
    }

    /// Cuts rows into batches. `values` makes one column of some rows, and runs only for those wanted.
    pub fn batches<'a, R: 'a>(
        &'static self,
        mut rows: impl Iterator<Item = R> + Send + 'a,
        columns: &'a [usize],
        values: fn(&str, &[R]) -> ArrayRef,
    ) -> Batches<'a> {
        let schema = self.schema(columns);
        Box::new(std::iter::from_fn(move || {
            let rows: Vec<R> = rows.by_ref().take(BATCH_ROWS).collect();
            (!rows.is_empty()).then(|| {
                let arrays = columns.iter().map(|&column| values(self.columns[column].name, &rows)).collect();
                let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
                Ok(RecordBatch::try_new_with_options(schema.clone(), arrays, &options)?)
            })
        }))
    }
}

pub fn texts<T: AsRef<str>>(values: impl Iterator<Item = Option<T>>) -> ArrayRef {
    Arc::new(values.collect::<StringArray>())
}

pub fn integers<T: TryInto<i64>>(values: impl Iterator<Item = Option<T>>) -> ArrayRef {
    Arc::new(values.map(|value| value?.try_into().ok()).collect::<Int64Array>())
}

pub fn reals(values: impl Iterator<Item = Option<f64>>) -> ArrayRef {
    Arc::new(values.collect::<Float64Array>())
}

pub fn booleans(values: impl Iterator<Item = Option<bool>>) -> ArrayRef {
    Arc::new(values.collect::<BooleanArray>())
}

pub fn timestamps(values: impl Iterator<Item = Option<Time>>) -> ArrayRef {
    let micros = values.map(|time| Some(time?.0 as i64));
    Arc::new(micros.collect::<TimestampMicrosecondArray>().with_timezone(UTC))
}

/// Declares a [`Table`]: `STATIC = "name", origin(functions) |row: Row| { column: Kind = value, ... }`.
///
/// The origin is `scanned(plan, rows)` or `gathered(rows)`: see [`Origin`]. A value is null if a `?` in
/// it meets `None`.
macro_rules! table {
    (
        $(#[doc = $doc:literal])+
        $table:ident = $name:literal, $origin:ident($($function:path),+) |$row:ident: $type:ty| {
            $($(#[doc = $column_doc:literal])+ $column:ident: $kind:ident = $value:expr,)+
        }
    ) => {
        pub static $table: $crate::tables::Table = {
            use $crate::tables::declare::{Column, Kind};

            #[allow(clippy::needless_question_mark, reason = "that is how a value says that it may be null")]
            fn values(column: &str, rows: &[$type]) -> datafusion::arrow::array::ArrayRef {
                match column {
                    $(stringify!($column) => table!(@array $kind)(rows.iter().map(|$row| Some($value))),)+
                    _ => unreachable!("the name is one of the table's own"),
                }
            }

            $crate::tables::Table {
                name: $name,
                doc: concat!($($doc),+).trim_ascii(),
                columns: &[$(
                    Column { name: stringify!($column), kind: Kind::$kind, doc: concat!($($column_doc),+).trim_ascii() }
                ),+],
                origin: table!(@$origin $table, values, $($function),+),
            }
        };
    };
    (@scanned $table:ident, $values:ident, $plan:path, $rows:path) => {
        $crate::tables::Origin::Scanned {
            plan: |wanted| Box::pin($plan(wanted)),
            scan: |source, columns, limit| $table.batches($rows(source).take(limit), columns, $values),
        }
    };
    (@gathered $table:ident, $values:ident, $rows:path) => {
        $crate::tables::Origin::Gathered(|wanted| Box::pin(async move {
            let rows = $rows(wanted).await?.into_iter();
            Ok($table.batches(rows, &wanted.columns, $values).collect::<Result<_, _>>()?)
        }))
    };
    (@array Text) => { $crate::tables::declare::texts };
    (@array Integer) => { $crate::tables::declare::integers };
    (@array Real) => { $crate::tables::declare::reals };
    (@array Boolean) => { $crate::tables::declare::booleans };
    (@array Timestamp) => { $crate::tables::declare::timestamps };
}
