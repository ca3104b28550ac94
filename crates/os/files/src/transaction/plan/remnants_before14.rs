//! How a commit of format 13 looks for [remnants](super::remnants). It knows a program's earlier run only by the program's
//! own old outputs.

use super::{Found, Plan};
use crate::commits::Unapplied;
use crate::tables::Need;
use std::collections::BTreeSet;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileOp, Mark};
use tablestack_protocol::{JobId, Path};

/// Whose output a job has read, if not its own.
enum Foreign {
    Earlier(JobId),
    /// See [`Node::has_overtaken`](tablestack_protocol::files::Node::has_overtaken).
    Overtaking,
}

impl<'p> Plan<'_, 'p> {
    /// Marks what a program has read of earlier jobs' outputs, and finds an input that a fresh run would not have had.
    pub fn find_foreign_input(
        &mut self,
        job: JobId,
        has_lineage: bool,
        reads: impl Iterator<Item = &'p str>,
        ops: impl Iterator<Item = &'p FileOp<Content>> + Clone,
    ) -> Option<Unapplied> {
        let sealed = ops.clone().filter(|op| matches!(op, FileOp::Seal { .. }));
        let outputs = BTreeSet::from_iter(sealed.flat_map(FileOp::paths).map(Path::as_str));
        let mut seen = ops.filter(|op| op.is_observation()).flat_map(FileOp::paths);
        let earlier_run =
            seen.find(|path| outputs.contains(path.as_str())).and_then(|path| self.job_of_output(path));
        let mut foreign = None;
        for path in reads {
            match self.read_foreign_output(path, job) {
                Some(Foreign::Overtaking) => foreign = Some(Unapplied::Overtaken(path.into())),
                Some(Foreign::Earlier(earlier)) if has_lineage && Some(earlier) == earlier_run => {
                    foreign.get_or_insert_with(|| Unapplied::Remnant(path.into()));
                }
                _ => {}
            }
        }
        foreign.filter(|_| !self.is_blocked())
    }

    /// The latest job that has made or reused the program's output at `path`.
    fn job_of_output(&mut self, path: &'p Path) -> Option<JobId> {
        self.step(|plan| Ok(plan.existing(path.as_str(), Need::Read)?.1.node.sealed().map(|it| it.job)))?
    }

    /// If another job left the program's output at `path`, says which. One from an earlier job is marked as read by `job`.
    fn read_foreign_output(&mut self, path: &'p str, job: JobId) -> Option<Foreign> {
        self.step(|plan| {
            let (key, Found { mut node, .. }) = plan.existing(path, Need::Read)?;
            let Mark::Sealed(sealed) = &mut node.mark else { return Ok(None) };
            if sealed.imprint.displaced >= Some(job) {
                return Ok(Some(Foreign::Overtaking));
            }
            let earlier = (sealed.job < job).then_some(Foreign::Earlier(sealed.job));
            if earlier.is_some() && sealed.read_by < Some(job) {
                sealed.read_by = Some(job);
                plan.get_last(&key, Need::Write)?;
                plan.changes.rows.insert(key, Some(node));
            }
            Ok(earlier)
        })?
    }
}
