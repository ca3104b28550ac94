//! The connection to a cluster, from which all else is made.

use crate::errors::{self, Raise, existing_path, path};
use crate::files::{Reader, Stat, Transaction, Writer, stat};
use crate::job::Job;
use crate::mail::Mailbox;
use crate::runtime::Home;
use futures::TryStreamExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use rand::TryRngCore;
use rand::rngs::OsRng;
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_client::files::WriteOptions;
use tablestack_client::given::Given;
use tablestack_client::submit::{Pace, Submission};
use tablestack_client::{Client, Error, Options};
use tablestack_net::{Access, Connector};
use tablestack_protocol::files::VersionId;
use tablestack_protocol::jobs::JobState;
use tablestack_protocol::outside::{Url, parse_path_or_url};
use tablestack_sql_client::{self as sql, Piece};

#[pyclass(frozen, module = "tablestack._native")]
pub struct Connection {
    home: Home,
    client: Client,
    access: Access,
}

/// A column's name, its type as PostgreSQL calls it, and its values as text.
type Column = (String, String, Vec<Option<String>>);

#[pymethods]
impl Connection {
    #[new]
    fn new(python: Python<'_>, access_file: PathBuf, timeout: f64) -> PyResult<Connection> {
        let unusable = |error: &dyn std::error::Error| errors::Error::new_err(error.to_string());
        let access = Access::load(&access_file).map_err(|error| unusable(&error))?;
        let connector = Arc::new(Connector::new(&access).map_err(|error| unusable(&error))?);
        let timeout = Duration::try_from_secs_f64(timeout).ok().filter(|timeout| !timeout.is_zero());
        let timeout =
            timeout.ok_or_else(|| PyValueError::new_err("a timeout is a positive number of seconds"))?;
        let options = Options { timeout, seed: OsRng.try_next_u64().map_err(std::io::Error::other)? };
        let (home, addresses) = (Home::here()?, access.stores.iter().map(Into::into).collect::<Vec<_>>());
        let client = home.wait(python, Client::connect(connector, &addresses, options))?;
        Ok(Connection { home, client, access })
    }

    /// Tells this cluster from all others, whichever access file has led to it.
    #[getter]
    fn cluster(&self) -> &str {
        &self.access.cluster
    }

    fn begin(&self, python: Python<'_>, name: &str, reuse: bool, given: Vec<String>) -> PyResult<Job> {
        let given = check_given(&self.client, &given)?;
        let job = self.home.wait(python, self.client.jobs().begin(name, reuse))?;
        self.home.wait(python, given.give_to(&job))?;
        Ok(Job::new(self.home, &self.client, job))
    }

    fn attach(&self, python: Python<'_>, name: &str) -> PyResult<Job> {
        Ok(Job::new(self.home, &self.client, self.home.wait(python, self.client.jobs().get(name))?))
    }

    fn submit_file(
        &self,
        python: Python<'_>,
        name: &str,
        file: PathBuf,
        reuse: bool,
        given: Vec<String>,
    ) -> PyResult<Job> {
        let (file, given) = (File::open(file)?, check_given(&self.client, &given)?);
        let submission =
            self.home.wait(python, Submission::open(&self.client, name, Pace::default(), reuse))?;
        self.home.wait(python, given.give_to(submission.job()))?;
        let had_ended = submission.job().finished_at.is_some();
        // The job exists by now, and whichever of its tasks are saved will run.
        let halfway = |error| match error {
            Error::Unavailable { .. } | Error::OutOfReach { .. } if !had_ended => {
                Error::Halfway(error.into())
            }
            other => other,
        };
        let job = self.home.wait(python, async { submission.send(file).await.map_err(halfway) })?;
        if job.state == JobState::Cancelled && job.sealed.is_none() {
            return Err(errors::Error::new_err(format!(
                "job {name} was cancelled before its file was saved"
            )));
        }
        if had_ended {
            let advice = "remove it or choose another name to run it anew";
            let warning = format!("nothing ran: job {name} had already ended; {advice}");
            python.import("warnings")?.call_method1("warn", (warning, python.None(), 2))?;
        }
        Ok(Job::new(self.home, &self.client, job))
    }

    fn mailbox(&self, name: &str) -> Mailbox {
        Mailbox { home: self.home, mailbox: self.client.mailbox(name) }
    }

    /// The columns of the last statement that has any. Goes to another store if this one fails, unless
    /// that could do something twice.
    fn query(&self, python: Python<'_>, statements: &str) -> PyResult<Vec<Column>> {
        let (started, only_reads) = (Instant::now(), sql::only_read(statements));
        self.home.wait(python, async {
            loop {
                match self.query_once(statements).await {
                    Err(sql::Error::Broken(_)) if only_reads && started.elapsed() < self.client.timeout() => {
                    }
                    outcome => return outcome,
                }
            }
        })
    }

    fn stat(&self, python: Python<'_>, at: &str) -> PyResult<Stat> {
        Ok(stat(&self.home.wait(python, self.client.files().stat(&existing_path(at)?))?))
    }

    fn entries(&self, python: Python<'_>, at: &str) -> PyResult<Vec<(String, Stat)>> {
        let at = existing_path(at)?;
        self.home.wait(python, async {
            let entries = self.client.files().list(&at).await?;
            entries.map_ok(|entry| (entry.name.to_string(), stat(&entry.node))).try_collect::<Vec<_>>().await
        })
    }

    fn make_directory(&self, python: Python<'_>, at: &str, existing_ok: bool) -> PyResult<()> {
        self.home.wait(python, self.client.files().make_directory(&path(at)?, existing_ok))
    }

    fn transaction(&self, near: &str) -> PyResult<Transaction> {
        let near = existing_path(near)?;
        let steps = self.home.enter(|| self.client.files().begin(&near));
        Ok(Transaction { home: self.home, steps: Arc::new(steps) })
    }

    fn remove_directory(&self, python: Python<'_>, at: &str) -> PyResult<()> {
        self.home.wait(python, self.client.files().remove_empty_directory(&existing_path(at)?))
    }

    fn open(&self, python: Python<'_>, at: &str) -> PyResult<Reader> {
        let at = existing_path(at)?;
        let node = self.home.wait(python, self.client.files().stat(&at))?;
        let (stat, version) = (stat(&node), VersionId::of(&node));
        let file = self.client.files().open_node(&at, node).map_err(|error| error.raise())?;
        Ok(Reader { home: self.home, file, version, stat })
    }

    fn create(&self, at: &str, replace: bool) -> PyResult<Writer> {
        let (client, at) = (self.client.clone(), path(at)?);
        let options = WriteOptions { replace, ..WriteOptions::default() };
        Ok(Writer::new(self.home, |source| async move {
            client.files().write(&at, source, options).await.map(drop)
        }))
    }
}

impl Connection {
    async fn query_once(&self, statements: &str) -> Result<Vec<Column>, sql::Error> {
        let mut client = sql::Client::connect(&self.access, self.client.timeout()).await?;
        let outcome = self.query_in(&mut client, statements).await;
        if let Err(error @ sql::Error::Statement { .. }) = &outcome
            && let Some(mut other) = client.elsewhere(error, &self.access, self.client.timeout()).await
        {
            return self.query_in(&mut other, statements).await;
        }
        outcome
    }

    async fn query_in(&self, client: &mut sql::Client, statements: &str) -> Result<Vec<Column>, sql::Error> {
        // A map from before the cluster had formed cannot tell it from a later one.
        let formed = async {
            while self.client.map().history().is_none() && self.client.recent_map().await.history().is_none()
            {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            // Nor can such a map of the store that is to answer tell whose it is.
            while client.history.is_none() {
                tokio::time::sleep(Duration::from_millis(50)).await;
                *client = sql::Client::connect(&self.access, self.client.timeout()).await?;
            }
            Ok::<_, sql::Error>(())
        };
        let unformed = |_| sql::Error::Unreachable("the cluster has not formed; start all its stores".into());
        tokio::time::timeout(self.client.timeout(), formed).await.map_err(unformed)??;
        if self.client.map().is_foreign_to(client.history) {
            let why = "another cluster has taken its place, as after a restore; connect again";
            return Err(sql::Error::Unreachable(why.into()));
        }
        client.send(statements).await?;
        let (mut columns, mut last) = (Vec::<Column>::new(), String::new());
        let silent =
            |_| sql::Error::Unreachable("nothing came in time; a long query needs a longer timeout".into());
        while let Some(piece) =
            tokio::time::timeout(self.client.timeout(), client.next()).await.map_err(silent)??
        {
            match piece {
                Piece::Columns(all) => {
                    columns =
                        all.into_iter().map(|column| (column.name, column.type_name, Vec::new())).collect()
                }
                Piece::Row(row) => columns.iter_mut().zip(row).for_each(|(column, cell)| column.2.push(cell)),
                Piece::Complete(tag) => last = tag,
            }
        }
        if ["BEGIN", "START TRANSACTION", "SET"].contains(&last.as_str()) {
            let message = format!(
                "{last} would have no effect, since each `query` has a session of its own; put the statements in one string"
            );
            return Err(sql::Error::Statement { state: "0A000".into(), message });
        }
        Ok(columns)
    }
}

fn check_given<'a>(client: &'a Client, given: &[String]) -> PyResult<Given<'a>> {
    let parse = |it: &String| match Url::is_meant(it) {
        true => parse_path_or_url(it).map_err(PyValueError::new_err),
        false => path(it),
    };
    let paths = given.iter().map(parse).collect::<PyResult<Vec<_>>>()?;
    Given::check(client, &paths).map_err(|error| PyValueError::new_err(error.to_string()))
}
