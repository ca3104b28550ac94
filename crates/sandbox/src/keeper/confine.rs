//! How a keeper gives up the worker's rights, before it runs anything.

use super::cannot;
use crate::Settings;
use crate::places::{Share, common_folders};
use crate::secrets::{Mounts, changed_beside, credentials_beside, secrets};
use nix::errno::Errno;
use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use nix::unistd::{self, User};
use std::collections::BTreeSet;
use std::ffi::CString;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{io, mem};
use tablestack_worker::sandbox::SandboxError;

/// The mounts that cover the secrets, by their identities. A secret that is new, or was replaced, has no cover.
pub struct Covers {
    identities: Vec<(PathBuf, Option<(u64, u64)>)>,
    /// When the folder of each path to the access file had last changed, as of the last look into it.
    searched: Vec<(PathBuf, Option<SystemTime>)>,
    mounts: Mounts,
}

impl Covers {
    /// Whether the secrets and mounts are still as a new keeper would find them. A change may be reported only once.
    pub fn are_intact(&mut self) -> bool {
        let has_no_new_credential = self.searched.iter_mut().all(|(access_file, searched)| {
            let changed_at = changed_beside(access_file);
            mem::replace(searched, changed_at) == changed_at || credentials_beside(access_file).is_empty()
        });
        has_no_new_credential
            && self.identities.iter().all(|(path, cover)| identity(path) == *cover)
            && !self.mounts.have_changed()
    }
}

fn identity(path: &Path) -> Option<(u64, u64)> {
    fs::metadata(path).ok().map(|found| (found.dev(), found.ino()))
}

/// The secrets that only their modes keep from the user who runs the programs.
pub struct Forbidden {
    user: String,
    /// Listed with the worker's rights, since that user may be able to open a file in a folder that it cannot list.
    secrets: BTreeSet<PathBuf>,
    /// When the folder of each path to the access file had last changed, before it was listed.
    searched: Vec<(PathBuf, Option<SystemTime>)>,
}

impl Forbidden {
    /// Fails if the user can read a secret. Returns false if a new keeper must list them again.
    pub fn check(&self) -> Result<bool, SandboxError> {
        if let Some(secret) = self.secrets.iter().find(|secret| File::open(secret).is_ok()) {
            return Err(SandboxError::Failed(format!(
                "programs run as {}, who can read {}; make that file private to the worker",
                self.user,
                secret.display()
            )));
        }
        // A folder that the user cannot reach gives nothing away.
        Ok(self.searched.iter().all(|(path, then)| changed_beside(path).is_none_or(|now| Some(now) == *then)))
    }
}

pub fn change_user(name: &str, settings: &Settings) -> Result<Forbidden, SandboxError> {
    let searched = settings.access_paths.iter().map(|path| (path.clone(), changed_beside(path))).collect();
    let forbidden = Forbidden { user: name.into(), searched, secrets: secrets(settings) };
    become_user(name, settings.share.as_ref().and_then(|share| share.group))
        .map_err(cannot(format_args!("run programs as {name}")))?;
    forbidden.check()?;
    Ok(forbidden)
}

fn become_user(name: &str, group: Option<u32>) -> io::Result<()> {
    let user = User::from_name(name)?.ok_or_else(|| io::Error::other("there is no such user"))?;
    unistd::initgroups(&CString::new(name)?, user.gid)?;
    unistd::setgid(group.map_or(user.gid, Into::into))?;
    Ok(unistd::setuid(user.uid)?)
}

/// Enters new user and mount namespaces, and mounts a cover over each secret. No process may look into one that is
/// outside its user namespace, so `/proc` shows neither a way round the covers nor the worker's memory.
pub fn hide(settings: &Settings) -> io::Result<Covers> {
    let (mounts, common) = (Mounts::watch()?, common_folders(settings));
    enter_namespaces()?;
    common.iter().try_for_each(|folder| cover(folder).map(drop))?;
    // Folders come first, since a link into one leads elsewhere once that is covered.
    let (folders, files): (Vec<_>, Vec<_>) =
        secrets(settings).into_iter().partition(|secret| secret.is_dir());
    folders.iter().try_for_each(|folder| match &settings.share {
        Some(share) if share.top() == folder => cover_all_but(share),
        _ => cover(folder).map(drop),
    })?;
    // One cover may lie on another, if two paths lead to the same folder.
    let folders = folders.into_iter().map(|folder| Ok((folder.clone(), identity(&folder))));
    let files = files.into_iter().map(|file| cover(&file).map(|cover| (file, cover)));
    let identities = folders.chain(files).collect::<io::Result<_>>()?;
    // Mounts that a namespace inherits are locked, even against its root.
    enter_namespaces()?;
    super::fence::keep_signals_in()?;
    let searched = settings.access_paths.iter().map(|path| (path.clone(), None)).collect();
    Ok(Covers { identities, searched, mounts })
}

/// Returns the identity of the cover, if there was anything to cover.
fn cover(secret: &Path) -> io::Result<Option<(u64, u64)>> {
    let nothing = Path::new("/dev/null");
    let (mounted, cover) = match fs::metadata(secret) {
        Ok(found) if found.is_dir() => {
            (mount(Some("hidden"), secret, Some("tmpfs"), MsFlags::MS_RDONLY, Some("mode=0")), secret)
        }
        Ok(_) => (mount(Some(nothing), secret, None::<&str>, MsFlags::MS_BIND, None::<&str>), nothing),
        Err(_) => return Ok(None),
    };
    match mounted {
        // The secret has just been deleted. If another file has taken its name, the covers are not intact.
        Err(Errno::ENOENT) => Ok(None),
        mounted => Ok(mounted.map(|()| identity(cover))?),
    }
}

/// Covers the folders of the other realms, also of those that come later.
fn cover_all_but(share: &Share) -> io::Result<()> {
    let own = File::open(&share.folder)?;
    mount(Some("hidden"), share.top(), Some("tmpfs"), MsFlags::empty(), Some("mode=111"))?;
    fs::create_dir(&share.folder)?;
    let source = format!("/proc/self/fd/{}", own.as_raw_fd());
    mount(Some(&*source), &share.folder, None::<&str>, MsFlags::MS_BIND | MsFlags::MS_REC, None::<&str>)?;
    Ok(mount(
        None::<&str>,
        share.top(),
        None::<&str>,
        MsFlags::MS_REMOUNT | MsFlags::MS_RDONLY,
        None::<&str>,
    )?)
}

fn enter_namespaces() -> io::Result<()> {
    let (user, group) = (unistd::geteuid(), unistd::getegid());
    unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNS)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("{group} {group} 1"))
}
