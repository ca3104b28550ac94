//! Direct I/O: writes that go around the page cache.
//!
//! Finding, clearing and later dropping a page of the cache costs more than writing it. That is wasted
//! on bytes that nobody reads soon, which is most of a follower's. And a sync would hand the disk all of
//! them at once, where these writes [take turns](super::throttle).

use super::bad_pages::write_over;
use super::throttle::IoThrottle;
use rustix::fs::{Mode, OFlags};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Such a write must begin and end on a multiple of this, in the file and in memory.
const ALIGNMENT: usize = 4 << 10;

/// Keeps its buffer between writes, since a new one would cost as much as the cache's pages.
#[derive(Default)]
pub struct DirectWriter(Vec<u8>);

impl DirectWriter {
    /// `cached` is the file at `path`. It takes the unaligned ends, and everything if the file system cannot write
    /// directly. It must be synced as after any write.
    pub fn write(
        &mut self,
        path: &Path,
        cached: &File,
        offset: u64,
        bytes: &[u8],
        throttle: &IoThrottle,
    ) -> io::Result<()> {
        let Ok(direct) =
            rustix::fs::open(path, OFlags::WRONLY | OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty())
        else {
            return write_over(cached, offset, bytes);
        };
        let (head, rest) = bytes.split_at(bytes.len().min(offset.wrapping_neg() as usize % ALIGNMENT));
        let (middle, tail) = rest.split_at(rest.len() / ALIGNMENT * ALIGNMENT);
        let piece_bytes = throttle.piece_bytes() / ALIGNMENT * ALIGNMENT;
        self.0.resize(self.0.len().max(piece_bytes + ALIGNMENT), 0);
        let (direct, start) = (File::from(direct), self.0.as_ptr().align_offset(ALIGNMENT));
        let mut at = offset + head.len() as u64;
        for piece in middle.chunks(piece_bytes) {
            let aligned = &mut self.0[start..][..piece.len()];
            aligned.copy_from_slice(piece);
            let _turn = throttle.turn_to_write();
            match direct.write_all_at(aligned, at) {
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                    cached.write_all_at(piece, at)?
                }
                written => written?,
            }
            at += piece.len() as u64;
        }
        write_over(cached, offset, head)?;
        write_over(cached, at, tail)
    }
}
