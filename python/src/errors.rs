//! The exception for each of the client's errors. Those about files are Python's own.

use nix::errno::Errno;
use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::{PyErr, import_exception};
use std::sync::Arc;
use tablestack_client::files::Unreadable;
use tablestack_client::mail::LostMail;
use tablestack_client::{Error as ClientError, jobs};
use tablestack_protocol::files::FileError;
use tablestack_protocol::jobs::JobRefusal;
use tablestack_protocol::mail::MailRefusal;
use tablestack_protocol::teams::Bar;
use tablestack_protocol::{Path, Refusal};

import_exception!(tablestack.errors, Error);
import_exception!(tablestack.errors, JobExists);
import_exception!(tablestack.errors, MailboxChanged);
import_exception!(tablestack.errors, MessagesLost);
import_exception!(tablestack.errors, NotFound);
import_exception!(tablestack.errors, OutcomeUnknown);
import_exception!(tablestack.errors, QueryError);
import_exception!(tablestack.errors, Unavailable);

pub trait Raise {
    fn raise(&self) -> PyErr;
}

impl Raise for ClientError {
    fn raise(&self) -> PyErr {
        let message = self.to_string();
        match self {
            ClientError::Refused(refusal) => refusal.raise(),
            ClientError::OutcomeUnknown { .. } | ClientError::Halfway(_) => OutcomeUnknown::new_err(message),
            ClientError::Local(error) => std::io::Error::new(error.kind(), message).into(),
            _ if self.is_unavailable() => Unavailable::new_err(message),
            _ => Error::new_err(message),
        }
    }
}

impl Raise for Refusal {
    fn raise(&self) -> PyErr {
        let message = self.to_string();
        if let Some(number) = errno(self) {
            return os_error(number, message);
        }
        match self {
            Refusal::Malformed(why) => PyValueError::new_err(why.to_string()),
            Refusal::TooLarge(_) => PyValueError::new_err(message),
            _ if matches!(self.named(), Some(MailRefusal::MailboxChanged(_))) => {
                MailboxChanged::new_err(message)
            }
            _ if self.named::<LostMail>().is_some() => MessagesLost::new_err(message),
            _ if matches!(self.named(), Some(JobRefusal::Exists(_))) => JobExists::new_err(message),
            _ if self.is(JobRefusal::NoSuchJob) => NotFound::new_err(message),
            _ if self.named::<jobs::NotFound>().is_some() => NotFound::new_err(message),
            _ => Error::new_err(message),
        }
    }
}

/// The number of a refusal that is about a file.
fn errno(refusal: &Refusal) -> Option<Errno> {
    if let Some(unreadable) = refusal.named() {
        return Some(match unreadable {
            Unreadable::Changed(_) => Errno::ESTALE,
            Unreadable::Damaged(_) => Errno::EIO,
        });
    }
    if let Some(bar) = refusal.bar() {
        return Some(match bar {
            Bar::Closed { .. } | Bar::Job => Errno::EACCES,
            Bar::Full { .. } => Errno::EDQUOT,
            Bar::NoTicket => Errno::ESTALE,
        });
    }
    Some(match refusal.named()? {
        FileError::NotFound(_) => Errno::ENOENT,
        FileError::Exists(_) | FileError::Claimed(_) => Errno::EEXIST,
        FileError::NotADirectory(_) => Errno::ENOTDIR,
        FileError::IsADirectory(_) => Errno::EISDIR,
        FileError::NotEmpty(_) => Errno::ENOTEMPTY,
        FileError::TooLate | FileError::NotAnOutput(_) | FileError::NotExtensible(_) => Errno::EIO,
        FileError::Special { .. } => Errno::EINVAL,
        FileError::IntoItself { .. } | FileError::Root => Errno::EINVAL,
        FileError::Changed(_) => Errno::ESTALE,
        FileError::Temporary { .. } => Errno::EPERM,
        FileError::Full { .. } => Errno::EDQUOT,
        FileError::Closed(_) => Errno::EACCES,
        FileError::IntoTeams { .. } => Errno::EXDEV,
    })
}

impl Raise for tablestack_sql_client::Error {
    fn raise(&self) -> PyErr {
        match self.is_unavailable() {
            true => Unavailable::new_err(self.to_string()),
            false => QueryError::new_err(self.to_string()),
        }
    }
}

impl<E: Raise> Raise for Arc<E> {
    fn raise(&self) -> PyErr {
        E::raise(self)
    }
}

/// Python chooses the subclass by the number.
fn os_error(number: Errno, message: String) -> PyErr {
    PyOSError::new_err((number as i32, message))
}

pub fn path(text: &str) -> Result<Path, PyErr> {
    text.parse().map_err(|error| PyValueError::new_err(format!("{text:?}: {error}")))
}

/// The path of something that exists, which moves may have made longer than a new one can be.
pub fn existing_path(text: &str) -> Result<Path, PyErr> {
    Path::of_any_length(text).map_err(|error| PyValueError::new_err(format!("{text:?}: {error}")))
}
