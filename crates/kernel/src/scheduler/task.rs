//! A task's row.

use super::mailbags::Bag;
use crate::files::Input;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tablestack_protocol::limits::SUSPECT_LOSSES;
use tablestack_protocol::tasks::{Spec, TaskRefs, TaskState};
use tablestack_protocol::{Name, PartitionId, TaskNumber, TaskRef, Time, WorkerId};
use triomphe::Arc;

/// Fewer readers on one partition are not worth lending a file ahead.
const SEVERAL: usize = 3;

/// Tens of millions of these outlive their tasks, so all that only an unfinished task needs is apart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    /// Empty while the task has only been mentioned by others.
    pub id: Name,
    pub state: TaskState,
    pub slots: u32,
    pub attempts: u32,
    /// The worker of its last lease, if `started_at` is set.
    pub worker: WorkerId,
    /// The task that the worker of its first lease had started before: see [`Roster`](super::Roster).
    pub(super) previous: TaskNumber,
    /// When its last prerequisite so far was recorded. A time of 0 is unset.
    pub ready_at: Time,
    pub started_at: Time,
    pub finished_at: Time,
    pub fate: Fate,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fate {
    Unmentioned,
    /// Shared, so that copying a page does not copy every specification.
    Pending(Arc<Pending>),
    Done([u8; 32]),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pending {
    pub spec: Spec,
    /// The tasks that come after it.
    pub followers: TaskRefs,
    /// How many of the tasks that it comes after are done.
    pub satisfied: u32,
    pub arrived: u32,
    pub consumed: u32,
    /// The mail that arrived last.
    pub(super) bag: Bag,
    /// What it has learnt of its reads by looking them up. Empty until then.
    pub inputs: Box<[Input]>,
    /// What few tasks need.
    pub history: Option<Box<History>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// The state that its last step left.
    pub state: Bytes,
    /// Whether its last lease ended in a step, so that the next one is the same attempt.
    pub stepped: bool,
    pub failures: u32,
    pub losses: u8,
    /// Workers that were lost in an outage, and do not add up to a loss yet.
    pub outages: u8,
    pub error: Option<Name>,
    /// The round in which it became unable to start, and the failed task that is to blame.
    pub doomed: Option<(u32, Name)>,
    /// The round in which it failed or was skipped.
    pub ended_in: u32,
}

impl Default for Task {
    fn default() -> Task {
        Task {
            id: Name::default(),
            state: TaskState::Waiting,
            slots: 0,
            attempts: 0,
            worker: WorkerId::default(),
            previous: 0,
            ready_at: Time::default(),
            started_at: Time::default(),
            finished_at: Time::default(),
            fate: Fate::Unmentioned,
        }
    }
}

impl Task {
    pub fn is_defined(&self) -> bool {
        !self.id.is_empty()
    }

    pub(super) fn has_ended(&self) -> bool {
        matches!(self.state, TaskState::Done | TaskState::Failed | TaskState::Skipped)
    }

    /// The round in which it failed or was skipped, unless it has been revived since.
    pub(super) fn given_up_in(&self) -> Option<u32> {
        matches!(self.state, TaskState::Failed | TaskState::Skipped)
            .then(|| Some(self.history()?.ended_in))?
    }

    /// Whether so many workers have died under it that it may be what kills them.
    pub(super) fn is_suspect(&self) -> bool {
        self.history().is_some_and(|history| history.losses >= SUSPECT_LOSSES)
    }

    pub fn pending(&self) -> Option<&Pending> {
        match &self.fate {
            Fate::Pending(pending) => Some(pending),
            _ => None,
        }
    }

    /// `None` if it is done.
    pub(super) fn pending_mut(&mut self) -> Option<&mut Pending> {
        if let Fate::Unmentioned = self.fate {
            self.fate = Fate::Pending(Arc::default());
        }
        match &mut self.fate {
            Fate::Pending(pending) => Some(Arc::make_mut(pending)),
            _ => None,
        }
    }

    pub(super) fn history(&self) -> Option<&History> {
        self.pending()?.history.as_deref()
    }

    pub(super) fn history_mut(&mut self) -> Option<&mut History> {
        Some(self.pending_mut()?.history.get_or_insert_default())
    }
}

impl Pending {
    /// Whether it has what it needs for its next lease.
    pub(super) fn can_start(&self) -> bool {
        let has_mail =
            self.arrived >= self.spec.messages || (self.spec.in_steps && self.arrived > self.consumed);
        self.satisfied >= self.spec.after && has_mail
    }

    /// The messages that it has, and is meant to have. Only an invalid job sends more.
    pub(super) fn unread(&self) -> u32 {
        self.arrived.min(self.spec.messages).saturating_sub(self.consumed)
    }

    /// Its reads, each with what it knows of that file.
    pub(super) fn reads(&self) -> impl Iterator<Item = (&str, &Input)> {
        self.spec.reads.iter().zip(self.inputs.iter().chain(std::iter::repeat(&Input::Unknown)))
    }

    /// Everything that waits for it.
    pub(super) fn dependants(&self) -> impl Iterator<Item = &TaskRef> {
        self.followers.iter().chain(&self.spec.receivers)
    }

    /// Whether most of what waits for it is on its own partition, and so its files are best kept there.
    pub(super) fn is_awaited_at(&self, here: PartitionId) -> bool {
        self.dependants().map(|task| if task.partition == here { 1 } else { -1 }).sum::<i64>() > 0
    }

    /// The other partitions where several tasks wait for it, and at least one for each of its `files`.
    /// Those tasks probably read them, and can start two hops sooner if the names come with the news.
    pub(super) fn likely_readers(&self, here: PartitionId, files: usize) -> Vec<PartitionId> {
        let elsewhere = || self.dependants().map(|task| task.partition).filter(|&it| it != here);
        let least = files.max(SEVERAL);
        if files == 0 || elsewhere().nth(least - 1).is_none() {
            return Vec::new();
        }
        let mut partitions: Vec<_> = elsewhere().collect();
        partitions.sort_unstable();
        partitions.chunk_by(PartitionId::eq).filter(|same| same.len() >= least).map(|same| same[0]).collect()
    }
}
