//! Why a backup or a restore fails.

use std::io;
use std::path::{Path, PathBuf};
use tablestack_wire::Format;
use tablestack_wire::format::OtherFormat;
use tablestack_wire::{Name, PartitionId};

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Cluster(#[from] tablestack_driver::Error),
    #[error("cannot use {path}: {cause}")]
    Disk { path: PathBuf, cause: io::Error },
    #[error("the backup is damaged: {path} {why}")]
    Damaged { path: PathBuf, why: &'static str },
    #[error("{0} has no finished backup; `tablestack backup` makes or finishes one")]
    Unfinished(PathBuf),
    #[error("{0} {1}")]
    OtherFormat(PathBuf, OtherFormat),
    #[error(
        "the backup is in format {backup}, and this cluster in format {cluster}; upgrade the cluster first, as far as \
         `tablestack upgrade`"
    )]
    NewerThanCluster { backup: Format, cluster: Format },
    #[error("{0} has files that are no backup's; choose an empty folder")]
    ForeignFolder(PathBuf),
    #[error("{0} has the backup of another cluster, which would be lost; choose an empty folder")]
    OtherCluster(PathBuf),
    #[error("another backup or restore is using {0}")]
    InUse(PathBuf),
    #[error("partition {0} has freed bytes of the backup, which it did not hear from; run the backup again")]
    PinLapsed(PartitionId),
    #[error(
        "the cluster has lost pieces of files or messages, {1} in all, so {0} keeps its earlier backup. `tablestack status` \
         names the files: replace or delete them, or back up into an empty folder"
    )]
    Lacking(String, u64),
    #[error(
        "the cluster has had an unsafe recovery, so {0} keeps its earlier backup, which may have the only copies of what \
         was lost. Back up into an empty folder from now on"
    )]
    Recovered(String),
    #[error("{store} cannot take its replicas: {cause}")]
    NotStaged { store: Name, cause: String },
    #[error("{0}\nThe cluster serves nothing until a restore has finished; run this one again")]
    Interrupted(Box<Error>),
    #[error(
        "{0}\nThe restore may have taken effect: start any store that is down, and see `tablestack status`"
    )]
    Unconfirmed(Box<Error>),
}

impl Error {
    /// Whether the cluster's health is to blame.
    pub fn is_unavailable(&self) -> bool {
        match self {
            Error::Cluster(error) => error.is_unavailable(),
            Error::Interrupted(error) | Error::Unconfirmed(error) => error.is_unavailable(),
            _ => false,
        }
    }

    pub(crate) fn damaged(path: &Path, why: &'static str) -> Error {
        Error::Damaged { path: path.into(), why }
    }

    /// For a file that the backup names.
    pub(crate) fn unreadable(path: &Path, cause: io::Error) -> Error {
        match cause.kind() {
            io::ErrorKind::NotFound => Error::damaged(path, "is missing"),
            io::ErrorKind::UnexpectedEof => Error::damaged(path, "is cut short"),
            _ => Error::Disk { path: path.into(), cause },
        }
    }
}

/// Says where a disk operation failed.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::Disk { path: path.into(), cause })
    }
}
