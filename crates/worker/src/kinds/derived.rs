//! What `sim` and `collect` have in common: how a message is hashed, and how the bytes of files and
//! messages are derived from a result. `reference/expected.py` is the definition.

use crate::attempt::{Attempt, AttemptError, Reader};
use blake3::{Hasher, OutputReader};
use std::mem;
use tablestack_protocol::Path;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::limits::MAX_MESSAGE_BYTES;
use tablestack_protocol::mail::{Message, Receiver};
use tablestack_protocol::tasks::Outputs;

/// A hasher that has taken `id ‖ 0x00`.
pub fn hasher_of(id: &str) -> Hasher {
    let mut hasher = Hasher::new();
    hasher.update(id.as_bytes()).update(&[0]);
    hasher
}

/// Adds `sender ‖ 0x00 ‖ u32(length) ‖ body`, with the body from `reader`.
pub async fn hash_record(
    hasher: &mut Hasher,
    message: &Message,
    reader: &mut Reader<'_>,
) -> Result<(), AttemptError> {
    hasher.update(message.sender.as_bytes()).update(&[0]).update(&(message.body.size() as u32).to_le_bytes());
    Ok(reader.read_next(|bytes| _ = hasher.update(bytes)).await?)
}

pub async fn write_outputs(
    attempt: &mut Attempt,
    result: &[u8; 32],
    outputs: Outputs,
) -> Result<(), AttemptError> {
    let Outputs { writes, sends, renames, deletes, temporary } = outputs;
    let receivers = mem::take(&mut attempt.assignment.receivers);
    if receivers.len() != sends.len() {
        return Err(AttemptError::Failed("it was submitted without a receiver for each message".into()));
    }
    if sends.iter().any(|&size| size as usize > MAX_MESSAGE_BYTES) {
        return Err(AttemptError::Failed(format!("a message may have at most {MAX_MESSAGE_BYTES} bytes")));
    }
    let sizes = writes.iter().map(|write| write.1).chain(sends.iter().copied().map(u64::from));
    attempt.make_room(sizes).await;
    if attempt.is_saving() {
        attempt.vacate();
    }

    for (index, (path, size)) in (0..).zip(writes) {
        let mut bytes = derive(result, b'f', index);
        attempt.write(path, size, |room| bytes.fill(room)).await?;
    }
    declare_temporary(attempt, temporary).await?;
    for (from, to) in renames {
        attempt.rename(from, to).await?;
    }
    for path in deletes {
        attempt.delete(path).await?;
    }
    for (index, (receiver, size)) in (0..).zip(receivers.into_iter().zip(sends)) {
        attempt
            .send(Receiver::Task(receiver), size as usize, |room| derive(result, b'm', index).fill(room))
            .await?;
    }
    Ok(())
}

pub async fn declare_temporary(attempt: &mut Attempt, paths: Vec<Path>) -> Result<(), AttemptError> {
    for path in paths {
        attempt.add_step(FileOp::Temporary { path }).await?;
    }
    Ok(())
}

/// The extended output of `H(result ‖ tag ‖ u32(index))`.
fn derive(result: &[u8; 32], tag: u8, index: u32) -> OutputReader {
    Hasher::new().update(result).update(&[tag]).update(&index.to_le_bytes()).finalize_xof()
}
