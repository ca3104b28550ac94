//! Measures an attempt's work by the cluster's clock.
//!
//! A client's stamp is its monotonic clock plus an offset, which it learns from the stores' frames. So the stamp is
//! early by the quickest trip from a store to this worker. It is never before a lease that the worker has heard of, and a
//! leader logs no report before its stamp. A task's times are therefore in order, and so are those of a slot's tasks.
//! That holds for a clock that has run ahead too, since the steady time waits for the stores'.

use std::ops::Range;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_protocol::Time;
use tablestack_protocol::exchange::Worked;
use tokio::time::Instant;

/// No clock runs so slowly that the cluster's would go this many times as far.
const LEAP: u32 = 2;

/// The work so far, and its span by the machine's own clock.
pub type Reading = (Worked, Range<Instant>);

/// How long the work has taken by the cluster's clock or this machine's, whichever runs slower.
pub fn least_of((worked, span): &Reading) -> Duration {
    Duration::from_micros(worked.micros).min(span.end - span.start)
}

#[derive(Clone, Copy)]
pub struct Stopwatch {
    started_at: Time,
    started: Instant,
}

impl Stopwatch {
    pub fn start(client: &Client) -> Stopwatch {
        Stopwatch { started_at: client.steady_time(), started: Instant::now() }
    }

    /// Each frame from a store corrects the stamps, so this machine's clock may run at the wrong speed. But a leap of the
    /// cluster's clock does not lengthen the work.
    pub fn read(self, client: &Client) -> Reading {
        let (now, by_cluster) = (Instant::now(), client.steady_time().since(self.started_at));
        let own = now - self.started;
        let took = if by_cluster > own * LEAP { own } else { by_cluster };
        (
            Worked {
                started_at: self.started_at,
                micros: took.as_micros() as u64,
                usage: None,
                input_bytes: 0,
            },
            self.started..now,
        )
    }
}
