//! Maps that an operator imposes.

use tablestack_wire::cluster::{ClusterMap, Move, Partition, Store};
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

#[test]
fn an_unsafe_recovery_gives_a_learner_a_vote_if_its_partition_has_lost_its_majority() {
    let mut map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", ""); 5], 3, 1, 0);
    map.partitions.values_mut().for_each(|partition| partition.replicas = [1, 4, 5].map(NodeId).into());
    let work = map.partitions.get_mut(&WORK).unwrap();
    (work.replicas, work.moving) =
        ([1, 2, 3].map(NodeId).into(), Some(Move::new(Some(NodeId(1)), NodeId(4))));
    for (abandoned, voters) in
        [(&[2, 3][..], &[1, 4][..]), (&[1, 2, 3], &[4]), (&[2], &[1, 3]), (&[2, 3, 4], &[1])]
    {
        let after =
            map.after_unsafe_recovery(&Vec::from_iter(abandoned.iter().copied().map(NodeId)), 0).unwrap();
        assert!(after.is_sound() && after.partitions[&WORK].replicas.iter().map(|it| &it.0).eq(voters));
    }
}
