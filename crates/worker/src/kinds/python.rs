//! `python`, a call of a function. An interpreter makes the call, and the attempt does as it asks.

use super::derived::{declare_temporary, hasher_of};
use super::python_files::Opened;
use super::python_values::{Returned, Values, blocks, pour};
use super::symptoms;
use crate::attempt::{Attempt, AttemptError};
use crate::interpreters::Interpreter;
use crate::sandbox::signal_wait;
use blake3::Hash;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use std::time::Duration;
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::{Assignment, Blame, Outcome, Particulars};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::interpreter::{Preface, Sequel, ToInterpreter, ToWorker};
use tablestack_protocol::limits::MAX_MESSAGE_BYTES;
use tablestack_protocol::mail::Receiver;
use tablestack_protocol::resources::{GPU, Needs, Usage};
use tablestack_protocol::{Format, Path};
use tokio::time::{Instant, timeout};

/// An interpreter stays warm after a task that has asked for memory only if the task used no more than this.
const WARM_BYTES: u64 = 256 << 20;
/// A call with a time limit has that long, and this much more, to be loaded with its imports. Likewise to be freed.
const LOADING: Duration = Duration::from_secs(300);
/// An interpreter has this long to exit, even if its function has used up its time.
const LEAST_EXIT: Duration = Duration::from_secs(2);

pub async fn run(attempt: &mut Attempt, call: Bytes, temporary: Vec<Path>) -> Result<Outcome, AttemptError> {
    let host = attempt.host();
    let (Some(interpreters), Some(sandboxes)) = (&host.interpreters, &attempt.sandboxes()) else {
        return Err(AttemptError::Blamed(Blame::Unclear, "its worker cannot run Python".into()));
    };
    let (values, (preface, call)) = (Values { interpreters, sandboxes: &**sandboxes }, Preface::split(call));
    let arrived_at = Instant::now();
    let early = match &attempt.assignment.particulars {
        Particulars::Values(enclosed) => Some(enclosed.clone()),
        _ if preface.takes.is_empty() => None,
        _ => Box::pin(values.fetch_early(attempt, &preface.takes)).await?,
    };
    let Assignment { job, id, attempt: number, slots, inputs, .. } = &attempt.assignment;
    let takes_large = early.is_none() && !preface.takes.is_empty();
    let turn =
        attempt.await_turn(Box::pin(interpreters.turns.take(*job, attempt.claim(), takes_large))).await;
    let room = attempt.promise_room();
    if room.is_some() {
        sandboxes.keep_promises().await;
    }
    let sizes = inputs.iter().map(|input| input.content.size()).collect();
    let task = ToInterpreter::Run {
        id: id.clone(),
        attempt: *number,
        slots: *slots,
        call,
        sizes,
        values: early,
        format: Format::agreed(),
        is_timed: preface.timeout.is_some(),
    };
    let mut interpreter = interpreters.assign(&**sandboxes, attempt, &task, arrived_at).await?;
    attempt.follow(interpreter.printout.clone());
    attempt.begin_work();
    attempt.write_while_working();
    let mut opened = Opened::default();
    let served = serve(attempt, &mut interpreter, &mut opened, values, preface.timeout).await;
    attempt.input_bytes = opened.bytes(attempt);
    interpreter.lifetime_usage.into_iter().for_each(|usage| attempt.note_usage(usage));
    let (error, returned, sequel) = served?;
    if sequel != Sequel::Stays {
        interpreter.end().await;
        attempt.release_program();
        drop(turn);
    } else {
        attempt.release_program();
        interpreters.give_back(interpreter);
        interpreters.turns.pass_on(turn);
    }
    Box::pin(opened.expect(attempt)).await?;
    if error.is_none() {
        declare_temporary(attempt, temporary).await?;
    }
    let value = Box::pin(values.finish(attempt, returned)).await?;
    Ok(outcome(attempt, error, value))
}

/// Returns the function's error, if it has raised. Its time `limit` counts from when the call is loaded.
async fn serve<'a>(
    attempt: &mut Attempt,
    interpreter: &mut Interpreter,
    opened: &mut Opened,
    values: Values<'a>,
    limit: Option<Duration>,
) -> Result<(Option<String>, Returned<'a>, Sequel), AttemptError> {
    let (began, mut mapped, mut file) = (Instant::now(), Vec::new(), None);
    let mut clock = limit.map(|limit| Clock { limit, since: began, phase: Phase::Loading });
    loop {
        let heard = match clock {
            Some(clock) => Box::pin(clock.hear(interpreter)).await,
            None => interpreter.hear().await,
        };
        match heard {
            Ok(ToWorker::End { error, size, is_in_file, sequel, handles_sigterm, usage }) => {
                attempt.note_usage(usage);
                interpreter.last_values = mapped;
                let mut must_go = sequel == Sequel::Stays && may_hold_on(&attempt.assignment.needs, usage);
                let (has_raised, wait) = (error.is_some(), signal_wait(began.elapsed(), handles_sigterm));
                let returned = values.take(attempt, interpreter, size, file.filter(|_| is_in_file)).await?;
                let mut settled = match sequel {
                    Sequel::Exits => match Box::pin(await_exit(interpreter, clock)).await {
                        Err(AttemptError::Failed(_)) if has_raised => Ok(()),
                        exited => exited,
                    },
                    _ if wait.is_zero() => Ok(()),
                    Sequel::Stays | Sequel::IsSpent => Box::pin(interpreter.outlast(wait, sequel)).await,
                };
                if settled.is_ok() && !interpreter.saves.settle(sequel == Sequel::Exits).await {
                    must_go = true;
                    if !has_raised {
                        let why = "a mount could not save what the function wrote; see that mount's log";
                        settled = Err(AttemptError::Failed(why.into()));
                    }
                }
                keep_log(attempt, interpreter, has_raised || settled.is_err());
                return settled.map(|()| (error, returned, if must_go { Sequel::IsSpent } else { sequel }));
            }
            Ok(ToWorker::Begins) => clock.iter_mut().for_each(Clock::begin),
            Ok(ToWorker::TidiesUp) => clock.iter_mut().for_each(Clock::stop),
            Ok(ToWorker::AskForFile) => file = Box::pin(values.lend_file(attempt, interpreter)).await?,
            Ok(ToWorker::Get(names)) => {
                let asked_at = Instant::now();
                Box::pin(values.send(attempt, interpreter, &mut mapped, &names)).await?;
                attempt.note_values(&names).await?;
                clock.iter_mut().for_each(|clock| clock.since += asked_at.elapsed());
            }
            Ok(request) => Box::pin(fulfil(attempt, interpreter, opened, request)).await?,
            Err(
                death @ (AttemptError::Failed(_) | AttemptError::Blamed(Blame::Memory | Blame::Unclear, _)),
            ) => {
                keep_log(attempt, interpreter, true);
                return Err(death);
            }
            Err(error) => return Err(error),
        }
    }
}

#[derive(Clone, Copy)]
struct Clock {
    limit: Duration,
    since: Instant,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Loading,
    Running,
    /// With the time that the function has left over.
    Tidying(Duration),
}

impl Clock {
    fn begin(&mut self) {
        if self.phase == Phase::Loading {
            (self.phase, self.since) = (Phase::Running, Instant::now());
        }
    }

    fn stop(&mut self) {
        if self.phase == Phase::Running {
            (self.phase, self.since) = (Phase::Tidying(self.left()), Instant::now());
        }
    }

    fn allowed(self) -> Duration {
        if self.phase == Phase::Running { self.limit } else { self.limit.saturating_add(LOADING) }
    }

    fn left(self) -> Duration {
        self.allowed().saturating_sub(self.since.elapsed())
    }

    async fn hear(self, interpreter: &mut Interpreter) -> Result<ToWorker, AttemptError> {
        match timeout(self.left(), interpreter.hear()).await {
            Ok(Ok(request))
                if !self.left().is_zero() || matches!(request, ToWorker::End { .. } | ToWorker::TidiesUp) =>
            {
                Ok(request)
            }
            Ok(Err(error)) => Err(error),
            _ => {
                let what = match self.phase {
                    Phase::Loading => "loading the function",
                    Phase::Running => "the function",
                    Phase::Tidying(_) => "freeing the function's objects",
                };
                Err(AttemptError::Failed(format!(
                    "{what} timed out after {} s",
                    self.allowed().as_secs_f64()
                )))
            }
        }
    }
}

async fn await_exit(interpreter: &mut Interpreter, clock: Option<Clock>) -> Result<(), AttemptError> {
    let Some(clock) = clock else { return interpreter.await_exit().await };
    let left = if let Phase::Tidying(left) = clock.phase { left } else { Duration::ZERO };
    timeout(left.max(LEAST_EXIT), interpreter.await_exit()).await.unwrap_or_else(|_| {
        Err(AttemptError::Failed(format!(
            "the function returned, but timed out after {} s with its processes or its open files unfinished",
            clock.limit.as_secs_f64()
        )))
    })
}

/// Whether an idle interpreter could keep what its task has held, and what the next task will be given.
fn may_hold_on(needs: &Needs, usage: Usage) -> bool {
    needs.amounts.count(GPU) > 0 || needs.amounts.memory_mb > 0 && usage.peak_memory_bytes > WARM_BYTES
}

fn keep_log(attempt: &mut Attempt, interpreter: &Interpreter, has_failed: bool) {
    let [stdout, stderr] = interpreter.printout.so_far();
    // An attempt that prints nothing needs a log only to replace that of an earlier one.
    if stdout.size > 0 || stderr.size > 0 || attempt.assignment.attempt > 1 {
        attempt.keep_log(has_failed.into(), stdout, stderr);
    }
}

async fn fulfil(
    attempt: &mut Attempt,
    interpreter: &mut Interpreter,
    opened: &mut Opened,
    request: ToWorker,
) -> Result<(), AttemptError> {
    if attempt.assignment.reuses {
        opened.sights.note_change(&request);
    }
    match request {
        ToWorker::Read { input, offset, len } => {
            send_input(attempt, interpreter, opened, input as usize, offset, len).await
        }
        ToWorker::Look(path, look) => {
            let answer = opened.look(attempt, path, look).await?;
            interpreter.announce(answer.len() as u64, &answer).await
        }
        ToWorker::MakeDirectory(path) => {
            attempt.add_step(FileOp::MakeDirectory { path, existing_ok: true }).await
        }
        ToWorker::Write { path, size, replace } => {
            attempt.write_blocks(path, size, blocks(interpreter, size), replace).await
        }
        ToWorker::Rename { from, to } => attempt.rename(from, to).await,
        ToWorker::Delete { path } => attempt.delete(path).await,
        ToWorker::Send { mailbox, body } if body.len() <= MAX_MESSAGE_BYTES => {
            attempt.send(Receiver::Mailbox(mailbox), body.len(), |room| room.copy_from_slice(&body)).await
        }
        ToWorker::Constant { id, size } => attempt.add_constant(id, size, blocks(interpreter, size)).await,
        ToWorker::Spawn(task) => attempt.spawn(task).await,
        _ => Err(AttemptError::Failed("its interpreter has asked for what no task may".into())),
    }
}

/// The result is `H(id ‖ 0x00 ‖ H(value))`.
fn outcome(attempt: &Attempt, error: Option<String>, value: Hash) -> Outcome {
    let result = || hasher_of(&attempt.assignment.id).update(value.as_bytes()).finalize().into();
    let failure = |error: String| Outcome::Failed { blame: symptoms::of_words(error.as_bytes()), error };
    error.map_or_else(|| Outcome::Done { result: result() }, failure)
}

async fn send_input(
    attempt: &Attempt,
    interpreter: &mut Interpreter,
    opened: &Opened,
    number: usize,
    offset: u64,
    len: u64,
) -> Result<(), AttemptError> {
    let input = opened.get(attempt, number);
    let input =
        input.ok_or_else(|| AttemptError::Failed("it has read a file that is not among its reads".into()))?;
    let range = offset..offset.saturating_add(len).min(input.content.size()).max(offset);
    if let Some(bytes) =
        input.bytes.as_ref().and_then(|bytes| bytes.get(range.start as usize..range.end as usize))
    {
        return interpreter.announce(bytes.len() as u64, bytes).await;
    }
    let file = attempt.client().files().open_without_path(input.content.clone());
    let pieces = match &input.content {
        Content::Large(striped) => attempt.stream_range(striped.clone(), range.clone()),
        Content::Empty | Content::Small { .. } => file.stream(range.clone()).boxed(),
    };
    let name_it = |error| async move { Err::<Bytes, _>(opened.explain(attempt, number, error).await) };
    pour(interpreter, range.end - range.start, pieces.or_else(name_it).boxed()).await
}
