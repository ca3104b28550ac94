//! The kinds of task. To add one, give it a variant of [`Work`] and a file here.

mod collect;
mod copies;
mod derived;
mod exec;
mod exports;
mod imports;
mod input_folders;
mod locations;
mod program_inputs;
mod program_outputs;
mod python;
mod python_files;
mod python_values;
mod recipe;
mod remnants;
mod remnants_before14;
mod reuse;
mod sights;
mod sim;
mod symptoms;
mod tickets;

use crate::attempt::{Attempt, AttemptError, saving};
use crate::checkups::HUNG;
use std::mem;
use tablestack_protocol::exchange::{Blame, Outcome};
use tablestack_protocol::tasks::Work;

pub async fn run(attempt: &mut Attempt) -> Result<Outcome, AttemptError> {
    let host = attempt.host();
    if let Some(ailment) = host.checkups.lasting_ailment().await {
        return Err(AttemptError::Blamed(Blame::Worker, ailment));
    }
    run_by_kind(attempt).await.inspect_err(|error| match error {
        AttemptError::Blamed(blame, why) => host.checkups.hear(*blame, why),
        AttemptError::CutOff(_, why) | AttemptError::Hindered(why) => host.checkups.hear(Blame::Reach, why),
        AttemptError::Failed(_) => {}
    })
}

async fn run_by_kind(attempt: &mut Attempt) -> Result<Outcome, AttemptError> {
    if attempt.assignment.more_sections > 0 {
        Box::pin(attempt.complete_assignment()).await?;
    }
    match mem::take(&mut attempt.assignment.work).decode() {
        Ok(Work::Sim { sleep_ms, outputs }) => sim::run(attempt, sleep_ms, outputs).await,
        Ok(Work::Collect { outputs }) => Box::pin(collect::run(attempt, outputs)).await,
        Ok(Work::Exec(program)) => {
            let (host, log) = (attempt.host(), attempt.live_log());
            let work = saving(log, Box::pin(exec::run(attempt, *program)));
            let outcome = Box::pin(host.checkups.unless_hung(work)).await;
            Box::pin(conclude(attempt, outcome)).await
        }
        Ok(Work::Python { call, temporary }) => {
            let (host, log) = (attempt.host(), attempt.live_log());
            let work = saving(log, Box::pin(python::run(attempt, call, temporary)));
            let outcome = Box::pin(host.checkups.unless_hung(work)).await;
            Box::pin(conclude(attempt, outcome)).await
        }
        Err(error) => {
            Err(AttemptError::Failed(format!("this worker does not know that kind of task ({error})")))
        }
    }
}

/// Comes after a program or a function. It has no outcome if the scratch disk has hung.
async fn conclude(
    attempt: &Attempt,
    outcome: Option<Result<Outcome, AttemptError>>,
) -> Result<Outcome, AttemptError> {
    let outcome = match outcome {
        Some(outcome) => symptoms::reconsider(attempt, outcome).await,
        // A failure would let a task run again that may run only once.
        None if attempt.has_begun_program() => Err(AttemptError::Hindered(HUNG.into())),
        None => Err(AttemptError::Blamed(Blame::Worker, HUNG.into())),
    };
    attempt.wind_up(outcome.is_err()).await;
    outcome
}
