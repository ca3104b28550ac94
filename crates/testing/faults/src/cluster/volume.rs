//! A file system of a store's own, on a loop device, which can really fill up and really lose power.
//!
//! `kill -9` loses nothing that the kernel has been handed. Shutting ext4 down without a flush of its
//! journal drops all that was not synced, as a power cut does.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::fs::{FallocateFlags, fallocate};

/// Only what is written takes room.
const SIZE: u64 = 2 << 30;

pub struct Volume {
    image: PathBuf,
    home: PathBuf,
}

impl Volume {
    pub fn create(home: &Path) -> Result<Volume> {
        let volume = Volume { image: home.with_extension("image"), home: home.into() };
        fs::create_dir_all(home)?;
        File::create(&volume.image)?.set_len(SIZE)?;
        run(Command::new("mkfs.ext4").args(["-q", "-m", "0"]).arg(&volume.image))?;
        volume.mount()?;
        Ok(volume)
    }

    fn mount(&self) -> Result<()> {
        run(Command::new("mount").args(["-o", "loop,discard"]).arg(&self.image).arg(&self.home))
    }

    pub fn cut_power(&self) -> Result<()> {
        run(Command::new("xfs_io").args(["-x", "-c", "shutdown"]).arg(&self.home))
    }

    pub fn mount_again(&self) -> Result<()> {
        run(Command::new("umount").arg(&self.home))?;
        self.mount()
    }

    pub fn fill(&self) -> Result<()> {
        let ballast = File::create(self.home.join("ballast"))?;
        let outcome = fallocate(&ballast, FallocateFlags::empty(), 0, SIZE);
        ensure!(outcome == Err(rustix::io::Errno::NOSPC), "cannot fill {}: {outcome:?}", self.home.display());
        Ok(())
    }

    pub fn make_room(&self) -> Result<()> {
        Ok(fs::remove_file(self.home.join("ballast"))?)
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        let _ = run(Command::new("umount").arg("--lazy").arg(&self.home));
    }
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
