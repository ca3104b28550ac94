//! Warming the processor's cache for many rows at once.
//!
//! A row that was last used 100 ms ago is in no cache, and a procedure reaches it by a chain of pointers. It then waits
//! for memory once for each link. But a processor can wait for a dozen loads at a time, if they are independent and
//! close together in the code. So we first follow the chains of several procedures side by side, a link at a time, and
//! then run those procedures as always. This is *group prefetching* (Chen et al., "Improving Hash Join Performance
//! through Prefetching", 2004), with ordinary loads.
//!
//! An evicted page is warmed likewise: a peek at it starts the disk's read, so the reads of a group overlap.
//!
//! Warming changes nothing, and unpacks no page. Code that warms the wrong rows, or none, is only slower.

use smallvec::SmallVec;
use std::hint::black_box;

const CACHE_LINE_BYTES: usize = 64;
/// The processor itself fetches the rest of a long list, once it sees that being read in order.
const MOST_LINES: usize = 8;

/// One link of each chain that is being followed.
pub type Group<T> = SmallVec<[T; 48]>;

/// Makes the processor load `value`, although nothing uses it.
#[inline]
pub fn touch<T: Copy>(value: T) {
    black_box(value);
}

/// Loads the start of a list.
#[inline]
pub fn touch_list<T: Copy>(list: &[T]) {
    let items_a_line = (CACHE_LINE_BYTES / size_of::<T>()).max(1);
    let start = &list[..list.len().min(MOST_LINES * items_a_line)];
    start.iter().step_by(items_a_line).chain(start.last()).for_each(|&item| touch(item));
}
