//! Files and folders that only their owner can read, written so that a crash leaves them whole.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, symlink};
use std::path::Path;

/// Makes a folder and its missing parents, durably.
pub fn create_folder(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    create_folder(parent(path))?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    sync_folder(parent(path))
}

/// Replaces a file, atomically and durably.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("draft");
    // A draft that is there already may be somebody else's file, or a link to one.
    let create = || OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft);
    let mut file = match create() {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            fs::remove_file(&draft).and_then(|()| create())?
        }
        file => file?,
    };
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    sync_folder(parent(path))
}

/// Replaces a file by a symbolic link, atomically and durably.
pub fn link(path: &Path, target: &Path) -> io::Result<()> {
    let draft = path.with_added_extension("draft");
    symlink(target, &draft).or_else(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => fs::remove_file(&draft).and_then(|()| symlink(target, &draft)),
        _ => Err(error),
    })?;
    fs::rename(&draft, path)?;
    sync_folder(parent(path))
}

/// Makes the names in a folder durable. Syncing a file does not do that for its name.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Makes a folder durable with all that it holds, whoever wrote that.
pub fn sync_tree(path: &Path) -> io::Result<()> {
    let mut folders = vec![path.to_owned()];
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            match entry.path() {
                // Only root can open the folder that a file system keeps for its own repairs.
                _ if entry.file_name() == "lost+found" => {}
                path if path.is_dir() => folders.push(path),
                path if path.is_file() => File::open(path)?.sync_all()?,
                _ => {}
            }
        }
        sync_folder(&folder)?;
    }
    sync_folder(parent(path))
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
