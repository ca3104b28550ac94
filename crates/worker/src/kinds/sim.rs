//! `sim`, the stand-in for real work: it holds its slots for a while, and hashes all that it was given.

use super::derived::{hash_record, hasher_of, write_outputs};
use crate::attempt::{Attempt, AttemptError};
use crate::memory::PETTY_BYTES;
use std::time::Duration;
use tablestack_protocol::exchange::Outcome;
use tablestack_protocol::tasks::Outputs;
use tokio::time::sleep;

/// So few effects always fit in one report.
const PETTY_EFFECTS: usize = 32;

pub async fn run(attempt: &mut Attempt, sleep_ms: u64, outputs: Outputs) -> Result<Outcome, AttemptError> {
    // The sleep counts from here, so the inputs are read during it.
    attempt.begin_work();
    let length = Duration::from_millis(sleep_ms);
    let asleep = sleep(length);
    let result = Box::pin(hash_inputs(attempt)).await?;
    // Petty outputs are made at once. Others would hold memory during the sleep, and a poison task must keep its quarantine.
    // Timers have a grain of a millisecond, which a task that does not sleep should not pay.
    if sleep_ms > 0 && (attempt.assignment.poison || !are_petty(&outputs)) {
        asleep.await;
    }
    attempt.last_at_least(length);
    Box::pin(write_outputs(attempt, &result, outputs)).await?;
    Ok(Outcome::Done { result })
}

fn are_petty(Outputs { writes, sends, renames, deletes, temporary }: &Outputs) -> bool {
    let sizes = writes.iter().map(|write| write.1).chain(sends.iter().copied().map(u64::from));
    writes.len() + sends.len() + renames.len() + deletes.len() + temporary.len() <= PETTY_EFFECTS
        && sizes.fold(0, u64::saturating_add) <= PETTY_BYTES as u64
}

async fn hash_inputs(attempt: &mut Attempt) -> Result<[u8; 32], AttemptError> {
    let mut mail = attempt.take_mail().await?;
    // The sort is stable: each sender's messages stay in the order in which they arrived.
    mail.sort_by(|one, other| one.sender.cmp(&other.sender));
    let mut result = hasher_of(&attempt.assignment.id);
    let mut reader = attempt.reader(&mail);
    for message in &mail {
        hash_record(&mut result, message, &mut reader).await?;
    }
    let mut number = 0;
    while !reader.is_done() {
        number += 1;
        let mut file = blake3::Hasher::new();
        let read = reader.read_next(|bytes| _ = file.update(bytes)).await;
        read.map_err(|error| AttemptError::of_reading(error, format_args!("number {number} of its reads")))?;
        result.update(file.finalize().as_bytes());
    }
    Ok(result.finalize().into())
}
