//! What partitions tell each other about records.

use serde::{Deserialize, Serialize};
use tablestack_engine::Message;
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::LINEAGE;
use tablestack_protocol::{Inode, JobId, Time};

#[derive(Serialize, Deserialize)]
pub(crate) enum LineageMessage {
    /// The sender has its first record of this job, so partition 0 must keep the job's name.
    Keeps(JobId),
    /// The sender has dropped its last record of this job.
    Forgot(JobId),
    /// Asks which of these records have an output that one of the receiver's records has read. Each is given as its first
    /// output and its number. The time tells this poll from others.
    Poll(Time, Vec<(Inode, Inode)>),
    WereRead(Time, Vec<Inode>),
    /// A chore.
    Drop(Inode),
    /// The sender has dropped its last record that read these versions.
    Released(Vec<Inode>),
    /// Goes before its `Poll`, and asks the same about outside versions. Each is given as its hash and its writer.
    PollOutside(Time, Vec<(u64, Inode)>),
    WereReadOutside(Time, Vec<Inode>),
    /// The sender has yet to index its records from before format 15, so the poll must begin again.
    CannotTell(Time),
    /// Like `Released`, for the hashes of outside versions. Any partition may have their writers.
    ReleasedOutside(Vec<u64>),
}

impl Message for LineageMessage {
    const TO: ServiceId = LINEAGE;
    const NUMBER: u8 = 1;
}
