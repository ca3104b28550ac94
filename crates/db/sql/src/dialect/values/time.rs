//! Dates and timestamps: their text, which is ISO 8601's, and time zones.

use super::clock::{DAY, digits, read_clock, write_clock};
use super::errors::{fit, unreadable};
use super::interval::Interval;
use crate::error::{Error, Result};
use chrono::{
    Datelike, LocalResult, Months, NaiveDate, NaiveDateTime, NaiveTime, Offset, TimeDelta, TimeZone,
};
use chrono_tz::Tz;
use std::fmt;
use std::ops::RangeInclusive;

const YEARS: RangeInclusive<i32> = 1..=9999;
/// Outside these, copies of the database of time zones differ, and ours ends.
const YEARS_WITH_ZONES: RangeInclusive<i32> = 1970..=2099;

pub fn in_range<T: Datelike>(time: T) -> Result<T> {
    let is_in_range = YEARS.contains(&time.year());
    is_in_range
        .then_some(time)
        .ok_or_else(|| Error::execution("a date or timestamp must be in the years 1 to 9999"))
}

pub fn add(time: NaiveDateTime, interval: Interval) -> Result<NaiveDateTime> {
    let months = Months::new(interval.months.unsigned_abs());
    let time =
        if interval.months < 0 { time.checked_sub_months(months) } else { time.checked_add_months(months) };
    let rest = TimeDelta::days(interval.days.into()) + TimeDelta::microseconds(interval.micros);
    fit(in_range(fit(time, "timestamp")?)?.checked_add_signed(rest), "timestamp")
}

pub fn micros_between(later: NaiveDateTime, earlier: NaiveDateTime) -> i64 {
    later.and_utc().timestamp_micros().saturating_sub(earlier.and_utc().timestamp_micros())
}

pub fn since_midnight(time: NaiveDateTime) -> i64 {
    micros_between(time, time.date().and_time(NaiveTime::MIN))
}

/// What a text says that the clocks showed, and the same moment in UTC.
pub struct Parsed {
    pub local: NaiveDateTime,
    pub utc: NaiveDateTime,
}

pub fn parse(text: &str) -> Result<Parsed> {
    let unreadable = || unreadable(text, "2027-01-31 23:59:59.5+02");
    let (local, zone) = read_local(text.trim_ascii()).ok_or_else(unreadable)?;
    let utc = match zone {
        "" | "Z" => local,
        _ if zone.starts_with(['+', '-']) => local - read_offset(zone).ok_or_else(unreadable)?,
        _ => to_utc(local, zone)?,
    };
    Ok(Parsed { local, utc })
}

/// Returns what follows the time too.
fn read_local(text: &str) -> Option<(NaiveDateTime, &str)> {
    let (date, rest) = text.split_once([' ', 'T']).unwrap_or((text, "00:00"));
    let [year, month, day] = date.split('-').collect::<Vec<_>>()[..] else { return None };
    let date =
        NaiveDate::from_ymd_opt(digits(year, 4..=4)? as i32, digits(month, 1..=2)?, digits(day, 1..=2)?)?;
    let zone = rest.trim_start_matches(|letter| matches!(letter, '0'..='9' | ':' | '.'));
    // JDBC sends a date with an offset, and no time.
    let clock = if rest.starts_with(['+', '-']) { "00:00" } else { &rest[..rest.len() - zone.len()] };
    let micros = read_clock(clock).filter(|&micros| micros < DAY)?;
    Some((date.and_time(NaiveTime::MIN) + TimeDelta::microseconds(micros), zone.trim_ascii_start()))
}

fn read_offset(text: &str) -> Option<TimeDelta> {
    let (sign, rest) = text.split_at(1);
    let unparted = if rest.len() == 4 { rest.split_at_checked(2)? } else { (rest, "00") };
    let (hours, minutes) = rest.split_once(':').unwrap_or(unparted);
    let (hours, minutes) =
        (digits(hours, 1..=2).filter(|&it| it < 16)?, digits(minutes, 2..=2).filter(|&it| it < 60)?);
    Some(TimeDelta::minutes(i64::from(60 * hours + minutes) * if sign == "-" { -1 } else { 1 }))
}

pub fn write(time: NaiveDateTime, f: &mut fmt::Formatter) -> fmt::Result {
    write!(f, "{} ", time.date())?;
    write_clock(since_midnight(time), f)
}

pub fn to_local(utc: NaiveDateTime, zone: &str) -> Result<NaiveDateTime> {
    Ok(utc + zone_named(zone, utc)?.offset_from_utc_datetime(&utc).fix())
}

/// A time that clocks showed twice is taken as the second. One that they skipped has the offset from before.
pub fn to_utc(local: NaiveDateTime, zone: &str) -> Result<NaiveDateTime> {
    let zone = zone_named(zone, local)?;
    let offset = match zone.offset_from_local_datetime(&local) {
        LocalResult::Single(offset) | LocalResult::Ambiguous(_, offset) => offset,
        LocalResult::None => zone.offset_from_utc_datetime(&(local - TimeDelta::days(1))),
    };
    Ok(local - offset.fix())
}

/// To PostgreSQL `CET` never has summer time and `+02` is west of Greenwich, so neither form is taken.
fn zone_named(name: &str, at: NaiveDateTime) -> Result<Tz> {
    if name.eq_ignore_ascii_case("utc") || name.eq_ignore_ascii_case("gmt") {
        return in_range(at).map(|_| Tz::UTC);
    }
    if !YEARS_WITH_ZONES.contains(&at.year()) {
        return Err(Error::execution("time zones are known for the years 1970 to 2099"));
    }
    let unknown = || {
        Error::Execution(format!("there is no time zone {name:?}; write 'UTC', or one like 'Europe/Paris'"))
    };
    name.parse().ok().filter(|_| name.contains('/')).ok_or_else(unknown)
}
