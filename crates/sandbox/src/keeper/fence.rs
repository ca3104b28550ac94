//! How a keeper keeps its programs' signals in, and the secrets from them where the system refuses it namespaces.
//!
//! Landlock can only allow, and allows a folder with all that it holds. So reading is allowed for each entry of the folders
//! above the secrets, except those that lead to one. A file that is made in such a folder later cannot be read.

use crate::Settings;
use crate::places::is_common;
use crate::secrets::{Above, holds_key, secrets};
use landlock::{AccessFs, PathBeneath, Ruleset, RulesetAttr, RulesetCreatedAttr, RulesetStatus, Scope};
use nix::libc::{O_NOFOLLOW, O_PATH};
use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};

/// No credential is larger.
const CREDENTIAL_BYTES: u64 = 64 << 10;

/// Landlock also keeps a process from looking into those that are outside its fence, such as the worker.
pub fn fence_off(settings: &Settings) -> io::Result<Above> {
    let above = Above::secrets(settings);
    let hidden = Vec::from_iter(secrets(settings).iter().flat_map(fs::canonicalize));
    let identity = |found: Metadata| (found.dev(), found.ino());
    let barred =
        BTreeSet::from_iter(hidden.iter().chain(above.0.keys()).flat_map(fs::metadata).map(identity));
    let beside =
        BTreeSet::from_iter(settings.access_paths.iter().filter_map(|it| it.parent()?.canonicalize().ok()));

    // Without the second right, nothing can be moved or linked to another folder.
    let rights = AccessFs::ReadFile | AccessFs::Refer;
    let mut rules =
        signal_rules()?.handle_access(rights).and_then(Ruleset::create).map_err(io::Error::other)?;
    for folder in above.0.keys().filter(|folder| !hidden.iter().any(|secret| folder.starts_with(secret))) {
        for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
            let Ok(entry) = File::options().read(true).custom_flags(O_PATH | O_NOFOLLOW).open(&path) else {
                continue;
            };
            let found = entry.metadata()?;
            if settings.share.is_some() && is_common(&path) {
                continue;
            }
            // A program can rename a credential within its folder.
            let is_renamed_credential = beside.contains(folder)
                && found.is_file()
                && found.len() <= CREDENTIAL_BYTES
                && holds_key(&path);
            let rights = if found.is_dir() { rights } else { AccessFs::ReadFile.into() };
            if !found.is_symlink() && !is_renamed_credential && !barred.contains(&identity(found)) {
                rules = rules.add_rule(PathBeneath::new(entry, rights)).map_err(io::Error::other)?;
            }
        }
    }
    if let Some(share) = &settings.share {
        rules =
            rules.add_rule(PathBeneath::new(File::open(&share.folder)?, rights)).map_err(io::Error::other)?;
    }
    match rules.restrict_self().map_err(io::Error::other)?.ruleset {
        RulesetStatus::NotEnforced => Err(io::Error::other("this system has no Landlock")),
        _ => Ok(above),
    }
}

/// For a keeper that is in its own user namespace, and so may use Landlock without giving up anything else.
pub fn keep_signals_in() -> io::Result<()> {
    let rules = signal_rules()?.create().map_err(io::Error::other)?;
    rules.no_new_privs(false).restrict_self().map(drop).map_err(io::Error::other)
}

/// The keeper and its programs can signal only each other. Linux before 6.12 has no such rule, and goes without.
fn signal_rules() -> io::Result<Ruleset> {
    Ruleset::default().scope(Scope::Signal).map_err(io::Error::other)
}
