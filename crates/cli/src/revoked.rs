//! The list of revocations in a cluster's folder.
//!
//! The cluster keeps its revocations in its map, which a restored backup takes back. This list is outside every data
//! folder. A store that finds it beside its own file refuses what it names, and `status` says if the map lacks any.

use anyhow::Context;
use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};
use tablestack_net::{Credential, private};

/// Each line has a cluster's name and a credential's id.
const REVOKED_FILE: &str = "revoked";

pub fn read(folder: &Path, cluster: &str) -> anyhow::Result<BTreeSet<Credential>> {
    let text = text(folder)?;
    let lines = text.lines().filter_map(|line| line.split_once(' '));
    Ok(lines.filter(|&(of, _)| of == cluster).filter_map(|(_, id)| id.parse().ok()).collect())
}

pub fn add(folder: &Path, cluster: &str, credential: Credential) -> anyhow::Result<()> {
    let _alone = fs::File::open(folder).and_then(|file| file.lock().map(|()| file));
    let (text, line, path) = (text(folder)?, format!("{cluster} {credential}"), folder.join(REVOKED_FILE));
    let lines: BTreeSet<_> = text.lines().chain([line.as_str()]).collect();
    let text: String = lines.into_iter().flat_map(|line| [line, "\n"]).collect();
    private::write(&path, text.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
}

fn text(folder: &Path) -> anyhow::Result<String> {
    let path = folder.join(REVOKED_FILE);
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        text => text.with_context(|| format!("cannot read {}", path.display())),
    }
}
