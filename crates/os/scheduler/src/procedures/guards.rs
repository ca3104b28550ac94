//! Guards that several procedures share.

use crate::tables::Part;
use tablestack_engine::System;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::jobs::JobRefusal;
use tablestack_protocol::limits::MAX_TASK_NUMBER;
use tablestack_protocol::tasks::TaskMisuse;
use tablestack_protocol::{Refusal, TaskRef, ensure};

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
