//! Stops a statement that does not stop by itself.
//!
//! A statement hears of its deadline, or of its cancellation, when it next yields. One that is being parsed or
//! planned, or is inside one long function, never does. So the session's thread gives a regular pulse, and another
//! thread raises the alarm if the pulse has been missing for a grace period after the statement should have ended.
//! The grace is counted in processor time, so a runner that merely gets no turn is left alone.

use crate::error::{Error, Result};
use crate::sync::lock;
use std::fs;
use std::sync::Mutex;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

pub const PULSE: Duration = Duration::from_millis(250);
/// Two seconds, in the hundredths in which the system counts.
const GRACE_TICKS: u64 = 200;

#[derive(Default)]
pub struct Alarm(Mutex<State>);

#[derive(Default)]
struct State {
    /// When the latest statement must have ended, and why.
    due: Option<(Instant, Error)>,
    cancel: Option<oneshot::Sender<()>>,
    /// The processor time at which it was first seen to be overdue, with no pulse since.
    overdue_from: Option<u64>,
}

impl Alarm {
    /// A client's message begins. The receiver hears if that is cancelled.
    pub fn begin(&self) -> oneshot::Receiver<()> {
        let (cancel, cancelled) = oneshot::channel();
        *lock(&self.0) = State { due: None, cancel: Some(cancel), overdue_from: None };
        cancelled
    }

    /// Gives one of the message's statements until `deadline`.
    pub async fn limit<T>(
        &self,
        (deadline, too_late): (Instant, Error),
        statement: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        match &mut *lock(&self.0) {
            State { cancel: None, .. } => return Err(Error::Cancelled),
            state => (state.due, state.overdue_from) = (Some((deadline, too_late.clone())), None),
        }
        // The statement is polled last, since a busy one uses up its future's turn.
        tokio::select! {
            biased;
            () = sleep_until(deadline) => Err(too_late),
            outcome = statement => outcome,
        }
    }

    pub fn cancel(&self) {
        let mut state = lock(&self.0);
        if state.cancel.take().is_some_and(|cancel| cancel.send(()).is_ok()) {
            state.due = Some((Instant::now(), Error::Cancelled));
        }
    }

    pub fn pulse(&self) {
        lock(&self.0).overdue_from = None;
    }

    pub async fn ring(&self) -> Error {
        loop {
            sleep(PULSE).await;
            let State { due, overdue_from, .. } = &mut *lock(&self.0);
            if let Some((_, error)) = due.as_ref().filter(|(deadline, _)| *deadline < Instant::now())
                && let Some(now) = processor_ticks()
                && now >= *overdue_from.get_or_insert(now) + GRACE_TICKS
            {
                return error.clone();
            }
        }
    }
}

fn processor_ticks() -> Option<u64> {
    let stat = fs::read_to_string("/proc/self/stat").ok()?;
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    times.map(|ticks| ticks.parse::<u64>().ok()).sum()
}
