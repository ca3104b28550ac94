//! What a run leaves behind: counts, the first violation, and on request a narration.
//!
//! A run has its thread to itself, so the record is the thread's. That lets it hear the system's own
//! log and its panics too. Every line of the log is counted, which shows the rare paths being reached.

use crate::Promise;
use crate::promise::NO_PANIC;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::sync::Once;
use std::time::Duration;
use tracing::field::{Field, Visit};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

pub type Counts = BTreeMap<String, u64>;

/// Two runs of one setup and story have equal outcomes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The first promise that was broken.
    pub violation: Option<Violation>,
    /// How often each notable thing happened.
    pub counts: Counts,
    /// The longest that each thing took, of those that are [timed](time) while only a minority is harmed.
    pub longest: BTreeMap<&'static str, Duration>,
    /// A hash of all the replicas' fingerprints that were taken.
    pub history: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub at: Duration,
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} at {:.3?}: {}", self.promise.0, self.at, self.what)
    }
}

#[derive(Default)]
struct Record {
    /// While a run is under way.
    seed: Option<u64>,
    narrate: bool,
    now: Duration,
    outcome: Outcome,
}

thread_local!(static RECORD: RefCell<Record> = RefCell::default());

pub(crate) fn begin(seed: u64, narrate: bool) {
    static LISTEN: Once = Once::new();
    LISTEN.call_once(|| {
        let _ = tracing::subscriber::set_global_default(tracing_subscriber::registry().with(Listener));
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let (seed, narrate) = RECORD.with_borrow(|record| (record.seed, record.narrate));
            violate(NO_PANIC, panic);
            match seed {
                Some(seed) if cfg!(panic = "abort") => eprintln!("seed {seed}: {panic}"),
                Some(_) if !narrate => {}
                _ => print(panic),
            }
        }));
    });
    RECORD.set(Record { seed: Some(seed), narrate, ..Record::default() });
}

pub(crate) fn end() -> Outcome {
    RECORD.take().outcome
}

pub(crate) fn set_time(now: Duration) {
    RECORD.with_borrow_mut(|record| record.now = now);
}

pub(crate) fn amend<T>(change: impl FnOnce(&mut Outcome) -> T) -> T {
    RECORD.with_borrow_mut(|record| change(&mut record.outcome))
}

pub fn count(what: &str) {
    add(what, 1);
}

pub fn add(what: &str, times: u64) {
    amend(|outcome| match outcome.counts.get_mut(what) {
        Some(count) => *count += times,
        None => _ = outcome.counts.insert(what.into(), times),
    });
}

pub fn time(what: &'static str, took: Duration) {
    amend(|outcome| {
        let longest = outcome.longest.entry(what).or_default();
        *longest = took.max(*longest);
    });
}

/// Ends the run at its next step.
pub fn violate(promise: Promise, what: impl fmt::Display) {
    let violation =
        Violation { promise, at: RECORD.with_borrow(|record| record.now), what: what.to_string() };
    amend(|outcome| _ = outcome.violation.get_or_insert(violation));
}

/// Breaks a promise unless the condition holds.
#[macro_export]
macro_rules! ensure {
    ($promise:expr, $condition:expr, $($what:tt)*) => {
        if !$condition {
            $crate::record::violate($promise, format_args!($($what)*));
        }
    };
}
pub use ensure;

struct Listener;

impl<S: tracing::Subscriber> Layer<S> for Listener {
    fn on_event(&self, event: &tracing::Event<'_>, _: Context<'_, S>) {
        let (narrate, now) = RECORD.with_borrow(|record| (record.narrate, record.now));
        let mut line = Line { message: String::new(), fields: narrate.then(String::new) };
        event.record(&mut line);
        let target = event.metadata().target();
        let part = target.trim_start_matches("tablestack_").split("::").next().unwrap_or(target);
        if let Some(fields) = line.fields {
            println!("{:8.3} {part}: {}{fields}", now.as_secs_f64(), line.message);
        }
        count(&format!("{part}: {}", line.message));
    }
}

struct Line {
    message: String,
    fields: Option<String>,
}

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        let _ = match (field.name(), &mut self.fields) {
            ("message", _) => write!(self.message, "{value:?}"),
            (name, Some(fields)) => write!(fields, " {name}={value:?}"),
            (_, None) => Ok(()),
        };
    }
}
