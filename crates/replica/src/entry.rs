//! An entry of the log: many calls, each still encoded as its client sent it.
//!
//! The calls' attachments are kept apart from the body, end to end, exactly as they lie on the tape.
//! So a host can write them once, to the tape, and leave them out of its log.
//!
//! The leader compresses a large body, once, which saves every replica's disk and the network too.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use tablestack_kernel::Header;
use tablestack_protocol::content::{Address, Extent};
use tablestack_protocol::{NodeId, codec};

/// A smaller body has too little in common with itself, and shares a block of the disk anyway.
const COMPRESSED_FROM_BYTES: usize = 2 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    /// The header and the calls. It is empty in the entry with which Raft opens a term.
    pub body: Bytes,
    /// All the calls' attachments, as they lie on the tape.
    pub attachments: Bytes,
}

impl Entry {
    /// Where the attachments go on the tape, and their length, if there are any. This reads only the
    /// body, so a host can store the attachments apart and put them back.
    pub fn placement(&self) -> Option<(Address, u32)> {
        codec::decode(&self.body).ok()?
    }

    /// The place and the checksum of each call's attachment.
    pub fn extents(&self) -> Vec<Extent> {
        let Some(body) = self.inflate() else { return Vec::new() };
        let body: Body = codec::decode(&body).expect("a leader encoded it");
        body.calls().filter_map(|(_, extent)| extent).collect()
    }

    /// The encoded [`Body`], or nothing if the entry opens a term.
    pub(crate) fn inflate(&self) -> Option<Cow<'_, [u8]>> {
        if self.body.is_empty() {
            return None;
        }
        // A damaged log is caught by its checksums, long before this.
        let Envelope { inflated_len, bytes, .. } = codec::decode(&self.body).expect("a leader encoded it");
        Some(match inflated_len {
            Some(len) => lz4_flex::decompress(bytes, len).expect("a leader compressed it").into(),
            None => bytes.into(),
        })
    }

    pub fn size(&self) -> usize {
        self.body.len() + self.attachments.len()
    }

    pub(crate) fn from_raft(entry: &raft::eraftpb::Entry) -> Entry {
        let (body, attachments) = (entry.data.clone(), entry.context.clone());
        Entry { index: entry.index, term: entry.term, body, attachments }
    }

    pub(crate) fn into_raft(self) -> raft::eraftpb::Entry {
        let Entry { index, term, body, attachments } = self;
        raft::eraftpb::Entry { index, term, data: body, context: attachments, ..Default::default() }
    }
}

#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    /// It comes first, so that [`Entry::placement`] need decode nothing else.
    placement: Option<(Address, u32)>,
    /// Set if the bytes are compressed.
    inflated_len: Option<usize>,
    #[serde(with = "serde_bytes")]
    bytes: &'a [u8],
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Body<'a> {
    pub placement: Option<(Address, u32)>,
    pub header: Header,
    /// The lives of the suspect replicas that the leader knew of. They had no part in committing this.
    pub suspects: Vec<(NodeId, u64)>,
    /// Whether the entry has more to do than to keep time and leases going.
    pub busy: bool,
    #[serde(borrow)]
    pub calls: Vec<LoggedCall<'a>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LoggedCall<'a> {
    #[serde(with = "serde_bytes")]
    pub invocation: &'a [u8],
    /// Its length and checksum.
    pub attachment: Option<(u32, u32)>,
}

impl<'a> Body<'a> {
    pub fn seal(&self) -> Bytes {
        let mut plain =
            Vec::with_capacity(128 + self.calls.iter().map(|call| call.invocation.len() + 16).sum::<usize>());
        codec::encode_into(self, &mut plain);
        let compressed = (plain.len() >= COMPRESSED_FROM_BYTES).then(|| lz4_flex::compress(&plain));
        let (inflated_len, bytes) = match &compressed {
            Some(compressed) if compressed.len() < plain.len() => (Some(plain.len()), compressed),
            _ => (None, &plain),
        };
        let mut sealed = Vec::with_capacity(bytes.len() + 32);
        codec::encode_into(&Envelope { placement: self.placement, inflated_len, bytes }, &mut sealed);
        sealed.into()
    }

    /// Each invocation, with the place of its attachment.
    pub fn calls(&self) -> impl Iterator<Item = (&'a [u8], Option<Extent>)> {
        let (mut next, _) = self.placement.unwrap_or_default();
        self.calls.iter().map(move |call| {
            let extent = call.attachment.map(|(len, checksum)| Extent { address: next, len, checksum });
            next.offset += extent.map_or(0, |extent| extent.len);
            (call.invocation, extent)
        })
    }
}
