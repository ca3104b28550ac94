//! A holder that is a process of its own, on a machine that has no store.
//!
//! ```text
//! holder      whose folder it is, and the key by which the cluster knows it
//! removed     a mark, once the holder has heard that it was removed
//! volumes/    one file for each volume
//! ```

use crate::disk::{Folder, HOLDER_IDENTITY, VolumeFiles, atomic_file};
use crate::error::{At, Result, StoreError};
use crate::holder::{RETRY, connect, explain, seat};
use crate::membership::patiently;
use crate::node::{Holding, Maps};
use crate::process::{end_on_panic, end_sockets, listen, socket_threads, with_sockets};
use crate::sockets;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tablestack_driver::network::Network;
use tablestack_driver::{Driver, Error};
use tablestack_holder::{Holder, Settings, Stop};
use tablestack_net::{Acceptor, Access, Connector, Gate, Role, private};
use tablestack_wire::cluster::{ClusterMap, GetMap};
use tablestack_wire::holders::{HolderRefusal, Identity};
use tablestack_wire::{Name, PartitionId};
use tokio::net::TcpListener;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

const REMOVED: &str = "removed";
/// One thread encrypts about a gigabyte a second.
const MOST_THREADS: usize = 4;
/// Threads that are mostly idle spend more on waking each other than on their work. See `journal/holder-cost.md`.
const CORES_A_THREAD: usize = 2;

/// What an operator decides about a holder.
#[derive(Clone, Debug)]
pub struct HolderSettings {
    /// A holder's credentials.
    pub access: Access,
    pub data: PathBuf,
    /// The default is its machine's name.
    pub name: Option<String>,
    /// Where the other nodes reach it.
    pub address: String,
    /// Where to listen, if not at `address`.
    pub listen: Option<String>,
    pub zone: String,
    /// It leaves so many bytes of its disk free.
    pub disk_reserve: u64,
    /// The pause between two passes of the scrub.
    pub scrub_rest: Duration,
    /// After so long a silence, other holders copy its volumes.
    pub dead_after: Duration,
}

#[derive(Serialize, Deserialize)]
struct Ownership {
    cluster: String,
    /// A cluster can be begun anew with the same credentials. The new one's rows say nothing of this folder's files.
    bootstrap: u64,
    key: u128,
}

/// Whether the holder whose folder this is has heard of its removal, and so will not start again.
pub fn holder_was_removed(data: &Path) -> bool {
    data.join(REMOVED).exists()
}

/// Runs a holder until it is told to stop, or something fails. The process must then end.
pub fn serve_holder(settings: HolderSettings) -> Result<()> {
    end_on_panic();
    let role = settings.access.credential()?.role;
    if role != Role::Holder {
        return Err(StoreError::NotAHolder(role));
    }
    let folder = patiently(|| Folder::lock(&settings.data))?;
    if !folder.is_unused() {
        return Err(StoreError::ForeignFolder { path: settings.data, owner: "a store".into() });
    }
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let runtime = match cores / CORES_A_THREAD {
        0 | 1 => with_sockets(&mut Builder::new_current_thread())?,
        threads => socket_threads(threads.min(MOST_THREADS))?,
    };
    let mut terminate =
        runtime.block_on(async { signal(SignalKind::terminate()) }).map_err(StoreError::NoSignals)?;
    let address = settings.listen.as_ref().unwrap_or(&settings.address);
    let listener = patiently(|| runtime.block_on(listen(address)))?;
    let outcome = runtime.block_on(async {
        tokio::select! {
            outcome = hold(&settings, listener) => outcome,
            _ = terminate.recv() => Ok(()),
        }
    });
    end_sockets(runtime);
    outcome
}

async fn hold(settings: &HolderSettings, listener: TcpListener) -> Result<()> {
    let HolderSettings { access, data, .. } = settings;
    let kept = read_ownership(settings)?;
    let (connector, gate) = (Connector::new(access)?, Gate::new(access));
    // Nobody is let in before the holder knows which credentials are revoked.
    let (driver, bootstrap) = find_cluster(&connector).await?;
    gate.revoke(&driver.map().revoked);
    let maps = Arc::new(Maps::new(ClusterMap::clone(&driver.map())));
    let key = match kept {
        Some(kept) if kept.bootstrap == bootstrap => kept.key,
        Some(_) => return Err(StoreError::Superseded(data.clone())),
        None => {
            let new = Ownership { cluster: access.cluster.clone(), bootstrap, key: driver.secret() };
            atomic_file::write(&data.join(HOLDER_IDENTITY), &new).map(|()| new.key)?
        }
    };
    let own = Settings {
        host_id: crate::holder::host_id(&settings.address),
        identity: Identity::Key(key),
        seat: seat(data, &settings.address)?,
        incarnation: driver.random(),
        name: settings.name.as_ref().map_or_else(|| connector.machine(), Name::from),
        address: settings.address.as_str().into(),
        zone: settings.zone.as_str().into(),
        machine: connector.machine(),
        reserve: settings.disk_reserve,
        scrub_rest: settings.scrub_rest,
        dead_after: settings.dead_after,
    };
    tracing::info!(name = %own.name, id = %own.identity.holder(), address = settings.address, "listening");
    let holding = Holding::open(VolumeFiles::open(data)?, data, own).await?;
    tokio::spawn(sockets::accept_for_holder(
        holding.clone(),
        maps.clone(),
        listener,
        Acceptor::new(access, gate.clone())?,
    ));
    let stop = tokio::select! {
        stop = holding.holder.run(driver.clone()) => stop,
        never = follow_map(&holding.holder, &driver, &gate, &maps) => match never {},
    };
    if let Stop::Refused(refusal) = &stop {
        match refusal.named() {
            Some(HolderRefusal::Removed(_)) => private::write(&data.join(REMOVED), &[]).at(data)?,
            Some(HolderRefusal::Taken(_)) => {
                let key = data.join(HOLDER_IDENTITY);
                let advice = format!("stop that one, or delete {} to join as a new holder", key.display());
                return Err(StoreError::TurnedAway(format!("{refusal}; {advice}")));
            }
            _ => {}
        }
    }
    Err(explain(stop, data))
}

/// A folder whose key is damaged goes on as a new holder's. The owners then adopt its files, or have them deleted.
fn read_ownership(HolderSettings { access, data, .. }: &HolderSettings) -> Result<Option<Ownership>> {
    match atomic_file::read::<Ownership>(&data.join(HOLDER_IDENTITY)) {
        Ok(Some(kept)) if kept.cluster != access.cluster => {
            Err(StoreError::ForeignFolder { path: data.clone(), owner: "another cluster".into() })
        }
        Err(damage) if damage.is_damage() => {
            tracing::error!("{damage}; joining as a new holder, with the files that are here");
            Ok(None)
        }
        read => read,
    }
}

/// Waits for the stores. Also returns the number that tells their bootstrap from any other.
async fn find_cluster(connector: &Connector) -> Result<(Driver, u64)> {
    let addresses = Vec::from_iter(connector.access().stores.iter().map(Name::from));
    loop {
        match connect(connector, &addresses).await {
            Ok(driver) => match driver.map().history() {
                Some(history) => return Ok((driver, history.bootstrap)),
                None => tracing::debug!("the cluster has not begun"),
            },
            Err(error @ (Error::Refused(_) | Error::Rejected(_))) => {
                return Err(StoreError::TurnedAway(error.to_string()));
            }
            Err(error) => tracing::warn!("waiting for the stores: {error}"),
        }
        sleep(RETRY).await;
    }
}

/// The map says who is revoked, and who needs tickets.
async fn follow_map(holder: &Holder, driver: &Driver, gate: &Gate, maps: &Maps) -> std::convert::Infallible {
    let (mut versions, mut known) = (holder.map_versions(), 0);
    loop {
        let latest = versions.wait_for(|&version| version > known).await.map_or(known, |version| *version);
        match driver.read(PartitionId::MAP, GetMap).await {
            Ok(map) => {
                gate.revoke(&map.revoked);
                maps.keep(map.into());
                known = latest;
            }
            Err(_) => sleep(RETRY).await,
        }
    }
}
