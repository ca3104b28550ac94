//! What the records add up to: how much was tried, which shows that the checks had something to check,
//! and how long things took.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crate::checks::seconds;
use crate::faults::Fault;
use crate::record::{
    Answer, Door, Event, FileCall, JobOutcome, Micros, SECOND, SqlAnswer, What, longest_pulse,
};

const STALL_TARGET: Micros = 3 * SECOND;
const LEAST_ANSWERS: u64 = 10;

#[derive(Default)]
pub struct Figures {
    pub faults: u64,
    counts: BTreeMap<String, u64>,
    lengths: BTreeMap<&'static str, Vec<Micros>>,
    stalls: BTreeMap<Fault, Vec<Micros>>,
}

impl Figures {
    pub fn add(&mut self, record: &[Event]) {
        let mut seen = BTreeSet::new();
        for event in record {
            match &event.what {
                What::File { answer, .. } => self.count_call("file calls", answer),
                What::Send { answer, .. } => self.count_call("mail sends", answer),
                What::Peek { answer, .. } => self.count_call("mail looks", answer),
                What::Step { answer, .. } => self.count_call("mail steps", answer),
                What::Query { answer, .. } => self.count_call("queries", answer),
                What::Expression { ours: SqlAnswer::Rows(_), .. } => self.count("expressions answered", 1),
                What::Expression { .. } => self.count("expressions not answered", 1),
                What::Executors { .. } => self.count("rounds of executors", 1),
                What::HostileLookup { answered: true } => self.count("hostile lookups answered", 1),
                What::HostileLookup { answered: false } => self.count("hostile lookups not answered", 1),
                What::Job { outcome: JobOutcome::Interrupted, .. } => self.count("submissions resumed", 1),
                What::Job { outcome: JobOutcome::Ended { tasks, reruns, reruns_allowed, .. }, .. } => {
                    self.count("jobs", 1);
                    self.count(if *reruns_allowed { "tasks" } else { "tasks that must not rerun" }, *tasks);
                    self.count("tasks rerun", *reruns);
                }
                What::Document { door: Door::Fsspec, answer, .. } => self.count_call("fsspec calls", answer),
                What::Document { answer, .. } => self.count_call("calls through a mount", answer),
                What::Task { look, .. } if seen.insert((&look.job, &look.id)) => {
                    let kind = look.job.split('-').next().unwrap_or_default();
                    self.count(kind, 1);
                    self.count(&format!("{kind} rerun"), look.reruns);
                }
                What::Reader { read, .. } => {
                    let read = read.map_or("no".into(), |version| format!("the {version:?}").to_lowercase());
                    self.count(&format!("tasks that read {read} version of a changed file"), 1);
                }
                What::Duel { .. } => self.count("duels of two tasks", 1),
                What::Forbidden { .. } => self.count("credentials forbidden to write", 1),
                What::Write { answered: true, .. } => self.count("their writes, answered", 1),
                What::Write { answered: false, .. } => self.count("their writes, not answered", 1),
                What::Delta => self.count("deltas", 1),
                What::Fault(fault) => self.add_fault(record, event, *fault),
                What::Isolated { store: isolated } => {
                    let asked = during(record, event).filter(
                        |other| matches!(other.what, What::Witness { store, .. } if store == *isolated),
                    );
                    self.count("calls to a store that was cut off", asked.count() as u64);
                }
                What::Witness { answered: true, .. } => self.count("such calls answered at other times", 1),
                What::Reassignment { with_leader: false, .. } => self.time("reassignment", event),
                What::Reassignment { with_leader: true, .. } => {
                    self.time("reassignment, leader dead too", event)
                }
                What::Recovery { .. } => self.time("recovery after a fault", event),
                What::AwaitedDeadStore => self.count("waits for a store killed before another recovered", 1),
                What::Hiccup => self.time("the machine itself was slow", event),
                _ => {}
            }
        }
    }

    /// The kinds of call that were answered so seldom that their checks have shown nothing.
    pub fn barely_answered(&self) -> Vec<&'static str> {
        let count = |what: &str| self.counts.get(what).copied().unwrap_or_default();
        let is_rare = |kind: &&str| {
            let unanswered =
                count(&format!("{kind}, unavailable")) + count(&format!("{kind}, outcome unknown"));
            count(kind) - unanswered < LEAST_ANSWERS.max(unanswered)
        };
        let optional = ["fsspec calls", "calls through a mount"].into_iter().filter(|kind| count(kind) > 0);
        let always = ["file calls", "mail sends", "mail looks", "mail steps", "queries"];
        always.into_iter().chain(optional).filter(is_rare).collect()
    }

    fn add_fault(&mut self, record: &[Event], event: &Event, fault: Fault) {
        self.faults += 1;
        if fault.is_lesser() {
            return self.count(&format!("{fault:?}, on top of another fault"), 1);
        }
        let just_before = event.began.saturating_sub(2 * SECOND)..event.began;
        if record.iter().any(|other| matches!(other.what, What::Delta) && just_before.contains(&other.began))
        {
            self.count("main faults within 2 s after a delta", 1);
        }
        let stall = longest_pulse(record, event).map_or(0, |pulse| pulse.length());
        self.stalls.entry(fault).or_default().push(stall);
        if fault.spares_majority() {
            self.count("stalls over the 3 s target", u64::from(stall > STALL_TARGET));
        }
        if matches!(fault, Fault::KillLeader | Fault::KillMajority | Fault::KillEverything) {
            let renames = record.iter().filter(|other| {
                matches!(other.what, What::File { call: FileCall::Rename { .. }, .. })
                    && (other.began..other.ended).contains(&event.began)
            });
            self.count("renames under way at a kill", renames.count() as u64);
        }
    }

    fn count_call<T>(&mut self, kind: &str, answer: &Answer<T>) {
        self.count(kind, 1);
        match answer {
            Answer::Refused(_) => self.count(&format!("{kind}, refused"), 1),
            Answer::Unavailable => self.count(&format!("{kind}, unavailable"), 1),
            Answer::Unknown => self.count(&format!("{kind}, outcome unknown"), 1),
            Answer::OutOfReach(_) => self.count(&format!("{kind}, holders out of reach"), 1),
            Answer::Done(_) | Answer::Broken(_) => {}
        }
    }

    fn count(&mut self, what: &str, more: u64) {
        *self.counts.entry(what.into()).or_default() += more;
    }

    fn time(&mut self, what: &'static str, event: &Event) {
        self.lengths.entry(what).or_default().push(event.length());
    }
}

fn during<'a>(record: &'a [Event], event: &'a Event) -> impl Iterator<Item = &'a Event> {
    record.iter().filter(|other| (event.began..event.ended).contains(&other.began))
}

impl fmt::Display for Figures {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, count) in &self.counts {
            writeln!(out, "{what:<50}{count:>10}")?;
        }
        writeln!(out, "\n{:<50}{:>10}{:>10}{:>10}", "seconds", "count", "median", "longest")?;
        let stalls = self.stalls.iter().map(|(fault, lengths)| (format!("stall in {fault:?}"), lengths));
        for (what, lengths) in
            self.lengths.iter().map(|(what, lengths)| (what.to_string(), lengths)).chain(stalls)
        {
            let mut sorted = lengths.clone();
            sorted.sort_unstable();
            let (median, longest) = (seconds(sorted[sorted.len() / 2]), seconds(sorted[sorted.len() - 1]));
            writeln!(out, "{what:<50}{:>10}{median:>10.2}{longest:>10.2}", sorted.len())?;
        }
        Ok(())
    }
}
