//! SQL over one global snapshot of the whole cluster.
//!
//! Every store serves the PostgreSQL protocol, and coordinates the queries that it is sent. Follow one:
//!
//! 1. `port` lets the client in, and connects it to a `runner`: a process in which its `session` lives.
//! 2. DataFusion plans the query over the [`Catalog`]'s views, each of which says which partitions it must read.
//!    Its expressions are those of our `dialect`, which gives PostgreSQL's answers.
//! 3. `snapshot` opens an epoch, and has each of those partitions' leaders hold its snapshot of that epoch.
//! 4. `plan` sends each of them all of the work that can be done on its rows alone.
//! 5. Their rows stream back, through the rest of the plan, to the client.
//!
//! All of this runs at low priority, and reads only snapshots, so no replica ever waits
//! for a query. The store lends its snapshots through [`Snapshots`], and knows nothing else of SQL.
//!
//! An application gets each of its stored tables in the schema `sys` without writing anything. It may add [views](mod@view)
//! and [procedures](Procedure) to its [`Catalog`].
//!
//! The modules, from the bottom up:
//!
//! - `sync`, `limits`, `error`, `farewell`, `visiting` and `mapping` are used by all, and `dialect` has the expressions.
//! - `snapshot` takes global snapshots, `view` says how rows are read from one, and `catalog` lists the views.
//! - `plan` is the query engine, and `holder` runs its fragments for other stores.
//! - `session` runs statements, `alarm` stops them, and `wire` speaks the protocol.
//! - `runner` is the process that does so, `port` leads clients to it, and `server` starts it all.

mod alarm;
mod catalog;
mod dialect;
mod error;
mod farewell;
mod holder;
mod limits;
mod mapping;
mod plan;
mod port;
mod runner;
mod server;
mod session;
mod snapshot;
mod sync;
pub mod view;
mod visiting;
mod wire;

pub use catalog::{AllHolders, Catalog, Procedure, Stores};
pub use error::{Error, Result};
pub use holder::Snapshots;
pub use limits::Limits;
pub use runner::{COMMAND as RUNNER_COMMAND, run as run_runner};
pub use server::{Server, Sessions, Settings, StartError};
pub use session::is_whole;
pub use snapshot::{Allowance, Cluster, GlobalSnapshot, Isolation, LongQuestion, Question};
pub use tablestack_sql_client as client;
