//! Spare files: a busy log writes over its old files, and an idle one deletes them.
//!
//! Writing over needs no new blocks, so a sync has no metadata to write, and a virtual disk no new space
//! to find. The engine can do this too, but would keep its spare files for ever.
//!
//! A record's checksum covers the number of its file, so what is left in a spare is never taken for a
//! record. That holds only within one log, so no spare outlives a restart.

use super::engine_flaws;
use super::listing::list;
use crate::error::{At, Result};
use parking_lot::Mutex;
use std::path::{Path, PathBuf};
use std::{fs, io};

const MAX_SPARES: usize = 16;
const EXTENSION: &str = "spare";

#[derive(Default)]
pub struct Spares(Mutex<Vec<PathBuf>>);

impl Spares {
    /// Deletes the spares that an earlier incarnation has left.
    pub fn without_leftovers(folder: &Path) -> Result<Spares> {
        let leftovers = list(folder, |name| name.ends_with(EXTENSION).then_some(()))?;
        leftovers.iter().try_for_each(|((), path)| fs::remove_file(path).at(path))?;
        Ok(Spares::default())
    }

    pub fn clear(&self) -> io::Result<()> {
        self.0.lock().drain(..).try_for_each(fs::remove_file)
    }

    /// Gives a spare the name of a new file, and returns whether there was one.
    pub fn reuse_as(&self, path: &Path) -> io::Result<bool> {
        // A write does not wait while spares are being deleted.
        let spare = self.0.try_lock().filter(|_| is_appended_to(path)).and_then(|mut spares| spares.pop());
        spare.map_or(Ok(false), |spare| fs::rename(spare, path).map(|()| true))
    }

    pub fn keep_or_delete(&self, path: &Path) -> io::Result<()> {
        let mut spares = self.0.lock();
        if !is_appended_to(path) || spares.len() >= MAX_SPARES || engine_flaws::is_unnumbered(path) {
            return fs::remove_file(path);
        }
        let spare = path.with_extension(EXTENSION);
        fs::rename(path, &spare).map(|()| spares.push(spare))
    }
}

/// Whether this is one of the files that the engine appends to. Its files of copies are numbered separately.
fn is_appended_to(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "raftlog")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::engine_files::EngineFiles;
    use crate::disk::engine_flaws;
    use crate::disk::serial::Salt;
    use raft_engine::{Config, Engine, LogBatch, ReadableSize};
    use std::sync::Arc;
    use tablestack_wire::codec;

    fn open(folder: &Path) -> Engine<EngineFiles> {
        let size = ReadableSize::kb(32);
        let dir = folder.to_string_lossy().into();
        let config = Config { dir, target_file_size: size, purge_threshold: size, ..Config::default() };
        let files = EngineFiles {
            salt: Salt::of_log(folder).unwrap(),
            copied: Default::default(),
            spares: Spares::default(),
        };
        engine_flaws::watch(folder, || Engine::open_with_file_system(config, Arc::new(files))).unwrap()
    }

    fn count_spares(folder: &Path) -> usize {
        list(folder, |name| name.ends_with(EXTENSION).then_some(())).unwrap().len()
    }

    fn write(engine: &Engine<EngineFiles>, round: u8, serial: u64) {
        let (mut batch, salt) = (LogBatch::default(), Salt::of_log(engine.path().as_ref()).unwrap());
        batch.put(1, b"round".to_vec(), vec![round; 3000]).unwrap();
        batch.put(1, b"serial".to_vec(), codec::encode(&salt.serial(serial)).into()).unwrap();
        engine.write(&mut batch, true).unwrap();
    }

    /// With one serial, records are of one size, so old ones lie exactly where a new one would follow.
    #[test]
    fn what_is_left_in_a_spare_is_not_recovered_after_a_crash() {
        crash_after_each_reuse(|_| 1);
    }

    #[test]
    fn older_serials_in_a_spare_are_not_taken_for_saved_batches() {
        crash_after_each_reuse(|round| 1000 + u64::from(round));
    }

    fn crash_after_each_reuse(serial: fn(u8) -> u64) {
        let folder = tempfile::tempdir().unwrap();
        let (engine, mut reused) = (open(folder.path()), 0);
        for round in 0..=255 {
            let before = count_spares(folder.path());
            write(&engine, round, serial(round));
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
        Spares::without_leftovers(folder.path()).unwrap();
        assert_eq!(count_spares(folder.path()), 0);
    }

    #[test]
    fn a_crash_before_a_spare_has_its_new_header_brings_back_no_old_record() {
        let folder = tempfile::tempdir().unwrap();
        let path = |number: u64| folder.path().join(format!("{number:016}.raftlog"));
        drop(open(folder.path()));
        // A power cut has dropped the first file's header.
        fs::write(path(1), []).unwrap();
        let engine = open(folder.path());
        (0..64).for_each(|round| write(&engine, round, 1));
        engine.purge_expired_files().unwrap();
        let (_, newest) = engine.file_span(raft_engine::internals::LogQueue::Append);
        drop(engine);

        let spares = list(folder.path(), |name| name.ends_with(EXTENSION).then_some(()));
        let ((), oldest) = spares.unwrap().into_iter().min().unwrap();
        fs::rename(oldest, path(newest + 1)).unwrap();
        assert!(open(folder.path()).get(1, b"round") == Some(vec![63; 3000]));
    }
}
