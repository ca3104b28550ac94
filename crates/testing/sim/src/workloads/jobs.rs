//! A user who submits one job after another, and judges each as `tablestack verify` would.

use super::remakes::remakes;
use super::scripts::{self, Obstructed, Script};
use super::{PATIENT, delete, insist, list, path};
use crate::Climate;
use crate::promise::{PROGRESS, RIGHT_RESULTS};
use crate::sim::Sim;
use futures::TryStreamExt;
use futures::future::join_all;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::files::WriteOptions;
use tablestack_client::submit::{Pace, submit};
use tablestack_client::{Client, Result};
use tablestack_jobfile::audit::{Audit, check_file};
use tablestack_jobfile::expected::{Expected, ExpectedFile};
use tablestack_protocol::PartitionId;
use tablestack_protocol::jobs::{GetJob, Job, JobRefusal, JobState};
use tablestack_protocol::limits::MAX_LOSSES;
use tablestack_protocol::steering::Change;
use tablestack_protocol::tasks::{TaskFilter, TaskState};
use tablestack_sim_core::chance::{a_while, pick};
use tablestack_sim_core::record::{self, count, ensure};
use tablestack_sim_core::world::Endpoint;
use tokio::time::{sleep, timeout};

/// How many of a job's files are read back.
const FILES_READ: usize = 12;
/// A task that races for a file loses once, once more in its turn, and perhaps again while the guard is on its way.
const MOST_ATTEMPTS: u32 = 4;
/// How often a client joins in a melee.
const OUTSIDE_CHANGES: u32 = 12;

pub(super) struct User<'a> {
    pub sim: &'a Arc<Sim>,
    place: Endpoint,
    pub client: Client,
    pub random: SmallRng,
}

pub async fn run(sim: &Arc<Sim>, number: usize) {
    let mut user = User::arrive(sim).await;
    for serial in (0..).take_while(|_| sim.is_stormy()) {
        let name = format!("job{number}-{serial}");
        let (root, random) = (format!("/{name}"), &mut user.random);
        match random.random_range(0..40) {
            kind if sim.scenario.steered && kind % 2 == 1 => user.steer(&name).await,
            kind if sim.scenario.duels && kind % 2 == 0 => user.duel(&name).await,
            kind if sim.scenario.races && kind % 2 == 0 => user.replace_one_file(&name).await,
            kind if sim.scenario.melees && kind % 2 == 0 => user.melee(&name, 0).await,
            kind if sim.scenario.remakes && kind % 4 == 0 => user.melee(&name, OUTSIDE_CHANGES).await,
            kind if sim.scenario.remakes && kind % 2 == 0 => {
                count("job: remade its names");
                let script = remakes(root, random);
                user.verify(&name, &script).await;
            }
            kind if sim.scenario.needs && kind % 2 == 0 => {
                let script = scripts::with_needs(root, &sim.scenario, random);
                user.verify(&name, &script).await;
            }
            kind if sim.scenario.uneven && kind % 2 == 0 => {
                let script = scripts::uneven(root, &sim.scenario, random);
                user.verify(&name, &script).await;
            }
            0..7 => user.fail_and_retry(&name).await,
            7..11 => user.race(&name).await,
            11..15 => user.stop_early(&name).await,
            kind => {
                let script = match kind {
                    15 => scripts::bulky(root, random),
                    16..19 if sim.scenario.heavy => scripts::flood(root, random),
                    16..24 => scripts::marathon(root, &sim.scenario, random),
                    _ => scripts::generated(&sim.scenario, random),
                };
                user.verify(&name, &script).await;
            }
        }
        sleep(a_while(&mut user.random, Duration::from_secs(8))).await;
    }
}

pub async fn run_one_job(sim: &Arc<Sim>) {
    let mut user = User::arrive(sim).await;
    let script = scripts::generated(&sim.scenario, &mut user.random);
    user.verify("afterwards", &script).await;
}

impl<'a> User<'a> {
    pub async fn arrive(sim: &'a Arc<Sim>) -> User<'a> {
        let place = sim.new_process();
        User { sim, place, client: sim.connect(place, PATIENT).await, random: sim.random() }
    }

    pub async fn verify(&mut self, name: &str, script: &Script) {
        let job = self.run_to_end(name, script).await;
        let allow_reruns = self.sim.scenario.climate > Climate::Failovers && !self.sim.scenario.overload;
        self.audit(&job, &script.expected(), allow_reruns).await;
        self.tidy(&job, script).await;
    }

    async fn fail_and_retry(&mut self, name: &str) {
        let Obstructed { script, obstacles, failed, skipped } =
            scripts::obstructed(format!("/{name}"), &mut self.random);
        let (files, replace) = (self.client.files(), WriteOptions { replace: true, expected_size: None });
        for obstacle in obstacles.iter().map(|obstacle| path(obstacle)) {
            insist(RIGHT_RESULTS, || files.write(&obstacle, &b"in the way"[..], replace)).await;
        }
        let mut job = self.run_to_end(name, &script).await;
        let found = (job.progress.failed, job.progress.skipped);
        ensure!(
            RIGHT_RESULTS,
            found == (failed, skipped),
            "{name} has {found:?} failed and skipped, not {failed} and {skipped}"
        );
        if job.state == JobState::Failed {
            count("job: failed and was retried");
            join_all(obstacles.iter().map(|obstacle| delete(&self.client, obstacle))).await;
            self.retry(&job).await;
            job = self.finish(&job).await;
        }
        self.audit(&job, &script.expected(), true).await;
        self.tidy(&job, &script).await;
    }

    async fn race(&mut self, name: &str) {
        count("job: raced");
        let racers = self.random.random_range(2..6);
        let script = scripts::race(format!("/{name}"), racers, &mut self.random);
        let job = self.run_to_end(name, &script).await;
        let done = TaskFilter::InState(TaskState::Done);
        let winners = insist(RIGHT_RESULTS, || self.client.jobs().find(&job, done, usize::MAX)).await;
        let mut winners: Vec<_> =
            winners.into_iter().map(|task| task.id).filter(|id| id != "start").collect();
        winners.sort();
        let marks: Vec<_> =
            list(&self.client, &format!("/{name}/marks")).await.into_iter().map(|it| it.name).collect();
        let one_of_each =
            matches!(&winners[..], [mover, writer] if mover.starts_with('m') && writer.starts_with('w'));
        ensure!(
            RIGHT_RESULTS,
            one_of_each && marks == winners,
            "{winners:?} won {name}, and {marks:?} left marks"
        );
        self.tidy(&job, &script).await;
    }

    async fn replace_one_file(&mut self, name: &str) {
        count("job: replaced one file");
        let tasks = self.random.random_range(2..24);
        let script = scripts::replacers(format!("/{name}"), tasks, &mut self.random);
        let job = self.run_to_end(name, &script).await;
        let done = TaskFilter::InState(TaskState::Done);
        let done = insist(RIGHT_RESULTS, || self.client.jobs().find(&job, done, usize::MAX)).await;
        let found = (done.len(), list(&self.client, &format!("/{name}/old")).await.len());
        let expected = (1 + tasks as usize, tasks as usize);
        ensure!(RIGHT_RESULTS, found == expected, "{name} has {found:?} tasks done and files replaced");
        let most = done.iter().map(|task| task.attempts).max().unwrap_or(0);
        let is_calm = self.sim.scenario.climate == Climate::Calm;
        ensure!(PROGRESS, most <= MOST_ATTEMPTS || !is_calm, "a task of {name} needed {most} attempts");
        self.tidy(&job, &script).await;
    }

    async fn duel(&mut self, name: &str) {
        count("job: had duels");
        let pairs = self.random.random_range(1..6);
        let script = scripts::duels(format!("/{name}"), pairs, &mut self.random);
        let job = self.run_to_end(name, &script).await;
        let found = (job.progress.done, job.progress.failed);
        ensure!(RIGHT_RESULTS, found == (1 + pairs, pairs), "{pairs} duels of {name} ended {found:?}");
        self.tidy(&job, &script).await;
    }

    /// Whatever is done to a job on its way, each task takes effect once.
    async fn steer(&mut self, name: &str) {
        let script = scripts::generated(&self.sim.scenario, &mut self.random);
        let job = self.submit(name, &script).await;
        let steer = async |change| {
            insist(RIGHT_RESULTS, || async { or_already(self.client.jobs().steer(&job, change).await) }).await
        };
        // A cluster of an older format cannot be steered.
        for _ in (0..4).take_while(|_| self.client.require_format_14().is_ok()) {
            sleep(a_while(&mut self.random, Duration::from_millis(300))).await;
            match self.random.random_range(0..4) {
                0 => steer(Change::Pause).await,
                1 => steer(Change::Priority(self.random.random_range(-1..=1))).await,
                _ => {
                    cancel(&self.client, &job).await;
                    if self.settled(&job).await.state == JobState::Cancelled {
                        count("job: was cancelled and retried");
                        self.retry(&job).await;
                    }
                }
            }
        }
        if self.client.require_format_14().is_ok() {
            steer(Change::Resume).await;
        }
        let job = self.finish(&job).await;
        self.audit(&job, &script.expected(), true).await;
        self.tidy(&job, &script).await;
    }

    /// Cancels a job, or has it turn out invalid. It may be removed before it has settled.
    async fn stop_early(&mut self, name: &str) {
        let mut script = scripts::generated(&self.sim.scenario, &mut self.random);
        let is_invalid = self.random.random_ratio(1, 3);
        if is_invalid {
            script.file.extend(pick(
                &mut self.random,
                &[&b"{\n"[..], b"{\"id\":\"?\",\"after\":[\"?!\"],\"sim\":{}}\n"],
            ));
        }
        let job = self.submit(name, &script).await;
        sleep(a_while(&mut self.random, Duration::from_secs(1))).await;
        cancel(&self.client, &job).await;
        if self.random.random() {
            let state = self.settled(&job).await.state;
            ensure!(RIGHT_RESULTS, (state == JobState::Invalid) == is_invalid, "{name} is {state}");
        }
        count(if is_invalid { "job: was invalid" } else { "job: was cancelled" });
        self.tidy(&job, &script).await;
    }

    pub async fn run_to_end(&mut self, name: &str, script: &Script) -> Job {
        let job = self.submit(name, script).await;
        self.finish(&job).await
    }

    /// In a storm the submitter is often killed, and another takes over.
    async fn submit(&mut self, name: &str, script: &Script) -> Job {
        let random = &mut self.random;
        let pace = Pace {
            rate: NonZeroU32::new(pick(random, &[0, 0, 50])),
            follow_workers: random.random(),
            block_lines: NonZeroU32::new(pick(random, &[3, 16, 4096])),
        };
        tracing::info!(target: "job", name, root = script.root, "submitted");
        while self.sim.scenario.climate == Climate::Storm && random.random_ratio(1, 3) {
            let doomed = self.sim.connect(self.place, PATIENT).await;
            let incarnation = a_while(random, Duration::from_millis(200));
            if timeout(incarnation, submit(&doomed, name, &script.file, pace)).await.is_err() {
                count("fault: KillSubmitter");
            }
        }
        insist(RIGHT_RESULTS, || submit(&self.client, name, &script.file, pace)).await
    }

    async fn settled(&self, job: &Job) -> Job {
        let get = || GetJob { name: job.name.clone(), settled: true };
        insist(RIGHT_RESULTS, || self.client.wait_for(PartitionId::MAP, get())).await
    }

    /// Waits for the end. A task may rightly be failed for all the workers that died under it.
    pub async fn finish(&self, job: &Job) -> Job {
        loop {
            let job = self.settled(job).await;
            if job.state != JobState::Failed || self.sim.scenario.climate < Climate::Minority {
                return job;
            }
            let filter = TaskFilter::InState(TaskState::Failed);
            let failed = insist(RIGHT_RESULTS, || self.client.jobs().find(&job, filter, usize::MAX)).await;
            let mut lost = failed
                .iter()
                .filter(|task| task.error.as_ref().is_some_and(|error| error.contains("workers died")))
                .peekable();
            if lost.peek().is_none() {
                return job;
            }
            for task in lost {
                let harmed = self.sim.losses().take(job.id, &task.id);
                ensure!(
                    RIGHT_RESULTS,
                    harmed.min(task.attempts as usize) >= MAX_LOSSES.into(),
                    "task {} failed after {} attempts, with {harmed} of its workers harmed",
                    task.id,
                    task.attempts
                );
            }
            count("job: a task outlived too many workers");
            self.retry(&job).await;
        }
    }

    async fn retry(&self, job: &Job) {
        insist(RIGHT_RESULTS, || async { or_already(self.client.jobs().retry(job).await) }).await;
    }

    async fn audit(&mut self, job: &Job, expected: &Expected, allow_reruns: bool) {
        let (client, mut audit) = (&self.client, Audit::new(expected, allow_reruns));
        audit.see_job(job);
        for &partition in &job.partitions {
            let read = || client.jobs().pages(job.id, partition, TaskFilter::All).try_collect::<Vec<_>>();
            for page in insist(RIGHT_RESULTS, read).await {
                for task in page.tasks.iter().filter(|task| task.state == TaskState::Failed) {
                    tracing::info!(target: "job", ?task, "has a failed task");
                }
                audit.see_page(partition, page);
            }
        }
        let mut findings = audit.finish();
        ensure!(RIGHT_RESULTS, findings.count == 0, "{}: {:?}", job.name, findings.violations);
        let read = |file: ExpectedFile| async move {
            let name = path(&file.path);
            check_file(&file, blake3::hash(&insist(RIGHT_RESULTS, || client.files().read(&name)).await))
        };
        let files =
            join_all(expected.files().choose_multiple(&mut self.random, FILES_READ).into_iter().map(read));
        files.await.into_iter().filter_map(Result::err).for_each(|violation| findings.add(violation));
        ensure!(RIGHT_RESULTS, findings.count == 0, "{}: {:?}", job.name, findings.violations);
        count("job: was verified");
        record::add("job: tasks verified", job.progress.done);
        record::add("job: tasks rerun", job.progress.reruns);
        record::add("job: commits parked", job.progress.remote_commits);
    }

    pub async fn tidy(&self, job: &Job, script: &Script) {
        remove(&self.client, job).await;
        delete(&self.client, &script.root).await;
    }
}

pub async fn cancel(client: &Client, job: &Job) {
    insist(RIGHT_RESULTS, || async { or_already(client.jobs().cancel(job.id).await) }).await;
}

pub async fn remove(client: &Client, job: &Job) {
    insist(RIGHT_RESULTS, || async {
        match client.jobs().remove(job.id).await {
            Err(error) if error.is(JobRefusal::NoSuchJob) => Ok(()),
            removed => removed,
        }
    })
    .await;
}

/// The job may have moved on by itself, or by an earlier try whose answer never came.
fn or_already(answer: Result<()>) -> Result<()> {
    match answer {
        Err(error) if matches!(error.named(), Some(JobRefusal::Is(_))) => Ok(()),
        answer => answer,
    }
}
