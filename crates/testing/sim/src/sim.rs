//! The simulated cluster, with the operating system on it.

use crate::Scenario;
use crate::checks::{Inspector, Losses};
use crate::raise::raise;
use futures::FutureExt;
use std::future::pending;
use std::ops::Deref;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;
use tablestack_client::Client;
use tablestack_engine::Database;
use tablestack_kernel::Os;
use tablestack_sim_core::Outcome;
use tablestack_sim_core::world::{self, Endpoint, lock};

/// It dereferences to the cluster.
pub struct Sim {
    pub scenario: Scenario,
    cluster: Arc<world::Sim>,
    inspector: Arc<Inspector>,
}

/// Returns when `story` ends, or a promise is broken.
pub fn simulate(scenario: &Scenario, narrate: bool, story: impl AsyncFnOnce(&Arc<Sim>)) -> Outcome {
    let inspector = Arc::new(Inspector::default());
    tablestack_sim_core::simulate(scenario.setup(), inspector.clone(), narrate, async |cluster| {
        let sim = Arc::new(Sim { scenario: scenario.clone(), cluster: cluster.clone(), inspector });
        tokio::select! {
            biased;
            () = story(&sim) => {}
            () = raise(&sim).then(|()| pending()) => {}
        }
    })
}

/// The services' tables.
pub fn os(database: &Database) -> &Os {
    database.tables()
}

impl Sim {
    /// Connects from `place`, however long that takes. Later requests give up after `timeout`.
    pub async fn connect(&self, place: Endpoint, timeout: Duration) -> Client {
        self.cluster.connect(place, timeout).await.into()
    }

    pub fn losses(&self) -> MutexGuard<'_, Losses> {
        lock(&self.inspector.losses)
    }
}

impl Deref for Sim {
    type Target = Arc<world::Sim>;

    fn deref(&self) -> &Arc<world::Sim> {
        &self.cluster
    }
}
