//! Looking up, making, moving and removing names. Each is saved before it is answered.
//!
//! Another machine may have moved the directory, and made a new one at its path. And the cluster makes a new name's
//! missing parents, which a file system must not. So each transaction first looks whether the directory is there.

use crate::Volume;
use crate::cache::Version;
use crate::entries::{ChildName, Entry, Kind};
use crate::errors::{Failure, Result};
use crate::file::{File, Locked};
use fuser::{Errno, FileType};
use futures::TryStreamExt;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Instant;
use tablestack_client::Error;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileError, FileOp, Node};
use tablestack_protocol::{Name, Path, Time};

impl Volume {
    pub async fn look_up(&self, place: &ChildName) -> Result<Arc<Entry>> {
        let mut has_saved_appends = false;
        loop {
            let (paths, asked_at) = (self.paths.read().await, Instant::now());
            let (path, node) = (place.path()?, self.find(place).await?);
            let behind = {
                let mut entries = self.entries.lock();
                let mut known = entries.at(place);
                known.retain(|entry| entry.identity == node.first_version());
                if known.iter().any(|entry| !entry.shows(&node) && entry.was_saved_since(asked_at)) {
                    continue;
                }
                let behind = known.iter().filter(|entry| !entry.shows(&node) && entry.has_appends_to_save());
                let behind: Vec<_> = behind.cloned().collect();
                if behind.is_empty() || has_saved_appends {
                    return Ok(match known.into_iter().rfind(|entry| entry.shows(&node)) {
                        Some(entry) => entries.tell(entry.with_time_of(&node)),
                        None => entries.add(place, node.first_version(), self.kind_of(&path, &node, None)),
                    });
                }
                behind
            };
            // This machine is to see its own appends, and also what another has saved. Only a new version has both.
            drop(paths);
            for entry in behind {
                self.lock(&entry).await?.save_appends().await;
            }
            has_saved_appends = true;
        }
    }

    /// What the cluster has at this place. It takes only the right to read.
    async fn find(&self, place: &ChildName) -> Result<Node> {
        let (parent, directory) = (place.parent.path()?, place.parent.identity);
        let (path, peek) = (place.path()?, FileOp::Peek { directory, name: place.name.clone() });
        let ask = async |ops| self.client.files().transact_for_all(&path, ops).await.map_err(Error::harmless);
        let found = match ask(vec![FileOp::Stat { path: parent }, peek.clone()]).await.map_err(Failure::from)
        {
            Err(failure) if failure.is_stale() => ask(vec![peek]).await?,
            found => found?,
        };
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

    /// Fails with `ESTALE` if another machine has moved or removed the directory.
    pub async fn require_in_place(&self, directory: &Entry) -> Result<()> {
        let _paths = self.paths.read().await;
        self.newest(directory).await.map(drop)
    }

    pub async fn list(&self, directory: &Entry) -> Result<Vec<(Name, FileType)>> {
        // Programs take `ENOENT` for the end of a listing.
        let path = directory.path().map_err(|_| Errno::ESTALE)?;
        let kind =
            |node: &Node| if node.is_directory() { FileType::Directory } else { FileType::RegularFile };
        let entries = self.client.files().list_found(&path, directory.identity);
        let listed = entries.map_ok(|entry| (entry.name, kind(&entry.node))).try_collect().await;
        listed.map_err(|error| Failure::from(error).or_stale())
    }

    pub async fn make_directory(&self, place: &ChildName) -> Result<Arc<Entry>> {
        self.make(place, |path| FileOp::MakeDirectory { path, existing_ok: false }).await
    }

    /// Unless it is `exclusive`, a file that another machine has just made will do.
    pub async fn make_file(&self, place: &ChildName, exclusive: bool) -> Result<Arc<Entry>> {
        match self
            .make(place, |path| FileOp::Write { path, content: NewContent::Empty, replace: false })
            .await
        {
            Err(failure) if !exclusive && matches!(failure.refusal(), Some(FileError::Exists(_))) => {
                self.look_up(place).await
            }
            made => made,
        }
    }

    pub async fn remove_file(&self, place: &ChildName) -> Result<()> {
        let doomed = self.entries.lock().at(place);
        let _doomed = self.prepare_to_lose(&doomed).await?;
        let _paths = self.paths.read().await;
        self.remove(place, vec![FileOp::Delete { path: place.path()?, recursive: false }]).await
    }

    pub async fn remove_directory(&self, place: &ChildName) -> Result<()> {
        let _paths = self.paths.read().await;
        self.remove(place, self.client.files().removal_if_empty(&place.path()?).await?).await
    }

    pub async fn rename(&self, from: &ChildName, to: &ChildName, replace: bool) -> Result<()> {
        let [moved, doomed] = [from, to].map(|place| self.entries.lock().at(place));
        // Whoever writes a file and then renames it wants it to appear whole. A writer whom another machine has
        // overtaken hears of that when it closes.
        for entry in moved.iter().filter(|entry| entry.file().is_ok()) {
            unless_stale(self.lock(entry).await?.sync(None).await)?;
        }
        let is_directory = moved.iter().any(|entry| entry.file().is_err());
        let _doomed = self.prepare_to_lose(&doomed).await?;
        let _paths = self.paths.write().await;
        let (source, target) = (from.path()?, to.new_path()?);
        let looks = vec![
            FileOp::Stat { path: source.clone() },
            FileOp::Peek { directory: to.parent.identity, name: to.name.clone() },
        ];
        let rename = vec![FileOp::Rename { from: source, to: target.clone(), replace }];
        let found = match self.transact(&[to, from], [&looks[..], &rename].concat()).await {
            // A directory may take the place of an empty one.
            Err(failure)
                if replace && is_directory && matches!(failure.refusal(), Some(FileError::Exists(_))) =>
            {
                let removal = self.client.files().removal_if_empty(&target).await?;
                self.transact(&[to, from], [looks, removal, rename].concat()).await?
            }
            found => found?,
        };
        let [Some(moved), replaced] = &found[..] else { return Err(Errno::EIO.into()) };
        let mut entries = self.entries.lock();
        replaced.iter().for_each(|replaced| entries.remove(to, replaced.first_version()));
        entries.rename(from, to, moved.first_version());
        Ok(())
    }

    /// Sets an entry's time to `at`, or to the present if that is `None`. Returns the time that was set.
    pub async fn set_time(&self, entry: &Entry, at: Option<Time>) -> Result<Time> {
        let _paths = self.paths.read().await;
        let (path, mut inode) = (entry.path()?, entry.version());
        loop {
            let ops = vec![
                FileOp::Expect { path: path.clone(), inode },
                FileOp::SetTime { path: path.clone(), at },
                FileOp::Stat { path: path.clone() },
            ];
            match self.client.files().transact(&path, ops).await.map_err(Failure::from) {
                Err(failure) if failure.was_replaced() => inode = self.newest(entry).await?.1.inode,
                found => return Ok(found.map_err(Failure::or_stale)?.ok_or(Errno::EIO)?.created_at),
            }
        }
    }

    async fn make(&self, place: &ChildName, op: impl FnOnce(Path) -> FileOp) -> Result<Arc<Entry>> {
        let _paths = self.paths.read().await;
        let path = place.new_path()?;
        let ops = vec![op(path.clone()), FileOp::Stat { path: path.clone() }];
        let node = self.transact(&[place], ops).await?.pop().flatten().ok_or(Errno::EIO)?;
        Ok(self.entries.lock().add(place, node.inode, self.kind_of(&path, &node, Some(Instant::now()))))
    }

    async fn remove(&self, place: &ChildName, removal: Vec<FileOp>) -> Result<()> {
        let ops = [vec![FileOp::Stat { path: place.path()? }], removal].concat();
        let removed = self.transact(&[place], ops).await?.pop().flatten().ok_or(Errno::EIO)?;
        self.entries.lock().remove(place, removed.first_version());
        Ok(())
    }

    /// Runs `ops` near the first of these places, unless the directory of one is no longer at its path.
    async fn transact(&self, places: &[&ChildName], ops: Vec<FileOp>) -> Result<Vec<Option<Node>>> {
        let (mut guards, mut directories) = (Vec::new(), Vec::new());
        for place in places {
            guards.extend(place.guard()?);
            directories.push(place.parent.path()?);
        }
        let (files, path) = (self.client.files(), places[0].path()?);
        // A directory's names stay where it is made. Those at the top would otherwise all be on the root's partition.
        let found = match ops.first() {
            Some(FileOp::MakeDirectory { .. }) => files.transact_within(&path, [guards, ops].concat()).await,
            _ => files.transact_for_all(&path, [guards, ops].concat()).await,
        };
        found.map_err(|error| directories.iter().fold(error.into(), Failure::within))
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

    fn kind_of(&self, path: &Path, node: &Node, saved_at: Option<Instant>) -> Kind {
        match node.is_directory() {
            true => Kind::Directory { time: Mutex::new(node.created_at) },
            false => Kind::File(
                File::new(Version::new(&self.client, path, node), node.created_at, saved_at).into(),
            ),
        }
    }
}

fn unless_stale(outcome: Result<()>) -> Result<()> {
    outcome.or_else(|failure| if failure.is_stale() { Ok(()) } else { Err(failure) })
}
