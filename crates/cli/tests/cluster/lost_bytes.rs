//! What some replicas lack is copied from wherever it is, and what all lack harms nothing else.

use crate::damage::{ONE_BULK_PARTITION, SCRUB_OFTEN, Spot};
use crate::harness::*;
use crate::recovery::{blob_log_bytes, rebuild_from};
use serde_json::json;

/// Has one task write files of these sizes, as `/0`, `/1` and so on. Their bytes travel in one call.
fn write_together(cluster: &Cluster, sizes: impl Iterator<Item = usize>) {
    let writes = sizes.enumerate().map(|(number, size)| json!({"path": format!("/{number}"), "bytes": size}));
    cluster.with_job("run", "job", [json!({"id": "t", "sim": {"writes": Vec::from_iter(writes)}})]).ok();
}

fn await_checkpoints(cluster: &Cluster, partition: usize) {
    let manifest = |store| cluster.node(store).data.join(format!("checkpoints/{partition}/manifest"));
    eventually("there are checkpoints", || STORES.into_iter().all(|store| manifest(store).exists()));
}

#[test]
fn a_file_that_is_lost_everywhere_takes_no_other_with_it() {
    let cluster = Cluster::start(&["--partitions=1", ONE_BULK_PARTITION]);
    write_together(&cluster, [2000; 3].into_iter());
    let files = ["/0", "/1", "/2"].map(|path| cluster.get(path));
    await_checkpoints(&cluster, 1);
    assert!(STORES.iter().all(|store| Spot::find(&cluster, store, "segment", &files[1]).damage()));
    rebuild_from(&cluster, "store-1");
    cluster.wipe("store-1");
    cluster.heal();
    assert!(cluster.get("/0") == files[0] && cluster.get("/2") == files[2]);
    cluster.run(&["fs", "get", "/1", "-"]).fails(1, "is damaged");
}

#[test]
fn a_call_with_more_bytes_than_a_fetch_may_bring_is_mended() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", ONE_BULK_PARTITION, SCRUB_OFTEN]);
    let body = noise(1, 65_536);
    cluster.with_client(async |client| {
        let mailbox = client.mailbox("in");
        mailbox.send("test", "go").await?;
        let step = mailbox.receive(1).await?.step();
        mailbox.commit((0..1030).fold(step, |step, _| step.send("out", body.clone()))).await?;
        Ok(())
    });
    eventually("the store has it all", || blob_log_bytes(&cluster, "store-1") >= 1030 << 16);
    let spot = Spot::at_start_of_blob_log(&cluster, "store-1", 1);
    assert!(spot.damage());
    eventually("it is mended", || spot.is_intact());
}

#[test]
fn deleted_files_give_their_disk_back_though_small_ones_lie_between_them() {
    let cluster = Cluster::start(&["--partitions=1", ONE_BULK_PARTITION]);
    write_together(&cluster, (0..60).map(|number| [30_000, 100][number % 2]));
    let kept = || Vec::from_iter((1..60).step_by(2).map(|number| cluster.get(&format!("/{number}"))));
    let before = kept();
    eventually("every store has them", || STORES.iter().all(|it| blob_log_bytes(&cluster, it) > 900_000));
    (0..60).step_by(2).for_each(|number| drop(cluster.run(&["fs", "rm", &format!("/{number}")]).ok()));
    eventually("they have gone", || STORES.iter().all(|it| blob_log_bytes(&cluster, it) < 300_000));
    assert!(kept() == before);
}
