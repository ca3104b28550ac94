//! The command line. Each command is a file in [`commands`], with its `Args` and a `run` function.
//!
//! Data goes to standard output, through [`output`]; progress and logs go to standard error. A command
//! fails by returning an error, and [`exit`] chooses the exit code.

pub mod bootstrap;
mod bucket_backups;
mod catalog;
pub mod commands;
mod ctrl_c;
mod equipment;
mod escape;
pub mod exit;
pub mod global;
mod idleness;
pub mod input;
mod issuer;
pub mod job_file;
mod joining;
mod leftovers;
mod list;
pub mod local;
mod local_file;
mod logs;
pub mod operator;
pub mod output;
mod producer;
mod queries;
mod remote;
pub mod report;
mod results;
mod revoked;
mod spreading;
pub mod survey;
mod team_bytes;
mod trees;
pub mod usage;

pub use exit::{Exit, OrExit};
pub use global::Global;

use clap::{CommandFactory, FromArgMatches, Parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io::Write;
use std::process::ExitCode;
use std::sync::LazyLock;
use std::time::Duration;
use tablestack_protocol::FORMAT_VERSION;

/// Releases of one format work together.
static VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{} (format {FORMAT_VERSION})", env!("CARGO_PKG_VERSION")));

/// Runs tasks, mail and files on a cluster whose whole state is rows in one replicated database.
#[derive(Parser)]
#[command(name = "tablestack", version = VERSION.as_str())]
struct CommandLine {
    #[command(flatten)]
    global: Global,
    #[command(subcommand)]
    command: commands::Command,
}

/// Every command and flag, for those that describe them.
pub fn command_line() -> clap::Command {
    CommandLine::command()
}

pub fn main() -> ExitCode {
    if let Some(code) = commands::slurm_commands::run_if_called() {
        return code;
    }
    let matches = local_file::refusing_urls(command_line()).get_matches();
    let CommandLine { global, command } =
        CommandLine::from_arg_matches(&matches).unwrap_or_else(|it| it.exit());
    logs::start();
    raise_open_files_limit();
    exit::report(command.run(&global).and_then(|()| Ok(output::Stdout.flush()?)))
}

/// Runs a command's asynchronous part, on as many threads as there are cores.
pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let outcome = runtime.block_on(work);
    // Its threads are joined, since glibc can crash in detaching one that is just ending. Only one that is blocked, on
    // standard input say, is left behind.
    runtime.shutdown_timeout(Duration::from_millis(250));
    outcome
}

/// Every worker has its own connections, and the usual soft limit is 1,024.
fn raise_open_files_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}

/// For a process through which blocks flow. The allocator would give their memory back to the system every second, and
/// fault it in again at once. See `journal/holders.md`.
fn keep_free_buffers() {
    const PURGE_DELAY_MS: i64 = 10_000;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
}
