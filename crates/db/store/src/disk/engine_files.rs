//! The file system that the log engine uses. It differs from the engine's default in two things:
//! a bad sector is reported as damage, and nothing but a [torn tail](super::serial) is ever cut off.
//!
//! A refused cut leaves the file as it was found. So every later start finds the same damage, whenever
//! this one ends, and the rest of the file, which may be the only copy, is still there.

use super::copied::Copied;
use super::engine_flaws::{self, DAMAGE};
use super::serial::Salt;
use raft_engine::env::{DefaultFileSystem as Plain, FileSystem, Handle, Permission};
use rustix::io::Errno;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

pub struct EngineFiles {
    pub salt: Salt,
    /// As it was when the log was opened.
    pub copied: Copied,
}

pub struct EngineFile {
    plain: Arc<<Plain as FileSystem>::Handle>,
    path: PathBuf,
    permission: Permission,
    salt: Salt,
    copied: Copied,
}

impl EngineFile {
    fn is_torn_at(&self, offset: usize) -> io::Result<bool> {
        // Only the newest file of each kind is opened for writing. The others were closed whole.
        if self.permission == Permission::ReadOnly || self.copied.goes_beyond(&self.path, offset) {
            return Ok(false);
        }
        let bytes = fs::read(&self.path)?;
        let (kept, tail) = bytes.split_at(offset.min(bytes.len()));
        let saved = self.salt.saved_before(tail);
        if self.salt.last_in(kept) >= saved {
            return Ok(true);
        }
        let files =
            engine_flaws::files(self.path.parent().unwrap_or(&self.path)).map_err(io::Error::other)?;
        for other in files.iter().rev().filter(|&path| *path != self.path) {
            if self.salt.last_in(&fs::read(other)?) >= saved {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Handle for EngineFile {
    /// The engine calls this only while it opens the log. A writer trims its file by another way.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        if !self.is_torn_at(offset)? {
            let name = self.path.file_name().unwrap_or_default().display();
            let why = format!("what was saved in {name} cannot be read from byte {offset} on");
            return Err(io::Error::new(DAMAGE, why));
        }
        self.plain.truncate(offset)
    }

    fn file_size(&self) -> io::Result<usize> {
        self.plain.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        self.plain.sync()
    }
}

pub struct Reader(<Plain as FileSystem>::Reader);

impl io::Read for Reader {
    /// The engine's reader keeps only the kind of an error. The numbers that mean a bad sector all have one kind.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).map_err(|error| match error.kind() == Errno::IO.kind() {
            true => io::Error::new(DAMAGE, "a sector cannot be read"),
            false => error,
        })
    }
}

impl io::Seek for Reader {
    fn seek(&mut self, to: io::SeekFrom) -> io::Result<u64> {
        self.0.seek(to)
    }
}

impl EngineFiles {
    fn file(&self, plain: <Plain as FileSystem>::Handle, path: &Path, permission: Permission) -> EngineFile {
        EngineFile {
            plain: plain.into(),
            path: path.into(),
            permission,
            salt: self.salt,
            copied: self.copied.clone(),
        }
    }
}

impl FileSystem for EngineFiles {
    type Handle = EngineFile;
    type Reader = Reader;
    type Writer = <Plain as FileSystem>::Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<EngineFile> {
        Ok(self.file(Plain.create(&path)?, path.as_ref(), Permission::ReadWrite))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        Plain.delete(path)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<EngineFile> {
        Ok(self.file(Plain.open(&path, permission)?, path.as_ref(), permission))
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        Plain.rename(from, to)
    }

    fn new_reader(&self, file: Arc<EngineFile>) -> io::Result<Self::Reader> {
        Plain.new_reader(file.plain.clone()).map(Reader)
    }

    fn new_writer(&self, file: Arc<EngineFile>) -> io::Result<Self::Writer> {
        Plain.new_writer(file.plain.clone())
    }
}
