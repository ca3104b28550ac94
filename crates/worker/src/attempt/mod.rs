//! One attempt at one task: all that a kind of task can see and do.
//!
//! It reads its [`inputs`], and adds to its [`effects`], both in bounded memory. Nothing that it does
//! is seen by anyone until the partition has accepted its outcome.
//!
//! A process may hold a hundred thousand attempts that wait. So
//! whatever is large or rare is boxed where it is awaited, which keeps the future of an attempt small.

mod effects;
mod ending;
mod growth;
mod inputs;
mod live_log;
mod outputs;
mod prefetch;
mod read_ahead;
mod staying;
mod stopwatch;

pub use ending::Ending;
pub use inputs::Reader;
pub use live_log::saving;
pub use prefetch::{is_worth_prefetching, prefetch};

use crate::host::Host;
use crate::kinds;
use crate::outfit::Gpus;
use crate::piece::Piece;
use crate::sandbox::{GPU_VARIABLES, MEMORY_VARIABLE, Sandbox, SandboxError, Sandboxes, Watchdog};
use crate::transfers::Transfers;
use crate::turns::{Claim, Standing};
use crate::unsaved::Saving;
use crate::watchdogs::Watchdogs;
use effects::Draft;
use futures::FutureExt;
use futures::future::Either;
use live_log::LiveLog;
use std::any::Any;
use std::fmt::Display;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use stopwatch::{Reading, Stopwatch, least_of};
use tablestack_client::{Client, Error};
use tablestack_protocol::exchange::{
    Assignment, Blame, LeaseProof, Outcome, Probation, SessionProof, Unanswered,
};
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_protocol::resources::Usage;
use tablestack_protocol::{LeaseId, PartitionId, Refusal, SessionId};
use tokio::sync::mpsc;

/// How many blocks of one file are in flight at a time.
const WINDOW: usize = 16;
const WINDOW_BYTES: u64 = (WINDOW * BLOCK_BYTES) as u64;
/// An attempt lets others run whenever it has worked through this many bytes, so that heartbeats go out.
const TURN_BYTES: usize = 256 << 10;
/// An attempt that cannot go on keeps its slots this much longer, lest it be retried in a tight loop.
const COOL_OFF: Duration = Duration::from_millis(500);
/// A partition knows only roughly when a worker died, so a probation lasts this much longer here than there.
const PROBATION_MARGIN: Duration = Duration::from_secs(2);

const NO_BYTES: &str = "no replica has the bytes of an input";

/// What all the attempts on one worker share.
pub struct Workshop {
    pub host: Arc<Host>,
    pub client: Client,
    pub reporter: mpsc::Sender<(SessionId, Piece)>,
    /// Takes the leases that have [vacated](Attempt::vacate) their slots, each at most once.
    pub vacancies: mpsc::UnboundedSender<(SessionId, LeaseId)>,
    pub watchdogs: Watchdogs,
    /// As in [`Outfit`](crate::Outfit).
    pub gpus: Option<Vec<String>>,
    /// As the latest assignments have said.
    pub has_separate_holders: AtomicBool,
}

impl Workshop {
    /// Returns once nothing is left of the programs that an attempt has dropped. One that waits for a hung disk cannot go,
    /// but it has been killed, and so does nothing more.
    async fn await_end(&self, session: SessionId, lease_id: LeaseId) {
        tokio::select! {
            biased;
            () = self.watchdogs.await_end(session, lease_id) => {}
            () = self.host.checkups.hang() => {}
        }
    }
}

/// The programs of one attempt, for whoever stops that attempt.
#[derive(Clone)]
pub struct Programs {
    workshop: Arc<Workshop>,
    session: SessionId,
    lease_id: LeaseId,
    log: Arc<LiveLog>,
    pub standing: Arc<Standing>,
}

impl Programs {
    pub fn are_running(&self) -> bool {
        self.workshop.watchdogs.is_watching(self.session, self.lease_id)
    }

    /// Reports `ending` once nothing is left of the programs. The attempt must have dropped them.
    pub async fn report_when_gone(self, ending: Piece) {
        self.workshop.await_end(self.session, self.lease_id).await;
        self.log.save_rest().await;
        let _ = self.workshop.reporter.send((self.session, ending)).await;
    }
}

pub struct Attempt {
    pub assignment: Assignment,
    /// See [`Worked`](tablestack_protocol::exchange::Worked).
    pub input_bytes: u64,
    workshop: Arc<Workshop>,
    partition: PartitionId,
    session_proof: SessionProof,
    gpus: Gpus,
    /// Boxed, since most attempts are not measured.
    usage: Option<Box<Usage>>,
    draft: Draft,
    writes_while_working: bool,
    /// The built-in kinds have none.
    live_log: Option<Arc<LiveLog>>,
    standing: Option<Arc<Standing>>,
    /// Set once the work has begun.
    stopwatch: Option<Stopwatch>,
    /// Set once it has vacated its slots.
    worked: Option<Box<Reading>>,
    /// The least time that the work is to take.
    length: Duration,
    /// Set once its work is over, if it has outputs for holders.
    saving: Option<Box<Saving>>,
}

/// Why an attempt has no result.
pub enum AttemptError {
    /// The task is to blame.
    Failed(String),
    /// The attempt has failed, and the [`Blame`] says whether this machine may be at fault.
    Blamed(Blame, String),
    /// The cluster is to blame, and the task should run again at no cost.
    Hindered(String),
    /// Likewise, but not before a partition is back, which has something that the task reads.
    CutOff(Unanswered, String),
}

impl AttemptError {
    /// Says which `input` it was, if its bytes are gone.
    pub fn of_reading(error: Error, input: impl Display) -> AttemptError {
        match error {
            Error::Refused(Refusal::NoBytes) => AttemptError::Failed(format!("{NO_BYTES}: {input}")),
            error => error.into(),
        }
    }

    fn of_panic(panic: &dyn Any) -> AttemptError {
        let words = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        let why = format!("it has met a bug in its worker: {}", words.unwrap_or("see that worker's log"));
        AttemptError::Blamed(Blame::Unclear, why)
    }
}

impl From<Error> for AttemptError {
    fn from(error: Error) -> AttemptError {
        match error {
            // If the bytes were freed because the file has changed, the partition runs the task again for free.
            Error::Refused(Refusal::NoBytes) => AttemptError::Failed(NO_BYTES.into()),
            Error::Refused(Refusal::Malformed(why)) => AttemptError::Failed(why.to_string()),
            Error::Unavailable { partition, .. } => AttemptError::CutOff(
                Unanswered { partition, for_bytes: true, is_stranded: error.awaits_mending() },
                error.to_string(),
            ),
            Error::OutOfReach { partition, .. } => AttemptError::CutOff(
                Unanswered { partition, for_bytes: true, is_stranded: true },
                error.to_string(),
            ),
            error => AttemptError::Hindered(error.to_string()),
        }
    }
}

impl From<SandboxError> for AttemptError {
    fn from(sandbox_error: SandboxError) -> AttemptError {
        match sandbox_error {
            SandboxError::Failed(why) => AttemptError::Failed(why),
            SandboxError::Blamed(blame, why) => AttemptError::Blamed(blame, why),
            SandboxError::Unstarted(why) => AttemptError::Blamed(Blame::Unclear, why),
            SandboxError::Interrupted => AttemptError::Hindered("its program was interrupted".into()),
        }
    }
}

impl Attempt {
    pub fn new(
        workshop: Arc<Workshop>,
        partition: PartitionId,
        session_proof: SessionProof,
        assignment: Assignment,
        gpus: Gpus,
    ) -> Attempt {
        Attempt {
            assignment,
            input_bytes: 0,
            workshop,
            partition,
            session_proof,
            gpus,
            usage: None,
            draft: Draft::default(),
            writes_while_working: false,
            live_log: None,
            standing: None,
            stopwatch: None,
            worked: None,
            length: Duration::ZERO,
            saving: None,
        }
    }

    pub fn host(&self) -> Arc<Host> {
        self.workshop.host.clone()
    }

    fn transfers(&self) -> Transfers {
        self.workshop.host.settings.transfers
    }

    fn proof(&self) -> LeaseProof {
        LeaseProof { session_proof: self.session_proof, lease_id: self.assignment.lease_id }
    }

    pub fn client(&self) -> &Client {
        &self.workshop.client
    }

    /// Waits for a [turn](crate::turns). Meanwhile the worker may return the task.
    pub fn claim(&self) -> Claim {
        let Assignment { slots, priority, .. } = self.assignment;
        Claim { slots, priority, standing: self.standing.clone().unwrap_or_default() }
    }

    /// Keeps the room of its `disk_mb` free, until the answer is dropped.
    pub fn promise_room(&self) -> Option<Box<dyn Send + Sync>> {
        let megabytes = Some(self.assignment.needs.amounts.disk_mb).filter(|&it| it > 0)?;
        Some(self.workshop.host.settings.sandboxes.as_ref()?.promise_room(megabytes))
    }

    /// Notes that the task's own work begins now.
    pub fn begin_work(&mut self) {
        self.stopwatch = Some(Stopwatch::start(&self.workshop.client));
        self.standing.iter().for_each(|standing| _ = standing.began.set(tokio::time::Instant::now()));
    }

    /// Notes that its work is over, and has left so many bytes for holders.
    pub fn begin_saving(&mut self, bytes: u64) {
        self.saving = (bytes > 0).then(|| Box::new(self.workshop.host.unsaved.begin(bytes)));
        self.standing.iter().for_each(|standing| standing.saves.store(bytes > 0, Ordering::Relaxed));
    }

    /// Whether its report must wait for holders.
    pub fn is_saving(&self) -> bool {
        self.saving.is_some()
    }

    /// Leaves its slots to the next task while it saves what its work has made, unless [too much](crate::unsaved) is unsaved.
    /// It keeps its memory and resources.
    pub fn vacate(&mut self) {
        let Some(reading) = self.stopwatch.map(|it| it.read(&self.workshop.client)) else { return };
        if least_of(&reading) >= self.length && self.saving.as_mut().is_none_or(|it| it.admit()) {
            (self.stopwatch, self.worked) = (None, Some(Box::new(reading)));
            let _ = self.workshop.vacancies.send((self.session_proof.session, self.assignment.lease_id));
        }
    }

    pub fn note_usage(&mut self, usage: Usage) {
        self.usage = Some(Box::new(usage));
    }

    /// The variables that tell a program or an interpreter its memory and its GPUs.
    pub fn grants(&self) -> Vec<(String, String)> {
        let memory_mb = self.assignment.needs.amounts.memory_mb;
        let mut variables =
            Vec::from_iter((memory_mb > 0).then(|| (MEMORY_VARIABLE.into(), memory_mb.to_string())));
        if let Some(all) = &self.workshop.gpus {
            let own = Vec::from_iter(self.gpus.positions().filter_map(|at| all.get(at).cloned())).join(",");
            variables.extend(GPU_VARIABLES.map(|name| (name.into(), own.clone())));
        }
        variables
    }

    /// Has the attempt keep its slots until its work has taken this long, if it is done sooner.
    pub fn last_at_least(&mut self, length: Duration) {
        self.length = length;
    }

    /// Those of the task's realm.
    pub fn sandboxes(&self) -> Option<Arc<dyn Sandboxes>> {
        let all = self.workshop.host.settings.sandboxes.clone()?;
        Some(self.assignment.realm.as_deref().and_then(|realm| all.clone().of_realm(realm)).unwrap_or(all))
    }

    pub async fn open_sandbox(&self) -> Result<Box<dyn Sandbox>, AttemptError> {
        let Some(sandboxes) = self.sandboxes() else {
            return Err(AttemptError::Blamed(Blame::Unclear, "its worker cannot run programs".into()));
        };
        match sandboxes.open().await {
            // Another program may have filled the disk, and be about to fail.
            Err(SandboxError::Blamed(Blame::Worker, _)) => tokio::time::sleep(COOL_OFF).await,
            opened => return Ok(opened?),
        }
        Ok(sandboxes.open().await?)
    }

    /// Puts a program under this attempt's lease, until it is [released](Attempt::release_program).
    pub fn watch_program(&self, watchdog: Arc<dyn Watchdog>) -> Result<(), SandboxError> {
        self.workshop.watchdogs.watch(self.session_proof.session, self.assignment.lease_id, watchdog)
    }

    pub fn has_begun_program(&self) -> bool {
        self.workshop.watchdogs.has_begun(self.session_proof.session, self.assignment.lease_id)
    }

    pub fn release_program(&self) {
        self.workshop.watchdogs.release(self.session_proof.session, self.assignment.lease_id);
    }

    /// Comes after a program or a function.
    pub async fn wind_up(&self, has_erred: bool) {
        if let Some(log) = self.live_log.as_ref().filter(|_| has_erred && !self.draft.has_log()) {
            log.save_rest().await;
        }
    }

    pub fn programs(&mut self) -> Programs {
        let (workshop, session) = (self.workshop.clone(), self.session_proof.session);
        let log = Arc::new(LiveLog::new(workshop.clone(), self.partition, self.proof()));
        self.live_log = Some(log.clone());
        let standing = self.standing.insert(Arc::default()).clone();
        Programs { workshop, session, lease_id: self.assignment.lease_id, log, standing }
    }

    async fn run_on_probation(&mut self, probation: Probation) -> Result<Outcome, AttemptError> {
        let host = self.workshop.host.clone();
        let place = match probation.is_last {
            true => host.quarantine.try_write().map(Either::Left),
            false => host.quarantine.try_read().map(Either::Right),
        };
        let Ok(place) = place else { return Ok(Outcome::Returned) };
        if probation.is_last {
            self.send_part().await?;
            self.draft.await_earlier_part().await?;
        }
        let mut work = pin!(kinds::run(self));
        let length = Duration::from_millis(probation.millis.into()) + PROBATION_MARGIN;
        if let Ok(outcome) = tokio::time::timeout(length, &mut work).await {
            return outcome;
        }
        drop(place);
        work.await
    }

    async fn give_back(&mut self, why: &str, outcome: Outcome) -> Outcome {
        tracing::warn!(task = %self.assignment.id, why, "giving a task back");
        tokio::time::sleep(COOL_OFF).await;
        outcome
    }

    pub async fn run(mut self) -> Ending {
        let workshop = self.workshop.clone();
        // A panic would leave no report, and the lease would be renewed for ever.
        let outcome = match self.assignment.probation {
            Some(probation) => {
                AssertUnwindSafe(Box::pin(self.run_on_probation(probation))).catch_unwind().await
            }
            None => AssertUnwindSafe(kinds::run(&mut self)).catch_unwind().await,
        };
        let outcome = outcome.unwrap_or_else(|panic| Err(AttemptError::of_panic(&*panic)));
        let outcome = match outcome {
            Ok(outcome) if self.draft.is_saving() => Box::pin(self.await_files(0)).await.map(|()| outcome),
            outcome => outcome,
        };
        let outcome = self.draft.await_earlier_part().await.and(outcome);
        if let Some(saving) = self.saving.take().filter(|_| outcome.is_ok()) {
            saving.succeed();
        }
        if outcome.is_err() {
            self.draft.discard();
            // An attempt that fails drops its interpreter.
            Box::pin(workshop.await_end(self.session_proof.session, self.assignment.lease_id)).await;
        }
        let outcome = match outcome {
            Ok(outcome) => outcome,
            Err(AttemptError::Failed(error)) => Outcome::Failed { error, blame: Blame::Task },
            Err(AttemptError::Blamed(blame @ Blame::Reach, why)) => {
                self.give_back(&why, Outcome::Failed { error: why.clone(), blame }).await
            }
            Err(AttemptError::Blamed(blame, error)) => Outcome::Failed { error, blame },
            Err(AttemptError::Hindered(why)) => self.give_back(&why, Outcome::Abandoned).await,
            Err(AttemptError::CutOff(unanswered, why)) => {
                self.give_back(&why, Outcome::CutOff(unanswered)).await
            }
        };
        let mut piece = self.draft.finish(self.assignment.lease_id, outcome.abridged());
        piece.receipt.has_hidden_causes = self.live_log.is_some();
        Ending {
            session: self.session_proof.session,
            piece,
            stopwatch: self.stopwatch,
            worked: self.worked,
            length: self.length,
            usage: self.usage,
            input_bytes: self.input_bytes,
        }
    }
}

/// Counts the bytes that an attempt has worked through since it last let others run.
#[derive(Default)]
struct Turn(usize);

impl Turn {
    async fn spend(&mut self, bytes: usize) {
        // Even an empty item costs a hash.
        self.0 += bytes + 256;
        if self.0 >= TURN_BYTES {
            self.0 = 0;
            tokio::task::yield_now().await;
        }
    }
}
