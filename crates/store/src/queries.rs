//! What a store lends to its SQL service and its HTTP port, of which it knows nothing else.

use crate::Instruments;
use crate::node::Node;
use crate::shard::Input;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use tablestack_net::Connection;
use tablestack_protocol::{Epoch, PartitionId, Refusal};
use tablestack_replica::Kernel;
use tokio::sync::oneshot;

/// The name of the threads that run queries. They only read, so a panic on one ends just its query.
pub const QUERY_THREADS: &str = "sql";

pub trait Queries: Send + Sync {
    /// Takes over a connection whose service is one of SQL's, and whose role has been checked.
    fn serve(&self, connection: Connection, images: Images) -> Pin<Box<dyn Future<Output = ()> + Send + '_>>;

    /// Is called once, as the store starts.
    fn watch(&self, instruments: Instruments) -> io::Result<()>;
}

/// The frozen images of the partitions that this store leads.
pub struct Images(pub(crate) Arc<Node>);

impl Images {
    /// A partition's image of an epoch that has been opened.
    pub async fn get(&self, partition: PartitionId, epoch: Epoch) -> Result<Arc<Kernel>, Refusal> {
        let (reply, image) = oneshot::channel();
        self.0.inbox_of(partition).push(Input::ImageWanted(partition, epoch, reply));
        image.await.unwrap_or(Err(Refusal::Busy))
    }

    /// Says that nobody will ask for an image of this epoch again.
    pub fn release(&self, epoch: Epoch) {
        self.0.inboxes().for_each(|inbox| inbox.push(Input::ImagesReleased(epoch)));
    }
}
