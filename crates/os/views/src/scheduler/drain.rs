//! `CALL drain_worker`.

use super::workers;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::exchange::DrainWorker;
use tablestack_protocol::procedure::Procedure as _;
use tablestack_sql::{Cluster, Error, GlobalSnapshot, Isolation, Procedure, Result};

/// How long a worker is given to act on its assignments, before it is looked for again.
const LOOK_AGAIN: Duration = Duration::from_millis(50);

pub const DRAIN_WORKER: Procedure = Procedure {
    name: "drain_worker",
    argument: "worker",
    stands_for: DrainWorker::SIGNATURE,
    run: |cluster, name| Box::pin(drain_worker(cluster, name)),
};

/// Returns once the worker takes no more tasks. It may move on just as it is told, so this follows it.
async fn drain_worker(cluster: &Arc<Cluster>, name: &str) -> Result<()> {
    loop {
        let found =
            workers::named(&GlobalSnapshot::new(cluster.clone(), Isolation::Serializable), Some(name)).await;
        match found.as_deref() {
            Ok([]) => {
                return Err(Error::Procedure(format!(
                    "there is no worker named {name}; see the table workers"
                )));
            }
            Ok([worker, ..]) if matches!(worker.state(), "active" | "set aside") => {
                cluster.driver().await?.call(worker.partition, DrainWorker { worker: worker.id }).await?;
            }
            Ok([worker, ..]) if worker.state() == "lost" => {
                return Err(Error::Procedure(format!(
                    "worker {name} is lost, and cannot be told. If it comes back, it has a new name; see the table workers"
                )));
            }
            Err(Error::SnapshotLost { .. }) => {}
            _ => return found.map(drop),
        }
        tokio::time::sleep(LOOK_AGAIN).await;
    }
}
