//! What `stat` says, and what of it can be set. The cluster keeps sizes and times, but no owners or modes.

use crate::Volume;
use crate::entries::{Entry, Kind};
use crate::errors::Result;
use fuser::{Errno, FileAttr, FileHandle, FileType, TimeOrNow};
use rustix::process::{getegid, geteuid};
use std::time::{Duration, UNIX_EPOCH};
use tablestack_protocol::Time;

/// The mode of every file and directory, so that scripts can be run.
const MODE: u16 = 0o755;
const OWNER_READS_AND_WRITES: u32 = 0o600;
/// The block size that `stat` reports, by which tools size their buffers.
const TRANSFER_BYTES: u32 = 128 << 10;
/// The start of the year 9999. The command line, Python and SQL can all show any time before it.
const END_OF_TIME: Duration = Duration::from_secs(253_370_764_800);

pub struct Changes {
    pub mode: Option<u32>,
    pub user: Option<u32>,
    pub group: Option<u32>,
    pub size: Option<u64>,
    pub time: Option<TimeOrNow>,
    /// The open file through which the changes come, if they do.
    pub handle: Option<FileHandle>,
}

impl Entry {
    pub fn attributes(&self) -> FileAttr {
        let (kind, size, time) = match &self.kind {
            Kind::Directory { time } => (FileType::Directory, 0, *time.lock()),
            Kind::File(file) => {
                let status = file.status.lock();
                (FileType::RegularFile, status.size, status.time)
            }
        };
        let time = UNIX_EPOCH + Duration::from_micros(time.0);
        FileAttr {
            ino: self.number,
            size,
            blocks: size.div_ceil(512),
            atime: time,
            mtime: time,
            ctime: time,
            crtime: time,
            kind,
            perm: MODE,
            // For a directory, 1 tells `find` that its subdirectories are not counted.
            nlink: u32::from(!self.is_removed()),
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            rdev: 0,
            blksize: TRANSFER_BYTES,
            flags: 0,
        }
    }
}

impl Volume {
    pub async fn change(&self, entry: &Entry, changes: Changes) -> Result<()> {
        changes.check_ownership()?;
        let time = changes.time.map(cluster_time).transpose()?;
        if let Kind::Directory { time: known } = &entry.kind {
            if let Some(at) = time {
                let time = self.set_time(entry, at).await?;
                *known.lock() = time;
            }
            return Ok(());
        }
        let mut file = self.lock(entry).await?;
        match (changes.size, changes.handle) {
            (Some(size), Some(handle)) => file.resize(handle, size)?,
            (Some(size), None) => return file.truncate(size, time.flatten()).await,
            (None, _) => {}
        }
        if let Some(at) = time { file.set_time(at).await } else { Ok(()) }
    }
}

impl Changes {
    /// Tools that copy or edit files set modes as a matter of course, so a mode that would deny the owner
    /// nothing is let pass.
    fn check_ownership(&self) -> Result<()> {
        let is_harmless =
            self.mode.is_none_or(|mode| mode & OWNER_READS_AND_WRITES == OWNER_READS_AND_WRITES)
                && self.user.is_none_or(|user| user == geteuid().as_raw())
                && self.group.is_none_or(|group| group == getegid().as_raw());
        if is_harmless { Ok(()) } else { Err(Errno::EPERM.into()) }
    }
}

/// `None` is the present, by the cluster's clock.
fn cluster_time(time: TimeOrNow) -> Result<Option<Time>> {
    let TimeOrNow::SpecificTime(time) = time else { return Ok(None) };
    let since = time.duration_since(UNIX_EPOCH).ok().filter(|&since| since < END_OF_TIME);
    Ok(Some(Time(since.ok_or(Errno::EINVAL)?.as_micros() as u64)))
}
