//! A file system on which the log's engine opens a log without changing it.
//!
//! The engine has no read-only mode: it cuts off a torn tail and begins new files as it opens. Here reads go to the real
//! files, and every change is dropped.

use raft_engine::env::{DefaultFileSystem as Plain, FileSystem, Handle, Permission, WriteExt};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;

pub struct ReadOnly;

pub struct ReadOnlyFile(Arc<<Plain as FileSystem>::Handle>);

pub struct DroppedWrites;

impl FileSystem for ReadOnly {
    type Handle = ReadOnlyFile;
    type Reader = <Plain as FileSystem>::Reader;
    type Writer = DroppedWrites;

    fn create<P: AsRef<Path>>(&self, _: P) -> io::Result<ReadOnlyFile> {
        self.open("/dev/null", Permission::ReadOnly)
    }

    fn open<P: AsRef<Path>>(&self, path: P, _: Permission) -> io::Result<ReadOnlyFile> {
        Ok(ReadOnlyFile(Plain.open(path, Permission::ReadOnly)?.into()))
    }

    fn delete<P: AsRef<Path>>(&self, _: P) -> io::Result<()> {
        Ok(())
    }

    fn rename<P: AsRef<Path>>(&self, _: P, _: P) -> io::Result<()> {
        Ok(())
    }

    fn new_reader(&self, file: Arc<ReadOnlyFile>) -> io::Result<Self::Reader> {
        Plain.new_reader(file.0.clone())
    }

    fn new_writer(&self, _: Arc<ReadOnlyFile>) -> io::Result<DroppedWrites> {
        Ok(DroppedWrites)
    }
}

impl Handle for ReadOnlyFile {
    fn truncate(&self, _: usize) -> io::Result<()> {
        Ok(())
    }

    fn file_size(&self) -> io::Result<usize> {
        self.0.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Write for DroppedWrites {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for DroppedWrites {
    fn seek(&mut self, _: SeekFrom) -> io::Result<u64> {
        Ok(0)
    }
}

impl WriteExt for DroppedWrites {
    fn truncate(&mut self, _: usize) -> io::Result<()> {
        Ok(())
    }

    fn allocate(&mut self, _: usize, _: usize) -> io::Result<()> {
        Ok(())
    }
}
