//! An errno is all that a program can be told. Where that says too little, the log has the rest.

use fuser::Errno;
use tablestack_client::Error;
use tablestack_client::files::Unreadable;
use tablestack_protocol::files::FileError;
use tablestack_protocol::locks::LockRefusal;
use tablestack_protocol::refusal::Reason;
use tablestack_protocol::teams::Bar;
use tablestack_protocol::{Path, Refusal};

pub type Result<T> = std::result::Result<T, Failure>;

#[derive(Debug)]
pub enum Failure {
    Plain(Errno),
    Cluster(Error),
    /// An earlier save of the same session still waits for the cluster.
    BehindBacklog,
}

impl Failure {
    /// Whether the name has gone, or leads to something else now.
    pub fn is_stale(&self) -> bool {
        use FileError::{IsADirectory, NotADirectory, NotFound};
        matches!(self, Failure::Plain(errno) if *errno == Errno::ESTALE)
            || self.was_replaced()
            || matches!(self.refusal(), Some(NotFound(_) | NotADirectory(_) | IsADirectory(_)))
    }

    /// `ESTALE`, if the name has gone. Linux then walks the path again, if the call has one.
    pub fn or_stale(self) -> Failure {
        if self.is_stale() { Errno::ESTALE.into() } else { self }
    }

    /// `ESTALE`, if it is the directory at this path that has gone, and not a name in it.
    pub fn within(self, directory: &Path) -> Failure {
        match self.refusal() {
            Some(FileError::NotFound(path) | FileError::NotADirectory(path))
                if Path::of_any_length(&path).is_ok_and(|path| path.contains(directory)) =>
            {
                Errno::ESTALE.into()
            }
            _ => self,
        }
    }

    pub fn refusal(&self) -> Option<FileError> {
        let Failure::Cluster(error) = self else { return None };
        error.named()
    }

    /// Whether the path lies in another team's directory.
    pub fn is_closed(&self) -> bool {
        matches!(self, Failure::Cluster(error) if matches!(error.bar(), Some(Bar::Closed { .. })))
    }

    pub fn is<R: Reason + PartialEq>(&self, reason: R) -> bool {
        matches!(self, Failure::Cluster(error) if error.is(reason))
    }

    /// Whether the same call may succeed once the cluster is back.
    pub fn is_outage(&self) -> bool {
        match self {
            Failure::BehindBacklog => true,
            Failure::Plain(_) | Failure::Cluster(Error::Rejected(_)) => false,
            Failure::Cluster(Error::Refused(refusal)) => {
                matches!(refusal, Refusal::UploadExpired | Refusal::Expired | Refusal::Busy)
            }
            Failure::Cluster(error) => error.is_unavailable(),
        }
    }

    /// Whether another version has taken the place of the one that was being read or changed.
    pub fn was_replaced(&self) -> bool {
        let Failure::Cluster(error) = self else { return false };
        matches!(error.named(), Some(FileError::Changed(_))) || has_changed_while_read(error)
    }

    pub fn report(self) -> Errno {
        let error = match self {
            Failure::Plain(errno) => return errno,
            Failure::BehindBacklog => return Errno::EIO,
            Failure::Cluster(error) => error,
        };
        if let Some(error) = error.named() {
            return of_file(&error);
        }
        tracing::warn!("{error}");
        match error {
            Error::Refused(Refusal::Full(_)) => Errno::ENOSPC,
            Error::Refused(Refusal::Barred(bar)) => match *bar {
                Bar::Full { .. } => Errno::EDQUOT,
                Bar::NoTicket => Errno::ESTALE,
                Bar::Closed { .. } | Bar::Job => Errno::EACCES,
            },
            Error::Refused(Refusal::TooLarge(_)) => Errno::EFBIG,
            Error::Refused(Refusal::Forbidden { .. }) | Error::Rejected(_) => Errno::EACCES,
            error if has_changed_while_read(&error) => Errno::ESTALE,
            error if error.is(LockRefusal::TooMany) => Errno::ENOLCK,
            Error::Local(error) => error.into(),
            _ => Errno::EIO,
        }
    }
}

pub fn unless_stale(outcome: Result<()>) -> Result<()> {
    outcome.or_else(|failure| if failure.is_stale() { Ok(()) } else { Err(failure) })
}

fn has_changed_while_read(error: &Error) -> bool {
    matches!(error.named(), Some(Unreadable::Changed(_)))
}

fn of_file(error: &FileError) -> Errno {
    match error {
        FileError::NotFound(_) => Errno::ENOENT,
        FileError::Exists(_) | FileError::Claimed(_) => Errno::EEXIST,
        FileError::NotADirectory(_) => Errno::ENOTDIR,
        FileError::IsADirectory(_) => Errno::EISDIR,
        FileError::IntoItself { .. } => Errno::EINVAL,
        FileError::Root | FileError::Temporary { .. } => Errno::EPERM,
        FileError::Changed(_) => Errno::ESTALE,
        FileError::NotEmpty(_) => Errno::ENOTEMPTY,
        FileError::TooLate | FileError::NotAnOutput(_) | FileError::NotExtensible(_) => Errno::EIO,
        FileError::Special { .. } => Errno::EINVAL,
        FileError::Full { .. } => Errno::EDQUOT,
        FileError::Closed(_) => Errno::EACCES,
        FileError::IntoTeams { .. } => Errno::EXDEV,
    }
}

impl From<Errno> for Failure {
    fn from(errno: Errno) -> Failure {
        Failure::Plain(errno)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure::Cluster(error)
    }
}
