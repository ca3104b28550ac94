//! Judges a record against the promises.
//!
//! A wrong answer and a missed time limit both fail a trial. They are told apart, and a missed limit comes
//! with how long the machine itself was slow meanwhile, but that excuses nothing.

mod cluster;
mod contracts;
mod documents;
mod files;
mod mail;
mod rivals;
mod work;

use std::fmt;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation};

use crate::record::{Answer, Event, FileCall, Micros, SECOND, What};

const SEARCH_LIMIT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    SavedMeansAcknowledged,
    RightResults,
    NoRerunWithoutLostWorker,
    ReassignedInTime,
    MailInOrder,
    MailExactlyOnce,
    MailboxLinearizable,
    FilesLinearizable,
    SerializableSnapshots,
    MinorityRefuses,
    RecoversByItself,
    OnlyDamageIsSetAside,
    ReplicasAgree,
    TasksSerializable,
    EffectsOnce,
    ProcessesEnd,
    SavesAreSeen,
    RightsHold,
    PostgresAnswer,
    StandardExecutor,
    /// Every answer is a right one, or says that the cluster is unavailable.
    NeverAWrongAnswer,
}

#[derive(Debug)]
pub struct Violation {
    pub promise: Promise,
    pub at: Micros,
    known_at: Micros,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:?}, at {:.3} s: {}", self.promise, seconds(self.at), self.detail)
    }
}

pub fn seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

#[derive(Default)]
struct Findings(Vec<Violation>);

impl Findings {
    fn add(&mut self, promise: Promise, event: &Event, detail: impl Into<String>) {
        self.0.push(Violation { promise, at: event.began, known_at: event.ended, detail: detail.into() });
    }
}

fn has_missed_the_last_copy(read: &Event, record: &[Event]) -> bool {
    let mut absences = record.iter().filter(|event| matches!(event.what, What::LastCopiesAway));
    matches!(read.what, What::File { call: FileCall::Read { .. }, answer: Answer::OutOfReach(_), .. })
        && absences.any(|away| (away.began..=away.ended).contains(&read.ended))
}

pub fn check(record: &[Event]) -> Vec<Violation> {
    let mut findings = Findings::default();
    for event in record {
        if let What::File { answer: Answer::Broken(_) | Answer::OutOfReach(_), .. }
        | What::Send { answer: Answer::Broken(_) | Answer::OutOfReach(_) | Answer::Refused(_), .. }
        | What::Peek { answer: Answer::Broken(_) | Answer::OutOfReach(_) | Answer::Refused(_), .. }
        | What::Step { answer: Answer::Broken(_) | Answer::OutOfReach(_), .. }
        | What::Query { answer: Answer::Broken(_) | Answer::OutOfReach(_), .. } = event.what
            && !has_missed_the_last_copy(event, record)
        {
            findings.add(Promise::NeverAWrongAnswer, event, format!("{:?}", event.what));
        }
    }
    cluster::check(record, &mut findings);
    contracts::check(record, &mut findings);
    files::check(record, &mut findings);
    mail::check(record, &mut findings);
    documents::check(record, &mut findings);
    rivals::check(record, &mut findings);
    work::check(record, &mut findings);
    // In the order in which they came to light, so that a cause comes before what follows from it.
    findings.0.sort_by_key(|violation| violation.known_at);
    findings.0
}

/// A call whose answer never came may take effect at any later time, even after all the others.
fn operation<M: Model>(event: &Event, answered: bool, op: M::Op) -> Operation<M> {
    let return_time = if answered { event.ended as i64 } else { i64::MAX };
    Operation { client_id: None, call_time: event.began as i64, return_time, op, metadata: None }
}

/// Checks that a history is linearizable (Herlihy and Wing, 1990), with the Porcupine checker. Returns why not, if
/// there is no valid order or none was found in time.
fn search<M: Model>(history: &[Operation<M>]) -> Option<String> {
    let verdict = |history: &[Operation<M>]| porcupine_rs::check_operations_timeout(history, SEARCH_LIMIT);
    match verdict(history) {
        CheckResult::Ok => None,
        CheckResult::Unknown => Some(format!("no order was found in {SEARCH_LIMIT:?} of searching")),
        CheckResult::Illegal => Some("no order of its calls explains their answers".into()),
    }
}
