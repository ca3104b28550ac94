//! How a job is shown: a progress bar while it runs, and a report for people or for scripts.

use crate::{Exit, Global, escape, output};
use indicatif::{HumanBytes, HumanCount, HumanDuration, ProgressBar, ProgressStyle};
use serde::Serialize;
use std::collections::HashSet;
use std::convert::Infallible;
use std::fmt;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use tablestack_client::Client;
use tablestack_protocol::jobs::{Job, JobState, advice_on_lost_submitter};
use tablestack_protocol::tasks::{TaskFilter, TaskState};
use tablestack_protocol::{Name, Time};

/// The most failed tasks that a report names.
const FAILURES_NAMED: usize = 10;
const MISFIT_CHECK_EVERY: Duration = Duration::from_secs(2);

/// Scripts rely on the names of these fields.
#[derive(Clone, Debug, Serialize)]
pub struct JobReport {
    pub job: Name,
    pub state: JobState,
    /// The id of the credential that submitted it.
    pub owner: Option<String>,
    pub submitted_by: Option<Name>,
    /// Whether it waits for the rest of its file, and nobody is sending that.
    pub submitter_lost: bool,
    /// Those that are saved.
    pub tasks: u64,
    /// Whether those are all.
    pub sealed: bool,
    /// The tasks that it will have in all. Until it is sealed, that is an estimate, if there is one.
    pub expected_tasks: Option<u64>,
    pub done: u64,
    /// Of those that are done, the ones that did not run.
    pub reused: u64,
    pub failed: u64,
    pub skipped: u64,
    /// By `task cancel`.
    pub cancelled: u64,
    /// Attempts beyond each task's first.
    pub reruns: u64,
    pub messages: u64,
    pub file_bytes: u64,
    pub submitted_at: String,
    pub seconds: f64,
    /// Of a running job, at its pace since it was submitted.
    pub seconds_left: Option<f64>,
    pub tasks_per_s: f64,
    pub wait_p99_ms: f64,
    /// Those that have tasks of it.
    pub partitions: u32,
    /// Of messages: those that went to another partition.
    pub remote_message_share: f64,
    /// Of done tasks: those with a name, a message or a dependant on another partition.
    pub remote_effect_share: f64,
    /// Of done tasks: those whose commit had to wait for a name from another partition.
    pub remote_commit_share: f64,
    /// Of the tasks that are done.
    pub digest: String,
    /// What makes the job invalid.
    pub error: Option<String>,
    /// The first few.
    pub failures: Vec<Failure>,
    /// Whether the job had ended before this command submitted it again. Other commands leave the field out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub already_ended: Option<bool>,
    pub finished_at: Option<String>,
    pub team: Option<Name>,
    pub paused: bool,
    /// By `job priority`.
    pub priority: Option<i8>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Failure {
    pub task: Name,
    pub error: Name,
}

impl JobReport {
    /// The report that the job's own row gives, which names no failed task.
    pub fn new(job: &Job, now: Time) -> JobReport {
        let progress = &job.progress;
        let seconds = job.finished_at.unwrap_or(now).since(job.submitted_at).as_secs_f64();
        let share = |part: u64, whole: u64| part as f64 / whole.max(1) as f64;
        let is_under_way =
            job.state == JobState::Running && progress.ended() > 0 && !job.submitter_lost && !job.is_paused();
        let tasks_left =
            job.expected_tasks().filter(|_| is_under_way).map(|all| all.saturating_sub(progress.ended()));
        JobReport {
            job: job.name.clone(),
            state: job.state,
            owner: job.owner.0.map(|credential| credential.to_string()),
            submitted_by: job.submitted_by.clone(),
            submitter_lost: job.submitter_lost,
            tasks: job.sealed.unwrap_or(progress.tasks),
            sealed: job.sealed.is_some(),
            expected_tasks: job.expected_tasks(),
            done: progress.done,
            reused: progress.reused,
            failed: progress.failed,
            skipped: progress.skipped,
            cancelled: progress.cancelled,
            reruns: progress.reruns,
            messages: progress.messages,
            file_bytes: progress.file_bytes,
            submitted_at: output::timestamp(job.submitted_at),
            seconds,
            seconds_left: tasks_left.map(|left| seconds * share(left, progress.ended())),
            tasks_per_s: if seconds > 0.0 { progress.done as f64 / seconds } else { 0.0 },
            wait_p99_ms: progress.waits.quantile(0.99).as_secs_f64() * 1e3,
            partitions: job.partitions_used,
            remote_message_share: share(progress.remote_messages, progress.messages),
            remote_effect_share: share(progress.remote_effects, progress.done),
            remote_commit_share: share(progress.remote_commits, progress.done),
            digest: progress.digest.to_string(),
            error: job.flaw.clone(),
            failures: Vec::new(),
            already_ended: None,
            team: Some(job.steering.team.clone()).filter(|team| !team.is_empty()),
            paused: job.is_paused(),
            priority: job.steering.priority,
            finished_at: job.finished_at.map(output::timestamp),
        }
    }

    /// Makes this the report of a submission, which found the job as `opened`.
    pub fn since(self, opened: &Job) -> JobReport {
        JobReport { already_ended: Some(opened.state != JobState::Running), ..self }
    }

    /// Says so if a submission ran no task, since its report would otherwise pass for that of a fresh run.
    pub fn remark_if_nothing_ran(&self) {
        let (job, argument) = (escape::one_line(&self.job), escape::arguments(&[&self.job]));
        match (self.already_ended, &self.finished_at) {
            (Some(true), Some(at)) => output::remark(format!(
                "nothing ran: job {job} already ended at {at}. To run it anew, choose another --name, or first \
                 remove it with `tablestack job rm {argument}`"
            )),
            (Some(false), _) if self.sealed && self.tasks == 0 => {
                output::remark(format!("nothing ran: job {job} has no tasks, because its input is empty"))
            }
            _ => {}
        }
    }

    /// The report, with the first few failed tasks.
    pub async fn gather(client: &Client, job: &Job) -> anyhow::Result<JobReport> {
        let mut report = JobReport::new(job, client.stamp().time);
        if report.failed > 0 {
            let failed =
                client.jobs().find(job, TaskFilter::InState(TaskState::Failed), FAILURES_NAMED).await?;
            let failures = failed.into_iter().map(|task| (task.id, task.error.unwrap_or_default()));
            report.failures = failures.map(|(task, error)| Failure { task, error }).collect();
        }
        Ok(report)
    }

    /// How many tasks it seems to have, while that is not certain.
    pub fn estimate(&self) -> Option<u64> {
        self.expected_tasks.filter(|_| !self.sealed)
    }

    pub fn time_left(&self) -> Option<HumanDuration> {
        Duration::try_from_secs_f64(self.seconds_left?).ok().map(HumanDuration)
    }

    pub fn print(&self, global: &Global) -> anyhow::Result<()> {
        if global.json { output::json(self) } else { output::line(self) }
    }

    /// An error with the proper exit code, if the job has ended in any other state than `done`.
    pub fn outcome(&self) -> anyhow::Result<()> {
        let (job, argument) = (escape::one_line(&self.job), escape::arguments(&[&self.job]));
        match self.state {
            JobState::Running | JobState::Done => Ok(()),
            JobState::Failed => Err(Exit::Failed.because(format!(
                "job {job} failed; `tablestack job retry {argument}` reruns what failed or was skipped"
            ))),
            JobState::Cancelled => Err(Exit::Failed.because(format!("job {job} was cancelled"))),
            JobState::Invalid => {
                let flaw = self.error.as_deref().unwrap_or_default();
                Err(Exit::Usage.because(format!("job {job} is invalid: {flaw}")))
            }
        }
    }
}

impl fmt::Display for JobReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent = |share: f64| format!("{:.1}%", share * 100.0);
        writeln!(f, "job       {} ({})", escape::one_line(&self.job), self.state)?;
        match (&self.submitted_by, &self.owner) {
            (Some(user), Some(owner)) => writeln!(f, "owner     {} ({owner})", escape::one_line(user))?,
            (None, Some(owner)) => writeln!(f, "owner     {owner}")?,
            (_, None) => {}
        }
        if let Some(team) = &self.team {
            writeln!(f, "team      {team}")?;
        }
        if let Some(priority) = self.priority {
            writeln!(f, "priority  {priority}")?;
        }
        if self.paused {
            writeln!(f, "paused    until `tablestack job resume {}`", escape::arguments(&[&self.job]))?;
        }
        if self.submitter_lost {
            writeln!(f, "stalled   {}", advice_on_lost_submitter(&self.job))?;
        }
        let (done, saved) = (HumanCount(self.done), HumanCount(self.tasks));
        match self.estimate() {
            Some(all) => write!(f, "tasks     {done} of about {} done, {saved} saved", HumanCount(all))?,
            None => write!(f, "tasks     {done} of {saved} done")?,
        }
        if self.reused > 0 {
            write!(f, " ({} reused)", HumanCount(self.reused))?;
        }
        for (count, what) in
            [(self.failed, "failed"), (self.cancelled, "cancelled"), (self.skipped, "skipped")]
        {
            if count > 0 {
                write!(f, ", {} {what}", HumanCount(count))?;
            }
        }
        if self.reruns > 0 {
            write!(f, ", {}", output::counted(self.reruns, "rerun"))?;
        }
        let rate = HumanCount(self.tasks_per_s.round() as u64);
        let left = self.time_left().map(|left| format!(", about {left} left")).unwrap_or_default();
        writeln!(f, "\ntime      {:.2} s, {rate} tasks a second{left}", self.seconds)?;
        writeln!(f, "waiting   {:.1} ms from ready to started, at p99", self.wait_p99_ms)?;
        writeln!(
            f,
            "output    {}, {} of files",
            output::counted(self.messages, "message"),
            HumanBytes(self.file_bytes)
        )?;
        let (tasks, messages) = (percent(self.remote_effect_share), percent(self.remote_message_share));
        writeln!(
            f,
            "crossing  {tasks} of tasks and {messages} of messages, {}",
            match self.partitions {
                1 => "on 1 partition".into(),
                count => format!("among {count} partitions"),
            }
        )?;
        write!(f, "digest    {}", self.digest)?;
        if let Some(error) = &self.error {
            write!(f, "\ninvalid   {error}")?;
        }
        for Failure { task, error } in &self.failures {
            write!(f, "\nfailed    {}: {error}", escape::one_line(task))?;
        }
        match self.failed.saturating_sub(self.failures.len() as u64) {
            0 => Ok(()),
            more => write!(f, "\nfailed    {} more", HumanCount(more)),
        }
    }
}

/// A progress bar on standard error, if that is a terminal. It is wiped when dropped.
pub struct JobBar {
    bar: ProgressBar,
    /// A ready task that no worker could run.
    misfit: Mutex<Option<Name>>,
}

impl JobBar {
    pub fn new(job: &str) -> JobBar {
        let template = "{prefix} {wide_bar} {msg}";
        let style = ProgressStyle::with_template(template).unwrap_or_else(|_| ProgressStyle::default_bar());
        JobBar {
            bar: ProgressBar::no_length().with_style(style).with_prefix(escape::one_line(job)),
            misfit: Mutex::default(),
        }
    }

    /// Looks now and then for a task that no worker could run, and says why, also where there is no terminal.
    async fn watch_for_misfits(&self, client: &Client, job: &Job) -> Infallible {
        let mut said = HashSet::new();
        loop {
            tokio::time::sleep(MISFIT_CHECK_EVERY).await;
            let Ok(found) = client.jobs().misfit(job).await else { continue };
            if let Some((task, why)) = found.as_ref().filter(|(_, why)| said.insert(why.clone())) {
                let task = escape::one_line(task);
                self.bar
                    .suspend(|| output::remark(format!("task {task} waits for a worker that fits: {why}")));
            }
            *self.misfit.lock().unwrap_or_else(PoisonError::into_inner) = found.map(|(task, _)| task);
        }
    }

    pub fn show(&self, job: &Job) {
        let (bar, expected, ended) = (&self.bar, job.expected_tasks(), job.progress.ended());
        let (all, is_first) = (expected.unwrap_or(job.progress.tasks), bar.length().is_none());
        bar.update(|state| {
            state.set_len(all);
            state.set_pos(ended);
        });
        if is_first {
            // What ended before we began to look says nothing of the pace.
            bar.reset_eta();
        }
        let about = if expected.is_some() && job.sealed.is_none() { "about " } else { "" };
        let (elapsed, rate) = (HumanDuration(bar.elapsed()), HumanCount(bar.per_sec() as u64));
        let mut message =
            format!("{} of {about}{} tasks  {elapsed:#}  {rate}/s", HumanCount(ended), HumanCount(all));
        match expected {
            _ if job.submitter_lost => message += "  its submitter has gone",
            None => message += "  still being submitted",
            Some(_) if !bar.eta().is_zero() => message += &format!("  {:#} left", HumanDuration(bar.eta())),
            Some(_) => {}
        }
        if job.progress.failed > 0 {
            message += &format!("  {} failed", HumanCount(job.progress.failed));
        }
        if let Some(task) = &*self.misfit.lock().unwrap_or_else(PoisonError::into_inner) {
            message += &format!("  {} fits no worker", escape::one_line(task));
        }
        bar.set_message(message);
    }
}

impl Drop for JobBar {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

/// Shows a progress bar until the job has settled.
pub async fn wait(client: &Client, job: &Job) -> anyhow::Result<JobReport> {
    let bar = JobBar::new(&job.name);
    let (mut state, mut was_lost) = (job.state, false);
    let show = |job: &Job| {
        state = job.state;
        bar.show(job);
        if !std::mem::replace(&mut was_lost, job.submitter_lost) && job.submitter_lost {
            bar.bar.suspend(|| output::remark(format!("warning: {}", advice_on_lost_submitter(&job.name))));
        }
    };
    let settled = tokio::select! {
        settled = client.jobs().wait(job, show) => settled,
        never = bar.watch_for_misfits(client, job) => match never {},
    };
    let settled = match settled {
        Err(error) if error.is_unavailable() && matches!(state, JobState::Cancelled | JobState::Invalid) => {
            let stopped = format!("job {} is {state}, but not all its partitions may have heard", job.name);
            return Err(anyhow::Error::new(error).context(stopped));
        }
        settled => settled?,
    };
    JobReport::gather(client, &settled).await
}
