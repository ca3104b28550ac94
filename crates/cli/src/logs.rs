//! Logs go to standard error: a line for each event, with its fields as `name=value`, or else as JSON.
//!
//! Both settings are in the environment, so that the nodes that `up` starts have them too.

use crate::escape;
use serde_json::{Map, Value};
use std::{env, fmt, io};
use tracing::field::{Field, Visit};
use tracing::{Event, Subscriber};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;

pub fn start() {
    let filter =
        EnvFilter::try_from_env("TABLESTACK_LOG").unwrap_or_else(|_| "info,raft=warn,fuser=error".into());
    // A log that cannot be written, on a full disk say, must not stop the process.
    let logs = tracing_subscriber::fmt().log_internal_errors(false);
    let logs = logs.with_env_filter(filter).with_writer(|| Stderr);
    match env::var_os("TABLESTACK_LOG_FORMAT").is_some_and(|format| format == "json") {
        true => logs.event_format(Json).init(),
        false => logs.init(),
    }
}

/// It is given one event at a time, whose fields may hold what others wrote.
struct Stderr;

impl io::Write for Stderr {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        io::stderr().write_all(escape::lines(String::from_utf8_lossy(event)).as_bytes()).map(|()| event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Json;
struct Fields(Map<String, Value>);

impl<S: Subscriber + for<'a> LookupSpan<'a>, F: for<'a> FormatFields<'a> + 'static> FormatEvent<S, F>
    for Json
{
    fn format_event(&self, _: &FmtContext<'_, S, F>, mut line: Writer<'_>, event: &Event<'_>) -> fmt::Result {
        let (mut fields, mut time, about) = (Fields(Map::new()), String::new(), event.metadata());
        event.record(&mut fields);
        SystemTime.format_time(&mut Writer::new(&mut time))?;
        let own = [("time", time.as_str()), ("level", about.level().as_str()), ("target", about.target())];
        fields.0.extend(own.map(|(name, value)| (name.into(), value.into())));
        writeln!(line, "{}", Value::Object(fields.0))
    }
}

impl Visit for Fields {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.record_str(field, &format!("{value:?}"));
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.0.insert(field.name().into(), value.into());
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        self.0.insert(field.name().into(), value.into());
    }
}
