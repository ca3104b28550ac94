//! `tablestack sql-runner`

use crate::Global;
use crate::catalog::CATALOG;

/// Run SQL sessions for the store that started this process
#[derive(clap::Args)]
#[command(name = tablestack_sql::RUNNER_COMMAND, hide = true)]
pub struct Args {}

pub fn run(_: Args, _: &Global) -> anyhow::Result<()> {
    Ok(tablestack_sql::run_runner(&CATALOG)?)
}
