//! How a change reaches all the tasks that come after it, even those that read none of its files.
//!
//! A program that is done passes its [`Seal`] to its followers. A task's *lineage* is the sum of the seals that it has
//! been passed. A program's own seal covers its lineage, and a `sim` or `collect` task passes its lineage on as it is.
//! So a job with neither programs nor functions has no rows here.

use crate::messages::SchedulerMessage;
use crate::tables::{Part, PartMut};
use tablestack_engine::Txn;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileError, FileOp};
use tablestack_protocol::seals::{Seal, SealedResult};
use tablestack_protocol::{TaskNumber, TaskRef, Time};

/// A program looks at its outputs afresh only in so many attempts, so that no refusal repeats for ever.
const ATTEMPTS_AT_OUTPUTS: u32 = 16;

impl Part {
    /// The lineage of a task that is not done, or what one that is done passes on.
    pub(crate) fn seal(&self, number: TaskNumber) -> Option<Seal> {
        if self.seals.is_empty() { None } else { self.seals.get(&number).copied() }
    }
}

impl PartMut<'_> {
    pub(crate) fn inherit(&mut self, number: TaskNumber, seal: Seal) {
        let lineage = self.seal(number).unwrap_or_default().plus(seal);
        self.seals.insert(number, lineage);
    }

    pub(crate) fn keep_seal(&mut self, number: TaskNumber, sealed: &SealedResult) {
        self.seals.insert(number, sealed.seal);
        self.progress.reused += u64::from(sealed.is_reused);
    }

    /// Tells these followers that a task is done: now, or `since` an earlier time.
    pub(crate) fn tell_of_done<'a>(
        &self,
        txn: &mut Txn,
        number: TaskNumber,
        followers: impl IntoIterator<Item = &'a TaskRef>,
        since: Option<Time>,
    ) {
        let (job, is_function) = (self.job, self.growth.is_in_use() && !self.commands.contains(&number));
        let seal = if is_function { Some(Seal::only_in(job)) } else { self.seal(number) };
        let version = is_function.then(|| self.growth.versions.get(&number).copied()).flatten();
        let value = version.and_then(|version| Some((version, &self.tasks.get(number)?.id)));
        for &TaskRef { partition, number: task } in followers {
            if let Some((version, id)) = value {
                txn.send(partition, &SchedulerMessage::Offer { job, task, earlier: id.clone(), version });
            }
            let news = match (seal, since) {
                (_, Some(at)) => SchedulerMessage::SatisfiedAt { job, task, seal, at },
                (Some(seal), None) => SchedulerMessage::SatisfiedWithSeal { job, task, seal },
                (None, None) => SchedulerMessage::Satisfied { job, task },
            };
            txn.send(partition, &news);
        }
    }

    /// Whether a program of a job that reuses was refused because one of its outputs changed during the attempt.
    /// Its next attempt may find the very output that it wants.
    pub(crate) fn has_lost_an_output(
        &self,
        number: TaskNumber,
        error: &FileError,
        ops: &[FileOp<Content>],
    ) -> bool {
        let (FileError::Exists(at) | FileError::Changed(at) | FileError::NotFound(at)) = error else {
            return false;
        };
        self.reuses
            && self.tasks.get(number).is_some_and(|task| task.attempts < ATTEMPTS_AT_OUTPUTS)
            && ops.iter().any(|op| matches!(op, FileOp::Seal { path, .. } if path.as_str() == at))
    }
}
