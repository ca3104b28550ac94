//! What `stat` says, and what of it can be set.

use crate::errors::Result;
use crate::process::Thread;
use crate::state::entries::{Entry, Kind, Setting};
use crate::state::refusals::Step;
use crate::volume::Volume;
use fuser::{Errno, FileAttr, FileHandle, FileType, INodeNo, TimeOrNow};
use rustix::process::{getegid, geteuid};
use std::time::{Duration, UNIX_EPOCH};
use tablestack_protocol::Time;
use tablestack_protocol::unix::{Attributes, Special};

/// The mode of whatever has been given none, so that a script can be run however it was saved.
pub const USUAL_MODE: u16 = 0o755;
/// The block size that `stat` reports, by which tools size their buffers.
const TRANSFER_BYTES: u32 = 128 << 10;
/// The start of the year 9999. The command line, Python and SQL can all show any time before it.
const END_OF_TIME: Duration = Duration::from_secs(253_370_764_800);

pub struct Changes {
    pub mode: Option<u16>,
    pub user: Option<u32>,
    pub group: Option<u32>,
    pub size: Option<u64>,
    pub accessed: Option<TimeOrNow>,
    pub time: Option<TimeOrNow>,
    /// The open file through which the changes come, if they do.
    pub handle: Option<FileHandle>,
    /// Whether the set-user-ID and set-group-ID bits are to go first.
    pub drops_privileges: bool,
}

pub struct Ownership {
    pub mode: u16,
    pub user: u32,
    pub group: u32,
}

pub fn type_of_file(special: Option<&Special>) -> FileType {
    match special {
        None => FileType::RegularFile,
        Some(Special::Link(_)) => FileType::Symlink,
        Some(Special::Pipe) => FileType::NamedPipe,
        Some(Special::Socket) => FileType::Socket,
        Some(Special::CharacterDevice(_)) => FileType::CharDevice,
        Some(Special::BlockDevice(_)) => FileType::BlockDevice,
    }
}

impl Entry {
    fn given_attributes(&self) -> Attributes {
        let accessed_at = self.file().ok().and_then(|file| file.status.lock().accessed_at);
        Attributes { accessed_at, ..Attributes::default() }.over(*self.saved_attributes.lock())
    }

    /// What has been given no owner belongs to whoever runs the mount.
    pub fn ownership(&self) -> Ownership {
        let Attributes { mode, user, group, .. } = self.given_attributes();
        Ownership {
            mode: mode.unwrap_or(USUAL_MODE) & 0o7777,
            user: user.unwrap_or_else(|| geteuid().as_raw()),
            group: group.unwrap_or_else(|| getegid().as_raw()),
        }
    }

    /// The attributes for an answer that introduces the entry. `fuser` takes FUSE's node number from their inode
    /// number. They are valid for no time, so `stat` asks again, and gets the real number.
    pub fn introduction(&self) -> FileAttr {
        FileAttr { ino: self.number, ..self.attributes() }
    }

    pub fn attributes(&self) -> FileAttr {
        let (kind, size, times, is_nameless) = match &self.kind {
            Kind::Directory(directory) => (FileType::Directory, 0, directory.times(), false),
            Kind::File(file) => {
                let status = *file.status.lock();
                let size = file.pages.lock().hold.map_or(status.size, |it| it.size);
                let size = self.special.as_ref().and_then(Special::target).map_or(size, |it| it.len() as u64);
                (
                    type_of_file(self.special.as_ref()),
                    size,
                    (status.time, status.changed_at),
                    status.nameless_at.is_some(),
                )
            }
        };
        let Ownership { mode, user, group } = self.ownership();
        let accessed_at = self.given_attributes().accessed_at.unwrap_or(times.0);
        let [time, changed_at, accessed_at] =
            [times.0, times.1, accessed_at].map(|time| UNIX_EPOCH + Duration::from_micros(time.0));
        FileAttr {
            ino: INodeNo(self.identity.0),
            size,
            blocks: size.div_ceil(512),
            atime: accessed_at,
            mtime: time,
            ctime: changed_at,
            crtime: time,
            kind,
            perm: mode,
            // For a directory, 1 tells `find` that its subdirectories are not counted.
            nlink: u32::from(!self.is_removed() && !is_nameless),
            uid: user,
            gid: group,
            rdev: match self.special {
                Some(Special::CharacterDevice(number) | Special::BlockDevice(number)) => number,
                _ => 0,
            },
            blksize: TRANSFER_BYTES,
            flags: 0,
        }
    }
}

impl Volume {
    pub async fn change(&self, thread: Thread, entry: &Entry, changes: Changes) -> Result<()> {
        let sets_nothing = matches!(
            changes,
            Changes { mode: None, user: None, group: None, size: None, accessed: None, time: None, .. }
        );
        if sets_nothing && thread.process().0 == std::process::id() {
            return self.prepare_correction(thread, entry).await;
        }
        let mut setting = self.setting(entry, &changes)?;
        self.await_backlog(thread, Some(entry).filter(|it| it.has_changes_to_save())).await?;
        let step = if changes.size.is_some() { Step::Truncate } else { Step::Make };
        self.require_no_refusal(thread, step, Some(entry.identity))?;
        if let Kind::Directory(directory) = &entry.kind {
            // The root has no row. Its mode stays, without an error, so that a tree can be copied into it.
            if entry.number != INodeNo::ROOT {
                self.set(thread, entry, setting).await?;
            } else if !self.may_write {
                return Err(Errno::EACCES.into());
            }
            return directory.note_change(self, setting.time.map(|at| at.unwrap_or(self.date()))).await;
        }
        let mut file = self.lock(entry).await?;
        if changes.drops_privileges && entry.has_privileges() {
            self.drop_privileges(thread, entry).await?;
        }
        if let Some(size) = changes.size {
            file.truncate(thread, changes.handle, size).await?;
            // A truncation is dated like a write.
            setting.time.take_if(|at| at.is_none());
        }
        let is_empty = setting.time.is_none() && setting.attributes == Attributes::default();
        if is_empty { Ok(()) } else { file.set(thread, setting).await }
    }

    fn setting(&self, entry: &Entry, changes: &Changes) -> Result<Setting> {
        let (time, given) = (changes.time.map(cluster_time).transpose()?, entry.given_attributes());
        // A time of access that was never set is that of modification.
        let accessed_at = match changes.accessed.map(cluster_time).transpose()? {
            same if same == time && given.accessed_at.is_none() => None,
            Some(at) => Some(at.unwrap_or(self.date())),
            None if time.flatten().is_some() => {
                cluster_time(TimeOrNow::SpecificTime(entry.attributes().atime))?
            }
            None => None,
        };
        // `cp -a` gives files to the user who has them already. On another machine they are to be that mount's user's.
        let is_news =
            |id: u32, given: Option<u32>, own: u32| self.keeps_owners || given.is_some() || id != own;
        let user = changes.user.filter(|&id| is_news(id, given.user, geteuid().as_raw()));
        let group = changes.group.filter(|&id| is_news(id, given.group, getegid().as_raw()));
        Ok(Setting { attributes: Attributes { mode: changes.mode, user, group, accessed_at }, time })
    }
}

/// `None` is the present, by the cluster's clock.
fn cluster_time(time: TimeOrNow) -> Result<Option<Time>> {
    let TimeOrNow::SpecificTime(time) = time else { return Ok(None) };
    let since = time.duration_since(UNIX_EPOCH).ok().filter(|&since| since < END_OF_TIME);
    Ok(Some(Time(since.ok_or(Errno::EINVAL)?.as_micros() as u64)))
}
