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

/// Returns a page, if the damage to its groups is one stretch of up to half a row.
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
    (start.saturating_sub(ROW / 2)..end).step_by(ROW / 2).find_map(|from| {
        let mut page = bytes[start..end].to_vec();
        (from.max(start)..end.min(from + ROW))
            .for_each(|at| page[at - start] ^= flips[at / GROUP * ROW + at % ROW]);
        is_right(&page).then_some(page)
    })
}
