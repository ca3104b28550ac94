//! Writing to a local path that the user has named, so that what a command reports as written outlasts a power cut.

use rustix::fs::{PROC_SUPER_MAGIC, XattrFlags};
use rustix::io::Errno;
use rustix::process::{PidfdFlags, PidfdGetfdFlags, getpid, pidfd_getfd, pidfd_open};
use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{self, Path, PathBuf};
use tempfile::NamedTempFile;

/// As many as Linux follows.
pub const MOST_LINKS: usize = 40;
const ACCESS_LIST: &str = "system.posix_acl_access";

/// Refuses a URL, which Linux would take for a path in a folder named like `s3:`. One slash is enough, since Python's
/// `Path` and other tools leave only one.
pub fn refuse_url(path: &Path) -> Result<(), String> {
    let bytes = path.as_os_str().as_encoded_bytes();
    match bytes.iter().position(|&byte| byte == b'/') {
        Some(slash) if bytes[..slash].ends_with(b":") => Err(format!(
            "{0} is a URL, and only a path works here; if a folder has that name, write ./{0}",
            path.display()
        )),
        _ => Ok(()),
    }
}

pub enum Target {
    StandardOutput,
    /// A device, a pipe, or a file that some process has open and that is named by its descriptor.
    Stream(File),
    /// A regular file is written under another name and then renamed, so that it is whole or as it was.
    Whole(Replacement),
}

pub struct Replacement {
    pub partial: NamedTempFile,
    path: PathBuf,
}

impl Target {
    /// Links are followed, even if they lead to nothing yet, and are never replaced.
    pub fn open(named: &Path) -> io::Result<Target> {
        if named.as_os_str() == "-" {
            return Ok(Target::StandardOutput);
        }
        let mut path = path::absolute(named)?;
        for _ in 0..MOST_LINKS {
            let folder = path.parent().unwrap_or(&path);
            path = match path.symlink_metadata() {
                Ok(found) if found.is_file() => {
                    return Replacement::begin(path, Some(found)).map(Target::Whole);
                }
                Ok(found) if !found.is_symlink() => return File::create(path).map(Target::Stream),
                Ok(_) if rustix::fs::statfs(folder)?.f_type == PROC_SUPER_MAGIC => {
                    return Target::descriptor(&path);
                }
                Ok(_) => folder.join(fs::read_link(&path)?),
                Err(_) => return Replacement::begin(path, None).map(Target::Whole),
            };
        }
        Err(Errno::LOOP.into())
    }

    /// Such as `/proc/self/fd/1`, to which `/dev/stdout` leads. To open that anew would not move the caller's offset.
    fn descriptor(link: &Path) -> io::Result<Target> {
        let is_own =
            link.parent().map(fs::canonicalize).transpose()? == Some(fs::canonicalize("/proc/self/fd")?);
        Ok(match link.file_name().and_then(|name| name.to_str()?.parse().ok()) {
            Some(1) if is_own => Target::StandardOutput,
            Some(2) if is_own => Target::Stream(io::stderr().as_fd().try_clone_to_owned()?.into()),
            Some(number) if is_own && link.is_file() => {
                let this_process = pidfd_open(getpid(), PidfdFlags::empty())?;
                Target::Stream(pidfd_getfd(this_process, number, PidfdGetfdFlags::empty())?.into())
            }
            _ => Target::Stream(File::options().append(true).open(link)?),
        })
    }
}

impl Replacement {
    fn begin(path: PathBuf, old: Option<Metadata>) -> io::Result<Replacement> {
        let partial = tempfile::Builder::new()
            .prefix(".tablestack-")
            .permissions(Permissions::from_mode(if old.is_some() { 0o600 } else { 0o666 }))
            .tempfile_in(path.parent().unwrap_or(&path))?;
        if let Some(old) = old {
            copy_rights(&path, &old, partial.as_file())?;
        }
        Ok(Replacement { partial, path })
    }

    pub fn finish(self) -> io::Result<()> {
        sync(self.partial.as_file())?;
        self.partial.persist(&self.path)?;
        match File::open(self.path.parent().unwrap_or(&self.path)).and_then(|folder| folder.sync_all()) {
            // A folder may be for writing only, and some file systems cannot sync one.
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::ACCESS | Errno::INVAL)) => {
                Ok(())
            }
            synced => synced,
        }
    }
}

/// Nobody may read the new file who could not read the old. Only root can give a file away.
fn copy_rights(path: &Path, old: &Metadata, new: &File) -> io::Result<()> {
    let _ = fchown(new, Some(old.uid()), Some(old.gid())).or_else(|_| fchown(new, None, Some(old.gid())));
    let mut list = vec![0; 1 << 16];
    let has_same_group = new.metadata()?.gid() == old.gid();
    match rustix::fs::getxattr(path, ACCESS_LIST, &mut list[..]) {
        Ok(len) if has_same_group => {
            rustix::fs::fsetxattr(new, ACCESS_LIST, &list[..len], XattrFlags::empty())?
        }
        // The folder may have given it a list that the old file did not have.
        _ => _ = rustix::fs::fremovexattr(new, ACCESS_LIST),
    }
    let mode = old.mode() & if has_same_group { 0o777 } else { 0o707 };
    // A file system without modes may refuse to set even the one that it shows.
    if new.metadata()?.mode() & 0o777 == mode {
        Ok(())
    } else {
        new.set_permissions(Permissions::from_mode(mode))
    }
}

/// Waits until what has been written is on its disk, if it goes to one.
pub fn sync(file: impl AsFd) -> io::Result<()> {
    match rustix::fs::fsync(file) {
        Err(Errno::INVAL | Errno::NOTSUP) => Ok(()),
        synced => Ok(synced?),
    }
}
