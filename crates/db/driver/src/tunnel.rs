//! Reaching a leader by way of another store, when the network cuts this client from it alone.
//!
//! A tunnel is opened only on the word of that leader's [followers](crate::sightings), or later of the map. So a failover opens none.

use crate::directory::Route;
use crate::ears::Ears;
use crate::lock::lock;
use crate::network::{Connection, Network, Tunnels};
use futures::future::{self, Either};
use std::io;
use std::pin::pin;
use std::time::Duration;
use tablestack_wire::cluster::Health;
use tokio::time::{Instant, sleep};

/// What a direct connection has to itself, and how often a tunnel is then considered.
const HEAD_START: Duration = Duration::from_millis(200);
/// How often the owner of a tunnel tries the direct way.
const DIRECT_GAP: Duration = Duration::from_secs(5);

/// Finishes a `direct` connection, or makes one through a tunnel, and says whether it did that.
pub(crate) async fn connect(
    direct: impl Future<Output = io::Result<Connection>>,
    tunnels: &dyn Tunnels,
    route: &Route,
    ears: &Ears,
) -> io::Result<(Connection, bool)> {
    lock(&ears.outages).prolong(route);
    let at_length = async {
        loop {
            sleep(HEAD_START).await;
            if let Some(connection) = try_tunnel(tunnels, route, ears).await {
                return connection;
            }
        }
    };
    let connected = match future::select(pin!(direct), pin!(at_length)).await {
        Either::Left((Ok(connection), _)) => (connection, false),
        Either::Left((Err(error), _)) if error.kind() == io::ErrorKind::PermissionDenied => {
            return Err(error);
        }
        Either::Left((Err(error), _)) => (try_tunnel(tunnels, route, ears).await.ok_or(error)?, true),
        Either::Right((connection, _)) => (connection, true),
    };
    lock(&ears.outages).end(route);
    Ok(connected)
}

/// Tries one store, if it is time to. Whatever that one says, it is not the leader's refusal.
async fn try_tunnel(tunnels: &dyn Tunnels, route: &Route, ears: &Ears) -> Option<Connection> {
    let since = lock(&ears.outages).prolong(route);
    let (via, leader) = {
        let mut directory = lock(&ears.directory);
        let (leader, store) = directory.map.members().find(|(_, store)| store.address == route.address)?;
        let is_up = store.health == Health::Up;
        let via = directory.sightings.next_way(leader, is_up, since)?;
        (directory.route(via, false)?.address, leader)
    };
    // If this fails, the next try needs as much evidence again.
    lock(&ears.outages).begin(route, Instant::now());
    tunnels.connect_through(&via, leader).await.ok()
}

/// Returns when a tunnel is no longer needed.
pub(crate) async fn await_direct_way(network: &dyn Network, route: &Route) {
    loop {
        sleep(DIRECT_GAP).await;
        if network.connect(&route.address).await.is_ok() {
            return;
        }
    }
}
