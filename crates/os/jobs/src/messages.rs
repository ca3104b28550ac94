//! What the map partition and a job's work partitions tell each other.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_engine::Message;
use tablestack_protocol::growing::ValueAccess;
use tablestack_protocol::jobs::{JobState, Owner, PinBlocks, Progress};
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::{JOBS, SCHEDULER};
use tablestack_protocol::steering::Steering;
use tablestack_protocol::{JobId, Name, PartitionId, Since};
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
    /// It comes before the job's announcement, unless it says nothing yet. It is since format 14.
    Steer(JobId, Steering),
    /// Like `Stop`, but a `Retry` opens the part again. It is since format 14.
    Cancel(JobId),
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

/// Tells the map partition what the sender's jobs hold, and what they wait for. It replaces the sender's last such
/// report, and is answered with [`Standings`]. It is since format 14.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Used(pub Vec<JobUse>);

impl Message for Used {
    const TO: ServiceId = JOBS;
    const NUMBER: u8 = 2;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobUse {
    pub job: JobId,
    /// Its slot time since the last report.
    pub slot_ticks: u64,
    /// The slots of its running tasks.
    pub busy: u64,
    /// The slots of its reserved tasks.
    pub reserved: u64,
    /// How many of its tasks could start.
    pub queued: u64,
    /// The slots that the widest of those needs, of all that its team's ceiling lets run.
    pub width: u32,
    /// If its team has a ceiling on slots: what it could use beyond what it holds.
    #[serde(with = "Since::<15>")]
    pub asks: Vec<Ask>,
}

/// Slots that some ready tasks could use.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ask {
    pub urgency: Urgency,
    pub slots: u64,
    /// Fewer slots than this may be of no use.
    pub width: u32,
}

/// The greatest is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// The tasks have had an allowance, and found no worker.
    Resting,
    /// No task waits, but those that run may be followed by others.
    Following,
    Priority(i8),
}

/// One of those that share slots: the teams share the cluster's, a team's owners share the team's, and so on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Party {
    Team(Name),
    Owner(Owner),
    Job(JobId),
}

/// How the parties of one partition's jobs stand in the whole cluster. It is since format 14.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standings {
    /// A party that has no rival is left out.
    pub parties: BTreeMap<Party, Standing>,
    /// The slots that each team with a ceiling may hold on that partition.
    pub allowances: BTreeMap<Name, u64>,
}

impl Message for Standings {
    const TO: ServiceId = SCHEDULER;
    const NUMBER: u8 = 8;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The slots that count as the party's on each partition, beyond those that it holds there.
    pub handicap: u64,
    /// For how many milliseconds its fair share of the slots would yield what it is ahead by, or soon will be.
    pub ahead_ms: u64,
}
