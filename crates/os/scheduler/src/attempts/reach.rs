//! Tasks with a large input whose holders are all down. They wait aside, and take no slot to find that out.
//!
//! Every partition knows which holders are up, and an input's hint names its holders. But the volume may have moved since.
//! So if no hinted holder is up, the partition asks the volume's owner, once for all the volume's readers.
//!
//! The waiting tasks are [rechecked](super::rechecks) when an owner says that a volume has moved, when a holder returns, and
//! otherwise twice a minute. A hint covers only a file's first block. A reader that misses a later one is given back, and
//! is then [stranded](super::stranded).

use crate::context::Context;
use crate::tables::{Scheduler, Until};
use serde::{Deserialize, Serialize};
use tablestack_engine::{Handle, Message, Sender, System, Txn};
use tablestack_files::Inputs;
use tablestack_protocol::JobId;
use tablestack_protocol::content::Content;
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::SCHEDULER;
use tablestack_protocol::volumes::VolumeId;

const RECHECK_TICKS: u64 = 300;
/// The list of moved volumes begins anew at this length.
const MAX_MOVED: usize = 1 << 16;

#[derive(Serialize, Deserialize)]
pub(crate) enum ReachMessage {
    /// Only a volume that is within reach is answered for.
    Ask(VolumeId),
    IsWithinReach(VolumeId),
}

impl Message for ReachMessage {
    const TO: ServiceId = SCHEDULER;
    const NUMBER: u8 = 9;
}

/// The volumes of those inputs of which no hinted holder is up.
pub(crate) fn doubtful_volumes(system: &System, inputs: &Inputs) -> Vec<VolumeId> {
    let hints = inputs.files.iter().filter_map(|(_, content)| match content {
        Content::Large(striped) => striped.hint.as_ref(),
        _ => None,
    });
    let doubtful = hints.filter(|hint| !hint.holders.iter().any(|&holder| system.holders.is_up(holder)));
    doubtful.map(|hint| hint.place.volume).collect()
}

impl Scheduler {
    /// Whether the reader of these [doubtful](doubtful_volumes) volumes must wait.
    pub(crate) fn awaits_holders(&mut self, txn: &mut Txn, mut volumes: Vec<VolumeId>) -> bool {
        volumes.retain(|volume| !self.reach.moved_volumes.contains(volume));
        for &volume in &volumes {
            if self.reach.doubted_volumes.insert(volume, ()).is_none() {
                txn.send(volume.owner, &ReachMessage::Ask(volume));
            }
        }
        !volumes.is_empty()
    }

    pub(crate) fn review_reach(&mut self, system: &System) {
        let first = self.deferred.iter_from(&(Until::Holders, JobId(0), 0)).next();
        let (has_waiters, reach) = (first.is_some(), &mut self.reach);
        if self.rechecks.contains(&Until::Holders) {
            return;
        }
        let is_due = system.holders.last_return >= reach.asked_since
            || system.ticks() >= reach.asked_since + RECHECK_TICKS;
        if is_due || !has_waiters {
            reach.asked_since = system.ticks();
            if !reach.doubted_volumes.is_empty() {
                reach.doubted_volumes = Default::default();
            }
        }
        if (std::mem::take(&mut reach.has_news) || is_due) && has_waiters {
            self.begin_recheck(Until::Holders);
        }
    }
}

impl Handle<Scheduler> for ReachMessage {
    fn handle(self, Scheduler { reach, .. }: &mut Scheduler, Context { txn, .. }: Context, from: Sender) {
        match self {
            ReachMessage::Ask(volume) if txn.is_within_reach(volume) => {
                txn.send(from.partition, &ReachMessage::IsWithinReach(volume));
            }
            ReachMessage::Ask(_) => {}
            ReachMessage::IsWithinReach(volume) => {
                if reach.moved_volumes.len() >= MAX_MOVED {
                    reach.moved_volumes = Default::default();
                }
                reach.moved_volumes.insert(volume, ());
                reach.has_news = true;
            }
        }
    }
}
