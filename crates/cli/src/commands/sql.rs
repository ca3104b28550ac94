//! `tablestack sql`

use crate::global::data_folder;
use crate::results::{Format, Printer};
use crate::{Exit, Global, block_on, local_file, output};
use anyhow::{Context, bail};
use std::fs::Permissions;
use std::io::{self, BufRead, IsTerminal, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};
use tablestack_jobfile::threads;
use tablestack_net::{Access, private};
use tablestack_sql::client::{self, Client, Error};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::timeout;

/// Query the whole cluster at one instant
#[derive(clap::Args)]
pub struct Args {
    /// The statements to run; with none, they are read from a prompt or from standard input
    query: Option<String>,
    #[arg(long, value_enum, default_value = "table")]
    format: Format,
    /// Print a connection string for psql and other PostgreSQL clients. It holds a password
    #[arg(long, value_name = "DRIVER", num_args = 0..=1, require_equals = true, default_missing_value = "libpq")]
    #[arg(conflicts_with = "query")]
    url: Option<Driver>,
    /// Run psql, with the password in its environment and with the arguments that follow
    #[arg(long, num_args = 0.., allow_hyphen_values = true, value_name = "ARGUMENT", conflicts_with_all = ["query", "url"])]
    psql: Option<Vec<String>>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Driver {
    Libpq,
    Node,
    Jdbc,
}

struct Console {
    access: Access,
    patience: Duration,
    format: Format,
    client: Option<Client>,
    /// Whether the latest session has a transaction or a setting, on which later statements rely.
    has_state: bool,
    /// Ctrl-C, while a statement runs at the prompt.
    interrupts: Option<Signal>,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let format = if global.json { Format::Json } else { args.format };
    let mut console = Console {
        access: global.access()?,
        patience: global.timeout,
        format,
        client: None,
        has_state: false,
        interrupts: None,
    };
    block_on(async {
        let directions =
            async || client::directions(&console.access, global.timeout).await.map_err(with_exit);
        if let Some(arguments) = args.psql {
            let (directions, mut psql) = (directions().await?, Command::new("psql"));
            let error = psql
                .arg(directions.url_without_password())
                .args(arguments)
                .env("PGPASSWORD", directions.password)
                .exec();
            bail!("cannot run psql ({error}); install PostgreSQL's client, or leave out --psql");
        }
        match (args.url, args.query) {
            (Some(driver), _) => {
                let directions = directions().await?;
                let url = match driver {
                    Driver::Libpq => directions.url(&save_authority(&console.access, global)?),
                    Driver::Node => directions.node_url(&save_authority(&console.access, global)?),
                    Driver::Jdbc => directions.jdbc_url(),
                };
                if global.json { output::json(&serde_json::json!({ "url": url })) } else { output::line(url) }
            }
            (_, Some(query)) => console.run_once(&query).await,
            (_, None) => console.read_statements().await,
        }
    })
}

/// Writes the certificate by which drivers know a store: beside the access file if it can, and else among the user's data.
fn save_authority(access: &Access, global: &Global) -> anyhow::Result<PathBuf> {
    let (pem, name) = (access.authority_of_stores_pem()?, format!("stores-{}.crt", access.cluster));
    let save = |folder: &PathBuf| {
        private::create_folder(folder)?;
        let mut draft =
            tempfile::Builder::new().permissions(Permissions::from_mode(0o644)).tempfile_in(folder)?;
        draft.write_all(pem.as_bytes())?;
        draft.as_file().sync_all()?;
        anyhow::Ok(draft.persist(folder.join(&name))?)
    };
    let beside = global.folder()?;
    let saved = [beside.clone()].into_iter().chain(data_folder()).find(|folder| save(folder).is_ok());
    if saved.is_none() {
        eprintln!(
            "warning: cannot write {name} in {}, and asyncpg and node-postgres need it",
            beside.display()
        );
    }
    Ok(saved.unwrap_or(beside).join(name))
}

impl Console {
    /// Goes to another store if this one fails, unless that would print or do something twice.
    async fn run_once(&mut self, statements: &str) -> anyhow::Result<()> {
        let (started, only_reads) = (Instant::now(), client::only_read(statements));
        loop {
            let mut printer = Printer::new(self.format);
            match self.run(statements, &mut printer).await? {
                Err(Error::Broken(_))
                    if only_reads && !printer.has_printed() && started.elapsed() < self.patience => {}
                outcome => return outcome.map_err(with_exit),
            }
        }
    }

    /// At a terminal, an error or Ctrl-C ends only the statement.
    async fn read_statements(&mut self) -> anyhow::Result<()> {
        local_file::check_stdin()?;
        let (is_prompt, mut lines) = (io::stdin().is_terminal(), input_lines());
        if is_prompt {
            eprintln!(
                "End a statement with `;`, and leave with Ctrl-D. `select * from columns;` lists what there is."
            );
        }
        let mut text = String::new();
        loop {
            if is_prompt {
                eprint!("{}", if text.is_empty() { "tablestack> " } else { "        ...> " });
            }
            let line = lines.recv().await.transpose().context("cannot read standard input")?;
            text.extend(line.iter().flat_map(|line| [line, "\n"]));
            if line.as_ref().is_none_or(|line| line.contains(';') && tablestack_sql::is_whole(&text)) {
                let (statements, mut printer) = (std::mem::take(&mut text), Printer::new(self.format));
                self.interrupts = is_prompt.then(|| signal(SignalKind::interrupt())).transpose()?;
                match self.run(&statements, &mut printer).await? {
                    Err(error) if self.has_state && self.client.is_none() => {
                        let lost = "the session is lost, with its transaction and settings";
                        return Err(Exit::Unavailable.because(format!("{lost}: {error}")));
                    }
                    Err(error) if is_prompt => output::remark(format!("error: {error}")),
                    outcome => outcome.map_err(with_exit)?,
                }
            }
            if line.is_none() {
                return Ok(());
            }
        }
    }

    /// Leaves a store that is cut off from the others. The outer error is the output's, which no other store would mend.
    async fn run(&mut self, statements: &str, printer: &mut Printer) -> io::Result<Result<(), Error>> {
        let outcome = self.run_here(statements, printer).await?;
        if let (Err(error), Some(client), false) = (&outcome, &self.client, printer.has_printed())
            && let Some(other) = client.elsewhere(error, &self.access, self.patience).await
        {
            (self.client, *printer) = (Some(other), Printer::new(self.format));
            return self.run_here(statements, printer).await;
        }
        Ok(outcome)
    }

    /// The connection is kept only if its answer has been read to the end. Ctrl-C cancels the statement, and a second
    /// one gives up the session.
    async fn run_here(&mut self, statements: &str, printer: &mut Printer) -> io::Result<Result<(), Error>> {
        let given_up = || Error::Broken(io::ErrorKind::Interrupted.into());
        let sent = async {
            let mut client = match self.client.take() {
                Some(client) => client,
                None => Client::connect(&self.access, self.patience).await?,
            };
            client.send(statements).await.map(|()| client)
        };
        let mut client =
            match unless_interrupted(&mut self.interrupts, sent).await.ok_or_else(given_up).flatten() {
                Ok(client) => client,
                Err(error) => return Ok(Err(error)),
            };
        let silent = |_| {
            Error::Unreachable(format!(
                "nothing came for {:?}; a long query needs a longer --timeout",
                self.patience
            ))
        };
        let mut is_cancelled = false;
        loop {
            let next = unless_interrupted(&mut self.interrupts, timeout(self.patience, client.next())).await;
            self.has_state = client.has_state();
            match next.map(|next| next.map_err(silent).flatten()) {
                Some(Ok(Some(piece))) => printer.take(piece)?,
                Some(ended @ (Ok(None) | Err(Error::Statement { .. }))) => {
                    self.client = Some(client).filter(Client::is_open);
                    return Ok(ended.map(drop));
                }
                Some(Err(error)) => return Ok(Err(error)),
                None if is_cancelled => return Ok(Err(given_up())),
                None => match unless_interrupted(&mut self.interrupts, client.cancel()).await {
                    Some(Ok(())) => is_cancelled = true,
                    _ => return Ok(Err(given_up())),
                },
            }
        }
    }
}

async fn unless_interrupted<T>(interrupts: &mut Option<Signal>, work: impl Future<Output = T>) -> Option<T> {
    let Some(interrupts) = interrupts else { return Some(work.await) };
    tokio::select! {
        biased;
        _ = interrupts.recv() => None,
        outcome = work => Some(outcome),
    }
}

/// The lines of standard input, which another thread reads.
fn input_lines() -> mpsc::Receiver<io::Result<String>> {
    let (sender, lines) = mpsc::channel(1);
    threads::detach(move || {
        let forward = |text: &mut dyn BufRead| text.lines().try_for_each(|line| sender.blocking_send(line));
        // Decoding waits for the first three bytes, which would hold up an empty line at a prompt.
        let _ = match io::stdin() {
            stdin if stdin.is_terminal() => forward(&mut stdin.lock()),
            stdin => match tablestack_text::decode(stdin) {
                Ok(mut text) => forward(&mut text),
                Err(error) => sender.blocking_send(Err(error)),
            },
        };
    });
    lines
}

pub(super) fn with_exit(error: Error) -> anyhow::Error {
    let exit = match &error {
        error if error.is_unavailable() => Exit::Unavailable,
        error if error.is_invalid() => Exit::Usage,
        _ => Exit::Failed,
    };
    exit.because(error)
}
