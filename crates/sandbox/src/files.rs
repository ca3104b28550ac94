//! Inputs on the local disk. An input is a file, or a folder with all that it holds.

use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};
use tablestack_protocol::codec;
use tablestack_worker::sandbox::InputPiece;
use walkdir::WalkDir;

/// An input may be the program itself.
pub const MODE: u32 = 0o755;

/// Changes whenever an input does. It covers each inode's time of change, which no program can set.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    hash: [u8; 32],
    /// The sum of the files' sizes.
    pub bytes: u64,
}

impl Fingerprint {
    pub fn of(input: &Path) -> io::Result<Fingerprint> {
        let (mut hasher, mut bytes) = (blake3::Hasher::new(), 0);
        for entry in WalkDir::new(input).follow_root_links(false).sort_by_file_name() {
            let it = entry?.metadata()?;
            let times = [it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec()];
            hasher.update(&codec::encode(&(it.ino(), it.mode(), it.size(), times)));
            bytes += if it.is_file() { it.size() } else { 0 };
        }
        Ok(Fingerprint { hash: hasher.finalize().into(), bytes })
    }

    pub fn fits(self, input: &Path) -> bool {
        Fingerprint::of(input).is_ok_and(|found| found == self)
    }
}

/// Returns the file, unless the piece is a folder.
pub fn append(folder: &Path, piece: &InputPiece) -> io::Result<Option<File>> {
    let InputPiece { name, offset, bytes, time } = piece;
    make_parents(folder, name)?;
    if name.ends_with('/') {
        return Ok(None);
    }
    let mut file =
        File::options().create_new(*offset == 0).append(true).mode(MODE).open(folder.join(name))?;
    if *offset > 0 && file.metadata()?.len() != *offset {
        return Err(io::Error::other("something else has changed it"));
    }
    file.write_all(bytes)?;
    time.map_or(Ok(()), |time| file.set_modified(UNIX_EPOCH + Duration::from_micros(time.0)))?;
    Ok(Some(file))
}

pub fn make_parents(folder: &Path, name: &str) -> io::Result<()> {
    name.rsplit_once('/').map_or(Ok(()), |(parents, _)| fs::create_dir_all(folder.join(parents)))
}

/// Copies an input with its files' times. On XFS and Btrfs the copy shares the blocks.
pub fn copy(input: &Path, to: &Path) -> io::Result<()> {
    for entry in WalkDir::new(input) {
        let entry = entry?;
        let mut target = to.to_owned();
        target.extend(entry.path().strip_prefix(input).map_err(io::Error::other)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?;
        } else {
            let mut copy = File::options().create_new(true).write(true).mode(MODE).open(target)?;
            io::copy(&mut File::open(entry.path())?, &mut copy)?;
            copy.set_modified(entry.metadata()?.modified()?)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_input_is_never_added_to_a_file_that_was_there() {
        let folder = tempfile::tempdir().unwrap();
        let write = |offset, text: &'static str| {
            append(folder.path(), &InputPiece { name: "a/in".into(), offset, bytes: text.into(), time: None })
        };
        write(0, "one").and_then(|_| write(3, "two")).unwrap();
        assert!(write(0, "again").is_err() && write(3, "again").is_err());
        assert_eq!(fs::read(folder.path().join("a/in")).unwrap(), b"onetwo");
    }
}
