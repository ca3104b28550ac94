//! Intervals: months, days and microseconds, which are kept apart since months and days vary in length.

use super::clock::{self, DAY, HOUR, MINUTE, SECOND};
use super::errors::{fit, unreadable};
use super::float;
use crate::error::Result;
use std::fmt;

#[derive(Clone, Copy, Debug, Default)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

#[derive(Clone, Copy, PartialEq)]
enum Unit {
    Years,
    Months,
    Days(i32),
    Micros(i64),
}

const UNITS: [(&str, Unit); 9] = [
    ("y yr yrs year years", Unit::Years),
    ("mon mons month months", Unit::Months),
    ("w week weeks", Unit::Days(7)),
    ("d day days", Unit::Days(1)),
    ("h hr hrs hour hours", Unit::Micros(HOUR)),
    ("m min mins minute minutes", Unit::Micros(MINUTE)),
    ("s sec secs second seconds", Unit::Micros(SECOND)),
    ("ms msec msecs millisecond milliseconds", Unit::Micros(1000)),
    ("us usec usecs microsecond microseconds", Unit::Micros(1)),
];

impl Interval {
    /// With whole days taken out of the time.
    pub fn from_micros(micros: i64) -> Interval {
        Interval { months: 0, days: (micros / DAY) as i32, micros: micros % DAY }
    }

    /// In microseconds, where a month has 30 days. Intervals are compared by this.
    pub fn length(self) -> i128 {
        (i128::from(self.months) * 30 + i128::from(self.days)) * i128::from(DAY) + i128::from(self.micros)
    }

    pub fn add(self, other: Interval) -> Result<Interval> {
        Ok(Interval {
            months: fit(self.months.checked_add(other.months), "interval")?,
            days: fit(self.days.checked_add(other.days), "interval")?,
            micros: fit(self.micros.checked_add(other.micros), "interval")?,
        })
    }

    pub fn negate(self) -> Result<Interval> {
        Ok(Interval {
            months: fit(self.months.checked_neg(), "interval")?,
            days: fit(self.days.checked_neg(), "interval")?,
            micros: fit(self.micros.checked_neg(), "interval")?,
        })
    }

    /// Multiplies or divides. Fractions of months become days and those of days time, as in `interval_mul`.
    pub fn scale(self, apply: impl Fn(f64) -> f64) -> Result<Interval> {
        let whole = |part: f64| fit(i32::try_from(float::to_integer(part.trunc())?).ok(), "interval");
        let to_micros = |part: f64| (part * 1e6).round_ties_even() / 1e6;
        let (months, days) = (apply(self.months.into()), apply(self.days.into()));
        let more_days = to_micros(months.fract() * 30.0);
        let seconds = to_micros((days.fract() + more_days - more_days.trunc()) * 86_400.0);
        Ok(Interval {
            months: whole(months)?,
            days: whole(days.trunc() + more_days.trunc() + (seconds / 86_400.0).trunc())?,
            micros: float::to_integer(apply(self.micros as f64) + seconds % 86_400.0 * 1e6)?,
        })
    }

    /// Reads numbers with their units, largest first, which a time such as `-1:02:03.5` and `ago` may follow.
    pub fn parse(text: &str) -> Result<Interval> {
        let lower = text.trim_ascii().to_ascii_lowercase();
        let parts = lower.strip_suffix(" ago").unwrap_or(&lower);
        let total = read(parts).ok_or_else(|| unreadable(text, "1 day 2 hours 3.5 seconds"))?;
        if parts.len() < lower.len() { total.negate() } else { Ok(total) }
    }
}

fn read(text: &str) -> Option<Interval> {
    let (mut words, mut units, mut total) = (text.split_ascii_whitespace().peekable(), UNITS.iter(), None);
    while let Some(word) = words.next() {
        let (sign, word) =
            word.strip_prefix('-').map_or((1, word.strip_prefix('+').unwrap_or(word)), |rest| (-1, rest));
        let part = if word.contains(':') {
            units.find(|(_, unit)| *unit == Unit::Micros(HOUR)).filter(|_| words.peek().is_none())?;
            Interval { micros: clock::read_clock(word)?, ..Interval::default() }
        } else {
            let number = word.trim_end_matches(|letter: char| letter.is_ascii_alphabetic());
            let name =
                if number.len() < word.len() { &word[number.len()..] } else { words.next().unwrap_or("s") };
            let &(_, unit) = units.find(|(names, _)| names.split(' ').any(|known| known == name))?;
            // A fraction of a second leaves no room for smaller units.
            if unit == Unit::Micros(SECOND) && number.contains('.') && words.peek().is_some() {
                return None;
            }
            amount(number, unit)?
        };
        total = Some(if sign < 0 { part.negate().ok()? } else { part }.add(total.unwrap_or_default()).ok()?);
    }
    total
}

fn amount(number: &str, unit: Unit) -> Option<Interval> {
    let (whole, fraction) = clock::read_decimal(number)?;
    let times = |factor: i32| i32::try_from(whole).ok()?.checked_mul(factor);
    // Exactly half of a microsecond is dropped.
    let micros = |fraction: f64, unit: i64| (fraction * unit as f64 - 0.5).ceil() as i64;
    let with_days = |months, days: i32, more: f64| {
        Some(Interval { months, days: days.checked_add(more as i32)?, micros: micros(more.fract(), DAY) })
    };
    match unit {
        Unit::Years => with_days(times(12)?.checked_add((fraction * 12.0).round_ties_even() as i32)?, 0, 0.0),
        Unit::Months => with_days(times(1)?, 0, fraction * 30.0),
        Unit::Days(days) => with_days(0, times(days)?, fraction * f64::from(days)),
        Unit::Micros(unit) => Some(Interval {
            micros: whole.checked_mul(unit)?.checked_add(micros(fraction, unit))?,
            months: 0,
            days: 0,
        }),
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        // A part that follows a negative one always has its sign.
        let (mut gap, mut plus) = ("", "");
        for (count, unit) in [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")] {
            if count != 0 {
                let (sign, plural) = (if count > 0 { plus } else { "" }, if count == 1 { "" } else { "s" });
                write!(f, "{gap}{sign}{count} {unit}{plural}")?;
                (gap, plus) = (" ", if count < 0 { "+" } else { "" });
            }
        }
        if self.micros == 0 && !gap.is_empty() {
            return Ok(());
        }
        write!(f, "{gap}{}", if self.micros < 0 { "-" } else { plus })?;
        clock::write_clock(self.micros.saturating_abs(), f)
    }
}
