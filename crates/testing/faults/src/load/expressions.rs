//! Generated SQL expressions, each of which goes to a store and to a real PostgreSQL.

use anyhow::{Result, ensure};
use rand::Rng;
use tokio::process::Command;

use crate::cluster::describe;
use crate::grammar::{EXPRESSIONS, Grammar};
use crate::record::{SqlAnswer, What};
use crate::trial::{Trial, sleep_ms};

pub async fn run(trial: &Trial) -> Result<()> {
    let Some(postgres) = &trial.settings.postgres else { return Ok(()) };
    let mut grammar = Grammar::new(EXPRESSIONS, trial.random("expressions", 0).random());
    let mut store = find_store(trial).await?;
    while trial.goes_on() {
        let (began, query) = (trial.recorder.now(), grammar.query_of_constants());
        let (ours, theirs) = tokio::try_join!(ask(trial, &store, &query), ask(trial, postgres, &query))?;
        ensure!(theirs != SqlAnswer::Silence, "PostgreSQL has not answered: {query}");
        let is_down = ours == SqlAnswer::Silence;
        trial.recorder.add(began, What::Expression { query, ours, theirs });
        if is_down {
            store = find_store(trial).await?;
        }
        sleep_ms(50).await;
    }
    Ok(())
}

/// The URL of a store that answers.
async fn find_store(trial: &Trial) -> Result<String> {
    let url = trial.cluster.run_when_available("sql --url").await?;
    ensure!(url.status.success(), "there is no SQL port: {}", describe(&url));
    Ok(String::from_utf8(url.stdout)?.trim().into())
}

async fn ask(trial: &Trial, server: &str, query: &str) -> Result<SqlAnswer> {
    let mut psql = Command::new("psql");
    psql.args([server, "-XAt", "--pset=null=(null)", "--set=VERBOSITY=sqlstate", "--command", query]);
    psql.env("PGTZ", "UTC").env("PGCONNECT_TIMEOUT", "5");
    let output = psql.current_dir(&trial.cluster.folder).kill_on_drop(true).output().await?;
    if output.status.success() {
        let mut rows: Vec<_> = String::from_utf8_lossy(&output.stdout).lines().map(String::from).collect();
        rows.sort();
        return Ok(SqlAnswer::Rows(rows));
    }
    let errors = String::from_utf8_lossy(&output.stderr);
    let state = errors.lines().find_map(|line| line.strip_prefix("ERROR:"));
    Ok(state.map_or(SqlAnswer::Silence, |state| SqlAnswer::Error { state: state.trim().into() }))
}
