//! The exception for each of the client's errors. Those about files are Python's own.

use nix::errno::Errno;
use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::{PyErr, import_exception};
use std::sync::Arc;
use tablestack_client::Error as ClientError;
use tablestack_protocol::files::FileError;
use tablestack_protocol::{Path, Refusal};

import_exception!(tablestack.errors, Error);
import_exception!(tablestack.errors, JobExists);
import_exception!(tablestack.errors, MailboxChanged);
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
            ClientError::NoSuchJob(_) | ClientError::NoSuchTask { .. } => NotFound::new_err(message),
            ClientError::FileChanged(_) => os_error(Errno::ESTALE, message),
            ClientError::FileDamaged(_) => os_error(Errno::EIO, message),
            ClientError::TooLarge { .. } => PyValueError::new_err(message),
            ClientError::Local(error) => std::io::Error::new(error.kind(), message).into(),
            _ if self.is_unavailable() => Unavailable::new_err(message),
            _ => Error::new_err(message),
        }
    }
}

impl Raise for Refusal {
    fn raise(&self) -> PyErr {
        let message = self.to_string();
        match self {
            Refusal::File(FileError::NotFound(_)) => os_error(Errno::ENOENT, message),
            Refusal::File(FileError::Exists(_)) => os_error(Errno::EEXIST, message),
            Refusal::File(FileError::NotADirectory(_)) => os_error(Errno::ENOTDIR, message),
            Refusal::File(FileError::IsADirectory(_)) => os_error(Errno::EISDIR, message),
            Refusal::File(FileError::NotEmpty(_)) => os_error(Errno::ENOTEMPTY, message),
            Refusal::File(_) => os_error(Errno::EINVAL, message),
            Refusal::Malformed(why) => PyValueError::new_err(why.clone()),
            Refusal::MailboxChanged(_) => MailboxChanged::new_err(message),
            Refusal::JobExists(_) => JobExists::new_err(message),
            Refusal::NoSuchJob => NotFound::new_err(message),
            _ => Error::new_err(message),
        }
    }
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
