//! What can happen to a store's data folder: it is lost, put back as it once was, or damaged.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::process::Command;

use super::volume::Volume;

pub struct Disk {
    /// Without one, the data is in an ordinary folder.
    pub volume: Option<Volume>,
    data: PathBuf,
    backup: PathBuf,
}

impl Disk {
    pub fn new(folder: &Path, store: &str, own_volume: bool) -> Result<Disk> {
        let home = folder.join(store);
        let volume = own_volume.then(|| Volume::create(&home)).transpose()?;
        Ok(Disk { volume, data: home.join("data"), backup: home.with_extension("backup") })
    }

    pub fn wipe(&self) -> Result<()> {
        remove(&self.data)
    }

    pub fn has_backup(&self) -> bool {
        self.backup.exists()
    }

    /// The store must be paused or dead, so that the copy is of one moment.
    pub async fn back_up(&self) -> Result<()> {
        remove(&self.backup)?;
        copy(&self.data, &self.backup).await
    }

    pub async fn restore(&self) -> Result<()> {
        self.wipe()?;
        copy(&self.backup, &self.data).await
    }

    /// Spoils one file whose path has `part` in it, and says how. Without such a file, any will do.
    pub fn damage(&self, part: &str, random: &mut SmallRng) -> Result<String> {
        let mut files = Vec::new();
        find_files(&self.data, &mut files)?;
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
        let about = entry.metadata()?;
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

async fn copy(from: &Path, to: &Path) -> Result<()> {
    let status = Command::new("cp").arg("-a").arg(from).arg(to).status().await?;
    ensure!(status.success(), "cannot copy {}", from.display());
    Ok(())
}
