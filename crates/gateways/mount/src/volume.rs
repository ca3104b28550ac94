//! What all requests share. The modules above this one give it its methods.

use crate::process::Device;
use crate::state::accounts::Accounts;
use crate::state::backlog::Backlog;
use crate::state::draft::Space;
use crate::state::entries::Entries;
use crate::state::locks::Locks;
use crate::state::open_directories::Directories;
use crate::state::openers::Openers;
use crate::state::refusals::Refusals;
use crate::state::reopeners::Reopeners;
use crate::state::signatures::Signers;
use crate::state::unsaved::Drafts;
use crate::state::walks::Walks;
use fuser::Notifier;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};
use tablestack_client::Client;
use tablestack_protocol::Time;
use tokio::sync::RwLock;

/// What all requests share.
pub struct Volume {
    pub itself: Weak<Volume>,
    pub client: Client,
    /// A random number, which tells this mount's saves from others'.
    pub id: u64,
    pub may_write: bool,
    pub keeps_owners: bool,
    pub walks: Walks,
    pub space: Space,
    pub entries: Mutex<Entries>,
    /// Shared by whoever sends a path to the cluster, so that no rename from here changes it on the way.
    /// A file's own lock is taken first.
    pub paths: RwLock<()>,
    /// Shared by the requests that are being answered.
    pub answering: Arc<RwLock<()>>,
    pub locks: Locks,
    pub directories: Directories,
    pub openers: Openers,
    pub backlog: Backlog,
    pub accounts: Accounts,
    pub drafts: Drafts,
    pub refusals: Refusals,
    pub signers: Signers,
    pub reopeners: Reopeners,
    pub device: OnceLock<Device>,
    pub notifier: OnceLock<Notifier>,
    pub saves: AtomicU64,
    pub files_opened: AtomicU64,
    /// How many drafts the cluster has refused for good.
    pub losses: AtomicUsize,
}

impl Volume {
    /// The present, by the cluster's clock.
    pub fn now(&self) -> Time {
        self.client.stamp().time
    }

    /// The present, as files show it.
    pub fn date(&self) -> Time {
        self.client.stamp().date()
    }
}
