//! What format 11 put in `raft-engine`: a group for each partition, with its state and a record for each entry.

use raft::eraftpb::Entry as Record;
use raft_engine::MessageExt;
use serde::{Deserialize, Serialize};

pub const STATE_KEY: &[u8] = b"state";

/// What a record holds besides the entry's body.
#[derive(Serialize, Deserialize)]
pub enum Blobs<'a> {
    Here(#[serde(with = "serde_bytes")] &'a [u8]),
    OnBlobLog { checksum: u32 },
}

pub struct Records;

impl MessageExt for Records {
    type Entry = Record;

    fn index(record: &Record) -> u64 {
        record.index
    }
}
