//! What the map partition and a job's work partitions tell each other.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_engine::Message;
use tablestack_protocol::growing::ValueAccess;
use tablestack_protocol::jobs::{JobState, Owner, PinBlocks, Progress};
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::{JOBS, SCHEDULER};
use tablestack_protocol::{JobId, PartitionId, Since};
use tablestack_tables::Row;

/// What a partition is to do with its part of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PartOrder {
    // A batch can be older than its folder, and then lacks the owner.
    Open(JobId, #[serde(with = "Since::<9>")] Owner),
    /// Announces a growing job, with its partitions, and says whether it reuses.
    Begin(JobId, ValueAccess, #[serde(with = "Since::<9>")] Owner, #[serde(with = "Since::<12>")] bool),
    Close(JobId),
    Stop(JobId, JobState),
    Retry {
        job: JobId,
        round: u32,
    },
    Remove(JobId),
    /// The job's file is wholly submitted, to these partitions. Only a part with temporary outputs is told.
    Submitted(JobId, Vec<PartitionId>),
}

impl Message for PartOrder {
    const TO: ServiceId = SCHEDULER;
    const NUMBER: u8 = 1;
}

/// Tells the map partition how the sender's part of a job stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progressed(pub JobId, pub PartReport);

impl Message for Progressed {
    const TO: ServiceId = JOBS;
}

/// Pins that a job's relay has taken from its submitter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayedPins(pub PinBlocks);

impl Message for RelayedPins {
    const TO: ServiceId = JOBS;
    const NUMBER: u8 = 1;
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct PartReport {
    /// How many retries of the job that partition had heard of.
    pub round: u32,
    /// Whether the job has been stopped on that partition, and its last lease has ended.
    pub halted: bool,
    #[column(flatten)]
    pub progress: Progress,
    #[column(flatten)]
    pub tally: Tally,
    /// How many temporary outputs that were written on that partition have yet to be deleted.
    #[serde(with = "Since::<12>")]
    pub temporaries: u64,
    /// How many temporary outputs, of any partition, wait for a reader there.
    #[serde(with = "Since::<12>")]
    pub temporaries_held: u64,
    /// Whether its temporary outputs wait for the job to be wholly submitted.
    #[serde(with = "Since::<12>")]
    pub awaits_submission: bool,
}

/// What the map partition needs in order to see that a growing job has ended.
///
/// Nobody knows how many tasks such a job will have, and a partition with nothing left to do may be sent more. So the
/// job's end is found by counting messages (see Mattern, "Algorithms for Distributed Termination Detection", 1987).
/// Each part counts the additions that it has sent to each other one, and those that it has received. When every part
/// reports itself closed and idle, and the counts agree for each receiver, no addition is on its way, even though the
/// reports were made at different times.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Row)]
pub struct Tally {
    /// Whether programs can add no more tasks to a growing job on that partition.
    pub closed: bool,
    /// How many additions to a growing job it has sent to each partition.
    pub sent: BTreeMap<PartitionId, u64>,
    /// How many it has received.
    pub received: u64,
}

impl Tally {
    /// Whether these parts are all closed, and have received all that they have sent to each other.
    pub(crate) fn balances(parts: &[(PartitionId, &Tally)]) -> bool {
        let mut on_their_way = BTreeMap::<PartitionId, i128>::new();
        for &(partition, tally) in parts {
            *on_their_way.entry(partition).or_default() -= i128::from(tally.received);
            for (&to, &count) in &tally.sent {
                *on_their_way.entry(to).or_default() += i128::from(count);
            }
        }
        parts.iter().all(|(_, tally)| tally.closed) && on_their_way.values().all(|&count| count == 0)
    }
}
