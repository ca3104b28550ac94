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
    assert!(worn.is_sound());
    assert!(!map_with(|partition| partition.unsafe_recoveries = MAX_UNSAFE_RECOVERIES + 1).is_sound());
    assert!(!map_with(|partition| partition.configuration = u64::MAX).is_sound());
    assert!(worn.after_unsafe_recovery(&[], 0).is_err());
}

#[test]
fn an_unsafe_recovery_leaps_past_every_term_however_many_there_have_been() {
    for highest in [0, (1 << 20) - 1, 1 << 20, 7 << 20] {
        let map = map_with(|_| {}).after_unsafe_recovery(&[], highest).unwrap();
        assert!(map.partitions.values().all(|partition| partition.first_term() > highest + 500_000));
    }
}
