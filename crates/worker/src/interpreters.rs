//! A process's Python interpreters. They are started when first needed, and stay warm from task to task of one job.
//! No other job gets them, since a function can leave anything behind in its interpreter.
//!
//! A task has an interpreter to itself, so to stop the task is to end the interpreter. There may be fewer
//! interpreters than slots, and then tasks take turns, in a [`Relay`].

use crate::attempt::{Attempt, AttemptError};
use crate::lookups::Lookups;
use crate::relay::Relay;
use crate::sandbox::{
    Duplex, EXIT_WITHOUT_LEFTOVERS, Ended, Exit, Hatch, LEFTOVER_WAIT, Printout, Resident, SLOTS_VARIABLE,
    SandboxError, Sandboxes, Saves, Secrets, Unfinished, Watchdog,
};
use crate::shelf::{Place, Shelf};
use bytes::Bytes;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tablestack_client::task::Owned;
use tablestack_protocol::JobId;
use tablestack_protocol::exchange::Blame;
use tablestack_protocol::growing::JobKey;
use tablestack_protocol::interpreter::{
    INTERPRETER_VERSION, MAX_MESSAGE_FRAME, Sequel, ToInterpreter, ToWorker, frame, unframe,
};
use tablestack_protocol::programs::Command;
use tablestack_protocol::resources::Usage;
use tablestack_protocol::teams::Realm;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// How long an interpreter that has hung up is given to exit.
const LAST_BREATH: Duration = Duration::from_secs(10);
/// How long an interpreter may take to exit, together with the wait for the processes that it leaves.
const LONGEST_EXIT: Duration = LEFTOVER_WAIT.saturating_mul(2);
/// A look at the secrets costs more than an empty call. For so long, one serves all the tasks that had arrived before it.
const SURVEY_LASTS: Duration = Duration::from_millis(10);
/// How many interpreters may be idle, for each that may run. Jobs that share a worker then keep theirs warm.
const IDLE_FOR_EACH: usize = 2;
/// So many may be idle in any case.
const IDLE_AT_LEAST: usize = 8;
/// How much of a dead interpreter's standard error an error quotes.
const QUOTED_BYTES: usize = 1000;

#[derive(Clone, Debug)]
pub struct Python {
    /// The Python executable. It must have the package `tablestack`.
    pub program: String,
    /// The most interpreters that run at a time.
    pub interpreters: NonZeroU32,
}

pub(crate) struct Interpreters {
    python: Python,
    pub turns: Relay,
    pub shelf: Shelf,
    pub lookups: Lookups,
    /// Room, in bytes, for the large results that have left their interpreters and are being saved.
    pub unsaved: Semaphore,
    /// The one that was used last is on top.
    idle: Mutex<Vec<Interpreter>>,
}

/// A job. Its key tells it from one that had the same id before a restore, and its realm changes with the cluster's first directory.
type Job = (JobId, Option<JobKey>, Option<Box<Realm>>);
/// The job, the slots and the [grants](Attempt::grants) of the tasks that an interpreter serves. Libraries choose their
/// thread counts and their GPUs only once.
type Owner = (Job, u32, Vec<(String, String)>);

/// Dropping it ends its process.
pub(crate) struct Interpreter {
    owner: Owner,
    secrets: Box<dyn Secrets>,
    surveyed_at: Instant,
    pub saves: Arc<dyn Saves>,
    line: BufReader<Box<dyn Duplex>>,
    pub hatch: Box<dyn Hatch>,
    /// The values that its last task has mapped. The next one often wants them too, however large they are.
    pub last_values: Vec<Arc<Place>>,
    /// Is cleared as it is given a task.
    pub printout: Arc<dyn Printout>,
    has_greeted: bool,
    /// Whether an earlier task has run in it, and may have left memory in use.
    is_reused: bool,
    /// What it has used, once it has ended with its first task.
    pub lifetime_usage: Option<Usage>,
    ended: Owned<Result<Ended, SandboxError>>,
    watchdog: Arc<dyn Watchdog>,
}

impl Interpreters {
    pub fn new(python: Python, cache_bytes: usize, buffer_bytes: usize) -> Interpreters {
        Interpreters {
            turns: Relay::new(python.interpreters),
            shelf: Shelf::new(cache_bytes as u64),
            lookups: Lookups::default(),
            unsaved: Semaphore::new(buffer_bytes),
            idle: Mutex::default(),
            python,
        }
    }

    /// Gives a task to an interpreter. One that has died while it was idle is no fault of the task's.
    pub async fn assign(
        &self,
        sandboxes: &dyn Sandboxes,
        attempt: &Attempt,
        task: &ToInterpreter,
        arrived_at: Instant,
    ) -> Result<Interpreter, AttemptError> {
        let task = frame(task);
        let job = (
            attempt.assignment.job,
            attempt.assignment.values.as_ref().map(|access| access.key),
            attempt.assignment.realm.clone(),
        );
        let owner = (job, attempt.assignment.slots, attempt.grants());
        let must_be_fresh = attempt.assignment.attempt > 1 && attempt.assignment.needs.amounts.memory_mb > 0;
        while !must_be_fresh && let Some(mut interpreter) = self.take_idle(&owner) {
            if interpreter.surveyed_at <= arrived_at || interpreter.surveyed_at.elapsed() > SURVEY_LASTS {
                interpreter.surveyed_at = Instant::now();
                if interpreter.secrets.have_changed() {
                    continue;
                }
            }
            attempt.watch_program(interpreter.watchdog.clone())?;
            interpreter.printout.clear();
            if interpreter.line.write_all(&task).await.is_ok() {
                return Ok(interpreter);
            }
        }
        let mut interpreter = Box::pin(self.start(sandboxes, owner)).await?;
        attempt.watch_program(interpreter.watchdog.clone())?;
        interpreter.pour(&task).await?;
        Ok(interpreter)
    }

    pub fn give_back(&self, interpreter: Interpreter) {
        let most = IDLE_AT_LEAST.max(IDLE_FOR_EACH * self.python.interpreters.get() as usize);
        let mut idle = self.idle();
        idle.push(Interpreter { is_reused: true, ..interpreter });
        let surplus = (idle.len() > most).then(|| idle.remove(0));
        drop((idle, surplus));
    }

    /// Moves the watchdogs of idle interpreters to `deadline`. An idle interpreter has no lease, but a task may
    /// have left children in it. So it too must end if the worker is paused. It also lets go of its values.
    pub fn keep_idle_until(&self, deadline: Duration) {
        self.shelf.trim();
        // No task would get these. Each may have a copy of a mount that is gone, which cannot end before it does.
        let outdated = Vec::from_iter(self.idle().extract_if(.., |it| it.secrets.have_changed()));
        drop(outdated);
        for interpreter in self.idle().iter_mut() {
            let _ = interpreter.watchdog.set(deadline);
            interpreter.last_values.clear();
        }
    }

    fn take_idle(&self, owner: &Owner) -> Option<Interpreter> {
        let mut idle = self.idle();
        idle.iter().rposition(|interpreter| interpreter.owner == *owner).map(|position| idle.remove(position))
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Interpreter>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn start(&self, sandboxes: &dyn Sandboxes, owner: Owner) -> Result<Interpreter, AttemptError> {
        let program = &self.python.program;
        let argv = [program, "-m", "tablestack.interpreter"].map(String::from).into();
        let mut env = vec![(SLOTS_VARIABLE.into(), owner.1.to_string())];
        env.extend_from_slice(&owner.2);
        let surveyed_at = Instant::now();
        let Resident { line, hatch, printout, ended, watchdog, secrets, saves } =
            sandboxes.start_resident(Command { argv, env, ..Command::default() }).await?;
        let line = BufReader::new(line);
        let mut interpreter = Interpreter {
            owner,
            secrets,
            surveyed_at,
            saves,
            line,
            hatch,
            last_values: Vec::new(),
            printout,
            has_greeted: false,
            is_reused: false,
            lifetime_usage: None,
            ended,
            watchdog,
        };
        let why = match interpreter.hear().await {
            Ok(ToWorker::Hello { version: INTERPRETER_VERSION }) => {
                return Ok(Interpreter { has_greeted: true, ..interpreter });
            }
            Ok(_) => "its package tablestack is of another version".into(),
            Err(killed @ AttemptError::Blamed(Blame::Memory, _)) => return Err(killed),
            Err(AttemptError::Failed(why) | AttemptError::Blamed(_, why)) => why,
            Err(hindered) => return Err(hindered),
        };
        let advice = "give the worker a --python that has the package tablestack";
        Err(AttemptError::Blamed(Blame::Unclear, format!("the worker cannot use {program}: {why}; {advice}")))
    }
}

impl Interpreter {
    /// Returns once nothing is left of it.
    pub async fn end(self) {
        let watchdog = self.watchdog.clone();
        drop(self);
        watchdog.gone().await;
    }

    /// Waits for an interpreter that has said that it exits, and for the processes that its task has left.
    pub async fn await_exit(&mut self) -> Result<(), AttemptError> {
        let left = match timeout(LONGEST_EXIT, &mut self.ended).await {
            Ok(ended) => match ended.inspect(|ended| self.note_end(ended))? {
                Ended { leftovers: Some(Unfinished::Running(processes)), .. } => processes,
                Ended { leftovers: Some(Unfinished::Failed(exit)), .. } => {
                    return Err(AttemptError::Failed(format!("the function left a process that {exit}")));
                }
                Ended { exit: Exit::Code(0 | EXIT_WITHOUT_LEFTOVERS), .. } => return Ok(()),
                ended => return Err(self.death(ended)),
            },
            Err(_) => "its interpreter".into(),
        };
        let advice = r#"wait for that, or submit the function with options(leftovers="kill")"#;
        Err(AttemptError::Failed(format!("the function returned, but {left} did not end; {advice}")))
    }

    /// Fails if the keeper is told to stop within `wait`: see [`signal_wait`](crate::sandbox::signal_wait).
    pub async fn outlast(&mut self, wait: Duration, sequel: Sequel) -> Result<(), AttemptError> {
        match timeout(wait, &mut self.ended).await {
            // An alarm or a thread that the task has left may end a spent interpreter.
            Ok(Ok(_)) if sequel == Sequel::IsSpent => Ok(()),
            Ok(ended) => Err(self.death(ended?)),
            Err(_) => Ok(()),
        }
    }

    pub async fn hear(&mut self) -> Result<ToWorker, AttemptError> {
        let garbled = || AttemptError::Failed("its interpreter has sent the worker nonsense".into());
        let len = match self.line.read_u32_le().await {
            Ok(len) if len as usize <= MAX_MESSAGE_FRAME => len,
            Ok(_) => return Err(garbled()),
            Err(_) => return Err(self.cause_of_death().await),
        };
        unframe(&self.take(len as usize).await?).ok_or_else(garbled)
    }

    /// Reads `len` of the raw bytes that follow a message.
    pub async fn take(&mut self, len: usize) -> Result<Bytes, AttemptError> {
        let mut bytes = vec![0; len];
        match self.line.read_exact(&mut bytes).await {
            Ok(_) => Ok(bytes.into()),
            Err(_) => Err(self.cause_of_death().await),
        }
    }

    /// Says that `size` bytes follow, and sends the first of them.
    pub async fn announce(&mut self, size: u64, first: &[u8]) -> Result<(), AttemptError> {
        self.pour(&[&frame(&ToInterpreter::Bytes(size)), first].concat()).await
    }

    pub async fn pour(&mut self, bytes: &[u8]) -> Result<(), AttemptError> {
        match self.line.write_all(bytes).await {
            Ok(()) => Ok(()),
            Err(_) => Err(self.cause_of_death().await),
        }
    }

    async fn cause_of_death(&mut self) -> AttemptError {
        match timeout(LAST_BREATH, &mut self.ended).await {
            Ok(Ok(ended)) => self.death(ended),
            Ok(Err(sandbox_error)) => sandbox_error.into(),
            Err(_) => AttemptError::Failed(
                "the interpreter has hung up on its worker, as it does if a function calls exec".into(),
            ),
        }
    }

    fn note_end(&mut self, ended: &Ended) {
        self.lifetime_usage = (!self.is_reused).then_some(ended.usage);
    }

    fn death(&mut self, ended: Ended) -> AttemptError {
        self.note_end(&ended);
        let Ended { exit, stderr, lacked_room, .. } = ended;
        if let Exit::OutOfMemory { .. } = exit {
            return match self.is_reused {
                true => AttemptError::Hindered(
                    "its interpreter ran out of memory, perhaps because of earlier tasks".into(),
                ),
                false => AttemptError::Blamed(Blame::Memory, format!("the interpreter {exit}")),
            };
        }
        let [_, of_task] = self.printout.so_far();
        let words = if self.has_greeted { of_task } else { stderr }.kept;
        let words = words.trim_ascii_end();
        let words = String::from_utf8_lossy(&words[words.len().saturating_sub(QUOTED_BYTES)..]);
        let why = format!("the interpreter {exit}{}{words}", if words.is_empty() { "" } else { ": " });
        if lacked_room { AttemptError::Blamed(Blame::Unclear, why) } else { AttemptError::Failed(why) }
    }
}
