//! Values in PostgreSQL's two formats: results on their way out, and parameters on their way in.

use crate::error::{Error, Result};
use crate::session::{heading, quote};
use arrow_pg::datatypes::{encode_recordbatch, into_pg_type};
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use pgwire::api::Type;
use pgwire::api::results::{FieldFormat, FieldInfo};
use pgwire::messages::data::{DataRow, FORMAT_CODE_BINARY, RowDescription};
use std::sync::Arc;

/// From 1970 to 2000, where PostgreSQL's times begin.
const MICROS_TO_2000: i64 = 946_684_800_000_000;
const DAYS_TO_2000: i32 = 10_957;

/// Turns batches into rows.
#[derive(Clone)]
pub struct Encoder {
    /// Has only types that PostgreSQL has too.
    schema: SchemaRef,
    fields: Arc<Vec<FieldInfo>>,
}

impl Encoder {
    pub fn new(schema: &Schema, formats: &[i16]) -> Result<Encoder> {
        let columns =
            schema.fields().iter().map(|field| Field::new(field.name(), sendable(field.data_type()), true));
        let schema = Arc::new(Schema::new(columns.collect::<Vec<_>>()));
        let fields = schema.fields().iter().enumerate().map(|(position, field)| {
            let format = if is_binary(formats, position) { FieldFormat::Binary } else { FieldFormat::Text };
            Ok(FieldInfo::new(
                heading(field.name()).into(),
                None,
                None,
                into_pg_type(field.data_type())?,
                format,
            ))
        });
        Ok(Encoder { fields: Arc::new(fields.collect::<Result<_>>()?), schema })
    }

    pub fn description(&self) -> RowDescription {
        RowDescription::new(self.fields.iter().map(Into::into).collect())
    }

    pub fn rows(&self, batch: &RecordBatch) -> Result<impl Iterator<Item = Result<DataRow>> + use<>> {
        let exactly = CastOptions { safe: false, ..CastOptions::default() };
        let columns = batch.columns().iter().zip(self.schema.fields());
        let columns = columns.map(|(column, field)| cast_with_options(column, field.data_type(), &exactly));
        let columns = columns.collect::<Result<_, _>>().map_err(Error::execution)?;
        let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        let batch = RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)
            .map_err(Error::execution)?;
        Ok(encode_recordbatch(self.fields.clone(), batch).map(|row| row.map_err(Error::execution)))
    }
}

fn sendable(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Timestamp(_, zone) => DataType::Timestamp(TimeUnit::Microsecond, zone.clone()),
        DataType::UInt64 => DataType::Int64,
        DataType::Null => DataType::Utf8,
        other if into_pg_type(other).is_err() => DataType::Utf8,
        other => other.clone(),
    }
}

/// The type in which a client is asked for a parameter that is compared with this.
pub fn postgres_type(data_type: &DataType) -> Option<Type> {
    into_pg_type(&sendable(data_type)).ok()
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
        Type::INT2 | Type::INT4 | Type::INT8 => "BIGINT",
        Type::FLOAT4 | Type::FLOAT8 | Type::NUMERIC => "DOUBLE PRECISION",
        Type::BOOL | Type::DATE | Type::TIMESTAMP | Type::TIMESTAMPTZ | Type::INTERVAL => kind.name(),
        _ => return Err(unsupported()),
    };
    let text = match value {
        None => return Ok(format!("CAST(NULL AS {sql_type})")),
        Some(_) if is_binary && *kind == Type::NUMERIC => return Err(unsupported()),
        Some(bytes) if is_binary && sql_type != "TEXT" => from_binary(bytes, kind).ok_or_else(malformed)?,
        Some(bytes) if *kind == Type::INTERVAL => spell_out(str::from_utf8(bytes).map_err(|_| malformed())?),
        Some(bytes) => str::from_utf8(bytes).map_err(|_| malformed())?.into(),
    };
    Ok(if sql_type == "TEXT" { quote(&text) } else { format!("CAST({} AS {sql_type})", quote(&text)) })
}

/// Drivers write an interval's time as `1:02:03.5`, which DataFusion does not read.
fn spell_out(interval: &str) -> String {
    let spell = |word: &str| match word.trim_start_matches(['+', '-']).split(':').collect::<Vec<_>>()[..] {
        [hours, minutes, seconds] => {
            let sign = if word.starts_with('-') { "-" } else { "" };
            format!("{sign}{hours} hours {sign}{minutes} minutes {sign}{seconds} seconds")
        }
        _ => word.into(),
    };
    interval.split_whitespace().map(spell).collect::<Vec<_>>().join(" ")
}

fn from_binary(bytes: &[u8], kind: &Type) -> Option<String> {
    use datafusion::arrow::temporal_conversions::{date32_to_datetime, timestamp_us_to_datetime};
    use postgres_protocol::types::{
        bool_from_sql, float4_from_sql, float8_from_sql, int2_from_sql, int4_from_sql, int8_from_sql,
    };
    let (int4, int8) = (|bytes| int4_from_sql(bytes).ok(), |bytes| int8_from_sql(bytes).ok());
    Some(match *kind {
        Type::BOOL => bool_from_sql(bytes).ok()?.to_string(),
        Type::INT2 => int2_from_sql(bytes).ok()?.to_string(),
        Type::INT4 => int4(bytes)?.to_string(),
        Type::INT8 => int8(bytes)?.to_string(),
        Type::FLOAT4 => float4_from_sql(bytes).ok()?.to_string(),
        Type::FLOAT8 => float8_from_sql(bytes).ok()?.to_string(),
        Type::DATE => date32_to_datetime(int4(bytes)?.checked_add(DAYS_TO_2000)?)?.date().to_string(),
        Type::INTERVAL => {
            let (micros, days, months) =
                (int8(bytes.get(..8)?)?, int4(bytes.get(8..12)?)?, int4(bytes.get(12..)?)?);
            format!("{months} months {days} days {micros} microseconds")
        }
        _ => timestamp_us_to_datetime(int8(bytes)?.checked_add(MICROS_TO_2000)?)?.to_string(),
    })
}
