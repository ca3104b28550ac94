//! Reading a local file that must not change meanwhile. What was read might be cut short, or a mixture.

use bytes::Bytes;
use futures::{future, stream};
use std::fs::File;
use std::io::{self, Read};
use std::time::SystemTime;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio_util::io::StreamReader;

pub struct SteadyFile {
    file: File,
    /// The size and time that it had at first, unless it is a pipe or a device.
    before: Option<(u64, SystemTime)>,
}

fn look_at(file: &File) -> io::Result<Option<(u64, SystemTime)>> {
    let found = file.metadata()?;
    Ok(found.is_file().then_some((found.len(), found.modified()?)))
}

impl SteadyFile {
    pub fn new(file: File) -> io::Result<SteadyFile> {
        Ok(SteadyFile { before: look_at(&file)?, file })
    }

    pub fn size(&self) -> Option<u64> {
        self.before.map(|(size, _)| size)
    }

    pub fn read_all(mut self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.file.read_to_end(&mut bytes)?;
        self.require_unchanged().map(|()| bytes)
    }

    /// If the file has changed, an error takes the place of its end.
    pub fn into_async(self) -> io::Result<impl AsyncRead + Unpin> {
        let bytes = tokio::fs::File::from_std(self.file.try_clone()?);
        let end = future::lazy(move |_| self.require_unchanged().map(|()| Bytes::new()));
        Ok(bytes.chain(StreamReader::new(stream::once(end))))
    }

    fn require_unchanged(&self) -> io::Result<()> {
        match look_at(&self.file)? == self.before {
            true => Ok(()),
            false => Err(io::Error::other("it changed while it was being read")),
        }
    }
}
