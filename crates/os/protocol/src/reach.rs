//! What the file service's steps reach for, and the numbers in its nodes. See [`tickets`](crate::tickets).

use crate::Inode;
use crate::files::{FileOp, Node};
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
    pub fn reach(&self, reach: Reaches) {
        self.paths().for_each(|path| reach(Reach::Path(path.as_str())));
        match self {
            FileOp::Peek { directory: Inode::ROOT, name } => reach(Reach::Path(name)),
            FileOp::Peek { directory, .. } | FileOp::InDirectory(directory) => directory.reach(reach),
            _ => {}
        }
    }
}
