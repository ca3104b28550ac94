//! The commit's check that a task of a job that reuses has seen no [remnant](tablestack_protocol::remnants).

use super::{Found, Halt, Plan};
use crate::commits::{Reuse, Unapplied};
use crate::tables::Need;
use std::collections::BTreeSet;
use std::mem;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileOp, Mark, Node};
use tablestack_protocol::path::{ancestors, split};
use tablestack_protocol::remnants::{Reader, Sight, is_given};
use tablestack_protocol::{JobId, Path};

impl<'p> Plan<'_, 'p> {
    /// Also marks the earlier jobs' outputs that the task has read, so that its job does not replace them afterwards.
    pub fn find_remnant(
        &mut self,
        job: JobId,
        waits: bool,
        Reuse { given, is_reused }: Reuse,
        reads: impl Iterator<Item = &'p str>,
        ops: impl Iterator<Item = &'p FileOp<Content>> + Clone,
    ) -> Option<Unapplied> {
        let old_output = self.old_output(ops.clone());
        let changed = ChangedPaths::of(ops.clone());
        let others = ops.filter_map(|op| match op {
            FileOp::Saw { path, sight: Sight::Name } if changed.covers(path.as_str()) => None,
            FileOp::Saw { path, sight } => Some((path.as_str(), *sight)),
            _ => None,
        });
        let (mut is_first, mut overtaken, mut earlier, mut paths) =
            (!waits, None, Vec::new(), BTreeSet::new());
        for (path, sight) in reads.map(|path| (path, Sight::File)).chain(others) {
            // A second look would find this task's own mark.
            if sight != Sight::Name && !paths.insert(path) {
                continue;
            }
            let is_read = sight != Sight::Name;
            let reader = Some(job).filter(|_| is_read && !is_given(given, path));
            let Some(node) = self.look_at_output(path, reader).filter(|node| !node.is_users()) else {
                continue;
            };
            is_first &= node.last_job() != Some(job);
            if is_read && node.has_overtaken(job) {
                overtaken = Some(Unapplied::Overtaken(path.into()));
            }
            earlier.extend((node.last_job() < Some(job)).then_some((path, node, sight)));
        }
        let reader = Reader { job, given, is_first, old_output: old_output.as_ref(), is_reused };
        self.may_be_partial |= earlier.iter().any(|(path, node, _)| !reader.is_known_input(path, node));
        let objection = reader.objection(earlier.iter().map(|(path, node, sight)| (path, node, *sight)));
        overtaken.or(objection.map(Unapplied::Objection)).filter(|_| !self.is_blocked())
    }

    /// Only its own job's output shows that a fresh run would have made the directory.
    pub(super) fn note_removal(&mut self, path: &'p Path, node: &Node) {
        let reuses = self.replaces_stale_but.is_some() && self.system.format().has::<14>();
        if reuses && !node.is_users() && node.last_job() == self.writer.map(|(job, _)| job) {
            self.adopted.extend(split(path.as_str()).map(|(parent, _)| parent).filter(|it| !it.is_empty()));
        }
    }

    /// Makes the earlier jobs' plain directories from which the task removes an output its own. A fresh run would leave
    /// them too, so they are no remnants once they are empty.
    ///
    /// It comes after the last step, or the task could declare such a directory temporary, with all that it holds.
    #[inline]
    pub(super) fn adopt_directories(&mut self) {
        let Some(writer @ (job, _)) = self.writer.filter(|_| !self.adopted.is_empty()) else { return };
        for path in mem::take(&mut self.adopted) {
            self.step(|plan| {
                let (key, Found { node, .. }) = match plan.existing(path, Need::Read) {
                    Err(Halt::Refused(_)) => return Ok(()),
                    found => found?,
                };
                let is_plain = !node.is_users() && !node.is_output() && node.temporary_of().is_none();
                if is_plain && node.last_job() < Some(job) {
                    plan.get_last(&key, Need::Write)?;
                    plan.changes.rows.insert(key, Some(node.with_writer(writer)));
                }
                Ok(())
            });
        }
    }

    /// What a program has left at one of this program's output paths.
    fn old_output(&mut self, ops: impl Iterator<Item = &'p FileOp<Content>> + Clone) -> Option<Node> {
        let seals = ops.clone().filter(|op| matches!(op, FileOp::Seal { .. }));
        let outputs = BTreeSet::from_iter(seals.flat_map(FileOp::paths));
        let mut expected =
            ops.filter(|op| matches!(op, FileOp::ExpectVersion { .. })).flat_map(FileOp::paths);
        let node = self.look_at_output(expected.find(|path| outputs.contains(path))?.as_str(), None)?;
        node.sealed().is_some().then_some(node)
    }

    /// The node as it was. If an earlier job than `reader` has left it, it is marked as read.
    fn look_at_output(&mut self, path: &'p str, reader: Option<JobId>) -> Option<Node> {
        self.step(|plan| {
            let (key, Found { node, .. }) = match plan.existing(path, Need::Read) {
                Err(Halt::Refused(_)) => return Ok(None),
                found => found?,
            };
            if let (Some(job), Some(sealed)) = (reader, node.sealed())
                && sealed.job < job
                && !sealed.is_read_by(job)
            {
                let mut sealed = Box::new(sealed.clone());
                sealed.note_reader(job);
                plan.get_last(&key, Need::Write)?;
                plan.changes.rows.insert(key, Some(Node { mark: Mark::Sealed(sealed), ..node.clone() }));
            }
            Ok(Some(node))
        })?
    }
}

/// The names that a commit writes or deletes. A function may have looked at those without reading them.
struct ChangedPaths<'p> {
    /// With the directories above them.
    written: BTreeSet<&'p str>,
    deleted: BTreeSet<&'p str>,
}

impl<'p> ChangedPaths<'p> {
    fn of(ops: impl Iterator<Item = &'p FileOp<Content>> + Clone) -> ChangedPaths<'p> {
        let written = ops.clone().filter_map(FileOp::new_path).flat_map(|path| ancestors(path.as_str()));
        let deleted = ops.filter(|op| matches!(op, FileOp::Delete { .. })).flat_map(FileOp::paths);
        ChangedPaths { written: written.collect(), deleted: deleted.map(Path::as_str).collect() }
    }

    fn covers(&self, path: &str) -> bool {
        self.written.contains(path) || ancestors(path).any(|it| self.deleted.contains(it))
    }
}
