use super::flip_byte;
use crate::StoreError;
use crate::disk::{Folder, Layout, atomic_file};
use std::fs;
use tablestack_wire::cluster::{ClusterMap, PartitionKind, Store};
use tablestack_wire::{Format, NodeId, PartitionId};

pub fn map(stores: usize, work: u16) -> ClusterMap {
    ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", ""); stores], 3, work, 1)
}

#[test]
fn a_stores_leaders_spread_over_its_replica_threads_and_bulk_and_the_map_are_kept_apart() {
    let map = map(3, 16);
    for replica_threads in 1..=6 {
        let layout = Layout::new(&map, replica_threads);
        let [work @ .., bulk, of_map] = &layout.replica_threads[..] else { panic!("{layout:?}") };
        assert_eq!(of_map, &[PartitionId::MAP]);
        assert!(bulk.iter().copied().eq(map.of_kind(PartitionKind::Bulk)));
        let leads =
            work.iter().map(|ids| ids.iter().filter(|id| map.partitions[id].replicas[0] == NodeId(1)));
        assert!(leads.map(Iterator::count).max() <= Some(6_usize.div_ceil(replica_threads)));
    }
}

#[test]
fn a_folder_keeps_its_layout_and_refuses_another_format() {
    let path = tempfile::tempdir().unwrap();
    let (folder, layout) =
        (Folder::lock(path.path()).unwrap(), |replica_threads| Layout::new(&map(3, 4), replica_threads));
    let claim = |replica_threads, has_peers| {
        folder.claim("bank", "ours", NodeId(1), layout(replica_threads), has_peers)
    };
    assert_eq!(claim(2, true).unwrap(), layout(2));
    assert_eq!(claim(4, true).unwrap(), layout(2));

    let identity = path.path().join("identity");
    fs::create_dir_all(folder.log()).unwrap();
    flip_byte(&identity, 10);
    assert!(claim(4, false).unwrap_err().is_damage());
    assert_eq!(claim(4, true).unwrap(), layout(4));
    assert!(!folder.log().exists());

    Format(Format::CURRENT.0 + 1).during(|| atomic_file::write(&identity, &())).unwrap();
    assert!(matches!(claim(4, true), Err(StoreError::OtherFormat { .. })));
}

#[test]
fn a_folder_refuses_another_application() {
    let path = tempfile::tempdir().unwrap();
    let folder = Folder::lock(path.path()).unwrap();
    let claim = |application| folder.claim(application, "ours", NodeId(1), Layout::new(&map(3, 4), 1), true);
    claim("bank").unwrap();
    assert!(matches!(claim("shop"), Err(StoreError::OtherApplication { .. })));
    claim("bank").unwrap();
}

#[test]
fn a_folder_that_an_unsafe_recovery_has_left_alone_is_not_set_aside() {
    let path = tempfile::tempdir().unwrap();
    let (folder, bootstrap) = (Folder::lock(path.path()).unwrap(), map(3, 1));
    let claim = || folder.claim("bank", "ours", NodeId(1), Layout::new(&bootstrap, 1), true);
    claim().unwrap();
    let alone = bootstrap.after_unsafe_recovery(&[NodeId(2), NodeId(3)], 0).unwrap();
    folder.write_map(&alone, NodeId(1)).unwrap();
    fs::create_dir_all(folder.log()).unwrap();
    flip_byte(&path.path().join("identity"), 10);
    assert!(claim().unwrap_err().is_damage() && folder.log().exists());
    fs::remove_file(path.path().join("map")).unwrap();
    assert!(folder.read_map(&bootstrap, NodeId(1)).unwrap_err().is_damage());

    folder.write_map(&bootstrap, NodeId(1)).unwrap();
    claim().unwrap();
}

#[test]
fn nothing_that_was_set_aside_is_ever_replaced() {
    let path = tempfile::tempdir().unwrap();
    let folder = Folder::lock(path.path()).unwrap();
    for text in ["first", "second"] {
        fs::create_dir_all(folder.log()).unwrap();
        fs::write(folder.log().join("file"), text).unwrap();
        folder.set_aside(&folder.log()).unwrap();
    }
    let kept = |name| fs::read_to_string(path.path().join("damaged").join(name).join("file")).unwrap();
    assert_eq!([kept("logs-store"), kept("logs-store.2")], ["first", "second"]);
}

#[test]
fn a_folder_with_a_users_files_in_the_stores_places_is_refused_untouched() {
    let files = [
        "logs/0/rank.log",
        "logs/salt",
        "logs",
        "checkpoints/1/manifest",
        "restore/1/notes",
        "volumes/1",
        "notes/today",
    ];
    for name in files {
        let path = tempfile::tempdir().unwrap();
        let file = path.path().join(name);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(&file, "the user's").unwrap();
        let folder = Folder::lock(path.path()).unwrap();
        match folder.claim("bank", "ours", NodeId(1), Layout::new(&map(3, 4), 1), true) {
            Ok(_) => assert_eq!(name, "notes/today"),
            Err(error) => {
                assert!(matches!(error, StoreError::OthersFiles { .. }) && name != "notes/today", "{error}")
            }
        }
        assert!(file.exists());
    }
}

#[test]
fn a_holders_folder_is_refused() {
    let path = tempfile::tempdir().unwrap();
    fs::write(path.path().join("holder"), "").unwrap();
    let claimed =
        Folder::lock(path.path()).unwrap().claim("bank", "ours", NodeId(1), Layout::new(&map(3, 4), 1), true);
    assert!(
        matches!(claimed, Err(StoreError::ForeignFolder { .. })) && !path.path().join("identity").exists()
    );
}
