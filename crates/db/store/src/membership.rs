//! A store's part in the cluster's membership: keeping the map, joining, and leaving in good order.
//!
//! The map is its replicas' Raft configuration, so a new one is on the disk before any replica thread sees it.

use crate::disk::{Folder, Layout, tolerate};
use crate::error::{Result, StoreError};
use crate::node::{Input, Maps, Node, Peers};
use crate::{Settings, growth, removal, revocations, staging};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};
use tablestack_net::Gate;
use tablestack_wire::NodeId;
use tablestack_wire::cluster::ClusterMap;
use tokio::signal::unix::Signal;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// A store that has just been killed holds its folder and its port until its memory has been freed. One that was
/// told to stop holds them for up to [`LEADERSHIP_TRANSFER_LIMIT`] and [`LINGER`] before that.
const PREDECESSOR_PATIENCE: Duration = Duration::from_secs(5);
/// How long a store that is told to stop goes on trying to transfer its leaderships.
const LEADERSHIP_TRANSFER_LIMIT: Duration = Duration::from_secs(3);
/// How long it then stays, to tell clients who leads now.
const LINGER: Duration = Duration::from_millis(150);

/// A store that starts asks this many others what is revoked. The newest are the likeliest to be members still.
const MOST_ASKED: usize = 16;

/// The number of the store whose folder this is, if the folder has a map to start from.
pub fn member_in(data: &Path) -> Result<Option<NodeId>> {
    let (owner, map) = Folder::peek(data)?;
    Ok(owner.filter(|node| map.is_some_and(|map| map.stores.contains_key(node))))
}

/// Refuses a folder that is too new or too old, and changes nothing. No store may be running on the folder.
pub fn check_formats_in(data: &Path) -> Result<()> {
    Folder::check_formats(data)
}

/// Whether a store has ever started on this folder, which may then hold data.
pub fn has_run_in(data: &Path) -> bool {
    Folder::has_run(data)
}

/// Refuses to join at an address with the folder of a store that has another, as on a cloned machine.
pub fn check_joining(data: &Path, address: &str, bootstrap: &ClusterMap) -> Result<()> {
    Folder::check_is_a_stores(data)?;
    let (owner, map) = Folder::peek(data)?;
    match owner.and_then(|node| map.as_ref().unwrap_or(bootstrap).stores.get(&node)) {
        Some(store) if store.address != address => {
            let owner = format!("{} at {}", store.name, store.address);
            Err(StoreError::ForeignFolder { path: data.into(), owner })
        }
        _ => Ok(()),
    }
}

/// Whether the store whose folder this is has heard of its removal, and so will not start again.
pub fn was_removed(data: &Path) -> bool {
    matches!(Folder::peek(data), Ok((Some(node), Some(map))) if map.is_removed(node))
}

/// Prepares the data folder of a store that is not in the bootstrap map, with a map that it is in.
pub fn join(settings: &Settings, map: &ClusterMap) -> Result<()> {
    if !map.stores.contains_key(&settings.node) {
        return Err(StoreError::NoSuchNode(settings.node));
    }
    let folder = patiently(|| Folder::lock(&settings.data))?;
    claim(&folder, settings)?;
    removal::forget(settings);
    folder.write_map(map, settings.node)
}

/// Checks that the folder is this store's, or makes it so.
pub fn claim(folder: &Folder, settings: &Settings) -> Result<Layout> {
    let Settings { application, access, map, node, replica_threads, .. } = settings;
    let kept = Folder::peek(&settings.data).ok().and_then(|(_, map)| map);
    let mut held =
        kept.as_ref().unwrap_or(map).partitions.values().filter(|partition| partition.is_on(*node));
    let has_peers = held.all(|partition| partition.replicas.len() > 1) || has_peers_by_mark(folder, settings);
    folder.claim(application.name(), &access.cluster, *node, Layout::new(map, *replica_threads), has_peers)
}

/// The bootstrap map of a cluster that has grown does not say whether other replicas could make up for damage.
fn has_peers_by_mark(folder: &Folder, settings: &Settings) -> bool {
    !folder.has_only_copy() && matches!(growth::read(settings), Ok(Some(_)))
}

/// Waits a little for a predecessor to let go of what `take` needs.
pub fn patiently<T>(mut take: impl FnMut() -> Result<T>) -> Result<T> {
    let started = Instant::now();
    loop {
        match take() {
            Err(StoreError::FolderInUse(_) | StoreError::AddressInUse(_))
                if started.elapsed() < PREDECESSOR_PATIENCE =>
            {
                thread::sleep(Duration::from_millis(20))
            }
            outcome => return outcome,
        }
    }
}

/// The map that a store starts from. If its own map is damaged, it starts from the bootstrap map, as from any old disk,
/// and learns from the others. It may then drop the replicas that have moved here, so that is allowed only if every
/// partition has others. If the cluster has grown, [`growth::catch_up`] replaces the bootstrap map before it counts.
pub fn load(folder: &Folder, settings: &Settings) -> Result<ClusterMap> {
    let bootstrap = &settings.map;
    let kept = folder.read_map(bootstrap, settings.node).or_else(|error| {
        if folder.has_only_copy() && bootstrap.copies > 1 {
            return Err(error);
        }
        let all = Vec::from_iter(bootstrap.partitions.keys().copied());
        tolerate(error, if has_peers_by_mark(folder, settings) { &[] } else { &all }, bootstrap)
            .map(|()| None)
    })?;
    let map = admit(kept.unwrap_or_else(|| bootstrap.clone()), settings)?;
    removal::check(settings)?;
    Ok(map)
}

/// Has the gate refuse what the other stores know as revoked, since this store's own map may be old. It comes before any
/// port is opened. One store that follows a leader is enough, and stores that do not answer are not waited for long.
pub async fn learn_revocations(settings: &Settings, map: &ClusterMap, gate: &Gate) -> Result<()> {
    let peers = Arc::new(Peers::new(settings, gate.clone(), Maps::new(map.clone()).into())?);
    let others: Vec<_> = map.members().map(|(node, _)| node).filter(|&node| node != settings.node).collect();
    let mut asking = JoinSet::new();
    for node in others.into_iter().rev().take(MOST_ASKED) {
        let peers = peers.clone();
        asking.spawn(async move { peers.status_with_map(node).await });
    }
    let hearing = async {
        while let Some(asked) = asking.join_next().await {
            let Ok(Some(status)) = asked else { continue };
            if !map.disowns(&status.map) {
                gate.revoke(&status.map.revoked);
            }
            if status.is_in_touch() {
                break;
            }
        }
    };
    let _ = timeout(2 * settings.replica.election, hearing).await;
    Ok(())
}

/// Writes each new map to the disk, and then gives it to the replica threads. Runs on a thread of its own.
pub fn keep_maps(node: &Arc<Node>) -> Result<()> {
    loop {
        let map = node.maps.next();
        node.gate.revoke(&map.revoked);
        // A revoked admin may have done this, and no peer could tell this store so. A new folder must then be enough.
        if !map.impositions.is_empty() && map.revoked.contains(&node.settings.access.credential()?) {
            revocations::forget(&node.settings);
        } else if map.revoked != node.maps.kept().revoked {
            revocations::keep(&node.settings, &map)?;
        }
        // The map is then written in its own format, so that an older release refuses the folder.
        map.format().agree();
        let is_restored = staging::prepare_switch(&node.settings.data, &node.maps.kept(), &map)?;
        node.folder.write_map(&map, node.settings.node)?;
        growth::mark(&node.settings, &node.maps.kept(), &map);
        if is_restored {
            return Err(StoreError::Restored);
        }
        let map = Arc::new(admit(Arc::unwrap_or_clone(map), &node.settings)?);
        let is_landmark = is_landmark(&node.maps.kept(), &map, node.settings.node);
        node.maps.keep(map.clone());
        if is_landmark {
            node.maps.tell_clients();
        }
        node.inboxes().for_each(|inbox| inbox.push(Input::Map(map.clone())));
    }
}

/// Whether a client that missed this change might later find no store, or only retired ones, or stay in an old format.
fn is_landmark(old: &ClusterMap, new: &ClusterMap, here: NodeId) -> bool {
    let is_drained = |map: &ClusterMap| map.held_by(here).next().is_none();
    new.is_far_ahead_of(old.version)
        || new.format() != old.format()
        || new.stores.len() != old.stores.len()
        || is_drained(new) && !is_drained(old)
}

fn admit(mut map: ClusterMap, settings: &Settings) -> Result<ClusterMap> {
    if map.is_removed(settings.node) {
        removal::mark(settings);
        return Err(StoreError::Removed(settings.node));
    }
    StoreError::check_format(&settings.data, map.format())?;
    map.format().agree();
    if map.revoked.contains(&settings.access.credential()?) {
        return Err(StoreError::Revoked);
    }
    settings.apply_addresses(&mut map);
    Ok(map)
}

pub async fn leave_on(mut signal: Signal, node: Arc<Node>) {
    signal.recv().await;
    node.is_stopping.store(true, Ordering::Relaxed);
    tracing::info!("stopping: transferring this store's leaderships");
    node.inboxes().for_each(|inbox| inbox.push(Input::Leave));
    let handed_over = async {
        while !node.replica_threads.iter().all(|replica_thread| replica_thread.report.lock().has_left) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    if timeout(LEADERSHIP_TRANSFER_LIMIT, handed_over).await.is_err() {
        tracing::warn!("some partitions could not be given a new leader, and will hold elections");
    }
    sleep(LINGER).await;
    node.end(Ok(()));
}
