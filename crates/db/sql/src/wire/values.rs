//! Values in PostgreSQL's two formats: results on their way out, and parameters on their way in.

use super::binary;
use crate::dialect::{self, Column, heading};
use crate::error::{Error, Result};
use crate::session::quote;
use bytes::{BufMut, BytesMut};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{DataType, Schema};
use pgwire::api::Type;
use pgwire::api::results::{FieldFormat, FieldInfo};
use pgwire::messages::data::{DataRow, FORMAT_CODE_BINARY, RowDescription};
use std::fmt::Write;
use std::sync::Arc;

/// Turns rows into messages.
#[derive(Clone)]
pub struct Encoder(Arc<[FieldInfo]>);

impl Encoder {
    pub fn new(schema: &Schema) -> Result<Encoder> {
        let fields = schema.fields().iter().map(|field| {
            let kind = postgres_type(field.data_type())?;
            Ok(FieldInfo::new(heading(field.name()).into(), None, None, kind, FieldFormat::Text))
        });
        fields.collect::<Result<_>>().map(Encoder)
    }

    pub fn with_formats(&self, formats: &[i16]) -> Encoder {
        let fields = self.0.iter().enumerate().map(|(position, field)| {
            let format = if is_binary(formats, position) { FieldFormat::Binary } else { FieldFormat::Text };
            FieldInfo::new(field.name().into(), None, None, field.datatype().clone(), format)
        });
        Encoder(fields.collect())
    }

    pub fn description(&self) -> RowDescription {
        RowDescription::new(self.0.iter().map(Into::into).collect())
    }

    pub fn encode(&self, row: &Row) -> Result<DataRow> {
        let mut data = BytesMut::new();
        for (column, field) in row.columns.iter().zip(self.0.iter()) {
            let (value, start) = (column.get(row.position), data.len());
            data.put_i32(-1);
            match field.format() {
                _ if value.is_null() => continue,
                FieldFormat::Text => write!(data, "{value}").map_err(Error::execution)?,
                FieldFormat::Binary => binary::write(value, field.datatype(), &mut data),
            }
            let length = (data.len() - start - size_of::<i32>()) as i32;
            (&mut data[start..]).put_i32(length);
        }
        Ok(DataRow::new(data, self.0.len() as i16))
    }
}

/// A row that has no format yet, since each `FETCH` from a cursor can ask for another.
pub struct Row {
    columns: Arc<[Column]>,
    position: usize,
}

pub fn rows(batch: &RecordBatch) -> Result<impl Iterator<Item = Result<Row>> + use<>> {
    let columns = batch.columns().iter().map(Column::new).collect::<Result<Arc<[_]>>>()?;
    Ok((0..batch.num_rows()).map(move |position| Ok(Row { columns: columns.clone(), position })))
}

pub fn postgres_type(data_type: &DataType) -> Result<Type> {
    use dialect::Type::*;
    Ok(match dialect::Type::of(data_type)? {
        Bool => Type::BOOL,
        Int2 => Type::INT2,
        Int4 => Type::INT4,
        Int8 => Type::INT8,
        Numeric => Type::NUMERIC,
        Float => Type::FLOAT8,
        Text | Unknown => Type::TEXT,
        Date => Type::DATE,
        Timestamp => Type::TIMESTAMP,
        Timestamptz => Type::TIMESTAMPTZ,
        Interval => Type::INTERVAL,
    })
}

/// One code applies to all positions, and none means text.
pub fn is_binary(formats: &[i16], position: usize) -> bool {
    formats.get(if formats.len() == 1 { 0 } else { position }) == Some(&FORMAT_CODE_BINARY)
}

/// A parameter as a constant of SQL. Whatever the client sent ends up inside one quoted string.
pub fn literal(value: Option<&[u8]>, kind: &Type, is_binary: bool) -> Result<String> {
    let unsupported = || Error::Invalid(format!("a parameter cannot be of type {kind}; send it as text"));
    let malformed = || Error::Protocol(format!("a parameter is not a valid {kind}"));
    let sql_type = match *kind {
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME => "TEXT",
        Type::INT2 | Type::INT4 | Type::INT8 | Type::NUMERIC | Type::FLOAT8 => kind.name(),
        Type::BOOL | Type::DATE | Type::TIMESTAMP | Type::TIMESTAMPTZ | Type::INTERVAL => kind.name(),
        _ => return Err(unsupported()),
    };
    let text = match value {
        None => return Ok(format!("CAST(NULL AS {sql_type})")),
        Some(_) if is_binary && *kind == Type::NUMERIC => return Err(unsupported()),
        // PostgreSQL would ignore the spaces in some places, and not in others.
        Some([.., b' ']) if *kind == Type::BPCHAR => return Err(unsupported()),
        Some(bytes) if is_binary && sql_type != "TEXT" => binary::read(bytes, kind).ok_or_else(malformed)?,
        Some(bytes) => str::from_utf8(bytes).map_err(|_| malformed())?.into(),
    };
    Ok(if sql_type == "TEXT" { quote(&text) } else { format!("CAST({} AS {sql_type})", quote(&text)) })
}
