//! The checks that need no search: of jobs, queries, minorities, time limits and recovery.

use std::collections::BTreeMap;

use super::{Findings, Promise, seconds};
use crate::faults::Fault;
use crate::record::{Answer, Event, JobOutcome, Micros, SECOND, What, longest_pulse};

const REASSIGNMENT_LIMIT: Micros = 10 * SECOND;
/// No longer than the long faults last, so a partition that only waits for its fault to end is caught.
const STALL_LIMIT: Micros = 8 * SECOND;
/// By then the lesser faults of an episode have struck, and what the cut has silenced has been noticed.
const SETTLING: Micros = 2 * SECOND;

pub fn check(record: &[Event], findings: &mut Findings) {
    for event in record {
        match &event.what {
            What::Query { invariant, answer: Answer::Done(count @ 1..) } => {
                findings.add(
                    Promise::SerializableSnapshots,
                    event,
                    format!("{count} exceptions to: {invariant}"),
                );
            }
            What::Isolated { store } => check_minority(record, event, *store, findings),
            What::Reassignment { complete, .. } if !complete || event.length() > REASSIGNMENT_LIMIT => {
                let detail = format!("{:?} {}", event.what, timing(record, event));
                findings.add(Promise::ReassignedInTime, event, detail);
            }
            What::Fault(fault) if fault.spares_majority() && !fault.is_lesser() => {
                if *fault == Fault::CutPartly {
                    check_queries_across(record, event, findings);
                }
                if let Some(pulse) =
                    longest_pulse(record, event).filter(|pulse| pulse.length() >= STALL_LIMIT)
                {
                    let detail = format!("a stall in {fault:?}: {:?} {}", pulse.what, timing(record, &pulse));
                    findings.add(Promise::RecoversByItself, &pulse, detail);
                }
            }
            What::Recovery { healthy: false } => {
                findings.add(
                    Promise::RecoversByItself,
                    event,
                    format!("not healthy {}", timing(record, event)),
                );
            }
            What::Died { node, status } => {
                findings.add(Promise::RecoversByItself, event, format!("{node} ended with {status}"));
            }
            What::SetAsideUndamaged { line } => findings.add(Promise::OnlyDamageIsSetAside, event, line),
            What::Diverged { line } => findings.add(Promise::ReplicasAgree, event, line),
            _ => {}
        }
    }
    check_jobs(record, findings);
}

fn timing(record: &[Event], event: &Event) -> String {
    let hiccups = record.iter().filter(|other| matches!(other.what, What::Hiccup));
    let slow =
        hiccups.map(|other| other.ended.min(event.ended).saturating_sub(other.began.max(event.began))).sum();
    let length = seconds(event.length());
    format!("after {length:.1} s, during {:.1} s of which the machine itself was slow", seconds(slow))
}

/// A call that began and ended within a store's isolation cannot have heard from a majority.
fn check_minority(record: &[Event], isolation: &Event, isolated: usize, findings: &mut Findings) {
    for event in record.iter().filter(|event| isolation.began < event.began && event.ended < isolation.ended)
    {
        if matches!(event.what, What::Witness { store, answered: true, .. } if store == isolated) {
            findings.add(Promise::MinorityRefuses, event, format!("while cut off: {:?}", event.what));
        }
    }
}

/// One dead link leaves every partition its majority, and every store a way to every other.
fn check_queries_across(record: &[Event], cut: &Event, findings: &mut Findings) {
    let is_within = |event: &&Event| cut.began + SETTLING < event.began && event.ended < cut.ended;
    for event in record.iter().filter(is_within) {
        if let What::Query { invariant, answer: Answer::Unavailable } = &event.what {
            findings.add(
                Promise::RecoversByItself,
                event,
                format!("no answer across a dead link: {invariant}"),
            );
        }
    }
}

fn check_jobs(record: &[Event], findings: &mut Findings) {
    let mut unverified = BTreeMap::new();
    for event in record {
        let What::Job { name, outcome } = &event.what else { continue };
        match outcome {
            JobOutcome::Interrupted => {}
            JobOutcome::Acknowledged => drop(unverified.insert(name, event)),
            JobOutcome::Verified => drop(unverified.remove(name)),
            JobOutcome::Ended { state, reruns, reruns_allowed, digest, expected, .. } => {
                if state != "done" || digest != expected {
                    findings.add(Promise::RightResults, event, format!("{name}: {outcome:?}"));
                }
                if *reruns > 0 && !reruns_allowed {
                    findings.add(
                        Promise::NoRerunWithoutLostWorker,
                        event,
                        format!("{name} had {reruns} reruns"),
                    );
                }
            }
            JobOutcome::Failed { command, output } => {
                unverified.remove(name);
                findings.add(Promise::RightResults, event, format!("`{command}`: {output}"));
            }
        }
    }
    for (name, event) in unverified {
        findings.add(
            Promise::SavedMeansAcknowledged,
            event,
            format!("{name} was acknowledged, and never verified"),
        );
    }
}
