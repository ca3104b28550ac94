//! Casts. Each is a function with the name of the type that it gives.

use super::catalog::Catalog;
use crate::dialect::types::Type;
use crate::dialect::values::{Interval, Numeric, Value, float, time, unreadable};
use crate::error::{Error, Result};
use chrono::NaiveTime;

pub fn add(catalog: &mut Catalog) {
    add_numbers(catalog);
    functions! { catalog;
        "bool"(it: Bool) -> Bool = it;
        "bool"(it: Int4) -> Bool = it != 0;
        "bool"(text: Text) -> Bool = boolean(text)?;

        "text"(it: Bool) -> Text = it.to_string();
        "text" | "as sent"(it: Any) -> Text = it.to_string();

        "date"(it: Date) -> Date = it;
        "date"(it: Moment) -> Date = it.date();
        "date"(text: Text) -> Date = time::parse(text)?.local.date();
        "timestamp"(it: Date) -> Timestamp = it.and_time(NaiveTime::MIN);
        "timestamp"(it: Moment) -> Timestamp = it;
        "timestamp"(text: Text) -> Timestamp = time::parse(text)?.local;
        "timestamptz"(it: Date) -> Timestamptz = it.and_time(NaiveTime::MIN);
        "timestamptz"(it: Moment) -> Timestamptz = it;
        "timestamptz"(text: Text) -> Timestamptz = time::parse(text)?.utc;
        "interval"(it: Interval) -> Interval = it;
        "interval"(text: Text) -> Interval = Interval::parse(text)?;

        "comparable"(it: Numeric) -> Numeric = it.trimmed();
        "comparable"(it: Float) -> Float = float::canonical(it);
        "comparable"(it: Interval) -> Numeric = Numeric::new(it.length(), 0);
    }
    let advice = "write extract(epoch from ...) for seconds";
    let times: &[Type] = &[Type::Date, Type::Timestamp, Type::Timestamptz, Type::Interval];
    catalog.refuse(&["int4", "int8", "numeric", "float8"], &[times], advice);
}

fn add_numbers(catalog: &mut Catalog) {
    functions! { catalog;
        "int2"(it: Integer) -> Int2 = it;
        "int2"(it: Numeric) -> Int2 = it.to_integer()?;
        "int2"(it: Float) -> Int2 = float::to_integer(it)?;
        "int2"(text: Text) -> Int2 = integer(text)?;
        "int4"(it: Bool) -> Int4 = it.into();
        "int4"(it: Integer) -> Int4 = it;
        "int4"(it: Numeric) -> Int4 = it.to_integer()?;
        "int4"(it: Float) -> Int4 = float::to_integer(it)?;
        "int4"(text: Text) -> Int4 = integer(text)?;
        "int8"(it: Integer) -> Int8 = it;
        "int8"(it: Numeric) -> Int8 = it.to_integer()?;
        "int8"(it: Float) -> Int8 = float::to_integer(it)?;
        "int8"(text: Text) -> Int8 = integer(text)?;
        "numeric"(it: Integer) -> Numeric = it.into();
        "numeric"(it: Numeric) -> Numeric = it;
        "numeric"(it: Float) -> Numeric = Numeric::from_float(it)?;
        "numeric"(text: Text) -> Numeric = Numeric::parse(text)?;
        "numeric"(it: Numeric, precision: Int4, scale: Int4) -> Numeric = it.limit(precision, scale)?;
        "float8"(it: Integer) -> Float = it as f64;
        "float8"(it: Numeric) -> Float = it.to_float();
        "float8"(it: Float) -> Float = it;
        "float8"(text: Text) -> Float = float::parse(text)?;
    }
}

fn integer(text: &str) -> Result<i64> {
    text.trim_ascii().parse().map_err(|_| unreadable(text, "-12"))
}

fn boolean(text: &str) -> Result<bool> {
    match text.trim_ascii().to_ascii_lowercase().as_str() {
        "t" | "true" | "y" | "yes" | "on" | "1" => Ok(true),
        "f" | "false" | "n" | "no" | "off" | "0" => Ok(false),
        _ => Err(unreadable(text, "true")),
    }
}
