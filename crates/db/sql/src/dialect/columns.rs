//! Values to and from Arrow's arrays.

use super::types::Type;
use super::values::{Interval, Numeric, Value, fit, time};
use crate::error::{Error, Result};
use chrono::{DateTime, NaiveDate, NaiveDateTime};
use datafusion::arrow::array::*;
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{Date32Type, IntervalMonthDayNano};
use datafusion::error::DataFusionError;
use std::sync::Arc;

/// An array whose type has been looked up once, for all its rows.
pub struct Column {
    nulls: Option<NullBuffer>,
    values: Values,
}

enum Values {
    Unknown,
    Bool(BooleanArray),
    Int2(Int16Array),
    Int4(Int32Array),
    Int8(Int64Array),
    Numeric(Decimal256Array),
    Float(Float64Array),
    Text(StringArray),
    Date(Date32Array),
    Timestamp(TimestampMicrosecondArray),
    Timestamptz(TimestampMicrosecondArray),
    Interval(IntervalMonthDayNanoArray),
}

impl Column {
    pub fn new(array: &ArrayRef) -> Result<Column> {
        let kind = Type::of(array.data_type())?;
        let exactly = CastOptions { safe: false, ..CastOptions::default() };
        let array = cast_with_options(array, &kind.arrow(), &exactly).map_err(DataFusionError::from)?;
        let values = match kind {
            Type::Unknown => Values::Unknown,
            Type::Bool => Values::Bool(array.as_boolean().clone()),
            Type::Int2 => Values::Int2(array.as_primitive().clone()),
            Type::Int4 => Values::Int4(array.as_primitive().clone()),
            Type::Int8 => Values::Int8(array.as_primitive().clone()),
            Type::Numeric => Values::Numeric(array.as_primitive().clone()),
            Type::Float => Values::Float(array.as_primitive().clone()),
            Type::Text => Values::Text(array.as_string().clone()),
            Type::Date => Values::Date(array.as_primitive().clone()),
            Type::Timestamp => Values::Timestamp(array.as_primitive().clone()),
            Type::Timestamptz => Values::Timestamptz(array.as_primitive().clone()),
            Type::Interval => Values::Interval(array.as_primitive().clone()),
        };
        Ok(Column { nulls: array.nulls().cloned(), values })
    }

    pub fn get(&self, row: usize) -> Value<&str> {
        if self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            return Value::Null;
        }
        let moment =
            |micros| DateTime::from_timestamp_micros(micros).map_or(NaiveDateTime::MAX, |it| it.naive_utc());
        match &self.values {
            Values::Unknown => Value::Null,
            Values::Bool(all) => Value::Bool(all.value(row)),
            Values::Int2(all) => Value::Integer(all.value(row).into()),
            Values::Int4(all) => Value::Integer(all.value(row).into()),
            Values::Int8(all) => Value::Integer(all.value(row)),
            Values::Numeric(all) => Value::Numeric(Numeric::unpack(all.value(row))),
            Values::Float(all) => Value::Float(all.value(row)),
            Values::Text(all) => Value::Text(all.value(row)),
            Values::Date(all) => Value::Date(all.value_as_date(row).unwrap_or(NaiveDate::MAX)),
            Values::Timestamp(all) => Value::Timestamp(moment(all.value(row))),
            Values::Timestamptz(all) => Value::Timestamptz(moment(all.value(row))),
            Values::Interval(all) => {
                let IntervalMonthDayNano { months, days, nanoseconds } = all.value(row);
                Value::Interval(Interval { months, days, micros: nanoseconds / 1000 })
            }
        }
    }
}

/// Fails if one of the values is outside the range of `kind`.
pub fn array_of(kind: Type, values: impl Iterator<Item = Result<Value>>) -> Result<ArrayRef> {
    macro_rules! collect {
        ($array:ty, $pattern:pat => $cell:expr) => {
            values
                .map(|value| match value? {
                    Value::Null => Ok(None),
                    $pattern => fit($cell, kind.name()).map(Some),
                    other => Err(Error::Execution(format!("{other} is not of type {kind}"))),
                })
                .collect::<Result<$array>>()?
        };
    }
    Ok(match kind {
        Type::Unknown => Arc::new(NullArray::new(values.count())),
        Type::Bool => Arc::new(collect!(BooleanArray, Value::Bool(it) => Some(it))),
        Type::Int2 => Arc::new(collect!(Int16Array, Value::Integer(it) => i16::try_from(it).ok())),
        Type::Int4 => Arc::new(collect!(Int32Array, Value::Integer(it) => i32::try_from(it).ok())),
        Type::Int8 => Arc::new(collect!(Int64Array, Value::Integer(it) => Some(it))),
        Type::Numeric => Arc::new(
            collect!(Decimal256Array, Value::Numeric(it) => Some(it.pack()?)).with_data_type(kind.arrow()),
        ),
        Type::Float => Arc::new(collect!(Float64Array, Value::Float(it) => Some(it))),
        Type::Text => Arc::new(collect!(StringArray, Value::Text(it) => Some(it))),
        Type::Date => Arc::new(
            collect!(Date32Array, Value::Date(it) => Some(Date32Type::from_naive_date(time::in_range(it)?))),
        ),
        Type::Timestamp | Type::Timestamptz => {
            let all = collect!(TimestampMicrosecondArray, Value::Timestamp(it) | Value::Timestamptz(it) => {
                Some(time::in_range(it)?.and_utc().timestamp_micros())
            });
            Arc::new(all.with_data_type(kind.arrow()))
        }
        Type::Interval => Arc::new(collect!(IntervalMonthDayNanoArray, Value::Interval(it) => {
            it.micros.checked_mul(1000).map(|nanos| IntervalMonthDayNano::new(it.months, it.days, nanos))
        })),
    })
}
