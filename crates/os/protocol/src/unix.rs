//! What a mount keeps of a name besides its bytes: a mode, an owner, and whether it is a link or a pipe.
//!
//! The stores keep these and act on none of them. Roles decide who may do what, and only Linux follows a link.

use crate::{Refusal, Time, limits};
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unix {
    pub attributes: Attributes,
    pub special: Option<Special>,
}

/// Each is `None` until somebody sets it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub mode: Option<u16>,
    pub user: Option<u32>,
    pub group: Option<u32>,
    pub accessed_at: Option<Time>,
}

impl Attributes {
    /// These, and the `earlier` ones that these leave unset.
    #[must_use]
    pub fn over(self, earlier: Attributes) -> Attributes {
        Attributes {
            mode: self.mode.or(earlier.mode),
            user: self.user.or(earlier.user),
            group: self.group.or(earlier.group),
            accessed_at: self.accessed_at.or(earlier.accessed_at),
        }
    }
}

/// A name that is neither a file nor a directory. It moves and goes as an empty file does, but cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Special {
    /// A symbolic link, with its target.
    Link(String),
    Pipe,
    Socket,
    CharacterDevice(u32),
    BlockDevice(u32),
}

impl Special {
    /// Its kind in one word, for listings.
    pub fn kind(&self) -> &'static str {
        match self {
            Special::Link(_) => "link",
            Special::Pipe => "pipe",
            Special::Socket => "socket",
            Special::CharacterDevice(_) | Special::BlockDevice(_) => "device",
        }
    }

    pub fn target(&self) -> Option<&str> {
        if let Special::Link(target) = self { Some(target) } else { None }
    }

    pub fn check(&self) -> Result<(), Refusal> {
        limits::LINK_TARGET.check(self.target().map_or(0, str::len))
    }
}

impl fmt::Display for Special {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.target() {
            Some(target) => write!(out, "a symbolic link to {target:?}"),
            None => write!(out, "a {}", self.kind()),
        }
    }
}
