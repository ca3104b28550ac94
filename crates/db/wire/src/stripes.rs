//! Cutting a block into the pieces of a stripe, and joining them again. All of this is part of the format.
//!
//! A *striped* volume of width k has one whole copy, k pieces, and their parity as piece k (Kim et al., "Morph", 2024).
//! The whole copy or any k pieces give a block, so it outlives any two holders. Each piece of a volume is a
//! [file](crate::volumes::VolumeId::file) of its own, in which a block's piece lies at the block's offset.
//!
//! No row has a piece's checksum. A piece ends with four bytes that give it a checksum which follows from the block's.
//! So a holder saves, checks and serves a piece as it does any block.

use crate::frames::BlockAt;
use crate::volumes::{Part, Span};
use crate::{codec, content};
use bytes::Bytes;

/// A stripe protects a volume as so many copies do.
pub const STRIPE_COPIES: usize = 3;
/// A block of up to this size has width 1 in any stripe: pieces 0 and 1 are copies of it, and there are no others.
const UNCUT_BYTES: u32 = 64 << 10;
const SEAL_BYTES: usize = size_of::<u32>();

/// How one block is cut.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    block: Span,
    width: u8,
}

impl Cut {
    /// A volume of copies has `width` 0, and its blocks have no pieces.
    pub fn new(block: Span, width: u8) -> Cut {
        Cut { block, width: if block.len <= UNCUT_BYTES { width.min(1) } else { width } }
    }

    /// So many pieces give the block.
    pub fn width(self) -> u8 {
        self.width
    }

    pub fn parts(self) -> impl Iterator<Item = Part> + Clone {
        parts(self.width)
    }

    /// What the file of this part has of the block, if anything.
    pub fn span(self, part: Part) -> Option<Span> {
        let Some(index) = part else { return Some(self.block) };
        match self.width {
            width if width == 0 || index > width => None,
            1 => Some(self.block),
            _ => Some(Span {
                offset: self.block.offset,
                len: (self.share() + SEAL_BYTES) as u32,
                checksum: codec::checksum(&self.tag(index).to_le_bytes()),
            }),
        }
    }

    /// That [`span`](Self::span) with its bytes, for a holder.
    pub fn block_at(self, part: Part, block: &Bytes) -> Option<BlockAt> {
        let Span { offset, checksum, .. } = self.span(part)?;
        Some(BlockAt::new(offset, checksum, self.bytes(part, block)))
    }

    fn bytes(self, part: Part, block: &Bytes) -> Bytes {
        let Some(index) = part.filter(|_| self.width > 1) else { return block.clone() };
        let (mut piece, mut shares) =
            (Vec::with_capacity(self.share() + SEAL_BYTES), block.chunks(self.share()));
        piece.extend_from_slice(shares.nth(usize::from(index % self.width)).unwrap_or_default());
        piece.resize(self.share(), 0);
        if index == self.width {
            shares.for_each(|share| add(&mut piece, share));
        }
        // Any bytes that are followed by the sum of their CRC and a tag have the CRC of the tag alone.
        piece.extend((codec::checksum(&piece) ^ self.tag(index)).to_le_bytes());
        piece.into()
    }

    /// The block, if enough pieces are there and it has its checksum. `pieces` are by index.
    pub fn join(self, pieces: &[Option<Bytes>]) -> Option<Bytes> {
        if pieces.iter().flatten().count() < self.width.into() {
            return None;
        }
        if self.width <= 1 {
            return pieces.iter().flatten().next().cloned();
        }
        let mut block = Vec::with_capacity(self.share() * usize::from(self.width));
        for piece in pieces.iter().take(self.width.into()) {
            let start = block.len();
            match piece {
                Some(piece) => block.extend_from_slice(piece.get(..self.share())?),
                None => {
                    block.resize(start + self.share(), 0);
                    pieces.iter().flatten().for_each(|other| add(&mut block[start..], other));
                }
            }
        }
        block.truncate(self.block.len as usize);
        content::has_checksum(&block, self.block.checksum).then(|| block.into())
    }

    /// How many of the block's bytes a piece has. The last is filled up with zeros.
    fn share(self) -> usize {
        (self.block.len as usize).div_ceil(self.width.into())
    }

    fn tag(self, index: u8) -> u32 {
        let identity = [self.block.checksum, self.block.len, self.width.into(), index.into()];
        let tag = codec::checksum(identity.map(u32::to_le_bytes).as_flattened());
        // What a disk lacks reads as zeros, so a piece must not have their checksum.
        let zeros = codec::checksum_of_zeros(self.share() + SEAL_BYTES);
        tag ^ u32::from(codec::checksum(&tag.to_le_bytes()) == zeros)
    }
}

/// The whole copy, and then the pieces of a stripe of this width in order.
pub fn parts(width: u8) -> impl Iterator<Item = Part> + Clone {
    [None].into_iter().chain((0..=width).filter(move |_| width > 0).map(Some))
}

/// The holders of a [new volume](crate::volumes::OpenedVolume), each with its part.
pub fn with_parts<T>(width: u8, holders: impl IntoIterator<Item = T>) -> impl Iterator<Item = (Part, T)> {
    parts(width).chain(std::iter::repeat(None)).zip(holders)
}

fn add(sum: &mut [u8], other: &[u8]) {
    sum.iter_mut().zip(other).for_each(|(sum, other)| *sum ^= other);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::BLOCK_BYTES;

    fn cut(bytes: &[u8], width: u8) -> Cut {
        Cut::new(Span { offset: 8192, len: bytes.len() as u32, checksum: content::checksum(bytes) }, width)
    }

    fn noise(len: usize) -> Bytes {
        (0..len as u32).map(|at| (at.wrapping_mul(0x9e37_79b9) >> 19) as u8).collect()
    }

    #[test]
    fn every_piece_has_its_checksum_and_any_one_may_be_missing() {
        let lens = [1, 65_536, 65_537, 100_003, BLOCK_BYTES];
        for block in lens.into_iter().flat_map(|len| [noise(len), vec![0; len].into()]) {
            for cut in [2, 3, 4].map(|width| cut(&block, width)) {
                let mut pieces = Vec::new();
                for part in cut.parts().skip(1) {
                    let (span, bytes) = (cut.span(part).unwrap(), cut.bytes(part, &block));
                    assert_eq!((span.len as usize, span.checksum), (bytes.len(), content::checksum(&bytes)));
                    assert!(span.offset == 8192 && bytes.len() <= block.len());
                    pieces.push(Some(bytes));
                }
                assert_eq!(cut.span(Some(pieces.len() as u8)), None);
                assert_eq!(cut.join(&pieces).as_ref(), Some(&block));
                for missing in 0..pieces.len() {
                    let mut left = pieces.clone();
                    left[missing] = None;
                    assert_eq!(cut.join(&left).as_ref(), Some(&block));
                    left[(missing + 1) % pieces.len()] = None;
                    assert_eq!(cut.join(&left), None);
                }
            }
        }
    }

    #[test]
    fn pieces_in_the_wrong_order_give_no_block() {
        let block = noise(100_000);
        let (cut, order) = (cut(&block, 2), [1, 0]);
        assert_eq!(cut.join(&order.map(|index| Some(cut.bytes(Some(index), &block)))), None);
        assert_ne!(cut.span(Some(0)), cut.span(Some(1)));
    }

    #[test]
    fn stored_pieces_keep_their_layout() {
        let block = noise(100_003);
        let parity = cut(&block, 4).bytes(Some(4), &block);
        assert_eq!(
            (parity.len(), codec::checksum(&parity), codec::checksum(&parity[..25_001])),
            (25_005, 4_183_020_737, 2_022_428_214)
        );
    }
}
