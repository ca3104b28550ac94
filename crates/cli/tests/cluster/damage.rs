//! Bytes that change under a running store are found, and mended from the other replicas.

use crate::harness::*;
use crate::recovery::{CHECKPOINT_OFTEN, check_files, put_files, rebuild_from};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

pub const SCRUB_OFTEN: &str = "--scrub-rest=0.2";
pub const SCRUB_NEVER: &str = "--scrub-rest=86400";
/// The kind of file that has the bytes of files and messages. It stands for volumes too, which have no extension.
pub const CONTENT: &str = "segment";

/// A place on a store's disk.
pub struct Spot {
    pub path: PathBuf,
    offset: u64,
    original: Vec<u8>,
}

impl Spot {
    /// Where one of the store's files of this kind has these bytes.
    pub fn look_for(cluster: &Cluster, store: &str, extension: &str, bytes: &[u8]) -> Option<Spot> {
        let look = |path: PathBuf| {
            let is_volume = path.parent().is_some_and(|it| it.ends_with("volumes"));
            let kind = if is_volume { Some(CONTENT.as_ref()) } else { path.extension() };
            let content = (kind? == extension).then(|| fs::read(&path).ok())??;
            let offset = content.windows(bytes.len()).position(|window| window == bytes)? as u64;
            Some(Spot { path, offset, original: bytes.into() })
        };
        files_under(&cluster.node(store).data).into_iter().find_map(look)
    }

    /// Waits until they are there.
    pub fn find(cluster: &Cluster, store: &str, extension: &str, bytes: &[u8]) -> Spot {
        let mut found = None;
        eventually("the bytes are on the disk", || {
            found = Spot::look_for(cluster, store, extension, bytes);
            found.is_some()
        });
        found.unwrap()
    }

    /// Where the blob log has the start of one of the files of [`put_files`].
    fn on_blob_log(cluster: &Cluster, store: &str, round: u64) -> Spot {
        Spot::find(cluster, store, CONTENT, &noise(round, 60_000)[..64])
    }

    /// For bytes that are encrypted. It is in the partition's largest segment.
    pub fn at_start_of_blob_log(cluster: &Cluster, store: &str, partition: usize) -> Spot {
        let segments = files_under(&cluster.node(store).data.join(format!("blob_logs/{partition}")));
        let path = segments.into_iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
        let mut original = vec![0; 64];
        File::open(&path).unwrap().read_exact_at(&mut original, 0).unwrap();
        Spot { path, offset: 0, original }
    }

    /// Pages are compressed, so they cannot be found by what they hold.
    fn first_page(cluster: &Cluster, store: &str) -> Spot {
        let (folder, mut found) = (cluster.node(store).data.join("checkpoints/1"), None);
        eventually("there is a checkpoint", || {
            found =
                files_under(&folder).into_iter().find(|path| path.extension().is_some_and(|it| it == "pack"));
            found.is_some()
        });
        Spot { path: found.unwrap(), offset: 0, original: vec![0; 16] }
    }

    /// Returns whether the file was still there.
    pub fn damage(&self) -> bool {
        let file = File::options().write(true).open(&self.path);
        file.and_then(|file| file.write_all_at(&vec![0; self.original.len()], self.offset)).is_ok()
    }

    pub fn is_intact(&self) -> bool {
        let mut bytes = vec![0; self.original.len()];
        File::open(&self.path).unwrap().read_exact_at(&mut bytes, self.offset).unwrap();
        bytes == self.original
    }
}

/// Saves some pieces, and then more than a leader keeps in memory for its followers.
fn put_beyond_memory(cluster: &Cluster, folder: &str, bytes: &[u8]) {
    cluster.put_pieces(folder, bytes);
    cluster.put_pieces("/filler", &vec![1; 24 << 20]);
}

#[test]
fn the_scrub_mends_a_blob_log_that_nobody_reads() {
    let cluster = Cluster::start(&[SCRUB_OFTEN]);
    (0..3).for_each(|round| put_files(&cluster, round));
    // Every store is harmed, each in another place.
    let spots = [0, 1, 2].map(|round| Spot::on_blob_log(&cluster, STORES[round], round as u64));
    assert!(spots.iter().all(Spot::damage));
    eventually("all is mended", || spots.iter().all(Spot::is_intact));
    rebuild_from(&cluster, "store-1");
    check_files(&cluster, 3);
}

#[test]
fn a_failed_fetch_has_its_extent_mended() {
    let cluster = Cluster::start(&[SCRUB_NEVER]);
    let bytes = noise(7, 500);
    cluster.put("/file", &bytes);
    let spots = STORES.map(|store| Spot::find(&cluster, store, CONTENT, &bytes));
    assert!(spots.iter().all(Spot::damage));
    assert_ne!(cluster.run(&["fs", "get", "/file", "-"]).code, Some(0));

    let partition: usize =
        spots[0].path.parent().unwrap().file_name().unwrap().to_str().unwrap().parse().unwrap();
    // Another may lead for a while, but the leadership goes back to the map's first replica.
    let first = cluster.status()["partitions"][partition]["replicas"][0]["node"].clone();
    let leader = STORES.iter().position(|&store| first == store).unwrap();
    let follower = &spots[(leader + 1) % 3];
    File::options().write(true).open(&follower.path).unwrap().write_all_at(&bytes, follower.offset).unwrap();
    eventually("the leader's copy is mended", || {
        assert!(cluster.get("/file") == bytes);
        spots[leader].is_intact()
    });
}

#[test]
fn a_follower_that_catches_up_is_not_sent_the_leaders_damage() {
    for by_checkpoint in [false, true] {
        let often = if by_checkpoint { CHECKPOINT_OFTEN } else { "--checkpoint-after=1G" };
        let cluster = Cluster::start(&[SCRUB_NEVER, often]);
        put_files(&cluster, 0);
        cluster.kill(&["store-3"]);
        let bytes = noise(3, 2 << 20);
        put_beyond_memory(&cluster, "/file", &bytes);
        // Whichever of the two leads has a damaged piece, and the other has that one intact.
        for (store, start) in [("store-1", 0), ("store-2", 1 << 20)] {
            assert!(Spot::find(&cluster, store, CONTENT, &bytes[start..][..64]).damage());
        }
        if by_checkpoint {
            fs::remove_dir_all(cluster.node("store-3").data).unwrap();
        }
        cluster.heal();
        rebuild_from(&cluster, "store-3");
        assert!(cluster.has_pieces("/file", &bytes));
    }
}

#[test]
fn a_file_that_is_lost_everywhere_keeps_no_replica_away() {
    let cluster = Cluster::start(&[SCRUB_NEVER]);
    cluster.kill(&["store-3"]);
    put_files(&cluster, 0);
    let bytes = noise(3, 1 << 20);
    put_beyond_memory(&cluster, "/lost", &bytes);
    for store in ["store-1", "store-2"] {
        assert!(Spot::find(&cluster, store, CONTENT, &bytes[..64]).damage());
    }
    cluster.heal();
    assert_ne!(cluster.run(&["fs", "get", "/lost/0", "-"]).code, Some(0));
    check_files(&cluster, 1);
}

#[test]
fn the_scrub_mends_logs_and_checkpoints() {
    for (extension, what) in [("raftlog", "log"), ("pack", "checkpoint")] {
        let cluster = Cluster::start(&[SCRUB_OFTEN]);
        put_files(&cluster, 0);
        let mut attempt = 0;
        // A checkpoint of the store's own accord may replace what was damaged before the scrub comes by.
        eventually("the damage has been found", || {
            attempt += 1;
            let name = format!("a-name-to-look-for-{attempt}");
            cluster.put(&format!("/{name}"), b"");
            let is_found = || cluster.log("store-2").contains("will take its place");
            match extension {
                "pack" => _ = Spot::first_page(&cluster, "store-2").damage(),
                // Mending an earlier attempt's damage takes this name out of the log too.
                _ => eventually("the name is in the log, or the damage has been found", || {
                    let spot = Spot::look_for(&cluster, "store-2", extension, name.as_bytes());
                    spot.as_ref().map(Spot::damage).is_some() || is_found()
                }),
            }
            is_found()
        });
        let mended = format!("mended the {what}");
        eventually("it is mended", || cluster.log("store-2").contains(&mended));
        cluster.kill_all();
        cluster.heal();
        rebuild_from(&cluster, "store-2");
        check_files(&cluster, 1);
    }
}

#[test]
fn the_scrub_mends_the_small_files_without_which_a_start_sets_everything_aside() {
    let cluster = Cluster::start(&[SCRUB_OFTEN, "--workers=0"]);
    put_files(&cluster, 0);
    let names = ["identity", "map", "logs/store/salt"];
    let paths = STORES.map(|store| names.map(|name| cluster.node(store).data.join(name))).concat();
    for path in &paths {
        fs::write(path, b"rotten").unwrap();
    }
    eventually("all are mended", || paths.iter().all(|path| fs::read(path).unwrap() != b"rotten"));
    cluster.kill_all();
    cluster.heal();
    check_files(&cluster, 1);
    assert!(STORES.iter().all(|store| !cluster.node(store).data.join("damaged").exists()));
}
