//! Columns of values, as Arrow has them.

use datafusion::arrow::array::{
    BooleanArray, Float64Array, Int64Array, StringBuilder, TimestampMicrosecondArray,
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

/// PostgreSQL's text has no NULs, and its clients end a value at the first.
pub fn texts<T: AsRef<str>>(values: impl Iterator<Item = Option<T>>) -> ArrayRef {
    let mut texts = StringBuilder::with_capacity(values.size_hint().0, 0);
    for value in values {
        match value.as_ref().map(T::as_ref) {
            Some(text) if text.contains('\0') => texts.append_value(text.replace('\0', "\u{fffd}")),
            text => texts.append_option(text),
        }
    }
    Arc::new(texts.finish())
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

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::AsArray;

    #[test]
    fn a_nul_is_replaced_and_what_follows_it_stays() {
        let texts = super::texts([Some("a\0b"), None, Some("c")].into_iter());
        assert_eq!(Vec::from_iter(texts.as_string::<i32>()), [Some("a\u{fffd}b"), None, Some("c")]);
    }
}
