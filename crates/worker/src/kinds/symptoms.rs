//! Recognizes the failures of a program that may be its machine's fault. A false alarm costs only a run elsewhere.

use crate::attempt::{Attempt, AttemptError};
use crate::sandbox::{Ended, Exit};
use tablestack_protocol::exchange::{Blame, Outcome};

/// A shell exits with these if it cannot run a command, or cannot find it. So does a loader that lacks a library.
const SHELL_CODES: [u8; 2] = [126, 127];
const PHRASES: [&str; 6] = [
    "No space left on device",
    "Disk quota exceeded",
    "command not found",
    "No module named",
    // From dash and bash. An examination misses this if the ids have just come free, or programs run as another user.
    "Cannot fork",
    "fork: Resource temporarily unavailable",
];
/// How much of the end of standard error is searched.
const LAST_BYTES: usize = 1 << 10;

pub fn of_program(ended: &Ended) -> Blame {
    match ended.exit {
        Exit::OutOfMemory { .. } => Blame::Memory,
        Exit::Code(0) => Blame::Task,
        Exit::Code(code) if SHELL_CODES.contains(&code) => Blame::Unclear,
        _ if ended.lacked_room => Blame::Unclear,
        _ => of_words(&ended.stderr.kept),
    }
}

pub fn of_words(words: &[u8]) -> Blame {
    let last = String::from_utf8_lossy(&words[words.len().saturating_sub(LAST_BYTES)..]);
    if PHRASES.iter().any(|phrase| last.contains(phrase)) { Blame::Unclear } else { Blame::Task }
}

/// A task is blamed only if its machine passes an [examination](crate::checkups) afterwards.
pub async fn reconsider(
    attempt: &Attempt,
    outcome: Result<Outcome, AttemptError>,
) -> Result<Outcome, AttemptError> {
    let (Ok(Outcome::Failed { error, blame: Blame::Task })
    | Err(AttemptError::Failed(error) | AttemptError::Blamed(Blame::Task, error))) = &outcome
    else {
        return outcome;
    };
    // Before format 15 an assignment does not say whether its task may run twice.
    if attempt.assignment.runs_once || !attempt.client().format().has::<15>() {
        return outcome;
    }
    let Some(ailment) = attempt.host().checkups.ailment().await else { return outcome };
    let (error, blame) = (format!("{ailment}; {error}"), Blame::Unclear);
    match outcome {
        Ok(_) => Ok(Outcome::Failed { error, blame }),
        Err(_) => Err(AttemptError::Blamed(blame, error)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_fork_may_be_the_machines_fault() {
        assert_eq!(of_words(b"sh: 0: Cannot fork\n"), Blame::Unclear);
        assert_eq!(of_words(b"bash: fork: Resource temporarily unavailable\n"), Blame::Unclear);
        assert_eq!(of_words(b"sort: write failed\n"), Blame::Task);
    }
}
