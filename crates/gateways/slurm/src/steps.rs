//! How a runner finds its job's steps, to signal them. Each `srun` leaves an empty file that is named after its process.

use nix::unistd::Pid;
use std::fs::{self, File};
use std::path::Path;
use std::{env, io};

/// Names the folder of those files, if the job has a time limit.
pub const REGISTER: &str = "TABLESTACK_SLURM_STEPS";

pub fn register() -> io::Result<()> {
    let entry = env::var_os(REGISTER).zip(name_of(Pid::this()));
    entry.map_or(Ok(()), |(folder, name)| File::create(Path::new(&folder).join(name)).map(drop))
}

pub fn running(register: &Path) -> Vec<Pid> {
    let step = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        let process = Pid::from_raw(name.split_once('-')?.0.parse().ok()?);
        (name_of(process)? == name).then_some(process)
    };
    fs::read_dir(register).into_iter().flatten().flatten().filter_map(step).collect()
}

/// With the time of its start, since its number may be used again.
fn name_of(process: Pid) -> Option<String> {
    let status = fs::read(format!("/proc/{process}/stat")).ok()?;
    let started = String::from_utf8_lossy(&status).rsplit(')').next()?.split_whitespace().nth(19)?.to_owned();
    Some(format!("{process}-{started}"))
}
