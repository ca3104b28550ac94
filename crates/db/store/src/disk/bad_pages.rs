//! Bad sectors: a page of a file that gives an I/O error when it is read, until the whole of it is written over.

use crate::error::is_unreadable;
use parking_lot::Mutex;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{fs, io};
use tablestack_net::private;

/// A page is written over only once, or a second writer could wipe what the first has put there since.
static WIPING: Mutex<()> = Mutex::new(());

fn page_bytes() -> u64 {
    rustix::param::page_size() as u64
}

/// Tells a bad sector from a disk that is away, which gives the same error. A read that fails is repeated once the disk has
/// taken a write beside the file. The outer error says that it has not, and so says nothing of the file.
pub fn insist<T>(path: &Path, mut read: impl FnMut() -> io::Result<T>) -> io::Result<io::Result<T>> {
    match read() {
        Err(error) if is_unreadable(&error) => probe(path).map(|()| read()),
        read => Ok(read),
    }
}

fn probe(beside: &Path) -> io::Result<()> {
    static PROBING: Mutex<()> = Mutex::new(());
    let (_probing, path) = (PROBING.lock(), beside.with_file_name(".probe"));
    match private::write(&path, b"probe").and_then(|()| fs::remove_file(&path)) {
        // The file system has had to answer for this.
        Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
        probed => probed,
    }
}

/// Reads page by page. Those that cannot be read, or lie beyond the end, give zeros. Returns where the last bad page ends,
/// or 0.
pub fn read_around(file: &impl FileExt, mut offset: u64, mut bytes: &mut [u8]) -> io::Result<u64> {
    bytes.fill(0);
    let mut bad_below = 0;
    while !bytes.is_empty() {
        let (piece, rest) =
            bytes.split_at_mut(bytes.len().min((page_bytes() - offset % page_bytes()) as usize));
        match file.read_exact_at(piece, offset) {
            Err(error) if is_unreadable(&error) => {
                piece.fill(0);
                bad_below = offset + piece.len() as u64;
            }
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
            read => read?,
        }
        (offset, bytes) = (offset + piece.len() as u64, rest);
    }
    Ok(bad_below)
}

/// Mends bytes that may begin or end within a bad page. The system would have to read the rest of that, so it is filled
/// with zeros first, if it [stays](insist) unreadable. Whatever else was on it fails its checksum, as it did before.
pub fn write_over(file: &impl FileExt, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
    match file.write_all_at(bytes, offset) {
        Err(error) if is_unreadable(&error) => {}
        written => return written,
    }
    let (_wiping, zeros) = (WIPING.lock(), vec![0; page_bytes() as usize]);
    // There may be no bad page, if another writer has just been here.
    for page in (offset - offset % page_bytes()..offset + bytes.len() as u64).step_by(zeros.len()) {
        if insist(path, || file.read_at(&mut [0], page))?.is_err_and(|it| is_unreadable(&it)) {
            file.write_all_at(&zeros, page)?;
        }
    }
    file.write_all_at(bytes, offset)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::{Cell, RefCell};

    /// Three pages of ones, of which the second is bad.
    struct Worn {
        bytes: RefCell<Vec<u8>>,
        is_bad: Cell<bool>,
        /// Another writer mends the page just after it has given an error.
        has_rival: bool,
    }

    impl Worn {
        fn check(&self, offset: u64, len: usize) -> io::Result<()> {
            let touches = offset < 2 * page_bytes() && offset + len as u64 > page_bytes();
            if touches && self.is_bad.get() {
                self.is_bad.set(!self.has_rival);
                return Err(rustix::io::Errno::IO.into());
            }
            Ok(())
        }
    }

    impl FileExt for Worn {
        fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<usize> {
            self.check(offset, into.len())?;
            io::Read::read(&mut &self.bytes.borrow()[offset as usize..], into)
        }

        fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
            if offset <= page_bytes() && offset + bytes.len() as u64 >= 2 * page_bytes() {
                self.is_bad.set(false);
            }
            self.check(offset, bytes.len())?;
            io::Write::write(&mut &mut self.bytes.borrow_mut()[offset as usize..], bytes)
        }
    }

    #[test]
    fn a_bad_page_reads_as_zeros_and_a_part_of_it_can_be_written() {
        let page = page_bytes() as usize;
        let file = Worn { bytes: vec![1; 3 * page].into(), is_bad: true.into(), has_rival: false };
        let mut read = vec![9; 3 * page];
        read_around(&file, 10, &mut read).unwrap();
        assert!(read == [vec![1; page - 10], vec![0; page], vec![1; page], vec![0; 10]].concat());

        write_over(&file, &tempfile::tempdir().unwrap().path().join("file"), page as u64 - 5, &[2; 10])
            .unwrap();
        file.read_exact_at(&mut read, 0).unwrap();
        assert!(read == [vec![1; page - 5], vec![2; 10], vec![0; page - 5], vec![1; page]].concat());
    }

    #[test]
    fn no_page_is_wiped_while_the_disk_takes_no_write() {
        let (page, folder) = (page_bytes() as usize, tempfile::tempdir().unwrap());
        let file = Worn { bytes: vec![1; 3 * page].into(), is_bad: true.into(), has_rival: false };
        write_over(&file, &folder.path().join("away/file"), page as u64 + 5, &[2]).unwrap_err();
        assert!(*file.bytes.borrow() == vec![1; 3 * page]);
    }

    #[test]
    fn a_write_succeeds_though_another_has_mended_its_bad_page_meanwhile() {
        let page = page_bytes() as usize;
        let file = Worn { bytes: vec![1; 3 * page].into(), is_bad: true.into(), has_rival: true };
        write_over(&file, Path::new("unused"), page as u64, &[2]).unwrap();
        assert_eq!(file.bytes.borrow()[page..][..2], [2, 1]);
    }
}
