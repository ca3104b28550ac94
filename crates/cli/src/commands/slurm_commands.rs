//! `tablestack slurm-commands`, and what the binary does when it is called by one of those names.

use crate::{Exit, Global, OrExit};
use anyhow::{Context, ensure};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{env, fs};
use tablestack_client::Client;
use tablestack_net::Access;
use tablestack_slurm::{COMMANDS, Cluster};

/// Put sbatch, squeue and Slurm's other commands into a folder, for PATH
///
/// They are links to this binary, and find their cluster by $TABLESTACK_CLUSTER.
#[derive(clap::Args)]
pub struct Args {
    /// It is made if it is missing
    folder: PathBuf,
}

pub fn run(Args { folder }: Args, _: &Global) -> anyhow::Result<()> {
    let (binary, links) = (env::current_exe()?, COMMANDS.map(|name| folder.join(name)));
    links.iter().try_for_each(|link| require_replaceable(link, &binary)).or_exit(Exit::Usage)?;
    fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
    for link in &links {
        // If an old link stays, the next call says so.
        let _ = fs::remove_file(link);
        symlink(&binary, link).with_context(|| format!("cannot make the link {}", link.display()))?;
    }
    eprintln!("{} has {}; put it first in PATH", folder.display(), COMMANDS.join(", "));
    Ok(())
}

/// The folder may hold a real Slurm's commands. Only a link from an earlier run gives way.
fn require_replaceable(link: &Path, binary: &Path) -> anyhow::Result<()> {
    let is_ours = link.read_link().is_ok_and(|target| target.file_name() == binary.file_name());
    ensure!(is_ours || link.symlink_metadata().is_err(), "{} exists; choose another folder", link.display());
    Ok(())
}

/// Acts as one of Slurm's commands, if the process has such a name.
pub fn run_if_called() -> Option<ExitCode> {
    let mut arguments = env::args_os();
    let program = PathBuf::from(arguments.next()?);
    let command = COMMANDS.into_iter().find(|name| program.ends_with(name))?;
    // Clearing huge pages would be half of such a short command's work. But the program of `srun` would inherit this.
    if command != "srun" {
        let _ = nix::sys::prctl::set_thp_disable(true);
    }
    let cluster = env::var_os("TABLESTACK_CLUSTER").filter(|it| !it.is_empty()).map(PathBuf::from);
    let global = Global { cluster, timeout: tablestack_slurm::PATIENCE, json: false };
    Some(tablestack_slurm::run(command, arguments.collect(), &global))
}

impl Cluster for Global {
    fn access(&self) -> anyhow::Result<Access> {
        Global::access(self)
    }

    async fn client(&self) -> anyhow::Result<Client> {
        Global::client(self).await
    }
}
