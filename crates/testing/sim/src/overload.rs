//! Nothing fails, but the machines are overloaded, in scenarios [with overload](Scenario::with_overload).
//!
//! That may cost any amount of time, but no task may run twice. A worker is never held up alone for as
//! long as a lease, since nobody could tell that from its death.

use crate::sim::Sim;
use crate::workers::Workers;
use crate::{Climate, STORM, Scenario};
use rand::Rng;
use std::time::Duration;
use tablestack_protocol::NodeId;
use tablestack_sim_core::chance::{a_while, pick};
use tablestack_sim_core::faults::Workers as _;
use tablestack_sim_core::world::Endpoint;
use tokio::time::sleep;

/// Twice a lease.
const LONGEST_SPELL_MS: u64 = 10_000;
/// The longest that one worker process is starved while the stores are not.
const LONGEST_ALONE: Duration = Duration::from_secs(4);
/// Long enough to elect leaders, and for workers to find them.
const RESPITE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
enum Spell {
    AllDisksAreSlow,
    AllStoresAreStarved,
    EverythingIsStarved,
    OneStoreIsStarved,
    OneWorkerIsStarved,
}

use Spell::*;

impl Scenario {
    pub fn with_overload(self) -> Scenario {
        Scenario { overload: true, climate: Climate::Storm, lanes: Vec::new(), ..self }
    }
}

pub async fn overload(sim: &Sim, workers: &Workers) {
    let random = &mut sim.random();
    let spells =
        [AllDisksAreSlow, AllStoresAreStarved, EverythingIsStarved, OneStoreIsStarved, OneWorkerIsStarved];
    let stores: Vec<NodeId> = sim.world().stores.keys().copied().collect();
    let set_sync = |sync_ms| stores.iter().for_each(|&node| sim.world().store(node).wear.sync_ms = sync_ms);
    loop {
        sleep(RESPITE + a_while(random, RESPITE)).await;
        let Some(left) = STORM.checked_sub(sim.now()) else { return };
        let length = Duration::from_millis(random.random_range(0..=LONGEST_SPELL_MS));
        let (spell, time) = (pick(random, &spells), left.min(length));
        let starve = |&node| sim.world().network.pause(Endpoint::Store(node), time);
        tracing::info!(target: "fault", ?time, "{spell:?}");
        match spell {
            AllDisksAreSlow => set_sync(pick(random, &[300, 1_000, 3_000]).min(time.as_millis() as u64 / 4)),
            AllStoresAreStarved => stores.iter().for_each(starve),
            EverythingIsStarved => {
                stores.iter().for_each(starve);
                (0..workers.count()).for_each(|worker| workers.pause(worker, time));
            }
            OneStoreIsStarved => starve(&pick(random, &stores)),
            OneWorkerIsStarved => {
                workers.pause(random.random_range(0..workers.count()), time.min(LONGEST_ALONE))
            }
        }
        sleep(time).await;
        set_sync(sim.scenario.sync_ms);
    }
}
