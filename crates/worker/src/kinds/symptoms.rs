//! Recognizes the failures of a program that may be its machine's fault. A false alarm costs only a run elsewhere.

use crate::sandbox::{Ended, Exit};
use tablestack_protocol::exchange::Blame;

/// A shell exits with these if it cannot run a command, or cannot find it. So does a loader that lacks a library.
const SHELL_CODES: [u8; 2] = [126, 127];
const PHRASES: [&str; 4] =
    ["No space left on device", "Disk quota exceeded", "command not found", "No module named"];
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
