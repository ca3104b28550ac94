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
use std::mem;
use tablestack_protocol::exchange::Outcome;
use tablestack_protocol::tasks::Work;

pub async fn run(attempt: &mut Attempt) -> Result<Outcome, AttemptError> {
    if attempt.assignment.more_sections > 0 {
        Box::pin(attempt.complete_assignment()).await?;
    }
    match mem::take(&mut attempt.assignment.work).decode() {
        Ok(Work::Sim { sleep_ms, outputs }) => sim::run(attempt, sleep_ms, outputs).await,
        Ok(Work::Collect { outputs }) => Box::pin(collect::run(attempt, outputs)).await,
        Ok(Work::Exec(program)) => {
            let outcome = Box::pin(saving(attempt.live_log(), Box::pin(exec::run(attempt, *program)))).await;
            Box::pin(attempt.wind_up(outcome.is_err())).await;
            outcome
        }
        Ok(Work::Python { call, temporary }) => {
            let outcome =
                Box::pin(saving(attempt.live_log(), Box::pin(python::run(attempt, call, temporary)))).await;
            Box::pin(attempt.wind_up(outcome.is_err())).await;
            outcome
        }
        Err(error) => {
            Err(AttemptError::Failed(format!("this worker does not know that kind of task ({error})")))
        }
    }
}
