//! A whole cluster in one thread, repeatable from a seed, for any application of the database. `docs/simulator.md` is
//! the guide.
//!
//! The replicas, the engine and the driver are the real ones. Only the [`world`] around them is made up: the network,
//! the disks and the clocks. An application brings a [`Setup`], and a *story* in which its clients work while
//! [`faults`] strike. The [`checks`] of the database's own [promises](promise) watch throughout, and a [`Subject`] can
//! add to them.

pub mod chance;
pub mod checks;
pub mod faults;
mod holder_faults;
mod old_disks;
pub mod promise;
pub mod record;
mod setup;
mod subject;
pub mod world;
pub mod zones;

pub use faults::Fault;
pub use holder_faults::HolderFault;
pub use promise::Promise;
pub use record::{Counts, Outcome, Violation};
pub use setup::{Climate, LONGEST_FAULT, Setup, draw_config};
pub use subject::Subject;

use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;
use std::time::Duration;
use tablestack_driver::task::Owned;
use world::Sim;

/// How long faults strike, and workloads begin new work.
pub const STORM: Duration = Duration::from_secs(60);
/// How long a healed cluster has to finish all that was begun.
pub const RECOVERY: Duration = Duration::from_secs(120);

/// Runs a cluster on this thread until `story` ends, or a promise is broken. With `narrate`, it prints what happens.
pub fn simulate(
    setup: Setup,
    subject: Arc<dyn Subject>,
    narrate: bool,
    story: impl AsyncFnOnce(&Arc<Sim>),
) -> Outcome {
    record::begin(setup.seed, narrate);
    // A panic has been recorded by the time that it gets here.
    let _ = panic::catch_unwind(AssertUnwindSafe(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        let (runtime, format) =
            (runtime.expect("a runtime without I/O needs nothing"), setup.config.first_format);
        let run = async {
            let sim = Sim::new(setup, subject);
            // The world has a task of its own, so that its steps do not each poll all of `story`.
            let world = Owned::spawn(sim.clone().drive());
            tokio::select! {
                biased;
                () = world => {}
                () = story(&sim) => {}
            }
        };
        format.as_process(|| runtime.block_on(run));
    }));
    record::end()
}
