//! How a worker and one of its Python interpreters talk, over a socket that is the latter's standard input.
//!
//! The interpreter has no credentials. It runs one task at a time, and asks the worker for all that the
//! task reads or does. Each frame is its length, in four bytes little-endian, and an encoded message.
//! Bytes of any size follow their message raw.
//!
//! Before any frame, the worker sends one byte with two pipes, for standard output and standard error. What is
//! printed into those between a task's `Run` and its `End` is its log. The same byte brings the *hatch*, a socket on which
//! [files](ToInterpreter::File) come.

use crate::files::FileError;
use crate::growing::{ConstantId, NamedTask, ValueName};
use crate::limits::MAX_NAMED_TASK_BYTES;
use crate::resources::Usage;
use crate::{Format, Inode, Name, Path, Time, codec};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Raise this whenever these messages change.
pub const INTERPRETER_VERSION: u32 = 11;
/// The longest frame that a worker accepts. A function may have taken over its interpreter, so lengths are not trusted.
pub const MAX_MESSAGE_FRAME: usize = 2 * MAX_NAMED_TASK_BYTES;

pub fn frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame = Vec::with_capacity(256);
    frame.extend([0; 4]);
    Format::CURRENT.during(|| codec::encode_into(message, &mut frame));
    let len = frame.len() as u32 - 4;
    frame[..4].copy_from_slice(&len.to_le_bytes());
    frame
}

/// Reads a frame, less its length. An interpreter does not know its cluster's format, so both ends use the current one.
pub fn unframe<T: DeserializeOwned>(message: &[u8]) -> Option<T> {
    Format::CURRENT.during(|| codec::decode(message).ok())
}

/// What the worker needs to know of a call, whose pickle it cannot read. Rows hold this, so it must stay readable.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Preface {
    /// The values among the arguments, in order; or none, if there are more than [`Preface::MOST_VALUES`].
    pub takes: Vec<ValueName>,
    pub timeout: Option<Duration>,
}

impl Preface {
    pub const MOST_VALUES: usize = 64;
    /// No pickle begins with this.
    const MARK: u8 = 0;

    pub fn join(&self, call: &[u8]) -> Vec<u8> {
        if *self == Preface::default() {
            call.into()
        } else {
            [&[Preface::MARK], &*frame(self), call].concat()
        }
    }

    pub fn split(call: Bytes) -> (Preface, Bytes) {
        let parts = || {
            let (len, rest) = call.strip_prefix(&[Preface::MARK])?.split_first_chunk()?;
            let (preface, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
            let preface = unframe(preface).filter(|it: &Preface| it.takes.len() <= Preface::MOST_VALUES)?;
            Some((preface, call.slice_ref(rest)))
        };
        parts().unwrap_or((Preface::default(), call))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToInterpreter {
    Run {
        id: Name,
        attempt: u32,
        slots: u32,
        call: Bytes,
        /// The size of each file in the task's `reads`.
        sizes: Vec<u64>,
        /// The values that its [`Preface`] lists, unless the interpreter is to ask for them.
        values: Option<Vec<Bytes>>,
        /// The cluster's. Any release that knows it must be able to load the result.
        format: Format,
        /// Whether the function has a time limit, so that the worker must hear when it [begins](ToWorker::Begins).
        is_timed: bool,
    },
    /// So many bytes follow.
    Bytes(u64),
    /// A file of so many bytes has been sent through the hatch. It is sealed, unless it is [for the result](ToWorker::AskForFile).
    File(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToWorker {
    /// The first message. It stays first in this list, whatever the version.
    Hello {
        version: u32,
    },
    /// Is answered with the bytes of each or a file of them, in order.
    Get(Vec<ValueName>),
    /// Is answered with this range of one of the task's reads or [opened](Look::Open) files, cut off at the file's end.
    Read {
        input: u32,
        offset: u64,
        len: u64,
    },

    /// `size` bytes follow.
    Write {
        path: Path,
        size: u64,
        replace: bool,
    },
    Rename {
        from: Path,
        to: Path,
    },
    Delete {
        path: Path,
    },
    Send {
        mailbox: Name,
        body: Bytes,
    },
    /// `size` bytes follow.
    Constant {
        id: ConstantId,
        size: u64,
    },
    Spawn(NamedTask),
    /// The task has ended, and `size` bytes of its value follow, unless they are in the file that it has asked for.
    End {
        error: Option<String>,
        size: u64,
        is_in_file: bool,
        sequel: Sequel,
        /// If so, the function may have returned early because its machine is stopping.
        handles_sigterm: bool,
        usage: Usage,
    },
    /// Is answered with the bytes of a [`Looked`].
    Look(Path, Look),
    MakeDirectory(Path),
    /// Is answered with an empty file for the task's value, or with no bytes.
    AskForFile,
    /// The call is loaded, and its function is about to run.
    Begins,
    /// The function has ended, with its threads and hooks. To free its arguments may take as long as to load them.
    TidiesUp,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Look {
    At,
    /// Lists a directory.
    Within,
    /// Also lets the file be [read](ToWorker::Read).
    Open,
    /// Like `At`, for a directory that will be made if it is missing. The function does not learn whether it was.
    ToEnsure,
}

/// The number by which an opened file is read, and what was found.
pub type Looked = Result<(u32, Vec<Seen>), FileError>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seen {
    /// Only a listing gives it.
    pub name: Name,
    /// A directory has none.
    pub size: Option<u64>,
    pub inode: Inode,
    pub time: Time,
}

/// What becomes of an interpreter after a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sequel {
    /// Nothing of the task is left, so the interpreter can run another.
    Stays,
    /// The task has left something that the next must not find. The worker kills the interpreter and all its processes.
    IsSpent,
    /// The task has left processes or open output. The interpreter exits, and the task is done once all have ended.
    Exits,
}
