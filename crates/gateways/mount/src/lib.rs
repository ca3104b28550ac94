//! The cluster's files as a folder, for tools that know nothing of it.
//!
//! The cluster's files never change; they are only replaced, atomically. So a file that is being written here is a
//! *draft* on the local disk, and `close` or `fsync` saves it as the file's next version. A file's name is looked
//! up in the cluster at every open, so whoever opens it next gets that version. This is close-to-open consistency,
//! as in NFS.
//!
//! - `requests` takes what Linux asks, and answers.
//! - `names` looks up, makes, moves and removes names, and `entries` holds those that Linux knows.
//! - `file` is one file: opening, writing and closing it, and `file::saving` makes its next version. Its bytes are in
//!   its `draft`, or in the `cache`.
//! - `locks` are those of `flock` and `fcntl`.
//! - `attributes` are what `stat` says, and `errors` chooses each errno.

mod attributes;
mod cache;
mod draft;
mod entries;
mod errors;
mod file;
mod locks;
mod names;
mod requests;

use cache::Cache;
use entries::Entries;
use fuser::{Config, MountOption, Session, SessionACL, SessionUnmounter};
use locks::Locks;
use parking_lot::Mutex;
use requests::Requests;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use tablestack_client::Client;
use tokio::sync::RwLock;

pub struct Settings {
    /// Where drafts are kept.
    pub scratch: PathBuf,
    /// For blocks that have been read, or soon will be.
    pub cache_bytes: usize,
    pub read_only: bool,
    /// Lets every user of the machine use it, with the rights of whoever mounted it.
    pub allow_other: bool,
}

/// What all requests share.
struct Volume {
    client: Client,
    scratch: PathBuf,
    cache: Cache,
    entries: Mutex<Entries>,
    /// Shared by whoever sends a path to the cluster, so that no rename from here changes it on the way.
    /// A file's own lock is taken first.
    paths: RwLock<()>,
    /// Shared by the requests that are being answered.
    answering: Arc<RwLock<()>>,
    locks: Mutex<Locks>,
    files_opened: AtomicU64,
    /// How often changes were lost with no call left that could fail for it.
    losses: AtomicUsize,
}

/// A folder that is mounted. Requests wait until it is [served](Mount::serve).
pub struct Mount(Session<Requests>, Arc<Volume>);

/// What a mount has accepted, and has yet to save. It outlasts the folder.
pub struct Unsaved(Arc<Volume>);

impl Mount {
    /// Requests will be answered on the present runtime.
    pub fn new(client: Client, folder: &Path, settings: Settings) -> io::Result<Mount> {
        let Settings { scratch, cache_bytes, read_only, allow_other } = settings;
        let (cache, entries) = (Cache::new(cache_bytes), Mutex::new(Entries::new()));
        let (paths, answering, locks, files_opened, losses) = Default::default();
        let volume = Arc::new(Volume {
            client,
            scratch,
            cache,
            entries,
            paths,
            answering,
            locks,
            files_opened,
            losses,
        });
        let mut config = Config::default();
        config.mount_options = vec![MountOption::FSName("tablestack".into()), MountOption::NoAtime];
        config.mount_options.extend(read_only.then_some(MountOption::RO));
        config.acl = if allow_other { SessionACL::All } else { SessionACL::Owner };
        Session::new(Requests::new(volume.clone()), folder, &config).map(|session| Mount(session, volume))
    }

    pub fn unsaved(&self) -> Unsaved {
        Unsaved(self.1.clone())
    }

    pub fn unmounter(&mut self) -> SessionUnmounter {
        self.0.unmount_callable()
    }

    /// Blocks until the folder has been unmounted, and its last file closed.
    pub fn serve(self) -> io::Result<()> {
        self.0.run()
    }
}

impl Unsaved {
    /// Saves it all, once the folder is no longer served. Linux does not wait for the release of a file, and may
    /// drop it with the mount.
    pub async fn save(&self) {
        let _answered = self.0.answering.write().await;
        let files = self.0.entries.lock().files();
        for entry in files {
            if let Ok(mut file) = self.0.lock(&entry).await {
                file.release_all().await;
            }
        }
    }

    /// How many files have lost changes without any program being told, or would if the mount ended now.
    pub fn count(&self) -> usize {
        let files = self.0.entries.lock().files();
        self.0.losses.load(Ordering::Relaxed)
            + files.iter().filter(|entry| entry.has_changes_to_save()).count()
    }
}
