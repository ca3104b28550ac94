//! An output is measured first, and then opened anew for each block. It may be a link to a file that somebody else
//! writes or replaces meanwhile, and must not be saved as a mix of two versions.
//!
//! A write through a memory map need not move a file's time, and a writer may set that back. So a file that others
//! can reach is also read a second time.

use bytes::Bytes;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use tablestack_protocol::codec::checksum;

/// Those of one program's outputs.
#[derive(Default)]
pub struct Measures(BTreeMap<String, Measure>);

struct Measure {
    version: Version,
    /// If others can reach the file: the length and checksum of each block that has been read, by its offset.
    blocks: Option<BTreeMap<u64, (usize, u32)>>,
}

/// The time of the inode's last change is left out, since a new link to the file moves that too.
#[derive(PartialEq)]
struct Version {
    identity: (u64, u64),
    size: u64,
    written_at: (i64, i64),
}

impl Version {
    fn of(file: &File) -> io::Result<Version> {
        let found = file.metadata()?;
        let written_at = (found.mtime(), found.mtime_nsec());
        Ok(Version { identity: (found.dev(), found.ino()), size: found.size(), written_at })
    }

    fn read(&self, file: &File, offset: u64, len: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; len];
        let read = file.read_exact_at(&mut bytes, offset);
        if *self != Version::of(file)? {
            return Err(changed());
        }
        read.map(|()| bytes.into())
    }
}

impl Measures {
    /// Returns the size. `is_outside` says that the file is not in the program's folder.
    pub fn take(&mut self, name: &str, file: &File, is_outside: bool) -> io::Result<u64> {
        let version @ Version { size, .. } = Version::of(file)?;
        // A file in `/proc` claims to be empty.
        if file.read_at(&mut [0], size)? > 0 {
            return Err(io::Error::other("it holds more than its size says; leave a copy, and not a link"));
        }
        let is_shared = is_outside || file.metadata()?.nlink() > 1;
        self.0.insert(name.into(), Measure { version, blocks: is_shared.then(BTreeMap::new) });
        Ok(size)
    }

    pub fn read(&mut self, name: &str, file: &File, offset: u64, len: usize) -> io::Result<Bytes> {
        let Measure { version, blocks } = self.0.get_mut(name).ok_or_else(changed)?;
        let bytes = version.read(file, offset, len)?;
        let Some(blocks) = blocks else { return Ok(bytes) };
        blocks.insert(offset, (len, checksum(&bytes)));
        if offset + len as u64 == version.size {
            for (&offset, &(len, sum)) in &*blocks {
                if checksum(&version.read(file, offset, len)?) != sum {
                    return Err(changed());
                }
            }
        }
        Ok(bytes)
    }
}

fn changed() -> io::Error {
    io::Error::other("it changed after the program ended; leave a copy, and not a link")
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;
    use std::path::Path;
    use std::time::SystemTime;

    /// The second half of an output, which is read after `meddle`.
    fn rest_after(meddle: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<Bytes> {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut measures) = (folder.path().join("out"), Measures::default());
        let open = || File::open(&path).unwrap();
        fs::write(&path, "oldold").unwrap();
        open().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert_eq!(measures.take("out", &open(), true).unwrap(), 6);
        assert_eq!(measures.read("out", &open(), 0, 3).unwrap(), "old");
        meddle(&path).unwrap();
        measures.read("out", &open(), 3, 3)
    }

    #[test]
    fn an_output_is_not_read_from_two_versions() {
        let replace = |path: &Path| {
            let draft = path.with_extension("draft");
            fs::write(&draft, "newnew")?;
            File::open(&draft)?.set_modified(SystemTime::UNIX_EPOCH)?;
            fs::rename(draft, path)
        };
        assert!(rest_after(replace).is_err());
        assert!(rest_after(|path| fs::write(path, "newnew")).is_err());
        assert_eq!(rest_after(|path| fs::hard_link(path, path.with_extension("link"))).unwrap(), "old");
    }

    #[test]
    fn a_write_in_place_that_leaves_size_and_time_alone_is_noticed() {
        let rewrite = |path: &Path| {
            fs::write(path, "newnew")?;
            File::open(path)?.set_modified(SystemTime::UNIX_EPOCH)
        };
        assert!(rest_after(rewrite).is_err());
    }
}
