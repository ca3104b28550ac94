//! Hours, minutes and seconds, which timestamps and intervals both have.

use std::fmt;
use std::ops::RangeInclusive;

pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;

/// Reads `1:02` or `1:02:03.5`, as microseconds.
pub fn read_clock(text: &str) -> Option<i64> {
    let (hours, rest) = text.split_once(':')?;
    let (minutes, seconds) = rest.split_once(':').unwrap_or((rest, "0"));
    let minutes = digits(minutes, 1..=2).filter(|&it| it < 60)?;
    let (seconds, fraction) = read_decimal(seconds).filter(|&(seconds, _)| seconds < 60)?;
    let whole = i64::from(digits(hours, 1..=9)?) * HOUR + i64::from(minutes) * MINUTE + seconds * SECOND;
    Some(whole + (fraction * 1e6).round_ties_even() as i64)
}

/// Reads `12` or `12.5`, as its whole part and its fraction.
pub fn read_decimal(text: &str) -> Option<(i64, f64)> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
    let is_plain = [whole, fraction].iter().all(|part| part.bytes().all(|digit| digit.is_ascii_digit()));
    is_plain.then_some((whole.parse().ok()?, format!("0.{fraction}").parse().ok()?))
}

pub fn digits(text: &str, lengths: RangeInclusive<usize>) -> Option<u32> {
    let is_plain = lengths.contains(&text.len()) && text.bytes().all(|digit| digit.is_ascii_digit());
    is_plain.then(|| text.parse().ok())?
}

pub fn write_clock(micros: i64, f: &mut fmt::Formatter) -> fmt::Result {
    write!(f, "{:02}:{:02}:{:02}", micros / HOUR, micros / MINUTE % 60, micros / SECOND % 60)?;
    match micros % SECOND {
        0 => Ok(()),
        fraction => f.write_str(format!(".{fraction:06}").trim_end_matches('0')),
    }
}
