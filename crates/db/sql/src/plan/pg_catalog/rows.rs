//! The tables of the catalog that have rows.

use crate::catalog::Catalog;
use crate::dialect::{DATABASE, PUBLIC_OIDS, TYPES, Type};
use crate::view::{Column, Kind, PUBLIC, SYS, Shape};
use async_trait::async_trait;
use datafusion::arrow::array::{
    ArrayRef, BooleanArray, Int16Array, Int32Array, Int64Array, RecordBatch, StringArray,
};
use datafusion::catalog::{MemTable, MemorySchemaProvider, SchemaProvider, TableProvider};
use datafusion::error::Result;
use std::fmt;
use std::sync::Arc;

pub const NAME: &str = "pg_catalog";
pub const STANDARD: &str = "information_schema";
/// The oid of `pg_class` itself.
pub const CLASS_OID: i64 = 1259;
const SCHEMAS: [(i64, &str); 3] = [(11, NAME), (2200, PUBLIC), (2201, SYS)];

type Columns = Vec<(&'static str, ArrayRef)>;

/// The tables that describe the catalog, and behind them a schema's `own`. That is the order of PostgreSQL's search path.
pub struct Described {
    catalog: &'static Catalog,
    columns_of: fn(&str, &[Shape]) -> Option<Columns>,
    own: MemorySchemaProvider,
}

impl Described {
    pub fn pg_catalog(catalog: &'static Catalog, own: MemorySchemaProvider) -> Described {
        Described { catalog, columns_of, own }
    }

    pub fn standard(catalog: &'static Catalog, own: MemorySchemaProvider) -> Described {
        Described { catalog, columns_of: standard_columns_of, own }
    }
}

#[async_trait]
impl SchemaProvider for Described {
    fn table_names(&self) -> Vec<String> {
        self.own.table_names()
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        let Some(columns) = (self.columns_of)(name, self.catalog.shapes()) else {
            return self.own.table(name).await;
        };
        let rows =
            RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|(name, it)| (name, it, true)))?;
        Ok(Some(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]])?)))
    }

    fn table_exist(&self, name: &str) -> bool {
        self.own.table_exist(name) || (self.columns_of)(name, &[]).is_some()
    }
}

impl fmt::Debug for Described {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.own.fmt(f)
    }
}

/// Makes each column from each of the rows.
macro_rules! table {
    ($rows:expr, |$row:pat_param| $($name:ident: $array:ident = $value:expr),*) => {
        vec![$({
            #[allow(unused_variables)]
            let values = $rows.map(|$row| Some($value));
            (stringify!($name), Arc::new($array::from_iter(values)) as ArrayRef)
        }),*]
    };
}

/// Each table, with its oid.
pub fn tables(shapes: &[Shape]) -> impl Iterator<Item = (i64, &Shape)> {
    let first_oid = |shape: &Shape| if shape.schema == PUBLIC { PUBLIC_OIDS.start } else { PUBLIC_OIDS.end };
    (0..).zip(shapes).map(move |(position, shape)| (first_oid(shape) + position, shape))
}

#[allow(clippy::needless_question_mark, reason = "`None?` is how a value says that it is null")]
fn columns_of(table: &str, shapes: &[Shape]) -> Option<Columns> {
    let tables = || tables(shapes);
    let descriptions = || {
        tables().flat_map(|(oid, shape)| {
            let texts = [shape.doc].into_iter().chain(shape.columns.iter().map(|column| column.doc));
            (0..).zip(texts).map(move |(number, text)| (oid, number, text))
        })
    };
    let columns = || tables().flat_map(|(oid, shape)| (1..).zip(shape.columns).map(move |it| (oid, it)));
    let schema_oid = |name: &str| SCHEMAS.iter().find(|it| it.1 == name).map_or(0, |it| it.0);
    Some(match table {
        "pg_namespace" => {
            table!(SCHEMAS.into_iter(), |(oid, name)| oid: Int64Array = oid, nspname: StringArray = name)
        }
        "pg_database" => table!([DATABASE].into_iter(), |name|
            datname: StringArray = name,
            datallowconn: BooleanArray = true,
            datistemplate: BooleanArray = false
        ),
        "pg_description" => table!(descriptions(), |(oid, number, text)|
            objoid: Int64Array = oid,
            classoid: Int64Array = CLASS_OID,
            objsubid: Int32Array = number,
            description: StringArray = text
        ),
        "pg_class" => table!(tables(), |(oid, shape)|
            oid: Int64Array = oid,
            relname: StringArray = shape.name,
            relnamespace: Int64Array = schema_oid(shape.schema),
            relkind: StringArray = "r",
            relpersistence: StringArray = "p",
            reloptions: StringArray = None::<&str>?,
            relispartition: BooleanArray = false
        ),
        "pg_attribute" => table!(columns(), |(oid, (number, column))|
            attrelid: Int64Array = oid,
            attname: StringArray = column.name,
            atttypid: Int64Array = type_oid(column),
            attnum: Int16Array = number,
            atttypmod: Int32Array = -1,
            attnotnull: BooleanArray = false,
            atthasdef: BooleanArray = false,
            attlen: Int16Array = match column.kind { Kind::Text => -1, Kind::Boolean => 1, _ => 8 },
            attcollation: Int64Array = collation_of(type_oid(column)),
            attidentity: StringArray = "",
            attgenerated: StringArray = "",
            attisdropped: BooleanArray = false
        ),
        "pg_type" => table!(TYPES.into_iter(), |(kind, oid, array, _)|
            oid: Int64Array = oid,
            typname: StringArray = kind.name(),
            typnamespace: Int64Array = schema_oid(NAME),
            typtype: StringArray = "b",
            typdelim: StringArray = ",",
            typreceive: StringArray = receiver_of(kind),
            typbasetype: Int64Array = 0,
            typelem: Int64Array = 0,
            typnotnull: BooleanArray = false,
            typtypmod: Int32Array = -1,
            typdefault: StringArray = None::<&str>?,
            typcollation: Int64Array = collation_of(oid),
            typrelid: Int64Array = 0,
            typarray: Int64Array = array
        ),
        _ => return None,
    })
}

/// The tables of `information_schema`.
#[allow(clippy::needless_question_mark, reason = "`None?` is how a value says that it is null")]
fn standard_columns_of(table: &str, shapes: &[Shape]) -> Option<Columns> {
    let columns = || shapes.iter().flat_map(|shape| (1..).zip(shape.columns).map(move |it| (shape, it)));
    let type_of = |column| TYPES.iter().find(|it| it.1 == type_oid(column));
    Some(match table {
        "schemata" => table!([NAME, STANDARD, PUBLIC, SYS].into_iter(), |name|
            catalog_name: StringArray = DATABASE,
            schema_name: StringArray = name
        ),
        "tables" => table!(shapes.iter(), |shape|
            table_catalog: StringArray = DATABASE,
            table_schema: StringArray = shape.schema,
            table_name: StringArray = shape.name,
            table_type: StringArray = "BASE TABLE"
        ),
        "columns" => table!(columns(), |(shape, (number, column))|
            table_catalog: StringArray = DATABASE,
            table_schema: StringArray = shape.schema,
            table_name: StringArray = shape.name,
            column_name: StringArray = column.name,
            ordinal_position: Int32Array = number,
            column_default: StringArray = None::<&str>?,
            is_nullable: StringArray = "YES",
            data_type: StringArray = type_of(column)?.3,
            character_maximum_length: Int32Array = None::<i32>?,
            udt_name: StringArray = type_of(column)?.0.name()
        ),
        _ => return None,
    })
}

/// The function by which PostgreSQL reads the type's binary form. Drivers know a type by that name.
fn receiver_of(kind: Type) -> String {
    let joint = if kind == Type::Numeric || kind > Type::Text { "_" } else { "" };
    format!("{kind}{joint}recv")
}

/// Only text has a collation, which is the database's default.
fn collation_of(type_oid: i64) -> i64 {
    if TYPES.iter().any(|it| (it.0, it.1) == (Type::Text, type_oid)) { 100 } else { 0 }
}

fn type_oid(column: &Column) -> i64 {
    let kind = match column.kind {
        Kind::Text => Type::Text,
        Kind::Integer => Type::Int8,
        Kind::Real => Type::Float,
        Kind::Boolean => Type::Bool,
        Kind::Timestamp => Type::Timestamptz,
    };
    TYPES.iter().find(|it| it.0 == kind).map_or(0, |it| it.1)
}
