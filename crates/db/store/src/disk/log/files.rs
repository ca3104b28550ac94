//! Finding the batches in the log's files, and telling a torn tail from damage.
//!
//! A file is named by the serial number of its first batch, so the next file's name says where it must end. Each batch
//! is synced before the next is written, so only the very last can be torn. If a later batch has left its header
//! anywhere behind a bad one, the bad one was saved, and this is damage. What is left in a spare has lower numbers.

use super::batch::{Change, HEADER_BYTES, Header};
use crate::disk::bad_pages;
use crate::disk::listing::list;
use crate::disk::serial::Salt;
use crate::error::{At, Result, StoreError, is_unreadable};
use rustix::fs::Advice;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tablestack_wire::codec;

pub struct Found {
    pub changes: Vec<Change>,
    /// Where its entries begin.
    pub data: usize,
    /// Of its header and directory.
    pub has_both_copies: bool,
}

pub fn path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number:016}.raftlog"))
}

/// In order.
pub fn numbers(folder: &Path) -> Result<Vec<u64>> {
    let files = list(folder, |name| name.strip_suffix(".raftlog")?.parse().ok())?;
    let mut numbers = Vec::from_iter(files.into_iter().map(|(number, _)| number));
    numbers.sort_unstable();
    Ok(numbers)
}

/// The log is written around the cache. So a read that seems to show damage is repeated with `afresh`.
pub fn open(path: &Path, afresh: bool) -> Result<File> {
    let file = File::open(path).at(path)?;
    if afresh {
        let _ = rustix::fs::fadvise(&file, 0, None, Advice::DontNeed);
    }
    Ok(file)
}

/// Reads the batches from `first` up to `end`. Without an end, it reads all that were written whole.
pub fn scan(folder: &Path, salt: Salt, first: u64, end: Option<u64>, afresh: bool) -> Result<Vec<Found>> {
    let path = path(folder, first);
    let file = open(&path, afresh)?;
    let mut bytes = vec![0; file.metadata().at(&path)?.len() as usize];
    let read = bad_pages::insist(&path, || file.read_exact_at(&mut bytes, 0)).at(&path)?;
    let has_bad_sector = read.as_ref().is_err_and(is_unreadable);
    let bad_below =
        if has_bad_sector { bad_pages::read_around(&file, 0, &mut bytes) } else { read.map(|()| 0) }
            .at(&path)?;

    let (mut found, mut serial, mut offset) = (Vec::new(), first, 0);
    while Some(serial) != end
        && let Some((batch, next)) = parse(&bytes, salt, offset, serial)
    {
        found.push(batch);
        (serial, offset) = (serial + 1, next);
    }
    let what = if has_bad_sector { "a sector" } else { "what was saved" };
    let damaged = || Err(StoreError::damaged(&path, format!("{what} cannot be read from byte {offset} on")));
    if let Some(end) = end {
        return if serial == end { Ok(found) } else { damaged() };
    }
    let last_begun = headers_in(&bytes[offset..], &salt).map(|(_, header)| header.serial).max().unwrap_or(0);
    let last_data = found.last().map_or(0, |last| last.data);
    if last_begun < serial {
        found.pop_if(|last| !has_its_entries(last, &bytes));
    }
    let hides_end = bad_below > last_data as u64;
    if last_begun > serial || hides_end { damaged() } else { Ok(found) }
}

/// The intact headers, each with its position.
fn headers_in(bytes: &[u8], salt: &Salt) -> impl Iterator<Item = (usize, Header)> {
    let starts = memchr::memmem::find_iter(bytes, salt.bytes());
    starts.filter_map(|at| Some((at, Header::decode(*salt, &bytes[at..])?)))
}

/// Also returns where the batch ends.
fn parse(bytes: &[u8], salt: Salt, offset: usize, serial: u64) -> Option<(Found, usize)> {
    let (at, header) = headers_in(&bytes[offset..], &salt).find(|(_, header)| header.serial >= serial)?;
    let head_len = HEADER_BYTES + header.directory_len as usize;
    let data = offset + head_len;
    let heads = [offset, data.checked_add(header.data_len as usize).filter(|&end| end <= bytes.len())?];
    if header.serial != serial || !heads.contains(&(offset + at)) {
        return None;
    }
    let copies = heads.map(|head| bytes.get(head..head + head_len));
    let mut directories = copies.iter().flatten().map(|head| &head[HEADER_BYTES..]);
    let directory = directories.find(|it| codec::checksum(it) == header.directory_checksum)?;
    let (changes, has_both_copies) = (codec::decode_versioned(directory).ok()?, copies[0] == copies[1]);
    Some((Found { changes, data, has_both_copies }, bytes.len().min(heads[1] + head_len)))
}

fn has_its_entries(batch: &Found, bytes: &[u8]) -> bool {
    let mut items = batch.changes.iter().flat_map(|change| &change.items);
    let rest = items.try_fold(&bytes[batch.data..], |data, item| {
        item.is_intact_in(data).then(|| &data[item.bytes() as usize..])
    });
    rest.is_some()
}
