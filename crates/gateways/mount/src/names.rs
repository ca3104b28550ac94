//! Looking up, making, moving and removing names. Each is saved before it is answered.
//!
//! The cluster makes a new name's missing parents, and a file system must not. So whatever makes a name
//! looks at its parent first, in the same transaction.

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
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileError, FileOp, Node};
use tablestack_protocol::{Name, Path, Time};

impl Volume {
    pub async fn look_up(&self, place: &ChildName) -> Result<Arc<Entry>> {
        let _paths = self.paths.read().await;
        let path = place.path()?;
        loop {
            let asked_at = Instant::now();
            let found = self.client.files().stat(&path).await;
            let mut entries = self.entries.lock();
            let Some(known) = entries.at(place) else {
                return Ok(entries.add(place, self.kind_of(&path, &found?, None)));
            };
            let is_current = match &known.kind {
                Kind::Directory { time } => found.as_ref().is_ok_and(|node| {
                    *time.lock() = node.created_at;
                    node.is_directory()
                }),
                Kind::File(file) => match (&mut *file.status.lock(), &found) {
                    (status, _) if status.overtaken => false,
                    // This machine sees its own writes.
                    (status, _) if status.change.is_some() => true,
                    (status, Ok(node)) if node.inode == status.version => {
                        status.time = node.created_at;
                        true
                    }
                    (status, _) if status.saved_at >= Some(asked_at) => continue,
                    _ => false,
                },
            };
            return Ok(match is_current {
                true => entries.tell(known),
                false => entries.add(place, self.kind_of(&path, &found?, None)),
            });
        }
    }

    pub async fn list(&self, directory: &Entry) -> Result<Vec<(Name, FileType)>> {
        let found = {
            let _paths = self.paths.read().await;
            self.client.files().list(&directory.path()?).await.map_err(Failure::from)
        };
        // Linux remembers a directory for a moment. This makes it look again.
        let entries =
            found.map_err(|failure| if failure.is_stale() { Errno::ESTALE.into() } else { failure })?;
        let kind =
            |node: &Node| if node.is_directory() { FileType::Directory } else { FileType::RegularFile };
        Ok(entries.map_ok(|entry| (entry.name, kind(&entry.node))).try_collect().await?)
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
        let _doomed = self.prepare_to_lose(doomed.as_deref()).await?;
        let _paths = self.paths.read().await;
        self.client.files().delete(&place.path()?, false).await?;
        self.entries.lock().remove(place);
        Ok(())
    }

    pub async fn remove_directory(&self, place: &ChildName) -> Result<()> {
        let _paths = self.paths.read().await;
        self.client.files().remove_empty_directory(&place.path()?).await?;
        self.entries.lock().remove(place);
        Ok(())
    }

    pub async fn rename(&self, from: &ChildName, to: &ChildName, replace: bool) -> Result<()> {
        let [moved, doomed] = [from, to].map(|place| self.entries.lock().at(place));
        let is_directory = moved.as_ref().is_some_and(|entry| entry.file().is_err());
        // Whoever writes a file and then renames it wants it to appear whole.
        if let Some(moved) = moved.filter(|_| !is_directory) {
            self.lock(&moved).await?.save().await?;
        }
        let _doomed = self.prepare_to_lose(doomed.as_deref()).await?;
        let _paths = self.paths.write().await;
        let (files, source, target) = (self.client.files(), from.path()?, to.path()?);
        let rename = FileOp::Rename { from: source, to: target.clone(), replace };
        let ops = vec![FileOp::Stat { path: to.parent.path()? }, rename];
        match files.transact(&target, ops.clone()).await.map_err(Failure::from) {
            // A directory may take the place of an empty one.
            Err(failure)
                if replace && is_directory && matches!(failure.refusal(), Some(FileError::Exists(_))) =>
            {
                files.transact(&target, [files.removal_if_empty(&target).await?, ops].concat()).await?
            }
            moved => moved?,
        };
        self.entries.lock().rename(from, to);
        Ok(())
    }

    /// Sets an entry's time to `at`, or to the present if that is `None`. Returns the time that was set.
    pub async fn set_time(&self, entry: &Entry, at: Option<Time>) -> Result<Time> {
        let _paths = self.paths.read().await;
        let path = entry.path()?;
        let ops = vec![FileOp::SetTime { path: path.clone(), at }, FileOp::Stat { path: path.clone() }];
        Ok(self.client.files().transact(&path, ops).await?.ok_or(Errno::EIO)?.created_at)
    }

    async fn make(&self, place: &ChildName, op: impl FnOnce(Path) -> FileOp) -> Result<Arc<Entry>> {
        let _paths = self.paths.read().await;
        let (parent, path) = (place.parent.path()?, place.path()?);
        let ops = vec![FileOp::Stat { path: parent }, op(path.clone()), FileOp::Stat { path: path.clone() }];
        let node = self.client.files().transact(&path, ops).await?.ok_or(Errno::EIO)?;
        Ok(self.entries.lock().add(place, self.kind_of(&path, &node, Some(Instant::now()))))
    }

    /// Locks a file that is about to be deleted or replaced, so that it is not opened or saved until its name has gone.
    async fn prepare_to_lose<'a>(&'a self, entry: Option<&'a Entry>) -> Result<Option<Locked<'a>>> {
        let Some(entry) = entry.filter(|entry| entry.file().is_ok()) else { return Ok(None) };
        let mut file = self.lock(entry).await?;
        file.keep_for_handles().await?;
        Ok(Some(file))
    }

    fn kind_of(&self, path: &Path, node: &Node, saved_at: Option<Instant>) -> Kind {
        match node.is_directory() {
            true => Kind::Directory { time: Mutex::new(node.created_at) },
            false => Kind::File(File::new(Version::new(&self.client, path, node), node.created_at, saved_at)),
        }
    }
}
