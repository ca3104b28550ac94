//! A cluster that begins in an earlier format, and that an operator raises while faults strike.
//!
//! All nodes run this build. Each store has [its own idea](Format::as_process) of the agreed format, as a process has.
//! The clients, workers and holders share one.

use crate::Scenario;
use crate::sim::Sim;
use std::time::Duration;
use tablestack_protocol::cluster::RaiseFormat;
use tablestack_protocol::{Format, PartitionId};
use tablestack_replica::Config;
use tablestack_sim_core::STORM;
use tablestack_sim_core::chance::a_while;
use tokio::time::sleep;

impl Scenario {
    /// The seeds take turns with the formats that need no outage.
    pub fn with_raise(self) -> Scenario {
        let earlier = Format::CURRENT.0 - Format::FIRST_ROLLING.0;
        let first_format = Format(Format::FIRST_ROLLING.0 + (self.seed % u64::from(earlier)) as u8);
        Scenario { config: Config { first_format, ..self.config }, ..self }
    }

    pub(crate) fn is_raised(&self) -> bool {
        self.config.first_format < Format::CURRENT
    }
}

/// Does what `tablestack upgrade` does, at some moment of the storm.
pub async fn raise(sim: &Sim) {
    if !sim.scenario.is_raised() {
        return;
    }
    sleep(a_while(&mut sim.random(), STORM * 3 / 4)).await;
    let client = sim.connect(sim.new_process(), Duration::from_secs(5)).await;
    while client.call(PartitionId::MAP, RaiseFormat(Format::CURRENT)).await.is_err() {
        sleep(Duration::from_millis(100)).await;
    }
    tracing::info!(target: "fault", "the operator raised the format");
}
