//! A busy log writes over its old files, and an idle one deletes them.
//!
//! Writing over needs no new blocks, so a sync has no metadata to write, and a virtual disk no new space
//! to find. The engine can do this too, but would keep its spare files for ever.
//!
//! A record's checksum covers the number of its file, so what is left in a spare is never taken for a
//! record. That holds only within one log, so no spare outlives a restart.

use parking_lot::Mutex;
use raft_engine::env::{DefaultFileSystem as Plain, FileSystem, Permission};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

const MAX_SPARES: usize = 16;
const EXTENSION: &str = "spare";

#[derive(Default)]
pub struct Spares(Mutex<Vec<PathBuf>>);

impl Spares {
    /// Deletes them, and any that an earlier life has left.
    pub fn clear(&self, folder: &Path) -> io::Result<()> {
        let mut spares = self.0.lock();
        spares.clear();
        for file in fs::read_dir(folder)? {
            let path = file?.path();
            if path.extension().is_some_and(|extension| extension == EXTENSION) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

/// The engine's other files have numbers of their own.
fn is_appended_to(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "raftlog")
}

impl FileSystem for Spares {
    type Handle = <Plain as FileSystem>::Handle;
    type Reader = <Plain as FileSystem>::Reader;
    type Writer = <Plain as FileSystem>::Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<Self::Handle> {
        // A write does not wait while spares are being deleted. Nor may one be deleted on its way here.
        let mut spares = self.0.try_lock().filter(|_| is_appended_to(path.as_ref()));
        match spares.as_mut().and_then(|spares| spares.pop()) {
            Some(spare) => Plain.reuse_and_open(spare.as_path(), path.as_ref()),
            None => Plain.create(path),
        }
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        let (path, mut spares) = (path.as_ref(), self.0.lock());
        if !is_appended_to(path) || spares.len() >= MAX_SPARES {
            return Plain.delete(path);
        }
        let spare = path.with_extension(EXTENSION);
        fs::rename(path, &spare).map(|()| spares.push(spare))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<Self::Handle> {
        Plain.open(path, permission)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        Plain.rename(from, to)
    }

    fn new_reader(&self, handle: Arc<Self::Handle>) -> io::Result<Self::Reader> {
        Plain.new_reader(handle)
    }

    fn new_writer(&self, handle: Arc<Self::Handle>) -> io::Result<Self::Writer> {
        Plain.new_writer(handle)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use raft_engine::{Config, Engine, LogBatch, ReadableSize};

    fn open(folder: &Path) -> Engine<Spares> {
        let size = ReadableSize::kb(32);
        let dir = folder.to_string_lossy().into();
        let config = Config { dir, target_file_size: size, purge_threshold: size, ..Config::default() };
        Engine::open_with_file_system(config, Arc::default()).unwrap()
    }

    fn count_spares(folder: &Path) -> usize {
        super::super::list(folder, |name| name.ends_with(EXTENSION).then_some(())).unwrap().len()
    }

    /// Records are of one size, so old ones lie exactly where a new one would follow.
    #[test]
    fn what_is_left_in_a_spare_is_not_recovered_after_a_crash() {
        let folder = tempfile::tempdir().unwrap();
        let (engine, mut reused) = (open(folder.path()), 0);
        for round in 0..=255 {
            let (mut batch, before) = (LogBatch::default(), count_spares(folder.path()));
            batch.put(1, b"round".to_vec(), vec![round; 3000]).unwrap();
            engine.write(&mut batch, true).unwrap();
            if count_spares(folder.path()) < before {
                reused += 1;
                let crashed = tempfile::tempdir().unwrap();
                for file in fs::read_dir(folder.path()).unwrap().map(Result::unwrap) {
                    fs::copy(file.path(), crashed.path().join(file.file_name())).unwrap();
                }
                assert_eq!(open(crashed.path()).get(1, b"round"), Some(vec![round; 3000]));
            }
            if round % 64 == 63 {
                engine.purge_expired_files().unwrap();
            }
        }
        assert!(reused > 3);
        Spares::default().clear(folder.path()).unwrap();
        assert_eq!(count_spares(folder.path()), 0);
    }
}
