//! Learns a program's outputs by running it on this machine, with no worker and no sandbox.

use blake3::Hasher;
use std::fs::{self, File, Permissions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};
use tablestack_protocol::programs::Program;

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
    command.args(arguments).envs(program.command.env.iter().cloned()).env("TABLESTACK_TASK", id);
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
