//! Adding tasks without waiting for each.
//!
//! One call is in flight at a time, and takes all that has queued up behind the last. So a lone task leaves
//! at once, a flood goes in large batches, and the tasks that are saved are always the first so many: a
//! program that dies leaves no task waiting for another that it never got to send.
//!
//! So a batch is never given up because of an outage. Whoever waits for it is told, and it is sent again. That is safe,
//! since a second task or constant of the same id is taken for a repeat.

use super::WINDOW;
use crate::content::{Blob, Uploads};
use crate::task::Owned;
use crate::{Client, Error, Result, cipher};
use bytes::Bytes;
use futures::future::Shared;
use futures::{FutureExt, stream};
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::encrypted::Encrypted;
use tablestack_protocol::growing::{Additions, ConstantId, Grow, NamedTask, ValueName, home};
use tablestack_protocol::jobs::Job;
use tablestack_protocol::limits::{BLOCK_BYTES, CALL_BYTES, MAX_BLOB_CONTENT_BYTES};
use tablestack_protocol::mail::Body;
use tablestack_protocol::{JobId, Name, PartitionId, Refusal};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::sleep;

/// How many bytes may be queued. A caller that adds more waits for room.
const QUEUE_BYTES: usize = 4 * CALL_BYTES;
/// Each task in an `after` counts as this much more, so that a call of short ids is not too heavy.
const MENTION_BYTES: usize = 8;
/// The pause before a batch is sent again, since some calls fail at once.
const SEND_AGAIN: Duration = Duration::from_millis(200);
/// An upload expires if this client is cut off for long. A large constant is then sent anew, up to so many times in all.
const UPLOAD_TRIES: u32 = 3;

/// After one refusal it adds nothing more, and gives that error to every caller.
pub struct Feeder {
    client: Client,
    job: JobId,
    homes: Vec<PartitionId>,
    /// The channel is unbounded, but `room` bounds the bytes in it.
    queue: mpsc::UnboundedSender<Queued>,
    room: Arc<Semaphore>,
    refused: Shared<Owned<Refused>>,
    /// Why the batch in flight has had to be sent again, if it has.
    outage: watch::Receiver<Option<Arc<Error>>>,
}

/// How a feeder has ended.
#[derive(Clone)]
pub struct Refused {
    pub error: Arc<Error>,
    /// The tasks that it had taken, and has not saved.
    pub tasks: Arc<[Name]>,
}

enum Queued {
    Task(NamedTask),
    Constant(ConstantId, Bytes),
    Flush(oneshot::Sender<()>),
}

impl Queued {
    fn bytes(&self) -> usize {
        match self {
            Queued::Task(task) => (task.bytes() + MENTION_BYTES * task.after.len()).min(QUEUE_BYTES),
            Queued::Constant(_, bytes) => size_of::<ConstantId>() + bytes.len(),
            Queued::Flush(_) => 1,
        }
    }
}

impl Feeder {
    pub fn new(client: &Client, job: &Job) -> Feeder {
        let ((queue, queued), room) = (mpsc::unbounded_channel(), Arc::new(Semaphore::new(QUEUE_BYTES)));
        let (tell, outage) = watch::channel(None);
        let sending = send_queued(client.clone(), job.id, job.partitions.clone(), queued, room.clone(), tell);
        let refused = Owned::spawn(sending).shared();
        Feeder {
            client: client.clone(),
            job: job.id,
            homes: job.partitions.clone(),
            queue,
            room,
            refused,
            outage,
        }
    }

    /// Queues a task, which should have been [checked](NamedTask::check).
    pub async fn add(&self, task: NamedTask) -> Result<(), Arc<Error>> {
        self.enqueue(Queued::Task(task)).await
    }

    /// Queues a small constant, or saves a large one.
    pub async fn add_constant(&self, id: ConstantId, bytes: Bytes) -> Result<(), Arc<Error>> {
        if bytes.len() <= MAX_BLOB_CONTENT_BYTES {
            return self.enqueue(Queued::Constant(id, bytes)).await;
        }
        for _ in 1..UPLOAD_TRIES {
            match self.upload_constant(id, &bytes).await {
                Err(Error::Refused(Refusal::UploadExpired)) => {}
                outcome => return Ok(outcome?),
            }
        }
        Ok(self.upload_constant(id, &bytes).await?)
    }

    async fn upload_constant(&self, id: ConstantId, bytes: &Bytes) -> Result<()> {
        let (partition, size) = (ValueName::Constant(id).home(&self.homes), bytes.len());
        let block = |start: usize| Ok(bytes.slice(start..size.min(start + BLOCK_BYTES)));
        let uploads = Uploads::new(&self.client, partition);
        let key = self.client.new_content_key();
        let blocks = cipher::apply_to_blocks(key, stream::iter((0..size).step_by(BLOCK_BYTES).map(block)));
        let content = uploads.write(blocks, Some(size as u64), WINDOW).await?;
        let body = Body::Stored(Encrypted::new(content, key));
        let additions = Additions { constants: vec![(id, body)], tasks: Vec::new() };
        self.client.call(partition, Grow { job: self.job, additions }).await
    }

    /// Returns once all that was added before is saved.
    pub async fn flush(&self) -> Result<(), Arc<Error>> {
        let (confirm, confirmed) = oneshot::channel();
        self.enqueue(Queued::Flush(confirm)).await?;
        self.unless_stalled(confirmation(confirmed, self.failure())).await?
    }

    /// Waits until the feeder fails for good.
    pub async fn refused(&self) -> Refused {
        self.refused.clone().await
    }

    async fn failure(&self) -> Arc<Error> {
        self.refused().await.error
    }

    async fn enqueue(&self, item: Queued) -> Result<(), Arc<Error>> {
        let room = self.unless_stalled(self.room.acquire_many(item.bytes() as u32)).await?;
        match room.map(|room| room.forget()).is_ok() && self.queue.send(item).is_ok() {
            true => Ok(()),
            false => Err(self.failure().await),
        }
    }

    /// Gives up only after the client's whole timeout, since the outage may have ended just now.
    async fn unless_stalled<T>(&self, waiting: impl Future<Output = T>) -> Result<T, Arc<Error>> {
        let stalled = async {
            sleep(self.client.timeout()).await;
            self.outage.clone().wait_for(Option::is_some).await.ok()?.clone()
        };
        tokio::select! {
            biased;
            done = waiting => Ok(done),
            Some(error) = stalled => Err(error),
        }
    }
}

/// A flush that is queued just as the feeder fails may stay in the channel, neither confirmed nor dropped.
async fn confirmation<E>(
    confirmed: oneshot::Receiver<()>,
    failure: impl Future<Output = E>,
) -> Result<(), E> {
    tokio::select! {
        biased;
        Ok(()) = confirmed => Ok(()),
        error = failure => Err(error),
    }
}

/// Sends what is queued, one call at a time. It returns only when a call is refused.
async fn send_queued(
    client: Client,
    job: JobId,
    homes: Vec<PartitionId>,
    mut queued: mpsc::UnboundedReceiver<Queued>,
    room: Arc<Semaphore>,
    outage: watch::Sender<Option<Arc<Error>>>,
) -> Refused {
    loop {
        let (mut additions, mut blob) = (Additions::default(), Blob::default());
        let (mut next, mut bytes, mut flushes) = (queued.recv().await, 0, Vec::new());
        if next.is_none() {
            return std::future::pending().await;
        }
        while let Some(item) = next {
            bytes += item.bytes();
            match item {
                Queued::Task(task) => additions.tasks.push(task),
                Queued::Constant(id, bytes) => {
                    additions.constants.push((id, client.pack_body(&mut blob, bytes)))
                }
                Queued::Flush(confirm) => flushes.push(confirm),
            }
            next = (bytes < CALL_BYTES).then(|| queued.try_recv().ok()).flatten();
        }
        if !additions.tasks.is_empty() || !additions.constants.is_empty() {
            let partition = home(&homes, additions.tasks.first().map_or("", |task| &task.id));
            let (grow, blob) = (Grow { job, additions }, blob.into_bytes());
            while let Err(error) = client.call_with(partition, grow.clone(), blob.clone()).await {
                if !error.is_unavailable() {
                    room.close();
                    queued.close();
                    let mut tasks = Vec::from_iter(grow.additions.tasks.into_iter().map(|task| task.id));
                    while let Some(item) = queued.recv().await {
                        if let Queued::Task(task) = item {
                            tasks.push(task.id);
                        }
                    }
                    return Refused { error: Arc::new(error), tasks: tasks.into() };
                }
                let cause = match error {
                    Error::Unavailable { cause, .. } | Error::OutcomeUnknown { cause, .. } => cause,
                    error => error.to_string(),
                };
                outage.send_replace(Some(Arc::new(Error::OutcomeUnknown { partition, cause })));
                sleep(SEND_AGAIN).await;
            }
            outage.send_replace(None);
        }
        room.add_permits(bytes);
        flushes.into_iter().for_each(|confirm| _ = confirm.send(()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flush_hears_of_a_refusal_unless_it_was_confirmed_first() {
        let outcome = |confirmed| confirmation(confirmed, async { "refused" }).now_or_never();
        let (_stranded, confirmed) = oneshot::channel();
        assert_eq!(outcome(confirmed), Some(Err("refused")));
        let (confirm, confirmed) = oneshot::channel();
        confirm.send(()).unwrap();
        assert_eq!(outcome(confirmed), Some(Ok(())));
    }
}
