//! An entry of the log: many calls, each still encoded as its client sent it.
//!
//! The calls' blobs are kept apart from the body, end to end, exactly as they lie on the blob log. So a host can write
//! them once, to the blob log, and leave them out of its Raft log. This is key-value separation (Lu et al., "WiscKey",
//! 2016).
//!
//! The leader compresses a large body, once, which saves every replica's disk and the network too.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use tablestack_engine::Header;
use tablestack_tables::Sample;
use tablestack_wire::content::{Address, Extent};
use tablestack_wire::{Format, NodeId, codec};

/// A smaller body compresses poorly, and shares a block of the disk anyway.
const COMPRESSED_FROM_BYTES: usize = 2 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    /// The header and the calls. It is empty in the entry with which Raft opens a term.
    pub body: Bytes,
    /// All the calls' blobs, as they lie on the blob log.
    pub blobs: Bytes,
}

impl Entry {
    /// Where the blobs go on the blob log, and their length, if there are any. This reads only the
    /// body, so a host can store the blobs apart and put them back.
    pub fn placement(&self) -> Option<(Address, u32)> {
        codec::decode(&self.body).ok()?
    }

    /// The place and the checksum of each call's blob.
    pub fn extents(&self) -> Vec<Extent> {
        let Some(inflated) = self.inflate() else { return Vec::new() };
        inflated.body().calls().filter_map(|(_, extent)| extent).collect()
    }

    /// The format in which its leader wrote it. An entry that opens a term has none.
    pub fn format(&self) -> Option<Format> {
        codec::decode::<Envelope>(&self.body).ok().map(|envelope| envelope.format)
    }

    /// The encoded [`Body`], or nothing if the entry opens a term.
    pub fn inflate(&self) -> Option<Inflated<'_>> {
        if self.body.is_empty() {
            return None;
        }
        // A damaged log is caught by its checksums, long before this.
        let Envelope { format, inflated_len, bytes, .. } =
            codec::decode(&self.body).expect("a leader encoded it");
        let bytes = match inflated_len {
            Some(len) => lz4_flex::decompress(bytes, len).expect("a leader compressed it").into(),
            None => bytes.into(),
        };
        Some(Inflated { format, bytes })
    }

    pub fn size(&self) -> usize {
        self.body.len() + self.blobs.len()
    }

    pub(crate) fn from_raft(entry: &raft::eraftpb::Entry) -> Entry {
        let (body, blobs) = (entry.data.clone(), entry.context.clone());
        Entry { index: entry.index, term: entry.term, body, blobs }
    }

    pub(crate) fn into_raft(self) -> raft::eraftpb::Entry {
        let Entry { index, term, body, blobs } = self;
        raft::eraftpb::Entry { index, term, data: body, context: blobs, ..Default::default() }
    }
}

/// An encoded [`Body`] that is not compressed.
pub struct Inflated<'a> {
    format: Format,
    bytes: Cow<'a, [u8]>,
}

impl Inflated<'_> {
    pub fn body(&self) -> Body<'_> {
        self.format.during(|| codec::decode(&self.bytes)).expect("a leader encoded it")
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }
}

/// It is read before its format is known, so it can never gain a field.
#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    /// This field comes first, so that [`Entry::placement`] need decode nothing else.
    placement: Option<(Address, u32)>,
    format: Format,
    /// Set if the bytes are compressed.
    inflated_len: Option<usize>,
    #[serde(with = "serde_bytes")]
    bytes: &'a [u8],
}

#[derive(Serialize, Deserialize)]
pub struct Body<'a> {
    pub placement: Option<(Address, u32)>,
    pub header: Header,
    /// The recovering replicas that the leader knew of, with their incarnations. They do not count toward this entry's
    /// commit.
    pub recovering: Vec<(NodeId, u64)>,
    /// Whether the entry has more to do than to keep time.
    pub busy: bool,
    /// A sample of the leader's tables before this entry, for its followers to compare with theirs.
    pub sample: Option<Sample>,
    #[serde(borrow)]
    pub calls: Vec<LoggedCall<'a>>,
}

#[derive(Serialize, Deserialize)]
pub struct LoggedCall<'a> {
    #[serde(with = "serde_bytes")]
    pub invocation: &'a [u8],
    /// The length and checksum of the call's blob.
    pub blob: Option<(u32, u32)>,
}

impl<'a> Body<'a> {
    pub fn encode(&self) -> Bytes {
        let mut plain =
            Vec::with_capacity(128 + self.calls.iter().map(|call| call.invocation.len() + 16).sum::<usize>());
        let format = self.header.format;
        format.during(|| codec::encode_into(self, &mut plain));
        let compressed = (plain.len() >= COMPRESSED_FROM_BYTES).then(|| lz4_flex::compress(&plain));
        let (inflated_len, bytes) = match &compressed {
            Some(compressed) if compressed.len() < plain.len() => (Some(plain.len()), compressed),
            _ => (None, &plain),
        };
        let mut encoded = Vec::with_capacity(bytes.len() + 32);
        codec::encode_into(
            &Envelope { placement: self.placement, format, inflated_len, bytes },
            &mut encoded,
        );
        encoded.into()
    }

    /// Each invocation, with the place of its blob.
    pub fn calls(&self) -> impl Iterator<Item = (&'a [u8], Option<Extent>)> {
        let (mut next, _) = self.placement.unwrap_or_default();
        self.calls.iter().map(move |call| {
            let extent = call.blob.map(|(len, checksum)| Extent { address: next, len, checksum });
            next.offset += extent.map_or(0, |extent| extent.len);
            (call.invocation, extent)
        })
    }
}
