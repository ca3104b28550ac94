//! What a request reaches for, and the proof that its caller may.
//!
//! A path says by itself whether it leads into a [team's directory](crate::teams). A number does not: no partition knows
//! a directory's ancestors, or whose file some bytes are. So once any team has a directory, a store gives a submitter
//! a *ticket* for each number in its answers, and takes no number from a submitter without one. A ticket is a keyed hash,
//! which any store or holder checks without a lookup. These are capabilities (Dennis and Van Horn, 1966).

use crate::content::{Content, Extent, NewContent};
use crate::teams::{Bar, Party, Teams};
use crate::volumes::Place;
use crate::{PartitionId, Time, UploadId, codec};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What a request can name by number.
#[derive(Clone, Copy, Debug, Serialize)]
pub enum Subject {
    /// The names in the directory with this inode. The ticket ends when any team gets a directory.
    Directory(u64),
    /// The locks on the file whose first version has this inode.
    Locks(u64),
    Extent(PartitionId, Extent),
    Upload(UploadId),
    /// So many bytes from the start of a block, in any of its volume's files.
    Block {
        owner: PartitionId,
        serial: u64,
        offset: u32,
        len: u32,
    },
}

/// One thing that a request reaches for.
#[derive(Clone, Copy, Debug)]
pub enum Reach<'a> {
    /// A path, or a bare name in the root.
    Path(&'a str),
    /// A path that is to get at least so many more bytes.
    Room(&'a str, u64),
    Number(Subject),
    /// A listing of the root, whose answer has teams' directories among its names.
    Root,
    /// The answer of a call that was first made at this time.
    AnswerFrom(Time),
}

/// Is told each thing that a request reaches for.
pub type Reaches<'a> = &'a mut dyn FnMut(Reach);

/// Is told each subject in an answer. In a listing it comes with its name, and otherwise with the empty one.
pub type Gives<'a> = &'a mut dyn FnMut(&str, Subject);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket {
    hash: u64,
    /// A block's ticket holds for its pieces too, which are shorter.
    len: u32,
}

/// What a client files a ticket under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label(u64);

/// What a client shows with a request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shown {
    pub tickets: Vec<Ticket>,
    /// A worker that asks for a task gives the rights of the task's job. Only paths are held to those.
    pub acts_for: Option<Party>,
}

impl Subject {
    pub fn block(Place { volume, span }: Place) -> Subject {
        Subject::Block { owner: volume.owner, serial: volume.serial, offset: span.offset, len: span.len }
    }

    pub fn label(self) -> Label {
        Label(xxhash_rust::xxh3::xxh3_64(&codec::encode(&self.with_len(0))))
    }

    fn len(self) -> u32 {
        if let Subject::Block { len, .. } = self { len } else { 0 }
    }

    fn with_len(mut self, new: u32) -> Subject {
        if let Subject::Block { len, .. } = &mut self {
            *len = new;
        }
        self
    }
}

impl Teams {
    /// `None` if no team has ever had a directory.
    pub fn ticket(&self, subject: Subject) -> Option<Ticket> {
        let since = if let Subject::Directory(_) = subject { self.closed_at } else { Time::default() };
        let hash = blake3::keyed_hash(&self.key?.0, &codec::encode(&(since, subject)));
        hash.as_bytes()
            .first_chunk()
            .map(|bytes| Ticket { hash: u64::from_le_bytes(*bytes), len: subject.len() })
    }

    /// Whether one of these tickets is good for a subject.
    pub fn is_covered(&self, subject: Subject, shown: &BTreeSet<Ticket>) -> bool {
        // A request for a block shows only the one ticket.
        let len = shown.first().map_or(0, |ticket| ticket.len).max(subject.len());
        self.ticket(subject.with_len(len)).is_some_and(|ticket| shown.contains(&ticket))
    }

    /// Guards one thing that a party reaches for. `has` says whether it has shown the ticket for a subject.
    pub fn admit(&self, party: &Party, reach: Reach, has: impl Fn(Subject) -> bool) -> Result<(), Bar> {
        match reach {
            Reach::Path(path) => self.require_path(party, path),
            Reach::Room(..) if crate::Format::in_force().has::<15>() => Ok(()),
            Reach::Room(path, bytes) => self.require_room(party, path, bytes),
            Reach::Number(subject) => has(subject).then_some(()).ok_or(Bar::NoTicket),
            Reach::Root | Reach::AnswerFrom(_) => Ok(()),
        }
    }
}

impl Content {
    /// What a reader needs tickets for, before it has located any block.
    pub fn subjects(&self) -> impl Iterator<Item = Subject> {
        let subjects = match self {
            Content::Empty => [None, None],
            Content::Small { partition, extent } => [Some(Subject::Extent(*partition, *extent)), None],
            Content::Large(it) => {
                [Some(Subject::Upload(it.upload)), it.hint.as_ref().map(|hint| Subject::block(hint.place))]
            }
        };
        subjects.into_iter().flatten()
    }

    pub fn hand_out(&self, give: Gives) {
        self.subjects().for_each(|subject| give("", subject));
    }
}

impl NewContent {
    pub fn size(&self) -> u64 {
        match self {
            NewContent::Empty => 0,
            NewContent::InBlob { len, .. } => (*len).into(),
            NewContent::Uploaded { size, .. } => *size,
            NewContent::Placed(blocks) => blocks.iter().map(|it| u64::from(it.place.span.len)).sum(),
        }
    }

    /// Whoever could link another's upload could read it.
    pub fn reach(&self, reach: Reaches) {
        if let NewContent::Uploaded { upload, .. } = *self {
            reach(Reach::Number(Subject::Upload(upload)));
        }
    }
}
