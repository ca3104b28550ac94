//! Finding the values of many tasks at once. Tasks that arrive together share one read of each partition.

use futures::future::join_all;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};
use tablestack_client::{Client, Error, Result};
use tablestack_protocol::growing::{JobKey, ReadValues, ValueAccess, ValueName};
use tablestack_protocol::limits::PAGE_ROWS;
use tablestack_protocol::mail::Body;
use tablestack_protocol::{JobId, PartitionId};
use tokio::sync::oneshot;

/// A job, its key, and one of its partitions.
type Home = (JobId, u64, PartitionId);
/// Who waits for each value.
type Wanted = HashMap<ValueName, Vec<oneshot::Sender<Result<Body>>>>;

#[derive(Clone, Default)]
pub(crate) struct Lookups(Arc<Mutex<HashMap<Home, Wanted>>>);

impl Lookups {
    /// `None` if one was not found at once. Nothing here waits for a value, since that would hold up other tasks.
    pub async fn peek(
        &self,
        client: &Client,
        job: JobId,
        access: &ValueAccess,
        names: &[ValueName],
    ) -> Result<Option<Vec<Body>>> {
        let ask = |name: &ValueName| {
            let ((asker, answer), home) = (oneshot::channel(), (job, access.key.0, name.home(&access.homes)));
            let mut homes = self.0.lock().unwrap_or_else(PoisonError::into_inner);
            let wanted = homes.entry(home).or_insert_with(|| {
                tokio::spawn(self.clone().read(client.hasty(), home));
                HashMap::new()
            });
            if wanted.len() < PAGE_ROWS {
                wanted.entry(name.clone()).or_default().push(asker);
            }
            answer
        };
        let answers = join_all(Vec::from_iter(names.iter().map(ask))).await;
        answers.into_iter().map(|answer| answer.ok()).collect::<Option<Result<_>>>().transpose()
    }

    async fn read(self, client: Client, home @ (job, key, partition): Home) {
        tokio::task::yield_now().await;
        let wanted = self.0.lock().unwrap_or_else(PoisonError::into_inner).remove(&home);
        let (names, askers): (Vec<_>, Vec<_>) = wanted.into_iter().flatten().unzip();
        match client.read(partition, ReadValues { job, key: JobKey(key), names }).await {
            Ok(bodies) => {
                for (body, askers) in bodies.into_iter().zip(askers) {
                    askers.into_iter().for_each(|asker| _ = asker.send(Ok(body.clone())));
                }
            }
            Err(error @ Error::Unavailable { .. }) => {
                askers.into_iter().flatten().for_each(|asker| _ = asker.send(Err(error.duplicate())));
            }
            Err(_) => {}
        }
    }
}
