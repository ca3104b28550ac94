//! Hearing how a job's tasks end, from the first on.
//!
//! Each partition lists its tasks in the order that they ended, so a follower is only a position in each
//! list, with a read waiting there. It consumes nothing, and a failover costs it nothing but time.
//! So does an outage, as long as any of the job's partitions answers.

use crate::jobs::NotFound;
use crate::task::Owned;
use crate::{Client, Error, Result};
use bytes::Bytes;
use futures::future::{Shared, try_join, try_join_all};
use futures::{FutureExt, channel::oneshot};
use std::sync::Arc;
use tablestack_protocol::content::Striped;
use tablestack_protocol::encrypted::Encrypted;
use tablestack_protocol::growing::{Ending, ReadEndings};
use tablestack_protocol::jobs::{GetJob, Job, JobRefusal};
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{Name, PartitionId};
use tokio::sync::mpsc;

/// Pages that have been read, and not yet taken.
const PAGES_AHEAD: usize = 16;

#[derive(Clone, Debug)]
pub struct Ended {
    pub id: Name,
    /// Done, failed or skipped.
    pub state: TaskState,
    pub error: Option<Name>,
    pub value: Option<Value>,
    /// See [`NamedTask::identity`](tablestack_protocol::growing::NamedTask::identity).
    pub identity: Option<u64>,
}

#[derive(Clone, Debug)]
pub enum Value {
    Small(Bytes),
    /// For [`Client::stream_value`], until the job is removed.
    Large(Encrypted<Arc<Striped>>),
}

pub struct Follower {
    pages: mpsc::Receiver<Result<Vec<Ended>>>,
    _reading: Owned,
}

impl Follower {
    pub fn new(client: &Client, job: &Job) -> Follower {
        let ((reader, pages), client, job) = (mpsc::channel(PAGES_AHEAD), client.clone(), job.clone());
        let reading = Owned::spawn(async move {
            if let Err(error) = read_all(&client, &job, &reader).await {
                let is_gone = error.is(JobRefusal::NoSuchJob);
                let _ = reader
                    .send(Err(if is_gone { Error::refused(NotFound::Job(job.name)) } else { error }))
                    .await;
            }
        });
        Follower { pages, _reading: reading }
    }

    /// Some tasks that have ended; or `None`, once the job has settled and all have been told.
    /// To drop this future loses nothing.
    pub async fn next(&mut self) -> Result<Option<Vec<Ended>>> {
        self.pages.recv().await.transpose()
    }
}

type Reader = mpsc::Sender<Result<Vec<Ended>>>;

async fn read_all(client: &Client, job: &Job, reader: &Reader) -> Result<()> {
    let (settle, settled) = oneshot::channel();
    let watch = async {
        let ask = || client.wait_for(PartitionId::MAP, GetJob { name: job.name.clone(), settled: true });
        let found = client.jobs().outlasting(job, ask).await?;
        let _ = settle.send(());
        if found.id == job.id { Ok(()) } else { Err(Error::refused(JobRefusal::NoSuchJob)) }
    };
    let settled = settled.shared();
    let read = |&partition| read_partition(client, job, partition, settled.clone(), reader);
    try_join(watch, try_join_all(job.partitions.iter().map(read))).await.map(drop)
}

async fn read_partition(
    client: &Client,
    job: &Job,
    partition: PartitionId,
    mut settled: Shared<oneshot::Receiver<()>>,
    reader: &Reader,
) -> Result<()> {
    let (mut from, mut wait) = (0, true);
    loop {
        let read = ReadEndings { job: job.id, from, wait };
        let page = tokio::select! {
            biased;
            _ = &mut settled, if wait => {
                wait = false;
                continue;
            }
            page = client.jobs().outlasting(job, || client.wait_for(partition, read.clone())) => page?,
        };
        if page.next == from {
            return Ok(());
        }
        let ended = client.jobs().outlasting(job, || open(client, &page.endings)).await?;
        if reader.send(Ok(ended)).await.is_err() {
            return Ok(());
        }
        from = page.next;
    }
}

pub(super) async fn open(client: &Client, endings: &[Ending]) -> Result<Vec<Ended>> {
    let bodies = endings.iter().filter_map(|ending| ending.value.clone()).collect();
    let mut values = client.open_values(bodies).await?.into_iter();
    let ended = |Ending { id, state, error, value, identity }| Ended {
        identity,
        id,
        state,
        error,
        value: value.and_then(|_| values.next()),
    };
    Ok(endings.iter().cloned().map(ended).collect())
}
