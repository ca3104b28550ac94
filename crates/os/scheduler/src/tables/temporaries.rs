//! What a part keeps for the [deletion of temporary outputs](crate::tasks). A job without such outputs keeps nothing.

use serde::{Deserialize, Serialize};
use std::iter::successors;
use tablestack_files::Temporary;
use tablestack_protocol::{Format, JobId, Name, PartitionId, Path, Since, TaskNumber, path};
use tablestack_tables::{Row, Tables, Tree};

/// A path that a task declares, after whether the task needs all that lies in it. Moving or deleting counts as reading.
pub(crate) type Read = (bool, Name);

/// What a function counts as reading. It holds up only its own job's temporary outputs.
pub(crate) const ANYTHING: Read = (true, Name::new_static(""));

/// The counters of each part's temporary outputs.
#[derive(Clone, Default, Tables)]
#[variables(name = "part_temporaries")]
pub struct Temporaries {
    /// How many temporary outputs that were written on this partition have yet to be deleted.
    pub(crate) undeleted: u64,
    /// The job's partitions, once the job is known to be wholly submitted.
    pub(crate) ring: Vec<PartitionId>,
    /// The reads of the tasks below this number have been counted.
    pub(crate) counted_below: TaskNumber,
    /// Whether a function counts as a reader of everything. It is fixed when the counting begins.
    #[since(13)]
    pub(crate) counts_functions: bool,
    /// Whether the partition has sent itself the next step of the sweep.
    pub(crate) is_step_due: bool,
    /// How many tickets have been queued.
    serial: u64,
    /// How many tasks that are not done declare each read.
    #[table(name = "pending_reads", key(is_folder, path), value(tasks))]
    reads: Tree<Read, u32>,
    /// The temporary outputs for which this partition has yet to look at its readers.
    #[table(name = "queued_temporaries", key(serial))]
    queued: Tree<u64, Ticket>,
    /// The temporary outputs that wait for a reader on this partition.
    #[table(name = "held_temporaries", key(is_folder, read, serial))]
    held: Tree<(bool, Name, u64), Ticket>,
}

/// A temporary output on its way round the job's partitions.
#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct Ticket {
    /// Its path when it was written, its directory and its version.
    pub output: Temporary,
    /// The partition of its writer, where each lap ends.
    pub origin: PartitionId,
    /// Whether its lap has begun.
    pub has_left: bool,
    /// How many additions to a growing job the partitions of this lap had sent.
    pub sent: u64,
    /// How many they had received.
    pub received: u64,
    /// How many they had received in the lap before.
    pub received_before: u64,
    /// Whether it has waited for a reader in this lap. What it saw of other jobs before that is out of date.
    #[serde(with = "Since::<13>")]
    pub was_held: bool,
    /// Whether this lap has met a task of another job that has yet to read the output.
    #[serde(with = "Since::<13>")]
    pub is_wanted: bool,
}

impl Ticket {
    pub(crate) fn new(output: Temporary, origin: PartitionId) -> Ticket {
        Ticket {
            output,
            origin,
            has_left: false,
            sent: 0,
            received: 0,
            received_before: 0,
            was_held: false,
            is_wanted: false,
        }
    }
}

impl Temporaries {
    pub(crate) fn is_idle(&self) -> bool {
        self.queued.is_empty() && self.held.is_empty()
    }

    pub(crate) fn has_queued(&self) -> bool {
        !self.queued.is_empty()
    }

    /// Of the first ticket in the queue: whether its output has the mark of format 14, and whose it has been.
    pub(crate) fn first_kind(&self) -> (bool, Option<JobId>) {
        self.queued.first().map_or((false, None), |(_, it)| (it.output.is_marked, it.output.taken_from()))
    }

    /// The outputs of so many tickets from the front of the queue, as far as they are of one kind.
    pub(crate) fn first_paths(&self, count: usize) -> Vec<Path> {
        let (kind, outputs) = (self.first_kind(), self.queued.iter().take(count).map(|(_, it)| &it.output));
        outputs.take_while(|it| (it.is_marked, it.taken_from()) == kind).map(|it| it.path.clone()).collect()
    }

    pub(crate) fn has_reads(&self) -> bool {
        !self.reads.is_empty()
    }

    pub(crate) fn held(&self) -> u64 {
        self.held.len() as u64
    }

    pub(crate) fn queue(&mut self, ticket: Ticket) {
        self.serial += 1;
        self.queued.insert(self.serial, ticket);
    }

    /// Takes the first ticket. If a task here has yet to read its output, the ticket is held and not returned.
    pub(crate) fn take_unless_read(&mut self, format: Format) -> Option<Ticket> {
        let serial = self.queued.first()?.0;
        let ticket = self.queued.remove(&serial)?;
        let Some((is_folder, read)) = self.read_of(&ticket.output) else { return Some(ticket) };
        let was_held = format.has::<13>() && !ticket.output.is_marked;
        self.held.insert((is_folder, read, serial), Ticket { was_held, ..ticket });
        None
    }

    /// A pending read that may be of the output. Any read may be of an output that has moved.
    fn read_of(&self, output: &Temporary) -> Option<Read> {
        let (any, _) = self.reads.first()?;
        if output.has_moved {
            return Some(any.clone());
        }
        self.declared_read_of(output.path.as_str()).or(Some(ANYTHING).filter(|it| self.reads.contains(it)))
    }

    /// A pending read of `path`, of anything in it, or of a folder that holds it.
    pub(crate) fn declared_read_of(&self, path: &str) -> Option<Read> {
        let inside = Name::from(format!("{path}/"));
        let first_inside = |is_folder| {
            let ((kind, read), _) = self.reads.iter_from(&(is_folder, inside.clone())).next()?;
            (*kind == is_folder && read.starts_with(inside.as_str())).then(|| (is_folder, read.clone()))
        };
        let folders = successors(Some(path), |path| Some(path::split(path)?.0));
        let folders = folders.map(|folder| (true, if folder.is_empty() { "/" } else { folder }));
        let mut whole = [(false, path)].into_iter().chain(folders).map(|(kind, path)| (kind, path.into()));
        whole
            .find(|read| self.reads.contains(read))
            .or_else(|| first_inside(false))
            .or_else(|| first_inside(true))
    }

    pub(crate) fn count_read(&mut self, read: Read) {
        *self.reads.get_or_insert_with(&read, || 0) += 1;
    }

    /// The tickets that waited for this read are queued again once its last task is done.
    pub(crate) fn uncount_read(&mut self, read: Read) {
        let Some(tasks) = self.reads.get_mut(&read) else { return };
        *tasks -= 1;
        if *tasks == 0 {
            self.reads.remove(&read);
            let is_for_it = |key: &(bool, Name, u64)| key.0 == read.0 && key.1 == read.1;
            let queue = |key: (bool, Name, u64), ticket| _ = self.queued.insert(key.2, ticket);
            self.held.drain_from(&(read.0, read.1.clone(), 0), is_for_it, queue);
        }
    }
}
