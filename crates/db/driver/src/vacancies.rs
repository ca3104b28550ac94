//! For how long each partition has been without a leader, as its replicas say.
//!
//! An election ends within about a second, and clients ask often so that they soon hear of it. A partition that has lost its
//! majority may stay down for hours, and thousands of clients must not ask at that pace for so long. Each new request
//! begins its own backoff afresh, so this is kept for all of them together.

use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::StoreStatus;
use tokio::time::Instant;

/// A vacancy of up to this long may be an election.
const ELECTION: Duration = Duration::from_secs(2);
/// Beyond that, a client rests for the vacancy's length divided by this.
const REST_DIVISOR: u32 = 8;
/// A worker must find the next leader before its leases end, and may take two tries.
const LONGEST_REST: Duration = Duration::from_secs(1);
/// A vacancy that no replica has confirmed for this long may have ended.
const FORGOTTEN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Vacancies(BTreeMap<PartitionId, Vacancy>);

#[derive(Clone, Copy)]
struct Vacancy {
    since: Instant,
    confirmed_at: Instant,
}

impl Vacancies {
    pub fn note(&mut self, status: &StoreStatus) {
        let now = Instant::now();
        for replica in &status.replicas {
            if replica.leader.is_some() {
                self.end(replica.partition);
            } else {
                let since = self.current(replica.partition).map_or(now, |vacancy| vacancy.since);
                self.0.insert(replica.partition, Vacancy { since, confirmed_at: now });
            }
        }
    }

    pub fn end(&mut self, partition: PartitionId) {
        self.0.remove(&partition);
    }

    /// The least time between two tries of a request to this partition.
    pub fn rest(&self, partition: PartitionId) -> Duration {
        let length = self.current(partition).map(|vacancy| vacancy.since.elapsed());
        length.filter(|&it| it > ELECTION).map_or(Duration::ZERO, |it| LONGEST_REST.min(it / REST_DIVISOR))
    }

    fn current(&self, partition: PartitionId) -> Option<Vacancy> {
        self.0.get(&partition).copied().filter(|vacancy| vacancy.confirmed_at.elapsed() < FORGOTTEN)
    }
}
