//! The cluster's files as a folder, for tools that know nothing of it.
//!
//! The cluster's files never change; they are only replaced, atomically. So a file that is being written here is a
//! *draft* on the local disk, and `close` or `fsync` saves it as the file's next version. A file's name is looked
//! up in the cluster at every open, so whoever opens it next gets that version. This is close-to-open consistency,
//! as in NFS.
//!
//! - `state` has all that the mount remembers, and `volume` holds one of each. The other modules are what the volume does.
//! - `requests` takes what Linux asks, and answers.
//! - `names` looks up, makes, moves and removes names. `walks` saves round trips, and `moves` finds a file that has moved.
//! - `file` opens, reads, writes, truncates and closes a file, and `file::saving` makes its next version.
//! - `locks` are those of `flock` and `fcntl`, which the mount holds in the cluster under a lease.
//! - `process` reads what `/proc` says of a caller, and `accounts` tells workers whether their tasks' writes are saved.
//! - `script` stops a script whose output was refused.
//! - `attributes` and `directory_times` are what `stat` says, `permissions` and `privileges` what modes allow, and `errors`
//!   chooses each errno.

mod accounts;
mod attributes;
mod directory_times;
mod errors;
mod file;
mod locks;
mod moves;
mod names;
mod permissions;
mod privileges;
mod process;
mod requests;
mod script;
mod state;
mod volume;
mod walks;

use fuser::{Config, MountOption, Session, SessionACL, SessionUnmounter};
use parking_lot::Mutex;
use process::Descriptor;
use requests::Requests;
use state::accounts::Accounts;
use state::backlog::Backlog;
use state::cache::Cache;
use state::draft::Space;
use state::entries::{Entries, Entry};
use state::open_directories::Directories;
use state::refusals::Refusals;
use state::reopeners::Reopeners;
use state::signatures::Signers;
use state::unsaved::Drafts;
use state::walks::Walks;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use tablestack_client::Client;
use volume::Volume;

pub struct Settings {
    /// Where drafts are kept.
    pub scratch: PathBuf,
    /// For blocks that have been read, or soon will be.
    pub cache_bytes: usize,
    pub read_only: bool,
    /// Lets every user of the machine use it, with the rights of whoever mounted it.
    pub allow_other: bool,
    /// Makes each new name its maker's, and tells owners from other users.
    pub keeps_owners: bool,
    /// Whether the credentials may write files.
    pub may_write: bool,
}

/// A folder that is mounted. Requests wait until it is [served](Mount::serve).
pub struct Mount(Session<Requests>, Arc<Volume>);

/// What a mount has accepted, and has yet to save. It outlasts the folder.
pub struct Unsaved(Arc<Volume>);

impl Mount {
    /// Requests will be answered on the present runtime.
    pub fn new(client: Client, folder: &Path, settings: Settings) -> io::Result<Mount> {
        let Settings { scratch, cache_bytes, read_only, allow_other, keeps_owners, may_write } = settings;
        let (cache, entries) = (Cache::new(cache_bytes), Mutex::new(Entries::new()));
        let (paths, answering, locks, openers, notifier, saves, files_opened, losses) = Default::default();
        let volume = Arc::new_cyclic(|itself| Volume {
            itself: itself.clone(),
            accounts: Accounts::default(),
            id: client.random(),
            client,
            may_write,
            keeps_owners,
            walks: Walks::default(),
            openers,
            backlog: Backlog::default(),
            drafts: Drafts::default(),
            refusals: Refusals::default(),
            signers: Signers::default(),
            reopeners: Reopeners::default(),
            device: OnceLock::new(),
            notifier,
            saves,
            space: Space { cache, scratch },
            entries,
            paths,
            answering,
            locks,
            directories: Directories::default(),
            files_opened,
            losses,
        });
        let mut config = Config::default();
        config.mount_options = vec![MountOption::FSName("tablestack".into()), MountOption::NoAtime];
        config.mount_options.extend(read_only.then_some(MountOption::RO));
        config.acl = if allow_other { SessionACL::All } else { SessionACL::Owner };
        let folder = folder.canonicalize()?;
        let session = Session::new(Requests::new(volume.clone()), &folder, &config)?;
        let root =
            Descriptor::at(&folder).ok_or_else(|| io::Error::other("the system call statx has failed"))?;
        volume.device.get_or_init(|| root.device);
        volume.notifier.get_or_init(|| session.notifier());
        tokio::spawn(file::keep_retrying(Arc::downgrade(&volume)));
        tokio::spawn(file::keep_following(Arc::downgrade(&volume)));
        Ok(Mount(session, volume))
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
            let writers = self.0.lock(&entry).await.map(|file| file.writers()).unwrap_or_default();
            for handle in writers {
                let _ = self.0.release(&entry, handle).await;
            }
        }
        self.0.accounts.close();
        // A lease that cannot be ended expires.
        let leases = self.0.locks.leases();
        futures::future::join_all(leases.iter().map(|lease| lease.set(Some(Vec::new())))).await;
    }

    /// The mount is ending. Keeps the bytes that are still unsaved, and returns how many files have lost changes in all.
    pub fn report(&self) -> usize {
        let mut files = self.0.entries.lock().files();
        let is_refused =
            |it: &Entry| it.require_not_failed().is_err() && self.0.drafts.history(it.number).is_some();
        files.retain(|entry| entry.has_changes_to_save() || is_refused(entry));
        for entry in &files {
            self.0.report_loss(entry, "the mount was stopped");
        }
        self.0.losses.load(Ordering::Relaxed)
    }
}
