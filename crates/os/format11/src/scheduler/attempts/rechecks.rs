//! Looking up anew the inputs of tasks that are kept aside because some bytes are out of reach.
//!
//! Nobody tells such a task that its input has been replaced. So now and then all are queued again, some at each tick. One
//! whose inputs are still those that it has tried in vain goes aside again, and takes no slot.

use crate::files::Inputs;
use crate::protocol::ids::stable_hash;
use crate::protocol::{Inode, JobId, PartitionId, TaskNumber};
use crate::scheduler::tables::{Lease, Part, Scheduler, Until};
use crate::wire::content::Content;

/// How many tasks that wait for one thing are queued again at one tick.
const RECHECKS_A_TICK: usize = 256;

/// One spell in which a partition gives no bytes. What a task has tried in an earlier spell does not count.
#[derive(Clone, Copy)]
pub(super) struct Spell {
    pub partition: PartitionId,
    /// A tick, or a time.
    pub began: u64,
}

impl Spell {
    /// Whether the task has been given back in this spell, and still reads the same files from that partition.
    pub(super) fn has_failed(self, part: &Part, number: TaskNumber, inputs: &Inputs) -> bool {
        let tried = part.tasks.get(number).and_then(|task| task.history()?.tried_in_vain);
        tried.is_some_and(|tried| tried == self.digest(inputs))
    }

    pub(super) fn digest(self, inputs: &Inputs) -> u32 {
        let mut text = format!("{} {}", self.partition.0, self.began);
        text.extend(files_on(inputs, self.partition).iter().map(|file| format!(" {}", file.0)));
        stable_hash(&text) as u32
    }
}

impl Scheduler {
    /// Notes what the task of a lease that has ended could not read.
    pub(super) fn note_vain_attempt(&mut self, spell: Spell, lease: &Lease) {
        if let Some(mut part) = self.edit_part(lease.job)
            && let Some(history) = part.history_mut(lease.task)
        {
            history.tried_in_vain = Some(spell.digest(&lease.inputs));
        }
    }

    /// Begins to queue again the tasks that wait for this, unless that is under way.
    pub(super) fn begin_recheck(&mut self, until: Until) {
        self.rechecks.get_or_insert_with(&until, || (JobId(0), 0));
    }

    pub(crate) fn continue_rechecks(&mut self) {
        for (until, (job, number)) in self.rechecks.iter().copied().collect::<Vec<_>>() {
            let waiting = self.deferred.iter_from(&(until, job, number)).map(|row| row.0);
            let keys: Vec<_> = waiting.take_while(|key| key.0 == until).take(RECHECKS_A_TICK + 1).collect();
            self.rechecks.remove(&until);
            if let Some(&(_, job, number)) = keys.get(RECHECKS_A_TICK) {
                self.rechecks.insert(until, (job, number));
            }
            for key @ (_, job, number) in keys.into_iter().take(RECHECKS_A_TICK) {
                self.deferred.remove(&key);
                if let Some(mut part) = self.part_if_open(job) {
                    part.requeue(number);
                }
            }
        }
    }
}

pub(super) fn files_on(inputs: &Inputs, partition: PartitionId) -> Vec<Inode> {
    let there = inputs.files.iter().filter(|(_, content)| has_bytes_on(content, partition));
    there.map(|&(inode, _)| inode).collect()
}

pub(super) fn has_bytes_on(content: &Content, wanted: PartitionId) -> bool {
    match content {
        Content::Empty => false,
        Content::Small { partition, .. } => *partition == wanted,
        Content::Large(striped) => {
            striped.stripes.iter().take(striped.blocks() as usize).any(|&it| it == wanted)
        }
    }
}
