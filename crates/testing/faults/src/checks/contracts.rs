//! What others have specified: an expression has PostgreSQL's answer or an error, and an executor behaves as
//! `concurrent.futures` says.

use super::{Findings, Promise};
use crate::grammar::may_skip_parts;
use crate::record::{Event, ExecutorsLook, SqlAnswer, What};

pub fn check(record: &[Event], findings: &mut Findings) {
    for event in record {
        match &event.what {
            What::Expression { query, ours, theirs } if misleads(query, ours, theirs) => {
                findings.add(Promise::PostgresAnswer, event, format!("{query}: {ours:?}, not {theirs:?}"));
            }
            What::Executors { look, reruns_allowed } if breaks_contract(look, *reruns_allowed) => {
                findings.add(Promise::StandardExecutor, event, format!("{look:?}"));
            }
            _ => {}
        }
    }
}

fn misleads(query: &str, ours: &SqlAnswer, theirs: &SqlAnswer) -> bool {
    match (ours, theirs) {
        (SqlAnswer::Rows(ours), SqlAnswer::Rows(theirs)) => ours != theirs,
        // Class 22 is an error in a value. SQL does not say whether a part that makes no difference is evaluated.
        (SqlAnswer::Rows(_), SqlAnswer::Error { state }) => state.starts_with("22") && !may_skip_parts(query),
        _ => false,
    }
}

/// A call whose worker was lost has to begin again, and so may rightly be cancelled.
fn breaks_contract(look: &ExecutorsLook, reruns_allowed: bool) -> bool {
    look.stranded > 0 || look.unwithdrawn > 0 || look.killed > 0 && !reruns_allowed
}
