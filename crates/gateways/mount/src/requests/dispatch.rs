//! One method for each kind of request.
//!
//! For what is not here, `fuser` gives the usual errno of a file system that lacks it.

use super::*;

impl Filesystem for Requests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        for capability in [InitFlags::FUSE_HANDLE_KILLPRIV_V2, InitFlags::FUSE_PARALLEL_DIROPS] {
            // An older Linux does the same in more steps.
            let _ = config.add_capabilities(capability);
        }
        self.maps_direct_handles = config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP).is_ok();
        // Linux queues reads and releases behind this many others, which may all wait for one store that is down. It
        // lowers the number to `max_user_bgreq` unless the mount runs as root.
        let _ = config.set_max_background(u16::MAX);
        // With the last, Linux asks for a file's attributes before each `read`, and drops its pages if they have changed.
        let needed =
            InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS | InitFlags::FUSE_AUTO_INVAL_DATA;
        config.add_capabilities(needed).map(drop).map_err(|_| io::ErrorKind::Unsupported.into())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (place, user) = (self.place(parent, name), self.user(request));
        let allowed = place.as_ref().ok().filter(|it| user.require(&it.parent, SEARCH).is_ok());
        if let Some(entry) = allowed.and_then(|it| self.volume.go_on(user.thread, it)) {
            return introduce(&entry, reply);
        }
        answer!(
            self,
            request,
            reply,
            |volume, thread| {
                volume.await_directory_locks(thread).await?;
                let place = place?;
                // The answer also brings the directory's present mode.
                let found = volume.walk_to(thread, &place).await;
                let allowed = user.require(&place.parent, SEARCH);
                if let (Ok(entry), Err(_)) = (&found, &allowed) {
                    volume.entries.lock().forget(entry.number, 1);
                }
                allowed.and(found)
            },
            |entry| introduce(&entry, reply)
        )
    }

    fn forget(&self, _: &Request, number: INodeNo, times: u64) {
        self.volume.entries.lock().forget(number, times);
    }

    fn getattr(&self, request: &Request, number: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        // Linux names a handle before a `read` or a seek to the end, and not for `fstat`.
        let is_for_editor = handle.is_some_and(|it| self.volume.openers.edits(it));
        let may_be_under_directory_lock = is_for_editor && self.volume.directories.is_any_open();
        let is_for_reading = handle.is_some_and(|it| self.volume.openers.reads(it));
        let has_unread_appends = move |entry: &Entry| is_for_reading && entry.has_appends_to_save();
        let must_wait = |entry: &Entry| {
            may_be_under_directory_lock
                || has_unread_appends(entry)
                || is_for_editor && entry.is_overcounted()
                || entry.file().is_ok_and(|it| it.pages.lock().hold.is_some())
        };
        match self.entry(number) {
            Ok(entry) if must_wait(&entry) && entry.file().is_ok() => answer!(
                self,
                request,
                reply,
                |volume, thread| {
                    if may_be_under_directory_lock {
                        volume.await_directory_locks(thread).await?;
                    }
                    // The read may be served from pages that an append has gone through.
                    if has_unread_appends(&entry) {
                        volume.save(&entry, Occasion::Look(thread)).await?;
                    }
                    if is_for_editor {
                        volume.correct_size(thread, &entry).await;
                    }
                    volume.release_size(&entry).await?;
                    file_attributes(&volume, &Handle::current(), thread, &entry, handle)
                },
                |attributes| reply.attr(&Duration::ZERO, &attributes)
            ),
            Ok(entry) if entry.file().is_ok() => {
                match file_attributes(&self.volume, &self.runtime, Thread(request.pid()), &entry, handle) {
                    Ok(attributes) => reply.attr(&Duration::ZERO, &attributes),
                    Err(failure) => reply.error(failure.report()),
                }
            }
            entry => answer!(
                self,
                request,
                reply,
                |volume, _| {
                    let entry = entry?;
                    if let Kind::Directory(directory) = &entry.kind
                        && !entry.is_removed()
                    {
                        // A directory that is out of reach keeps its last mode.
                        let mode = tokio::time::timeout(PATIENCE, volume.require_in_place(&entry));
                        let _ = tokio::join!(mode, directory.update(&volume));
                    }
                    Ok(entry.attributes())
                },
                |attributes| reply.attr(&Duration::ZERO, &attributes)
            ),
        }
    }

    #[rustfmt::skip]
    fn setattr(
        &self, request: &Request, number: INodeNo, mode: Option<u32>, user: Option<u32>, group: Option<u32>,
        size: Option<u64>, accessed: Option<TimeOrNow>, time: Option<TimeOrNow>, _: Option<SystemTime>,
        handle: Option<FileHandle>, _: Option<SystemTime>, _: Option<SystemTime>, _: Option<SystemTime>,
        _: Option<BsdFileFlags>, drops_privileges: bool, reply: ReplyAttr,
    ) {
        let mode = mode.map(|mode| mode as u16 & 0o7777);
        let mut changes = Changes { mode, user, group, size, accessed, time, handle, drops_privileges };
        let (entry, user) = (self.entry(number), self.user(request));
        answer!(
            self,
            request,
            reply,
            |volume, thread| {
                let entry = entry?;
                user.vet(&entry, &mut changes)?;
                volume.change(thread, &entry, changes).await.map(|()| entry.attributes())
            },
            |attributes| reply.attr(&Duration::ZERO, &attributes)
        )
    }

    #[rustfmt::skip]
    fn mknod(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: u32, _: u32, device: u32, _: Owner, reply: ReplyEntry,
    ) {
        use rustix::fs::FileType as Type;
        let special = match Type::from_raw_mode(mode) {
            Type::RegularFile => None,
            Type::Fifo => Some(Special::Pipe),
            Type::Socket => Some(Special::Socket),
            Type::CharacterDevice => Some(Special::CharacterDevice(device)),
            Type::BlockDevice => Some(Special::BlockDevice(device)),
            _ => return reply.error(Errno::EINVAL),
        };
        self.make(request, self.place(parent, name), mode, special, reply)
    }

    fn symlink(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &std::path::Path,
        _: Owner,
        reply: ReplyEntry,
    ) {
        let Some(target) = target.to_str() else { return reply.error(Errno::EILSEQ) };
        self.make(request, self.place(parent, name), 0o777, Some(Special::Link(target.into())), reply)
    }

    fn readlink(&self, _: &Request, number: INodeNo, reply: ReplyData) {
        match self.entry(number).map(|entry| entry.special.clone()) {
            Ok(Some(Special::Link(target))) => reply.data(target.as_bytes()),
            Ok(_) => reply.error(Errno::EINVAL),
            Err(failure) => reply.error(failure.report()),
        }
    }

    #[rustfmt::skip]
    fn mkdir(&self, request: &Request, parent: INodeNo, name: &OsStr, mode: u32, _: u32, _: Owner, reply: ReplyEntry) {
        let (place, user) = (self.place(parent, name), self.user(request));
        answer!(
            self,
            request,
            reply,
            |volume, thread| {
                let place = place?;
                volume.make_directory(thread, &place, user.attributes_in(&place.parent, mode, true)?).await
            },
            |entry| introduce(&entry, reply)
        )
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let place = self.place_to_clear(request, parent, name);
        answer!(self, request, reply, |volume, thread| volume.remove_file(thread, &place?).await, |()| reply
            .ok())
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let place = self.place_to_clear(request, parent, name);
        answer!(self, request, reply, |volume, thread| volume.remove_directory(thread, &place?).await, |()| {
            reply.ok()
        })
    }

    #[rustfmt::skip]
    fn rename(
        &self, request: &Request, parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr,
        flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        }
        let to = self.place_to_clear(request, new_parent, new_name);
        let from = self.place_to_clear(request, parent, name).and_then(|from| {
            // A directory that gets another parent has its `..` changed.
            let moved = self.volume.entries.lock().at(&from).pop().filter(|it| it.file().is_err() && parent != new_parent);
            moved.map_or(Ok(()), |moved| self.user(request).require(&moved, WRITE)).map(|()| from)
        });
        answer!(self, request, reply, |volume, thread| volume.rename(thread, &from?, &to?, flags.is_empty()).await, |()| reply.ok())
    }

    #[rustfmt::skip]
    fn create(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: u32, _: u32, flags: i32, _: bool, _: Owner,
        reply: ReplyCreate,
    ) {
        let (place, user, caching) = (self.place(parent, name), self.user(request), self.caching(flags));
        answer!(
            self,
            request,
            reply,
            |volume, thread| {
                // The open would be refused too, but would leave an empty file.
                crate::accounts::require_visible(thread)?;
                let place = place?;
                let attributes = user.attributes_in(&place.parent, mode, false)?;
                let (entry, is_new) = volume.make_file(thread, &place, attributes, has(flags, OFlags::EXCL)).await?;
                let opened = match is_new {
                    true => open(&volume, thread, &entry, flags).await,
                    false => open_found(&volume, user, &entry, flags).await,
                };
                Ok((opened.inspect_err(|_| volume.entries.lock().forget(entry.number, 1))?, entry.introduction()))
            },
            |(handle, attributes)| reply.created(&Duration::ZERO, &attributes, Generation(0), handle, caching)
        )
    }

    fn open(
        &self,
        request: &Request,
        number: INodeNo,
        OpenFlags(flags): OpenFlags,
        _: bool,
        reply: ReplyOpen,
    ) {
        let (entry, caching) = (self.entry_for(request, number, rights_to_open(flags)), self.caching(flags));
        answer!(
            self,
            request,
            reply,
            |volume, thread| open(&volume, thread, &entry?, flags).await,
            |handle| reply.opened(handle, caching)
        )
    }

    #[rustfmt::skip]
    fn read(
        &self, request: &Request, number: INodeNo, handle: FileHandle, offset: u64, len: u32, _: OpenFlags,
        owner: Option<LockOwner>, reply: ReplyData,
    ) {
        // Linux names no owner when it reads into its pages.
        let is_direct = owner.is_some();
        let entry = self.entry(number).and_then(|entry| require_locks(&self.volume, &entry, handle).map(|()| entry));
        let (volume, caller) = (self.volume.clone(), Caller { handle, thread: Thread(request.pid()) });
        volume.walks.end(caller.thread);
        // A save reads `/proc`, which may wait for another request's answer.
        let is_quick = is_direct && entry.as_ref().is_ok_and(|it| !it.has_appends_to_save());
        let work = async move {
            match async { read(&volume, &entry?, caller, offset..offset + u64::from(len), is_direct).await }.await {
                Ok(bytes) => reply.data(&bytes),
                Err(failure) => reply.error(failure.report()),
            }
        };
        if is_quick { self.try_at_once(work) } else { self.spawn(work) }
    }

    #[rustfmt::skip]
    fn write(
        &self, request: &Request, number: INodeNo, handle: FileHandle, offset: u64, bytes: &[u8], how: WriteFlags,
        OpenFlags(flags): OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let (entry, len, bytes) = (self.entry(number), bytes.len() as u32, bytes.to_vec());
        let caller = Caller { handle, thread: Thread(request.pid()) };
        let at = match how.contains(WriteFlags::FUSE_WRITE_CACHE) {
            true => Where::Mapped(offset),
            false if has(flags, OFlags::APPEND) => Where::End(offset),
            false => Where::At(offset),
        };
        let drops_privileges = how.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        let how = How { drops_privileges, is_synchronous: flags & nix::libc::O_DSYNC != 0 };
        answer!(self, request, reply, |volume, _| volume.write(&*entry?, caller, at, &bytes, how).await, |()| reply.written(len))
    }

    fn flush(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        let (entry, caller) = (self.entry(number), Caller { handle, thread: Thread(request.pid()) });
        answer!(self, request, reply, |volume, _| close(&volume, &entry?, caller, owner).await, |()| reply
            .ok())
    }

    fn fsync(&self, request: &Request, number: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        let entry = self.entry(number);
        answer!(
            self,
            request,
            reply,
            |volume, thread| volume.save(&*entry?, Occasion::Sync(thread, Some(handle))).await,
            |()| reply.ok()
        )
    }

    #[rustfmt::skip]
    fn release(
        &self, _: &Request, number: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
        reply: ReplyEmpty,
    ) {
        let (Ok(entry), volume) = (self.entry(number), self.volume.clone()) else { return reply.ok() };
        // At once, since `close` has returned already, and the next request may be for this lock.
        volume.locks.note_release(entry.identity, handle);
        let has_pages = entry.file().is_ok_and(|file| file.status.lock().has_mapped_change);
        if has_pages && volume.openers.edits(handle) && entry.has_changes_to_save() {
            volume.add_to_backlog(number, Thread::UNKNOWN);
        }
        volume.openers.remove(handle);
        // The entry stays known while its draft waits for the cluster, even if Linux forgets it.
        let entry = volume.entries.lock().tell(entry);
        self.spawn(async move {
            // No program is left to hear of a failure. A lost draft is logged.
            let _ = tokio::join!(volume.release(&entry, handle), volume.drop_locks(&entry, |it| it.handle == handle));
            volume.entries.lock().forget(entry.number, 1);
        });
        reply.ok()
    }

    #[rustfmt::skip]
    fn getlk(
        &self, request: &Request, number: INodeNo, handle: FileHandle, owner: LockOwner, first: u64, last: u64,
        mode: i32, _: u32, reply: ReplyLock,
    ) {
        let (entry, wanted) = (self.entry(number), lock(request, number, handle, owner, mode, bytes(first, last)));
        answer!(self, request, reply, |volume, _| volume.find_conflict(&*entry?, wanted).await, |found| match found {
            Some(it) => reply.locked(it.first_byte, it.last_byte, if it.exclusive { F_WRLCK } else { F_RDLCK }, it.pid),
            None => reply.locked(first, last, F_UNLCK, 0),
        })
    }

    #[rustfmt::skip]
    fn setlk(
        &self, request: &Request, number: INodeNo, handle: FileHandle, owner: LockOwner, first: u64, last: u64,
        mode: i32, _: u32, blocks: bool, reply: ReplyEmpty,
    ) {
        self.set_lock(request, number, lock(request, number, handle, owner, mode, bytes(first, last)), mode, blocks, reply)
    }

    #[rustfmt::skip]
    fn flock(
        &self, request: &Request, number: INodeNo, handle: FileHandle, owner: LockOwner, mode: i32, _: u32,
        blocks: bool, reply: ReplyEmpty,
    ) {
        let wanted = lock(request, number, handle, owner, mode, FileLock::whole(LockKind::Flock));
        self.set_lock(request, number, wanted, mode, blocks, reply)
    }

    /// Only a wait for a lock can be interrupted.
    fn interrupt(&self, _: &Request, request: RequestId) -> std::result::Result<(), Errno> {
        self.volume.locks.interrupt(request);
        Ok(())
    }

    fn opendir(&self, request: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let (entry, user) = (self.entry(number), self.user(request));
        let handle = FileHandle(self.directories_opened.fetch_add(1, Ordering::Relaxed));
        answer!(
            self,
            request,
            reply,
            |volume, thread| {
                let entry = entry?;
                volume.await_directory_locks(thread).await?;
                volume.require_in_place(&entry).await?;
                user.require(&entry, READ)?;
                volume.directories.open(handle, thread, entry);
                Ok(())
            },
            |()| reply.opened(handle, FopenFlags::empty())
        )
    }

    fn readdir(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let (entry, listings) = (self.entry(number), self.listings.clone());
        let was_read = listings.lock().contains_key(&handle);
        answer!(
            self,
            request,
            reply,
            |volume, thread| {
                if was_read && offset > 0 {
                    return Ok(());
                }
                let entry = entry?;
                if was_read {
                    volume.require_in_place(&entry).await?;
                }
                let listing = volume.list(&entry).await?;
                volume.require_names_as_locked(thread, None).await?;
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
        self.volume.directories.close(handle);
        reply.ok();
    }

    /// Every change to a directory was saved when it was made.
    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn access(&self, request: &Request, number: INodeNo, rights: AccessFlags, reply: ReplyEmpty) {
        let (entry, user) = (self.entry(number), self.user(request));
        answer!(
            self,
            request,
            reply,
            |volume, _| {
                let entry = entry?;
                if entry.file().is_err() && !entry.is_removed() {
                    crate::errors::unless_stale(volume.require_in_place(&entry).await)?;
                }
                user.require(&entry, rights.bits() as u16)
            },
            |()| reply.ok()
        )
    }

    /// The room for drafts, which is the most that one file can take.
    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        match rustix::fs::statvfs(&self.volume.space.scratch) {
            Ok(room) => {
                let (unit, free) = (room.f_frsize as u32, room.f_bavail);
                reply.statfs(room.f_blocks, free, free, 0, 0, unit, MAX_PART_BYTES as u32, unit)
            }
            Err(errno) => reply.error(io::Error::from(errno).into()),
        }
    }
}
