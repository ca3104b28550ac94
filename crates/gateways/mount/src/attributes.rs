//! What `stat` says, and what of it can be set. The cluster keeps sizes and times, but no owners or modes.

use crate::Volume;
use crate::entries::{Entry, Kind};
use crate::errors::Result;
use crate::file::Caller;
use crate::process::Thread;
use fuser::{Errno, FileAttr, FileHandle, FileType, INodeNo, TimeOrNow};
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
    /// The attributes for an answer that introduces the entry. `fuser` takes FUSE's node number from their inode
    /// number. They are valid for no time, so `stat` asks again, and gets the real number.
    pub fn introduction(&self) -> FileAttr {
        FileAttr { ino: self.number, ..self.attributes() }
    }

    pub fn attributes(&self) -> FileAttr {
        let (kind, size, times, is_nameless) = match &self.kind {
            Kind::Directory(directory) => (FileType::Directory, 0, directory.times(), false),
            Kind::File(file) => {
                let status = file.status.lock();
                (FileType::RegularFile, status.size, (status.time, status.changed_at), status.is_nameless)
            }
        };
        let [time, changed_at] = [times.0, times.1].map(|time| UNIX_EPOCH + Duration::from_micros(time.0));
        FileAttr {
            ino: INodeNo(self.identity.0),
            size,
            blocks: size.div_ceil(512),
            atime: time,
            mtime: time,
            ctime: changed_at,
            crtime: time,
            kind,
            perm: MODE,
            // For a directory, 1 tells `find` that its subdirectories are not counted.
            nlink: u32::from(!self.is_removed() && !is_nameless),
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            rdev: 0,
            blksize: TRANSFER_BYTES,
            flags: 0,
        }
    }
}

impl Volume {
    pub async fn change(&self, thread: Thread, entry: &Entry, changes: Changes) -> Result<()> {
        changes.check_ownership()?;
        let time = changes.time.map(cluster_time).transpose()?;
        if time.is_some() || changes.size.is_some() {
            self.await_backlog(thread, Some(entry).filter(|it| it.has_changes_to_save())).await?;
        }
        if let Kind::Directory(directory) = &entry.kind {
            if let Some(at) = time {
                let node = self.set_time(thread, entry, at).await?;
                directory.record(self, Some(node.created_at)).await?;
            }
            return Ok(());
        }
        let mut file = self.lock(entry).await?;
        match (changes.size, changes.handle) {
            (Some(size), Some(handle)) => file.resize(Caller { handle, thread }, size)?,
            (Some(size), None) => return file.truncate(thread, size, time.flatten()).await,
            (None, _) => {}
        }
        if let Some(at) = time { file.set_time(thread, at).await } else { Ok(()) }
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
