//! [Watches on a directory's own names](tablestack_protocol::files::FileOp::WatchNames), by which a commit validates a
//! listing. No path through a watched directory is cached, so each plan that changes one of its names has passed its row.

use super::{Found, Halt, Listed, Plan};
use crate::tables::{Key, Need};
use std::mem;
use tablestack_protocol::Path;
use tablestack_protocol::files::FileError;

impl<'p> Plan<'_, 'p> {
    pub(super) fn watch_names(&mut self, path: &'p Path) -> Result<(), Halt> {
        // Many tasks may list one directory, and only the first changes its row.
        let (key, Found { mut node, .. }) = self.existing(path.as_str(), Need::Read)?;
        if !node.is_directory() {
            return Err(FileError::NotADirectory(path.to_string()).into());
        }
        if node.names_watch().is_none() {
            self.get_last(&key, Need::Write)?;
            node = node.with_names_watch(Some(self.new_inode().0));
            self.change_paths(key, Some(node.clone()));
        }
        self.changes.answers.push(Some(node));
        Ok(())
    }

    pub(super) fn expect_names(&mut self, path: &'p Path, watch: u64) -> Result<(), Halt> {
        let lasts = self.existing(path.as_str(), Need::Read)?.1.node.names_watch() == Some(watch);
        if lasts { Ok(()) } else { Err(FileError::Changed(path.to_string()).into()) }
    }

    /// The name at `key` is added, removed or given to another node.
    #[inline]
    pub(super) fn note_name(&mut self, key: &Key) {
        if let Some(listed) = self.listed.get_mut(&key.directory) {
            listed.is_changed = true;
        }
    }

    /// Comes after the last step.
    #[inline]
    pub(super) fn end_names_watches(&mut self) {
        if self.listed.is_empty() {
            return;
        }
        for (inode, Listed { key, .. }) in
            mem::take(&mut self.listed).into_iter().filter(|it| it.1.is_changed)
        {
            self.step(|plan| {
                // A directory that the plan has moved or deleted has no watch left.
                if let Some(Found { node, .. }) =
                    plan.get(&key, Need::Write)?.filter(|it| it.node.inode == inode)
                {
                    plan.changes.rows.insert(key, Some(node.with_names_watch(None)));
                }
                Ok(())
            });
        }
    }
}
