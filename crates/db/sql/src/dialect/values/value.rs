//! One value of any type: how it is compared, and how it is written as text.

use super::interval::Interval;
use super::numeric::Numeric;
use super::{float, time};
use chrono::{NaiveDate, NaiveDateTime};
use std::cmp::Ordering;
use std::fmt;

/// A function's arguments borrow their text, and its result owns it.
#[derive(Clone, Copy, Debug, Default)]
pub enum Value<S = String> {
    #[default]
    Null,
    Bool(bool),
    /// Of any width. It is checked against that when it is put into a column.
    Integer(i64),
    Numeric(Numeric),
    Float(f64),
    Text(S),
    Date(NaiveDate),
    Timestamp(NaiveDateTime),
    /// In UTC, which is every session's time zone.
    Timestamptz(NaiveDateTime),
    Interval(Interval),
}

impl<S: AsRef<str>> Value<S> {
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    pub fn borrowed(&self) -> Value<&str> {
        self.map_text(AsRef::as_ref)
    }

    pub fn owned(&self) -> Value {
        self.map_text(|text| text.as_ref().into())
    }

    fn map_text<'a, T>(&'a self, convert: impl FnOnce(&'a S) -> T) -> Value<T> {
        match *self {
            Value::Null => Value::Null,
            Value::Bool(it) => Value::Bool(it),
            Value::Integer(it) => Value::Integer(it),
            Value::Numeric(it) => Value::Numeric(it),
            Value::Float(it) => Value::Float(it),
            Value::Text(ref it) => Value::Text(convert(it)),
            Value::Date(it) => Value::Date(it),
            Value::Timestamp(it) => Value::Timestamp(it),
            Value::Timestamptz(it) => Value::Timestamptz(it),
            Value::Interval(it) => Value::Interval(it),
        }
    }

    /// For two values of one type. Null comes last.
    pub fn compare(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Value::Bool(a), Value::Bool(b)) => a.cmp(b),
            (Value::Integer(a), Value::Integer(b)) => a.cmp(b),
            (Value::Numeric(a), Value::Numeric(b)) => a.compare(*b),
            (Value::Float(a), Value::Float(b)) => float::canonical(*a).total_cmp(&float::canonical(*b)),
            (Value::Text(a), Value::Text(b)) => a.as_ref().cmp(b.as_ref()),
            (Value::Date(a), Value::Date(b)) => a.cmp(b),
            (Value::Timestamp(a), Value::Timestamp(b)) => a.cmp(b),
            (Value::Timestamptz(a), Value::Timestamptz(b)) => a.cmp(b),
            (Value::Interval(a), Value::Interval(b)) => a.length().cmp(&b.length()),
            (a, b) => a.is_null().cmp(&b.is_null()),
        }
    }
}

/// As PostgreSQL sends it to a client.
impl<S: AsRef<str>> fmt::Display for Value<S> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Value::Null => Ok(()),
            Value::Bool(it) => f.write_str(if *it { "t" } else { "f" }),
            Value::Integer(it) => it.fmt(f),
            Value::Numeric(it) => it.fmt(f),
            Value::Float(it) => float::write(*it, f),
            Value::Text(it) => f.write_str(it.as_ref()),
            Value::Date(it) => it.fmt(f),
            Value::Timestamp(it) => time::write(*it, f),
            Value::Timestamptz(it) => time::write(*it, f).and_then(|()| f.write_str("+00")),
            Value::Interval(it) => it.fmt(f),
        }
    }
}
