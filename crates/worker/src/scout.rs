//! Looking for a partition that answers, while the worker's own does not.

use futures::future::{self, BoxFuture};
use futures::{FutureExt, StreamExt, stream};
use std::time::Duration;
use tablestack_client::Client;
use tablestack_protocol::PartitionId;
use tablestack_protocol::content::IsLive;
use tokio::time::timeout;

/// So many partitions are asked at a time, and each for so long.
const AT_ONCE: usize = 4;
const PATIENCE: Duration = Duration::from_millis(1_500);

/// Asks these partitions in turn, until one answers. Any read will do, since only a leader with a majority answers it.
/// Those that need no new connection come first, or after a restart every worker would shake hands with every store.
pub fn scout(client: Client, mut partitions: Vec<PartitionId>) -> BoxFuture<'static, PartitionId> {
    partitions.sort_by_cached_key(|&partition| !client.is_in_touch(partition));
    let ask = move |partition| {
        let client = client.clone();
        timeout(PATIENCE, async move {
            match client.read(partition, IsLive { extent: Default::default() }).await {
                Ok(_) => partition,
                Err(_) => future::pending().await,
            }
        })
    };
    let at_once = partitions.len().clamp(1, AT_ONCE);
    let mut answers = stream::iter(partitions.into_iter().cycle()).map(ask).buffer_unordered(at_once);
    async move {
        loop {
            match answers.next().await {
                Some(Ok(partition)) => return partition,
                Some(Err(_)) => {}
                None => future::pending().await,
            }
        }
    }
    .boxed()
}
