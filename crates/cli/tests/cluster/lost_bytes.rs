//! What some replicas lack is copied from wherever it is, and what all lack harms nothing else.

use crate::damage::{CONTENT, SCRUB_NEVER, SCRUB_OFTEN, Spot};
use crate::harness::*;
use crate::pieces::WORK;
use crate::recovery::{content_bytes, rebuild_from};
use serde_json::json;
use tablestack_protocol::codec::checksum;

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
    let cluster = Cluster::start(&["--partitions=1"]);
    write_together(&cluster, [2000; 3].into_iter());
    let files = ["/0", "/1", "/2"].map(|path| cluster.get(path));
    await_checkpoints(&cluster, 1);
    assert!(STORES.iter().all(|store| Spot::find(&cluster, store, CONTENT, &files[1]).damage()));
    rebuild_from(&cluster, "store-1");
    cluster.wipe("store-1");
    cluster.heal();
    assert!(cluster.get("/0") == files[0] && cluster.get("/2") == files[2]);
    cluster.run(&["fs", "get", "/1", "-"]).fails(1, "damaged or missing");
}

#[test]
fn a_file_that_is_lost_everywhere_fails_its_readers_though_a_store_is_dead() {
    let cluster = Cluster::start(&["--partitions=1"]);
    let files = [("/small", noise(1, 60_000)), ("/large", noise(2, 1 << 20))];
    for (path, bytes) in &files {
        cluster.put(path, bytes);
        let spots = STORES.map(|store| Spot::find(&cluster, store, CONTENT, &bytes[..64]));
        assert!(spots.iter().all(Spot::damage));
        cluster.run(&["fs", "get", path, "-"]).fails(1, "damaged or missing");
    }
    eventually("the holders know", || cluster.run(&["status"]).stderr.contains("bytes of /large, /small;"));
    cluster.kill(&[&cluster.leader(WORK)]);
    for (path, _) in files {
        cluster.run(&["fs", "get", path, "-"]).fails(1, "damaged or missing");
        let task = json!({"id": "t", "exec": {"argv": ["true"], "inputs": {"in": path}}});
        cluster.with_job("run", &path[1..], [task]).fails(1, "failed");
        let explained = cluster.run(&["task", "explain", &path[1..], "t"]).text();
        assert!(explained.contains(r#"no replica has the bytes of an input: "in""#), "{explained}");
    }
}

#[test]
fn readers_of_a_file_that_only_a_dead_store_has_leave_the_slots_to_the_rest_of_their_job() {
    let cluster = Cluster::start(&["--partitions=1", SCRUB_NEVER, "--workers=1", "--slots=4"]);
    let bytes = noise(1, 60_000);
    cluster.put("/input", &bytes);
    let spots = STORES.map(|store| Spot::find(&cluster, store, CONTENT, &bytes[..64]));
    cluster.kill(&["store-3"]);
    assert!(spots[..2].iter().all(Spot::damage));
    let task = |id: u32| json!({"id": id.to_string(), "sim": {"reads": &["/input"][..usize::from(id < 20)]}});
    cluster.with_job("submit", "job", (0..40).map(task)).ok();
    let count = |filter: &str| {
        let query = format!("select count(*) as n from tasks where {filter}");
        cluster.run(&["sql", "--json", &query]).ok().json()[0]["n"].as_u64().unwrap()
    };
    eventually("the others are done", || count("state = 'done'") == 20);
    eventually("the readers say why they wait", || count("waits_for = 'an input'") >= 19);
    cluster.heal();
    cluster.run(&["job", "wait", "job"]).ok();
}

#[test]
fn a_call_with_more_bytes_than_a_fetch_may_bring_is_mended() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", SCRUB_OFTEN, "--election-timeout=10"]);
    let body = noise(1, 65_536);
    cluster.with_client(async |client| {
        let mailbox = client.mailbox("in");
        mailbox.send("test", "go").await?;
        let step = mailbox.receive(1).await?.step();
        mailbox.commit((0..1030).fold(step, |step, _| step.send("out", body.clone()))).await?;
        Ok(())
    });
    eventually("the store has it all", || content_bytes(&cluster, "store-1") >= 1030 << 16);
    let spot = Spot::at_start_of_blob_log(&cluster, "store-1", 1);
    assert!(spot.damage());
    eventually("it is mended", || spot.is_intact());
}

#[test]
fn deleted_files_give_their_disk_back_though_small_ones_lie_between_them() {
    let cluster = Cluster::start(&["--partitions=1"]);
    write_together(&cluster, (0..60).map(|number| [30_000, 100][number % 2]));
    let kept = || Vec::from_iter((1..60).step_by(2).map(|number| cluster.get(&format!("/{number}"))));
    let before = kept();
    eventually("every store has them", || STORES.iter().all(|it| content_bytes(&cluster, it) > 900_000));
    (0..60).step_by(2).for_each(|number| drop(cluster.run(&["fs", "rm", &format!("/{number}")]).ok()));
    eventually("they have gone", || STORES.iter().all(|it| content_bytes(&cluster, it) < 300_000));
    assert!(kept() == before);
}

/// Four stores, three of which have `/file` on their blob logs. Nothing reads it unless the test does.
pub fn with_file(flag: &str) -> (Cluster, Vec<u8>, Vec<(String, Spot)>) {
    let flags = ["--stores=4", "--partitions=1", "--workers=0", SCRUB_NEVER, flag];
    let (cluster, bytes) = (Cluster::start(&flags), noise(1, 60_000));
    cluster.put("/file", &bytes);
    let spot = |store: String| (store.clone(), Spot::find(&cluster, &store, CONTENT, &bytes[..64]));
    let copies = replicas(&cluster).into_iter().map(spot).collect();
    (cluster, bytes, copies)
}

/// Moves the replicas off a store that is down with the last good copy of a file. Its drain must not succeed.
pub fn drain_in_vain(cluster: &Cluster, store: &str) {
    eventually("the replicas have moved, and lack the file", || {
        let drained = cluster.run(&["node", "drain", store, "--timeout=1"]);
        assert_ne!(drained.code, Some(0));
        drained.stderr.contains("replicas lack bytes")
    });
}

pub fn replicas(cluster: &Cluster) -> Vec<String> {
    let replicas = cluster.status()["partitions"][WORK]["replicas"].as_array().cloned().unwrap_or_default();
    replicas.iter().map(|replica| replica["node"].as_str().unwrap().into()).collect()
}

#[test]
fn a_store_that_was_replaced_keeps_the_last_good_copy_until_the_others_have_it() {
    let (cluster, bytes, copies) = with_file("--dead-after=5");
    let good = &copies[2].0;
    assert!(copies[..2].iter().all(|(_, spot)| spot.damage()));
    cluster.kill(&[good]);
    eventually("it has been replaced", || {
        let replicas = replicas(&cluster);
        replicas.len() == 3 && !replicas.contains(good)
    });
    eventually("status says so", || cluster.run(&["status"]).stderr.contains("fetching the bytes"));
    // It is not lost, so nobody may be told that it is.
    cluster.run(&["fs", "get", "/file", "-", "--timeout=2"]).fails(3, "");
    cluster.heal();
    assert!(cluster.get("/file") == bytes);
    eventually("three stores have it intact, and the fourth has nothing", || {
        let mut stores = cluster.nodes();
        stores.retain(|store| !files_under(&store.data.join(format!("blob_logs/{WORK}"))).is_empty());
        let has_it = |store: &Node| Spot::look_for(&cluster, &store.name, CONTENT, &bytes[..64]).is_some();
        stores.len() == 3 && stores.iter().all(has_it)
    });
}

#[test]
fn status_names_a_file_that_is_lost_until_it_is_deleted_and_a_drain_still_ends() {
    let (cluster, _, copies) = with_file("--dead-after=300");
    cluster.put("/other", &noise(2, 2 << 20));
    assert!(copies.iter().all(|(_, spot)| spot.damage()));
    cluster.run(&["node", "drain", &copies[0].0]).ok();
    let says = |words| cluster.run(&["status"]).stderr.contains(words);
    eventually("the file is named", || says("no store has the bytes of /file;"));
    cluster.await_health();
    assert!(cluster.get("/other") == noise(2, 2 << 20));
    cluster.run(&["fs", "rm", "/file"]).ok();
    eventually("it is forgotten", || !says("no store has"));
}

#[test]
fn the_scrub_notices_a_segment_that_is_deleted_under_a_running_store() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", SCRUB_OFTEN]);
    let bytes = noise(1, 2000);
    cluster.put("/file", &bytes);
    std::fs::remove_file(Spot::find(&cluster, "store-1", CONTENT, &bytes).path).unwrap();
    Spot::find(&cluster, "store-1", CONTENT, &bytes);
}

#[test]
fn a_store_that_may_have_the_last_good_copy_is_removed_only_once_that_is_saved_or_given_up() {
    for comes_back in [true, false] {
        let (cluster, bytes, copies) = with_file("--dead-after=300");
        let good = &copies[2].0;
        assert!(copies[..2].iter().all(|(_, spot)| spot.damage()));
        cluster.kill(&[good]);
        drain_in_vain(&cluster, good);
        eventually("it is refused", || {
            let removed = cluster.run(&["node", "remove", good, "--timeout=1"]);
            assert_ne!(removed.code, Some(0));
            removed.stderr.contains("may have the last good copy")
        });
        if comes_back {
            cluster.up_with(&[]).ok();
            cluster.run(&["node", "remove", good]).ok();
            assert!(cluster.get("/file") == bytes);
        } else {
            cluster.run(&["node", "remove", good, "--accept-data-loss"]).ok();
            eventually("it is named", || cluster.run(&["status"]).stderr.contains("the bytes of /file;"));
        }
    }
}

#[test]
fn a_new_file_that_is_lost_everywhere_in_a_power_cut_stops_nothing_else() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", SCRUB_NEVER]);
    let files = [1, 2, 3].map(|seed| noise(seed, 60_000));
    // A replica that has a later file has also saved that the earlier ones are committed.
    let spots = [0, 1, 2].map(|number| {
        cluster.put(&format!("/{number}"), &files[number]);
        STORES.map(|store| Spot::find(&cluster, store, CONTENT, &files[number][..64]))
    });
    cluster.kill_all();
    assert!(spots[0].iter().all(Spot::damage));
    cluster.heal();
    assert!(cluster.get("/1") == files[1] && cluster.get("/2") == files[2]);
    cluster.run(&["fs", "get", "/0", "-"]).fails(1, "damaged or missing");
    cluster.wipe("store-1");
    cluster.heal();
}

/// These bytes have the CRC-32 of as many zeros.
fn like_zeros(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = noise(seed, len - 4);
    let difference = checksum(&bytes) ^ checksum(&vec![0; len - 4]);
    bytes.extend(difference.to_le_bytes());
    assert_eq!(checksum(&bytes), checksum(&vec![0; len]));
    bytes
}

#[test]
fn a_hole_does_not_pass_for_bytes_that_have_the_crc_of_zeros() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", SCRUB_NEVER]);
    let files = [like_zeros(1, 50_000), like_zeros(2, 1 << 20), vec![0; 50_000], vec![0; 1 << 20]];
    files.iter().enumerate().for_each(|(number, bytes)| cluster.put(&format!("/{number}"), bytes));
    await_checkpoints(&cluster, 1);
    let spots = [0, 1].map(|number| Spot::find(&cluster, "store-1", CONTENT, &files[number]));
    cluster.kill(&["store-1"]);
    assert!(spots.iter().all(Spot::damage));
    cluster.heal();
    assert!(spots.iter().all(Spot::is_intact));
    rebuild_from(&cluster, "store-1");
    (0..).zip(files).for_each(|(number, bytes)| assert!(cluster.get(&format!("/{number}")) == bytes));
}
