//! What goes wrong with a separate holder. The holder in a store shares the store's [faults](crate::faults).

use crate::chance::pick;
use crate::world::{Endpoint, Sim};
use rand::Rng;
use rand::rngs::SmallRng;
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::cluster::StoreState;
use tablestack_wire::holders::SetHolderState;
use tablestack_wire::{HolderId, PartitionId};
use tokio::time::sleep;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HolderFault {
    Kill,
    /// Its disk falters first, so that it has writes to lose.
    CutPower,
    Pause,
    Isolate,
    SlowDisk,
    FullDisk,
    /// It comes back as a new holder, at the same address.
    Empty,
    RollBack,
    Rot,
    /// The operator drains it, and takes that back.
    Drain,
}

use HolderFault::*;

impl HolderFault {
    pub const ALL: [HolderFault; 10] =
        [Kill, CutPower, Pause, Isolate, SlowDisk, FullDisk, Empty, RollBack, Rot, Drain];
}

/// `may_harm` is the rule on disks.
pub async fn inflict(
    sim: &Arc<Sim>,
    fault: HolderFault,
    time: Duration,
    random: &mut SmallRng,
    may_harm: impl Fn(HolderId) -> bool,
) {
    let place = Endpoint::Holder(random.random_range(1..=sim.setup.holders));
    let holder = sim.world().holder(place).id();
    tracing::info!(target: "fault", ?place, %holder, "a separate holder was struck");
    let slow_down = async |sync_ms, time| {
        sim.world().holder(place).sync_ms = sync_ms;
        sleep(time).await;
        sim.world().holder(place).sync_ms = sim.setup.sync_ms;
    };
    match fault {
        Kill => {
            sim.world().kill_holder(place, true);
            sleep(time).await;
        }
        CutPower => {
            slow_down(400, time.min(Duration::from_millis(400))).await;
            sim.world().kill_holder(place, false);
            sim.cut(&sim.around(place, true), time).await;
        }
        Pause => {
            sim.world().network.pause(place, time);
            sleep(time).await;
        }
        Isolate => sim.cut(&sim.around(place, true), time).await,
        SlowDisk => slow_down(pick(random, &[100, 500, 3000]), time).await,
        FullDisk => {
            sim.world().holder(place).is_full = true;
            sleep(time).await;
            sim.world().holder(place).is_full = false;
        }
        Empty if may_harm(holder) => sim.world().replace_holder(place),
        RollBack => {
            let copy = sim.world().holder(place).volumes.clone();
            sleep(time).await;
            if may_harm(holder) {
                sim.world().roll_back_holder(place, copy);
            }
        }
        Rot if may_harm(holder) => sim.world().rot(place),
        Empty | Rot => {}
        Drain => drain(sim, holder, time).await,
    }
    sim.world().restart_holder(place);
}

async fn drain(sim: &Arc<Sim>, holder: HolderId, time: Duration) {
    let operator = sim.connect(sim.new_process(), Duration::from_secs(3600)).await;
    for (state, time) in [(StoreState::Draining, time), (StoreState::Active, Duration::ZERO)] {
        // A holder that has not yet joined cannot be drained.
        let _ = operator.call(PartitionId::MAP, SetHolderState { holder, state, accepts_loss: false }).await;
        sleep(time).await;
    }
}
