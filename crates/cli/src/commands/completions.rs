//! `tablestack completions`

use crate::{Global, command_line, output};
use clap_complete::Shell;
use std::io::Write;

/// Print a script with which a shell completes commands and flags
///
/// For bash, put `source <(tablestack completions bash)` in ~/.bashrc, and likewise for zsh. For fish,
/// save it as ~/.config/fish/completions/tablestack.fish.
#[derive(clap::Args)]
pub struct Args {
    /// The shell
    shell: Shell,
}

pub fn run(args: Args, _: &Global) -> anyhow::Result<()> {
    // Given a pipe that has closed, the generator would panic.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut command_line(), "tablestack", &mut script);
    output::Stdout.write_all(&script)?;
    Ok(output::Stdout.flush()?)
}
