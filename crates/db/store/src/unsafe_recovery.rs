//! Starting an unsafe recovery. No request from the network can do that.
//!
//! An operator leaves a [`Consent`] in the data folder of each surviving store. The store takes the file away, and shows
//! the consent in its status. Once all survivors show the same consent, the survivor with the lowest number makes the new
//! map, and the others learn it as they learn any map. Only that one store makes it, since two maps would be two
//! histories.
//!
//! A consent is kept in memory only. So neither a restart nor a backup brings back one that was never acted on.

use crate::disk::{Folder, atomic_file};
use crate::error::{At, Result, StoreError};
use crate::node::Node;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_wire::NodeId;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::repair::Consent;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

const FILE: &str = "consent";
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// The command renews its consent while it waits. So a consent lapses soon after its command was interrupted.
const CONSENT_LASTS: Duration = Duration::from_secs(10);
const PEER_PATIENCE: Duration = Duration::from_secs(3);

/// The store of this cluster to which a data folder belongs.
pub fn owner_of(data: &Path, cluster: &str) -> Result<NodeId> {
    let foreign = |owner: &str| StoreError::ForeignFolder { path: data.into(), owner: owner.into() };
    let (found, node) = Folder::owner(data)?.ok_or_else(|| foreign("no store"))?;
    if found == cluster { Ok(node) } else { Err(foreign("another cluster")) }
}

/// Leaves a consent for the store that runs on this data folder.
pub fn give_consent(data: &Path, consent: &Consent) -> Result<()> {
    let draft = data.join(format!("{FILE}-{}", std::process::id()));
    atomic_file::write(&draft, consent)?;
    // If root runs the command, the store's own user must still be able to read the file.
    let owner = fs::metadata(data).at(data)?.uid();
    lchown(&draft, Some(owner), None).and_then(|()| fs::rename(&draft, data.join(FILE))).at(&draft)
}

fn take_consent(data: &Path) -> Option<Consent> {
    let path = data.join(FILE);
    let is_stale = fs::metadata(&path).ok()?.modified().ok()?.elapsed().is_ok_and(|age| age > CONSENT_LASTS);
    let consent = atomic_file::read(&path).inspect_err(|error| tracing::warn!("{error}"));
    fs::remove_file(&path).ok()?;
    consent.ok()?.filter(|_| !is_stale)
}

pub async fn watch(node: Arc<Node>) {
    let mut given_at = Instant::now();
    loop {
        sleep(LOOK_EVERY).await;
        let data = node.settings.data.clone();
        if let Ok(Some(consent)) = spawn_blocking(move || take_consent(&data)).await {
            (*node.consent.lock(), given_at) = (Some(consent), Instant::now());
        }
        let is_spent = |it: &mut Consent| it.after_recovery < node.maps.kept().last_unsafe_recovery();
        node.consent.lock().take_if(|consent| is_spent(consent) || given_at.elapsed() > CONSENT_LASTS);
        let Some(consent) = node.consent.lock().clone() else { continue };
        if let Some(map) = agreed_map(&node, &consent).await {
            tracing::warn!(abandoned = ?consent.abandoned, "all surviving stores consent: starting an unsafe recovery");
            node.maps.offer(Arc::new(map));
        }
    }
}

/// The map after the recovery, if this store is the one to make it and every survivor consents.
async fn agreed_map(node: &Node, consent: &Consent) -> Option<ClusterMap> {
    let map = node.maps.kept();
    let survivors =
        Vec::from_iter(map.members().map(|(id, _)| id).filter(|id| !consent.abandoned.contains(id)));
    let others = survivors.strip_prefix(&[node.settings.node])?;
    let reports = node.replica_threads.iter().map(|thread| thread.report.lock().replicas.clone());
    let mut replicas = Vec::from_iter(reports.flatten());
    for &other in others {
        let status = timeout(PEER_PATIENCE, node.peers.status_with_map(other)).await.ok()??;
        // If the other store's map is newer, gossip will soon bring it here.
        if status.consent.as_ref() != Some(consent) || status.map_version > map.version {
            return None;
        }
        replicas.extend(status.replicas);
    }
    let highest_term = replicas.iter().map(|replica| replica.term).max().unwrap_or(0);
    let next = map.after_unsafe_recovery(&Vec::from_iter(consent.abandoned.iter().copied()), highest_term);
    let mut next =
        next.inspect_err(|error| tracing::error!("no unsafe recovery is possible: {error}")).ok()?;
    next.sign(node.settings.access.credential().ok()?, RandomState::new().hash_one(map.version));
    (node.maps.kept().version == map.version).then_some(next)
}
