//! Maps that an operator imposes.

use tablestack_wire::cluster::{ClusterMap, Partition, Store};
use tablestack_wire::limits::MAX_UNSAFE_RECOVERIES;
use tablestack_wire::{NodeId, PartitionId};

const WORK: PartitionId = PartitionId(1);

fn map_with(change: impl FnOnce(&mut Partition)) -> ClusterMap {
    let mut map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", "")], 1, 1, 1);
    change(map.partitions.get_mut(&WORK).unwrap());
    map
}

/// Its inodes would pass for those of another partition.
#[test]
fn unsafe_recoveries_end_before_their_numbers_overflow() {
    let worn = map_with(|partition| partition.unsafe_recoveries = MAX_UNSAFE_RECOVERIES);
    assert!(worn.check_successor(&worn).is_ok());
    assert!(
        worn.check_successor(&map_with(|partition| partition.unsafe_recoveries = MAX_UNSAFE_RECOVERIES + 1))
            .is_err()
    );
    assert!(worn.check_successor(&map_with(|partition| partition.configuration = u64::MAX)).is_err());
    assert!(worn.abandon(&[], &[WORK]).is_err());
}
