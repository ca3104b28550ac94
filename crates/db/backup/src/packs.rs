//! Packs: the files that hold one partition's pages, blobs and blocks, end to end. A pack is never changed.

use crate::error::{At, Error, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use tablestack_wire::content::{Extent, has_checksum};

/// A pack takes nothing more once it is this large.
const PACK_BYTES: u32 = 256 << 20;
const BUFFER_BYTES: usize = 256 << 10;
pub const PACK: &str = "pack";

pub type Hash = [u8; 32];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Location {
    pub pack: u32,
    pub offset: u32,
}

/// A page of a snapshot. Pages have no lasting names, so a later backup knows one by its hash.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Page {
    pub hash: Hash,
    pub len: u32,
    pub location: Location,
}

/// A blob or a block. Its extent has the checksum that its writer gave it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Value {
    pub extent: Extent,
    pub location: Location,
}

pub fn file(folder: &Path, number: u32, kind: &str) -> PathBuf {
    folder.join(format!("{number}.{kind}"))
}

/// The files in a partition's folder, by number. Packs and indexes share one sequence.
pub fn numbered(folder: &Path) -> Result<Vec<(u32, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).at(folder)? {
        let path = entry.at(folder)?.path();
        let number = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
        files.extend(number.map(|number| (number, path)));
    }
    files.sort();
    Ok(files)
}

pub struct PackWriter {
    folder: PathBuf,
    /// The number of the pack that is open, or else of the next file.
    number: u32,
    file: Option<BufWriter<File>>,
    offset: u32,
    pub written_bytes: u64,
}

impl PackWriter {
    /// Its packs have numbers above `after`, and above those of all files in the folder.
    pub fn new(folder: &Path, after: u32) -> Result<PackWriter> {
        let number = numbered(folder)?.last().map_or(0, |(last, _)| *last).max(after) + 1;
        Ok(PackWriter { folder: folder.into(), number, file: None, offset: 0, written_bytes: 0 })
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<Location> {
        if self.offset >= PACK_BYTES {
            self.close()?;
        }
        let open = match &mut self.file {
            Some(open) => open,
            none => {
                let path = file(&self.folder, self.number, PACK);
                let new = File::options().write(true).create_new(true).mode(0o600).open(&path).at(&path)?;
                none.insert(BufWriter::with_capacity(BUFFER_BYTES, new))
            }
        };
        open.write_all(bytes).at(&self.folder)?;
        let location = Location { pack: self.number, offset: self.offset };
        self.offset += bytes.len() as u32;
        self.written_bytes += bytes.len() as u64;
        Ok(location)
    }

    /// Syncs and ends the open pack. Returns the next unused number.
    pub fn close(&mut self) -> Result<u32> {
        if let Some(mut open) = self.file.take() {
            open.flush().and_then(|()| open.get_ref().sync_data()).at(&self.folder)?;
            (self.number, self.offset) = (self.number + 1, 0);
        }
        Ok(self.number)
    }
}

/// It checks all that it reads.
pub struct PackReader {
    folder: PathBuf,
    open: Option<(u32, File)>,
}

impl PackReader {
    pub fn new(folder: &Path) -> PackReader {
        PackReader { folder: folder.into(), open: None }
    }

    pub fn page(&mut self, page: &Page) -> Result<Bytes> {
        self.read(page.location, page.len, |bytes| blake3::hash(bytes) == page.hash)
    }

    pub fn value(&mut self, value: &Value) -> Result<Bytes> {
        self.read(value.location, value.extent.len, |bytes| has_checksum(bytes, value.extent.checksum))
    }

    fn read(&mut self, at: Location, len: u32, is_intact: impl Fn(&[u8]) -> bool) -> Result<Bytes> {
        let path = || file(&self.folder, at.pack, PACK);
        let unreadable = |cause| Error::unreadable(&path(), cause);
        let open = match &mut self.open {
            Some((pack, open)) if *pack == at.pack => open,
            other => &mut other.insert((at.pack, File::open(path()).map_err(unreadable)?)).1,
        };
        let mut bytes = vec![0; len as usize];
        open.read_exact_at(&mut bytes, at.offset.into()).map_err(unreadable)?;
        if is_intact(&bytes) {
            Ok(bytes.into())
        } else {
            Err(Error::damaged(&path(), "does not match its checksums"))
        }
    }
}
