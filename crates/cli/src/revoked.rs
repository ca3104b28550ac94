//! The list of revocations in a cluster's folder.
//!
//! The cluster keeps its revocations in its map, which a restored backup takes back. This list is outside every data
//! folder. A store that finds it beside its own file refuses what it names, and `status` says if the map lacks any.
//! Each store also keeps a list of its own beside its folder, and revokes again what the map has forgotten.

use crate::bootstrap::{OBSERVER_FILE, STORE_FILE, WORKER_FILE};
use crate::global::{ACCESS_FILE, connect};
use crate::{block_on, issuer};
use anyhow::Context;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;
use std::{fs, io, thread};
use tablestack_net::{Access, Credential, private};
use tablestack_protocol::PartitionId;
use tablestack_protocol::admin::Revoke;
use tablestack_protocol::cluster::{ClusterMap, GetMap};

const PATIENCE: Duration = Duration::from_secs(10);
const BETWEEN_TRIES: Duration = Duration::from_secs(1);

/// Each line has a cluster's name and a credential's id.
const REVOKED_FILE: &str = "revoked";

pub const NAME_THE_FOLDER: &str = "with --dir and the folder that `up` or `init` made; if that is gone, name one with a copy \
     of its list `revoked`, or with an empty file of that name";

/// Whether the cluster's list belongs in this folder, which was named or else has the access file.
///
/// Revoking and restoring must agree on one folder. It is the one that has all the first credentials, or has issued
/// them and still has any. The authority cannot mark it, since that may be put in a safe place.
pub fn belongs_in(folder: &Path, is_named: bool) -> bool {
    let has = |file: &&str| folder.join(file).exists();
    let has_first_admin =
        issuer::issued_in(folder).is_ok_and(|it| it.contains_key(ACCESS_FILE.trim_end_matches(".toml")));
    let first_files = [ACCESS_FILE, STORE_FILE, WORKER_FILE, OBSERVER_FILE];
    first_files.iter().all(has)
        || has_first_admin && first_files.iter().any(has)
        || is_named && has(&REVOKED_FILE)
}

/// A line that cannot be read is an error, since skipping it would let a revoked credential in.
pub fn read(folder: &Path, cluster: &str) -> anyhow::Result<BTreeSet<Credential>> {
    let mut revoked = BTreeSet::new();
    for (number, line) in (1..).zip(text(folder)?.lines()) {
        let line = tablestack_text::trim(line.split_once('#').map_or(line, |(entry, _comment)| entry));
        if line.is_empty() {
            continue;
        }
        let entry = line.rsplit_once(char::is_whitespace).and_then(|(of, id)| Some((of, id.parse().ok()?)));
        let (of, credential) = entry.with_context(|| {
            let path = folder.join(REVOKED_FILE);
            format!("line {number} of {} must be a cluster's name and a credential's id", path.display())
        })?;
        if of.trim_end() == cluster {
            revoked.insert(credential);
        }
    }
    Ok(revoked)
}

pub fn add(folder: &Path, cluster: &str, credential: Credential) -> anyhow::Result<()> {
    let _alone = fs::File::open(folder).and_then(|file| file.lock().map(|()| file));
    let (text, line, path) = (text(folder)?, format!("{cluster} {credential}"), folder.join(REVOKED_FILE));
    let lines: BTreeSet<_> = text.lines().chain([line.as_str()]).collect();
    let text: String = lines.into_iter().flat_map(|line| [line, "\n"]).collect();
    private::write(&path, text.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
}

/// Puts the revocations that a store has kept back into the cluster's map, as soon as that has a leader.
pub fn repeat_in_background(mut access: Access, undone: ClusterMap) -> io::Result<()> {
    let joined = undone.members().skip_while(|(node, _)| node.0 as usize <= access.stores.len());
    access.stores.extend(Vec::from_iter(joined.map(|(_, store)| store.address.to_string())));
    let keep_trying = move || {
        while block_on(repeat(&access, &undone)).is_err() {
            thread::sleep(BETWEEN_TRIES);
        }
    };
    thread::Builder::new().name("revocations".into()).spawn(keep_trying).map(drop)
}

async fn repeat(access: &Access, undone: &ClusterMap) -> anyhow::Result<()> {
    let client = connect(access, PATIENCE).await?;
    let map = client.read(PartitionId::MAP, GetMap).await?;
    for &credential in undone.revoked.difference(&map.revoked).filter(|_| !map.disowns(undone)) {
        tracing::warn!("{credential} was revoked, and the cluster has forgotten that; revoking it again");
        client.call(PartitionId::MAP, Revoke(credential)).await?;
    }
    Ok(())
}

fn text(folder: &Path) -> anyhow::Result<String> {
    let path = folder.join(REVOKED_FILE);
    match tablestack_text::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        text => text.with_context(|| format!("cannot read {}", path.display())),
    }
}
