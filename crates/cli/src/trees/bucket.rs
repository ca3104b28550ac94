//! `fs put` and `fs get`, with a URL for the local side.
//!
//! To compare bytes would cost as much as to copy them, so each copy bears a mark of its source's version instead. A
//! file's mark is the fraction of a second in its time, and an object's is in its metadata.

use super::stored;
use super::tally::Tally;
use crate::Global;
use crate::remote::{FILES_AT_ONCE, Remote};
use anyhow::{Context, bail};
use futures::{StreamExt, TryStreamExt, stream};
use std::io;
use std::pin::pin;
use tablestack_client::files::WriteOptions;
use tablestack_client::{Client, Error};
use tablestack_outside::{Object, Origin, Outside, OutsideError};
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::outside::Url;
use tablestack_protocol::{Path, Time, codec};
use tokio_util::io::StreamReader;

const MICROS: u64 = 1_000_000;

pub struct Transfer<'a> {
    client: &'a Client,
    global: &'a Global,
    remote: Remote,
    tally: Tally,
}

impl<'a> Transfer<'a> {
    pub fn new(client: &'a Client, global: &'a Global, url: Url) -> anyhow::Result<Transfer<'a>> {
        Ok(Transfer { client, global, remote: Remote::new(url, global)?, tally: Tally::new() })
    }

    pub async fn put(&self, path: &Path, replace: bool, recursive: bool) -> anyhow::Result<()> {
        let Remote { reach, url, .. } = &self.remote;
        let listing = match recursive {
            true => self.remote.persist(async || Ok(reach.list(url, usize::MAX).await?)).await?,
            false => None,
        };
        let Some(listing) = listing.filter(|it| !it.objects.is_empty() || !it.folders.is_empty()) else {
            let put =
                self.remote.persist(async || self.put_object(self.find(url).await?, path, replace).await);
            return match put.await {
                Err(error) if !replace && matches!(file_error(&error), Some(FileError::Exists(_))) => {
                    bail!("{error}; --force replaces a file")
                }
                put => put.map(drop),
            };
        };
        let target = |it: &Url| {
            let path = format!("{}/{}", path.as_str().trim_end_matches('/'), url.suffix_of(it).unwrap_or(""));
            anyhow::Ok(path.parse::<Path>()?)
        };
        self.client.files().make_directory(path, true).await?;
        for folder in listing.folders.iter().filter(|&it| it != url) {
            let make = async { Ok(self.client.files().make_directory(&target(folder)?, true).await?) };
            self.count(folder, make.await.map(|()| None))?;
        }
        self.tally.bar.set_length(listing.objects.iter().map(|it| it.size).sum());
        let put_one = async |object: Object| {
            let (url, mut listed) = (object.url.clone(), Some(object));
            let copy = async || {
                let object = match listed.take() {
                    Some(object) => object,
                    None => self.find(&url).await?,
                };
                let path = target(&url)?;
                let is_copy = |node: Node| {
                    node.created_at == marked_time(&object)
                        && node.content.is_some_and(|it| it.size() == object.size)
                };
                if self.client.files().stat(&path).await.is_ok_and(is_copy) {
                    return Ok(self.skip(object.size));
                }
                self.put_object(object, &path, true).await.map(Some)
            };
            self.count(&url, self.remote.persist(copy).await)
        };
        let copies = stream::iter(listing.objects).map(put_one).buffer_unordered(FILES_AT_ONCE);
        copies.try_collect::<()>().await?;
        self.tally.report(self.global)
    }

    async fn find(&self, url: &Url) -> anyhow::Result<Object> {
        let found = self.remote.reach.find(url).await?;
        Ok(found.with_context(|| format!("there is no object {url}; --recursive copies a folder"))?.object)
    }

    async fn put_object(&self, object: Object, path: &Path, replace: bool) -> anyhow::Result<u64> {
        self.tally.bar.length().is_none().then(|| self.tally.bar.set_length(object.size));
        let pieces = self.remote.reach.read(&object).inspect_ok(|it| self.advance(it.len()));
        let source = StreamReader::new(pieces.map_err(io::Error::other));
        let options = WriteOptions { replace, expected_size: Some(object.size) };
        match self.client.files().write_dated(path, source, options, Some(marked_time(&object))).await {
            Err(Error::Local(error)) => Err(error.downcast::<OutsideError>()?.into()),
            written => Ok(written?),
        }
    }

    pub async fn get(&self, path: &Path, node: Node, recursive: bool) -> anyhow::Result<()> {
        if let Some(content) = &node.content {
            self.tally.bar.set_length(content.size());
            return self
                .remote
                .persist(async || self.get_file(path, &node, &self.remote.url).await)
                .await
                .map(drop);
        }
        if !recursive {
            bail!("{}; --recursive copies it", FileError::IsADirectory(path.to_string()));
        }
        let on_gone = |path: &Path, error| self.tally.failed(path.as_str().as_ref(), error);
        let mut files = stored::list(self.client, (path.clone(), node.inode), |_| true, on_gone).await?;
        files.retain(|(_, node)| !node.is_directory());
        self.tally.bar.set_length(files.iter().flat_map(|(_, node)| &node.content).map(|it| it.size()).sum());
        let get_one = async |(file, node): (Path, Node)| {
            let copy = async || {
                node.require_not_special(file.as_str())?;
                let url = self.remote.url.join(file.as_str()[path.as_str().len()..].trim_start_matches('/'));
                self.get_file(&file, &node, &url.map_err(anyhow::Error::msg)?).await
            };
            self.count(&file, self.remote.persist(copy).await)
        };
        stream::iter(files).map(get_one).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        self.tally.report(self.global)
    }

    /// Returns the size, unless the object was a copy of this version already.
    async fn get_file(&self, path: &Path, node: &Node, url: &Url) -> anyhow::Result<Option<u64>> {
        let content = node.content.clone().context("it is no file")?;
        let tag = blake3::hash(&codec::encode(&(&content, node.inode, node.created_at))).to_string();
        let origin = Origin { size: content.size(), tag, time: node.created_at, needs_ticket: false };
        let before = self.remote.reach.find(url).await?;
        if before.as_ref().is_some_and(|found| found.is_copy_of(&origin)) {
            return Ok(self.skip(origin.size));
        }
        let mut upload = self.remote.reach.upload(url, &origin).await?;
        let file = self.client.files().open_node(path, node.clone())?;
        let mut pieces = pin!(file.stream(0..u64::MAX));
        while let Some(piece) = pieces.try_next().await? {
            self.advance(piece.len());
            upload.append(piece).await?;
        }
        upload.flush().await?;
        upload.publish(before.map(|found| found.object.version)).await?;
        Ok(Some(origin.size))
    }

    fn advance(&self, bytes: usize) {
        self.tally.bar.inc(bytes as u64);
    }

    fn skip(&self, size: u64) -> Option<u64> {
        self.tally.bar.inc(size);
        self.tally.unchanged();
        None
    }

    /// A tree's copy goes on without one file, but not without the cluster or S3.
    fn count(&self, name: impl ToString, copied: anyhow::Result<Option<u64>>) -> anyhow::Result<()> {
        match copied {
            Ok(size) => size.into_iter().for_each(|size| self.tally.copied(size)),
            Err(error) if matches!(error.downcast_ref(), Some(OutsideError::Unavailable(_))) => {
                return Err(error);
            }
            Err(error) if error.downcast_ref().is_some_and(Error::is_unavailable) => return Err(error),
            Err(error) => self.tally.failed(name.to_string().as_ref(), error),
        }
        Ok(())
    }
}

fn file_error(error: &anyhow::Error) -> Option<FileError> {
    error.downcast_ref::<Error>()?.named()
}

fn marked_time(object: &Object) -> Time {
    Time(object.time.0 / MICROS * MICROS + stable_hash(&object.version) % MICROS)
}
