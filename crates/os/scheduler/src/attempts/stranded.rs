//! Tasks whose inputs are stranded: the stores that answer have lost the bytes, and one that does not may still have them.
//!
//! The partition is up, so no probe can tell when that is over. Its readers rest, and now and then one of them, each in its
//! turn, is let out as a *scout*. Unless the scout is given back too, all is forgotten and all go on. So the worst that a
//! wrong guess can cost is another attempt, or a rest. A scout that is given back says nothing about a file that has been
//! replaced meanwhile, so a [recheck](super::rechecks) follows.
//!
//! Every store contains a holder, and every partition hears when a holder returns. All readers then try again, once.
//!
//! One file may be back while another is not, and has many readers. So every other scout is a *sample*: one task for each
//! job and set of inputs that has been tried in vain.

use super::rechecks::{Spell, files_on};
use crate::tables::{Lease, PartMut, Scheduler, Stranded, Task, Until};
use tablestack_engine::System;
use tablestack_files::Inputs;
use tablestack_protocol::{Inode, JobId, PartitionId, TaskNumber};

/// The rest before the first scout. It doubles each time, up to a minute.
const REST_TICKS: u64 = 150;
const MAX_DOUBLINGS: u8 = 2;
/// Twice the time in which a worker gives up a fetch.
const SCOUT_TICKS: u64 = 300;
/// How many sets of files are kept for a partition, and the most files in one.
const MAX_SUSPECTS: usize = 64;
const MAX_SAMPLES: usize = 64;

impl Scheduler {
    /// Lets the task of a lease that has ended rest. It is ready, and in no queue.
    pub(crate) fn rest_reader(&mut self, system: &System, keeper: PartitionId, lease: &Lease) {
        self.deferred.insert((Until::Mended(keeper), lease.job, lease.task), ());
        let due = system.ticks() + REST_TICKS;
        let began = system.ticks();
        let row =
            self.stranded.get_or_insert_with(&keeper, || Stranded { due, began, ..Stranded::default() });
        let is_scout = row.has_out(lease.job, lease.task);
        if is_scout {
            row.is_out = false;
            row.in_vain = row.in_vain.saturating_add(1);
            row.due = system.ticks() + (REST_TICKS << row.in_vain.min(MAX_DOUBLINGS));
        }
        // Otherwise it may have been a message's body that was missing, or a function's argument.
        let reads_only_files =
            lease.messages == 0 && self.parts.get(&lease.job).is_some_and(|part| !part.growth.is_in_use());
        let files = files_on(&lease.inputs, keeper);
        if reads_only_files
            && (1..=MAX_SUSPECTS).contains(&files.len())
            && row.suspects.len() < MAX_SUSPECTS
            && !row.is_among(&lease.inputs)
        {
            row.suspects.push(files);
        }
        let spell = Spell { partition: keeper, began: row.began };
        let kind = (lease.job, spell.digest(&lease.inputs));
        if row.samples.len() < MAX_SAMPLES
            && row.samples.iter().all(|&(job, digest, _)| (job, digest) != kind)
        {
            row.samples.push((kind.0, kind.1, lease.task));
        }
        self.note_vain_attempt(spell, lease);
        if is_scout {
            self.begin_recheck(Until::Mended(keeper));
        }
    }

    /// Lets out the scouts that are due, and forgets the partitions whose scouts have not come back.
    pub(crate) fn review_stranded(&mut self, system: &System) {
        for keeper in self.stranded.iter().map(|row| row.0).collect::<Vec<_>>() {
            let Some(&Stranded { scout: (job, number), is_out, due, began, .. }) = self.stranded.get(&keeper)
            else {
                continue;
            };
            let has_ended = || !self.is_open(job) || self.task(job, number).is_none_or(Task::has_ended);
            // The rest keeps a holder that comes and goes from filling the slots with attempts in vain.
            let is_back = system.holders.last_return > began && system.ticks() >= began + REST_TICKS;
            let is_over = match is_out {
                _ if is_back => true,
                true => system.ticks() >= due || has_ended(),
                false => system.ticks() >= due && self.let_out_scout(system, keeper).is_none(),
            };
            if is_over {
                self.stranded.remove(&keeper);
            }
        }
    }

    /// `None` means that nobody rests, or that the next one's job has gone.
    fn let_out_scout(&mut self, system: &System, keeper: PartitionId) -> Option<()> {
        let sample = self.take_sample(keeper);
        let (until, row) = (Until::Mended(keeper), self.stranded.get_mut(&keeper)?);
        let last = row.earlier_scout.take().unwrap_or(row.scout);
        row.earlier_scout = sample.map(|_| last);
        let first_from = |job, number| {
            self.deferred.iter_from(&(until, job, number)).next().map(|it| it.0).filter(|key| key.0 == until)
        };
        let next = sample.or_else(|| first_from(last.0, last.1.saturating_add(1)));
        let key @ (_, job, number) = next.or_else(|| first_from(JobId(0), 0))?;
        (row.scout, row.is_out, row.due) = ((job, number), true, system.ticks() + SCOUT_TICKS);
        self.deferred.remove(&key);
        self.part_if_open(job)?.requeue(number);
        Some(())
    }

    /// The next sample's key among the deferred, if it is a sample's turn. It is listed again if it is given back.
    fn take_sample(&mut self, keeper: PartitionId) -> Option<(Until, JobId, TaskNumber)> {
        let row = self.stranded.get_mut(&keeper)?;
        let key = |&(job, _, number): &(JobId, u32, TaskNumber)| (Until::Mended(keeper), job, number);
        row.samples.retain(|sample| self.deferred.contains(&key(sample)));
        (row.earlier_scout.is_none() && row.samples.len() > 1).then(|| key(&row.samples.remove(0)))
    }
}

impl PartMut<'_> {
    /// The partition for whose stranded bytes a task with these inputs would start in vain.
    pub(crate) fn stranded_keeper(&self, number: TaskNumber, inputs: &Inputs) -> Option<PartitionId> {
        let keeps_back = |&&(partition, ref row): &&(PartitionId, Stranded)| {
            let has_failed = || Spell { partition, began: row.began }.has_failed(self, number, inputs);
            !row.has_out(self.job, number) && (row.is_among(inputs) || has_failed())
        };
        self.stranded.iter().find(keeps_back).map(|row| row.0)
    }
}

impl Stranded {
    fn has_out(&self, job: JobId, number: TaskNumber) -> bool {
        self.is_out && self.scout == (job, number)
    }

    fn is_among(&self, inputs: &Inputs) -> bool {
        let is_read = |file: &Inode| inputs.files.iter().any(|(inode, _)| inode == file);
        self.suspects.iter().any(|files| files.iter().all(is_read))
    }
}
