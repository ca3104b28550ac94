//! Messages, for tasks and for named mailboxes.

use crate::content::{Content, NewContent};
use crate::encrypted::Encrypted;
use crate::workers::LeaseProof;
use crate::{Name, TaskRef};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tablestack_schema::Row;
use tablestack_wire::refusals;

/// The state of this mailbox is the number of the next Slurm job. All submitters share it, so none may set it back.
pub const SLURM_NUMBERS: &str = "slurm.numbers";
/// The most by which one step may raise that number.
pub const SLURM_NUMBERS_LEAP: u64 = 1 << 33;

/// The number in a state of [`SLURM_NUMBERS`].
pub fn next_slurm_number(state: &[u8]) -> Option<u64> {
    str::from_utf8(state).ok()?.parse().ok().filter(|&number| number < u64::MAX / 2)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body<C = Content> {
    /// At most [`INLINE_BODY_BYTES`](crate::limits::INLINE_BODY_BYTES).
    Inline(#[serde(deserialize_with = "crate::shared::bytes")] Bytes),
    Stored(Box<Encrypted<C>>),
}

impl<C> Body<C> {
    /// The same body, with its content converted if it is stored.
    pub fn convert<D, E>(self, convert: impl FnOnce(C) -> Result<D, E>) -> Result<Body<D>, E> {
        match self {
            Body::Inline(bytes) => Ok(Body::Inline(bytes)),
            Body::Stored(stored) => stored.convert(convert).map(Body::Stored),
        }
    }

    pub fn stored(&self) -> Option<&C> {
        if let Body::Stored(stored) = self { Some(&stored.content) } else { None }
    }

    /// How many of its bytes are in its row.
    pub fn inline_bytes(&self) -> usize {
        if let Body::Inline(bytes) = self { bytes.len() } else { 0 }
    }
}

impl Body {
    pub fn into_stored(self) -> Option<Content> {
        match self {
            Body::Inline(_) => None,
            Body::Stored(stored) => Some(stored.content),
        }
    }

    pub fn size(&self) -> u64 {
        match self {
            Body::Inline(bytes) => bytes.len() as u64,
            Body::Stored(stored) => stored.content.size(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct Message {
    /// A task's id, a mailbox's name, or whatever a program called itself.
    pub sender: Name,
    /// Rises with each message of one sender to one receiver.
    pub seq: u64,
    /// Its bytes, or where they are.
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receiver {
    /// A task of the sending task's job.
    Task(TaskRef),
    Mailbox(Name),
}

impl Receiver {
    pub fn name_bytes(&self) -> usize {
        if let Receiver::Mailbox(name) = self { name.len() } else { 0 }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outgoing<C = NewContent> {
    pub to: Receiver,
    pub body: Body<C>,
}

/// Reads a running task's messages beyond the page that came with its lease, in order of arrival.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadMail {
    pub lease: LeaseProof,
    /// How many of the lease's messages come before the first one wanted.
    pub from: u32,
}

/// Appends to a named mailbox, on [its home](crate::cluster::ClusterMap::home_of). A mailbox
/// exists from its first use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SendMail {
    pub sender: Name,
    pub mailbox: Name,
    pub bodies: Vec<Body<NewContent>>,
}

/// Reads a mailbox's state and its oldest messages, and consumes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receive {
    pub mailbox: Name,
    pub limit: u32,
    /// Refuse with [`NotYet`](crate::Refusal::NotYet) while it is empty, so that the read can wait.
    pub wait: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inbox {
    /// Changes with each step.
    pub version: u64,
    pub state: Bytes,
    pub messages: Vec<Message>,
    /// How many messages wait in all, including those in `messages`.
    pub waiting: u64,
}

/// Consumes a mailbox's oldest messages, replaces its state and sends: all or nothing.
/// It is refused unless the mailbox is still at `version`. The answer is the new version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub mailbox: Name,
    pub version: u64,
    pub consume: u32,
    pub state: Bytes,
    pub sends: Vec<(Name, Body<NewContent>)>,
}

/// A [`Step`] that keeps the state and sends nothing, and so needs no room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConsumeMail {
    pub mailbox: Name,
    pub version: u64,
    pub consume: u32,
}

/// Deletes a mailbox with its state and messages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveMailbox {
    pub mailbox: Name,
}

refusals! {
    pub enum MailRefusal as Declined {
        #[error("mailbox {0} has changed since it was read; receive again")]
        MailboxChanged(Name),
    }
}

refusals! {
    pub enum MailMisuse as Malformed {
        #[error("the mailbox is on another partition")]
        NotItsHome,
        #[error("a message is too large")]
        MessageTooLarge,
        #[error("a mailbox's state is too large")]
        StateTooLarge,
        #[error("a step consumes more messages than there are")]
        ConsumesTooMany,
        #[error("the state of {SLURM_NUMBERS} is a number that only rises, and cannot be removed")]
        CounterSetBack,
    }
}
