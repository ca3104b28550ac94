use super::flip_byte;
use crate::StoreError;
use crate::disk::{Folder, Layout};
use std::fs;
use tablestack_protocol::cluster::{ClusterMap, PartitionKind, Store};
use tablestack_protocol::{FORMAT_VERSION, NodeId, codec};

pub fn map(stores: usize, work: u16) -> ClusterMap {
    ClusterMap::founding(vec![Store::new(NodeId(1), "nowhere", ""); stores], 3, work, 1)
}

#[test]
fn a_stores_leaders_spread_over_its_shards_and_bulk_is_kept_apart() {
    let map = map(3, 16);
    for shards in 1..=6 {
        let layout = Layout::new(&map, shards);
        let (bulk, work) = layout.shards.split_last().unwrap();
        assert!(bulk.iter().copied().eq(map.of_kind(PartitionKind::Bulk)));
        let leads =
            work.iter().map(|ids| ids.iter().filter(|id| map.partitions[id].replicas[0] == NodeId(1)));
        assert_eq!(leads.map(Iterator::count).max(), Some(6_usize.div_ceil(shards)));
    }
}

#[test]
fn a_folder_keeps_its_layout_and_refuses_another_format() {
    let path = tempfile::tempdir().unwrap();
    let (folder, layout) = (Folder::lock(path.path()).unwrap(), |shards| Layout::new(&map(3, 4), shards));
    let claim = |shards, has_peers| folder.claim("ours", NodeId(1), layout(shards), has_peers);
    assert_eq!(claim(2, true).unwrap(), layout(2));
    assert_eq!(claim(4, true).unwrap(), layout(2));

    let identity = path.path().join("identity");
    fs::create_dir_all(folder.log(0)).unwrap();
    flip_byte(&identity, 10);
    assert!(claim(4, false).unwrap_err().is_damage());
    assert_eq!(claim(4, true).unwrap(), layout(4));
    assert!(!folder.log(0).exists());

    let later = (FORMAT_VERSION + 1).to_le_bytes();
    fs::write(&identity, [codec::checksum(&later).to_le_bytes(), later].concat()).unwrap();
    assert!(matches!(claim(4, true), Err(StoreError::OtherFormat { .. })));
}
