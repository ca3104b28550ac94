//! This mount's lease on its locks on one file.
//!
//! The cluster alone decides that a lease is lost. Until the mount hears of that, the lease's time of expiry goes with
//! each change that a holder makes, and the stores refuse a change that arrives after that time.

use crate::errors::{Failure, Result};
use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use std::collections::HashSet;
use std::sync::{Arc, Weak};
use tablestack_client::{Client, Error};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::limits::{LOCK_LEASE, MAX_ID_BYTES};
use tablestack_protocol::locks::{FileLock, LockLeaseId, LockRefusal, SetLocks};
use tablestack_protocol::{Inode, Path, Time};

const RENEWALS_IN_A_LEASE: u32 = 5;

pub struct Lease {
    pub id: LockLeaseId,
    /// The entries whose drafts have unsaved changes that a holder made.
    pub drafts: Mutex<HashSet<INodeNo>>,
    client: Client,
    /// The first call may have to look it up, for a ticket.
    path: Path,
    /// The last call that succeeded. A renewal repeats it, and so undoes a later call that got no answer.
    agreed: tokio::sync::Mutex<SetLocks>,
    standing: Mutex<Standing>,
}

#[derive(Clone, PartialEq, Eq)]
enum Standing {
    Unheld,
    Held { locks: Vec<FileLock>, until: Time },
    Lost,
}

impl Lease {
    pub fn new(client: &Client, file: Inode, path: &Path) -> Arc<Lease> {
        let (id, whole, path) = (LockLeaseId { file, lease: client.random() }, path.clone(), path.as_str());
        let host = rustix::system::uname().nodename().to_string_lossy().as_ref().into();
        let path = path[path.ceil_char_boundary(path.len().saturating_sub(MAX_ID_BYTES))..].into();
        let agreed = SetLocks { id, serial: 0, begins: true, locks: Vec::new(), host, path }.into();
        let (client, standing) = (client.clone(), Mutex::new(Standing::Unheld));
        let lease = Arc::new(Lease { id, drafts: Mutex::default(), client, path: whole, agreed, standing });
        tokio::spawn(keep_renewing(Arc::downgrade(&lease)));
        lease
    }

    pub fn is_lost(&self) -> bool {
        *self.standing.lock() == Standing::Lost
    }

    /// The locks that the cluster has granted.
    pub fn locks(&self) -> Vec<FileLock> {
        if let Standing::Held { locks, .. } = &*self.standing.lock() { locks.clone() } else { Vec::new() }
    }

    /// Replaces the locks, or with `None` only renews them.
    pub async fn set(&self, locks: Option<Vec<FileLock>>) -> Result<()> {
        let mut agreed = self.agreed.lock().await;
        if self.is_lost() {
            return Err(Errno::EIO.into());
        }
        if locks.is_none() && agreed.locks.is_empty() {
            return Ok(());
        }
        agreed.serial += 1;
        let locks = locks.unwrap_or_else(|| agreed.locks.clone());
        let call = SetLocks { locks: locks.clone(), ..agreed.clone() };
        let set = || self.client.call(self.id.file.maker(), call.clone());
        match self.client.files().with_ticket(Some(&self.path), set).await.map_err(Error::harmless) {
            Ok(until) => {
                (agreed.begins, agreed.locks) = (false, locks.clone());
                *self.standing.lock() =
                    if locks.is_empty() { Standing::Unheld } else { Standing::Held { locks, until } };
                Ok(())
            }
            Err(error) if error.is(LockRefusal::LeaseLost) => {
                tracing::error!(
                    "the locks on {} have expired, so their holders can save nothing",
                    agreed.path
                );
                *self.standing.lock() = Standing::Lost;
                Err(Errno::EIO.into())
            }
            Err(error) => Err(Failure::from(error)),
        }
    }
}

async fn keep_renewing(lease: Weak<Lease>) {
    loop {
        tokio::time::sleep(LOCK_LEASE / RENEWALS_IN_A_LEASE).await;
        let Some(lease) = lease.upgrade() else { return };
        // After a failure the next renewal tries again, and the holders hear of a loss at their next call.
        let _ = lease.set(None).await;
    }
}

/// The leases on which a change depends.
#[derive(Clone, Default)]
pub struct Fence(pub Vec<Arc<Lease>>);

impl Fence {
    /// The step that fails a transaction once one of the leases may have expired.
    pub fn step(&self) -> Result<Option<FileOp>> {
        let mut deadlines = Vec::new();
        for lease in &self.0 {
            match *lease.standing.lock() {
                Standing::Unheld => {}
                Standing::Held { until, .. } => deadlines.push(until),
                Standing::Lost => return Err(Errno::EIO.into()),
            }
        }
        Ok(deadlines.into_iter().min().map(FileOp::Before))
    }

    /// A transaction came too late. The leases may have outlasted their time, as they do when the stores were down.
    pub async fn renew(&self) -> Result<()> {
        for lease in &self.0 {
            lease.set(None).await?;
        }
        Ok(())
    }
}
