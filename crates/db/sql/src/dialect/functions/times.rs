//! Functions on dates, timestamps and intervals.

use super::catalog::Catalog;
use crate::dialect::types::Type;
use crate::dialect::values::time::{self, micros_between, since_midnight};
use crate::dialect::values::{HOUR, Interval, MINUTE, Numeric, SECOND, Value, division_by_zero, fit, float};
use crate::error::{Error, Result};
use chrono::{DateTime, Datelike, NaiveDate, NaiveDateTime, NaiveTime, TimeDelta};

/// From 1970 to 2000, where PostgreSQL's times begin.
const SECONDS_TO_2000: i64 = 946_684_800;

pub fn add(catalog: &mut Catalog) {
    functions! { catalog;
        "+"(date: Date, days: Int4) -> Date = add_days(date, days)?;
        "+"(days: Int4, date: Date) -> Date = add_days(date, days)?;
        "-"(date: Date, days: Int4) -> Date = add_days(date, -days)?;
        "-"(a: Date, b: Date) -> Int4 = (a - b).num_days();
        "+"(date: Date, span: Interval) -> Timestamp = time::add(midnight(date), span)?;
        "+"(span: Interval, date: Date) -> Timestamp = time::add(midnight(date), span)?;
        "-"(date: Date, span: Interval) -> Timestamp = time::add(midnight(date), span.negate()?)?;
        "+"(at: Moment, span: Interval) -> Moment = time::add(at, span)?;
        "+"(span: Interval, at: Moment) -> Moment = time::add(at, span)?;
        "-"(at: Moment, span: Interval) -> Moment = time::add(at, span.negate()?)?;
        "-"(a: Moment, b: Moment) -> Interval = Interval::from_micros(micros_between(a, b));

        "-"(span: Interval) -> Interval = span.negate()?;
        "+"(a: Interval, b: Interval) -> Interval = a.add(b)?;
        "-"(a: Interval, b: Interval) -> Interval = a.add(b.negate()?)?;
        "*"(span: Interval, factor: Float) -> Interval = span.scale(|part| part * factor)?;
        "*"(factor: Float, span: Interval) -> Interval = span.scale(|part| part * factor)?;
        "/"(span: Interval, divisor: Float) -> Interval = divide(span, divisor)?;
        "justify_hours"(span: Interval) -> Interval = justify_hours(span)?;

        "timezone"(zone: Text, at: Timestamptz) -> Timestamp = time::to_local(at, zone)?;
        "timezone"(zone: Text, at: Timestamp) -> Timestamptz = time::to_utc(at, zone)?;
        "to_timestamp"(seconds: Float) -> Timestamptz = from_epoch(seconds)?;
        "make_date"(year: Int4, month: Int4, day: Int4) -> Date =
            fit(NaiveDate::from_ymd_opt(year as i32, month as u32, day as u32), "date")?;
        "date_trunc"(unit: Text, at: Moment) -> Moment = truncate(&singular(unit), at)?;
        "date_trunc"(unit: Text, span: Interval) -> Interval =
            Interval { micros: span.micros - span.micros % length_of(&singular(unit))?, ..span };
        "date_bin"(stride: Interval, at: Moment, origin: Moment) -> Moment = bin(stride, at, origin)?;

        "extract"(unit: Text, date: Date) -> Numeric = field_of_date(&singular(unit), date)?.into();
        "extract"(unit: Text, at: Moment) -> Numeric = field_of_time(&singular(unit), at)?.numeric();
        "extract"(unit: Text, span: Interval) -> Numeric = field_of_interval(&singular(unit), span)?.numeric();
        "date_part"(unit: Text, at: Moment) -> Float = field_of_time(&singular(unit), at)?.float();
        "date_part"(unit: Text, span: Interval) -> Float = field_of_interval(&singular(unit), span)?.float();
    }
    catalog.refuse(
        &["date_trunc"],
        &[&[Type::Text], &[Type::Timestamptz], &[Type::Text]],
        "use AT TIME ZONE",
    );
}

fn justify_hours(span: Interval) -> Result<Interval> {
    let (micros, day) = (Interval { months: 0, ..span }.length(), i128::from(24 * HOUR));
    Ok(Interval {
        days: fit((micros / day).try_into().ok(), "interval")?,
        micros: (micros % day) as i64,
        ..span
    })
}

/// A field's value: the sum of `whole`, and of `fraction` with its point moved left by `scale`.
struct Field {
    /// They are added one by one, which decides how a float is rounded.
    whole: [i64; 3],
    fraction: i64,
    scale: u32,
}

impl Field {
    fn new(whole: i64, fraction: i64, scale: u32) -> Field {
        Field { whole: [whole, 0, 0], fraction, scale }
    }

    fn numeric(&self) -> Numeric {
        let whole = i128::from(self.whole.iter().sum::<i64>());
        Numeric::new(whole * 10i128.pow(self.scale) + i128::from(self.fraction), self.scale as i32)
    }

    fn float(&self) -> f64 {
        let fraction = self.fraction as f64 / f64::from(10u32.pow(self.scale));
        self.whole.iter().fold(fraction, |sum, &part| sum + part as f64)
    }
}

fn field_of_date(unit: &str, date: NaiveDate) -> Result<i64> {
    Ok(match unit {
        "epoch" => midnight(date).and_utc().timestamp(),
        "year" => date.year().into(),
        "isoyear" => date.iso_week().year().into(),
        "quarter" => date.quarter().into(),
        "month" => date.month().into(),
        "week" => date.iso_week().week().into(),
        "day" => date.day().into(),
        "doy" => date.ordinal().into(),
        "dow" => date.weekday().num_days_from_sunday().into(),
        "isodow" => date.weekday().number_from_monday().into(),
        _ => return Err(no_unit(unit)),
    })
}

fn field_of_clock(unit: &str, micros: i64) -> Option<Field> {
    let (seconds, fraction) = (micros % MINUTE / SECOND, micros % SECOND);
    Some(match unit {
        "hour" => Field::new(micros / HOUR, 0, 0),
        "minute" => Field::new(micros % HOUR / MINUTE, 0, 0),
        "second" => Field::new(seconds, fraction, 6),
        "millisecond" => Field::new(seconds * 1000, fraction, 3),
        "microsecond" => Field::new(micros % MINUTE, 0, 0),
        _ => return None,
    })
}

fn field_of_time(unit: &str, at: NaiveDateTime) -> Result<Field> {
    match field_of_clock(unit, since_midnight(at)) {
        Some(field) => Ok(field),
        None if unit == "epoch" => Ok(Field::new(0, at.and_utc().timestamp_micros(), 6)),
        None => Ok(Field::new(field_of_date(unit, at.date())?, 0, 0)),
    }
}

fn field_of_interval(unit: &str, span: Interval) -> Result<Field> {
    let [years, months, days] = [span.months / 12, span.months % 12, span.days].map(i64::from);
    Ok(match unit {
        // A year has 365.25 days here, and a month 30.
        "epoch" => Field {
            whole: [years * 31_557_600, months * 2_592_000, days * 86_400],
            fraction: span.micros,
            scale: 6,
        },
        "year" => Field::new(years, 0, 0),
        "month" => Field::new(months, 0, 0),
        "day" => Field::new(days, 0, 0),
        _ => field_of_clock(unit, span.micros).ok_or_else(|| no_unit(unit))?,
    })
}

fn truncate(unit: &str, at: NaiveDateTime) -> Result<NaiveDateTime> {
    let first_of = |month| NaiveDate::from_ymd_opt(at.year(), month, 1);
    let date = match unit {
        "year" => first_of(1),
        "quarter" => first_of(at.month0() / 3 * 3 + 1),
        "month" => first_of(at.month()),
        "week" => Some(add_days(at.date(), -i64::from(at.weekday().num_days_from_monday()))?),
        "day" => Some(at.date()),
        _ => return Ok(at - TimeDelta::microseconds(since_midnight(at) % length_of(unit)?)),
    };
    fit(date.map(midnight), "timestamp")
}

fn length_of(unit: &str) -> Result<i64> {
    Ok(match unit {
        "hour" => HOUR,
        "minute" => MINUTE,
        "second" => SECOND,
        "millisecond" => 1000,
        "microsecond" => 1,
        _ => return Err(no_unit(unit)),
    })
}

fn bin(stride: Interval, at: NaiveDateTime, origin: NaiveDateTime) -> Result<NaiveDateTime> {
    let length = i64::try_from(stride.length()).ok().filter(|&length| length > 0 && stride.months == 0);
    let length =
        length.ok_or_else(|| Error::execution("a stride must be positive, and have no months or years"))?;
    fit(
        at.checked_sub_signed(TimeDelta::microseconds(micros_between(at, origin).rem_euclid(length))),
        "timestamp",
    )
}

/// It is rounded as the distance from PostgreSQL's own origin.
fn from_epoch(seconds: f64) -> Result<NaiveDateTime> {
    let micros =
        float::to_integer((seconds - SECONDS_TO_2000 as f64) * 1e6)?.checked_add(SECONDS_TO_2000 * SECOND);
    Ok(fit(micros.and_then(DateTime::from_timestamp_micros), "timestamp")?.naive_utc())
}

fn divide(span: Interval, divisor: f64) -> Result<Interval> {
    if divisor == 0.0 { Err(division_by_zero()) } else { span.scale(|part| part / divisor) }
}

fn add_days(date: NaiveDate, days: i64) -> Result<NaiveDate> {
    fit(date.checked_add_signed(TimeDelta::days(days)), "date")
}

fn midnight(date: NaiveDate) -> NaiveDateTime {
    date.and_time(NaiveTime::MIN)
}

fn singular(unit: &str) -> String {
    let unit = unit.to_ascii_lowercase();
    let has_plural = |unit: &&str| ["year", "month", "week", "day"].contains(unit) || length_of(unit).is_ok();
    unit.strip_suffix('s').filter(has_plural).unwrap_or(&unit).into()
}

fn no_unit(unit: &str) -> Error {
    Error::Execution(format!("there is no unit {unit:?} for this function and type; the manual lists them"))
}
