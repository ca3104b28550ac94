//! The bytes of an attempt's files and values.
//!
//! Small content goes into the blob of the report. Large content goes to holders first, and the report lists its blocks.
//! A file of one block is saved in the background, so that a task's many files share their round trips and syncs.

use super::effects::{ROW_BYTES, filled, size_of_path};
use super::stopwatch::least_of;
use super::{Attempt, AttemptError, WINDOW, WINDOW_BYTES};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use tablestack_client::Error;
use tablestack_client::content::{Listed, NOTE_WITHIN, Uploads};
use tablestack_client::task::Owned;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::Blame;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::limits::{
    BLOCK_BYTES, MAX_BLOB_CONTENT_BYTES, MAX_LISTED_BLOCKS, SMALLEST_HELD_BYTES,
};
use tablestack_protocol::{Path, Refusal};
use tokio::time::Instant;

/// What one listed block adds to a report: its encoding, and two rows.
const LISTED_BLOCK_BYTES: usize = 48 + 2 * ROW_BYTES;
/// A long file has so many more blocks on their way, if memory is to spare. Many tasks may be waiting for it, and on a busy
/// machine it moves one window in the time that a batch takes.
const FURTHER_BLOCKS: usize = 24;
/// Others may have filled the holders, so a task is not blamed for that in its first attempt.
const FREE_ATTEMPTS_AT_FILLING: u32 = 1;

type Blocks<'a> = BoxStream<'a, Result<Bytes, AttemptError>>;

pub(super) struct Outputs {
    pub uploads: Arc<Uploads>,
    /// The files that are being saved in the background, each with its position among the draft's steps.
    saving: VecDeque<(usize, Owned<tablestack_client::Result<NewContent>>)>,
    /// When the first file was begun whose blocks the draft lists.
    listed_at: Option<Instant>,
    /// How many bytes have been handed to `uploads`.
    bytes: u64,
}

impl Outputs {
    pub fn is_saving(&self) -> bool {
        !self.saving.is_empty()
    }

    /// The draft is about to leave as a part.
    pub fn take_listed(&mut self) -> Listed {
        self.listed_at = None;
        self.uploads.take_listed()
    }
}

impl Attempt {
    /// Says that the work may go on for any time after a file is written, as a function's does.
    pub fn write_while_working(&mut self) {
        self.writes_while_working = true;
    }

    /// What is written from now on is linked at once. That spares it two calls, unless earlier content has begun the uploads.
    pub fn write_no_more_while_working(&mut self) {
        self.writes_while_working &= self.draft.outputs.is_some();
    }

    /// Writes a new file, whose bytes `fill` gives in order.
    pub async fn write(
        &mut self,
        path: Path,
        size: u64,
        mut fill: impl FnMut(&mut [u8]) + Send,
    ) -> Result<(), AttemptError> {
        if size <= self.largest_file_in_blob() {
            let content = self.draft.blob.add_with(size as usize, fill);
            return self.link(path, content, size as usize, false).await;
        }
        let blocks = stream::iter((0..size).step_by(BLOCK_BYTES))
            .then(|offset| async move {
                tokio::task::yield_now().await;
                (size - offset).min(BLOCK_BYTES as u64) as usize
            })
            .map(|len| Ok(filled(len, &mut fill)));
        Box::pin(self.write_blocks(path, size, blocks.boxed(), false)).await
    }

    /// Writes a file of `size` bytes, which come in whole blocks.
    pub async fn write_blocks(
        &mut self,
        path: Path,
        size: u64,
        mut blocks: Blocks<'_>,
        replace: bool,
    ) -> Result<(), AttemptError> {
        let largest_in_blob = self.largest_file_in_blob();
        let is_one_block = size <= BLOCK_BYTES as u64 && size > largest_in_blob;
        if !is_one_block || self.writes_while_working {
            let (content, bytes) = self.save_blocks(size, blocks, largest_in_blob).await?;
            return self.link(path, content, bytes, replace).await;
        }
        self.make_way(size, WINDOW - 1).await?;
        let block = blocks.try_next().await?.unwrap_or_default();
        let (position, transfers) = (self.draft.effects.files.len(), self.transfers());
        let outputs = self.outputs();
        let uploads = outputs.uploads.clone();
        let save = async move { uploads.write(stream::iter([Ok(block)]), Some(size), 1).await };
        outputs.saving.push_back((position, transfers.spawn(save)));
        outputs.bytes += size;
        // No draft leaves before `await_files` has put the true content here.
        self.link(path, NewContent::Empty, LISTED_BLOCK_BYTES, replace).await
    }

    pub(super) fn largest_file_in_blob(&self) -> u64 {
        match self.workshop.has_separate_holders.load(Ordering::Relaxed) {
            true => SMALLEST_HELD_BYTES as u64 - 1,
            false => MAX_BLOB_CONTENT_BYTES as u64,
        }
    }

    /// Puts small content in the report's blob, and uploads large content. Also returns how many bytes the report gained.
    pub(super) async fn save_blocks(
        &mut self,
        size: u64,
        mut blocks: Blocks<'_>,
        largest_in_blob: u64,
    ) -> Result<(NewContent, usize), AttemptError> {
        if size <= largest_in_blob {
            let content = self.draft.blob.add(&blocks.try_next().await?.unwrap_or_default());
            return Ok((content, size as usize));
        }
        let count = size.div_ceil(BLOCK_BYTES as u64).min(WINDOW as u64) as usize;
        self.make_way(size, WINDOW - count).await?;
        let (transfers, budget) = (self.transfers(), &self.workshop.host.budget);
        let lent = (size > 2 * WINDOW_BYTES).then(|| budget.lend(FURTHER_BLOCKS * BLOCK_BYTES)).flatten();
        let window = WINDOW + lent.as_ref().map_or(0, |_| FURTHER_BLOCKS);
        let Outputs { uploads, bytes, .. } = self.outputs();
        // The upload cannot carry an `AttemptError`. It is given a stand-in that stops it, and the cause is kept here.
        let mut cause = None;
        let blocks = blocks.inspect_ok(|block| *bytes += block.len() as u64).map_err(|attempt_error| {
            cause = Some(attempt_error);
            io::Error::from(io::ErrorKind::Interrupted).into()
        });
        let written = transfers.drive(Box::pin(uploads.write(blocks.boxed(), Some(size), window))).await;
        let content = written.map_err(|error| cause.unwrap_or_else(|| self.blame_for(error)))?;
        let listed = if let NewContent::Placed(blocks) = &content { blocks.len() } else { 0 };
        Ok((content, listed * LISTED_BLOCK_BYTES))
    }

    /// Comes before large content of `size` bytes, beside which only so many files may still be on their way.
    async fn make_way(&mut self, size: u64, files: usize) -> Result<(), AttemptError> {
        // Listed blocks must be linked soon, and so leave with a part if the outcome is still far off.
        let is_long = size > (MAX_LISTED_BLOCKS * BLOCK_BYTES) as u64;
        if self.outputs().listed_at.is_some_and(|at| is_long || at.elapsed() >= NOTE_WITHIN) {
            self.send_part().await?;
        }
        if !is_long && !self.writes_while_working {
            self.outputs().listed_at.get_or_insert_with(Instant::now);
        }
        self.await_files(files).await
    }

    /// Waits until no more than so many files are being saved in the background.
    pub(super) async fn await_files(&mut self, files: usize) -> Result<(), AttemptError> {
        while let Some(outputs) = self.draft.outputs.as_mut().filter(|it| it.saving.len() > files)
            && let Some((position, saving)) = outputs.saving.pop_front()
        {
            let saved = saving.await.map_err(|error| self.blame_for(error))?;
            match &mut self.draft.effects.files[position] {
                FileOp::Write { content, .. } => *content = saved,
                _ => unreachable!("a file that is being saved has its step"),
            }
        }
        Ok(())
    }

    fn outputs(&mut self) -> &mut Outputs {
        self.begin_outputs(0)
    }

    /// The first upload will reserve room for so many bytes.
    pub(super) fn begin_outputs(&mut self, bytes: u64) -> &mut Outputs {
        self.draft.outputs.get_or_insert_with(|| {
            let client = &self.workshop.client;
            let worked = self.stopwatch.map(|it| it.read(client)).or_else(|| self.worked.as_deref().cloned());
            let uploads = Uploads::new(client, self.partition)
                .after_work_of(worked.as_ref().map(least_of).unwrap_or_default())
                .waiting_for_room(WINDOW_BYTES)
                .expecting(bytes);
            let uploads = Arc::new(if self.writes_while_working { uploads.linked_later() } else { uploads });
            Box::new(Outputs { uploads, saving: VecDeque::new(), listed_at: None, bytes: 0 })
        })
    }

    /// An attempt that has reserved its room, or holds none, waits without end. One that has uploaded more than a window,
    /// and has then waited in vain, may itself have used up the room, and would do so again on every retry.
    fn blame_for(&self, error: Error) -> AttemptError {
        self.workshop.host.checkups.hear(Blame::Reach, &error.to_string());
        let bytes = self.draft.outputs.as_ref().map_or(0, |outputs| outputs.bytes);
        let has_filled_them = bytes > WINDOW_BYTES && self.assignment.attempt > FREE_ATTEMPTS_AT_FILLING;
        match error {
            Error::Refused(Refusal::Full(why)) if has_filled_them => AttemptError::Failed(format!(
                "its files do not fit: after {} MiB of them, {why}",
                bytes >> 20
            )),
            Error::Refused(Refusal::TooLarge(why)) => {
                AttemptError::Failed(format!("its files do not fit: {why}"))
            }
            Error::OutOfReach { .. } if self.client().format().has::<15>() => {
                AttemptError::Blamed(Blame::Reach, error.to_string())
            }
            Error::Unavailable { .. } | Error::OutOfReach { .. } => AttemptError::Hindered(error.to_string()),
            error => error.into(),
        }
    }

    async fn link(
        &mut self,
        path: Path,
        content: NewContent,
        content_bytes: usize,
        replace: bool,
    ) -> Result<(), AttemptError> {
        let bytes = size_of_path(&path) + content_bytes;
        self.draft.effects.files.push(FileOp::Write { path, content, replace });
        self.added(bytes).await
    }
}
