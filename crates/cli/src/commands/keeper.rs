//! `tablestack keeper`, which a worker starts to run its programs, and the worker's flags for them.

use crate::global::default_folder;
use crate::{Exit, Global, OrExit, issuer};
use std::num::NonZeroU32;
use std::path::{self, Path, PathBuf};
use std::{env, mem, thread};
use tablestack_sandbox::{Confinement, Keepers, Settings};
use tablestack_worker::Python;

/// Run one worker's programs, one at a time
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    /// Only end the programs that have stopped or killed their keepers
    #[arg(long)]
    warden: bool,
}

pub fn run(Args { warden }: Args, _: &Global) -> anyhow::Result<()> {
    Ok(if warden { tablestack_sandbox::ward() } else { tablestack_sandbox::keep() }?)
}

#[derive(clap::Args)]
#[command(next_help_heading = "Programs")]
pub struct Programs {
    /// Where each program gets its folder [default: $TMPDIR, or /tmp]
    #[arg(long, value_name = "FOLDER")]
    scratch: Option<PathBuf>,
    /// Disk in that folder for large inputs, which this machine's workers share. With 0, each task fetches its own
    /// [default: a quarter of the free room]
    #[arg(long, env = "TABLESTACK_DISK_CACHE", value_name = "MIB")]
    disk_cache: Option<u32>,
    /// Run programs as this user, who must not be able to read the access file. The worker must be root
    #[arg(long, value_name = "USER")]
    run_as: Option<String>,
    /// Hide this file or folder from programs, like the access file and the credentials beside it
    #[arg(long, value_name = "PATH", conflicts_with = "run_as")]
    hide: Vec<PathBuf>,
    /// Hide nothing from programs, not even the credentials. Setuid programs, such as sudo, then work
    #[arg(long, conflicts_with_all = ["run_as", "hide"])]
    trust_programs: bool,
    /// A cgroup in which the kernel is to limit programs' memory. Without one, a watchdog does
    /// [default: the worker's own, if systemd has delegated it]
    #[arg(long, value_name = "FOLDER", conflicts_with = "run_as")]
    cgroup: Option<PathBuf>,
    /// How many programs this process runs at a time. Other slots hold those that are next, which suits
    /// commands of a few milliseconds [default: one for each slot]
    #[arg(long = "programs", env = "TABLESTACK_PROGRAMS", value_name = "COUNT")]
    pub at_a_time: Option<NonZeroU32>,
    /// The Python that runs functions. It needs the package `tablestack`
    #[arg(long, env = "TABLESTACK_PYTHON", default_value = "python3", value_name = "PROGRAM")]
    python: String,
    /// How many functions this process runs at a time. Other slots hold those that are next [default: the cores]
    #[arg(long, env = "TABLESTACK_INTERPRETERS", value_name = "COUNT")]
    interpreters: Option<NonZeroU32>,
}

impl Programs {
    pub fn scratch(&self) -> PathBuf {
        self.scratch.clone().unwrap_or_else(env::temp_dir)
    }

    pub fn python(&self) -> Python {
        let cores = thread::available_parallelism().ok().and_then(|cores| cores.try_into().ok());
        // An interpreter runs in a folder of its own.
        let absolute = self.python.contains('/').then(|| path::absolute(&self.python).ok()).flatten();
        Python {
            program: absolute.map_or_else(|| self.python.clone(), |path| path.display().to_string()),
            interpreters: self.interpreters.or(cores).unwrap_or(NonZeroU32::MIN),
        }
    }

    pub fn keepers(&self, global: &Global) -> anyhow::Result<Keepers> {
        let given = path::absolute(global.access_file()?)?;
        // A pipe has no real path.
        let real = given.canonicalize().ok();
        // In a keeper, the name of a descriptor would lead to one of that keeper's own.
        let is_descriptor = ["/dev/stdin", "/dev/fd", "/proc/self/fd"].iter().any(|it| given.starts_with(it));
        let given = (!is_descriptor).then_some(given);
        let (mut access_paths, mut hidden) =
            (Vec::from_iter(given.into_iter().chain(real)), self.hide.clone());
        for path in &mut access_paths {
            if let Some(link) = issuer::link_to(path) {
                hidden.push(mem::replace(path, link));
            }
        }
        access_paths.dedup();
        let confinement = match &self.run_as {
            Some(user) => Confinement::User(user.clone()),
            None if self.trust_programs => Confinement::None,
            None => Confinement::Hiding,
        };
        let scratch = self.scratch();
        if matches!(confinement, Confinement::Hiding) {
            hidden.extend(access_paths.iter().filter_map(|path| issuer::folder_to_hide(path)));
            hidden.extend(folder_to_hide_whole(&access_paths, &scratch));
        }
        let cgroup = self.cgroup.clone();
        let cache_bytes = self.disk_cache.map(|mib| u64::from(mib) << 20);
        Keepers::new(
            &["keeper"],
            Settings { scratch, cache_bytes, access_paths, hidden, confinement, cgroup, share: None },
        )
        .or_exit(Exit::Usage)
    }
}

/// Only a cover on a whole folder hides a credential that is copied there later. A folder that the user has chosen may hold
/// what programs need, but the default local cluster's is Tablestack's own.
fn folder_to_hide_whole(access_paths: &[PathBuf], scratch: &Path) -> Option<PathBuf> {
    let folder = default_folder().ok()?.canonicalize().ok()?;
    let holds = |path: &Path| path.canonicalize().is_ok_and(|real| real.starts_with(&folder));
    (access_paths.iter().any(|path| holds(path)) && !holds(scratch)).then_some(folder)
}
