//! Messages, for tasks and for named mailboxes.

use crate::content::{Content, NewContent};
use crate::{JobId, Name, TaskNumber, TaskRef};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body<C = Content> {
    /// At most [`INLINE_BODY_BYTES`](crate::limits::INLINE_BODY_BYTES).
    Inline(Bytes),
    Stored(C),
}

impl Body {
    pub fn into_stored(self) -> Option<Content> {
        match self {
            Body::Inline(_) => None,
            Body::Stored(content) => Some(content),
        }
    }

    pub fn size(&self) -> u64 {
        match self {
            Body::Inline(bytes) => bytes.len() as u64,
            Body::Stored(content) => content.size(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// A task's id, a mailbox's name, or whatever a program called itself.
    pub sender: Name,
    /// Rises with each message of one sender to one receiver.
    pub seq: u64,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receiver {
    /// A task of the sending task's job.
    Task(TaskRef),
    Mailbox(Name),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outgoing<C = NewContent> {
    pub to: Receiver,
    pub body: Body<C>,
}

/// Reads a running task's mail beyond the page that came with its lease, in order of arrival.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadMail {
    pub job: JobId,
    pub task: TaskNumber,
    /// How many of the task's unconsumed messages come before the first one wanted.
    pub from: u32,
}

/// Appends to a named mailbox, on [its home](crate::cluster::ClusterMap::mailbox_home). A mailbox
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
    /// All that wait, those above included.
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

/// Deletes a mailbox with its state and messages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveMailbox {
    pub mailbox: Name,
}
