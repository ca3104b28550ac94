//! Gathers a trial's [record](crate::record), and keeps its one clock.

use std::time::Instant;

use parking_lot::Mutex;

use crate::record::{Event, JobOutcome, Micros, What};

pub struct Recorder {
    origin: Instant,
    origin_by_the_clock: jiff::Timestamp,
    events: Mutex<Vec<Event>>,
}

impl Recorder {
    pub fn start(seed: u64) -> Recorder {
        let at = jiff::Timestamp::now();
        let recorder = Recorder { origin: Instant::now(), origin_by_the_clock: at, events: Mutex::default() };
        recorder.add(0, What::Start { seed, at: at.to_string() });
        recorder
    }

    pub fn now(&self) -> Micros {
        self.origin.elapsed().as_micros() as Micros
    }

    /// Adds something that ends now.
    pub fn add(&self, began: Micros, what: What) {
        let ended = self.now();
        self.events.lock().push(Event { began, ended, what });
    }

    /// Adds something that a node has logged. It is left out if that node's clock puts it outside the trial.
    pub fn add_logged(&self, at: jiff::Timestamp, what: What) {
        let time = Micros::try_from(at.duration_since(self.origin_by_the_clock).as_micros());
        if let Some(time) = time.ok().filter(|&time| time < self.now()) {
            self.events.lock().push(Event { began: time, ended: time, what });
        }
    }

    /// The oldest comes first.
    pub fn acknowledged_jobs(&self) -> Vec<String> {
        let acknowledged = |event: &Event| match &event.what {
            What::Job { name, outcome: JobOutcome::Acknowledged } => Some(name.clone()),
            _ => None,
        };
        self.events.lock().iter().filter_map(acknowledged).collect()
    }

    pub fn take(&self) -> Vec<Event> {
        std::mem::take(&mut self.events.lock())
    }
}
