//! Programs and functions: all the traces of a task are those of one attempt, at every look, and a task
//! that has failed has left none. And credentials: none writes once it is forbidden to.

use std::collections::BTreeMap;

use super::{Findings, Promise};
use crate::record::{Event, TaskLook, What};

pub fn check(record: &[Event], findings: &mut Findings) {
    let (mut marks, mut forbidden) = (BTreeMap::new(), BTreeMap::new());
    for event in record {
        match &event.what {
            What::Task { look, reruns_allowed } => {
                let TaskLook { job, id, doomed, state, reruns, traces } = look;
                let first = marks.entry((job, id)).or_insert_with(|| traces.values().flatten().next());
                let expected = Vec::from_iter(first.filter(|_| !doomed).cloned());
                if state != if *doomed { "failed" } else { "done" } {
                    findings.add(Promise::RightResults, event, format!("{look:?}"));
                } else if expected.is_empty() != *doomed || traces.values().any(|marks| *marks != expected) {
                    findings.add(Promise::EffectsOnce, event, format!("not just {expected:?}: {look:?}"));
                }
                if *reruns > 0 && !reruns_allowed {
                    findings.add(
                        Promise::NoRerunWithoutLostWorker,
                        event,
                        format!("{id} of {job} ran again"),
                    );
                }
            }
            What::Survivor { job, id } => {
                findings.add(Promise::ProcessesEnd, event, format!("a process of {id} in {job} lived on"));
            }
            What::Forbidden { credential } => drop(forbidden.insert(credential, event.ended)),
            What::Write { credential, answered: true }
                if forbidden.get(credential).is_some_and(|&since| since < event.began) =>
            {
                findings.add(Promise::RightsHold, event, format!("{credential} has written"));
            }
            _ => {}
        }
    }
}
