//! Spare files: a busy log writes over its old files, and an idle one deletes them.
//!
//! Writing over needs no new blocks, so a sync has no metadata to write, and a virtual disk no new space to find.
//!
//! What is left in a spare has lower serial numbers than any new batch. A log that has lost its end uses numbers again,
//! so no spare outlives a restart.

use crate::disk::listing::list;
use crate::error::{At, Result};
use parking_lot::Mutex;
use std::path::{Path, PathBuf};
use std::{fs, io, mem};

const MAX_SPARES: usize = 64;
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
        let spares = mem::take(&mut *self.0.lock());
        spares.into_iter().try_for_each(fs::remove_file)
    }

    /// Gives a spare the name of a new file, and returns whether that has worked.
    pub fn reuse_as(&self, path: &Path) -> bool {
        let spare = self.0.lock().pop();
        spare.is_some_and(|spare| fs::rename(spare, path).is_ok())
    }

    pub fn keep_or_delete(&self, path: &Path) -> io::Result<()> {
        if self.0.lock().len() >= MAX_SPARES {
            return fs::remove_file(path);
        }
        let spare = path.with_extension(EXTENSION);
        fs::rename(path, &spare).map(|()| self.0.lock().push(spare))
    }
}
