//! `collect`, a receiver with state: each step adds the hashes of its messages to a sum.

use super::derived::{hash_record, hasher_of, write_outputs};
use crate::attempt::{Attempt, AttemptError};
use bytes::Bytes;
use std::mem;
use tablestack_protocol::exchange::{Outcome, Particulars, StepInput};
use tablestack_protocol::jobs::Digest;
use tablestack_protocol::tasks::Outputs;

pub async fn run(attempt: &mut Attempt, outputs: Outputs) -> Result<Outcome, AttemptError> {
    attempt.begin_work();
    let (state, last) = match mem::take(&mut attempt.assignment.particulars) {
        Particulars::Step(StepInput { state, last }) => (state, last),
        _ => (Bytes::new(), true),
    };
    let mut sum = match state[..].try_into() {
        Ok(sum) => Digest(sum),
        Err(_) if state.is_empty() => Digest::default(),
        Err(_) => return Err(AttemptError::Failed("its saved state is not that of a collect task".into())),
    };

    let mail = attempt.take_mail().await?;
    let mut reader = attempt.reader(&mail);
    for message in &mail {
        let mut record = blake3::Hasher::new();
        hash_record(&mut record, message, &mut reader).await?;
        sum.add(Digest(record.finalize().into()));
    }
    // The reader holds memory that writing may have to wait for.
    drop(reader);

    if !last {
        return Ok(Outcome::Stepped { state: Bytes::copy_from_slice(&sum.0) });
    }
    let result = hasher_of(&attempt.assignment.id).update(&sum.0).finalize().into();
    write_outputs(attempt, &result, outputs).await?;
    Ok(Outcome::Done { result })
}
