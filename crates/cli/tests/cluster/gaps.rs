//! A replica knows all that it has been found to lack, and takes bytes for lost only if every store has denied them.

use crate::damage::{CONTENT, SCRUB_NEVER, Spot};
use crate::harness::*;
use crate::lost_bytes::{drain_in_vain, replicas, with_file};
use crate::pieces::WORK;
use crate::recovery::CHECKPOINT_OFTEN;
use serde_json::json;
use std::fs;
use std::os::unix::fs::FileExt;
use tablestack_net::Connector;
use tablestack_protocol::cluster::{ReplicaStatus, StoreStatus};
use tablestack_protocol::codec::{self, checksum};
use tablestack_protocol::content::{Content, Extent, Segment};
use tablestack_protocol::frames::{Ask, Request, Response, Tell};
use tablestack_protocol::{NodeId, PartitionId, Stamp};

/// Has one task write files of one size, as `/NAME/0`, `/NAME/1` and so on.
fn write_together(cluster: &Cluster, name: &str, count: usize, size: usize) {
    let writes = (0..count).map(|number| json!({"path": format!("/{name}/{number}"), "bytes": size}));
    cluster.with_job("run", name, [json!({"id": "t", "sim": {"writes": Vec::from_iter(writes)}})]).ok();
}

#[test]
fn status_waits_for_all_the_damage_that_a_sender_has_met_however_much_that_is() {
    let cluster = Cluster::start(&["--partitions=1", SCRUB_NEVER, CHECKPOINT_OFTEN]);
    // A scrub takes some seconds to get past these.
    write_together(&cluster, "filler", 800, 60_000);
    write_together(&cluster, "small", 800, 20);
    let extents: Vec<Extent> = cluster.with_client(async |client| {
        let mut extents = Vec::new();
        for number in 0..800 {
            let node = client.files().stat(&format!("/small/{number}").parse().unwrap()).await?;
            let Some(Content::Small { extent, .. }) = node.content else { unreachable!() };
            extents.push(extent);
        }
        Ok(extents)
    });
    let segment = |store: &str, extent: &Extent| {
        let Segment { term, number } = extent.address.segment;
        let path = cluster.node(store).data.join(format!("blob_logs/{WORK}/{term}-{number}.segment"));
        fs::File::options().read(true).write(true).open(path)
    };
    let is_intact = |(store, extents): &(&str, &[Extent])| {
        extents.iter().all(|extent| {
            let (mut bytes, offset) = ([0; 20], extent.address.offset.into());
            let read = segment(store, extent).and_then(|file| file.read_exact_at(&mut bytes, offset));
            read.is_ok() && checksum(&bytes) == extent.checksum
        })
    };
    // Whichever of the two sends its checkpoint has one half damaged.
    let halves = [("store-1", &extents[..400]), ("store-2", &extents[400..])];
    eventually("both have them", || halves.iter().all(is_intact));
    cluster.wipe("store-3");
    for (store, extents) in halves {
        for extent in extents {
            segment(store, extent).unwrap().write_all_at(&[0; 20], extent.address.offset.into()).unwrap();
        }
    }
    cluster.heal();
    // The first may have heard from the sender before the transfer, and from the receiver after it.
    cluster.await_health();
    assert!(halves.iter().any(is_intact));
}

#[test]
fn a_store_that_cannot_open_its_leftovers_for_a_while_does_not_deny_having_them() {
    let (cluster, bytes, copies) = with_file("--dead-after=300");
    let (good, spot) = &copies[2];
    assert!(copies[..2].iter().all(|(_, spot)| spot.damage()));
    cluster.kill(&[good]);
    drain_in_vain(&cluster, good);
    // Its start would read the segment, to check these.
    for part in ["logs", "checkpoints"] {
        fs::remove_dir_all(cluster.node(good).data.join(part)).unwrap();
    }
    // A link to itself gives an error that says nothing of the bytes, as a lack of descriptors does.
    let (segment, away) = (&spot.path, cluster.path("away"));
    fs::rename(segment, &away).unwrap();
    std::os::unix::fs::symlink(segment, segment).unwrap();
    cluster.up_with(&[]).ok();
    eventually("it has been asked again and again", || {
        assert!(!cluster.run(&["status"]).stderr.contains("no store has"));
        cluster.log(good).matches("symbolic links").count() > 12
    });
    fs::rename(&away, segment).unwrap();
    cluster.await_health();
    assert!(cluster.get("/file") == bytes);
}

/// What a store says of its replica of the work partition, if it is up and has one.
fn own_word(cluster: &Cluster, store: NodeId) -> Option<ReplicaStatus> {
    let access = cluster.access("access.toml");
    let ask = async {
        let mut connection = Connector::new(&access)?.connect(&access.stores[store.0 as usize - 1]).await?;
        let request = Request { id: 1, stamp: Stamp::default(), ask: Ask::Status { known_map: 0 } };
        connection.writer.send(&request).await?;
        loop {
            if let Response { tell: Tell::Answer { answer, .. }, .. } = connection.reader.receive().await? {
                return Ok(codec::decode::<StoreStatus>(&answer?)?);
            }
        }
    };
    tablestack::block_on(ask).ok()?.replicas.into_iter().find(|it| it.partition == PartitionId(WORK as u16))
}

/// No list of gaps is saved. The rows' checksums are the record, and a start trusts nothing else.
#[test]
fn a_restart_makes_no_replica_forget_what_it_lacks_even_for_a_moment() {
    let (cluster, bytes, copies) = with_file("--dead-after=300");
    // A replica that has a later file has also saved that the earlier one is committed.
    let later = noise(2, 60_000);
    cluster.put("/later", &later);
    copies.iter().for_each(|(store, _)| _ = Spot::find(&cluster, store, CONTENT, &later[..64]));
    let good = &copies[2].0;
    assert!(copies[..2].iter().all(|(_, spot)| spot.damage()));
    cluster.kill(&[good]);
    drain_in_vain(&cluster, good);
    let voters = replicas(&cluster);
    assert!(voters.len() == 3 && !voters.contains(good));
    cluster.kill(&Vec::from_iter(voters.iter().map(String::as_str)));

    // Two have damage, and the third was never sent those bytes.
    let node = |name: &str| NodeId(name["store-".len()..].parse().unwrap());
    let running = Vec::from_iter(voters.iter().map(|name| cluster.start_store_on(node(name).0, name)));
    eventually("each has found its gap again", || {
        let has_found = |name: &&String| {
            own_word(&cluster, node(name)).is_some_and(|it| {
                assert!(it.behind.contains(&node(name)), "{name} passes for whole: {it:?}");
                it.gaps.wanted == 1
            })
        };
        voters.iter().filter(has_found).count() == 3
    });
    assert_ne!(cluster.run(&["status"]).code, Some(0));

    // The store with the leftovers meets voters that have only just started.
    drop(running);
    cluster.heal();
    for store in &voters {
        assert!(Spot::look_for(&cluster, store, CONTENT, &bytes[..64]).is_some());
    }
    assert!(cluster.get("/file") == bytes);
}
