//! What the file service's steps reach for, and the numbers in its nodes. See [`tickets`](crate::tickets).

use crate::Inode;
use crate::files::{FileOp, Node};
use crate::teams::top_of;
use crate::tickets::{Gives, Reach, Reaches, Subject};

impl Inode {
    /// For a request about the names in this directory.
    pub(crate) fn reach(self, reach: Reaches) {
        reach(if self == Inode::ROOT { Reach::Root } else { Reach::Number(Subject::Directory(self.0)) });
    }
}

impl Node {
    pub(crate) fn hand_out(&self, name: &str, give: Gives) {
        give(name, Subject::Locks(self.first_version().0));
        match &self.content {
            Some(content) => content.subjects().for_each(|subject| give(name, subject)),
            None => give(name, Subject::Directory(self.inode.0)),
        }
    }
}

impl<C> FileOp<C> {
    /// `size` gives the bytes of its content.
    pub fn reach(&self, size: fn(&C) -> u64, reach: Reaches) {
        self.paths().for_each(|path| reach(Reach::Path(path.as_str())));
        match self {
            FileOp::Peek { directory: Inode::ROOT, name } => reach(Reach::Path(name)),
            FileOp::Peek { directory, .. } | FileOp::InDirectory(directory) => directory.reach(reach),
            FileOp::Write { path, content, .. } | FileOp::Extend { path, content } if size(content) > 0 => {
                reach(Reach::Room(path.as_str(), size(content)))
            }
            FileOp::Rename { from, to, .. } if top_of(from.as_str()) != top_of(to.as_str()) => {
                reach(Reach::Room(to.as_str(), 0))
            }
            FileOp::Copy { to, .. } => reach(Reach::Room(to.as_str(), 0)),
            _ => {}
        }
    }
}
