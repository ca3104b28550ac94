//! Whole clusters in one thread, repeatable from a seed. `docs/simulator.md` is the guide.
//!
//! The replicas, kernel, client, submitter and workers are the real ones. Only the [`world`] around them
//! is made up: the network, the disks and the clocks. A seed draws a [`Scenario`]. Its [`workloads`] run
//! while [`faults`] strike; then everything is healed, all work must end, and all of it is deleted.
//! The [`checks`] watch throughout.

mod checks;
mod faults;
mod forcing;
mod operator;
mod overload;
mod record;
mod scenario;
#[cfg(test)]
mod stories;
mod workers;
mod workloads;
mod world;

pub use faults::Fault;
pub use record::{Counts, Promise, Violation};
pub use scenario::{Climate, Scenario};

use record::violate;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::task::Owned;
use tokio::time::{sleep, timeout};
use workers::Workers;
use world::Sim;

/// How long faults strike, and workloads begin new work.
const STORM: Duration = Duration::from_secs(60);
/// How long a healed cluster has to finish all that was begun.
const RECOVERY: Duration = Duration::from_secs(120);

/// Two runs of one scenario have equal outcomes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The first promise that was broken.
    pub violation: Option<Violation>,
    /// How often each notable thing happened.
    pub counts: Counts,
    /// The longest that a dead worker kept a lease, while only a minority was harmed.
    pub slowest_reassignment: Duration,
    /// The longest that a partition committed nothing, while only a minority was harmed.
    pub longest_stall: Duration,
    /// A hash of all the replicas' fingerprints that were taken.
    pub history: u64,
}

/// Runs a scenario on this thread. With `narrate`, it prints what happens.
pub fn run(scenario: &Scenario, narrate: bool) -> Outcome {
    record::begin(scenario.seed, narrate);
    match scenario.forcing {
        true => simulate(scenario, forcing::story),
        false => simulate(scenario, storm_and_recovery),
    }
    record::end()
}

/// Returns when the story ends, or a promise is broken.
fn simulate(scenario: &Scenario, story: impl AsyncFnOnce(&Arc<Sim>)) {
    // A panic has been recorded by the time that it gets here.
    let _ = panic::catch_unwind(AssertUnwindSafe(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.expect("a runtime without I/O needs nothing").block_on(async {
            let sim = Sim::new(scenario.clone());
            // As a task of its own, it does not have the whole story polled at each step.
            let driver = Owned::spawn(sim.clone().drive());
            tokio::select! {
                biased;
                () = driver => {}
                () = story(&sim) => {}
            }
        });
    }));
}

async fn storm_and_recovery(sim: &Arc<Sim>) {
    let workers = Workers::start(sim);
    let work = async {
        tokio::join!(biased; faults::strike(sim, &workers), workloads::run(sim), operator::operate(sim));
        // Whatever the network still holds arrives before the tidying up, not after it.
        sleep(world::LONGEST_DELAY).await;
        workloads::delete_everything(sim).await;
    };
    if timeout(STORM + RECOVERY, work).await.is_err() {
        return violate(Promise::Progress, checks::describe_stall(&sim.world()));
    }
    operator::await_rest(sim).await;
    checks::await_emptiness(sim).await;
}
