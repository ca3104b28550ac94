//! The types that there are, and which of them turn into which others unasked.

use crate::error::{Error, Result};
use datafusion::arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use serde::{Deserialize, Serialize};
use std::fmt;

use super::values::Numeric;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Type {
    /// Of `NULL`, a quoted string or a parameter, until its place says what it is.
    Unknown,
    Bool,
    Int2,
    Int4,
    Int8,
    Numeric,
    Float,
    Text,
    Date,
    Timestamp,
    Timestamptz,
    Interval,
}

use Type::*;

impl Type {
    pub const ALL: &[Type] =
        &[Bool, Int2, Int4, Int8, Numeric, Float, Text, Date, Timestamp, Timestamptz, Interval];
    pub const INTEGERS: &[Type] = &[Int2, Int4, Int8];

    /// DataFusion's own functions and tables have a few more forms of these than [`Type::arrow`] gives.
    pub fn of(arrow: &DataType) -> Result<Type> {
        Ok(match arrow {
            DataType::Null => Unknown,
            DataType::Boolean => Bool,
            DataType::Int16 => Int2,
            DataType::Int32 => Int4,
            DataType::Int64 | DataType::UInt64 => Int8,
            DataType::Float64 => Float,
            DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View => Text,
            DataType::Date32 => Date,
            DataType::Timestamp(_, None) => Timestamp,
            DataType::Timestamp(_, Some(_)) => Timestamptz,
            DataType::Interval(IntervalUnit::MonthDayNano) => Interval,
            packed if *packed == Numeric::PACKED => Numeric,
            other => return Err(Error::Invalid(format!("there is no type {other}"))),
        })
    }

    pub fn arrow(self) -> DataType {
        match self {
            Unknown => DataType::Null,
            Bool => DataType::Boolean,
            Int2 => DataType::Int16,
            Int4 => DataType::Int32,
            Int8 => DataType::Int64,
            Numeric => Numeric::PACKED,
            Float => DataType::Float64,
            Text => DataType::Utf8,
            Date => DataType::Date32,
            Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
            Interval => DataType::Interval(IntervalUnit::MonthDayNano),
        }
    }

    /// PostgreSQL's short name, which is also the name of the function that casts to it.
    pub fn name(self) -> &'static str {
        match self {
            Unknown => "unknown",
            Bool => "bool",
            Int2 => "int2",
            Int4 => "int4",
            Int8 => "int8",
            Numeric => "numeric",
            Float => "float8",
            Text => "text",
            Date => "date",
            Timestamp => "timestamp",
            Timestamptz => "timestamptz",
            Interval => "interval",
        }
    }

    /// The type that PostgreSQL prefers among those of this one's category.
    pub fn preferred(self) -> Type {
        match self {
            Int2 | Int4 | Int8 | Numeric => Float,
            Date | Timestamp => Timestamptz,
            alone => alone,
        }
    }

    /// Whether a value of this type is cast to `other` without being asked.
    pub fn promotes_to(self, other: Type) -> bool {
        self == Unknown || (self.preferred() == other.preferred() && self <= other)
    }

    /// Whether equal values can look different, as `1.0` and `1.00`, `0` and `-0`, or `1 day` and `24:00:00` do.
    pub fn has_synonyms(self) -> bool {
        matches!(self, Numeric | Float | Interval)
    }

    /// The type of a `CASE` or a `UNION` of these, and the one in which they are compared.
    pub fn common(types: impl IntoIterator<Item = Type>) -> Result<Type> {
        let widest = types.into_iter().try_fold(Unknown, |one, other| match one.min(other) {
            narrower if narrower.promotes_to(one.max(other)) => Ok(one.max(other)),
            _ => Err(Error::Invalid(format!("the types {one} and {other} do not match; cast one of them"))),
        })?;
        Ok(if widest == Unknown { Text } else { widest })
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
