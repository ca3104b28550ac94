//! What a worker needs to reach data outside the cluster. As with [sandboxes](crate::sandbox), whoever makes the
//! [`Host`](crate::Host) brings it.

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use std::fmt;
use std::time::Instant;
use tablestack_protocol::Time;
use tablestack_protocol::files::Node;
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::outside::Url;

pub type Result<T> = std::result::Result<T, OutsideError>;

/// None holds a key.
#[derive(Debug)]
pub enum OutsideError {
    /// The same request may succeed later.
    Unavailable(String),
    /// The object is no longer the version that was asked for.
    Changed(Url),
    Failed(String),
}

/// One version of an object or a file.
#[derive(Clone, Debug)]
pub struct Object {
    pub url: Url,
    /// Where it is, if `url` leads there through a link. See [`Location::url`].
    pub real: Option<Url>,
    /// Whether its bytes can change while its version stays. No cache may then keep them.
    pub hides_changes: bool,
    /// Set if another machine's clock dates its changes: since when this process has known this version.
    pub known_since: Option<Instant>,
    pub size: u64,
    /// An ETag, or a file's inode, size and times. It changes whenever the bytes do.
    pub version: String,
    pub time: Time,
}

/// An object that was looked up by its name.
#[derive(Clone, Debug)]
pub struct Found {
    pub object: Object,
    /// The [`Origin::tag`] of the upload that made it. A file has none.
    pub tag: Option<String>,
}

/// What an upload is a copy of.
#[derive(Clone, Debug)]
pub struct Origin {
    pub size: u64,
    /// An object keeps it. One with the same tag has the same bytes.
    pub tag: String,
    /// A file keeps this instead.
    pub time: Time,
    /// Even a small object must then have a [ticket](Upload::ticket).
    pub needs_ticket: bool,
}

/// All that a folder holds, at any depth.
#[derive(Default)]
pub struct Listing {
    pub objects: Vec<Object>,
    /// Those that exist by themselves, and so may be empty.
    pub folders: Vec<Url>,
}

/// Where a folder is, or would be made.
pub struct Location {
    /// It has no links, but for those of a prefix.
    pub url: Url,
    /// That of its disk, unless that is the root.
    pub mount_point: Option<String>,
    /// The folders on the way that hold no file, as a mount point without its disk does.
    pub bare_folders: Vec<String>,
}

#[async_trait]
pub trait Outside: Send + Sync {
    /// It is unavailable if this machine knows that a disk is missing on the way.
    async fn locate(&self, folder: &Url) -> Result<Location>;
    async fn find(&self, url: &Url) -> Result<Option<Found>>;
    /// It fails if there are more than `limit` names. `None` means that there is no such folder.
    async fn list(&self, folder: &Url, limit: usize) -> Result<Option<Listing>>;
    /// The bytes of just this version, in at least one piece. Each is at most a block.
    fn read(&self, object: &Object) -> BoxStream<'static, Result<Bytes>>;
    /// S3 has no folders, so there it does nothing.
    async fn make_folder(&self, url: &Url) -> Result<()>;
    async fn upload(&self, url: &Url, origin: &Origin) -> Result<Box<dyn Upload>>;
    /// Makes sure that the upload with this [ticket](Upload::ticket) is never published, unless it has been.
    async fn revoke(&self, url: &Url, ticket: String) -> Result<()>;
}

/// Nobody sees it until it is published. Dropping it discards it.
#[async_trait]
pub trait Upload: Send {
    async fn append(&mut self, bytes: Bytes) -> Result<()>;
    /// Comes after the last bytes, and leaves little for [`publish`](Upload::publish) to do.
    async fn flush(&mut self) -> Result<()>;
    /// The name by which anybody can [revoke](Outside::revoke) it. An object that is sent in one request has none.
    async fn ticket(&mut self) -> Result<Option<String>>;
    /// Atomically replaces the version `over`, or fills a free name. Returns the new version.
    async fn publish(self: Box<Self>, over: Option<String>) -> Result<String>;
}

impl Object {
    /// Whether this is the version for which `copy` is the receipt.
    pub fn has_receipt(&self, copy: &Node) -> bool {
        copy.exported() == Some(stable_hash(&self.version))
    }
}

impl Found {
    pub fn is_copy_of(&self, origin: &Origin) -> bool {
        let is_file = matches!(self.object.url.place(), tablestack_protocol::outside::Place::File(_));
        let is_tagged = self.tag.as_ref() == Some(&origin.tag);
        let is_marked = if is_file { self.object.time == origin.time } else { is_tagged };
        is_marked && self.object.size == origin.size
    }
}

impl fmt::Display for OutsideError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            OutsideError::Unavailable(why) | OutsideError::Failed(why) => f.write_str(why),
            OutsideError::Changed(url) => write!(f, "{url} has changed meanwhile"),
        }
    }
}

impl std::error::Error for OutsideError {}
