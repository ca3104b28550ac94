//! How a keeper gives its program the inputs that are in the [cache](crate::cache).
//!
//! A keeper that has namespaces mounts an [overlay](super::overlay), which copies nothing. Any other makes a copy, and
//! passes that on to its next program if this one has left it untouched.

use super::cannot;
use super::folder::Folders;
use crate::cache::Cached;
use crate::files::{self, Fingerprint};
use crate::litter::remove_folder;
use nix::sys::statfs::{self, statfs};
use nix::time::ClockId;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};
use tablestack_worker::sandbox::SandboxError;

pub struct Inputs {
    cache: PathBuf,
    can_mount: bool,
    /// The inputs that the program reads from the cache itself.
    layers: Vec<Cached>,
    given: Vec<Copy>,
    /// The copies that the last program left untouched.
    spares: Vec<Copy>,
}

struct Copy {
    entry: String,
    path: PathBuf,
    fingerprint: Fingerprint,
}

impl Copy {
    fn at(path: PathBuf, entry: String) -> io::Result<Copy> {
        Ok(Copy { entry, fingerprint: Fingerprint::of(&path)?, path })
    }

    fn move_if_untouched(self, to: &Path) -> Option<Copy> {
        self.fingerprint.fits(&self.path).then(|| fs::rename(&self.path, to))?.ok()?;
        Copy::at(to.into(), self.entry).ok()
    }
}

impl Inputs {
    pub fn new(cache: PathBuf, can_mount: bool) -> Inputs {
        Inputs { cache, can_mount, layers: Vec::new(), given: Vec::new(), spares: Vec::new() }
    }

    pub fn give(&mut self, mut inputs: Vec<Cached>, folders: &mut Folders) -> Result<(), SandboxError> {
        let layers = Vec::from_iter(inputs.iter().filter(|it| it.is_layer()).cloned());
        if self.can_mount && folders.lay_over(&self.cache, &layers).is_ok() {
            inputs.retain(|input| !input.is_layer());
            self.layers = layers;
        }
        self.discard_spares(&inputs);
        for input in inputs {
            let what = format!("write the input {:?} in {}", input.name, folders.home.path.display());
            self.give_copy(&input, &folders.working()).map_err(cannot(what))?;
            self.require_intact(&input)?;
        }
        if !self.given.is_empty() {
            await_next_tick();
        }
        Ok(())
    }

    fn give_copy(&mut self, input: &Cached, folder: &Path) -> io::Result<()> {
        files::make_parents(folder, &input.name)?;
        let path = folder.join(&input.name);
        let spare = self.spares.extract_if(.., |spare| spare.entry == input.entry).next();
        self.given.push(match spare.and_then(|spare| spare.move_if_untouched(&path)) {
            Some(copy) => copy,
            None => files::copy(&input.path(&self.cache), &path)
                .and_then(|()| Copy::at(path, input.entry.clone()))?,
        });
        Ok(())
    }

    pub fn discard_spares(&mut self, wanted: &[Cached]) {
        for spare in self.spares.extract_if(.., |spare| wanted.iter().all(|it| it.entry != spare.entry)) {
            remove_folder(&spare.path);
        }
    }

    /// Comes before any program, whether or not it has inputs.
    pub fn before_program(&mut self) {
        self.discard_spares(&[]);
        if self.can_mount {
            // There may be no cache.
            let _ = super::overlay::protect(&self.cache);
        }
    }

    /// Fails if the program may have read something else than its inputs.
    pub fn after_program(&self) -> Result<(), SandboxError> {
        self.layers.iter().try_for_each(|input| self.require_intact(input))
    }

    fn require_intact(&self, input: &Cached) -> Result<(), SandboxError> {
        if input.is_intact(&self.cache) { Ok(()) } else { Err(SandboxError::Interrupted) }
    }

    /// Comes before the program's folder is emptied.
    pub fn take_back(&mut self, folders: &Folders) {
        self.layers.clear();
        self.discard_spares(&[]);
        let home = &folders.home.path;
        for (number, copy) in self.given.drain(..).enumerate() {
            if folders.is_usable() && dates_every_write(home) {
                self.spares.extend(copy.move_if_untouched(&home.join(format!("spare{number}"))));
            }
        }
    }
}

/// On other file systems, such as tmpfs or an overlay on it, a write through a memory map may leave a file's times as they were.
fn dates_every_write(folder: &Path) -> bool {
    use statfs::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC};
    let known = [EXT4_SUPER_MAGIC, BTRFS_SUPER_MAGIC];
    // An ext4 with small inodes has times of whole seconds.
    statfs(folder).is_ok_and(|disk| known.contains(&disk.filesystem_type()))
        && folder.metadata().is_ok_and(|found| found.ctime_nsec() != 0)
}

/// Files get their times from a coarse clock. A change in the tick in which a fingerprint was taken might not show.
fn await_next_tick() {
    let tick = || ClockId::CLOCK_REALTIME_COARSE.now().ok();
    let first = tick();
    while first.is_some() && tick() == first {
        thread::sleep(Duration::from_micros(250));
    }
}
