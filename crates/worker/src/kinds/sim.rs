//! `sim`, the stand-in for real work: it holds its slots for a while, and hashes all that it was given.

use super::derived::{hash_record, hasher_of, write_outputs};
use crate::attempt::{Attempt, Setback};
use std::time::Duration;
use tablestack_protocol::exchange::Outcome;
use tablestack_protocol::tasks::Outputs;

pub async fn run(attempt: &mut Attempt, sleep_ms: u64, outputs: Outputs) -> Result<Outcome, Setback> {
    // The sleep counts from here, so the inputs are read during it.
    let asleep = tokio::time::sleep(Duration::from_millis(sleep_ms));
    let result = Box::pin(hash_inputs(attempt)).await?;
    // Timers have a grain of a millisecond, which a task that does not sleep should not pay.
    if sleep_ms > 0 {
        asleep.await;
    }
    Box::pin(write_outputs(attempt, &result, outputs)).await?;
    Ok(Outcome::Done { result })
}

async fn hash_inputs(attempt: &mut Attempt) -> Result<[u8; 32], Setback> {
    let mut mail = attempt.take_mail().await?;
    // The sort is stable: each sender's messages stay in the order in which they arrived.
    mail.sort_by(|one, other| one.sender.cmp(&other.sender));
    let mut result = hasher_of(&attempt.assignment.id);
    let mut reader = attempt.reader(&mail);
    for message in &mail {
        hash_record(&mut result, message, &mut reader).await?;
    }
    while !reader.is_done() {
        let mut file = blake3::Hasher::new();
        reader.read_next(|bytes| _ = file.update(bytes)).await?;
        result.update(file.finalize().as_bytes());
    }
    Ok(result.finalize().into())
}
