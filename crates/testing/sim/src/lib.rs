//! The operating system on a [simulated cluster](tablestack_sim_core). `docs/simulator.md` is the guide.
//!
//! The services, client, submitter and workers are the real ones. A seed draws a [`Scenario`]. Its [`workloads`] run
//! while faults strike; then everything is healed, all work must end, and all of it is deleted. The [`checks`] watch
//! throughout.

mod bystanders;
mod checks;
#[cfg(test)]
mod formats;
#[cfg(test)]
mod late_answers;
mod operator;
#[cfg(test)]
mod outages;
mod overload;
pub mod promise;
mod raise;
mod retired;
mod scenario;
mod sim;
#[cfg(test)]
mod stories;
mod unsafe_recovery;
mod workers;
mod workloads;

pub use scenario::Scenario;
pub use tablestack_sim_core::{Climate, Counts, Fault, HolderFault, Outcome, Promise, Violation};

use promise::PROGRESS;
use sim::{Sim, simulate};
use std::sync::Arc;
use tablestack_sim_core::checks::{await_emptiness, await_protection, await_rest};
use tablestack_sim_core::record::violate;
use tablestack_sim_core::{RECOVERY, STORM, faults, world};
use tokio::time::{sleep, timeout};
use workers::Workers;

/// Runs a scenario on this thread. With `narrate`, it prints what happens.
pub fn run(scenario: &Scenario, narrate: bool) -> Outcome {
    match scenario {
        Scenario { bystanders: true, .. } => simulate(scenario, narrate, bystanders::story),
        Scenario { unsafe_recovery: true, .. } => simulate(scenario, narrate, unsafe_recovery::story),
        Scenario { retired: true, .. } => simulate(scenario, narrate, retired::story),
        _ => simulate(scenario, narrate, storm_and_recovery),
    }
}

async fn storm_and_recovery(sim: &Arc<Sim>) {
    let workers = Workers::start(sim);
    let work = async {
        tokio::join!(biased; strike(sim, &workers), workloads::run(sim), operator::operate(sim));
        // Whatever the network still holds arrives before the tidying up, not after it.
        sleep(world::LONGEST_DELAY).await;
    };
    if timeout(STORM + RECOVERY, work).await.is_err() {
        return violate(PROGRESS, checks::describe_stall(&sim.world()));
    }
    let left = (STORM + RECOVERY).saturating_sub(sim.now());
    await_protection(sim).await;
    if timeout(left, workloads::delete_everything(sim)).await.is_err() {
        return violate(PROGRESS, checks::describe_stall(&sim.world()));
    }
    await_rest(sim).await;
    await_emptiness(sim).await;
}

/// Returns when the storm is over, and all is mended.
async fn strike(sim: &Arc<Sim>, workers: &Workers) {
    match sim.scenario {
        Scenario { climate: Climate::Calm, .. } => {
            tokio::join!(biased; checks::watch_idleness(sim), checks::watch_reserves(sim));
        }
        Scenario { overload: true, .. } => overload::overload(sim, workers).await,
        _ => faults::strike(sim, workers).await,
    }
}
