//! Durations, sizes, times and signals, as Slurm writes them.

use jiff::Timestamp;
use jiff::civil::{DateTime, Time};
use jiff::tz::TimeZone;
use nix::sys::signal::Signal;
use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs};

/// Seconds since 1970.
pub type Moment = i64;

const DAY: u64 = 86_400;

static ZONE: LazyLock<TimeZone> = LazyLock::new(|| {
    let name = env::var("TZ").unwrap_or_else(|_| "/etc/localtime".into());
    let file = fs::read(Path::new("/usr/share/zoneinfo").join(name.trim_start_matches(':')));
    let zone = file.ok().and_then(|data| TimeZone::tzif(&name, &data).ok());
    zone.or_else(|| TimeZone::posix(&name).ok()).unwrap_or(TimeZone::UTC)
});

/// Reads a time limit, and rounds it up to minutes as Slurm does. 0 means no limit.
pub fn minutes(text: &str) -> Result<u32, String> {
    if ["infinite", "unlimited", "-1"].contains(&&*text.to_lowercase()) {
        return Ok(0);
    }
    let read = || {
        let (days, clock) = text.split_once('-').map_or((None, text), |(days, clock)| (Some(days), clock));
        let parts = days.into_iter().chain(clock.split(':')).map(|part| part.parse::<u32>().ok());
        let parts: Vec<_> = parts.collect::<Option<_>>()?;
        let units: &[u64] = match (days, parts.len()) {
            (Some(_), ..=4) => &[DAY, 3600, 60, 1],
            (None, ..=2) => &[60, 1],
            (None, 3) => &[3600, 60, 1],
            _ => return None,
        };
        let seconds: u64 = parts.iter().zip(units).map(|(&count, unit)| u64::from(count) * unit).sum();
        u32::try_from(seconds.div_ceil(60)).ok()
    };
    read().ok_or_else(|| "expected MINUTES, MM:SS, HH:MM:SS or DAYS-HH[:MM[:SS]]".into())
}

/// Reads a size, whose default unit is the megabyte.
pub fn megabytes(text: &str) -> Result<u32, String> {
    let (number, unit) = text.split_at(text.find(|it: char| !it.is_ascii_digit()).unwrap_or(text.len()));
    let read = || {
        let kilobytes: u64 = match &*unit.to_uppercase() {
            "K" | "KB" => 1,
            "" | "M" | "MB" => 1 << 10,
            "G" | "GB" => 1 << 20,
            "T" | "TB" => 1 << 30,
            _ => return None,
        };
        u32::try_from(number.parse::<u64>().ok()?.checked_mul(kilobytes)?.div_ceil(1 << 10)).ok()
    };
    read().ok_or_else(|| "expected a whole number, with K, M, G or T".into())
}

pub fn signal(text: &str) -> Result<Signal, String> {
    let signal = match text.parse::<i32>() {
        Ok(number) => Signal::try_from(number),
        Err(_) => format!("SIG{}", text.to_uppercase().trim_start_matches("SIG")).parse(),
    };
    signal.map_err(|_| format!("there is no signal {text}"))
}

/// `[DAYS-]HH:MM:SS`
pub fn clock(seconds: u64) -> String {
    let days = if seconds < DAY { String::new() } else { format!("{}-", seconds / DAY) };
    format!("{days}{:02}:{:02}:{:02}", seconds % DAY / 3600, seconds % 3600 / 60, seconds % 60)
}

/// The form of `squeue`, which has no zeros in front.
pub fn short_clock(seconds: u64) -> String {
    match seconds {
        ..3600 => format!("{}:{:02}", seconds / 60, seconds % 60),
        3600..DAY => clock(seconds).trim_start_matches('0').into(),
        _ => clock(seconds),
    }
}

pub fn now() -> Moment {
    Timestamp::now().as_second()
}

/// In the local zone.
pub fn date(moment: Moment) -> String {
    Timestamp::from_second(moment).map_or_else(|_| "Unknown".into(), |at| ZONE.to_datetime(at).to_string())
}

/// Reads a local time.
pub fn moment(text: &str) -> Result<Moment, String> {
    let today = ZONE.to_datetime(Timestamp::now()).date();
    let local = |at: DateTime| Some(ZONE.to_timestamp(at).ok()?.as_second());
    let ago = |span: &str| {
        let (count, unit) = span.split_at(span.find(|it: char| !it.is_ascii_digit()).unwrap_or(span.len()));
        let units = [("seconds", 1), ("minutes", 60), ("hours", 3600), ("days", 86_400), ("weeks", 604_800)];
        let (_, seconds) = units.into_iter().find(|(name, _)| name.starts_with(unit))?;
        Some(now() - i64::from(count.parse::<u32>().ok()?) * seconds)
    };
    let found = match text {
        "now" => Some(now()),
        "today" | "midnight" => local(today.into()),
        _ if text.starts_with("now-") => ago(&text[4..]),
        _ if text.contains('-') => text.parse().ok().and_then(local),
        _ => text.parse::<Time>().ok().and_then(|time| local(today.to_datetime(time))),
    };
    found
        .ok_or_else(|| "expected YYYY-MM-DD[THH:MM[:SS]], HH:MM, today, now, or the like of now-2days".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_limits_have_six_forms_and_are_rounded_up() {
        let forms = ["90", "0:61", "1:30:00", "2-3", "2-3:04", "2-3:04:01", "0", "UNLIMITED"];
        assert_eq!(forms.map(|it| minutes(it).unwrap()), [90, 2, 90, 3060, 3064, 3065, 0, 0]);
        for bad in ["", "1h", "1:2:3:4", "1-2:3:4:5", "4294967295-0", "-5"] {
            assert!(minutes(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn sizes_are_in_megabytes_unless_they_say_otherwise() {
        assert_eq!(
            ["5", "1025k", "2G", "2gb", "1T"].map(|it| megabytes(it).unwrap()),
            [5, 2, 2048, 2048, 1 << 20]
        );
        assert!(["", "G", "1.5G", "9999T", "5X"].iter().all(|bad| megabytes(bad).is_err()));
    }

    #[test]
    fn times_are_written_as_slurm_writes_them() {
        assert_eq!([5, 3600, 36_000, 90_061].map(short_clock), ["0:05", "1:00:00", "10:00:00", "1-01:01:01"]);
        assert_eq!(clock(65), "00:01:05");
        assert_eq!(date(moment("2026-03-04T05:00").unwrap()), "2026-03-04T05:00:00");
        assert!((now() - 7200 - moment("now-2hours").unwrap()).abs() < 60);
    }
}
