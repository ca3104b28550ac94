//! [Growing jobs](tablestack_protocol::growing): a [`Feeder`] adds tasks to one, and a [`Follower`]
//! hears how they end. Any number of either may come and go while the job runs.

mod arrivals;
mod feeder;
mod follower;
mod releaser;

pub use feeder::{Feeder, Refused};
pub use follower::{Ended, Follower, Value};
pub use releaser::Releaser;

use crate::content::Blocks;
use crate::jobs::Jobs;
use crate::{Client, Error, Result, cipher};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{Stream, StreamExt, stream};
use std::collections::BTreeMap;
use std::sync::Arc;
use tablestack_protocol::content::{Content, Striped};
use tablestack_protocol::encrypted::Encrypted;
use tablestack_protocol::growing::{
    BeginJob, CloseJob, FindEnding, JobKey, ReadValues, ReleaseValues, ValueAccess, ValueName, Withdraw, home,
};
use tablestack_protocol::jobs::Job;
use tablestack_protocol::limits::PAGE_ROWS;
use tablestack_protocol::mail::Body;
use tablestack_protocol::procedure::Call;
use tablestack_protocol::{JobId, Name, PartitionId};

/// How many blocks of one value are in flight at a time.
const WINDOW: usize = 8;

impl Jobs<'_> {
    /// Makes a growing job. It is refused if the name is taken. See [`Job::reuses`].
    pub async fn begin(self, name: &str, reuses: bool) -> Result<Job> {
        self.require_usable_name(name).await?;
        self.0
            .call(
                PartitionId::MAP,
                BeginJob {
                    name: name.into(),
                    key: JobKey(self.0.secret() as u64),
                    user: self.0.caller.user.clone(),
                    reuses,
                },
            )
            .await
    }

    /// Lets a growing job end when its tasks have, with all that they add.
    pub async fn close(self, job: JobId) -> Result<()> {
        self.0.call(PartitionId::MAP, CloseJob { job }).await
    }

    /// Likewise, and waits for the map partition for as long as the job goes on without it.
    pub async fn close_patiently(self, job: &Job) -> Result<()> {
        self.outlasting(job, || self.close(job.id)).await
    }

    /// Skips those of these tasks that have not begun. The others run to the end of their attempt.
    pub async fn withdraw(self, job: &Job, ids: impl IntoIterator<Item = Name>) -> Result<()> {
        self.call_at_homes(job, ids, |ids| Withdraw { job: job.id, ids }).await
    }

    /// See [`ReleaseValues`]. Before format 14 the values stay.
    pub async fn release_values(self, job: &Job, ids: Vec<Name>) -> Result<()> {
        let ids = ids.into_iter().filter(|_| self.0.map().format().has::<14>());
        self.call_at_homes(job, ids, |ids| ReleaseValues { job: job.id, ids }).await
    }

    async fn call_at_homes<C: Call<Output = ()>>(
        self,
        job: &Job,
        ids: impl IntoIterator<Item = Name>,
        call: impl Fn(Vec<Name>) -> C,
    ) -> Result<()> {
        let mut homes = BTreeMap::<PartitionId, Vec<Name>>::new();
        ids.into_iter().for_each(|id| homes.entry(home(&job.partitions, &id)).or_default().push(id));
        let call_at = async |(home, ids): (PartitionId, Vec<Name>)| {
            for ids in ids.chunks(PAGE_ROWS) {
                self.0.call(home, call(ids.to_vec())).await?;
            }
            Ok(())
        };
        try_join_all(homes.into_iter().map(call_at)).await.map(drop)
    }

    /// How a task of a growing job has ended, if it has.
    pub async fn ending(self, job: &Job, id: &str) -> Result<Option<Ended>> {
        let found =
            self.0.wait_for(home(&job.partitions, id), FindEnding { job: job.id, id: id.into() }).await?;
        Ok(follower::open(self.0, found.as_slice()).await?.pop())
    }

    /// Where these values are, in the order given. It waits for those that are still on their way.
    pub async fn values(self, job: JobId, access: &ValueAccess, names: &[ValueName]) -> Result<Vec<Body>> {
        let ValueAccess { ref homes, key } = *access;
        let mut positions = BTreeMap::<PartitionId, Vec<usize>>::new();
        names
            .iter()
            .enumerate()
            .for_each(|(position, name)| positions.entry(name.home(homes)).or_default().push(position));
        let from_home = |(&home, positions): (&PartitionId, &Vec<usize>)| {
            self.values_at(
                job,
                key,
                home,
                positions.iter().map(|&position| names[position].clone()).collect(),
            )
        };
        let found = try_join_all(positions.iter().map(from_home)).await?;
        let mut ordered = vec![Body::Inline(Bytes::new()); names.len()];
        for (&position, body) in positions.values().flatten().zip(found.into_iter().flatten()) {
            ordered[position] = body;
        }
        Ok(ordered)
    }

    async fn values_at(
        self,
        job: JobId,
        key: JobKey,
        home: PartitionId,
        names: Vec<ValueName>,
    ) -> Result<Vec<Body>> {
        let mut found = Vec::with_capacity(names.len());
        while found.len() < names.len() {
            let names = names[found.len()..].iter().take(PAGE_ROWS).cloned().collect();
            found.extend(self.0.wait_for(home, ReadValues { job, key, names }).await?);
        }
        Ok(found)
    }
}

impl Client {
    /// Fetches the small values among these, together.
    pub async fn open_values(&self, bodies: Vec<Body>) -> Result<Vec<Value>> {
        let small = bodies.iter().filter_map(|body| match body.stored() {
            Some(&Content::Small { partition, extent }) => Some((partition, extent)),
            _ => None,
        });
        let mut fetched = self.fetch_scattered(&small.collect::<Vec<_>>()).await?.into_iter();
        let value = |body| match body {
            Body::Inline(bytes) => Value::Small(bytes),
            Body::Stored(stored) => match stored.content {
                Content::Empty => Value::Small(Bytes::new()),
                Content::Small { .. } => {
                    Value::Small(cipher::apply(stored.key, fetched.next().unwrap_or_default()))
                }
                Content::Large(content) => Value::Large(Encrypted { content, key: stored.key }),
            },
        };
        Ok(bodies.into_iter().map(value).collect())
    }

    /// The blocks of a large value, in order.
    pub fn stream_value(
        &self,
        value: Encrypted<Arc<Striped>>,
    ) -> impl Stream<Item = Result<Bytes, Error>> + use<> {
        let (count, blocks) = (value.content.blocks(), Arc::new(Blocks::new(self, value.content)));
        let read = move |block| {
            let blocks = blocks.clone();
            async move { blocks.read(block).await }
        };
        cipher::apply_to_blocks(value.key, stream::iter(0..count).map(read).buffered(WINDOW))
    }
}
