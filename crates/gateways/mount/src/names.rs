//! Looking up, making, moving and removing names. Each is saved before it is answered.
//!
//! Another machine may have moved the directory, and made a new one at its path. And the cluster makes a new name's
//! missing parents, which a file system must not. So each transaction first looks whether the directory is there.

use crate::attributes::{USUAL_MODE, type_of_file};
use crate::errors::{Failure, Result, unless_stale};
use crate::file::{Locked, Occasion};
use crate::process::Thread;
use crate::state::cache::Version;
use crate::state::directory::Directory;
use crate::state::entries::{ChildName, Entry, Kind, Setting};
use crate::state::file::File;
use crate::state::refusals::Step;
use crate::volume::Volume;
use fuser::{Errno, FileType, INodeNo};
use futures::{StreamExt, TryStreamExt, stream};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_client::Error;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileError, FileOp, Node};
use tablestack_protocol::unix::{Attributes, Special};
use tablestack_protocol::{Inode, Name, Path};

/// A change that has not reached its store after this long is refused there.
const FIRST_DEADLINE: Duration = Duration::from_secs(4);

impl Volume {
    pub async fn look_up(&self, thread: Thread, place: &ChildName) -> Result<Arc<Entry>> {
        // The entries that have been given all of the first answer. A busy log's next answer would be newer again.
        let (began, mut caught_up) = (Instant::now(), None::<Vec<INodeNo>>);
        loop {
            let (paths, asked_at) = (self.paths.read().await, Instant::now());
            let (path, node) = (place.path()?, self.find(thread, place).await?);
            let behind = {
                let mut entries = self.entries.lock();
                let mut known = entries.at(place);
                known.retain(|entry| entry.identity == node.first_version());
                // These are left to those who have them open, but their appends must be seen.
                let mut left = Vec::from_iter(known.extract_if(.., |it| it.is_overcounted()));
                left.retain(|entry| entry.has_appends_to_save());
                let is_fresh = |it: &Entry| {
                    it.shows(&node)
                        || caught_up.iter().flatten().any(|number| *number == it.number)
                            && it.require_not_failed().is_ok()
                };
                if known.iter().any(|entry| !is_fresh(entry) && entry.was_saved_since(asked_at))
                    && caught_up.is_some()
                {
                    continue;
                }
                let mut behind = known.clone();
                behind.retain(|it| {
                    !it.shows(&node)
                        && (it.was_saved_since(asked_at)
                            || it.may_catch_up_with(&node)
                                && (it.has_appends_to_save() || self.openers.is_open(it)))
                });
                behind.extend(left);
                if behind.is_empty() || caught_up.is_some() {
                    known.retain(|entry| is_fresh(entry));
                    // A lock can bring an older entry up to date. A newcomer then joins those who work in that one.
                    known.sort_by_cached_key(|it| {
                        let is_locked =
                            self.locks.find(it.identity, |lock| lock.entry == it.number).is_some();
                        (
                            self.is_open_under_a_map(it),
                            it.has_changes_to_save(),
                            is_locked,
                            self.is_open_in_lineage(thread, it),
                        )
                    });
                    return Ok(match known.pop() {
                        Some(entry) if entry.shows(&node) => entries.tell(entry.refreshed(&node, asked_at)),
                        Some(entry) => entries.tell(entry.refreshed(&node, began)),
                        None => entries.add(place, &node, self.kind_of(&path, &node, asked_at, None)),
                    });
                }
                behind
            };
            // All who share a log on this machine are to share its entry, and so see each other's appends.
            drop(paths);
            let numbers = caught_up.insert(Vec::new());
            for entry in behind {
                if self.catch_up_with(thread, &entry, &node).await? {
                    numbers.push(entry.number);
                }
            }
        }
    }

    /// What the cluster has at this place. It takes only the right to read.
    async fn find(&self, thread: Thread, place: &ChildName) -> Result<Node> {
        let (parent, directory) = (place.parent.path()?, place.parent.identity);
        let (path, peek) = (place.path()?, FileOp::Peek { directory, name: place.name.clone() });
        let ask = async |ops| self.client.files().transact_for_all(&path, ops).await.map_err(Error::harmless);
        let found = match ask(vec![FileOp::Stat { path: parent }, peek.clone()]).await.map_err(Failure::from)
        {
            Err(failure) if failure.is_stale() => ask(vec![peek]).await?,
            Err(failure) if failure.is_closed() && directory == Inode::ROOT => {
                return Ok(tablestack_client::files::closed_directory(&place.name));
            }
            found => found?,
        };
        if let [Some(parent), _] = &found[..]
            && parent.inode == directory
        {
            *place.parent.saved_attributes.lock() = parent.attributes();
        }
        let changed_at = |node: &Node| node.moved_at().unwrap_or(node.stamped_at());
        self.require_names_as_locked(thread, found.last().and_then(Option::as_ref).map(changed_at)).await?;
        match &found[..] {
            [.., None] => Err(Errno::ENOENT.into()),
            [Some(parent), Some(node)] if parent.inode == directory => Ok(node.clone()),
            // The name is there, but no path that is known here leads to it.
            _ => Err(Errno::ESTALE.into()),
        }
    }

    /// The entry's path, and what the cluster has there, which is that directory or the newest version of that file.
    /// The caller shares `paths`.
    pub async fn newest(&self, entry: &Entry) -> Result<(Path, Node)> {
        let path = entry.path()?;
        let node = self.client.files().stat(&path).await.map_err(|error| Failure::from(error).or_stale())?;
        if node.first_version() == entry.identity { Ok((path, node)) } else { Err(Errno::ESTALE.into()) }
    }

    /// The newest version of a file, wherever its directory has been moved. The caller shares `paths`.
    pub async fn newest_version(&self, entry: &Entry) -> Result<Node> {
        let ChildName { parent, name } = entry.place().ok_or(Errno::ESTALE)?;
        match self.newest(entry).await {
            Err(failure) if failure.is_stale() => {}
            found => return Ok(found?.1),
        }
        let (files, directory) = (self.client.files(), parent.identity);
        let found = files.transact(&entry.last_path(), vec![FileOp::Peek { directory, name }]).await;
        match found.map_err(Error::harmless)?.filter(|node| node.first_version() == entry.identity) {
            // A deleted directory's names linger for a while.
            Some(node) if !files.is_deleted(directory).await? => Ok(node),
            _ => Err(Errno::ESTALE.into()),
        }
    }

    /// Fails with `ESTALE` if another machine has moved or removed the directory. Refreshes its mode and owner.
    pub async fn require_in_place(&self, directory: &Entry) -> Result<()> {
        let _paths = self.paths.read().await;
        let (_, node) = self.newest(directory).await?;
        *directory.saved_attributes.lock() = node.attributes();
        Ok(())
    }

    pub async fn list(&self, directory: &Entry) -> Result<Vec<(Name, FileType, Inode)>> {
        // Programs take `ENOENT` for the end of a listing.
        let path = directory.path().map_err(|_| Errno::ESTALE)?;
        let kind = |node: &Node| {
            if node.is_directory() { FileType::Directory } else { type_of_file(node.special()) }
        };
        let entries = self.client.files().list_found(&path, directory.identity);
        let parent = directory.place().map_or(Inode::ROOT, |place| place.parent.identity);
        let dots = [(".", directory.identity), ("..", parent)]
            .map(|(name, inode)| Ok((name.into(), FileType::Directory, inode)));
        let entries = entries.map_ok(|entry| (entry.name, kind(&entry.node), entry.node.first_version()));
        let listed = stream::iter(dots).chain(entries).try_collect().await;
        listed.map_err(|error| Failure::from(error).or_stale())
    }

    pub async fn make_directory(
        &self,
        thread: Thread,
        place: &ChildName,
        attributes: Attributes,
    ) -> Result<Arc<Entry>> {
        self.make(thread, place, attributes, |path| FileOp::MakeDirectory { path, existing_ok: false }).await
    }

    pub async fn make_special(
        &self,
        thread: Thread,
        place: &ChildName,
        attributes: Attributes,
        special: Special,
    ) -> Result<Arc<Entry>> {
        self.make(thread, place, attributes, |path| FileOp::MakeSpecial { path, special: special.into() })
            .await
    }

    /// Unless it is `exclusive`, a file that another machine has just made will do. Also returns whether the file is new.
    pub async fn make_file(
        &self,
        thread: Thread,
        place: &ChildName,
        attributes: Attributes,
        exclusive: bool,
    ) -> Result<(Arc<Entry>, bool)> {
        let empty_file = |path| FileOp::Write { path, content: NewContent::Empty, replace: false };
        loop {
            match self.make(thread, place, attributes, empty_file).await {
                Err(failure) if !exclusive && matches!(failure.refusal(), Some(FileError::Exists(_))) => {}
                made => return Ok((made?, true)),
            }
            match self.look_up(thread, place).await {
                // That file has been deleted again, as lock files are.
                Err(Failure::Plain(errno)) if errno == Errno::ENOENT && !thread.is_dying() => {}
                found => return Ok((found?, false)),
            }
        }
    }

    pub async fn remove_file(&self, thread: Thread, place: &ChildName) -> Result<()> {
        self.await_turn(thread, Step::Remove).await?;
        let doomed = self.entries.lock().at(place);
        self.save_under_locks_on(&doomed).await?;
        let _doomed = self.prepare_to_lose(&doomed).await?;
        let _paths = self.paths.read().await;
        self.remove(thread, place, vec![FileOp::Delete { path: place.path()?, recursive: false }]).await
    }

    pub async fn remove_directory(&self, thread: Thread, place: &ChildName) -> Result<()> {
        self.await_turn(thread, Step::Remove).await?;
        let _paths = self.paths.read().await;
        self.remove(thread, place, self.client.files().removal_if_empty(&place.path()?).await?).await
    }

    pub async fn rename(
        &self,
        thread: Thread,
        from: &ChildName,
        to: &ChildName,
        replace: bool,
    ) -> Result<()> {
        self.await_turn(thread, Step::Remove).await?;
        let [moved, doomed] = [from, to].map(|place| self.entries.lock().at(place));
        self.save_under_locks_on(&[&moved[..], &doomed].concat()).await?;
        // Whoever writes a file and then renames it wants it to appear whole. A writer whom another machine has
        // overtaken hears of that when it closes.
        for entry in moved.iter().filter(|entry| entry.file().is_ok()) {
            self.save_to_move(entry, Occasion::Sync(thread, None)).await?;
            if !doomed.is_empty() && moved.last().is_some_and(|newest| newest.number == entry.number) {
                self.require_fit_to_replace(thread, entry)?;
            }
        }
        let is_directory = moved.iter().any(|entry| entry.file().is_err());
        if is_directory {
            for entry in self.openers.within(&from.path()?) {
                self.save_to_move(&entry, Occasion::Order(thread)).await?;
            }
        }
        let _doomed = self.prepare_to_lose(&doomed).await?;
        let _paths = self.paths.write().await;
        let (source, target) = (from.path()?, to.new_path()?);
        let looks = vec![
            FileOp::Stat { path: source.clone() },
            FileOp::Peek { directory: to.parent.identity, name: to.name.clone() },
        ];
        let rename = vec![FileOp::Rename { from: source, to: target.clone(), replace }];
        let found = match self.transact(thread, &[to, from], [&looks[..], &rename].concat()).await {
            // A directory may take the place of an empty one.
            Err(failure)
                if replace && is_directory && matches!(failure.refusal(), Some(FileError::Exists(_))) =>
            {
                let removal = self.client.files().removal_if_empty(&target).await?;
                self.transact(thread, &[to, from], [looks, removal, rename].concat()).await?
            }
            found => found?,
        };
        let [Some(moved), replaced] = &found[..] else { return Err(Errno::EIO.into()) };
        let mut entries = self.entries.lock();
        // Linux may know one file by two numbers, and then passes on its move onto itself.
        if let Some(replaced) = replaced.as_ref().filter(|replaced| replaced.inode != moved.inode) {
            entries.remove(to, replaced.first_version());
        }
        entries.rename(from, to, moved.first_version());
        Ok(())
    }

    async fn save_to_move(&self, entry: &Entry, occasion: Occasion) -> Result<()> {
        if self.openers.is_edited(entry) {
            self.drop_pages(entry).await?;
        }
        unless_stale(self.save(entry, occasion).await)
    }

    /// Returns the changed node.
    pub async fn set(&self, thread: Thread, entry: &Entry, setting: Setting) -> Result<Node> {
        let _paths = self.paths.read().await;
        let (path, mut inode) = (entry.path()?, entry.version());
        let mut directory = None;
        loop {
            let ops = set_and_stat(FileOp::Expect { path: path.clone(), inode }, setting, &path);
            let ops = directory.map(FileOp::InDirectory).into_iter().chain(ops).collect();
            match self.fenced(thread, ops, |ops| self.client.files().transact(&path, ops)).await {
                // A file that is being written follows its directory, as its save does.
                Err(failure) if failure.is_stale() && self.openers.is_written(entry) => {
                    inode = self.newest_version(entry).await?.inode;
                    directory = entry.place().map(|it| it.parent.identity);
                }
                Err(failure) if failure.was_replaced() => inode = self.newest(entry).await?.1.inode,
                found => {
                    let node = found.map_err(Failure::or_stale)?.ok_or(Errno::EIO)?;
                    *entry.saved_attributes.lock() = node.attributes();
                    return Ok(node);
                }
            }
        }
    }

    async fn make(
        &self,
        thread: Thread,
        place: &ChildName,
        attributes: Attributes,
        op: impl FnOnce(Path) -> FileOp,
    ) -> Result<Arc<Entry>> {
        self.await_turn(thread, Step::Make).await?;
        let _paths = self.paths.read().await;
        let (path, asked_at) = (place.new_path()?, Instant::now());
        // The usual mode takes no room in the row.
        let attributes =
            Attributes { mode: attributes.mode.filter(|&mode| mode != USUAL_MODE), ..attributes };
        let ops = set_and_stat(op(path.clone()), Setting { attributes, time: None }, &path);
        let node = self.transact(thread, &[place], ops).await?.pop().flatten().ok_or(Errno::EIO)?;
        Ok(self.entries.lock().add(place, &node, self.kind_of(&path, &node, asked_at, Some(Instant::now()))))
    }

    async fn remove(&self, thread: Thread, place: &ChildName, removal: Vec<FileOp>) -> Result<()> {
        let ops = [vec![FileOp::Stat { path: place.path()? }], removal].concat();
        let removed = self.transact(thread, &[place], ops).await?.pop().flatten().ok_or(Errno::EIO)?;
        self.entries.lock().remove(place, removed.first_version());
        Ok(())
    }

    /// Runs `ops` near the first of these places, unless the directory of one is no longer at its path.
    async fn transact(
        &self,
        thread: Thread,
        places: &[&ChildName],
        ops: Vec<FileOp>,
    ) -> Result<Vec<Option<Node>>> {
        let (mut guards, mut directories) = (Vec::new(), Vec::new());
        for place in places {
            guards.extend(place.guard()?);
            directories.push(place.parent.path()?);
        }
        let (files, path) = (self.client.files(), places[0].path()?);
        // A directory's names stay where it is made. Those at the top would otherwise all be on the root's partition.
        let (makes_directory, ops) =
            (matches!(ops.first(), Some(FileOp::MakeDirectory { .. })), [guards, ops].concat());
        let found = match makes_directory {
            true => self.fenced(thread, ops, |ops| files.transact_within(&path, ops)).await,
            false => self.fenced(thread, ops, |ops| files.transact_for_all(&path, ops)).await,
        };
        found.map_err(|failure| directories.iter().fold(failure, Failure::within))
    }

    /// Has `run` make a transaction that fails if the thread has lost a lock. A stalled transaction is made again
    /// only for a thread that still waits, so it cannot undo what followed a timeout or a kill.
    pub async fn fenced<T, F: Future<Output = tablestack_client::Result<T>>>(
        &self,
        thread: Thread,
        ops: Vec<FileOp>,
        run: impl Fn(Vec<FileOp>) -> F,
    ) -> Result<T> {
        let (fence, mut patience) = (self.fence(thread, None), FIRST_DEADLINE);
        loop {
            // Nothing may take effect after the call has timed out.
            patience = patience.min(self.client.timeout());
            let guards = fence.step()?.into_iter().chain([FileOp::Before(self.now().after(patience))]);
            // This follows the deadline, in case the machine freezes in between.
            self.await_lease(thread).await?;
            match run(guards.chain(ops.clone()).collect()).await {
                Err(error) if error.is(FileError::TooLate) && thread.is_dying() => {
                    return Err(Errno::EINTR.into());
                }
                Err(error) if error.is(FileError::TooLate) => fence.renew().await?,
                outcome => return Ok(outcome?),
            }
            patience *= 2;
        }
    }

    /// Locks a file that is about to be deleted or replaced, so that it is not opened or saved until its name has gone.
    async fn prepare_to_lose<'a>(&'a self, entries: &'a [Arc<Entry>]) -> Result<Vec<Locked<'a>>> {
        let mut files = Vec::new();
        for entry in entries.iter().filter(|entry| entry.file().is_ok()) {
            let mut file = self.lock(entry).await?;
            // A version that another machine has replaced is beyond keeping.
            unless_stale(file.keep_for_handles().await)?;
            files.push(file);
        }
        Ok(files)
    }

    fn kind_of(&self, path: &Path, node: &Node, asked_at: Instant, saved_at: Option<Instant>) -> Kind {
        match node.is_directory() {
            true => Kind::Directory(Directory::new(node.inode, node.created_at)),
            false => Kind::File(File::new(Version::new(&self.client, path, node), asked_at, saved_at).into()),
        }
    }
}

fn set_and_stat(first: FileOp, setting: Setting, path: &Path) -> Vec<FileOp> {
    [first].into_iter().chain(setting.steps(path)).chain([FileOp::Stat { path: path.clone() }]).collect()
}
