//! Reading back: no voter leaves a shrinking partition until each that stays has read all that it has on its disk.
//!
//! Damage that nobody has met is harmless while other replicas can mend it, and may be fatal once they are gone. So a
//! replica that is to stay has its host read and mend its files, and tells its leader. Its word holds for one
//! configuration of voters, which has at most one resize. A store that restarts meanwhile begins anew.

use std::collections::BTreeMap;
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::Partition;

#[derive(Default)]
pub(crate) struct ReadBacks(BTreeMap<PartitionId, (u64, Stage)>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The host finds the blobs by the rows, so the replica must first have applied its log up to here.
    Applying(u64),
    Reading,
    Done,
}

impl ReadBacks {
    /// For a replica that is to stay. Returns whether the host must now be asked to read.
    pub fn begins(&mut self, partition: PartitionId, configuration: u64, applied: u64, last: u64) -> bool {
        let begun = self.0.get(&partition).copied().filter(|&(of, _)| of == configuration);
        let stage = begun.map_or(Stage::Applying(last), |(_, stage)| stage);
        let is_due = matches!(stage, Stage::Applying(index) if applied >= index.min(last));
        self.0.insert(partition, (configuration, if is_due { Stage::Reading } else { stage }));
        is_due
    }

    pub fn end(&mut self, partition: PartitionId, configuration: u64) {
        if let Some(it) = self.0.get_mut(&partition).filter(|it| **it == (configuration, Stage::Reading)) {
            it.1 = Stage::Done;
        }
    }

    pub fn is_reading(&self, partition: PartitionId, members: &Partition) -> bool {
        self.0.get(&partition).is_some_and(|&(of, stage)| of == members.configuration && stage != Stage::Done)
    }

    pub fn is_done(&self, partition: PartitionId, members: &Partition) -> bool {
        self.0.get(&partition) == Some(&(members.configuration, Stage::Done))
    }
}
