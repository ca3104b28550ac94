//! Data outside the cluster: objects in S3, and files on disks that the workers share.
//!
//! [`Reach`] is the way to both, and keeps to its prefixes. All I/O runs on this crate's own threads, so that signing a
//! part or waiting for NFS never holds up a worker's heartbeat.

mod disk;
mod mounts;
mod requests;
mod rights;
mod s3;
mod threads;

pub use tablestack_worker::outside::{
    Found, Listing, Location, Object, Origin, Outside, OutsideError, Result, Upload,
};

use async_trait::async_trait;
use bytes::Bytes;
use disk::Disk;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use s3::Buckets;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::outside::{Place, Url};
use threads::{blocking, spawn};

pub struct Reach {
    prefixes: Vec<Url>,
    buckets: Arc<Buckets>,
    disk: Arc<Disk>,
}

impl Reach {
    /// It takes S3's endpoint and keys from the `AWS_` variables, and fails if a prefix needs keys and there are none.
    ///
    /// A transfer that has begun waits out each outage for the `patience`. Without one, it waits as long as it has run.
    pub fn new(prefixes: Vec<Url>, patience: Option<Duration>) -> Result<Reach> {
        let buckets = Buckets::new(&prefixes, patience)?;
        Ok(Reach { buckets: Arc::new(buckets), disk: Arc::new(Disk::new(&prefixes)), prefixes })
    }

    /// Whether a `file://` prefix holds this path, which has no links.
    pub fn exposes(&self, path: &std::path::Path) -> bool {
        self.disk.holds(path)
    }

    pub fn has_keys(&self) -> bool {
        self.prefixes.iter().any(|prefix| matches!(prefix.place(), Place::S3 { .. }))
    }

    /// Deletes an object of S3, if there is one.
    pub async fn delete(&self, url: &Url) -> Result<()> {
        let (buckets, url) = (self.buckets.clone(), self.admit(url)?.0);
        spawn(async move { buckets.delete(&url).await }).await
    }

    /// The URL, and whether it is in S3.
    fn admit(&self, url: &Url) -> Result<(Url, bool)> {
        match self.prefixes.iter().any(|prefix| prefix.suffix_of(url).is_some()) {
            true => Ok((url.clone(), matches!(url.place(), Place::S3 { .. }))),
            false => Err(OutsideError::Failed(format!("{url} is under no --outside prefix of its worker"))),
        }
    }
}

#[async_trait]
impl Outside for Reach {
    async fn locate(&self, folder: &Url) -> Result<Location> {
        let disk = self.disk.clone();
        match self.admit(folder)? {
            (url, true) => Ok(Location { url, mount_point: None, bare_folders: Vec::new() }),
            (url, false) => blocking(move || disk.locate(&url)).await,
        }
    }

    async fn find(&self, url: &Url) -> Result<Option<Found>> {
        let (buckets, disk) = (self.buckets.clone(), self.disk.clone());
        match self.admit(url)? {
            (url, true) => spawn(async move { buckets.find(url).await }).await,
            (url, false) => blocking(move || disk.find(url)).await,
        }
    }

    async fn list(&self, folder: &Url, limit: usize) -> Result<Option<Listing>> {
        let (buckets, disk) = (self.buckets.clone(), self.disk.clone());
        let listing = match self.admit(folder)? {
            (url, true) => spawn(async move { buckets.list(url, limit).await }).await?,
            (url, false) => blocking(move || disk.list(url, limit)).await?,
        };
        match listing {
            Some(it) if it.objects.len() + it.folders.len() > limit => {
                Err(OutsideError::Failed(format!("{folder} holds more than {limit} files and folders")))
            }
            listing => Ok(listing),
        }
    }

    fn read(&self, object: &Object) -> BoxStream<'static, Result<Bytes>> {
        match self.admit(&object.url) {
            Err(error) => stream::iter([Err(error)]).boxed(),
            Ok(_) if object.size == 0 => stream::iter([Ok(Bytes::new())]).boxed(),
            Ok((_, true)) => self.buckets.clone().read(object.clone()).into_stream().boxed(),
            Ok((_, false)) => self.disk.clone().read(object.clone()).into_stream().boxed(),
        }
    }

    async fn make_folder(&self, url: &Url) -> Result<()> {
        let disk = self.disk.clone();
        match self.admit(url)? {
            (_, true) => Ok(()),
            (url, false) => blocking(move || disk.provide_folder(&url)).await,
        }
    }

    async fn upload(&self, url: &Url, origin: &Origin) -> Result<Box<dyn Upload>> {
        let (buckets, disk, origin) = (self.buckets.clone(), self.disk.clone(), origin.clone());
        Ok(match self.admit(url)? {
            (url, true) => Box::new(spawn(buckets.upload(url, origin)).await?),
            (url, false) => Box::new(blocking(move || disk.upload(url, origin)).await?),
        })
    }

    async fn revoke(&self, url: &Url, ticket: String) -> Result<()> {
        let (buckets, disk) = (self.buckets.clone(), self.disk.clone());
        match self.admit(url)? {
            (url, true) => spawn(async move { buckets.revoke(&url, ticket).await }).await,
            (url, false) => blocking(move || disk.revoke(&url, &ticket)).await,
        }
    }
}
