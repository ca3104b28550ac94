//! SQL over one snapshot of the whole cluster.
//!
//! Every store serves the PostgreSQL protocol, and coordinates the queries that it is sent. Follow one:
//!
//! 1. `wire` lets the client in, and connects it to a `runner`: a process in which its `session` lives.
//! 2. DataFusion plans the query over the `tables`, each of which says which partitions it must read.
//! 3. `snapshot` opens an epoch, and has those partitions' leaders hold their frozen images of it.
//! 4. `plan` sends each of them all of the work that can be done on its rows alone.
//! 5. Their batches stream back, through the rest of the plan, to the client.
//!
//! All of this runs at low priority, and reads only images, so no replica ever waits
//! for a query. The store lends its images through [`Images`], and knows nothing else of SQL.

mod error;
mod plan;
mod runner;
mod server;
mod session;
mod snapshot;
mod tables;
mod wire;

pub use runner::{COMMAND as RUNNER_COMMAND, run as run_runner};
pub use server::{Images, Limits, Server, Sessions, Settings, StartError};
pub use tables::reference;
pub use tablestack_kernel::Kernel;
pub use tablestack_sql_client as client;

use std::sync::{Mutex, MutexGuard, PoisonError};

/// Plans are walked recursively. Only what is used of this is ever mapped.
const STACK_BYTES: usize = 256 << 20;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
