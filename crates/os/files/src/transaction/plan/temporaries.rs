//! [The mark of a temporary output](Node::temporary_of): setting it, and what it forbids.
//!
//! Every node of a temporary folder has the mark, since a mount may reach a file without its path. No path through such a
//! folder is cached, so a step that would add a name sees the mark too. A folder therefore holds only marked nodes, and
//! can be deleted whole.

use super::{Found, Halt, Plan};
use crate::tables::{Key, Need, Temporary};
use std::collections::BTreeMap;
use std::mem;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileError, FileOp, Node, VersionId};
use tablestack_protocol::path::ancestors;
use tablestack_protocol::{Inode, JobId, Path};

impl<'p> Plan<'_, 'p> {
    /// The task must have made the node at `path`, or have reused and sealed it, in this transaction.
    pub(super) fn declare_temporary(&mut self, path: &'p Path) -> Result<(), Halt> {
        let key = self.locate(path.as_str(), (Need::Read, Need::Read))?;
        let (job, is_marked) =
            (self.job().filter(|_| self.system.format().has::<13>()), self.system.format().has::<14>());
        let is_own =
            |node: &&Node| node.writer() == self.writer || node.sealed().is_some() && node.last_job() >= job;
        let node = self.changes.rows.get(&key).and_then(Option::as_ref).filter(is_own);
        let mut node = node.ok_or_else(|| FileError::NotAnOutput(path.to_string()))?.clone();
        if is_marked {
            // It is a lasting output of a later job, which this one has only reused.
            if node.last_job() > job {
                return Ok(());
            }
            node = node.with_temporary_of(job);
            self.temporary_folders.extend(node.is_directory().then_some((path, node.inode)));
            self.change_paths(key.clone(), Some(node.clone()));
        } else if node.is_directory() {
            // A name that anybody adds to the folder ends this watch, and so saves the folder from deletion.
            node = node.watched(self.new_inode().0, self.system.format());
            self.change_paths(key.clone(), Some(node.clone()));
        }
        let (directory, version) = (key.directory, VersionId::of(&node));
        let first = self.replaced_folders.get(path.as_str()).copied().or(node.first_job());
        let taken_from =
            first.filter(|&it| Some(it) < job && self.system.format().has::<15>()).unwrap_or(JobId(0));
        let output =
            Temporary { path: path.clone(), has_moved: false, directory, version, is_marked, taken_from };
        self.changes.temporaries.push(output);
        Ok(())
    }

    /// Deletes an earlier job's temporary folder where a function that reuses makes its own. One that has looked at the old
    /// folder may have skipped work for it, and is refused as before. It comes before the function's changes.
    pub fn clear_temporary_folders(&mut self, ops: impl Iterator<Item = &'p FileOp<Content>> + Clone) {
        if self.replaces_stale_but.is_none() || self.has_seals || !self.system.format().has::<15>() {
            return;
        }
        let declared =
            ops.clone().filter(|op| matches!(op, FileOp::Temporary { .. })).flat_map(FileOp::paths);
        let mut folders = BTreeMap::from_iter(declared.map(|path| (path.as_str(), path)));
        let looks = ops.filter(|op| matches!(op, FileOp::Saw { .. } | FileOp::Delete { .. }));
        for path in looks.flat_map(FileOp::paths) {
            ancestors(path.as_str()).for_each(|above| _ = folders.remove(above));
        }
        for path in folders.into_values() {
            self.step(|plan| {
                let node = match plan.existing(path.as_str(), Need::Read) {
                    Err(Halt::Refused(_)) => return Ok(()),
                    found => found?.1.node,
                };
                let earlier = node.temporary_of().filter(|&it| node.is_directory() && Some(it) < plan.job());
                let Some(earlier) = earlier else { return Ok(()) };
                plan.replaced_folders.insert(path.as_str(), node.first_job().unwrap_or(earlier));
                plan.delete(path, true)
            });
        }
    }

    /// Marks all that the temporary folders hold. It comes after the last step.
    ///
    /// The plan has made those folders or sealed their whole trees, so each node is among its changes. What a function has
    /// moved in is refused, unless it is a file of the function's own job.
    #[inline]
    pub(super) fn mark_temporary_folders(&mut self) {
        if self.temporary_folders.is_empty() {
            return;
        }
        self.step(|plan| {
            let mut within = BTreeMap::<Inode, Vec<(Key, Node)>>::new();
            for (key, node) in plan.changes.rows.nodes() {
                within.entry(key.directory).or_default().push((key.clone(), node.clone()));
            }
            let mut folders = mem::take(&mut plan.temporary_folders);
            while let Some((top, folder)) = folders.pop() {
                for (key, node) in within.remove(&folder).unwrap_or_default() {
                    let is_whole =
                        !node.is_directory() || node.sealed().is_some() || node.writer() == plan.writer;
                    if !is_whole || node.is_users() || node.last_job() != plan.job() {
                        return Err(FileError::NotAnOutput(format!("{}, in {top}", key.name)).into());
                    }
                    folders.extend(node.is_directory().then_some((top, node.inode)));
                    plan.changes.rows.insert(key, Some(node.with_temporary_of(plan.job())));
                }
            }
            Ok(())
        });
    }

    /// A file that its own job or a client moves is to last. A folder cannot be made to, since its marks are in many rows.
    pub(super) fn take_to_move(&self, path: &Path, node: Node) -> Result<Node, FileError> {
        let except = self.job().or(node.temporary_of()).filter(|_| !node.is_directory());
        node.require_not_temporary(path.as_str(), except)?;
        Ok(node.with_temporary_of(None))
    }

    /// A temporary file may be replaced by its own job, or by a later one that reuses.
    pub(super) fn require_replaceable(&self, path: &Path, node: &Node) -> Result<(), FileError> {
        let is_stale = self.replaces_stale_but.is_some() && node.temporary_of() < self.job();
        if is_stale { Ok(()) } else { node.require_not_temporary(path.as_str(), self.job()) }
    }

    /// Refuses the plan unless the output's path names it, and it is still for `job` to delete.
    pub fn expect_temporary(&mut self, output: &'p Temporary, job: JobId) {
        self.step(|plan| {
            let (_, Found { node, .. }) = plan.existing(output.path.as_str(), Need::Read)?;
            let is_own = match output.is_marked {
                true => node.inode == output.version.inode && node.temporary_of() == Some(job),
                false => is_still_own_unmarked(&node, output, job, plan.system.format().has::<14>()),
            };
            if is_own { Ok(()) } else { Err(FileError::Changed(output.path.to_string()).into()) }
        });
    }

    /// The task has seen this node. It has listed a folder that is watched, which may lack what was lost.
    pub(super) fn note_if_after_loss(&mut self, path: &str, node: &Node) {
        let is_later = || node.is_output() && node.writer().map(|(job, _)| job) > self.job();
        if self.may_have_lost && (is_later() || node.watch().is_some()) {
            self.seen_after_loss.push(path.into());
        }
    }

    fn job(&self) -> Option<JobId> {
        self.writer.map(|(job, _)| job)
    }
}

/// An output from before format 14 stays if a later job has reused it, or a user has made the file their own. A mount can
/// edit a folder that has moved without ending its watch, so from format 14 on that stays too.
fn is_still_own_unmarked(node: &Node, output: &Temporary, job: JobId, keeps_moved_folder: bool) -> bool {
    let is_users = if node.is_directory() { keeps_moved_folder && output.has_moved } else { node.is_users() };
    node.last_job() <= Some(job) && !is_users
}
