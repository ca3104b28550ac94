//! Guards that several procedures share.

use crate::engine::System;
use crate::protocol::cluster::PartitionKind;
use crate::protocol::jobs::JobRefusal;
use crate::protocol::limits::MAX_TASK_NUMBER;
use crate::protocol::tasks::TaskMisuse;
use crate::protocol::{Refusal, TaskRef, ensure};
use crate::scheduler::tables::Part;

pub(crate) fn require_task_ref(system: &System, task: TaskRef) -> Result<(), Refusal> {
    let is_work = task.partition == system.here() || system.is_kind(task.partition, PartitionKind::Work);
    ensure(is_work && task.number < MAX_TASK_NUMBER, TaskMisuse::Reference)
}

pub(crate) fn require_not_stopped(part: &Part) -> Result<(), Refusal> {
    part.stopped.map_or(Ok(()), |state| Err(JobRefusal::Is(state).into()))
}

/// A read can wait for a job's announcement. A call cannot, so its caller is to try again.
pub(crate) fn busy_if_early(refusal: Refusal) -> Refusal {
    if refusal == Refusal::NotYet { Refusal::Busy } else { refusal }
}
