//! Comparing the parts of a file with the blocks that its owner lists.
//!
//! The blocks of format 11 lie at any offset, and neighbours share pages. So only whole pages are ever freed.

use std::ops::Range;
use tablestack_wire::codec::checksum_of_zeros;
use tablestack_wire::limits::BLOCK_ALIGNMENT;
use tablestack_wire::volumes::Span;

pub fn range_of(span: Span) -> Range<u32> {
    span.offset..span.offset.saturating_add(span.len)
}

/// The pages of a closed volume that take room, and that none of its `blocks` touches. The blocks are in order.
pub fn uncovered(blocks: &[Span], occupied: &[Range<u32>]) -> Vec<Range<u32>> {
    let (mut gaps, mut from) = (Vec::new(), 0);
    for block in blocks.iter().map(|&span| range_of(span)) {
        gaps.push(whole_pages(from..block.start));
        from = from.max(block.end);
    }
    gaps.push(whole_pages(from..occupied.last().map_or(0, |last| end_of_page(last.end))));
    gaps.retain(|gap| touches(occupied, gap));
    gaps
}

/// The pages of an open volume's freed blocks that still take room. There each block has its last page to itself.
/// Neighbours are joined, since a disk may be told of each range.
pub fn under(freed: &[Span], occupied: &[Range<u32>]) -> Vec<Range<u32>> {
    let pages = freed.iter().map(|&span| whole_pages(span.offset..end_of_page(range_of(span).end)));
    let mut pages = Vec::from_iter(pages.filter(|pages| touches(occupied, pages)));
    pages.sort_by_key(|pages| pages.start);
    pages.dedup_by(|next, joined| {
        let is_neighbour = next.start == joined.end;
        if is_neighbour {
            joined.end = next.end;
        }
        is_neighbour
    });
    pages
}

/// Whether a block is surely missing. A file system that compresses keeps zeros as holes, so a block that is only
/// partly a hole may be sound, and so may a block of zeros.
pub fn is_absent(span: Span, occupied: &[Range<u32>]) -> bool {
    !touches(occupied, &range_of(span)) && span.checksum != checksum_of_zeros(span.len as usize)
}

/// The room that writing a block takes, beyond what the file has already.
pub fn unoccupied_bytes(span: Span, occupied: &[Range<u32>]) -> u64 {
    let Range { start, end } = range_of(span);
    let later = &occupied[occupied.partition_point(|part| part.end <= start)..];
    let overlaps = later.iter().take_while(|part| part.start < end);
    let covered: u32 = overlaps.map(|part| part.end.min(end) - part.start.max(start)).sum();
    u64::from(end - start - covered).next_multiple_of(BLOCK_ALIGNMENT.into())
}

fn touches(occupied: &[Range<u32>], range: &Range<u32>) -> bool {
    let first = occupied.get(occupied.partition_point(|part| part.end <= range.start));
    !range.is_empty() && first.is_some_and(|part| part.start < range.end)
}

fn whole_pages(range: Range<u32>) -> Range<u32> {
    end_of_page(range.start)..range.end / BLOCK_ALIGNMENT * BLOCK_ALIGNMENT
}

fn end_of_page(offset: u32) -> u32 {
    offset.checked_next_multiple_of(BLOCK_ALIGNMENT).unwrap_or(u32::MAX)
}

#[cfg(test)]
#[allow(clippy::single_range_in_vec_init)]
mod tests {
    use super::*;

    fn span(offset: u32, len: u32) -> Span {
        Span { offset, len, checksum: 1 }
    }

    #[test]
    fn a_page_that_a_live_block_touches_is_never_freed() {
        let blocks = [span(4000, 200), span(16_383, 1), span(16_384, 10)];
        assert_eq!(uncovered(&blocks, &[0..30_000]), [8192..12_288, 20_480..32_768]);
        assert_eq!(uncovered(&blocks, &[0..8192, 12_288..16_394]), []);
        assert_eq!(uncovered(&[], &[4096..5000]), [0..8192]);
        assert_eq!(uncovered(&blocks, &[]), []);
    }

    #[test]
    fn a_freed_block_gives_back_its_last_page_once() {
        assert_eq!(under(&[span(0, 1), span(8192, 4097)], &[0..20_000]), [0..4096, 8192..16_384]);
        assert_eq!(under(&[span(0, 1)], &[4096..8192]), []);
        let freed = [span(4096, 5000), span(0, 1), span(16_384, 1), span(20_480, 1)];
        assert_eq!(under(&freed, &[0..30_000]), [0..12_288, 16_384..24_576]);
    }

    #[test]
    fn only_a_block_that_is_all_hole_and_not_all_zeros_is_absent() {
        assert!(is_absent(span(4096, 4096), &[0..4096, 8192..9000]));
        assert!(!is_absent(span(4096, 4097), &[8192..9000]));
        assert!(!is_absent(Span { offset: 0, len: 9, checksum: checksum_of_zeros(9) }, &[]));
    }
}
