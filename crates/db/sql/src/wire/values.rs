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

/// Turns batches into rows.
#[derive(Clone)]
pub struct Encoder(Arc<[FieldInfo]>);

impl Encoder {
    pub fn new(schema: &Schema, formats: &[i16]) -> Result<Encoder> {
        let fields = schema.fields().iter().enumerate().map(|(position, field)| {
            let format = if is_binary(formats, position) { FieldFormat::Binary } else { FieldFormat::Text };
            Ok(FieldInfo::new(
                heading(field.name()).into(),
                None,
                None,
                postgres_type(field.data_type())?,
                format,
            ))
        });
        fields.collect::<Result<_>>().map(Encoder)
    }

    pub fn description(&self) -> RowDescription {
        RowDescription::new(self.0.iter().map(Into::into).collect())
    }

    pub fn rows(&self, batch: &RecordBatch) -> Result<impl Iterator<Item = Result<DataRow>> + use<>> {
        let (columns, fields) =
            (batch.columns().iter().map(Column::new).collect::<Result<Vec<_>>>()?, self.0.clone());
        Ok((0..batch.num_rows()).map(move |row| {
            let mut data = BytesMut::new();
            for (column, field) in columns.iter().zip(fields.iter()) {
                let (value, start) = (column.get(row), data.len());
                data.put_i32(-1);
                match field.format() {
                    _ if value.is_null() => continue,
                    FieldFormat::Text => write!(data, "{value}").map_err(Error::execution)?,
                    FieldFormat::Binary => binary::write(value, field.datatype(), &mut data),
                }
                let length = (data.len() - start - size_of::<i32>()) as i32;
                (&mut data[start..]).put_i32(length);
            }
            Ok(DataRow::new(data, fields.len() as i16))
        }))
    }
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
        Some(bytes) if is_binary && sql_type != "TEXT" => binary::read(bytes, kind).ok_or_else(malformed)?,
        Some(bytes) => str::from_utf8(bytes).map_err(|_| malformed())?.into(),
    };
    Ok(if sql_type == "TEXT" { quote(&text) } else { format!("CAST({} AS {sql_type})", quote(&text)) })
}
