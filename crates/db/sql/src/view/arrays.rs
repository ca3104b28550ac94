//! Columns of values, as Arrow has them.

use datafusion::arrow::array::{
    BooleanArray, Float64Array, Int64Array, StringArray, TimestampMicrosecondArray,
};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use std::sync::Arc;
use tablestack_schema::Kind;
use tablestack_wire::Time;

pub use datafusion::arrow::array::ArrayRef;

const UTC: &str = "+00:00";

pub(super) fn data_type(kind: Kind) -> DataType {
    match kind {
        Kind::Text => DataType::Utf8,
        Kind::Integer => DataType::Int64,
        Kind::Real => DataType::Float64,
        Kind::Boolean => DataType::Boolean,
        Kind::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, Some(UTC.into())),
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
