//! Listing the files that a commit reads and writes, for its task's lineage.

use super::Plan;
use crate::commits::{Touch, Touched};
use tablestack_protocol::Path;
use tablestack_protocol::files::Node;

impl Plan<'_, '_> {
    /// Has the plan list what it touches, and mark its new files as [traced](Node::is_traced).
    pub fn trace(&mut self) {
        self.changes.touches = Some(Vec::new());
    }

    pub(super) fn is_traced(&self) -> bool {
        self.changes.touches.is_some()
    }

    #[inline]
    pub(super) fn touch(&mut self, how: Touched, path: &Path, node: &Node) {
        if let Some(touches) = self.changes.touches.as_mut().filter(|_| !node.is_directory()) {
            touches.push(Touch { how, path: path.clone(), version: node.inode });
        }
    }
}
