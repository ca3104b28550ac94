//! The end of the log, where batches are written.
//!
//! Hardly any entry is ever read back, so the writes go around the system's cache. They must then cover whole blocks,
//! and each writes the last, partial block of the one before again, as the cache would.

use super::batch::{HEADER_BYTES, Header};
use super::files;
use super::spares::Spares;
use crate::disk::segments::DISK_BLOCK_BYTES;
use crate::disk::serial::Salt;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::Errno;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use tablestack_net::private;
use tablestack_wire::codec;

/// A file takes no more batches once it is this large.
pub const FILE_BYTES: u64 = 16 << 20;
const BLOCK: usize = DISK_BLOCK_BYTES as usize;
/// A write that makes its file longer costs its sync the file system's records too, which is most of a small sync's cost.
/// So a small batch that does this brings zeros for the next ones to replace, though no more than the file has.
const SMALL_BATCH_BYTES: usize = 16 << 10;
const ZEROS_BYTES: usize = 256 << 10;
const KEPT_BUFFER_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Tail {
    /// The number of the next batch.
    pub serial: u64,
    open: Option<OpenFile>,
    buffer: Vec<u8>,
    /// The system reports a lost write only once, so a later sync would seem to succeed.
    failure: Option<Errno>,
}

struct OpenFile {
    file: File,
    number: u64,
    end: u64,
    /// The file's length.
    len: u64,
    /// What the last block holds so far.
    partial: Vec<u8>,
}

impl Tail {
    pub fn at(serial: u64) -> Tail {
        Tail { serial, ..Tail::default() }
    }

    /// Whether the next batch will be the first of a file.
    pub fn is_closed(&self) -> bool {
        self.open.is_none()
    }

    pub fn close(&mut self) {
        self.open = None;
    }

    /// Makes a batch durable. Returns its file, and where in that its data begins.
    pub fn write(
        &mut self,
        log: (&Path, Salt, &Spares),
        directory: &[u8],
        data: &[&[u8]],
    ) -> io::Result<(u64, u64)> {
        let written = match self.failure {
            Some(errno) => Err(errno.into()),
            None => self.write_once(log, directory, data),
        };
        written.inspect_err(|error| self.failure = Errno::from_io_error(error).or(Some(Errno::IO)))
    }

    fn write_once(
        &mut self,
        (folder, salt, spares): (&Path, Salt, &Spares),
        directory: &[u8],
        data: &[&[u8]],
    ) -> io::Result<(u64, u64)> {
        let mut open = self.open.take().map_or_else(|| OpenFile::begin(folder, self.serial, spares), Ok)?;
        let data_len: usize = data.iter().map(|piece| piece.len()).sum();
        let head_len = HEADER_BYTES + directory.len();
        let (buffer, len) = (&mut self.buffer, 2 * head_len + data_len);
        buffer.clear();
        // With this much room the buffer does not move, and so stays aligned.
        buffer.reserve(len + ZEROS_BYTES + 3 * BLOCK);
        let start = buffer.as_ptr().align_offset(BLOCK);
        buffer.resize(start, 0);
        buffer.extend_from_slice(&open.partial);
        let header = Header {
            serial: self.serial,
            directory_len: directory.len() as u32,
            directory_checksum: codec::checksum(directory),
            data_len: data_len as u64,
        };
        let head = buffer.len();
        header.encode_into(salt, buffer);
        buffer.extend_from_slice(directory);
        data.iter().for_each(|piece| buffer.extend_from_slice(piece));
        buffer.extend_from_within(head..head + head_len);

        let (used, offset) = (buffer.len() - start, open.end - open.partial.len() as u64);
        buffer[start + used - used % BLOCK..].clone_into(&mut open.partial);
        let has_zeros = len <= SMALL_BATCH_BYTES && offset + used as u64 > open.len;
        let zeros = if has_zeros { ZEROS_BYTES.min(offset as usize) } else { 0 };
        buffer.resize(start + used.next_multiple_of(BLOCK) + zeros, 0);
        open.write(&buffer[start..], offset)?;
        open.len = open.len.max(offset + (buffer.len() - start) as u64);
        open.file.sync_data()?;
        if open.end == 0 {
            private::sync_folder(folder)?;
        }
        if buffer.capacity() > KEPT_BUFFER_BYTES.max(4 * len) {
            *buffer = Vec::new();
        }
        let place = (open.number, open.end + head_len as u64);
        open.end += len as u64;
        self.open = Some(open).filter(|open| open.end < FILE_BYTES);
        self.serial += 1;
        Ok(place)
    }
}

impl OpenFile {
    /// A file of that name can only hold a torn batch.
    fn begin(folder: &Path, number: u64, spares: &Spares) -> io::Result<OpenFile> {
        let path = files::path(folder, number);
        let is_new = !spares.reuse_as(&path);
        let file = File::options().write(true).create(true).truncate(is_new).mode(0o600).open(path)?;
        // Some file systems have no way around the cache.
        let _ = fcntl_setfl(&file, OFlags::DIRECT);
        Ok(OpenFile { len: file.metadata()?.len(), file, number, end: 0, partial: Vec::new() })
    }

    fn write(&self, blocks: &[u8], offset: u64) -> io::Result<()> {
        match self.file.write_all_at(blocks, offset) {
            // The disk has larger blocks.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                fcntl_setfl(&self.file, OFlags::empty())?;
                self.file.write_all_at(blocks, offset)
            }
            written => written,
        }
    }
}
