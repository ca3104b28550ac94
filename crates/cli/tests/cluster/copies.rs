//! A copy counts only while it is known to be there, and one lost block takes nothing from its neighbours.

use crate::damage::{SCRUB_NEVER, SCRUB_OFTEN};
use crate::driving::Background;
use crate::harness::*;
use crate::holders::{by_hand, start_by_hand, with_file};
use serde_json::json;
use std::fs;
use std::process::Stdio;
use tablestack_client::Client;
use tablestack_protocol::backup::LocatePlace;
use tablestack_protocol::cluster::{GetMap, Health};
use tablestack_protocol::codec::checksum;
use tablestack_protocol::volumes::{Place, Span};
use tablestack_protocol::{NodeId, PartitionId};

const HOLDERS: [&str; 3] = ["holder-1", "holder-2", "holder-3"];

impl Cluster {
    pub fn await_closed_volumes(&self) {
        eventually("all volumes are closed", || {
            self.csv("select volume from volumes where state = 'open'").is_empty()
        });
    }

    /// Puts a node's folder back from the copy `NAME.copy`.
    pub fn go_back_to_copy(&self, node: &str) {
        fs::remove_dir_all(self.path(node)).unwrap();
        self.copy_folder(&format!("{node}.copy"), node);
    }
}

#[test]
fn status_is_not_content_with_a_holder_that_is_back_on_an_old_disk_until_it_has_caught_up() {
    let (cluster, _) = with_file(&["--holders=3"]);
    cluster.copy_folder("holder-1", "holder-1.copy");
    let later = noise(2, 900_000);
    cluster.put("/later", &later);
    cluster.terminate("holder-1");
    fs::rename(cluster.path("holder-1"), cluster.path("old-seat")).unwrap();
    fs::rename(cluster.path("holder-1.copy"), cluster.path("holder-1")).unwrap();
    let _old = start_by_hand(&cluster, "holder-1");
    cluster.await_health();
    assert!(cluster.copies_of(&later).contains(&"holder-1".into()));
}

#[test]
fn a_holder_whose_disk_gives_errors_stops_and_is_replaced() {
    let (cluster, bytes) = with_file(&["--holders=4", SCRUB_OFTEN, "--dead-after=1"]);
    let failing = cluster.node(&cluster.copies_of(&bytes)[0]);
    let (process, file) = (failing.process(), files_under(&failing.data.join("volumes")).remove(0));
    // A link to itself gives an error that says nothing of the bytes.
    std::os::unix::fs::symlink(&file, cluster.path("link")).unwrap();
    fs::rename(cluster.path("link"), &file).unwrap();
    eventually("it has stopped", || !process.is_running());
    assert!(cluster.log(&failing.name).contains("cannot read volume"));
    eventually("three others have the file", || cluster.copies_of(&bytes).len() == 3);
}

#[test]
fn a_copy_that_nobody_can_reach_takes_the_place_of_none() {
    let (cluster, bytes) = with_file(&["--stores=1", "--holders=1"]);
    cluster.await_closed_volumes();
    cluster.up_with(&["--add-holders=1"]).ok();
    cluster.kill(&["holder-2"]);
    let mut hidden = by_hand(&cluster, "holder-2.toml", "holder-2", "holder-2");
    let hidden = Background::start(hidden.arg("--listen=127.0.0.1:0").stderr(Stdio::null()));
    eventually("it has a copy", || {
        cluster.run(&["node", "remove", "holder-1", "--timeout=2"]).fails(1, "last good copy");
        cluster.copies_of(&bytes).contains(&"holder-2".into())
    });
    cluster.run(&["node", "remove", "holder-1", "--timeout=3"]).fails(1, "last good copy");
    assert!(cluster.get("/file") == bytes);
    drop(hidden);
    let _reachable = start_by_hand(&cluster, "holder-2");
    cluster.run(&["node", "remove", "holder-1"]).ok();
    assert!(cluster.get("/file") == bytes);
}

#[test]
fn a_holder_keeps_a_volume_that_has_moved_to_it_since_the_stores_folder_was_copied() {
    let (cluster, bytes) = with_file(&["--stores=1", "--holders=1"]);
    cluster.await_closed_volumes();
    cluster.up_with(&["--add-holders=1"]).ok();
    cluster.down().ok();
    cluster.copy_folder("store-1", "store-1.copy");
    cluster.heal();
    cluster.run(&["node", "drain", "holder-1"]).ok();
    eventually("the first copy has gone", || cluster.copies_of(&bytes) == ["holder-2"]);
    cluster.down().ok();
    cluster.go_back_to_copy("store-1");

    let _running = [cluster.start_store_on(1, "store-1"), start_by_hand(&cluster, "holder-2")];
    // It answers for itself only once it has carried out its first review.
    eventually("only the other is missed", || {
        let volumes = &cluster.status()["volumes"];
        volumes["silent_holders"] == json!(["holder-1"]) && volumes["checking_holders"] == json!([])
    });
    let _former = start_by_hand(&cluster, "holder-1");
    // The rows do not name the other's copy until that has been offered.
    eventually("the file is read", || cluster.run(&["fs", "get", "/file", "-"]).stdout == bytes);
}

/// One volume has `/lost`, which is damaged on all its holders, and `/sound`, whose bytes this returns.
fn with_lost_block(flags: &[&str]) -> (Cluster, Vec<u8>) {
    let cluster = Cluster::start(&[&["--partitions=1", "--workers=1"], flags].concat());
    let files = [("lost", noise(1, 300_000)), ("sound", noise(2, 300_000))];
    cluster.with_client(async |client| {
        for (name, bytes) in &files {
            client
                .files()
                .write(&format!("/{name}").parse().unwrap(), &bytes[..], Default::default())
                .await?;
        }
        Ok(())
    });
    cluster.await_closed_volumes();
    assert_eq!(cluster.csv("select count(*) from volumes"), ["1"]);
    let [(_, lost), (_, sound)] = files;
    let holders = cluster.copies_of(&lost);
    holders.iter().for_each(|holder| cluster.pause(holder));
    holders.iter().for_each(|holder| cluster.rot(holder, &lost));
    holders.iter().for_each(|holder| cluster.resume(holder));
    cluster.run(&["fs", "get", "/lost", "-"]).fails(1, "damaged or missing");
    eventually("it is known to be lost", || cluster.csv("select path from blocks where lost") == ["/lost"]);
    cluster.await_health();
    (cluster, sound)
}

#[test]
fn a_lost_files_neighbour_is_moved_by_a_drain_and_its_readers_do_not_wait() {
    let (cluster, sound) = with_lost_block(&["--holders=3", SCRUB_NEVER]);
    cluster.up_with(&["--add-holders=3"]).ok();
    cluster.run(&[&["node", "drain"], &HOLDERS[..]].concat()).ok();
    HOLDERS.iter().for_each(|holder| cluster.wipe(holder));
    assert_eq!(cluster.copies_of(&sound).len(), 3);
    eventually("they are missed", || {
        cluster.csv("select holder from holders where condition = 'draining'").is_empty()
    });
    cluster.with_job("run", "reader", [json!({"id": "t", "sim": {"reads": ["/sound"]}})]).ok();
    cluster.run(&[&["node", "remove"], &HOLDERS[..]].concat()).ok();
    assert!(cluster.get("/sound") == sound);
    assert_eq!(cluster.csv("select lost, under_protected from volumes"), ["t,f"]);
}

#[test]
fn a_lost_files_neighbour_is_still_scrubbed() {
    let (cluster, sound) = with_lost_block(&[SCRUB_OFTEN]);
    for store in STORES {
        cluster.rot(store, &sound);
        eventually("it is mended", || cluster.copies_of(&sound) == STORES);
    }
}

#[test]
fn a_drain_that_is_refused_drains_no_store() {
    let cluster = Cluster::start(&["--stores=4", "--workers=0", "--partitions=2"]);
    cluster.run(&["node", "drain", "store-3", "store-4"]).fails(1, "join another store first");
    let nodes = cluster.run(&["node", "list", "--json"]).ok().json();
    assert!(nodes["nodes"].as_array().unwrap().iter().all(|node| node["state"] == "up"), "{nodes}");
}

#[test]
fn a_holder_that_was_drained_while_it_was_down_brings_a_lost_block_back() {
    let (cluster, bytes) = with_file(&["--holders=4", SCRUB_OFTEN]);
    let away = cluster.copies_of(&bytes).remove(0);
    cluster.kill(&[&away]);
    cluster.run(&["node", "drain", &away]).ok();
    let others = Vec::from_iter(cluster.copies_of(&bytes).into_iter().filter(|holder| *holder != away));
    others.iter().for_each(|holder| cluster.pause(holder));
    others.iter().for_each(|holder| cluster.rot(holder, &bytes));
    others.iter().for_each(|holder| cluster.resume(holder));
    eventually("all have given up", || {
        others.iter().all(|it| cluster.log(it).contains("no holder has them"))
    });
    cluster.await_health();
    cluster.heal();
    cluster.run(&["node", "drain", &away]).ok();
    cluster.wipe(&away);
    assert_eq!(cluster.copies_of(&bytes), others);
    assert!(cluster.get("/file") == bytes);
}

#[test]
fn a_drain_does_not_take_the_word_of_a_holders_last_run_that_it_has_nothing() {
    let (cluster, bytes) = with_file(&["--holders=4", SCRUB_OFTEN]);
    let away = cluster.copies_of(&bytes).remove(0);
    cluster.kill(&[&away]);
    cluster.run(&["node", "drain", &away]).ok();
    let others = Vec::from_iter(cluster.copies_of(&bytes).into_iter().filter(|holder| *holder != away));
    others.iter().for_each(|holder| cluster.pause(holder));
    others.iter().for_each(|holder| cluster.rot(holder, &bytes));
    others.iter().for_each(|holder| cluster.resume(holder));
    eventually("all have given up", || {
        others.iter().all(|it| cluster.log(it).contains("no holder has them"))
    });
    cluster.await_health();

    // Another folder is another seat, so this process is kept waiting until partition 0 has missed the last.
    cluster.copy_folder(&away, "moved");
    fs::remove_dir_all(cluster.path(&away)).unwrap();
    fs::rename(cluster.path("moved"), cluster.path(&away)).unwrap();
    let _back = start_by_hand(&cluster, &away);
    eventually("it listens", || {
        std::net::TcpStream::connect(("127.0.0.1", cluster.node(&away).ports[0])).is_ok()
    });
    cluster.run(&["node", "drain", &away]).ok();
    assert!(others.iter().all(|it| cluster.copies_of(&bytes).contains(it)));
}

#[test]
fn rot_is_mended_in_a_volume_that_its_writer_keeps_open() {
    for scrub in [SCRUB_OFTEN, SCRUB_NEVER] {
        let cluster = Cluster::start(&["--partitions=1", "--workers=0", scrub]);
        cluster.await_health();
        let bytes = noise(1, 300_000);
        cluster.with_client(async |client| {
            let write = async |name: usize, bytes: &[u8]| {
                client.files().write(&format!("/{name}").parse().unwrap(), bytes, Default::default()).await
            };
            write(0, &bytes).await?;
            let had = cluster.copies_of(&bytes);
            had[1..].iter().for_each(|store| cluster.rot(store, &bytes));
            // These are too few to fill the volume.
            for name in 1..200 {
                write(name, &noise(2, bytes.len())).await?;
                if scrub == SCRUB_NEVER {
                    ask_each_holder(&cluster, &client, &bytes).await?;
                }
                if cluster.copies_of(&bytes) == STORES {
                    return Ok(());
                }
                tokio::time::sleep(DEADLINE / 200).await;
            }
            anyhow::bail!("it was never mended")
        });
    }
}

/// For the only block of `/0`, which is the first of its volume.
async fn ask_each_holder(cluster: &Cluster, client: &Client, bytes: &[u8]) -> anyhow::Result<()> {
    let volume = cluster.csv("select volume from blocks where path = '/0'")[0].parse().unwrap();
    let place =
        Place { volume, span: Span { offset: 0, len: bytes.len() as u32, checksum: checksum(bytes) } };
    for site in client.read(volume.owner, LocatePlace(place)).await?.sites {
        let _ = client.get_from(&site, place).await;
    }
    Ok(())
}

#[test]
fn a_cluster_settles_without_a_drained_store() {
    let cluster = Cluster::start(&["--stores=4", "--workers=0", "--partitions=1"]);
    cluster.run(&["node", "drain", "store-4"]).ok();
    cluster.kill(&["store-4"]);
    eventually("it is missed", || {
        let map = cluster.with_client(async |client| Ok(client.read(PartitionId::MAP, GetMap).await?));
        map.stores[&NodeId(4)].health == Health::Silent
    });
    cluster.run(&["node", "settle"]).ok();
}
