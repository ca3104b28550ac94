//! Tasks whose inputs were changed under them: each must have come wholly before the change, or wholly after.

use super::{Findings, Promise};
use crate::record::{Event, Upset, Version, What};

pub fn check(record: &[Event], findings: &mut Findings) {
    for event in record {
        let has_an_order = match &event.what {
            What::Reader { upset, done_before, done_after, state, read, .. } => {
                match (state.as_str(), read) {
                    ("done", Some(Version::Old)) => *done_after,
                    ("done", Some(Version::New)) => *upset == Upset::Replace && !done_before,
                    ("failed", None) => *upset != Upset::Replace && !done_before && !done_after,
                    _ => false,
                }
            }
            What::Duel { states, .. } => *states == ["done", "failed"] || *states == ["failed", "done"],
            _ => true,
        };
        if !has_an_order {
            findings.add(Promise::TasksSerializable, event, format!("{:?}", event.what));
        }
    }
}
