//! Values in PostgreSQL's two formats: results on their way out, and parameters on their way in.

use super::binary;
use crate::dialect::{self, Column, heading};
use crate::error::{Error, Result};
use crate::session::quote;
use bytes::{BufMut, BytesMut};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::Schema;
use pgwire::api::Type;
use pgwire::api::results::{FieldFormat, FieldInfo};
use pgwire::messages::data::{DataRow, FORMAT_CODE_BINARY, FORMAT_CODE_TEXT, RowDescription};
use std::fmt::Write;
use std::sync::Arc;

/// Turns rows into messages.
#[derive(Clone)]
pub struct Encoder(Arc<[FieldInfo]>);

impl Encoder {
    pub fn new(schema: &Schema) -> Result<Encoder> {
        let fields = schema.fields().iter().map(|field| {
            let kind = postgres_type(dialect::Type::of(field.data_type())?);
            Ok(FieldInfo::new(heading(field.name()).into(), None, None, kind, FieldFormat::Text))
        });
        fields.collect::<Result<_>>().map(Encoder)
    }

    pub fn with_formats(&self, formats: &[i16]) -> Result<Encoder> {
        check_formats(formats, self.0.len())?;
        let fields = self.0.iter().enumerate().map(|(position, field)| {
            let format = if is_binary(formats, position) { FieldFormat::Binary } else { FieldFormat::Text };
            FieldInfo::new(field.name().into(), None, None, field.datatype().clone(), format)
                .with_type_size(size_of_type(field.datatype()))
        });
        Ok(Encoder(fields.collect()))
    }

    pub fn names(&self) -> impl ExactSizeIterator<Item = &str> {
        self.0.iter().map(FieldInfo::name)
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

impl Row {
    pub fn texts(&self) -> impl ExactSizeIterator<Item = Option<String>> {
        let values = self.columns.iter().map(|column| column.get(self.position));
        values.map(|value| (!value.is_null()).then(|| value.to_string()))
    }
}

pub fn rows(batch: &RecordBatch) -> Result<impl Iterator<Item = Result<Row>> + use<>> {
    let columns = batch.columns().iter().map(Column::new).collect::<Result<Arc<[_]>>>()?;
    Ok((0..batch.num_rows()).map(move |position| Ok(Row { columns: columns.clone(), position })))
}

pub fn postgres_type(kind: dialect::Type) -> Type {
    use dialect::Type::*;
    match kind {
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
    }
}

/// In bytes, or -1 if it varies.
fn size_of_type(kind: &Type) -> i16 {
    match *kind {
        Type::BOOL => 1,
        Type::INT2 => 2,
        Type::INT4 | Type::DATE => 4,
        Type::INT8 | Type::FLOAT8 | Type::TIMESTAMP | Type::TIMESTAMPTZ => 8,
        Type::INTERVAL => 16,
        _ => -1,
    }
}

/// The type of a parameter that the client has declared.
pub fn dialect_type(kind: &Type) -> Result<dialect::Type> {
    if [Type::VARCHAR, Type::BPCHAR, Type::NAME].contains(kind) {
        return Ok(dialect::Type::Text);
    }
    dialect::Type::ALL.iter().copied().find(|&it| postgres_type(it) == *kind).ok_or_else(|| unsupported(kind))
}

fn unsupported(kind: &Type) -> Error {
    Error::Invalid(format!("a parameter cannot be of type {kind}; send it as text, without a type"))
}

pub fn check_formats(formats: &[i16], values: usize) -> Result<()> {
    if formats.len() > 1 && formats.len() != values {
        return Err(Error::Protocol(format!("there are {} format codes for {values} values", formats.len())));
    }
    match formats.iter().find(|code| ![FORMAT_CODE_TEXT, FORMAT_CODE_BINARY].contains(code)) {
        Some(code) => Err(Error::Protocol(format!("there is no format with the code {code}"))),
        None => Ok(()),
    }
}

/// One code applies to all positions, and none means text.
pub fn is_binary(formats: &[i16], position: usize) -> bool {
    formats.get(if formats.len() == 1 { 0 } else { position }) == Some(&FORMAT_CODE_BINARY)
}

/// A parameter as a constant of its type. Whatever the client sent ends up inside one quoted string.
pub fn literal(value: Option<&[u8]>, kind: &Type, is_binary: bool) -> Result<String> {
    let sql_type = dialect_type(kind)?;
    let text = match value {
        None => return Ok(format!("CAST(NULL AS {sql_type})")),
        // PostgreSQL would ignore the spaces in some places, and not in others.
        Some([.., b' ']) if *kind == Type::BPCHAR => return Err(unsupported(kind)),
        Some(bytes) if is_binary && sql_type != dialect::Type::Text => binary::read(bytes, kind)
            .ok_or_else(|| Error::Protocol(format!("a parameter is not a valid {kind}")))?,
        Some(bytes) => {
            str::from_utf8(bytes).ok().filter(|it| !it.contains('\0')).ok_or(Error::NotUtf8)?.into()
        }
    };
    Ok(format!("CAST({} AS {sql_type})", quote(&text)))
}
