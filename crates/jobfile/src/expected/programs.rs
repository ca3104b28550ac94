//! Learns a program's outputs by running it on this machine, with no worker and no sandbox.

use blake3::Hasher;
use std::fs::{self, File, Permissions};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::{env, io};
use tablestack_protocol::programs::{Program, default_variables};

/// Whether all that it reads and writes are single files of the cluster.
pub(super) fn has_only_files(program: &Program) -> bool {
    program.input_folders.is_empty()
        && program.outside.is_none()
        && !program.outputs.iter().any(|(name, _)| name.ends_with('/'))
}

/// Returns each output's hash and size. `scratch` keeps every file that a program has written, under its number.
pub(super) fn run(
    scratch: &Path,
    id: &str,
    slots: u32,
    memory_mb: u32,
    program: &Program,
    inputs: &[usize],
    outputs: Range<usize>,
) -> io::Result<Vec<([u8; 32], u64)>> {
    let folder = tempfile::tempdir_in(scratch)?;
    for (name, number) in program.inputs.iter().zip(inputs) {
        let path = folder.path().join(name);
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::copy(scratch.join(number.to_string()), &path)?;
        fs::set_permissions(path, Permissions::from_mode(0o755))?;
    }
    let (name, arguments) = program.command.argv.split_first().ok_or(io::ErrorKind::InvalidInput)?;
    let mut command = Command::new(name);
    let (own, slots) = (&program.command.env, slots.to_string());
    let is_set = |name: &str| {
        own.iter().any(|(it, _)| it == name) || env::var_os(name).is_some_and(|it| !it.is_empty())
    };
    command.args(arguments).envs(default_variables(Some(&slots), is_set)).envs(own.iter().cloned());
    command.envs([("TABLESTACK_TASK", id), ("TABLESTACK_ATTEMPT", "1"), ("TABLESTACK_SLOTS", &slots)]);
    if memory_mb > 0 {
        command.env("TABLESTACK_MEMORY_MB", memory_mb.to_string());
    }
    let status = command
        .current_dir(&folder)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .status()?;
    if !status.success() {
        return Err(io::Error::other(format!("{name} has ended with {status}")));
    }
    let keep = |((name, _), number): (&(String, _), usize)| {
        let kept = scratch.join(number.to_string());
        let size = fs::copy(folder.path().join(name), &kept)
            .map_err(|error| io::Error::other(format!("cannot read its output {name:?}: {error}")))?;
        Ok((Hasher::new().update_reader(File::open(kept)?)?.finalize().into(), size))
    };
    program.outputs.iter().zip(outputs).map(keep).collect()
}
