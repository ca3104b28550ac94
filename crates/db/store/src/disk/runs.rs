//! Runs: extents that lie end to end on a blob log, and so are read, checked and sent together.

use super::{BlobLog, Span};
use crate::error::Result;
use std::iter;
use tablestack_wire::content::{Extent, has_checksum};

/// A run takes no more extents once it is this long.
const RUN_BYTES: u32 = 1 << 20;

/// Groups extents that are in order of address. No run is empty.
pub fn runs(extents: impl Iterator<Item = Extent>) -> impl Iterator<Item = Vec<Extent>> {
    let mut extents = extents.peekable();
    iter::from_fn(move || {
        let mut run = vec![extents.next()?];
        let mut span = Span::from(run[0]);
        while let Some(next) = extents.next_if(|next| {
            span.len < RUN_BYTES
                && next.address.segment == span.address.segment
                && u64::from(next.address.offset) == span.range().end
        }) {
            span.len += next.len;
            run.push(next);
        }
        Some(run)
    })
}

impl Span {
    /// Whether this span's `bytes` hold an extent within it as it was written.
    pub fn has_intact(self, bytes: &[u8], extent: Extent) -> bool {
        let start = (extent.address.offset - self.address.offset) as usize;
        let piece = bytes.get(start..start + extent.len as usize);
        piece.is_some_and(|piece| has_checksum(piece, extent.checksum))
    }
}

impl BlobLog {
    /// The bytes of a run, and those of its extents that have changed or cannot be read.
    pub fn read_run(&self, run: &[Extent]) -> (Vec<u8>, Vec<Extent>) {
        let span = Span { address: run[0].address, len: run.iter().map(|extent| extent.len).sum() };
        let bytes = self.read(span).inspect_err(|error| tracing::warn!("{error}")).unwrap_or_default();
        let changed = run.iter().copied().filter(|&extent| !span.has_intact(&bytes, extent)).collect();
        (bytes, changed)
    }

    /// Those of these extents, which are in order of address, that the disk does not have intact.
    pub fn missing(&self, extents: &[Extent]) -> Result<Vec<Extent>> {
        let mut missing = Vec::new();
        for extents in extents.chunk_by(|one, next| one.address.segment == next.address.segment) {
            if self.settle(extents[0].address.segment)? {
                missing.extend(runs(extents.iter().copied()).flat_map(|run| self.read_run(&run).1));
            } else {
                missing.extend(extents);
            }
        }
        Ok(missing)
    }
}
