//! `tablestack task …`

use super::task_log;
use crate::output::counted;
use crate::{Global, block_on, escape, output};
use anyhow::bail;
use serde::Serialize;
use serde_json::json;
use tablestack_client::jobs::Explained;
use tablestack_protocol::exchange::SetAside;
use tablestack_protocol::jobs::Digest;
use tablestack_protocol::tasks::{Explanation, Obstacle, TaskState};
use tablestack_protocol::{Name, PartitionId};

/// Look at one task, or cancel it
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Say what has become of a task, or what it waits for
    Explain {
        /// The job's name, or `last` for your newest
        job: String,
        /// The task's id
        task: String,
    },
    /// Print what its program printed, each stream on its own
    Log(task_log::Args),
    /// Stop one task, or keep it from starting
    ///
    /// The tasks that depend on it are skipped, and the others go on. The job then ends as failed, and `job retry`
    /// runs the task again. Only the job's owner or an admin may cancel a task.
    Cancel {
        /// The job's name, or `last` for your newest
        job: String,
        /// The task's id
        task: String,
    },
}

#[derive(Serialize)]
struct Report {
    job: Name,
    id: Name,
    partition_id: PartitionId,
    state: TaskState,
    slots: u32,
    attempts: u32,
    worker: Option<Name>,
    ready_at: Option<String>,
    leased_at: Option<String>,
    started_at: Option<String>,
    ended_at: Option<String>,
    finished_at: Option<String>,
    result: Option<String>,
    error: Option<Name>,
    waits_for: Option<String>,
    blocked_by: Vec<Blocker>,
}

#[derive(Serialize)]
struct Blocker {
    id: Name,
    state: TaskState,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    match args.verb {
        Verb::Explain { job, task } => explain(&job, &task, global),
        Verb::Log(args) => task_log::run(args, global),
        Verb::Cancel { job, task } => cancel(&job, &task, global),
    }
}

fn cancel(job: &str, task: &str, global: &Global) -> anyhow::Result<()> {
    let (job, state) = block_on(async {
        let client = global.client().await?;
        let job = client.jobs().get(job).await?;
        let state = client.jobs().once_arrived(&job, task, || client.jobs().cancel_task(&job, task)).await?;
        Ok((job.name, state))
    })?;
    let name = format!("task {} of job {}", escape::one_line(task), escape::one_line(&job));
    match state {
        TaskState::Cancelled => output::remark(format!("{name} is cancelled")),
        _ if state.is_final() => bail!("{name} had already ended, and is {}", state.as_str()),
        _ => output::remark(format!("{name} will have no result, but is still {}", state.as_str())),
    }
    if global.json { output::json(&json!({"job": job, "id": task, "state": state})) } else { Ok(()) }
}

fn explain(job: &str, task: &str, global: &Global) -> anyhow::Result<()> {
    let report = block_on(async {
        let client = global.client().await?;
        let job = client.jobs().get(job).await?;
        let found = client.jobs().once_arrived(&job, task, || client.jobs().explain(&job, task)).await?;
        Ok(Report::new(job.name.clone(), found))
    })?;
    if global.json { output::json(&report) } else { report.print() }
}

impl Report {
    fn new(job: Name, Explained { partition, explanation, blocked_by }: Explained) -> Report {
        let Explanation { task, worker, obstacle, .. } = explanation;
        Report {
            job,
            id: task.id,
            partition_id: partition,
            state: task.state,
            slots: task.slots,
            attempts: task.attempts,
            worker: worker.map(|worker| worker.name),
            ready_at: task.ready_at.map(output::timestamp),
            leased_at: task.leased_at.map(output::timestamp),
            started_at: task.started_at.map(output::timestamp),
            ended_at: task.ended_at.map(output::timestamp),
            finished_at: task.finished_at.map(output::timestamp),
            result: task.result.map(|result| Digest(result).to_string()),
            error: task.error,
            waits_for: obstacle.map(|obstacle| describe(&obstacle, task.slots)),
            blocked_by: blocked_by
                .into_iter()
                .map(|task| Blocker { id: task.id, state: task.state })
                .collect(),
        }
    }

    fn print(self) -> anyhow::Result<()> {
        let [id, job] = [self.id, self.job].map(escape::one_line);
        let facts = [
            ("task", Some(format!("{id} of job {job}, on partition {}", self.partition_id))),
            ("state", Some(self.state.as_str().into())),
            ("slots", Some(self.slots.to_string())),
            ("attempts", Some(self.attempts.to_string())),
            ("worker", self.worker.map(escape::one_line)),
            ("ready", self.ready_at),
            ("leased", self.leased_at),
            ("started", self.started_at),
            ("ended", self.ended_at),
            ("finished", self.finished_at),
            ("result", self.result),
            ("error", self.error.map(Into::into)),
            ("waits for", self.waits_for),
        ];
        let facts = facts.into_iter().filter_map(|(label, fact)| Some((label, fact?)));
        let blockers = self
            .blocked_by
            .iter()
            .map(|task| ("blocked by", format!("{} ({})", escape::one_line(&task.id), task.state.as_str())));
        facts.chain(blockers).try_for_each(|(label, fact)| output::line(format!("{label:12}{fact}")))
    }
}

fn describe(obstacle: &Obstacle, slots: u32) -> String {
    match *obstacle {
        Obstacle::Prerequisites { tasks, messages: 0 } => counted(tasks, "earlier task"),
        Obstacle::Prerequisites { tasks: 0, messages } => counted(messages, "message"),
        Obstacle::Prerequisites { tasks, messages } => {
            format!("{} and {}", counted(tasks, "earlier task"), counted(messages, "message"))
        }
        Obstacle::Slots | Obstacle::Workers => format!("its turn for {}", counted(slots, "free slot")),
        Obstacle::TooWide { .. } => {
            format!("a worker with {}; none so wide has been found", counted(slots, "slot"))
        }
        Obstacle::Unequipped(ref lack) => format!("a worker that fits; {lack}"),
        Obstacle::AnotherWorker => "a slot on another worker than those on which it has failed".into(),
        Obstacle::SoundWorker(SetAside { ref worker, ref why }) => {
            format!("a sound worker; {worker} is set aside: {why}")
        }
        Obstacle::Names => "the names of its files, which another partition holds".into(),
        Obstacle::Room => "room for its effects, on stores that are short of memory or disk".into(),
        Obstacle::Probation => {
            "its probation: workers keep dying under it, so it begins apart from other such tasks".into()
        }
        Obstacle::Paused => "its job to be resumed".into(),
        Obstacle::Held => "`scontrol release`".into(),
        Obstacle::Ceiling(slots) => format!("room under its team's ceiling of {slots} slots"),
        Obstacle::FileTurn => "its turn on a file that it reads and changes, as other tasks do".into(),
        Obstacle::Outage(partition) => {
            format!("partition {partition}, which is down and has some of what it reads")
        }
        Obstacle::Holders => {
            "a holder of one of its inputs; `tablestack status` names those that are down".into()
        }
        Obstacle::Stranded(partition) => {
            format!(
                "a good copy of what it reads from partition {partition}: the stores that answer have none"
            )
        }
        Obstacle::Congestion => "a partition or mailbox that it sends to, which is not taking mail".into(),
    }
}
