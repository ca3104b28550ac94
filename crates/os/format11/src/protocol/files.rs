//! The file service: transactions on names, and listings.

use crate::protocol::ids::stable_hash;
use crate::protocol::path::any_length;
use crate::protocol::{Inode, JobId, Name, PartitionId, Path, TaskRef, Time};
use crate::wire::content::{Content, Extent, NewContent};
use serde::{Deserialize, Serialize};
use tablestack_wire::refusals;

/// What a name stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Its number, which no rename changes.
    pub inode: Inode,
    /// Where its bytes are. A directory has none.
    pub content: Option<Content>,
    /// When it was made, unless a client has set another time. A file never changes, so it has no other.
    pub created_at: Time,
    /// The task that wrote it, the file of which it is a later version, or the watch on it.
    pub mark: Mark,
}

/// What else is known of a node. One field serves both files and directories, to keep nodes small.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    None,
    /// The task that made it.
    Writer(JobId, TaskRef),
    /// No name has been added to this directory since the watch with this number began.
    Watch(u64),
    /// It was written over an earlier version, or has been signed.
    Revision(Box<Revision>),
    /// This directory has been moved, last at that time.
    Moved(Time),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// See `Node::first_version`.
    pub first: Inode,
    pub writer: Option<(JobId, TaskRef)>,
    /// See `FileOp::Sign`.
    pub signature: Option<u64>,
}

impl Node {
    pub const ROOT: Node = Node { inode: Inode::ROOT, content: None, created_at: Time(0), mark: Mark::None };

    pub fn is_directory(&self) -> bool {
        self.content.is_none()
    }

    pub fn writer(&self) -> Option<(JobId, TaskRef)> {
        match &self.mark {
            Mark::Writer(job, task) => Some((*job, *task)),
            Mark::Revision(revision) => revision.writer,
            Mark::None | Mark::Watch(_) | Mark::Moved(_) => None,
        }
    }

    /// What all versions of a file have in common, and no other file has, even if it comes to have the same path.
    pub fn first_version(&self) -> Inode {
        if let Mark::Revision(revision) = &self.mark { revision.first } else { self.inode }
    }

    pub fn watch(&self) -> Option<u64> {
        if let Mark::Watch(number) = self.mark { Some(number) } else { None }
    }
}

/// One step of a transaction. Each sees the steps before it. Missing parents of a new name are made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FileOp<C = NewContent> {
    /// With `replace`, a file of that name is replaced; a directory never is.
    Write {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        content: C,
        replace: bool,
    },
    /// With `existing_ok`, a directory of that name is left as it is.
    MakeDirectory { path: Path, existing_ok: bool },
    /// With `replace`, a file may take the place of another file.
    Rename {
        #[serde(deserialize_with = "any_length")]
        from: Path,
        to: Path,
        replace: bool,
    },
    /// A directory goes only with `recursive`.
    Delete {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        recursive: bool,
    },
    /// Adds the path's node to the answer, and fails if there is none.
    Stat {
        #[serde(deserialize_with = "any_length")]
        path: Path,
    },
    /// Adds the node of one name in a directory, or `None`, to the answer.
    Peek { directory: Inode, name: Name },
    /// Fails unless the path still names this node. A file that is written anew is another node.
    Expect {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        inode: Inode,
    },
    /// Sets the time of a file or directory: with `None`, to the present.
    SetTime {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        at: Option<Time>,
    },
    /// Watches a directory, unless somebody does already, and adds its node to the answer. Whoever next adds
    /// a name to it ends the watch, and notices nothing.
    Watch {
        #[serde(deserialize_with = "any_length")]
        path: Path,
    },
    /// Deletes a directory, unless its `watch` has ended. A directory that was listed as empty during the watch is then
    /// still empty.
    DeleteWatched {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        watch: u64,
    },
    /// Leaves a number on this version of a file, by which a writer that gets no answer can recognize it.
    Sign {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        signature: u64,
    },
    /// Fails unless the path names a version of the file whose first this is. It also fails from
    /// `until` on, so that a call which its sender has given up cannot undo what was saved since.
    ExpectFile {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        first: Inode,
        until: Time,
    },
    /// Like `Expect`, but it also fails if a restore has given the inode to other bytes.
    ExpectVersion {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        version: VersionId,
    },
}

/// One version of a file. A cluster that has been restored from a backup gives out inodes again, so the bytes have a part in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionId {
    pub inode: Inode,
    bytes: Origin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Origin {
    None,
    Extent(Extent),
    LinkedAt(Time),
}

impl VersionId {
    pub fn of(node: &Node) -> VersionId {
        let bytes = match &node.content {
            None | Some(Content::Empty) => Origin::None,
            Some(Content::Small { extent, .. }) => Origin::Extent(*extent),
            Some(Content::Large(striped)) => Origin::LinkedAt(striped.linked_at),
        };
        VersionId { inode: node.inode, bytes }
    }
}

impl<C> FileOp<C> {
    pub fn only_looks(&self) -> bool {
        matches!(self, FileOp::Stat { .. } | FileOp::Peek { .. })
    }

    /// Whether it adds an item to its transaction's answer.
    pub fn answers(&self) -> bool {
        self.only_looks() || matches!(self, FileOp::Watch { .. })
    }

    pub fn new_path(&self) -> Option<&Path> {
        match self {
            FileOp::Write { path, .. } | FileOp::MakeDirectory { path, .. } => Some(path),
            FileOp::Rename { to, .. } => Some(to),
            _ => None,
        }
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        let (first, second) = match self {
            FileOp::Peek { .. } => (None, None),
            FileOp::Rename { from, to, .. } => (Some(from), Some(to)),
            FileOp::Write { path, .. }
            | FileOp::MakeDirectory { path, .. }
            | FileOp::Delete { path, .. }
            | FileOp::Stat { path }
            | FileOp::Expect { path, .. }
            | FileOp::SetTime { path, .. }
            | FileOp::Sign { path, .. }
            | FileOp::ExpectFile { path, .. }
            | FileOp::ExpectVersion { path, .. }
            | FileOp::Watch { path }
            | FileOp::DeleteWatched { path, .. } => (Some(path), None),
        };
        first.into_iter().chain(second)
    }

    /// Paths are checked as they are decoded. This checks the one name that is not part of a path.
    /// The same step, with its content converted if it has any.
    pub fn convert<D, E>(self, convert: impl FnOnce(C) -> Result<D, E>) -> Result<FileOp<D>, E> {
        Ok(match self {
            FileOp::Write { path, content, replace } => {
                FileOp::Write { path, content: convert(content)?, replace }
            }
            FileOp::MakeDirectory { path, existing_ok } => FileOp::MakeDirectory { path, existing_ok },
            FileOp::Rename { from, to, replace } => FileOp::Rename { from, to, replace },
            FileOp::Delete { path, recursive } => FileOp::Delete { path, recursive },
            FileOp::Stat { path } => FileOp::Stat { path },
            FileOp::Peek { directory, name } => FileOp::Peek { directory, name },
            FileOp::Expect { path, inode } => FileOp::Expect { path, inode },
            FileOp::SetTime { path, at } => FileOp::SetTime { path, at },
            FileOp::ExpectFile { path, first, until } => FileOp::ExpectFile { path, first, until },
            FileOp::ExpectVersion { path, version } => FileOp::ExpectVersion { path, version },
            FileOp::Sign { path, signature } => FileOp::Sign { path, signature },
            FileOp::Watch { path } => FileOp::Watch { path },
            FileOp::DeleteWatched { path, watch } => FileOp::DeleteWatched { path, watch },
        })
    }

    pub fn content(&self) -> Option<&C> {
        if let FileOp::Write { content, .. } = self { Some(content) } else { None }
    }
}

/// Runs `ops` atomically. Any work partition can; the one that holds the names is fastest.
/// The answer has one item for each `Stat`, `Peek` and `Watch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transact {
    pub ops: Vec<FileOp>,
}

refusals! {
    pub enum FileError as Declined {
        #[error("{0}: no such file or directory")]
        NotFound(String),
        #[error("{0}: exists already")]
        Exists(String),
        #[error("{0}: not a directory")]
        NotADirectory(String),
        #[error("{0}: is a directory")]
        IsADirectory(String),
        #[error("cannot move {from} into itself, to {to}")]
        IntoItself { from: String, to: String },
        #[error("the root directory cannot be moved, replaced or deleted")]
        Root,
        #[error("{0}: has been replaced meanwhile")]
        Changed(String),
        #[error("{0}: directory not empty")]
        NotEmpty(String),
    }
}

refusals! {
    pub enum FileMisuse as Malformed {
        #[error("no partition made that directory")]
        NoSuchDirectory,
        #[error("{0}")]
        BadPath(String),
    }
}

/// How a busy directory's names are divided among partitions. It never changes once made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spread {
    /// The partitions that are homes of its new names. The directory's maker is among them.
    pub over: Vec<PartitionId>,
    /// Sorted hashes of the names that were in use when it spread. They stay with its maker.
    pub staying: Vec<u32>,
}

impl Spread {
    /// A directory may spread once other partitions have made so many of its names.
    pub const AFTER_VISITS: u32 = 1024;

    pub fn home(&self, directory: Inode, name: &str) -> PartitionId {
        let hash = stable_hash(name);
        if self.stays(hash as u32) {
            directory.maker()
        } else {
            self.over[Spread::position(hash, self.over.len())]
        }
    }

    /// Whether this name has stayed with the directory's maker.
    pub fn keeps(&self, name: &str) -> bool {
        self.stays(stable_hash(name) as u32)
    }

    /// Which of so many partitions gets a new name with this `stable_hash`.
    pub fn position(hash: u64, partitions: usize) -> usize {
        (hash >> 32) as usize % partitions
    }

    /// Whether `staying` has this hash. Hashes are spread evenly, so the search begins where it should be, and touches
    /// little memory.
    fn stays(&self, hash: u32) -> bool {
        let all = &self.staying[..];
        let guess = ((u64::from(hash) * all.len() as u64) >> 32) as usize;
        let near = &all[guess.saturating_sub(32)..all.len().min(guess + 32)];
        let is_near = near.first().zip(near.last()).is_some_and(|(low, high)| (low..=high).contains(&&hash));
        if is_near { near } else { all }.binary_search(&hash).is_ok()
    }
}
