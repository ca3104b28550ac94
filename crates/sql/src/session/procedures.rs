//! `CALL`: the only way in which SQL changes anything. A procedure takes effect at once, and no
//! `ROLLBACK` undoes it.

use super::statement::text_of;
use crate::error::{Error, Result};
use crate::snapshot::{Cluster, Isolation, Snapshot};
use crate::tables::workers;
use datafusion::sql::sqlparser::ast::{Function, FunctionArg, FunctionArgExpr, FunctionArguments};
use std::sync::Arc;
use std::time::Duration;
use tablestack_net::Role;
use tablestack_protocol::exchange::DrainWorker;
use tablestack_protocol::procedures::CallName;

/// How long a worker is given to act on its orders, before it is looked for again.
const LOOK_AGAIN: Duration = Duration::from_millis(50);

pub async fn call(cluster: &Arc<Cluster>, role: Role, call: &Function) -> Result<()> {
    // The store makes the call with its own credential, so nobody else would check.
    let allow =
        |name: CallName| role.require(name.right()).map_err(|refusal| Error::Forbidden(refusal.to_string()));
    let jobs = cluster.client().await?.jobs();
    match (call.name.to_string().to_lowercase().as_str(), only_argument(call)) {
        ("cancel_job", Some(job)) => {
            allow(CallName::StopJob)?;
            Ok(jobs.cancel_and_wait(&jobs.get(&job).await?).await.map(drop)?)
        }
        ("retry_job", Some(job)) => {
            allow(CallName::RetryJob)?;
            Ok(jobs.retry(&jobs.get(&job).await?).await?)
        }
        ("drain_worker", Some(worker)) => {
            allow(CallName::DrainWorker)?;
            drain_worker(cluster, &worker).await
        }
        _ => Err(Error::Invalid(
            "the procedures are cancel_job('job'), retry_job('job') and drain_worker('worker')".into(),
        )),
    }
}

fn only_argument(call: &Function) -> Option<String> {
    let FunctionArguments::List(list) = &call.args else { return None };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))] = &list.args[..] else { return None };
    text_of(argument)
}

/// Returns once the worker takes no more tasks. It may move on just as it is told, so this follows it.
async fn drain_worker(cluster: &Arc<Cluster>, name: &str) -> Result<()> {
    loop {
        let found =
            workers::named(&Snapshot::new(cluster.clone(), Isolation::Serializable), Some(name)).await;
        match found.as_deref() {
            Ok([]) => {
                return Err(Error::Procedure(format!(
                    "there is no worker named {name}; see the table workers"
                )));
            }
            Ok([worker, ..]) if worker.state() == "active" => {
                cluster.client().await?.call(worker.partition, DrainWorker { worker: worker.id }).await?;
            }
            Err(Error::SnapshotLost { .. }) => {}
            _ => return found.map(drop),
        }
        tokio::time::sleep(LOOK_AGAIN).await;
    }
}
