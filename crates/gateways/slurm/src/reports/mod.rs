//! The commands that only show something.

mod fields;
mod sacct;
mod scontrol;
mod sinfo;
mod squeue;
mod table;

pub use sacct::run as sacct;
pub use scontrol::{SLURM_VERSION, run as scontrol};
pub use sinfo::run as sinfo;
pub use squeue::run as squeue;

use anyhow::{Result, ensure};
use std::ffi::OsString;

/// `sacctmgr` and `sshare`. The cluster has no accounts, so each list of them is empty. Snakemake then takes any account.
pub fn accounts(command: &str, arguments: &[OsString]) -> Result<()> {
    let only_lists = command == "sshare" || arguments.iter().any(|it| it == "list" || it == "show");
    ensure!(only_lists, "this cluster keeps no accounts, and sbatch takes any name for one");
    Ok(())
}
