//! Finding one byte of content on several disks.
//!
//! A volume's bytes are at the same place on each. A blob log's may be among the shared blobs, which each store lays out
//! in its own way. A list beside each segment says where, as of the last checkpoint.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tablestack_protocol::codec;
use tablestack_protocol::content::Address;

pub const SHARED: &str = "blob_logs/shared";
pub const PLACES: &str = "places";

/// One disk's copy of a segment or a volume.
pub struct ContentFile {
    own: PathBuf,
    shared: PathBuf,
    /// Each piece's offset in the segment, its place among the shared blobs, and its length.
    pieces: Vec<(u32, Address, u32)>,
}

impl ContentFile {
    pub fn of(data: &Path, name: &Path) -> Result<ContentFile> {
        let own = data.join(name);
        let list = fs::read(own.with_extension(PLACES)).unwrap_or_default();
        // A list begins with its checksum and its format. An earlier fault may have damaged it.
        let pieces = match list.split_first_chunk() {
            Some((sum, rest @ [_, encoded @ ..])) if u32::from_le_bytes(*sum) == codec::checksum(rest) => {
                codec::decode(encoded).context("a list of pieces has another layout")?
            }
            _ => Vec::new(),
        };
        Ok(ContentFile { own, shared: data.join(SHARED), pieces })
    }

    /// The ranges that are among the shared blobs.
    pub fn pieces(&self) -> Vec<Range<u64>> {
        self.pieces.iter().map(|&(start, _, len)| start.into()..(start + len).into()).collect()
    }

    /// The file that has a byte, and its offset there.
    pub fn locate(&self, offset: u64) -> (PathBuf, u64) {
        let mut pieces = self.pieces().into_iter().zip(&self.pieces);
        match pieces.find(|(range, _)| range.contains(&offset)) {
            Some((range, (_, place, _))) => {
                let name = format!("{}-{}.segment", place.segment.term, place.segment.number);
                (self.shared.join(name), u64::from(place.offset) + offset - range.start)
            }
            None => (self.own.clone(), offset),
        }
    }
}
