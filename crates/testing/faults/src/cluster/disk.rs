//! What can happen to a store's data folder: it is lost, put back as it once was, or damaged.

use std::cell::{Cell, RefCell};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::process::Command;

use super::copies::{ContentFile, PLACES, SHARED};
use super::volume::Volume;

/// What a store says when it gives up a log or a checkpoint, or its whole folder.
const SETTING_ASIDE: [&str; 2] = ["setting it aside", "setting everything aside"];

/// Small files that say how to read the others. They are damaged only when asked for by name, so that they
/// take no share from the logs.
pub const LABELS: [&str; 2] = ["salt", "map"];

pub struct Disk {
    /// Without one, the data is in an ordinary folder.
    pub volume: Option<Volume>,
    data: PathBuf,
    backup: PathBuf,
    backup_is_damaged: Cell<bool>,
    /// When a checkpoint was last damaged under its running store, which only the scrub finds out.
    pub rotted_at: Cell<Option<Instant>>,
    /// What its store prints.
    log: PathBuf,
    /// From which length of that log on the folder was damaged, or whole again.
    states: RefCell<Vec<(u64, bool)>>,
}

impl Disk {
    pub fn new(folder: &Path, store: &str, own_volume: bool) -> Result<Disk> {
        let home = folder.join(store);
        let volume = own_volume.then(|| Volume::create(&home)).transpose()?;
        Ok(Disk {
            volume,
            data: home.join("data"),
            backup: home.with_extension("backup"),
            backup_is_damaged: Cell::new(false),
            rotted_at: Cell::new(None),
            log: home.with_extension("log"),
            states: RefCell::default(),
        })
    }

    /// The lines in which its store set something aside, though nothing had been damaged. Damage may lie
    /// unnoticed, so it excuses the store until the folder is replaced.
    pub fn needless_losses(&self) -> Result<Vec<String>> {
        let (log, mut offset, mut lines) = (fs::read(&self.log)?, 0, Vec::new());
        for line in log.split_inclusive(|&byte| byte == b'\n') {
            let text = String::from_utf8_lossy(line);
            if SETTING_ASIDE.iter().any(|words| text.contains(words)) && !self.was_damaged_at(offset) {
                lines.push(text.trim().into());
            }
            offset += line.len() as u64;
        }
        Ok(lines)
    }

    fn was_damaged_at(&self, offset: u64) -> bool {
        self.states.borrow().iter().rfind(|(from, _)| *from <= offset).is_some_and(|&(_, damaged)| damaged)
    }

    fn set_damaged(&self, damaged: bool) -> Result<()> {
        self.states.borrow_mut().push((self.log.metadata()?.len(), damaged));
        Ok(())
    }

    /// No less than a pass of the scrub has to read.
    pub fn bytes(&self) -> Result<u64> {
        let mut files = Vec::new();
        find_files(&self.data, &mut files)?;
        // Blob logs have holes, and the store deletes files meanwhile.
        Ok(files.iter().filter_map(|path| path.metadata().ok()).map(|it| it.blocks() * 512).sum())
    }

    pub fn wipe(&self) -> Result<()> {
        self.set_damaged(false)?;
        remove(&self.data)
    }

    pub fn has_backup(&self) -> bool {
        self.backup.exists()
    }

    /// The store must be paused or dead, so that the copy is of one moment.
    pub async fn back_up(&self) -> Result<()> {
        self.backup_is_damaged.set(self.was_damaged_at(u64::MAX));
        remove(&self.backup)?;
        copy(&self.data, &self.backup).await
    }

    /// Must be done between `--bootstrap` and the store's first start.
    pub async fn keep_bootstrap(&self) -> Result<()> {
        copy(&self.data, &self.backup.with_extension("bootstrap")).await
    }

    /// Makes the copy from [`keep_bootstrap`](Self::keep_bootstrap) the backup.
    pub async fn back_up_bootstrap(&self) -> Result<()> {
        self.backup_is_damaged.set(false);
        remove(&self.backup)?;
        copy(&self.backup.with_extension("bootstrap"), &self.backup).await
    }

    pub async fn restore(&self) -> Result<()> {
        self.wipe()?;
        self.set_damaged(self.backup_is_damaged.get())?;
        copy(&self.backup, &self.data).await
    }

    /// Changes a few bytes of each of this disk's segments and volumes on the other disks. Returns how many, and how many
    /// of their copies were among the shared blobs. This disk's store must be dead.
    pub fn rot_other_copies(&self, others: [&Disk; 2], random: &mut SmallRng) -> Result<(usize, usize)> {
        let (mut files, mut rotted, mut shared) = (Vec::new(), 0, 0);
        find_files(&self.data.join("blob_logs"), &mut files)?;
        find_files(&self.data.join("volumes"), &mut files)?;
        // The shared blobs are reached through the lists of pieces.
        files.retain(|path| !path.starts_with(self.data.join(SHARED)));
        files.sort();
        others.iter().try_for_each(|other| other.set_damaged(true))?;
        for path in files {
            let is_list = path.extension().is_some_and(|it| it == PLACES);
            let name = path.strip_prefix(&self.data)?;
            let name = if is_list { name.with_extension("segment") } else { name.into() };
            let [good, one, other] =
                [self, others[0], others[1]].map(|disk| ContentFile::of(&disk.data, &name));
            let (good, copies) = (good?, [one?, other?]);
            let ranges =
                if is_list { good.pieces() } else { Vec::from_iter(Some(0..path.metadata()?.len())) };
            for _ in 0..8 {
                let range = ranges.choose(random).context("a list of pieces is empty")?;
                let (offset, mut byte) = (random.random_range(range.clone()), [0]);
                let (file, at) = good.locate(offset);
                // A zero may be in a hole, and then this is no good copy.
                if File::open(file).and_then(|file| file.read_at(&mut byte, at)).is_err() || byte == [0] {
                    continue;
                }
                for (file, at) in copies.iter().map(|copy| copy.locate(offset)) {
                    let Ok(copy) = File::options().write(true).open(&file) else { continue };
                    copy.write_all_at(&[!byte[0]], at)?;
                    shared += usize::from(!file.ends_with(&name));
                }
                rotted += 1;
            }
        }
        Ok((rotted, shared))
    }

    /// Spoils one file whose path has `part` in it, and says how. Without such a file, any will do.
    pub fn damage(&self, part: &str, random: &mut SmallRng) -> Result<String> {
        self.set_damaged(true)?;
        let mut files = Vec::new();
        find_files(&self.data, &mut files)?;
        files.retain(|path| LABELS.iter().all(|&label| label == part || !path.ends_with(label)));
        // What has been set aside is never read again.
        files.retain(|path| !path.starts_with(self.data.join("damaged")));
        files.sort();
        let matching: Vec<_> = files.iter().filter(|path| path.to_string_lossy().contains(part)).collect();
        let path = matching.choose(random).copied().or(files.choose(random)).context("no file to damage")?;
        let bytes = fs::read(path)?;
        // Logs are allocated ahead, and damage to their unused end would test nothing.
        let used = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        let offset = random.random_range(0..=used);
        let file = File::options().write(true).open(path)?;
        let how = match random.random_range(0..5) {
            0 => file.set_len(offset as u64).map(|()| "cut off"),
            1 => fs::remove_file(path).map(|()| "removed"),
            2 => {
                file.write_all_at(&vec![0; 4096.min(bytes.len() - offset)], offset as u64).map(|()| "zeroed")
            }
            _ => file.write_all_at(&[bytes[offset] ^ 0x10], offset as u64).map(|()| "flipped"),
        }?;
        Ok(format!("{how} {} at {offset} of {used}", path.display()))
    }
}

fn find_files(folder: &Path, files: &mut Vec<PathBuf>) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let Ok(about) = entry.metadata() else { continue };
        if about.is_dir() {
            find_files(&entry.path(), files)?;
        } else if about.len() > 0 {
            files.push(entry.path());
        }
    }
    Ok(())
}

fn remove(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    Ok(())
}

pub async fn copy(from: &Path, to: &Path) -> Result<()> {
    let status = Command::new("cp").arg("-a").arg(from).arg(to).status().await?;
    ensure!(status.success(), "cannot copy {}", from.display());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;
    use std::io::Write;

    #[test]
    fn a_salt_is_damaged_only_by_name_and_what_is_set_aside_never() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let disk = Disk::new(folder.path(), "store", false)?;
        File::create(&disk.log)?;
        fs::create_dir_all(disk.data.join("logs/0"))?;
        fs::create_dir_all(disk.data.join("damaged"))?;
        for (seed, part) in (0..40).zip(["logs/", "salt"].into_iter().cycle()) {
            for name in ["logs/0/salt", "logs/0/1.raftlog", "damaged/salt"] {
                fs::write(disk.data.join(name), "bytes")?;
            }
            let how = disk.damage(part, &mut SmallRng::seed_from_u64(seed))?;
            assert_eq!(how.contains("/0/salt at"), part == "salt", "{how}");
        }
        Ok(())
    }

    #[tokio::test]
    async fn only_damage_to_the_present_folder_excuses_setting_it_aside() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let disk = Disk::new(folder.path(), "store", false)?;
        let log = File::create(&disk.log)?;
        let set_aside = |what: &str| writeln!(&log, "{what}; setting it aside");
        fs::create_dir_all(&disk.data)?;
        fs::write(disk.data.join("file"), "bytes")?;

        set_aside("healthy")?;
        disk.damage("file", &mut SmallRng::seed_from_u64(0))?;
        set_aside("damaged")?;
        disk.back_up().await?;
        disk.wipe()?;
        set_aside("emptied")?;
        disk.restore().await?;
        set_aside("a damaged copy")?;
        assert_eq!(disk.needless_losses()?, ["healthy; setting it aside", "emptied; setting it aside"]);
        Ok(())
    }
}
