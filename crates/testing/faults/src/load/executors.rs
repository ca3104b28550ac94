//! Python's executors, put to the uses for which `concurrent.futures` promises something. `clients/executors.py` does so.

use anyhow::{Result, ensure};

use crate::cluster::describe;
use crate::record::What;
use crate::trial::Trial;

const CLIENT: &str = include_str!("../../clients/executors.py");

pub async fn run(trial: &Trial) -> Result<()> {
    for number in (0..).take_while(|_| trial.settings.executors && trial.goes_on()) {
        let began = trial.recorder.now();
        let output = super::python(trial, CLIENT, &format!("executors-{number}"))?.output().await?;
        ensure!(output.status.success(), "an executor has failed: {}", describe(&output));
        let look = serde_json::from_slice(&output.stdout)?;
        trial.recorder.add(began, What::Executors { look, reruns_allowed: trial.reruns_allowed });
    }
    Ok(())
}
