//! Submitting a job: from the blocks of its file to a sealed job.
//!
//! Two stages run side by side. The first pins each block's hash on the map partition, and then places
//! its tasks. The second sends the chunks, and tells the first which partitions are behind.
//!
//! Nothing is said about a block before it is pinned, not even that it is invalid, so a
//! different file under the name of an existing job can never harm that job.

mod estimate;
mod lane;
mod pacing;
mod window;

pub use pacing::Pace;

use crate::{Client, Error, Result};
use estimate::Estimator;
use futures::future::{pending, try_join};
use futures::{Stream, StreamExt, stream};
use pacing::Pacer;
use std::fs::File;
use std::io::{self, BufReader};
use std::pin::pin;
use std::thread;
use tablestack_jobfile::Flaw;
use tablestack_jobfile::plan::{self, Chunk, Parsed, Planner};
use tablestack_protocol::jobs::{GetJob, Job, JobState, OpenJob, PinBlocks, SealJob, Spared, StopJob};
use tablestack_protocol::{PartitionId, Refusal};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep_until;
use window::Window;

/// Blocks that are parsed, and wait to be pinned.
const PARSED_AHEAD: usize = 8;
/// Blocks that are pinned by one call, and pinned blocks that wait to be sent.
const PINNED_AHEAD: usize = 8;

/// A job that is open, and waits for its file.
pub struct Submission<'a> {
    client: &'a Client,
    job: Job,
    pace: Pace,
}

/// A block, or the end of the file.
type Reading = Option<io::Result<Parsed>>;

struct Pinned {
    tasks: u32,
    chunks: Vec<Chunk>,
}

/// Why a submission ends before the end of its file.
enum Halt {
    Flawed(Flaw),
    /// Somebody else has ended the job.
    Stopped,
    Failed(Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Halt {
        match error {
            Error::Refused(Refusal::JobIs(_)) => Halt::Stopped,
            error => Halt::Failed(error),
        }
    }
}

impl From<Flaw> for Halt {
    fn from(flaw: Flaw) -> Halt {
        Halt::Flawed(flaw)
    }
}

/// Submits a file that is in memory, parsing it on this thread. See [`Submission::send`].
pub async fn submit(client: &Client, name: &str, file: &[u8], pace: Pace) -> Result<Job> {
    let submission = Submission::open(client, name, pace).await?;
    let blocks = plan::parse(file, submission.job.block_lines);
    submission.follow(stream::iter(to_the_end(blocks)), Some(file.len() as u64)).await
}

/// The end is said outright, so that a reader which dies is not taken for a shorter file.
fn to_the_end(blocks: impl Iterator<Item = io::Result<Parsed>>) -> impl Iterator<Item = Reading> {
    blocks.map(Some).chain([None])
}

impl<'a> Submission<'a> {
    /// Makes the job, or finds the one that has this name.
    pub async fn open(client: &'a Client, name: &str, pace: Pace) -> Result<Submission<'a>> {
        let open = OpenJob { name: name.into(), block_lines: pace.block_lines() };
        Ok(Submission { client, job: client.call(PartitionId::MAP, open).await?, pace })
    }

    /// The job as it was when it was opened.
    pub fn job(&self) -> &Job {
        &self.job
    }

    /// Returns the job once every line is saved, or once it has ended `invalid` or `cancelled`.
    /// After an error, the same file may be submitted again, and goes on from where this stopped.
    ///
    /// The file may be a pipe. It is read and parsed on other threads.
    pub async fn send(self, file: BufReader<File>) -> Result<Job> {
        let file_bytes = file.get_ref().metadata().ok().filter(|it| it.is_file()).map(|it| it.len());
        let (block_lines, (parsed, mut blocks)) = (self.job.block_lines, mpsc::channel(PARSED_AHEAD));
        thread::spawn(move || {
            to_the_end(plan::parse_in_parallel(file, block_lines))
                .try_for_each(|next| parsed.blocking_send(next).ok())
        });
        self.follow(stream::poll_fn(|context| blocks.poll_recv(context)), file_bytes).await
    }

    async fn follow(self, blocks: impl Stream<Item = Reading>, file_bytes: Option<u64>) -> Result<Job> {
        let job = self.job.id;
        let (pinned, to_send) = mpsc::channel(PINNED_AHEAD);
        let (tell_behind, behind) = watch::channel(Spared::new());
        let stages = try_join(
            self.pin_blocks(blocks, Estimator::new(file_bytes), behind, pinned),
            self.send_blocks(to_send, tell_behind),
        );
        let outcome = tokio::select! {
            biased;
            sent = stages => sent,
            () = self.stopped(), if self.takes_tasks() => Err(Halt::Stopped),
        };
        let ended = match outcome {
            Ok((tasks, ())) if self.takes_tasks() => {
                self.client.call(PartitionId::MAP, SealJob { job, tasks }).await
            }
            Err(Halt::Flawed(flaw)) => {
                self.client.call(PartitionId::MAP, StopJob { job, flaw: Some(flaw.to_string()) }).await
            }
            Ok(_) | Err(Halt::Stopped) => Ok(()),
            Err(Halt::Failed(error)) => Err(error),
        };
        match ended {
            Ok(()) | Err(Error::Refused(Refusal::JobIs(_))) => {}
            Err(error) => return Err(error),
        }
        let found = self.client.jobs().get(&self.job.name).await?;
        if found.id == job { Ok(found) } else { Err(Error::NoSuchJob(found.name)) }
    }

    /// If it does not, the file is only compared with the one that made the job.
    fn takes_tasks(&self) -> bool {
        self.job.state == JobState::Running && self.job.sealed.is_none()
    }

    /// Returns the number of tasks in the file.
    async fn pin_blocks(
        &self,
        blocks: impl Stream<Item = Reading>,
        mut estimator: Estimator,
        behind: watch::Receiver<Spared>,
        pinned: mpsc::Sender<Pinned>,
    ) -> Result<u64, Halt> {
        let mut batches = pin!(blocks.ready_chunks(PINNED_AHEAD));
        let (mut planner, mut from) = (Planner::new(self.job.id, &self.job.partitions), 0);
        while let Some(batch) = batches.next().await {
            let last = batch.last().is_some_and(Option::is_none);
            let blocks = batch.into_iter().flatten().collect::<io::Result<Vec<_>>>().map_err(Error::from)?;
            let (hashes, spared) = (blocks.iter().map(|block| block.hash).collect(), behind.borrow().clone());
            let mut estimate = None;
            for block in &blocks {
                estimate = estimator.after_block(block.tasks(), block.bytes);
            }
            let estimate = if last { Some(estimator.tasks_read()) } else { estimate };
            let pins = PinBlocks { job: self.job.id, from, hashes, spared, last, estimate };
            from += blocks.len() as u32;
            let mut planned = Vec::new();
            for (block, spared) in blocks.into_iter().zip(self.client.call(PartitionId::MAP, pins).await?) {
                planned.push(Pinned { tasks: block.tasks(), chunks: planner.add(block, &spared)? });
                // Earlier blocks are being sent meanwhile.
                tokio::task::yield_now().await;
            }
            let tasks = last.then(|| planner.finish()).transpose()?;
            for block in planned.into_iter().filter(|_| self.takes_tasks()) {
                pinned.send(block).await.map_err(|_| Halt::Stopped)?;
            }
            if let Some(tasks) = tasks {
                return Ok(tasks);
            }
        }
        Err(Halt::Failed(io::Error::other("the reading of the job file stopped halfway").into()))
    }

    async fn send_blocks(
        &self,
        mut blocks: mpsc::Receiver<Pinned>,
        behind: watch::Sender<Spared>,
    ) -> Result<(), Halt> {
        let mut window = Window::new(self.client, &self.job);
        let mut pacer = Pacer::new(self.pace, self.job.progress.tasks);
        while let Some(block) = window.during(blocks.recv()).await? {
            if let Some(turn) = pacer.turn(block.tasks) {
                window.during(sleep_until(turn)).await?;
            }
            while let Some(next_look) = pacer.hold(window.backlogs()) {
                window.ask_for_backlogs(&self.job.partitions);
                window.during(sleep_until(next_look)).await?;
            }
            window.add(block.chunks).await?;
            let spared = pacing::behind(window.backlogs(), self.job.block_lines);
            // One that is spared gets no chunks, whose answers would show that it has caught up.
            let wanted: Vec<_> = spared.iter().map(|&at| self.job.partitions[usize::from(at)]).collect();
            window.ask_for_backlogs(&wanted);
            behind.send_replace(spared);
        }
        Ok(window.drain().await?)
    }

    /// Ends if the job is stopped, which would go unnoticed while the file's writer is silent.
    async fn stopped(&self) {
        let settled = GetJob { name: self.job.name.clone(), settled: true };
        match self.client.wait_for(PartitionId::MAP, settled).await {
            Ok(job) if matches!(job.state, JobState::Cancelled | JobState::Invalid) => {}
            _ => pending().await,
        }
    }
}
