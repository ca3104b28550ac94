//! What Linux asks. Each request becomes a task, so none waits behind another's round trip.

use crate::attributes::Changes;
use crate::directory_times::PATIENCE;
use crate::errors::Result;
use crate::file::{How, Occasion, Where};
use crate::permissions::{READ, SEARCH, User, WRITE};
use crate::process::Thread;
use crate::state::entries::{ChildName, Entry, Kind};
use crate::state::file::{Access, only_reads};
use crate::state::locks::Lock;
use crate::state::long_writes::Caller;
use crate::volume::Volume;
use fuser::*;
use futures::FutureExt;
use parking_lot::Mutex;
use rustix::fs::OFlags;
use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};
use tablestack_protocol::limits::MAX_PART_BYTES;
use tablestack_protocol::locks::{FileLock, LockKind};
use tablestack_protocol::unix::Special;
use tablestack_protocol::{Inode, Name, Time};
use tokio::runtime::Handle;

/// Among the flags of an open, this says that Linux is about to run the file.
const FMODE_EXEC: i32 = 0x20;
const F_RDLCK: i32 = 0;
const F_WRLCK: i32 = 1;
const F_UNLCK: i32 = 2;

type Listing = Vec<(Name, FileType, Inode)>;

pub struct Requests {
    volume: Arc<Volume>,
    runtime: Handle,
    /// The listing of each open directory that has been read from. A program may open one long before it reads it.
    listings: Arc<Mutex<HashMap<FileHandle, Listing>>>,
    directories_opened: AtomicU64,
    /// Whether Linux can map a handle whose reads bypass its pages, as it can since 6.6.
    maps_direct_handles: bool,
}

/// Runs `$work` as a task with `$volume` and the calling `$thread`, and then gives `$reply` the answer or the errno.
macro_rules! answer {
    ($self:ident, $request:ident, $reply:ident, |$volume:ident, $thread:pat_param| $work:expr, |$value:pat_param| $answer:expr) => {{
        $self.volume.walks.end(Thread($request.pid()));
        let ($volume, $thread) = ($self.volume.clone(), Thread($request.pid()));
        $self.spawn(async move {
            let outcome: Result<_> = async { $work }.await;
            match outcome {
                Ok($value) => $answer,
                Err(failure) => $reply.error(failure.report()),
            }
        });
    }};
}

// After the macro, which it uses.
mod dispatch;

impl Requests {
    pub fn new(volume: Arc<Volume>) -> Requests {
        let (listings, directories_opened) = Default::default();
        Requests {
            volume,
            runtime: Handle::current(),
            listings,
            directories_opened,
            maps_direct_handles: false,
        }
    }

    /// An append bypasses Linux's pages, since it has no offset until it is saved. So does a reader, since Linux shows the
    /// zeros after a page's old end for a moment when a file grows. An editor keeps them, for its maps.
    fn caching(&self, flags: i32) -> FopenFlags {
        let Access { writes, appends, .. } = access(flags);
        let is_direct = if writes { appends } else { self.maps_direct_handles && flags & FMODE_EXEC == 0 };
        if is_direct { FopenFlags::FOPEN_DIRECT_IO } else { FopenFlags::empty() }
    }

    /// The mount does not end before this work has.
    fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        let answering = self.volume.answering.clone().try_read_owned();
        self.runtime.spawn(async move {
            let _answering = answering;
            work.await
        });
    }

    /// Spares work that need not wait the change of threads, which takes longer than a small read from the cache.
    fn try_at_once(&self, work: impl Future<Output = ()> + Send + 'static) {
        let (mut work, _runtime) = (Box::pin(work), self.runtime.enter());
        if work.as_mut().now_or_never().is_none() {
            self.spawn(work);
        }
    }

    fn set_lock(
        &self,
        request: &Request,
        number: INodeNo,
        lock: Lock,
        mode: i32,
        blocks: bool,
        reply: ReplyEmpty,
    ) {
        let (entry, id) = (self.entry(number), request.request_id());
        if mode == F_UNLCK {
            return answer!(self, request, reply, |volume, _| volume.unlock(&entry?, lock).await, |()| reply
                .ok());
        }
        self.volume.locks.admit(id);
        answer!(
            self,
            request,
            reply,
            |volume, _| {
                let taken = async { volume.take_lock(&entry?, lock, blocks.then_some(id)).await }.await;
                volume.locks.dismiss(id);
                taken
            },
            |()| reply.ok()
        )
    }

    fn entry(&self, number: INodeNo) -> Result<Arc<Entry>> {
        self.volume.entries.lock().get(number)
    }

    fn user(&self, request: &Request) -> User {
        let [id, group] = [request.uid(), request.gid()].map(|id| id.unwrap_or(u32::MAX));
        User { id, group, thread: Thread(request.pid()), owns_everything: !self.volume.keeps_owners }
    }

    /// The entry, if its mode gives the caller these rights.
    fn entry_for(&self, request: &Request, number: INodeNo, rights: u16) -> Result<Arc<Entry>> {
        let entry = self.entry(number)?;
        self.user(request).require(&entry, rights).map(|()| entry)
    }

    /// The place, if the caller may take away what is there.
    fn place_to_clear(&self, request: &Request, parent: INodeNo, name: &OsStr) -> Result<ChildName> {
        let place = self.place(parent, name)?;
        let there = self.volume.entries.lock().at(&place);
        self.user(request).require_removal(&place, &there).map(|()| place)
    }

    /// Makes something `special`, or else an empty file.
    fn make(
        &self,
        request: &Request,
        place: Result<ChildName>,
        mode: u32,
        special: Option<Special>,
        reply: ReplyEntry,
    ) {
        let user = self.user(request);
        answer!(
            self,
            request,
            reply,
            |volume, thread| {
                let place = place?;
                let attributes = user.attributes_in(&place.parent, mode, false)?;
                match special {
                    Some(special) => volume.make_special(thread, &place, attributes, special).await,
                    None => Ok(volume.make_file(thread, &place, attributes, true).await?.0),
                }
            },
            |entry| introduce(&entry, reply)
        )
    }

    fn place(&self, parent: INodeNo, name: &OsStr) -> Result<ChildName> {
        Ok(ChildName { parent: self.entry(parent)?, name: name.to_str().ok_or(Errno::EILSEQ)?.into() })
    }
}

/// Linux may remember no name, since another machine can give it to something else at any time.
fn introduce(entry: &Entry, reply: ReplyEntry) {
    reply.entry(&Duration::ZERO, &entry.introduction(), Generation(0));
}

fn file_attributes(
    volume: &Arc<Volume>,
    runtime: &Handle,
    thread: Thread,
    entry: &Arc<Entry>,
    reader: Option<FileHandle>,
) -> Result<FileAttr> {
    volume.watch_for_appends(entry, runtime);
    reader.map_or(Ok(()), |it| volume.admit_read(thread, entry, it)).map(|()| entry.attributes())
}

fn has(flags: i32, flag: OFlags) -> bool {
    flags as u32 & flag.bits() != 0
}

fn rights_to_open(flags: i32) -> u16 {
    let reads = if has(flags, OFlags::WRONLY) && !has(flags, OFlags::RDWR) { 0 } else { READ };
    let writes = if has(flags, OFlags::WRONLY | OFlags::RDWR | OFlags::TRUNC) { WRITE } else { 0 };
    if flags & FMODE_EXEC == 0 { reads | writes } else { SEARCH }
}

fn access(flags: i32) -> Access {
    let writes = has(flags, OFlags::WRONLY | OFlags::RDWR);
    Access { reads: !has(flags, OFlags::WRONLY), writes, appends: has(flags, OFlags::APPEND) }
}

async fn open(volume: &Volume, thread: Thread, entry: &Arc<Entry>, flags: i32) -> Result<FileHandle> {
    let access = access(flags);
    if access.writes && !volume.may_write {
        return Err(Errno::EACCES.into());
    }
    let handle = {
        let mut file = volume.lock(entry).await?;
        if access.writes {
            file.require_not_temporary().await?;
        }
        file.open(thread, access)?
    };
    let mut outcome = volume.note_open(handle, thread, entry, access.reads, has(flags, OFlags::RDWR)).await;
    if outcome.is_ok() && access.reads {
        outcome = volume.announce_size(entry).await;
    }
    if let Err(failure) = outcome {
        volume.openers.remove(handle);
        volume.lock(entry).await?.forget(handle);
        return Err(failure);
    }
    Ok(handle)
}

/// Opens a file that another program has made since Linux found its name free.
async fn open_found(volume: &Volume, user: User, entry: &Arc<Entry>, flags: i32) -> Result<FileHandle> {
    user.require(entry, rights_to_open(flags))?;
    if has(flags, OFlags::TRUNC) {
        if user.id != 0 && entry.has_privileges() {
            volume.drop_privileges(user.thread, entry).await?;
        }
        volume.lock(entry).await?.empty_found(user.thread).await?;
    }
    open(volume, user.thread, entry, flags).await
}

async fn read(
    volume: &Arc<Volume>,
    entry: &Arc<Entry>,
    caller: Caller,
    range: Range<u64>,
    is_direct: bool,
) -> Result<Vec<u8>> {
    // Linux asks for the attributes before any other read, and this is done then.
    if is_direct {
        if volume.directories.is_any_open() && volume.openers.edits(caller.handle) {
            volume.await_directory_locks(caller.thread).await?;
        }
        volume.watch_for_appends(entry, &Handle::current());
    }
    volume.read(entry, caller, range, is_direct).await
}

/// A process that closes any descriptor of a file loses its `fcntl` locks on that file.
async fn close(volume: &Arc<Volume>, entry: &Arc<Entry>, caller: Caller, owner: LockOwner) -> Result<()> {
    volume.openers.note_close(caller.handle);
    let saved = if only_reads(caller.handle) { Ok(()) } else { volume.close(entry, caller).await };
    let kept_locks = require_locks(volume, entry, caller.handle);
    let unlocked =
        volume.drop_locks(entry, |lock| lock.range.kind == LockKind::Fcntl && lock.owner == owner).await;
    // A `flock` goes only after `close` has returned, when its holder may have no maps left to show what it has changed.
    if volume
        .locks
        .find(entry.identity, |lock| lock.handle == caller.handle && lock.range.exclusive)
        .is_some()
    {
        volume.collect_mapped_pages(entry).await?;
    }
    saved.and(kept_locks).and(unlocked)
}

fn require_locks(volume: &Volume, entry: &Entry, handle: FileHandle) -> Result<()> {
    if volume.locks.has_lost(entry.identity, handle) { Err(Errno::EIO.into()) } else { Ok(()) }
}

fn lock(
    request: &Request,
    entry: INodeNo,
    handle: FileHandle,
    owner: LockOwner,
    mode: i32,
    range: FileLock,
) -> Lock {
    let thread = Thread(request.pid());
    let holder = thread.process();
    let range = FileLock { exclusive: mode == F_WRLCK, pid: holder.0, ..range };
    Lock { range, owner, handle, entry, holder, thread, taken_at: Time::default(), is_leaving: false }
}

fn bytes(first_byte: u64, last_byte: u64) -> FileLock {
    FileLock { first_byte, last_byte, ..FileLock::whole(LockKind::Fcntl) }
}

fn fill(reply: &mut ReplyDirectory, listing: &Listing, offset: u64) {
    for ((name, kind, inode), next) in listing.iter().skip(offset as usize).zip(offset + 1..) {
        if reply.add(INodeNo(inode.0), next, *kind, name.as_str()) {
            break;
        }
    }
}
