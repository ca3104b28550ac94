//! Reading what tasks have printed, also while they run.

use crate::jobs::Jobs;
use crate::{Client, Error, Result, cipher};
use bytes::Bytes;
use futures::future::try_join;
use std::time::Duration;
use tablestack_protocol::capture::{Capture, Captured, Excerpt};
use tablestack_protocol::content::Content;
use tablestack_protocol::encrypted::Encrypted;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::logs::{AttemptLog, FoundLog, Pages, ReadLog};
use tablestack_protocol::programs::Printed;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{JobId, PartitionId, Refusal, TaskNumber};
use tokio::time::sleep;

const POLL_EVERY: Duration = Duration::from_millis(200);
/// Newer bytes may take the place of a log's between the read of its row and their fetch. It is read this often.
const READS: u32 = 8;

/// What is kept of one attempt's output. For a [follower](Logs::next), it is the part that is new.
#[derive(Clone, Debug, Default)]
pub struct TaskLog {
    pub attempt: u32,
    /// 128 and the signal's number, if a signal ended the program. `None` if it still runs, or was cut short.
    pub exit_code: Option<u8>,
    pub is_running: bool,
    pub stdout: Vec<u8>,
    pub stderr: Vec<u8>,
}

/// The logs of one task, or of one of its attempts.
pub struct Logs {
    client: Client,
    partition: PartitionId,
    job: JobId,
    task: TaskNumber,
    only: Option<u32>,
    /// The attempt that is being followed, and how far each of its streams has been shown.
    followed: u32,
    shown: [u64; 2],
}

impl Jobs<'_> {
    pub async fn logs(self, job: &Job, task: &str, attempt: Option<u32>) -> Result<Logs> {
        let (partition, found) = self.locate(job, task).await?;
        let (task, followed) = (found.task.number, attempt.unwrap_or(found.task.attempts.max(1)));
        Ok(Logs {
            client: self.0.clone(),
            partition,
            job: job.id,
            task,
            only: attempt,
            followed,
            shown: [0; 2],
        })
    }
}

impl Logs {
    /// The log so far of the chosen attempt, or else of the latest that has one.
    pub async fn get(mut self) -> Result<Option<TaskLog>> {
        Ok(self.read(self.only).await?.0)
    }

    /// Waits for more output, or for the end of an attempt. It begins with the latest attempt, and goes on until the
    /// task has ended; or it has only the chosen attempt.
    pub async fn next(&mut self) -> Result<Option<TaskLog>> {
        while self.only.is_none_or(|only| only == self.followed) {
            let attempt = self.followed;
            let (log, found) = self.read(Some(attempt)).await?;
            if attempt <= found.attempts && !is_running(&found, attempt) {
                (self.followed, self.shown) = (attempt + 1, [0; 2]);
                return Ok(Some(log.unwrap_or(TaskLog { attempt, ..TaskLog::default() })));
            }
            match log {
                Some(log) if !log.stdout.is_empty() || !log.stderr.is_empty() => return Ok(Some(log)),
                _ if found.state.is_final() => break,
                _ => sleep(POLL_EVERY).await,
            }
        }
        Ok(None)
    }

    async fn read(&mut self, attempt: Option<u32>) -> Result<(Option<TaskLog>, FoundLog)> {
        for _ in 0..READS {
            let found =
                self.client.read(self.partition, ReadLog { job: self.job, task: self.task, attempt }).await?;
            let Some((attempt, ref log)) = found.log else { return Ok((None, found)) };
            let (exit_code, streams) = match log {
                AttemptLog::Whole(log) => {
                    (Some(log.exit_code), try_join(self.whole(&log.stdout), self.whole(&log.stderr)).await)
                }
                AttemptLog::Partial([stdout, stderr]) => (
                    None,
                    try_join(self.partial(stdout, self.shown[0]), self.partial(stderr, self.shown[1])).await,
                ),
            };
            let streams: [Capture; 2] = match streams {
                Err(Error::Refused(Refusal::NoBytes)) => continue,
                streams => streams?.into(),
            };
            let is_running = is_running(&found, attempt);
            let [stdout, stderr] = [0, 1].map(|stream| {
                let mut text = streams[stream].text_since(self.shown[stream]);
                let held_back = if is_running { unfinished_character(&text) } else { 0 };
                text.truncate(text.len() - held_back);
                self.shown[stream] = self.shown[stream].max(streams[stream].size() - held_back as u64);
                text
            });
            return Ok((Some(TaskLog { attempt, exit_code, is_running, stdout, stderr }), found));
        }
        Err(Refusal::NoBytes.into())
    }

    async fn whole(&self, printed: &Printed) -> Result<Capture> {
        let mut parts = self.decrypt(printed.start.as_deref()).await?;
        parts.push(printed.end.clone());
        Ok(Captured { size: printed.size, kept: parts.concat().into() }.into())
    }

    /// It lacks the pages that have been shown in full.
    async fn partial(&self, stream: &Pages, shown: u64) -> Result<Capture> {
        let is_new = |(offset, page): &&(u64, Encrypted)| offset.saturating_add(page.content.size()) > shown;
        let (offsets, pages): (Vec<u64>, Vec<_>) =
            stream.pages.iter().filter(is_new).map(|(offset, page)| (offset, page)).unzip();
        let mut capture = Capture::default();
        for (offset, bytes) in offsets.into_iter().zip(self.decrypt(pages).await?) {
            capture.resume(Excerpt { offset, bytes });
        }
        Ok(capture)
    }

    /// A log's bytes came with calls to its task's partition, so they are small content there.
    async fn decrypt(&self, contents: impl IntoIterator<Item = &Encrypted>) -> Result<Vec<Bytes>> {
        let small = |Encrypted { content, key }: &Encrypted| match *content {
            Content::Small { extent, .. } => Some((extent, *key)),
            _ => None,
        };
        let (extents, keys): (Vec<_>, Vec<_>) = contents.into_iter().filter_map(small).unzip();
        if extents.is_empty() {
            return Ok(Vec::new());
        }
        let fetched = self.client.fetch(self.partition, &extents).await?;
        Ok(keys.into_iter().zip(fetched).map(|(key, bytes)| cipher::apply(key, bytes)).collect())
    }
}

fn is_running(found: &FoundLog, attempt: u32) -> bool {
    attempt == found.attempts && matches!(found.state, TaskState::Reserved | TaskState::Running)
}

/// How many bytes at the end may begin a character in UTF-8. A program's buffer can end in the middle of one.
fn unfinished_character(text: &[u8]) -> usize {
    text.utf8_chunks().last().map_or(0, |chunk| chunk.invalid().len())
}
