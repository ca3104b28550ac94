//! PostgreSQL's binary format of values.

use crate::dialect::Value;
use bytes::{BufMut, BytesMut};
use chrono::Datelike;
use pgwire::api::Type;

/// From 1970 to 2000, where PostgreSQL's times begin.
const MICROS_TO_2000: i64 = 946_684_800_000_000;
const DAYS_TO_2000: i32 = 10_957;
const DAYS_FROM_YEAR_1_TO_2000: i32 = 730_120;
const NEGATIVE: i16 = 0x4000;
/// No `numeric` of the dialect has so many digits. The limit keeps eight bytes from becoming a huge text.
const LONGEST: i32 = 100;

pub fn write(value: Value<&str>, kind: &Type, out: &mut BytesMut) {
    match value {
        Value::Null => {}
        Value::Bool(it) => out.put_u8(it.into()),
        Value::Integer(it) if *kind == Type::INT2 => out.put_i16(it as i16),
        Value::Integer(it) if *kind == Type::INT4 => out.put_i32(it as i32),
        Value::Integer(it) => out.put_i64(it),
        Value::Numeric(it) => write_numeric(&it.to_string(), out),
        Value::Float(it) => out.put_f64(it),
        Value::Text(it) => out.put_slice(it.as_bytes()),
        Value::Date(it) => out.put_i32(it.num_days_from_ce() - DAYS_FROM_YEAR_1_TO_2000),
        Value::Timestamp(it) | Value::Timestamptz(it) => {
            out.put_i64(it.and_utc().timestamp_micros() - MICROS_TO_2000)
        }
        Value::Interval(it) => {
            out.put_i64(it.micros);
            out.put_i32(it.days);
            out.put_i32(it.months);
        }
    }
}

/// Digits of base 10,000, after their number, the position of the first, the sign and the scale.
/// Neither the first digit nor the last is a zero.
fn write_numeric(text: &str, out: &mut BytesMut) {
    let unsigned = text.trim_start_matches('-');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let (before, after) = (whole.len().next_multiple_of(4), fraction.len().next_multiple_of(4));
    let digits = format!("{whole:0>before$}{fraction:0<after$}");
    let sign = if text.starts_with('-') { NEGATIVE } else { 0 };
    let value = |four: &[u8]| four.iter().fold(0, |sum, digit| 10 * sum + i16::from(digit - b'0'));
    let mut words: Vec<_> = digits.as_bytes().chunks(4).map(value).skip_while(|&word| word == 0).collect();
    let weight = if words.is_empty() { 0 } else { words.len() as i16 - (after / 4) as i16 - 1 };
    while words.pop_if(|word| *word == 0).is_some() {}
    for word in [words.len() as i16, weight, sign, fraction.len() as i16].into_iter().chain(words) {
        out.put_i16(word);
    }
}

/// The text has as many places as the scale says. It may be no number that the dialect takes.
fn read_numeric(bytes: &[u8]) -> Option<String> {
    let (words, []) = bytes.as_chunks() else { return None };
    let words: Vec<_> = words.iter().map(|&word| i32::from(i16::from_be_bytes(word))).collect();
    let &[count, weight @ ..LONGEST, sign, scale @ 0..LONGEST, ref digits @ ..] = &words[..] else {
        return None;
    };
    if usize::try_from(count) != Ok(digits.len()) || !digits.iter().all(|it| (0..10_000).contains(it)) {
        return None;
    }
    let sign = match sign as i16 {
        0 => "",
        NEGATIVE => "-",
        _ => return None,
    };
    let four = |power: i32| {
        let digit = usize::try_from(weight - power).ok().and_then(|position| digits.get(position));
        format!("{:04}", digit.unwrap_or(&0))
    };
    let whole: String = (0..=weight).rev().map(four).collect();
    let fraction: String = (1..=(scale + 3) / 4).map(|place| four(-place)).collect();
    Some(format!("{sign}{:0>1}.{}", whole.trim_start_matches('0'), &fraction[..scale as usize]))
}

/// A parameter's text.
pub fn read(bytes: &[u8], kind: &Type) -> Option<String> {
    use datafusion::arrow::temporal_conversions::{date32_to_datetime, timestamp_us_to_datetime};
    use postgres_protocol::types::{
        bool_from_sql, float8_from_sql, int2_from_sql, int4_from_sql, int8_from_sql,
    };
    let (int4, int8) = (|bytes| int4_from_sql(bytes).ok(), |bytes| int8_from_sql(bytes).ok());
    Some(match *kind {
        Type::BOOL => bool_from_sql(bytes).ok()?.to_string(),
        Type::INT2 => int2_from_sql(bytes).ok()?.to_string(),
        Type::INT4 => int4(bytes)?.to_string(),
        Type::INT8 => int8(bytes)?.to_string(),
        Type::FLOAT8 => float8_from_sql(bytes).ok()?.to_string(),
        Type::NUMERIC => read_numeric(bytes)?,
        Type::DATE => date32_to_datetime(int4(bytes)?.checked_add(DAYS_TO_2000)?)?.date().to_string(),
        Type::INTERVAL => {
            let (micros, days, months) =
                (int8(bytes.get(..8)?)?, int4(bytes.get(8..12)?)?, int4(bytes.get(12..)?)?);
            format!("{months} months {days} days {micros} microseconds")
        }
        _ => timestamp_us_to_datetime(int8(bytes)?.checked_add(MICROS_TO_2000)?)?.to_string(),
    })
}
