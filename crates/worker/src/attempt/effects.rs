//! What an attempt writes: files, changes to names, and messages.
//!
//! Effects gather in a draft, which leaves with the outcome. A draft that grows to the size of a call is sent ahead
//! as a part. The attempt fills the next draft while that part is being saved, and waits for the partition's answer
//! before it sends another. So any amount of effects takes bounded memory.

use super::{Attempt, AttemptError, Turn, WINDOW, WINDOW_BYTES};
use crate::memory::Room;
use crate::piece::{Piece, Receipt};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use std::{io, mem};
use tablestack_client::content::{Blob, Uploads};
use tablestack_client::{Error, cipher};
use tablestack_protocol::capture::Captured;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::encrypted::Encrypted;
use tablestack_protocol::exchange::{Effects, Outcome, Report};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::limits::{
    BLOCK_BYTES, CALL_BYTES, INLINE_BODY_BYTES, LOG_END_BYTES, MAX_BLOB_CONTENT_BYTES,
};
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::programs::{Log, Printed};
use tablestack_protocol::{LeaseId, Path, Refusal};
use tokio::sync::oneshot;

/// Roughly what one effect takes when encoded, besides its paths and bytes.
const EFFECT_BYTES: usize = 64;
/// A store [weighs](tablestack_protocol::cost) a call by its rows too. So each part of a path, and each task that
/// a new one comes after, counts as this many bytes more. A call then has far fewer rows than a store takes.
pub(super) const ROW_BYTES: usize = 16;
/// Others may have filled the stores, so a task is not blamed for that in its first attempt.
const FREE_ATTEMPTS_AT_FILLING: u32 = 1;

fn size_of_path(path: &Path) -> usize {
    let bytes = path.as_str().as_bytes();
    bytes.len() + bytes.iter().filter(|&&byte| byte == b'/').count() * ROW_BYTES
}

#[derive(Default)]
pub(super) struct Draft {
    part: u32,
    /// Tells when the part before this one has been saved.
    earlier: Option<oneshot::Receiver<()>>,
    pub effects: Effects,
    blob: Blob,
    pub size: usize,
    room: Room,
    uploads: Option<Box<Uploads>>,
    /// How many bytes have been handed to `uploads`.
    uploaded: u64,
    turn: Turn,
    /// What the program printed. The `start` of each stream goes into the blob of the report that has the outcome.
    log: Option<Box<Log<Bytes>>>,
}

impl Draft {
    fn cut(&mut self, lease_id: LeaseId, outcome: Option<Outcome>, receipt: Receipt) -> Piece {
        let report = Report {
            lease_id,
            part: self.part,
            effects: mem::take(&mut self.effects),
            outcome,
            worked: None,
        };
        self.part += 1;
        Piece { report, blob: mem::take(&mut self.blob), size: mem::take(&mut self.size), receipt }
    }

    pub fn finish(mut self, lease_id: LeaseId, outcome: Outcome) -> Piece {
        let receipt =
            Receipt { waiter: None, _room: mem::take(&mut self.room), _uploads: self.uploads.take() };
        self.size += EFFECT_BYTES;
        self.size += match &outcome {
            Outcome::Stepped { state } => state.len(),
            Outcome::Failed { error, .. } => error.len(),
            _ => 0,
        };
        self.effects.log = self.log.take().map(|log| self.attach_log(*log));
        self.cut(lease_id, Some(outcome), receipt)
    }

    pub async fn await_earlier_part(&mut self) -> Result<(), AttemptError> {
        let Some(answered) = self.earlier.take() else { return Ok(()) };
        answered.await.map_err(|_| AttemptError::Hindered("a part of its effects was not saved".into()))
    }

    pub fn has_log(&self) -> bool {
        self.log.is_some()
    }

    pub fn discard(&mut self) {
        *self = Draft { part: self.part, log: self.log.take(), ..Draft::default() };
    }

    fn attach_log(&mut self, Log { attempt, exit_code, stdout, stderr }: Log<Bytes>) -> Box<Log<NewContent>> {
        let mut attach = |Printed { size, start, end }: Printed<Bytes>| {
            self.size += start.as_ref().map_or(0, |start| start.content.len()) + end.len();
            let start = start.map(|start| Encrypted::new(self.blob.add(&start.content), start.key));
            Printed { size, start, end }
        };
        Box::new(Log { attempt, exit_code, stdout: attach(stdout), stderr: attach(stderr) })
    }
}

impl Attempt {
    /// Waits for the memory to write files and messages of these sizes. Call it once, after all inputs are read.
    pub async fn make_room(&mut self, sizes: impl Iterator<Item = u64>) {
        let (mut blob_bytes, mut uploaded) = (0, 0);
        for size in sizes {
            if size <= MAX_BLOB_CONTENT_BYTES as u64 {
                blob_bytes = (blob_bytes + size as usize).min(2 * CALL_BYTES);
            } else {
                uploaded = size.clamp(uploaded, WINDOW_BYTES);
            }
        }
        self.draft.room = self.workshop.host.budget.reserve(blob_bytes + uploaded as usize).await;
    }

    /// Writes a new file, whose bytes `fill` gives in order.
    pub async fn write(
        &mut self,
        path: Path,
        size: u64,
        fill: impl FnMut(&mut [u8]) + Send,
    ) -> Result<(), AttemptError> {
        let (content, blob_bytes) = if size <= MAX_BLOB_CONTENT_BYTES as u64 {
            (self.draft.blob.add_with(size as usize, fill), size as usize)
        } else {
            (Box::pin(self.upload_filled(size, fill)).await?, 0)
        };
        self.link(path, content, blob_bytes, false).await
    }

    /// Writes a file of `size` bytes, which come in whole blocks.
    pub async fn write_blocks(
        &mut self,
        path: Path,
        size: u64,
        blocks: BoxStream<'_, Result<Bytes, AttemptError>>,
        replace: bool,
    ) -> Result<(), AttemptError> {
        let (content, blob_bytes) = self.save_blocks(size, blocks).await?;
        self.link(path, content, blob_bytes, replace).await
    }

    /// Puts small content in the report's blob, and uploads large content. Also returns how many bytes the blob gained.
    pub(super) async fn save_blocks(
        &mut self,
        size: u64,
        mut blocks: BoxStream<'_, Result<Bytes, AttemptError>>,
    ) -> Result<(NewContent, usize), AttemptError> {
        if size <= MAX_BLOB_CONTENT_BYTES as u64 {
            let content = self.draft.blob.add(&blocks.try_next().await?.unwrap_or_default());
            return Ok((content, size as usize));
        }
        // The upload cannot carry an `AttemptError`. It is given a stand-in that stops it, and the cause is kept here.
        let mut cause = None;
        let blocks = blocks.map_err(|attempt_error| {
            cause = Some(attempt_error);
            io::Error::from(io::ErrorKind::Interrupted).into()
        });
        let content = self
            .upload(size, blocks.boxed())
            .await
            .map_err(|attempt_error| cause.unwrap_or(attempt_error))?;
        Ok((content, 0))
    }

    /// Keeps what a program has printed, whatever the attempt's outcome.
    pub fn keep_log(&mut self, exit_code: u8, stdout: Captured, stderr: Captured) {
        let [stdout, stderr] = [stdout, stderr].map(|Captured { size, mut kept }| {
            let end = kept.split_off(kept.len().saturating_sub(LOG_END_BYTES));
            let key = (!kept.is_empty()).then(|| self.client().new_content_key());
            let start = key.map(|key| Encrypted::new(cipher::apply(key, kept), key));
            Printed { size, start, end }
        });
        self.draft.log = Some(Box::new(Log { attempt: self.assignment.attempt, exit_code, stdout, stderr }));
    }

    async fn link(
        &mut self,
        path: Path,
        content: NewContent,
        blob_bytes: usize,
        replace: bool,
    ) -> Result<(), AttemptError> {
        let bytes = size_of_path(&path) + blob_bytes;
        self.draft.effects.files.push(FileOp::Write { path, content, replace });
        self.added(bytes).await
    }

    /// Adds a step that has no content.
    pub async fn add_step(&mut self, step: FileOp) -> Result<(), AttemptError> {
        let bytes = step.paths().map(size_of_path).sum();
        self.draft.effects.files.push(step);
        self.added(bytes).await
    }

    pub async fn rename(&mut self, from: Path, to: Path) -> Result<(), AttemptError> {
        let bytes = size_of_path(&from) + size_of_path(&to);
        self.draft.effects.files.push(FileOp::Rename { from, to, replace: false });
        self.added(bytes).await
    }

    /// Deletes a file, or a whole directory.
    pub async fn delete(&mut self, path: Path) -> Result<(), AttemptError> {
        let bytes = size_of_path(&path);
        self.draft.effects.files.push(FileOp::Delete { path, recursive: true });
        self.added(bytes).await
    }

    pub async fn send(
        &mut self,
        to: Receiver,
        size: usize,
        fill: impl FnOnce(&mut [u8]),
    ) -> Result<(), AttemptError> {
        let body = if size <= INLINE_BODY_BYTES {
            Body::Inline(filled(size, fill))
        } else {
            let key = self.client().new_content_key();
            Body::Stored(cipher::add_encrypted(&mut self.draft.blob, key, size, fill))
        };
        let bytes = to.name_bytes() + size;
        self.draft.effects.sends.push(Outgoing { to, body });
        self.added(bytes).await
    }

    async fn upload_filled(
        &mut self,
        size: u64,
        mut fill: impl FnMut(&mut [u8]) + Send,
    ) -> Result<NewContent, AttemptError> {
        let blocks = stream::iter((0..size).step_by(BLOCK_BYTES))
            .then(|offset| async move {
                tokio::task::yield_now().await;
                (size - offset).min(BLOCK_BYTES as u64) as usize
            })
            .map(|len| Ok(filled(len, &mut fill)));
        self.upload(size, blocks).await
    }

    async fn upload(
        &mut self,
        size: u64,
        blocks: impl Stream<Item = tablestack_client::Result<Bytes>>,
    ) -> Result<NewContent, AttemptError> {
        let _admitted =
            self.workshop.client.throttle().admit(self.partition, size.min(WINDOW_BYTES) as usize).await;
        let begin =
            || Box::new(Uploads::new(&self.workshop.client, self.partition).waiting_for_room(WINDOW_BYTES));
        let uploads = self.draft.uploads.get_or_insert_with(begin);
        let blocks = blocks.inspect_ok(|block| self.draft.uploaded += block.len() as u64);
        match uploads.write(blocks, Some(size), WINDOW).await {
            Err(Error::Refused(Refusal::Full(why))) if self.has_filled_the_stores() => {
                let written = self.draft.uploaded >> 20;
                Err(AttemptError::Failed(format!("its files do not fit: after {written} MiB of them, {why}")))
            }
            // The next upload can keep off that partition.
            Err(error @ Error::Unavailable { .. }) => Err(AttemptError::Hindered(error.to_string())),
            written => Ok(written?),
        }
    }

    /// Whether to blame this task for stores that are full. An attempt that finds them full from the start
    /// waits without end. One that has uploaded more than a window, and has then waited in vain, may itself have used
    /// up the room, and would do so again on every retry.
    fn has_filled_the_stores(&self) -> bool {
        self.draft.uploaded > WINDOW_BYTES && self.assignment.attempt > FREE_ATTEMPTS_AT_FILLING
    }

    pub(super) async fn added(&mut self, bytes: usize) -> Result<(), AttemptError> {
        self.draft.size += bytes + EFFECT_BYTES;
        self.draft.turn.spend(bytes).await;
        if self.draft.size >= CALL_BYTES { Box::pin(self.send_part()).await } else { Ok(()) }
    }

    pub(super) async fn send_part(&mut self) -> Result<(), AttemptError> {
        self.draft.await_earlier_part().await?;
        let (waiter, answered) = oneshot::channel();
        let receipt = Receipt { waiter: Some(waiter), ..Receipt::default() };
        let piece = self.draft.cut(self.assignment.lease_id, None, receipt);
        let _ = self.workshop.reporter.send((self.session_proof.session, piece)).await;
        self.draft.earlier = Some(answered);
        Ok(())
    }
}

fn filled(len: usize, fill: impl FnOnce(&mut [u8])) -> Bytes {
    let mut bytes = vec![0; len];
    fill(&mut bytes);
    bytes.into()
}
