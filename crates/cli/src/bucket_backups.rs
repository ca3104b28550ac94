//! A backup in a bucket. It passes through a local folder, in either direction.
//!
//! ```text
//! current           says whose backup this is, and which generation is whole
//! generation-HEX/   the files of a backup's folder
//! ```
//!
//! A backup uploads a new generation, replaces `current` if that is as it was at the start, and then deletes the
//! generations that were there at the start. So the bucket has the earlier backup, whole, until it has the later one.
//!
//! A command that breaks off leaves its [`Staging`] folder, and the same command goes on from there. A backup then brings
//! that folder up to date, and sends the files that its generation lacks. It keeps that generation only while `current`
//! is unchanged, since another backup that has finished may be deleting it.

use crate::output;
use crate::remote::Remote;
use anyhow::{Context, anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use tablestack_backup::{MANIFEST, Precedent, Progress, is_backups_file};
use tablestack_net::private;
use tablestack_outside::{Listing, Object, Origin, Outside};
use tablestack_protocol::Time;
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_protocol::outside::Url;
use walkdir::WalkDir;

const CURRENT: &str = "current";
const GENERATION: &str = "generation-";
const FILES_AT_ONCE: usize = 4;

#[derive(Serialize, Deserialize)]
struct Current {
    /// The bootstrap of the cluster's history.
    cluster: u64,
    generation: String,
}

/// What the bucket had as a backup began.
pub struct Earlier {
    version: Option<String>,
    objects: Vec<Object>,
}

/// A private folder in `$TMPDIR`, which is locked for as long as this lives.
pub struct Staging {
    top: PathBuf,
    _lock: File,
}

impl Staging {
    pub fn open(verb: &str, url: &Url) -> anyhow::Result<Staging> {
        let (user, hash) = (rustix::process::geteuid().as_raw(), blake3::hash(url.as_str().as_bytes()));
        let top = std::env::temp_dir().join(format!("tablestack-{verb}-{user}-{}", &hash.to_hex()[..16]));
        let open = || {
            DirBuilder::new().recursive(true).mode(0o700).create(&top)?;
            let found = top.symlink_metadata()?;
            ensure!(found.is_dir() && found.uid() == user && found.mode() & 0o077 == 0, "it is not private");
            let lock = File::open(&top)?;
            lock.try_lock().with_context(|| format!("another {verb} of {url} is using it"))?;
            Ok(lock)
        };
        let _lock = open().with_context(|| format!("cannot use {}", top.display()))?;
        Ok(Staging { top, _lock })
    }

    /// The backup's own folder.
    pub fn folder(&self) -> PathBuf {
        self.top.join("backup")
    }

    /// What was noted under this name before, or else `new`.
    fn recall(&self, name: &str, new: String) -> anyhow::Result<String> {
        let path = self.top.join(blake3::hash(name.as_bytes()).to_string());
        if !path.exists() {
            private::write(&path, new.as_bytes())?;
        }
        Ok(fs::read_to_string(path)?)
    }

    /// Empties the folder, unless it was last used for this `purpose`.
    pub fn dedicate(&self, purpose: &str) -> anyhow::Result<()> {
        let path = self.top.join("purpose");
        if fs::read(&path).is_ok_and(|it| it == purpose.as_bytes()) {
            return Ok(());
        }
        if self.folder().exists() {
            fs::remove_dir_all(self.folder())?;
        }
        Ok(private::write(&path, purpose.as_bytes())?)
    }

    /// Removes the folder if the command has succeeded, or has put nothing there.
    pub fn conclude<T>(self, outcome: anyhow::Result<T>) -> anyhow::Result<T> {
        if outcome.is_err() && self.folder().exists() {
            let top = self.top.display();
            output::remark(format!("{top} has what was copied. The same command goes on from there."));
        } else {
            fs::remove_dir_all(&self.top).with_context(|| format!("cannot remove {}", self.top.display()))?;
        }
        outcome
    }
}

impl Remote {
    fn join(&self, suffix: &str) -> anyhow::Result<Url> {
        self.url.join(suffix).map_err(|why| anyhow!("{}/{suffix}: {why}", self.url))
    }

    async fn objects(&self, folder: &Url) -> anyhow::Result<Vec<Object>> {
        let listing = self.persist(async || Ok(self.reach.list(folder, usize::MAX).await?)).await?;
        Ok(listing.map(|Listing { objects, .. }| objects).unwrap_or_default())
    }

    /// It comes with its version.
    async fn current(&self) -> anyhow::Result<Option<(Current, String)>> {
        let read = async || {
            let Some(found) = self.reach.find(&self.join(CURRENT)?).await? else { return Ok(None) };
            let first = self.reach.read(&found.object).try_next().await?.unwrap_or_default();
            let current = serde_json::from_slice(&first);
            Ok(Some((
                current.with_context(|| format!("{} is no backup's", found.object.url))?,
                found.object.version,
            )))
        };
        self.persist(read).await
    }

    pub async fn earlier_backup(&self, cluster: u64) -> anyhow::Result<(Earlier, Option<Precedent>)> {
        let (current, mut objects) = (self.current().await?, self.objects(&self.url).await?);
        if current.as_ref().is_some_and(|(current, _)| current.cluster != cluster) {
            bail!("{} has a backup of another cluster; choose another prefix", self.url);
        }
        objects.retain(|it| self.url.suffix_of(&it.url) != Some(CURRENT));
        let is_ours = |it: &Object| self.url.suffix_of(&it.url).is_some_and(is_generations_key);
        ensure!(
            objects.iter().all(is_ours),
            "{} holds other objects than a backup's; choose another prefix",
            self.url
        );
        let precedent = match &current {
            Some((current, _)) => self.precedent(&current.generation).await?,
            None => None,
        };
        Ok((Earlier { version: current.map(|(_, version)| version), objects }, precedent))
    }

    async fn precedent(&self, generation: &str) -> anyhow::Result<Option<Precedent>> {
        let url = self.join(&format!("{generation}/{MANIFEST}"))?;
        let read = async || {
            let Some(found) = self.reach.find(&url).await? else { return Ok(Vec::new()) };
            Ok(self.reach.read(&found.object).try_collect::<Vec<_>>().await?.concat())
        };
        Ok(Precedent::from_manifest(self.url.as_str(), &self.persist(read).await?)?)
    }

    pub async fn upload_backup(
        &self,
        staging: &Staging,
        cluster: u64,
        earlier: Earlier,
        progress: &dyn Progress,
    ) -> anyhow::Result<()> {
        let new = format!("{GENERATION}{:016x}", rand::random::<u64>());
        let generation = staging.recall(earlier.version.as_deref().unwrap_or_default(), new)?;
        let (folder, mut files) = (&staging.folder(), Vec::new());
        for entry in WalkDir::new(folder) {
            let entry = entry?;
            if entry.file_type().is_file() {
                let url =
                    self.join(&format!("{generation}/{}", entry.path().strip_prefix(folder)?.display()))?;
                files.push((entry.metadata()?.len(), entry.into_path(), url));
            }
        }
        progress.begin("uploading", Some(files.iter().map(|(size, ..)| size).sum()));
        let upload_one = async |(size, path, url): &(u64, PathBuf, Url)| {
            let tag = hash_of(path).await?;
            let over = async || anyhow::Ok(self.reach.find(url).await?.map(|found| found.object.version));
            self.persist(async || self.upload(url, File::open(path)?, *size, &tag, over().await?).await)
                .await?;
            progress.advance(*size);
            anyhow::Ok(())
        };
        stream::iter(&files).map(upload_one).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        let (url, current) = (self.join(CURRENT)?, Current { cluster, generation: generation.clone() });
        let bytes = serde_json::to_vec(&current)?;
        let size = bytes.len() as u64;
        self.persist(async || {
            self.upload(&url, &bytes[..], size, &generation, earlier.version.clone()).await
        })
        .await?;
        let needed = BTreeSet::from_iter(files.iter().map(|(.., url)| url));
        for object in earlier.objects.iter().filter(|it| !needed.contains(&it.url)) {
            self.persist(async || Ok(self.reach.delete(&object.url).await?)).await?;
        }
        Ok(())
    }

    async fn upload(
        &self,
        url: &Url,
        mut source: impl Read,
        size: u64,
        tag: &str,
        over: Option<String>,
    ) -> anyhow::Result<()> {
        let origin = Origin { size, tag: tag.into(), time: Time(0), needs_ticket: false };
        match self.reach.find(url).await? {
            // The answer to an earlier try was lost.
            Some(found) if found.is_copy_of(&origin) => return Ok(()),
            found if found.as_ref().map(|it| &it.object.version) != over.as_ref() => {
                bail!("another backup has been written to {} meanwhile", self.url)
            }
            _ => {}
        }
        let mut upload = self.reach.upload(url, &origin).await?;
        for offset in (0..size).step_by(BLOCK_BYTES) {
            let mut block = vec![0; (size - offset).min(BLOCK_BYTES as u64) as usize];
            source.read_exact(&mut block)?;
            upload.append(block.into()).await?;
        }
        upload.flush().await?;
        Ok(upload.publish(over).await.map(drop)?)
    }

    /// The backup's own checksums show whether a file is missing or damaged.
    pub async fn download_backup(&self, staging: &Staging, progress: &dyn Progress) -> anyhow::Result<()> {
        let (current, _) =
            self.current().await?.with_context(|| format!("{} has no finished backup", self.url))?;
        let (top, folder) = (self.join(&current.generation)?, staging.folder());
        let objects = self.objects(&top).await?;
        let versions = Vec::from_iter(objects.iter().map(|it| (&it.url, &it.version)));
        staging.dedicate(&serde_json::to_string(&versions)?)?;
        progress.begin("downloading", Some(objects.iter().map(|it| it.size).sum()));
        let download_one = async |object: &Object| {
            let path = folder.join(top.suffix_of(&object.url).context("S3 has listed a stranger")?);
            let download = async || {
                if path.metadata().is_ok_and(|it| it.len() == object.size) {
                    return Ok(());
                }
                path.parent().map(fs::create_dir_all).transpose()?;
                let (mut file, mut pieces) = (File::create(&path)?, self.reach.read(object));
                while let Some(piece) = pieces.try_next().await? {
                    file.write_all(&piece).with_context(|| format!("cannot write {}", path.display()))?;
                }
                Ok(file.sync_data()?)
            };
            self.persist(download).await.map(|()| progress.advance(object.size))
        };
        stream::iter(&objects).map(download_one).buffer_unordered(FILES_AT_ONCE).try_collect().await
    }
}

/// Whether a backup can have made the object at this key below its prefix. No other is ever deleted.
fn is_generations_key(key: &str) -> bool {
    key.strip_prefix(GENERATION).and_then(|it| it.split_once('/')).is_some_and(|(number, file)| {
        number.len() == 16 && number.bytes().all(|it| it.is_ascii_hexdigit()) && is_backups_file(file)
    })
}

async fn hash_of(path: &Path) -> anyhow::Result<String> {
    let file = File::open(path)?;
    let hash = move || anyhow::Ok(blake3::Hasher::new().update_reader(file)?.finalize().to_string());
    tokio::task::spawn_blocking(hash).await?
}
