//! Which file a command runs, so that `--reuse` notices a new version of a tool.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::{env, io};
use tablestack_protocol::programs::Command;

/// Where the C library looks if there is no `PATH`.
const DEFAULT_PATH: &str = "/bin:/usr/bin";
/// All hashes are forgotten once there are so many.
const REMEMBERED: usize = 4096;

/// A file's device, inode and size, and the time of its last change, which nobody can set back.
type Version = (u64, u64, u64, i64, i64);
type Hash = [u8; 32];

/// Each version of a file is read once, however many tasks start together.
static HASHES: Mutex<Option<HashMap<Version, Arc<OnceLock<Hash>>>>> = Mutex::new(None);

/// `environment` is what the command's own variables are added to.
pub async fn identify(command: &Command, environment: &[(OsString, OsString)]) -> Option<Hash> {
    let name = PathBuf::from(command.argv.first()?);
    let own = command.env.iter().rfind(|(name, _)| name == "PATH").map(|(_, value)| value.into());
    let inherited = || environment.iter().rfind(|(name, _)| name == "PATH").map(|(_, value)| value.clone());
    let search: OsString = own.or_else(inherited).unwrap_or_else(|| DEFAULT_PATH.into());
    let candidates = match name.parent() == Some(Path::new("")) {
        true => env::split_paths(&search).map(|folder| folder.join(&name)).collect(),
        false => vec![name],
    };
    // A relative path leads into the task's folder, whose files count as inputs.
    let first = move || candidates.iter().filter(|path| path.is_absolute()).find_map(|path| hash(path));
    tokio::task::spawn_blocking(first).await.ok()?
}

fn hash(path: &Path) -> Option<Hash> {
    let file = fs::metadata(path).ok().filter(|file| file.is_file() && file.mode() & 0o111 != 0)?;
    let version = (file.dev(), file.ino(), file.size(), file.ctime(), file.ctime_nsec());
    let known = {
        let mut hashes = HASHES.lock().unwrap_or_else(PoisonError::into_inner);
        hashes.take_if(|hashes| hashes.len() >= REMEMBERED);
        hashes.get_or_insert_default().entry(version).or_default().clone()
    };
    // A file that may be run but not read is known by its version.
    let unread = |_| blake3::hash(format!("{version:?}").as_bytes()).into();
    Some(*known.get_or_init(|| read(path).unwrap_or_else(unread)))
}

fn read(path: &Path) -> io::Result<Hash> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().into())
}
