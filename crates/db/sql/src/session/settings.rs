//! What `SET` and `SHOW` know.

use crate::dialect::SERVER_VERSION;
use crate::error::{Error, Result};
use crate::limits::Limits;
use crate::snapshot::Isolation;
use std::time::Duration;

/// Drivers set these when they connect. None would change an answer.
const WITHOUT_EFFECT: [&str; 5] =
    ["application_name", "client_min_messages", "extra_float_digits", "search_path", "transaction_isolation"];

pub struct Settings {
    pub timeout: Duration,
    pub isolation: Isolation,
    longest_timeout: Duration,
}

impl Settings {
    pub fn new(limits: Limits) -> Settings {
        Settings {
            timeout: limits.timeout,
            isolation: Isolation::Serializable,
            longest_timeout: limits.timeout,
        }
    }

    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        match (name, value.to_lowercase().as_str()) {
            ("statement_timeout", "0" | "default") => self.timeout = self.longest_timeout,
            ("statement_timeout", value) => self.timeout = duration(value)?.min(self.longest_timeout),
            ("tablestack.snapshot", "serializable" | "default") => self.isolation = Isolation::Serializable,
            #[cfg(debug_assertions)]
            ("tablestack.snapshot", "torn") => self.isolation = Isolation::Torn,
            _ if WITHOUT_EFFECT.contains(&name) || self.show(name)?.eq_ignore_ascii_case(value) => {}
            _ => return Err(Error::Invalid(format!("{name} cannot be set to {value}"))),
        }
        Ok(())
    }

    pub fn show(&self, name: &str) -> Result<String> {
        Ok(match name {
            "statement_timeout" => format!("{}ms", self.timeout.as_millis()),
            #[cfg(debug_assertions)]
            "tablestack.snapshot" if self.isolation == Isolation::Torn => "torn".into(),
            "tablestack.snapshot" | "transaction_isolation" | "transaction.isolation.level" => {
                "serializable".into()
            }
            "server_version" => SERVER_VERSION.into(),
            "client_encoding" | "server_encoding" => "UTF8".into(),
            "datestyle" => "ISO".into(),
            "search_path" => "public".into(),
            "standard_conforming_strings" => "on".into(),
            "timezone" => "UTC".into(),
            _ => return Err(Error::Invalid(format!("there is no setting {name}"))),
        })
    }
}

fn duration(text: &str) -> Result<Duration> {
    let unit = text.trim_start_matches(|digit: char| digit.is_ascii_digit());
    let number = text[..text.len() - unit.len()].parse::<u32>().map(u64::from);
    match (number, unit.trim()) {
        (Ok(number), "" | "ms") => Ok(Duration::from_millis(number)),
        (Ok(number), "s") => Ok(Duration::from_secs(number)),
        (Ok(number), "min") => Ok(Duration::from_secs(60 * number)),
        _ => Err(Error::Invalid(format!("{text} is not a duration such as 500, '500ms', '2s' or '1min'"))),
    }
}
