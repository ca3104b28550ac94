//! Parity, with which a partition that has no other replica mends its own packs.
//!
//! A pack is cut into *rows*, and those form *groups*. A file beside the pack has the XOR of each group's rows. If the
//! rows are XORed with it again, what is left shows the damaged bits of any one row's length of bytes. The page's hash
//! tells in which row those belong.

use crate::disk::bad_pages::read_around;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tablestack_net::private;

const ROW: usize = 64 << 10;
const GROUP: usize = 16 * ROW;
/// The guesses of a page's groups multiply, so the search ends after this much work.
const MOST_HASHED_BYTES: usize = 64 << 30;

pub fn path_for(pack: &Path) -> PathBuf {
    pack.with_extension("parity")
}

fn xor(into: &mut [u8], from: &[u8]) {
    into.iter_mut().zip(from).for_each(|(into, from)| *into ^= from);
}

pub fn write(pack: &Path, size: usize) -> io::Result<()> {
    let (file, mut group, mut parity) = (File::open(pack)?, Vec::new(), Vec::new());
    for start in (0..size).step_by(GROUP) {
        group.resize(GROUP.min(size - start), 0);
        file.read_exact_at(&mut group, start as u64)?;
        let sum = parity.len();
        parity.resize(sum + ROW.min(group.len()), 0);
        group.chunks(ROW).for_each(|row| xor(&mut parity[sum..], row));
    }
    private::write(&path_for(pack), &parity)
}

/// Returns a page, if the damage to each of its groups is one stretch of up to half a row.
pub fn rebuild(pack: &Path, offset: usize, len: usize, is_right: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
    let (parity, file) = (File::open(path_for(pack)).ok()?, File::open(pack).ok());
    let groups = offset / GROUP..(offset + len).div_ceil(GROUP);
    let (mut bytes, mut flips) = (vec![0; groups.len() * GROUP], vec![0; groups.len() * ROW]);
    // The parity of a small pack is a copy, and can stand in for the whole file.
    if let Some(file) = file {
        read_around(&file, (groups.start * GROUP) as u64, &mut bytes).ok()?;
    }
    read_around(&parity, (groups.start * ROW) as u64, &mut flips).ok()?;
    for (flips, group) in flips.chunks_mut(ROW).zip(bytes.chunks(GROUP)) {
        group.chunks(ROW).for_each(|row| xor(flips, row));
    }
    let (start, end) = (offset % GROUP, offset % GROUP + len);
    let page = &mut bytes[start..end];
    let guesses_for = |(group, flips): (usize, &[u8])| {
        let own = start.max(group * GROUP)..end.min((group + 1) * GROUP);
        let guess = |from: usize| {
            let mut flipped =
                (from.max(own.start)..own.end.min(from + ROW)).filter(|at| flips[at % ROW] != 0);
            let first = flipped.next()?;
            let stretch = first..=flipped.next_back().unwrap_or(first);
            Some((first - start, stretch.map(|at| flips[at % ROW]).collect()))
        };
        let windows = (own.start.saturating_sub(ROW / 2)..own.end).step_by(ROW / 2);
        let mut guesses: Vec<Guess> = windows.filter_map(guess).collect();
        guesses.dedup();
        guesses
    };
    let groups = Vec::from_iter(flips.chunks(ROW).enumerate().map(guesses_for).filter(|it| !it.is_empty()));
    let mut tries = MOST_HASHED_BYTES / len.max(1);
    let is_mended = (0..=groups.len()).any(|damaged| mend(page, &groups, damaged, &mut tries, &is_right));
    is_mended.then(|| page.to_vec())
}

/// A place in a page, and the bits that may have flipped from there on.
type Guess = (usize, Vec<u8>);

/// Tries one guess in each of so many of the groups. The damage of the others lies outside the page.
fn mend(
    page: &mut [u8],
    groups: &[Vec<Guess>],
    damaged: usize,
    tries: &mut usize,
    is_right: &impl Fn(&[u8]) -> bool,
) -> bool {
    if damaged == 0 {
        *tries = tries.saturating_sub(1);
        return is_right(page);
    }
    for (number, guesses) in groups.iter().enumerate().take(groups.len() + 1 - damaged) {
        for (at, flips) in guesses {
            xor(&mut page[*at..], flips);
            if *tries > 0 && mend(page, &groups[number + 1..], damaged - 1, tries, is_right) {
                return true;
            }
            xor(&mut page[*at..], flips);
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_rebuilt_though_each_of_its_groups_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let (pack, sound) =
            (folder.path().join("0.pack"), Vec::from_iter((0..3 * GROUP).map(|at| (at % 251) as u8)));
        let (small, large) = (GROUP - 9000..GROUP + 9000, GROUP - 2 * ROW..2 * GROUP + 2 * ROW);
        let cases = [
            (small.clone(), vec![GROUP - 100, GROUP + 3 * ROW + 100]),
            (small.clone(), vec![ROW - 100, GROUP + 100]),
            (small, vec![GROUP - 100, GROUP + 100]),
            (large, vec![GROUP - ROW - 7, GROUP + 9 * ROW + 5, 2 * GROUP + ROW]),
        ];
        std::fs::write(&pack, &sound).unwrap();
        write(&pack, sound.len()).unwrap();
        for (page, places) in cases {
            let mut damaged = sound.clone();
            places.iter().for_each(|&at| damaged[at] ^= 4);
            std::fs::write(&pack, damaged).unwrap();
            let rebuilt = rebuild(&pack, page.start, page.len(), |bytes| *bytes == sound[page.clone()]);
            assert!(rebuilt.as_deref() == Some(&sound[page]), "{places:?}");
        }
    }
}
