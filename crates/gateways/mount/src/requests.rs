//! What Linux asks. Each request becomes a task, so none waits behind another's round trip.
//!
//! For what is not here, `fuser` gives the usual errno of a file system that lacks it.

use crate::Volume;
use crate::attributes::Changes;
use crate::entries::{ChildName, Entry};
use crate::errors::Result;
use crate::file::{Caller, Where, only_reads};
use crate::locks::{Family, Lock, Mode};
use fuser::*;
use parking_lot::Mutex;
use rustix::fs::OFlags;
use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};
use tablestack_protocol::Name;
use tablestack_protocol::limits::MAX_PART_BYTES;
use tokio::runtime::Handle;

/// In a listing, this stands for an inode number that only `stat` can tell.
const UNKNOWN: INodeNo = INodeNo(u32::MAX as u64);

type Listing = Vec<(Name, FileType)>;

pub struct Requests {
    volume: Arc<Volume>,
    runtime: Handle,
    /// The listing of each open directory that has been read from. A program may open one long before it reads it.
    listings: Arc<Mutex<HashMap<FileHandle, Listing>>>,
    directories_opened: AtomicU64,
}

/// Runs `$work` as a task with `$volume`, and then gives `$reply` the answer or the errno.
macro_rules! answer {
    ($self:ident, $reply:ident, |$volume:ident| $work:expr, |$value:pat_param| $answer:expr) => {{
        let $volume = $self.volume.clone();
        let answering = $volume.answering.clone().try_read_owned();
        $self.runtime.spawn(async move {
            let _answering = answering;
            let outcome: Result<_> = async { $work }.await;
            match outcome {
                Ok($value) => $answer,
                Err(failure) => $reply.error(failure.report()),
            }
        });
    }};
}

impl Requests {
    pub fn new(volume: Arc<Volume>) -> Requests {
        let (listings, directories_opened) = Default::default();
        Requests { volume, runtime: Handle::current(), listings, directories_opened }
    }

    fn entry(&self, number: INodeNo) -> Result<Arc<Entry>> {
        self.volume.entries.lock().get(number)
    }

    fn place(&self, parent: INodeNo, name: &OsStr) -> Result<ChildName> {
        Ok(ChildName { parent: self.entry(parent)?, name: name.to_str().ok_or(Errno::EILSEQ)?.into() })
    }
}

/// Linux may remember no name, since another machine can give it to something else at any time.
fn introduce(entry: &Entry, reply: ReplyEntry) {
    reply.entry(&Duration::ZERO, &entry.attributes(), Generation(0));
}

fn has(flags: i32, flag: OFlags) -> bool {
    flags as u32 & flag.bits() != 0
}

async fn open(volume: &Volume, entry: &Entry, flags: i32) -> Result<FileHandle> {
    let writes = has(flags, OFlags::WRONLY | OFlags::RDWR | OFlags::TRUNC);
    volume.lock(entry).await?.open(writes, has(flags, OFlags::TRUNC))
}

/// Whoever gets a lock next is to find the file saved.
async fn close(volume: &Volume, entry: &Entry, caller: Caller, owner: LockOwner) -> Result<()> {
    let saved =
        if only_reads(caller.handle) { Ok(()) } else { volume.lock(entry).await?.close(caller).await };
    volume.locks.lock().close(entry.identity, owner);
    saved
}

impl Filesystem for Requests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        for capability in [InitFlags::FUSE_ATOMIC_O_TRUNC, InitFlags::FUSE_PARALLEL_DIROPS] {
            // An older Linux does the same in more steps.
            let _ = config.add_capabilities(capability);
        }
        let locks = config.add_capabilities(InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS);
        locks.map(drop).map_err(|_| io::ErrorKind::Unsupported.into())
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let place = self.place(parent, name);
        answer!(self, reply, |volume| volume.look_up(&place?).await, |entry| introduce(&entry, reply))
    }

    fn forget(&self, _: &Request, number: INodeNo, times: u64) {
        self.volume.entries.lock().forget(number, times);
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        match self.entry(number) {
            Ok(entry) => reply.attr(&Duration::ZERO, &entry.attributes()),
            Err(failure) => reply.error(failure.report()),
        }
    }

    #[rustfmt::skip]
    fn setattr(
        &self, _: &Request, number: INodeNo, mode: Option<u32>, user: Option<u32>, group: Option<u32>,
        size: Option<u64>, _: Option<TimeOrNow>, time: Option<TimeOrNow>, _: Option<SystemTime>,
        handle: Option<FileHandle>, _: Option<SystemTime>, _: Option<SystemTime>, _: Option<SystemTime>,
        _: Option<BsdFileFlags>, _: bool, reply: ReplyAttr,
    ) {
        let changes = Changes { mode, user, group, size, time, handle };
        let entry = self.entry(number);
        answer!(
            self,
            reply,
            |volume| {
                let entry = entry?;
                volume.change(&entry, changes).await.map(|()| entry.attributes())
            },
            |attributes| reply.attr(&Duration::ZERO, &attributes)
        )
    }

    #[rustfmt::skip]
    fn mknod(
        &self, _: &Request, parent: INodeNo, name: &OsStr, mode: u32, _: u32, _: u32, _: Owner, reply: ReplyEntry,
    ) {
        if !rustix::fs::FileType::from_raw_mode(mode).is_file() {
            return reply.error(Errno::EPERM);
        }
        let place = self.place(parent, name);
        answer!(self, reply, |volume| volume.make_file(&place?, true).await, |entry| introduce(&entry, reply))
    }

    fn mkdir(&self, _: &Request, parent: INodeNo, name: &OsStr, _: u32, _: u32, _: Owner, reply: ReplyEntry) {
        let place = self.place(parent, name);
        answer!(self, reply, |volume| volume.make_directory(&place?).await, |entry| introduce(&entry, reply))
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let place = self.place(parent, name);
        answer!(self, reply, |volume| volume.remove_file(&place?).await, |()| reply.ok())
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let place = self.place(parent, name);
        answer!(self, reply, |volume| volume.remove_directory(&place?).await, |()| reply.ok())
    }

    #[rustfmt::skip]
    fn rename(
        &self, _: &Request, parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr,
        flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        }
        let (from, to) = (self.place(parent, name), self.place(new_parent, new_name));
        answer!(self, reply, |volume| volume.rename(&from?, &to?, flags.is_empty()).await, |()| reply.ok())
    }

    #[rustfmt::skip]
    fn create(
        &self, _: &Request, parent: INodeNo, name: &OsStr, _: u32, _: u32, flags: i32, _: bool, _: Owner,
        reply: ReplyCreate,
    ) {
        let place = self.place(parent, name);
        answer!(
            self,
            reply,
            |volume| {
                let entry = volume.make_file(&place?, has(flags, OFlags::EXCL)).await?;
                let opened = open(&volume, &entry, flags).await;
                Ok((opened.inspect_err(|_| volume.entries.lock().forget(entry.number, 1))?, entry.attributes()))
            },
            |(handle, attributes)| reply.created(&Duration::ZERO, &attributes, Generation(0), handle, FopenFlags::empty())
        )
    }

    fn open(&self, _: &Request, number: INodeNo, OpenFlags(flags): OpenFlags, _: bool, reply: ReplyOpen) {
        let entry = self.entry(number);
        answer!(self, reply, |volume| open(&volume, &*entry?, flags).await, |handle| reply
            .opened(handle, FopenFlags::empty()))
    }

    #[rustfmt::skip]
    fn read(
        &self, _: &Request, number: INodeNo, _: FileHandle, offset: u64, len: u32, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyData,
    ) {
        let entry = self.entry(number);
        answer!(self, reply, |volume| volume.read(&*entry?, offset, len).await, |bytes| reply.data(&bytes))
    }

    #[rustfmt::skip]
    fn write(
        &self, request: &Request, number: INodeNo, handle: FileHandle, offset: u64, bytes: &[u8], how: WriteFlags,
        OpenFlags(flags): OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let (entry, len, bytes) = (self.entry(number), bytes.len() as u32, bytes.to_vec());
        let caller = Caller { handle, thread: request.pid() };
        let at = match how.contains(WriteFlags::FUSE_WRITE_CACHE) {
            true => Where::Mapped(offset),
            false if has(flags, OFlags::APPEND) => Where::End,
            false => Where::At(offset),
        };
        answer!(self, reply, |volume| volume.lock(&*entry?).await?.write(caller, at, &bytes).await, |()| reply.written(len))
    }

    fn flush(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        let (entry, caller) = (self.entry(number), Caller { handle, thread: request.pid() });
        answer!(self, reply, |volume| close(&volume, &*entry?, caller, owner).await, |()| reply.ok())
    }

    fn fsync(&self, _: &Request, number: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        let entry = self.entry(number);
        answer!(self, reply, |volume| volume.lock(&*entry?).await?.sync(Some(handle)).await, |()| reply.ok())
    }

    #[rustfmt::skip]
    fn release(
        &self, _: &Request, number: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
        reply: ReplyEmpty,
    ) {
        let entry = self.entry(number);
        if let Ok(entry) = &entry {
            // At once, since `close` has returned already, and the next request may be for this lock.
            self.volume.locks.lock().release(entry.identity, handle);
        }
        answer!(self, reply, |volume| { volume.lock(&*entry?).await?.release(handle).await; Ok(()) }, |()| reply.ok())
    }

    #[rustfmt::skip]
    fn getlk(
        &self, _: &Request, number: INodeNo, handle: FileHandle, owner: LockOwner, first: u64, last: u64, mode: i32,
        pid: u32, reply: ReplyLock,
    ) {
        let (Ok(entry), Some(mode)) = (self.entry(number), Mode::of(mode)) else { return reply.error(Errno::EINVAL) };
        let wanted = Lock { file: entry.identity, family: Family::Fcntl, mode, bytes: (first, last), owner, handle, pid };
        let found = self.volume.locks.lock().obstacle(&wanted).copied();
        let Lock { bytes: (first, last), mode, pid, .. } = found.unwrap_or(Lock { mode: Mode::Unlocked, ..wanted });
        reply.locked(first, last, mode as i32, pid)
    }

    #[rustfmt::skip]
    fn setlk(
        &self, request: &Request, number: INodeNo, handle: FileHandle, owner: LockOwner, first: u64, last: u64,
        mode: i32, pid: u32, may_wait: bool, reply: ReplyEmpty,
    ) {
        let (Ok(entry), Some(mode)) = (self.entry(number), Mode::of(mode)) else { return reply.error(Errno::EINVAL) };
        let wanted = Lock { file: entry.identity, family: Family::Fcntl, mode, bytes: (first, last), owner, handle, pid };
        self.volume.locks.lock().set(wanted, may_wait.then(|| request.request_id()), reply)
    }

    #[rustfmt::skip]
    fn flock(
        &self, request: &Request, number: INodeNo, handle: FileHandle, owner: LockOwner, mode: i32, pid: u32,
        may_wait: bool, reply: ReplyEmpty,
    ) {
        let (Ok(entry), Some(mode)) = (self.entry(number), Mode::of(mode)) else { return reply.error(Errno::EINVAL) };
        let wanted = Lock { file: entry.identity, family: Family::Flock, mode, bytes: (0, 0), owner, handle, pid };
        self.volume.locks.lock().set(wanted, may_wait.then(|| request.request_id()), reply)
    }

    /// Only a wait for a lock can be interrupted.
    fn interrupt(&self, _: &Request, request: RequestId) -> std::result::Result<(), Errno> {
        self.volume.locks.lock().interrupt(request);
        Ok(())
    }

    fn opendir(&self, _: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let entry = self.entry(number);
        let handle = FileHandle(self.directories_opened.fetch_add(1, Ordering::Relaxed));
        answer!(self, reply, |volume| volume.require_in_place(&*entry?).await, |()| reply
            .opened(handle, FopenFlags::empty()))
    }

    fn readdir(
        &self,
        _: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let (entry, listings) = (self.entry(number), self.listings.clone());
        let was_read = listings.lock().contains_key(&handle);
        answer!(
            self,
            reply,
            |volume| {
                if was_read && offset > 0 {
                    return Ok(());
                }
                let entry = entry?;
                if was_read {
                    volume.require_in_place(&entry).await?;
                }
                let listing = volume.list(&entry).await?;
                listings.lock().insert(handle, listing);
                Ok(())
            },
            |()| {
                if let Some(listing) = listings.lock().get(&handle) {
                    fill(&mut reply, listing, offset);
                }
                reply.ok()
            }
        )
    }

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.listings.lock().remove(&handle);
        reply.ok();
    }

    /// Every change to a directory was saved when it was made.
    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    /// The room for drafts, which is the most that one file can take.
    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        match rustix::fs::statvfs(&self.volume.scratch) {
            Ok(room) => {
                let (unit, free) = (room.f_frsize as u32, room.f_bavail);
                reply.statfs(room.f_blocks, free, free, 0, 0, unit, MAX_PART_BYTES as u32, unit)
            }
            Err(errno) => reply.error(io::Error::from(errno).into()),
        }
    }
}

fn fill(reply: &mut ReplyDirectory, listing: &Listing, offset: u64) {
    let dots = [(".", FileType::Directory), ("..", FileType::Directory)].into_iter();
    let names = dots.chain(listing.iter().map(|(name, kind)| (name.as_str(), *kind)));
    for ((name, kind), next) in names.skip(offset as usize).zip(offset + 1..) {
        if reply.add(UNKNOWN, next, kind, name) {
            break;
        }
    }
}
