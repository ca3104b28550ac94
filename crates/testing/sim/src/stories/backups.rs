//! The bytes that a backup has pinned.

use super::{await_blocks, first_of, tell, write_file};
use std::time::Duration;
use tablestack_client::files::WriteOptions;
use tablestack_protocol::backup::{OpenBackupEpoch, PinBytes};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_sim_core::world::Endpoint;
use tokio::time::sleep;

const STORES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

#[test]
fn deleted_files_outlive_the_loss_of_every_replica_in_turn_until_their_backup_dies() {
    tell(async |sim, client| {
        let (owner, block) = (first_of(&client, PartitionKind::Work), vec![7; BLOCK_BYTES]);
        let (small, large) = (write_file(&client, "/small").await, "/large".parse().unwrap());
        client.files().write(&large, &block[..], WriteOptions::default()).await.unwrap();
        let pinned = client.call(owner, PinBytes { backup: 1, bounds: None }).await.unwrap();
        let epoch = client.call(PartitionId::MAP, OpenBackupEpoch).await.unwrap();
        let snapshot = sim.snapshot(owner, epoch).await.unwrap();
        let renewal = PinBytes { backup: 1, bounds: Some(snapshot.head_of_backup().bounds) };
        for path in [small, large] {
            client.files().delete(&path, false).await.unwrap();
        }
        for store in STORES {
            sim.world().crash(store, true);
            drop(sim.world().stores.get_mut(&store).unwrap().freeze());
            sim.world().restart(store);
            sleep(Duration::from_secs(40)).await;
            assert_eq!(client.call(owner, renewal.clone()).await.unwrap(), pinned);
        }
        await_blocks(sim, 1).await;

        let blobs = Vec::from_iter(snapshot.content.extents());
        assert_eq!(client.fetch(owner, &blobs).await.unwrap(), ["bytes"]);
        let place = snapshot.places_of_blocks().next().unwrap();
        assert!(client.read_place(place, &Default::default()).await.unwrap() == block);

        sleep(Duration::from_secs(90)).await;
        assert_eq!(STORES.map(|store| sim.world().volumes(Endpoint::Store(store)).bytes()), [0; 3]);
        assert_ne!(client.call(owner, renewal).await.unwrap(), pinned);
    });
}
