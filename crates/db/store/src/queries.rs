//! What a store lends to its SQL service and its HTTP port, of which it knows nothing else.

use crate::{Instruments, Snapshots};
use std::io;
use std::pin::Pin;
use tablestack_net::Connection;

/// The name of the threads that run queries. They only read, so a panic on one ends just its query.
pub const QUERY_THREADS: &str = "sql";

pub trait Queries: Send + Sync {
    /// Takes over a connection whose service is one of SQL's, and whose role has been checked.
    fn serve(
        &self,
        connection: Connection,
        snapshots: Snapshots,
    ) -> Pin<Box<dyn Future<Output = ()> + Send + '_>>;

    /// Comes before a store that stops on purpose hangs up.
    fn say_farewell(&self) -> Pin<Box<dyn Future<Output = ()> + Send + '_>>;

    /// Called once, as the store starts.
    fn watch(&self, instruments: Instruments) -> io::Result<()>;
}
