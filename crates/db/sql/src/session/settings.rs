//! What `SET` and `SHOW` know.

use crate::dialect::SERVER_VERSION;
use crate::error::{Error, Result};
use crate::snapshot::Isolation;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// Drivers set these when they connect. None would change an answer.
const WITHOUT_EFFECT: [&str; 4] =
    ["application_name", "client_min_messages", "default_transaction_isolation", "transaction_isolation"];
/// The settings that can change, and that outlast a transaction.
pub const OF_THE_SESSION: [&str; 3] =
    ["statement_timeout", "tablestack.snapshot", "default_transaction_read_only"];
/// What a login has beside its settings. A driver that does not know `channel_binding` passes it on from our URL.
const OF_THE_LOGIN: [&str; 3] = ["user", "database", "channel_binding"];

#[derive(Clone)]
pub struct Settings {
    pub timeout: Duration,
    pub isolation: Isolation,
    /// Of this transaction, if it has said so, and of any other.
    pub read_only: Option<bool>,
    read_only_by_default: bool,
    longest_timeout: Duration,
    /// The login's settings, to which `DEFAULT` and `RESET` go back.
    defaults: Arc<BTreeMap<String, String>>,
}

/// The settings among a login's parameters, and in its `options`. None is dropped: one that cannot be met is an error.
pub fn of_login(parameters: &BTreeMap<String, String>) -> Result<Vec<(String, String)>> {
    let mut all = parameters.get("options").map_or(Ok(Vec::new()), |options| of_options(options))?;
    let is_setting =
        |name: &str| name != "options" && !OF_THE_LOGIN.contains(&name) && !name.starts_with("_pq_.");
    all.extend(parameters.clone().into_iter().filter(|(name, _)| is_setting(name)));
    let mut trial = Settings::new(Duration::MAX);
    for (name, value) in &mut all {
        *name = name.to_lowercase().replace('-', "_");
        trial.set(name, value)?;
    }
    Ok(all)
}

/// `-c name=value` or `--name=value`, in which a backslash keeps a space.
fn of_options(options: &str) -> Result<Vec<(String, String)>> {
    let options = options.replace("\\ ", "\0");
    let setting = |word: &str| {
        let plain = word.strip_prefix("-c").or(word.strip_prefix("--")).unwrap_or(word);
        let unknown = || Error::Invalid(format!("there is no option {word}; write -c name=value"));
        plain.split_once('=').map(|(name, value)| (name.into(), value.replace('\0', " "))).ok_or_else(unknown)
    };
    options.split_whitespace().filter(|word| *word != "-c").map(setting).collect()
}

impl Settings {
    pub fn new(timeout: Duration) -> Settings {
        let isolation = Isolation::Serializable;
        Settings {
            timeout,
            isolation,
            read_only: None,
            read_only_by_default: false,
            longest_timeout: timeout,
            defaults: Arc::default(),
        }
    }

    pub fn with_defaults(mut self, given: &[(String, String)]) -> Settings {
        // The port has let no login in whose settings fail.
        given.iter().for_each(|(name, value)| drop(self.set(name, value)));
        Settings { defaults: Arc::new(given.iter().cloned().collect()), ..self }
    }

    pub fn is_read_only(&self) -> bool {
        self.read_only.unwrap_or(self.read_only_by_default)
    }

    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        let default = self.defaults.get(name).filter(|_| value.eq_ignore_ascii_case("default"));
        match (name, default.map_or(value, String::as_str).to_lowercase().as_str()) {
            ("statement_timeout", value) if value == "default" || duration(value)?.is_zero() => {
                self.timeout = self.longest_timeout
            }
            ("statement_timeout", value) => self.timeout = duration(value)?.min(self.longest_timeout),
            ("tablestack.snapshot", "serializable" | "default") => self.isolation = Isolation::Serializable,
            #[cfg(debug_assertions)]
            ("tablestack.snapshot", "torn") => self.isolation = Isolation::Torn,
            ("transaction_read_only", value) => self.read_only = Some(switch(value)?),
            ("default_transaction_read_only", value) => self.read_only_by_default = switch(value)?,
            (_, value) if changes_nothing(name, value) || self.show(name)?.eq_ignore_ascii_case(value) => {}
            (_, "default") => {}
            _ => {
                return Err(Error::Invalid(format!(
                    "{name} is always {}, and cannot be {value}",
                    self.show(name)?
                )));
            }
        }
        Ok(())
    }

    pub fn show(&self, name: &str) -> Result<String> {
        Ok(match name {
            "statement_timeout" => in_largest_unit(self.timeout),
            #[cfg(debug_assertions)]
            "tablestack.snapshot" if self.isolation == Isolation::Torn => "torn".into(),
            "tablestack.snapshot" | "transaction_isolation" | "transaction.isolation.level" => {
                "serializable".into()
            }
            "server_version" => SERVER_VERSION.into(),
            "client_encoding" | "server_encoding" => "UTF8".into(),
            "datestyle" => "ISO".into(),
            "intervalstyle" => "postgres".into(),
            "extra_float_digits" => "1".into(),
            "search_path" => "public".into(),
            "standard_conforming_strings" => "on".into(),
            "timezone" => "UTC".into(),
            _ => return Err(Error::Invalid(format!("there is no setting {name}"))),
        })
    }
}

fn changes_nothing(name: &str, value: &str) -> bool {
    let is_among =
        |harmless: &[&str]| value.split(',').all(|it| harmless.contains(&it.trim_matches([' ', '\'', '"'])));
    match name {
        "client_encoding" => is_among(&["utf-8", "utf8", "unicode", "sql_ascii"]),
        "datestyle" => is_among(&["iso", "mdy", "dmy", "ymd"]),
        "extra_float_digits" => is_among(&["1", "2", "3"]),
        "search_path" => is_among(&["public", "pg_catalog", "$user", "default", ""]),
        "timezone" => is_among(&["utc", "etc/utc", "gmt"]),
        _ => WITHOUT_EFFECT.contains(&name),
    }
}

fn switch(text: &str) -> Result<bool> {
    match text {
        "on" | "true" | "yes" | "1" => Ok(true),
        "off" | "false" | "no" | "0" | "default" => Ok(false),
        _ => Err(Error::Invalid(format!("{text} is neither on nor off"))),
    }
}

fn in_largest_unit(time: Duration) -> String {
    let millis = time.as_millis();
    let units = [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000)];
    let (unit, size) = units.into_iter().find(|(_, size)| millis.is_multiple_of(*size)).unwrap_or(("ms", 1));
    format!("{}{unit}", millis / size)
}

fn duration(text: &str) -> Result<Duration> {
    let unit = text.trim_start_matches(|digit: char| digit.is_ascii_digit());
    let number = text[..text.len() - unit.len()].parse::<u32>().map(u64::from);
    match (number, unit.trim()) {
        (Ok(number), "" | "ms") => Ok(Duration::from_millis(number)),
        (Ok(number), "s") => Ok(Duration::from_secs(number)),
        (Ok(number), "min") => Ok(Duration::from_secs(60 * number)),
        (Ok(number), "h") => Ok(Duration::from_secs(3600 * number)),
        (Ok(number), "d") => Ok(Duration::from_secs(86_400 * number)),
        _ => Err(Error::Invalid(format!("{text} is not a duration such as 500, '500ms', '2s' or '1min'"))),
    }
}
