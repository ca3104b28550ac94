//! `to_char` for times, with the common ones of PostgreSQL's patterns. Any other letter is refused.

use super::catalog::Catalog;
use crate::dialect::types::Type;
use crate::dialect::values::time::since_midnight;
use crate::dialect::values::{HOUR, Interval, MINUTE, SECOND, Value};
use crate::error::{Error, Result};
use chrono::{Datelike, NaiveDateTime, Timelike};

/// Each before those that it begins with. Some are here only so that they are not read as two others.
const PATTERNS: &str = "YYYY YYY YY IYYY IW IDDD ID MONTH MON MM MI MS DAY DDD DD DY D Q HH24 HH12 HH SSSS SS US \
    AM PM TZH TZM TZ OF";

pub fn add(catalog: &mut Catalog) {
    functions! { catalog;
        "to_char"(at: Timestamp, format: Text) -> NullableText = fill(format, |pattern| of_time(pattern, at))?;
        "to_char"(at: Timestamptz, format: Text) -> NullableText =
            fill(format, |pattern| of_zone(pattern).or_else(|| of_time(pattern, at)))?;
        "to_char"(span: Interval, format: Text) -> NullableText = fill(format, |pattern| of_interval(pattern, span))?;
    }
    let numbers: &[Type] = &[Type::Int4, Type::Int8, Type::Numeric, Type::Float];
    catalog.refuse(
        &["to_char"],
        &[numbers, &[Type::Text]],
        "write round(x::numeric, 2)::text, and lpad for a width",
    );
}

enum Part {
    /// With its width, up to which it is filled with zeros.
    Number(i64, usize),
    /// With its width, up to which it is filled with spaces. Its case follows that of its pattern.
    Word(String, usize),
}

fn of_clock(pattern: &str, micros: i64) -> Option<Part> {
    Some(match pattern {
        "HH24" => Part::Number(micros / HOUR, 2),
        "MI" => Part::Number(micros / MINUTE % 60, 2),
        "SS" => Part::Number(micros / SECOND % 60, 2),
        "MS" => Part::Word(format!("{:03}", micros % SECOND / 1000), 0),
        "US" => Part::Word(format!("{:06}", micros % SECOND), 0),
        _ => return None,
    })
}

fn of_time(pattern: &str, at: NaiveDateTime) -> Option<Part> {
    let number = |value: u32, width| Part::Number(value.into(), width);
    let word = |format, width| Part::Word(at.format(format).to_string(), width);
    Some(match pattern {
        "YYYY" => Part::Number(at.year().into(), 4),
        "YY" => Part::Number((at.year() % 100).into(), 2),
        "IYYY" => Part::Number(at.iso_week().year().into(), 4),
        "IW" => number(at.iso_week().week(), 2),
        "ID" => number(at.weekday().number_from_monday(), 1),
        "Q" => number(at.quarter(), 1),
        "MONTH" => word("%B", 9),
        "MON" => word("%b", 0),
        "MM" => number(at.month(), 2),
        "DAY" => word("%A", 9),
        "DY" => word("%a", 0),
        "DDD" => number(at.ordinal(), 3),
        "DD" => number(at.day(), 2),
        "D" => number(at.weekday().number_from_sunday(), 1),
        "HH12" | "HH" => number(at.hour12().1, 2),
        "AM" | "PM" => word("%p", 0),
        _ => return of_clock(pattern, since_midnight(at)),
    })
}

fn of_zone(pattern: &str) -> Option<Part> {
    match pattern {
        "TZ" => Some(Part::Word("UTC".into(), 0)),
        "OF" => Some(Part::Word("+00".into(), 0)),
        _ => None,
    }
}

fn of_interval(pattern: &str, span: Interval) -> Option<Part> {
    match pattern {
        _ if span.days < 0 || span.micros < 0 => None,
        "DD" => Some(Part::Number(span.days.into(), 2)),
        _ => of_clock(pattern, span.micros),
    }
}

fn fill(format: &str, part_for: impl Fn(&str) -> Option<Part>) -> Result<Option<String>> {
    let (mut out, mut rest) = (String::new(), format);
    while !rest.is_empty() {
        rest = fill_next(rest, &part_for, &mut out).ok_or_else(|| {
            Error::Execution(format!(
                "to_char cannot write {rest:?} for this value; put text in double quotes"
            ))
        })?;
    }
    Ok((!format.is_empty()).then_some(out))
}

/// Returns the rest of the format.
fn fill_next<'a>(
    format: &'a str,
    part_for: impl Fn(&str) -> Option<Part>,
    out: &mut String,
) -> Option<&'a str> {
    let first = format.chars().next().filter(|&first| first != '\\')?;
    if first == '"' {
        let (quoted, rest) = format[1..].split_once('"').filter(|(quoted, _)| !quoted.contains('\\'))?;
        *out += quoted;
        return Some(rest);
    }
    if !first.is_ascii_alphabetic() {
        out.push(first);
        return Some(&format[first.len_utf8()..]);
    }
    let unfilled = format.strip_prefix("FM").filter(|rest| !rest.starts_with(['O', 'o']));
    let (is_filled, format) = (unfilled.is_none(), unfilled.unwrap_or(format));
    let begins =
        |pattern: &&str| format.get(..pattern.len()).is_some_and(|it| it.eq_ignore_ascii_case(pattern));
    let pattern = PATTERNS.split(' ').find(begins)?;
    let (written, rest) = format.split_at(pattern.len());
    let (is_upper, is_lower) = (written == pattern, written == pattern.to_ascii_lowercase());
    let is_title = ["Month", "Mon", "Day", "Dy"].contains(&written);
    let width = |width| if is_filled { width } else { 0 };
    *out += &match part_for(pattern).filter(|_| is_upper || is_lower || is_title)? {
        Part::Number(number, digits) => format!("{:01$}", number, width(digits)),
        Part::Word(word, letters) if is_upper => format!("{:1$}", word.to_uppercase(), width(letters)),
        Part::Word(word, letters) if is_lower => format!("{:1$}", word.to_lowercase(), width(letters)),
        Part::Word(word, letters) => format!("{:1$}", word, width(letters)),
    };
    Some(rest)
}
