//! Searching one leaf, or one list of children, which may be in no cache.

use std::cmp::Ordering;

/// Rows of this size share few cache lines, so that every step of a search is a miss.
const WIDE_ROW_BYTES: usize = 32;
/// In a longer list, the comparisons of a search in strides cost more than the misses that it saves.
const MOST_ROWS_IN_STRIDES: usize = 64;
const STRIDE: usize = 6;

/// The position that `key` has in `rows`, or would have.
#[inline]
pub(super) fn search<K: Ord, V>(rows: &[(K, V)], key: &K) -> Result<usize, usize> {
    if size_of::<(K, V)>() >= WIDE_ROW_BYTES && rows.len() <= MOST_ROWS_IN_STRIDES {
        search_in_strides(rows, key)
    } else {
        rows.binary_search_by(|(other, _)| other.cmp(key))
    }
}

/// Each step of a binary search waits for the load before it. Here the processor guesses that each loop goes on, and so
/// has many loads under way at once. This is *jump search* (Shneiderman, 1978).
#[inline]
fn search_in_strides<K: Ord, V>(rows: &[(K, V)], key: &K) -> Result<usize, usize> {
    let mut position = 0;
    while rows.get(position + STRIDE).is_some_and(|(other, _)| other <= key) {
        position += STRIDE;
    }
    while let Some((other, _)) = rows.get(position) {
        match other.cmp(key) {
            Ordering::Less => position += 1,
            Ordering::Equal => return Ok(position),
            Ordering::Greater => break,
        }
    }
    Err(position)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strides_find_what_a_binary_search_finds() {
        for len in 0..=MOST_ROWS_IN_STRIDES {
            let rows: Vec<_> = (0..len).map(|row| (2 * row + 1, ())).collect();
            for key in 0..=2 * len + 1 {
                assert_eq!(search_in_strides(&rows, &key), rows.binary_search(&(key, ())));
            }
        }
    }
}
