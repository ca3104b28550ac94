//! The folder with a cluster's authority, which also lists what that has issued.
//!
//! Stores keep no such list: they let in whatever the authority has signed, unless it has been revoked.

use crate::Exit;
use anyhow::Context;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{io, mem};
use tablestack_net::{Access, Authority, Credential, Role, private};

pub const AUTHORITY_FILE: &str = "authority.toml";
/// The list has a file of its own, since to replace the authority's file would uncover it for programs that are running.
pub const ISSUED_FILE: &str = "authority.issued";
/// A program that runs can read a file that is put beside its worker's. So such a worker makes this folder and hides it from
/// the start, and new credentials go there.
const HIDDEN_FOLDER: &str = "issued-credentials";

#[derive(Serialize, Deserialize)]
pub struct Issuer {
    #[serde(skip)]
    folder: PathBuf,
    #[serde(flatten)]
    pub authority: Authority,
    /// The id of each credential, by the name of its file less the extension.
    /// An older authority's file has the start of the list.
    #[serde(default, skip_serializing)]
    issued: BTreeMap<String, String>,
    #[serde(skip)]
    is_new: bool,
}

impl Issuer {
    pub fn new(folder: &Path, authority: Authority) -> Issuer {
        Issuer { folder: folder.into(), authority, issued: BTreeMap::new(), is_new: true }
    }

    pub fn load(folder: &Path) -> anyhow::Result<Issuer> {
        let path = folder.join(AUTHORITY_FILE);
        let unusable = |why: &str| {
            let advice = "name the folder that `up` or `init` made with --dir";
            Exit::Usage.because(format!("cannot read {} ({why}); {advice}", path.display()))
        };
        let text = tablestack_text::read(&path).map_err(|error| unusable(&error.to_string()))?;
        // The parser's full report quotes the file, and so might quote the key.
        let mut issuer: Issuer = toml::from_str(&text).map_err(|error| unusable(error.message()))?;
        issuer.issued.extend(read_issued(folder)?);
        Ok(Issuer { folder: folder.into(), ..issuer })
    }

    /// Whether a credential has had this file. To replace that would let it escape `credentials revoke`.
    pub fn has_used(&self, file: &str) -> bool {
        self.folder.join(file).exists() || self.issued.contains_key(file.trim_end_matches(".toml"))
    }

    /// Writes a new access file into the folder.
    pub fn issue(&mut self, role: Role, file: &str, stores: Vec<String>) -> anyhow::Result<Access> {
        let access = self.authority.issue(role, stores)?;
        self.record(file, &access)?;
        access.save(&self.folder.join(file)).with_context(|| format!("cannot write {file}"))?;
        Ok(access)
    }

    /// It comes before the file is written, so that no credential exists that is not listed.
    pub fn record(&mut self, file: &str, access: &Access) -> anyhow::Result<()> {
        self.issued.insert(file.trim_end_matches(".toml").into(), access.credential()?.to_string());
        if mem::take(&mut self.is_new) {
            self.write(AUTHORITY_FILE, self)?;
        }
        self.write(ISSUED_FILE, &self.issued)
    }

    fn write(&self, file: &str, value: &impl Serialize) -> anyhow::Result<()> {
        let written = private::write(&self.folder.join(file), toml::to_string(value)?.as_bytes());
        written.with_context(|| format!("cannot write {file}"))
    }
}

/// Whether credentials have been issued in this folder. The authority itself may have been put in a safe place since.
pub fn has_issued(folder: &Path) -> bool {
    [AUTHORITY_FILE, ISSUED_FILE].iter().any(|file| folder.join(file).exists())
}

/// What has been issued in this folder, by name. The list needs no authority.
pub fn issued_in(folder: &Path) -> anyhow::Result<BTreeMap<String, Credential>> {
    let issued = match has_issued(folder) && !folder.join(AUTHORITY_FILE).exists() {
        true => read_issued(folder)?,
        false => Issuer::load(folder)?.issued,
    };
    Ok(issued.into_iter().filter_map(|(name, id)| Some((name, id.parse().ok()?))).collect())
}

/// Has `write` make or replace a credential's file, or the file that it links to.
pub fn save(
    folder: &Path,
    file: &str,
    write: impl FnOnce(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (path, hidden) = (folder.join(file), Path::new(HIDDEN_FOLDER).join(file));
    let saved = match folder.join(HIDDEN_FOLDER).is_dir() {
        true => write(&folder.join(&hidden)).and_then(|()| Ok(private::link(&path, &hidden)?)),
        false => write(&path),
    };
    saved.with_context(|| format!("cannot write {file}"))
}

/// Where credentials have been or will be issued, if that is in this access file's folder.
pub fn folder_to_hide(access_file: &Path) -> Option<PathBuf> {
    let hidden = access_file.with_file_name(HIDDEN_FOLDER);
    // A worker may have no right to write there.
    let is_ready =
        access_file.with_file_name(AUTHORITY_FILE).exists() && private::create_folder(&hidden).is_ok();
    // The authority may have been put in a safe place since.
    (is_ready || hidden.is_dir()).then_some(hidden)
}

/// The place of the link to this file, if it lies in the hidden folder. The other credentials are beside that.
pub fn link_to(access_file: &Path) -> Option<PathBuf> {
    let folder = access_file.parent().filter(|folder| folder.ends_with(HIDDEN_FOLDER))?;
    Some(folder.with_file_name(access_file.file_name()?))
}

fn read_issued(folder: &Path) -> anyhow::Result<BTreeMap<String, String>> {
    let read = || match tablestack_text::read(&folder.join(ISSUED_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeMap::new()),
        text => anyhow::Ok(toml::from_str(&text?)?),
    };
    read().with_context(|| format!("cannot read {ISSUED_FILE}"))
}
