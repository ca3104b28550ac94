//! What an attempt writes: files, changes to names, and messages.
//!
//! Effects gather in a draft, which leaves with the outcome. A draft that grows to the size of a call
//! is sent ahead as a part. The attempt fills the next while that one is being saved, and then waits for its
//! answer, so any amount takes bounded memory.

use super::{Attempt, Setback, Turn, WINDOW, WINDOW_BYTES};
use crate::memory::Room;
use crate::piece::{Piece, Receipt};
use crate::sandbox::Captured;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use std::{io, mem};
use tablestack_client::content::{Attachment, Uploads};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::{Effects, Outcome, Report};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::limits::{
    ATTACHED_BYTES, BLOCK_BYTES, CALL_BYTES, INLINE_BODY_BYTES, LOG_END_BYTES,
};
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::programs::{Log, Printed};
use tablestack_protocol::{Path, Ticket};
use tokio::sync::oneshot;

/// Roughly what one effect takes when encoded, besides its paths and bytes.
const EFFECT_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct Draft {
    part: u32,
    /// Tells when the part before this one has been saved.
    earlier: Option<oneshot::Receiver<()>>,
    pub effects: Effects,
    attachment: Attachment,
    pub size: usize,
    room: Room,
    uploads: Option<Box<Uploads>>,
    turn: Turn,
    /// Each `start` is attached at the very end, to the report that has the outcome.
    log: Option<Box<Log<Bytes>>>,
}

impl Draft {
    fn cut(&mut self, ticket: Ticket, outcome: Option<Outcome>, receipt: Receipt) -> Piece {
        let report = Report { ticket, part: self.part, effects: mem::take(&mut self.effects), outcome };
        self.part += 1;
        Piece {
            report,
            attachment: mem::take(&mut self.attachment),
            size: mem::take(&mut self.size),
            receipt,
        }
    }

    pub fn finish(mut self, ticket: Ticket, outcome: Outcome) -> Piece {
        let receipt =
            Receipt { waiter: None, _room: mem::take(&mut self.room), _uploads: self.uploads.take() };
        self.size += EFFECT_BYTES;
        self.effects.log = self.log.take().map(|log| self.attach_log(*log));
        self.cut(ticket, Some(outcome), receipt)
    }

    pub async fn await_earlier_part(&mut self) -> Result<(), Setback> {
        let Some(answered) = self.earlier.take() else { return Ok(()) };
        answered.await.map_err(|_| Setback::Hindered("a part of its effects was not saved".into()))
    }

    pub fn discard(&mut self) {
        *self = Draft { part: self.part, log: self.log.take(), ..Draft::default() };
    }

    fn attach_log(&mut self, Log { attempt, exit_code, stdout, stderr }: Log<Bytes>) -> Box<Log<NewContent>> {
        let mut attach = |Printed { size, start, end }: Printed<Bytes>| {
            self.size += start.len() + end.len();
            Printed { size, start: self.attachment.add(&start), end }
        };
        Box::new(Log { attempt, exit_code, stdout: attach(stdout), stderr: attach(stderr) })
    }
}

impl Attempt {
    /// Waits for the memory to write files and messages of these sizes. It comes once, after all reading.
    pub async fn make_room(&mut self, sizes: impl Iterator<Item = u64>) {
        let (mut attached, mut uploaded) = (0, 0);
        for size in sizes {
            if size <= ATTACHED_BYTES as u64 {
                attached = (attached + size as usize).min(2 * CALL_BYTES);
            } else {
                uploaded = size.clamp(uploaded, WINDOW_BYTES);
            }
        }
        self.draft.room = self.workshop.host.budget.reserve(attached + uploaded as usize).await;
    }

    /// Writes a new file, whose bytes `fill` gives in order.
    pub async fn write(
        &mut self,
        path: Path,
        size: u64,
        fill: impl FnMut(&mut [u8]) + Send,
    ) -> Result<(), Setback> {
        let (content, attached) = if size <= ATTACHED_BYTES as u64 {
            (self.draft.attachment.add_with(size as usize, fill), size as usize)
        } else {
            (Box::pin(self.upload_filled(size, fill)).await?, 0)
        };
        self.link(path, content, attached, false).await
    }

    /// Writes a file of `size` bytes, which come in whole blocks.
    pub async fn write_blocks(
        &mut self,
        path: Path,
        size: u64,
        blocks: BoxStream<'_, Result<Bytes, Setback>>,
        replace: bool,
    ) -> Result<(), Setback> {
        let (content, attached) = self.save_blocks(size, blocks).await?;
        self.link(path, content, attached, replace).await
    }

    /// Also returns how many of the bytes it has attached to the report.
    pub(super) async fn save_blocks(
        &mut self,
        size: u64,
        mut blocks: BoxStream<'_, Result<Bytes, Setback>>,
    ) -> Result<(NewContent, usize), Setback> {
        if size <= ATTACHED_BYTES as u64 {
            let content = self.draft.attachment.add(&blocks.try_next().await?.unwrap_or_default());
            return Ok((content, size as usize));
        }
        // The upload only needs to know that it must stop.
        let mut cause = None;
        let blocks = blocks.map_err(|setback| {
            cause = Some(setback);
            io::Error::from(io::ErrorKind::Interrupted).into()
        });
        let content = self.upload(size, blocks.boxed()).await.map_err(|setback| cause.unwrap_or(setback))?;
        Ok((content, 0))
    }

    /// Keeps what a program has printed, whatever the attempt's outcome.
    pub fn keep_log(&mut self, exit_code: u8, stdout: Captured, stderr: Captured) {
        let [stdout, stderr] = [stdout, stderr].map(|Captured { size, mut kept }| {
            let end = kept.split_off(kept.len().saturating_sub(LOG_END_BYTES));
            Printed { size, start: kept, end }
        });
        self.draft.log = Some(Box::new(Log { attempt: self.assignment.attempt, exit_code, stdout, stderr }));
    }

    async fn link(
        &mut self,
        path: Path,
        content: NewContent,
        attached: usize,
        replace: bool,
    ) -> Result<(), Setback> {
        let bytes = path.as_str().len() + attached;
        self.draft.effects.files.push(FileOp::Write { path, content, replace });
        self.added(bytes).await
    }

    pub async fn rename(&mut self, from: Path, to: Path) -> Result<(), Setback> {
        let bytes = from.as_str().len() + to.as_str().len();
        self.draft.effects.files.push(FileOp::Rename { from, to, replace: false });
        self.added(bytes).await
    }

    /// Deletes a file, or a whole directory.
    pub async fn delete(&mut self, path: Path) -> Result<(), Setback> {
        let bytes = path.as_str().len();
        self.draft.effects.files.push(FileOp::Delete { path, recursive: true });
        self.added(bytes).await
    }

    pub async fn send(
        &mut self,
        to: Receiver,
        size: usize,
        fill: impl FnOnce(&mut [u8]),
    ) -> Result<(), Setback> {
        let body = if size <= INLINE_BODY_BYTES {
            Body::Inline(filled(size, fill))
        } else {
            Body::Stored(self.draft.attachment.add_with(size, fill))
        };
        self.draft.effects.sends.push(Outgoing { to, body });
        self.added(size).await
    }

    async fn upload_filled(
        &mut self,
        size: u64,
        mut fill: impl FnMut(&mut [u8]) + Send,
    ) -> Result<NewContent, Setback> {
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
    ) -> Result<NewContent, Setback> {
        let _admitted = self.workshop.client.throttle().admit(size.min(WINDOW_BYTES) as usize).await;
        let begin = || Box::new(Uploads::new(&self.workshop.client, self.partition));
        let uploads = self.draft.uploads.get_or_insert_with(begin);
        Ok(uploads.write(blocks, Some(size), WINDOW).await?)
    }

    pub(super) async fn added(&mut self, bytes: usize) -> Result<(), Setback> {
        self.draft.size += bytes + EFFECT_BYTES;
        self.draft.turn.spend(bytes).await;
        if self.draft.size >= CALL_BYTES { Box::pin(self.send_part()).await } else { Ok(()) }
    }

    async fn send_part(&mut self) -> Result<(), Setback> {
        self.draft.await_earlier_part().await?;
        let (waiter, answered) = oneshot::channel();
        let receipt = Receipt { waiter: Some(waiter), ..Receipt::default() };
        let piece = self.draft.cut(self.assignment.ticket, None, receipt);
        let _ = self.workshop.reporter.send((self.grant, piece)).await;
        self.draft.earlier = Some(answered);
        Ok(())
    }
}

fn filled(len: usize, fill: impl FnOnce(&mut [u8])) -> Bytes {
    let mut bytes = vec![0; len];
    fill(&mut bytes);
    bytes.into()
}
