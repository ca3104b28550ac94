//! Measures an attempt's work on the worker's monotonic clock, and places it on the cluster's.
//!
//! A client's stamp is its monotonic clock plus an offset, which it learns from the stores' frames. So the stamp is
//! early by the quickest trip from a store to this worker. It is never before a lease that the worker has heard of, and a
//! leader logs no report before its stamp. A task's times are therefore in order, and so are those of a slot's tasks.

use tablestack_client::Client;
use tablestack_protocol::Time;
use tablestack_protocol::exchange::Worked;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub struct Stopwatch {
    started_at: Time,
    started: Instant,
}

impl Stopwatch {
    pub fn start(client: &Client) -> Stopwatch {
        Stopwatch { started_at: client.stamp().time, started: Instant::now() }
    }

    /// A jump of the cluster's clock does not lengthen the work. But a worker whose clock runs faster than the stores' has
    /// to stop its stamps for a moment now and then, and that moment is not counted.
    pub fn read(self, client: &Client) -> Worked {
        let took = self.started.elapsed().min(client.stamp().time.since(self.started_at));
        Worked { started_at: self.started_at, micros: took.as_micros() as u64, usage: None }
    }
}
