//! Judges a run by what the cluster says of it. Nothing here talks to a cluster.
//!
//! A right digest cannot see an ignored `after`, a short sleep, an overfull worker, a task that ran
//! twice or a file that nobody read. An [`Audit`] is shown every task's row and the files, and can.

use crate::expected::{Expected, ExpectedFile};
use foldhash::HashMap;
use rayon::prelude::*;
use std::time::Duration;
use tablestack_protocol::exchange::Worker;
use tablestack_protocol::jobs::{Job, JobState};
use tablestack_protocol::tasks::{TaskPage, TaskReport, TaskState};
use tablestack_protocol::{Name, PartitionId, Time, WorkerId};

/// Violations beyond these are only counted.
const KEPT_VIOLATIONS: usize = 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the job is {0}, not done")]
    JobNotDone(JobState),
    #[error("the job's {what} is {found}, and should be {expected}")]
    WrongTotal { what: &'static str, found: String, expected: String },
    #[error("task {0:?} is not in the job file")]
    Stranger(Name),
    #[error("task {0:?} has more than one row")]
    Doubled(Name),
    #[error("task {0:?} is not in the cluster")]
    Missing(Name),
    #[error("task {task:?} is {}, not done", state.as_str())]
    NotDone { task: Name, state: TaskState },
    #[error("task {0:?} is done, but its row lacks its times or its worker")]
    Incomplete(Name),
    #[error("task {0:?} has the wrong result")]
    WrongResult(Name),
    #[error("task {task:?} had {attempts} attempts")]
    Attempts { task: Name, attempts: u32 },
    #[error("task {task:?} started {by:?} before {earlier:?} had finished")]
    EarlyStart { task: Name, earlier: Name, by: Duration },
    #[error("task {task:?} held its slots for {held:?}, though it must sleep for {sleep_ms} ms")]
    ShortSleep { task: Name, held: Duration, sleep_ms: u64 },
    #[error("task {0:?} was recorded before its work had ended")]
    EarlyResult(Name),
    #[error("worker {worker} has {slots} slots, but was using {busy} when task {task:?} started")]
    Overfull { worker: Name, slots: u32, busy: u64, task: Name },
    #[error("file {0} has the wrong bytes")]
    DamagedFile(String),
    #[error("file {path} cannot be read: {why}")]
    UnreadableFile { path: String, why: String },
    #[error("{0} is still there, though the job deletes or moves it")]
    NotRemoved(String),
    #[error("directory {path} cannot be listed: {why}")]
    UnlistableDirectory { path: String, why: String },
}

#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// The first few.
    pub violations: Vec<Violation>,
    pub count: u64,
}

impl Findings {
    pub fn add(&mut self, violation: Violation) {
        self.count += 1;
        if self.violations.len() < KEPT_VIOLATIONS {
            self.violations.push(violation);
        }
    }

    pub fn and(mut self, other: Findings) -> Findings {
        self.count += other.count - other.violations.len() as u64;
        other.violations.into_iter().for_each(|violation| self.add(violation));
        self
    }
}

pub struct Audit<'a> {
    expected: &'a Expected,
    allow_reruns: bool,
    /// By the task's index.
    rows: Vec<Option<Row>>,
    workers: HashMap<WorkerId, Worker>,
    findings: Findings,
}

#[derive(Clone, Copy)]
struct Row {
    partition: PartitionId,
    lease: Option<Lease>,
}

/// A done task's last lease. For a task that works in steps, that is the step with its last message.
#[derive(Clone, Copy)]
struct Lease {
    worker: WorkerId,
    leased_at: Time,
    started_at: Time,
    ended_at: Time,
    finished_at: Time,
}

impl<'a> Audit<'a> {
    /// A run with faults or races needs `allow_reruns`.
    pub fn new(expected: &'a Expected, allow_reruns: bool) -> Audit<'a> {
        let rows = vec![None; expected.tasks.len()];
        Audit { expected, allow_reruns, rows, workers: HashMap::default(), findings: Findings::default() }
    }

    pub fn see_job(&mut self, job: &Job) {
        if job.state != JobState::Done {
            self.findings.add(Violation::JobNotDone(job.state));
        }
        let (found, expected) = (&job.progress, self.expected);
        let totals = [
            ("digest", found.digest.to_string(), expected.digest.to_string()),
            ("count of done tasks", found.done.to_string(), expected.task_count().to_string()),
            ("count of messages", found.messages.to_string(), expected.messages.to_string()),
            ("count of file bytes", found.file_bytes.to_string(), expected.file_bytes.to_string()),
        ];
        for (what, found, expected) in totals.into_iter().filter(|(_, found, expected)| found != expected) {
            self.findings.add(Violation::WrongTotal { what, found, expected });
        }
    }

    pub fn see_page(&mut self, partition: PartitionId, page: TaskPage) {
        self.workers.extend(page.workers);
        for task in page.tasks {
            if let Err(violation) = self.see_task(partition, task) {
                self.findings.add(violation);
            }
        }
    }

    /// The partition of the task that wrote a file, which most likely holds the file's name too.
    pub fn partition_of(&self, file: &ExpectedFile) -> Option<PartitionId> {
        self.rows[file.writer as usize].map(|row| row.partition)
    }

    /// Makes the checks that need every page.
    pub fn finish(mut self) -> Findings {
        for (task, _) in self.expected.tasks.iter().zip(&self.rows).filter(|(_, row)| row.is_none()) {
            self.findings.add(Violation::Missing(task.id.clone()));
        }
        self.check_order();
        self.check_capacity();
        self.findings
    }

    fn see_task(&mut self, partition: PartitionId, found: TaskReport) -> Result<(), Violation> {
        let task = found.id;
        let Some(index) = self.expected.index_of(&task) else { return Err(Violation::Stranger(task)) };
        let (expected, row) = (&self.expected.tasks[index as usize], &mut self.rows[index as usize]);
        if row.is_some() {
            return Err(Violation::Doubled(task));
        }
        let row = row.insert(Row { partition, lease: None });
        if found.state != TaskState::Done {
            return Err(Violation::NotDone { task, state: found.state });
        }
        let worker = found.worker.filter(|worker| self.workers.contains_key(worker));
        let (Some(worker), Some(leased_at), Some(started_at), Some(ended_at), Some(finished_at)) =
            (worker, found.leased_at, found.started_at, found.ended_at, found.finished_at)
        else {
            return Err(Violation::Incomplete(task));
        };
        row.lease = Some(Lease { worker, leased_at, started_at, ended_at, finished_at });
        let held = ended_at.since(started_at);
        if found.result != Some(expected.result) {
            Err(Violation::WrongResult(task))
        } else if ended_at < started_at || held < Duration::from_millis(expected.sleep_ms) {
            Err(Violation::ShortSleep { task, held, sleep_ms: expected.sleep_ms })
        } else if finished_at < ended_at {
            Err(Violation::EarlyResult(task))
        } else if found.attempts == 0 || (found.attempts > 1 && !self.allow_reruns) {
            Err(Violation::Attempts { task, attempts: found.attempts })
        } else {
            Ok(())
        }
    }

    /// A task is given its inputs with its lease. So a lease that is too early counts, however long it then lay in a reserve.
    fn check_order(&mut self) {
        let lease = |index: u32| self.rows[index as usize].and_then(|row| row.lease);
        let id = |index: u32| self.expected.tasks[index as usize].id.clone();
        for &(earlier, later) in &self.expected.edges {
            if let (Some(first), Some(second)) = (lease(earlier), lease(later))
                && let began = second.leased_at.min(second.started_at)
                && began < first.finished_at
            {
                let by = first.finished_at.since(began);
                self.findings.add(Violation::EarlyStart { task: id(later), earlier: id(earlier), by });
            }
        }
    }

    /// Replays each worker's tasks in order of time. A slot may be taken at the instant it is freed.
    fn check_capacity(&mut self) {
        let mut leases: HashMap<WorkerId, Vec<u32>> = HashMap::default();
        for (index, row) in (0..).zip(&self.rows) {
            if let Some(lease) = row.and_then(|row| row.lease) {
                leases.entry(lease.worker).or_default().push(index);
            }
        }
        let mut leases: Vec<_> = leases.into_iter().collect();
        leases.sort_unstable_by_key(|&(worker, _)| worker);
        let overfull =
            |(worker, tasks): (WorkerId, Vec<u32>)| self.first_excess(&self.workers[&worker], &tasks);
        let violations: Vec<Violation> = leases.into_par_iter().filter_map(overfull).collect();
        violations.into_iter().for_each(|violation| self.findings.add(violation));
    }

    fn first_excess(&self, worker: &Worker, tasks: &[u32]) -> Option<Violation> {
        let mut changes = Vec::with_capacity(2 * tasks.len());
        for &index in tasks {
            let lease = self.rows[index as usize]?.lease?;
            let slots = i64::from(self.expected.tasks[index as usize].slots);
            changes.extend([(lease.started_at, slots, index), (lease.ended_at, -slots, index)]);
        }
        changes.sort_unstable();
        let mut busy = 0;
        let &(_, _, index) = changes.iter().find(|&&(_, change, _)| {
            busy += change;
            busy > i64::from(worker.slots)
        })?;
        let task = self.expected.tasks[index as usize].id.clone();
        Some(Violation::Overfull {
            worker: worker.name.clone(),
            slots: worker.slots,
            busy: busy as u64,
            task,
        })
    }
}

/// Judges a file by the BLAKE3 hash of the bytes that were read back.
pub fn check_file(file: &ExpectedFile, found: blake3::Hash) -> Result<(), Violation> {
    if found == file.hash { Ok(()) } else { Err(Violation::DamagedFile(file.path.clone())) }
}
