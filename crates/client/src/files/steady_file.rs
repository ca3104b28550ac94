//! Reading a local file that must not change meanwhile. What was read might be cut short, or a mixture.
//!
//! Most changes show in the file's size or time. A write through a shared map need not move either, and a writer can
//! set the time back. So the file is also read a second time, and both readings must have the same digest.

use bytes::{Bytes, BytesMut};
use futures::stream;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::time::SystemTime;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio_util::io::StreamReader;
use xxhash_rust::xxh3::Xxh3Default;

/// How much is read at a time.
const PIECE: usize = 1 << 20;

pub struct SteadyFile {
    file: File,
    /// The size and time that the file had at first, unless it is a pipe or a device.
    before: Option<(u64, SystemTime)>,
    /// Where the reading began. A program that shares standard input may have read a part already.
    start: u64,
    /// The length and the digest of what has been read.
    length: u64,
    digest: Box<Xxh3Default>,
}

fn look_at(file: &File) -> io::Result<Option<(u64, SystemTime)>> {
    let found = file.metadata()?;
    Ok(found.is_file().then_some((found.len(), found.modified()?)))
}

impl SteadyFile {
    pub fn new(mut file: File) -> io::Result<SteadyFile> {
        let before = look_at(&file)?;
        // Some files of the kernel's pass for regular ones, and cannot seek.
        let start = file.stream_position().unwrap_or(0);
        Ok(SteadyFile { file, before, start, length: 0, digest: Box::default() })
    }

    pub fn size(&self) -> Option<u64> {
        self.before.map(|(size, _)| size)
    }

    pub fn modified(&self) -> Option<SystemTime> {
        self.before.map(|(_, time)| time)
    }

    /// The next piece, which is empty at the end. If the file has changed, an error takes the place of that.
    pub fn read_piece(&mut self) -> io::Result<Vec<u8>> {
        let mut piece = Vec::new();
        (&self.file).take(PIECE as u64).read_to_end(&mut piece)?;
        self.note(&piece);
        if piece.is_empty() {
            self.require_unchanged()?;
        }
        Ok(piece)
    }

    pub fn read_all(mut self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.file.read_to_end(&mut bytes)?;
        self.note(&bytes);
        self.require_unchanged().map(|()| bytes)
    }

    /// If the file has changed, an error takes the place of its end.
    pub fn into_async(self) -> io::Result<impl AsyncRead + Unpin> {
        let reader = tokio::fs::File::from_std(self.file.try_clone()?);
        let pieces =
            stream::try_unfold((self, reader, BytesMut::new()), |(mut this, mut reader, mut room)| async {
                room.reserve(PIECE);
                if reader.read_buf(&mut room).await? == 0 {
                    tokio::task::spawn_blocking(move || this.require_unchanged()).await??;
                    return io::Result::Ok(None);
                }
                let piece: Bytes = room.split().freeze();
                this.note(&piece);
                Ok(Some((piece, (this, reader, room))))
            });
        Ok(StreamReader::new(Box::pin(futures::StreamExt::fuse(pieces))))
    }

    fn note(&mut self, piece: &[u8]) {
        self.length += piece.len() as u64;
        self.digest.update(piece);
    }

    fn require_unchanged(&self) -> io::Result<()> {
        // A file that holds more or less than its size says is made up as it is read, like those in `/proc`.
        // Nobody writes to such a file, and its second reading may well differ.
        let is_stored = self.size() == Some(self.start + self.length);
        match look_at(&self.file)? == self.before && (!is_stored || self.reads_the_same()?) {
            true => Ok(()),
            false => Err(io::Error::other("it changed while it was being read")),
        }
    }

    fn reads_the_same(&self) -> io::Result<bool> {
        let (mut again, end) = (Xxh3Default::new(), self.start + self.length);
        let mut room = vec![0; self.length.min(PIECE as u64) as usize];
        for at in (self.start..end).step_by(PIECE) {
            let piece = &mut room[..(end - at).min(PIECE as u64) as usize];
            match self.file.read_exact_at(piece, at) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(false),
                read => read?,
            }
            again.update(piece);
        }
        Ok(again.digest128() == self.digest.digest128())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::SeekFrom;

    async fn read(file: File) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        SteadyFile::new(file)?.into_async()?.read_to_end(&mut bytes).await.map(|_| bytes)
    }

    #[tokio::test]
    async fn a_write_that_leaves_size_and_time_alone_is_noticed() {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&vec![1; 8 * PIECE], 0).unwrap();
        let time = file.metadata().unwrap().modified().unwrap();
        let mut reader = SteadyFile::new(file.try_clone().unwrap()).unwrap().into_async().unwrap();
        assert_eq!(reader.read_u8().await.unwrap(), 1);
        file.write_all_at(&vec![2; 8 * PIECE], 0).unwrap();
        file.set_modified(time).unwrap();
        let error = reader.read_to_end(&mut Vec::new()).await.map(drop).unwrap_err();
        assert_eq!(error.to_string(), "it changed while it was being read");
    }

    #[tokio::test]
    async fn a_second_reading_accuses_no_calm_or_made_up_file() {
        let (mut file, bytes) =
            (tempfile::tempfile().unwrap(), Vec::from_iter((0..3 * PIECE).map(|it| it as u8)));
        file.write_all_at(&bytes, 0).unwrap();
        for start in [0, 7, bytes.len()] {
            file.seek(SeekFrom::Start(start as u64)).unwrap();
            assert!(read(file.try_clone().unwrap()).await.unwrap() == bytes[start..]);
        }
        assert_eq!(read(File::open("/proc/sys/kernel/random/uuid").unwrap()).await.unwrap().len(), 37);
    }
}
