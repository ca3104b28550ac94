//! Why a store will not start, or has stopped.

use rustix::io::Errno;
use std::io;
use std::path::{Path, PathBuf};
use tablestack_net::{AccessError, Role};
use tablestack_wire::format::OtherFormat;
use tablestack_wire::{Format, NodeId, PartitionId};

pub(crate) type Result<T, E = StoreError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot serve SQL: {0}")]
    NoQueries(io::Error),
    #[error("the cluster has no store {0}; stores are numbered from 1")]
    NoSuchNode(NodeId),
    #[error("store {0} has been removed from the cluster; to use its machine, join it with an empty folder")]
    Removed(NodeId),
    #[error(
        "this store's credential has been revoked; start it with the one that the other stores have. \
         If that is the same, move its data folder away, and start with an empty one"
    )]
    Revoked,
    #[error(
        "store {node} has been removed from the cluster, and its data folder is from before that; to use its \
         machine, join it with an empty folder. Only if you are restoring the whole cluster from a backup, delete {mark}"
    )]
    RemovedSince { node: NodeId, mark: PathBuf },
    #[error(
        "the data folder {0} is not of the history that the other stores serve: the cluster was begun anew, \
         or a map was imposed on only some stores. It is untouched; move it away, and start with an empty one"
    )]
    Superseded(PathBuf),
    #[error(
        "{cause}. That file says {says}, so the store does not start without it; put it back, or delete it if {unless}"
    )]
    Unguarded { cause: Box<StoreError>, says: &'static str, unless: &'static str },
    #[error("a backup has been restored into the cluster; start the store again")]
    Restored,
    #[error("{0}, and no other replica has sent the page; start the store again")]
    PageLost(String),
    #[error(transparent)]
    Credentials(#[from] AccessError),
    #[error("{0}")]
    TurnedAway(String),
    #[error("these are a {0}'s credentials; make a holder's with `tablestack credentials issue holder NAME`")]
    NotAHolder(Role),
    #[error("the address {0} is in use; stop whatever listens there, or choose another")]
    AddressInUse(String),
    #[error("cannot listen on {address}: {cause}")]
    CannotListen { address: String, cause: io::Error },
    #[error("the data folder {0} is in use by another store; stop that one, or choose another folder")]
    FolderInUse(PathBuf),
    #[error("the data folder {path} belongs to {owner}; give each store a folder of its own")]
    ForeignFolder { path: PathBuf, owner: String },
    #[error(
        "the data folder {path} is no store's, and a store would replace {file}; give the store an empty folder"
    )]
    OthersFiles { path: PathBuf, file: PathBuf },
    #[error("the data folder {0} has been used; only an empty one can bootstrap a cluster")]
    AlreadyBootstrapped(PathBuf),
    #[error(
        "{0} says that this store's cluster has begun and grown, so start the store without --bootstrap, and it \
         catches up. Only to begin a new and empty cluster, delete that file"
    )]
    HasGrown(PathBuf),
    #[error(
        "the data folder {data} is from before the cluster had more replicas, and no other store is left to catch up \
         from. Only if you are restoring the whole cluster from a backup, delete {mark}"
    )]
    Outgrown { data: PathBuf, mark: PathBuf },
    #[error("{path} {found}")]
    OtherFormat { path: PathBuf, found: OtherFormat },
    #[error(
        "the data folder {path} has the tables of `{found}`, and this store runs `{ours}`; choose another folder"
    )]
    OtherApplication { path: PathBuf, found: String, ours: String },
    #[error("{path} is damaged: {why}")]
    Damaged { path: PathBuf, why: String },
    #[error("{damage}; partition {partition} has no other replica, so restore the folder from a backup")]
    LastCopy { partition: PartitionId, damage: String },
    #[error("{}, then start the store again", explain(path, cause))]
    Disk { path: PathBuf, cause: io::Error },
    #[error("cannot watch for signals: {0}")]
    NoSignals(io::Error),
    #[error("cannot start a thread: {0}")]
    NoThread(io::Error),
}

impl StoreError {
    pub(crate) fn damaged(path: &Path, why: impl ToString) -> StoreError {
        StoreError::Damaged { path: path.into(), why: why.to_string() }
    }

    /// Refuses data in a format that this release does not read.
    pub(crate) fn check_format(path: &Path, format: Format) -> Result<()> {
        format.check().map_err(|found| StoreError::OtherFormat { path: path.into(), found })
    }

    /// Whether bytes that should be there are wrong or missing, on a disk that otherwise works.
    pub fn is_damage(&self) -> bool {
        use io::ErrorKind::{NotFound, UnexpectedEof};
        match self {
            StoreError::Damaged { .. } => true,
            StoreError::Disk { cause, .. } => matches!(cause.kind(), NotFound | UnexpectedEof),
            _ => false,
        }
    }
}

/// What has failed, and what to do about it.
fn explain(path: &Path, cause: &io::Error) -> String {
    let path = path.display();
    match Errno::from_io_error(cause) {
        Some(Errno::MFILE | Errno::NFILE) => {
            format!("cannot open {path}: {cause}; raise the limit on open files")
        }
        _ => format!("the disk failed at {path}: {cause}; free or replace it"),
    }
}

/// Whether a read has met a bad sector. Some file systems give the same for a wrong checksum of their own.
pub(crate) fn is_unreadable(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::NODATA))
}

/// Says where a disk operation failed.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|cause| StoreError::Disk { path: path.into(), cause: cause.into() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lack_of_descriptors_is_not_called_a_failed_disk() {
        let told = |errno: Errno| StoreError::Disk { path: "log".into(), cause: errno.into() }.to_string();
        assert!(told(Errno::IO).starts_with("the disk failed at log"));
        assert!(
            told(Errno::MFILE).contains("raise the limit on open files")
                && !told(Errno::MFILE).contains("disk")
        );
    }
}
