//! Jobs of Python functions, one after another. `clients/functions.py` is their submitter and receiver.

use anyhow::Result;

use crate::cluster::describe;
use crate::record::{JobOutcome, What};
use crate::trial::Trial;

const CLIENT: &str = include_str!("../../clients/functions.py");

pub async fn run(trial: &Trial) -> Result<()> {
    let mut seen = Vec::new();
    for name in (0..).map(|number| format!("functions-{number}")).take_while(|_| trial.goes_on()) {
        if insist(trial, "submit", &name, JobOutcome::Acknowledged).await?
            && insist(trial, "look", &name, JobOutcome::Verified).await?
        {
            seen.push(name);
        }
    }
    for name in seen {
        insist(trial, "look", &name, JobOutcome::Verified).await?;
    }
    Ok(())
}

/// Runs the command until it is not killed, and records what it has printed. Returns whether it succeeded.
async fn insist(trial: &Trial, verb: &str, name: &str, success: JobOutcome) -> Result<bool> {
    let (record, command) = (&trial.recorder, format!("{verb} {name}"));
    let began = record.now();
    let note = |outcome| record.add(began, What::Job { name: name.into(), outcome });
    let output = loop {
        tokio::select! {
            output = super::python(trial, CLIENT, &command)?.output() => break output?,
            () = trial.kill_submitters.notified() => note(JobOutcome::Interrupted),
        }
    };
    if !output.status.success() {
        note(JobOutcome::Failed { command, output: describe(&output) });
        return Ok(false);
    }
    for line in String::from_utf8(output.stdout)?.lines() {
        record.add(
            began,
            What::Task { look: serde_json::from_str(line)?, reruns_allowed: trial.reruns_allowed },
        );
    }
    note(success);
    Ok(true)
}
