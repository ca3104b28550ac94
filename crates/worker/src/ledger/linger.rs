//! How long a worker holds a report back, so that others share its round trip.

use std::time::Duration;
use tablestack_protocol::Time;
use tablestack_protocol::limits::GATHER;
use tokio::time::Instant;

pub const LINGER: Duration = Duration::from_millis(4);
/// Reports wait this long while the programs in the reserve keep all cores busy. Each exchange costs the stores several
/// entries, and so as much as a short program.
pub const WHILE_AHEAD: Duration = GATHER.saturating_mul(4);
/// An exchange that is to gather leaves this long before the leaders log.
const LEAD: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub enum Linger {
    None,
    Briefly,
    /// Until it is a multiple of [`GATHER`] from this departure. An earlier exchange would only wait at the leader, and
    /// hold up the reports that come after it. The departures within `patience` are let pass.
    ForDeparture {
        departure: Instant,
        patience: Duration,
    },
}

impl Linger {
    /// One of the instants at which exchanges leave. `time` is the cluster's.
    pub fn departure(now: Instant, time: Time) -> Instant {
        now + time.after(LEAD).until_multiple_of(GATHER)
    }

    /// When news goes that has waited `since` then.
    pub fn end(self, since: Instant) -> Instant {
        let Linger::ForDeparture { departure, patience } = self else { return since + self.longest() };
        let since = since + patience;
        let ahead = (departure - since).as_micros() as i64 - (since - departure).as_micros() as i64;
        since + Duration::from_micros(ahead.rem_euclid(GATHER.as_micros() as i64) as u64)
    }

    pub fn longest(self) -> Duration {
        match self {
            Linger::None => Duration::ZERO,
            Linger::Briefly => LINGER,
            Linger::ForDeparture { patience, .. } => patience + GATHER,
        }
    }
}
