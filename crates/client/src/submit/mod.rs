//! Submitting a job: from the blocks of its file to a sealed job.
//!
//! A block passes through five stages, which run side by side:
//!
//! | stage | runs on | |
//! | --- | --- | --- |
//! | parse | all cores | |
//! | [pin](pinning) | the network | saves the block's hash on the map partition or its [relay], far enough ahead to hide that round trip |
//! | [place](placing) | one thread | checks the graph, and sorts the tasks into chunks |
//! | encode | all cores | |
//! | [send](window) | the network | also tells the pins which partitions are behind, and [how many are needed](breadth) |
//!
//! Nothing is said about a block before it is pinned, not even that it is invalid, so a
//! different file under the name of an existing job can never harm that job.

mod breadth;
mod ceiling;
mod ended;
mod estimate;
mod lane;
mod pacing;
mod pinning;
mod placing;
mod relay;
mod room;
mod sections;
mod temporaries;
mod window;

pub use ended::Unproven;
pub use pacing::Pace;

use crate::jobs::NotFound;
use crate::task::Owned;
use crate::{Client, Error, Result};
use breadth::Outlook;
use futures::future::{BoxFuture, pending, try_join3};
use futures::{FutureExt, Stream, StreamExt, executor, stream};
use lane::Chunk;
use pacing::Pacer;
use pinning::Pinner;
use relay::PinSaver;
use room::Room;
use std::convert::Infallible;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::pin::pin;
use std::time::Duration;
use tablestack_jobfile::Flaw;
use tablestack_jobfile::plan::{self, Cutting, Parsed, Placed, Planner};
use tablestack_jobfile::threads;
use tablestack_protocol::jobs::{
    GetJob, Job, JobRefusal, JobState, OpenJob, OpenOrResumeJob, SealJob, StopJob, TOUCH_JOB_EVERY, TouchJob,
};
use tablestack_protocol::procedure::Call;
use tablestack_protocol::{PartitionId, refusals};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, sleep_until};
use window::Window;

/// Blocks that wait between two stages, or are being encoded.
const BLOCKS_BETWEEN: usize = 4;

/// A job that is open, and waits for its file.
pub struct Submission<'a> {
    client: &'a Client,
    job: Job,
    pace: Pace,
    /// Whether this submission is known to have made the job.
    has_made_job: bool,
}

refusals! {
    pub enum Unsaved as Declined {
        #[error("the job was cancelled and retried while its file was being sent")]
        Retried,
    }
}

/// A block, or the end of the file.
type Reading = Option<io::Result<Parsed>>;

/// The stage that places tasks. It gives their number.
type Placing = BoxFuture<'static, Result<u64, Halt>>;

/// Why a submission ends before the end of its file.
enum Halt {
    /// The job is invalid, for this reason.
    Flawed(String),
    /// Somebody else has ended the job.
    Stopped,
    Failed(Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Halt {
        if has_ended(&error) { Halt::Stopped } else { Halt::Failed(error) }
    }
}

impl From<Flaw> for Halt {
    fn from(flaw: Flaw) -> Halt {
        Halt::Flawed(flaw.to_string())
    }
}

/// Whether a call was refused because the job is no longer running.
fn has_ended(error: &Error) -> bool {
    matches!(error.named(), Some(JobRefusal::Is(_)))
}

/// Submits a file that is in memory, parsing it on this thread. See [`Submission::send`].
pub async fn submit(client: &Client, name: &str, file: &[u8], pace: Pace) -> Result<Job> {
    let submission = Submission::open(client, name, pace, false).await?;
    let blocks = plan::parse(file, Cutting::from(&submission.job));
    submission.follow(stream::iter(to_the_end(blocks)), Some(file.len() as u64), |placing| placing).await
}

/// Marks the end of the file with `None`, so that a reader which dies is not taken for a shorter file.
fn to_the_end(blocks: impl Iterator<Item = io::Result<Parsed>>) -> impl Iterator<Item = Reading> {
    blocks.map(Some).chain([None])
}

/// Placing never waits for long, and would keep a thread of the runtime from its sockets.
fn on_its_own_thread(placing: Placing) -> Placing {
    let (work, outcome) = placing.remote_handle();
    threads::detach(|| executor::block_on(work));
    outcome.boxed()
}

/// Also says whether this is known to have made the job.
async fn open_or_resume(client: &Client, name: &str, pace: Pace, reuses: bool) -> Result<(Job, bool)> {
    let (block_lines, user) = (pace.block_lines(), client.caller.user.clone());
    let (open, mut room) = (OpenJob { name: name.into(), block_lines, user, reuses }, Room::new(pace));
    loop {
        let opened = match client.format().has::<14>() {
            true => client.call(PartitionId::MAP, OpenOrResumeJob(open.clone())).await,
            false => client.call(PartitionId::MAP, open.clone()).await.map(|job| (job, false)),
        };
        match opened {
            Err(error) if room.waits_after(&error) => {}
            opened => return opened,
        }
    }
}

impl<'a> Submission<'a> {
    /// Makes the job, or finds the one that has this name. See [`Job::reuses`].
    pub async fn open(client: &'a Client, name: &str, pace: Pace, reuses: bool) -> Result<Submission<'a>> {
        client.jobs().require_usable_name(name).await?;
        // A job that has all its tasks needs nothing saved, so the stores may be full.
        let (job, has_made_job) =
            match client.read(PartitionId::MAP, GetJob { name: name.into(), settled: false }).await {
                Ok(job) if job.sealed.is_some() && !job.grows => (job, false),
                Err(error) if error.is_unavailable() => return Err(error),
                _ => open_or_resume(client, name, pace, reuses).await?,
            };
        // The report of an old job would pass for a check of its outputs.
        if reuses && !(job.reuses && job.state == JobState::Running) {
            return Err(Error::refused(JobRefusal::NameInUse(job.name)));
        }
        Ok(Submission { client, job, pace, has_made_job })
    }

    /// The job as it was when it was opened.
    pub fn job(&self) -> &Job {
        &self.job
    }

    /// Returns the job once every line is saved, or once it has ended `invalid` or `cancelled`.
    /// After an error, the same file may be submitted again, and goes on from where this stopped.
    ///
    /// The file may be a pipe. It is read and parsed on other threads. An error in reading it leaves the job open.
    pub async fn send(self, file: impl Read + AsFd + Send + 'static) -> Result<Job> {
        let file_bytes = estimate::text_bytes(file.as_fd());
        let (cutting, (parsed, mut blocks)) = (Cutting::from(&self.job), mpsc::channel(BLOCKS_BETWEEN));
        threads::detach(move || {
            let _ = to_the_end(plan::parse_in_parallel(file, cutting))
                .try_for_each(|next| parsed.blocking_send(next).ok());
        });
        self.follow(stream::poll_fn(|context| blocks.poll_recv(context)), file_bytes, on_its_own_thread).await
    }

    async fn follow(
        self,
        blocks: impl Stream<Item = Reading>,
        file_bytes: Option<u64>,
        run: fn(Placing) -> Placing,
    ) -> Result<Job> {
        let job = self.job.id;
        let (pinned, to_place) = mpsc::unbounded_channel();
        let (placed, to_send) = mpsc::channel(BLOCKS_BETWEEN);
        let outlook = watch::Sender::new(Outlook { rate: self.pace.most_a_second(), ..Outlook::default() });
        let pinning = async {
            let saver = PinSaver::new(self.client, &self.job, self.pace, self.has_made_job).await?;
            Pinner::new(self.client, &self.job, file_bytes, &outlook, saver).run(blocks, pinned).await
        };
        let stages = try_join3(
            pinning,
            run(placing::place(
                Handle::current(),
                // A job that is resumed may be far advanced, so its tasks wait for their workers instead.
                (self.takes_tasks() && self.job.progress.tasks == 0).then(|| self.client.clone()),
                Planner::new(job, &self.job.partitions),
                to_place,
                placed,
            )
            .boxed()),
            self.send_blocks(to_send, &outlook),
        );
        let outcome = tokio::select! {
            biased;
            sent = stages => sent,
            () = self.stopped(), if self.takes_tasks() => Err(Halt::Stopped),
            never = self.keep_in_touch(), if self.takes_tasks() => match never {},
        };
        let ended = match outcome {
            Ok(((), tasks, ())) if self.takes_tasks() => self.end(SealJob { job, tasks }).await,
            Err(Halt::Flawed(flaw)) => self.end(StopJob { job, flaw: Some(flaw) }).await,
            Ok(_) | Err(Halt::Stopped) => Ok(()),
            Err(Halt::Failed(error)) => Err(error),
        };
        if let Err(error) = ended
            && !has_ended(&error)
        {
            return Err(error);
        }
        let found = loop {
            match self.client.jobs().get(&self.job.name).await {
                Err(error) if self.outlasts(&error).await => {}
                found => break found?,
            }
        };
        match found {
            found if found.id != job => Err(Error::refused(NotFound::Job(found.name))),
            found if found.awaits_file() => Err(Error::refused(Unsaved::Retried)),
            found => Ok(found),
        }
    }

    async fn end(&self, call: impl Call<Output = ()> + Clone) -> Result<()> {
        loop {
            match self.client.call(PartitionId::MAP, call.clone()).await {
                Err(error) if self.outlasts(&error).await => {}
                ended => return ended,
            }
        }
    }

    /// A submitter that is going to wait for its job also waits for the map partition.
    async fn outlasts(&self, error: &Error) -> bool {
        self.pace.follow_workers && self.client.jobs().outlasts(&self.job, error).await
    }

    /// Whether the job still takes tasks. If not, the file is only compared with the one that made the job.
    fn takes_tasks(&self) -> bool {
        self.job.awaits_file()
    }

    async fn send_blocks(
        &self,
        mut placed: mpsc::Receiver<Placed>,
        outlook: &watch::Sender<Outlook>,
    ) -> Result<(), Halt> {
        if !self.takes_tasks() {
            // The whole file is compared first, since a different one has an error of its own.
            let mut inputs = ended::InputCheck::new(self.client, &self.job);
            while let Some(block) = placed.recv().await {
                inputs.add(block).await?;
            }
            return Ok(inputs.finish()?);
        }
        let first = placed.recv().await;
        if let Some(block) = &first
            && let Some(flaw) = temporaries::find_foreign(self.client, &self.job, block).await
        {
            return Err(Halt::Flawed(flaw));
        }
        let encode = |Placed { tasks, mut chunks }| {
            chunks.iter_mut().for_each(|chunk| chunk.call.reuses = self.job.reuses);
            Owned::spawn(async move { (tasks, chunks.into_iter().map(Chunk::from).collect::<Vec<_>>()) })
        };
        let blocks = stream::iter(first).chain(stream::poll_fn(|context| placed.poll_recv(context)));
        let mut blocks = pin!(blocks.map(encode).buffered(BLOCKS_BETWEEN));
        let mut window = Window::new(self.client, &self.job, Room::new(self.pace));
        let mut pacer = Pacer::new(self.pace, self.job.progress.tasks);
        while let Some((tasks, chunks)) = window.during(blocks.next()).await? {
            if let Some(turn) = pacer.turn(tasks) {
                window.during(sleep_until(turn)).await?;
            }
            let all = (0..).zip(self.job.partitions.iter().copied());
            let (positions, used): (Vec<_>, Vec<_>) =
                all.filter(|&(position, _)| outlook.borrow().uses(position)).unzip();
            while let Some(next_look) = pacer.hold(window.sightings(&used), window.ended()) {
                window.ask_for_backlogs(&window.with_unfinished(&used));
                window.during(sleep_until(next_look)).await?;
            }
            window.add(chunks).await?;
            let spared = pacing::behind(window.sightings(&used), self.job.block_lines);
            // A spared partition gets no chunks, so no answer would show that it has caught up. It must be asked.
            let wanted: Vec<_> = spared.iter().map(|&at| used[usize::from(at)]).collect();
            window.ask_for_backlogs(&wanted);
            outlook.send_modify(|outlook| {
                outlook.spared = spared.iter().map(|&at| positions[usize::from(at)]).collect();
                (outlook.rate, outlook.has_rival) = (pacer.expected_rate(), pacer.has_rival());
            });
        }
        Ok(window.drain().await?)
    }

    /// Tells the cluster that the submitter lives, also while it waits for workers, for room or for its producer.
    async fn keep_in_touch(&self) -> Infallible {
        if !self.job.submitter_lost {
            sleep(TOUCH_JOB_EVERY).await;
        }
        loop {
            // The other stages report any trouble that matters.
            let _ = self.client.call(PartitionId::MAP, TouchJob { job: self.job.id }).await;
            sleep(TOUCH_JOB_EVERY).await;
        }
    }

    /// Ends if the job is stopped, which would go unnoticed while the file's writer is silent.
    async fn stopped(&self) {
        let settled = GetJob { name: self.job.name.clone(), settled: true };
        match self.client.with_timeout(Duration::MAX).wait_for(PartitionId::MAP, settled).await {
            Ok(job) if matches!(job.state, JobState::Cancelled | JobState::Invalid) => {}
            _ => pending().await,
        }
    }
}
