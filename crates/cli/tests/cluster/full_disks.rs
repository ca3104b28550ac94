//! A store on a disk that is really small. Nothing that the cluster does may fill it.

use crate::damage::{CONTENT, SCRUB_OFTEN, Spot};
use crate::driving::Background;
use crate::harness::*;
use crate::pieces::{PIECE_BYTES, WORK};
use crate::recovery::CHECKPOINT_OFTEN;
use serde_json::json;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use tablestack_protocol::NodeId;

const MIB: usize = 1 << 20;
const RESERVE_MIB: usize = 40;
const INODES: u64 = 2048;
/// Whichever store leads the map partition decides this, so all need it.
const DEAD_SOON: &str = "--dead-after=4";
const SMALL: [&str; 2] = ["--partitions=1", "--workers=0"];

/// A store whose folder is a file system in memory, in namespaces of its own.
struct Cramped {
    process: Background,
    /// The folder, as it is reached from outside.
    data: PathBuf,
}

pub fn in_namespaces(script: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]);
    command
}

pub fn can_mount() -> bool {
    let can = in_namespaces("mount -t tmpfs none /tmp").stderr(Stdio::null()).status();
    let can = can.is_ok_and(|status| status.success());
    if !can {
        report_untested("user namespaces");
    }
    can
}

impl Cramped {
    /// Takes the place of one of the cluster's stores, as an empty disk.
    fn replace(cluster: &Cluster, number: usize, mib: usize) -> Cramped {
        Cramped::replace_with(cluster, number, mib, "")
    }

    fn replace_with(cluster: &Cluster, number: usize, mib: usize, flag: &str) -> Cramped {
        Cramped::with_reserve(cluster, number, mib, RESERVE_MIB, flag)
    }

    fn with_reserve(cluster: &Cluster, number: usize, mib: usize, reserve_mib: usize, flag: &str) -> Cramped {
        cluster.kill(&[&format!("store-{number}")]);
        let (data, config) = (cluster.path("cramped"), cluster.path("store.toml"));
        fs::create_dir(&data).unwrap();
        let flags = format!(
            "--node={number} --replica-threads=1 --disk-reserve={reserve_mib}M {CHECKPOINT_OFTEN} {DEAD_SOON} {flag}"
        );
        let script = format!(
            "mount -t tmpfs -o size={mib}m,nr_inodes={INODES} none $1 && exec $0 store --data $1 --config $2 {flags}"
        );
        let mut command = in_namespaces(&script);
        command.args([env!("CARGO_BIN_EXE_tablestack"), &data, &config]);
        let process =
            Background::start(command.stderr(fs::File::create(cluster.path("logs/cramped.log")).unwrap()));
        let data = format!("/proc/{}/root{data}", process.0.id()).into();
        cluster.await_health();
        Cramped { process, data }
    }

    fn bytes_under(&self, part: &str) -> usize {
        let files = files_under(&self.data.join(part));
        files.iter().filter_map(|file| file.metadata().ok()).map(|file| file.blocks() as usize * 512).sum()
    }

    /// Fails at once if the store has died.
    #[track_caller]
    fn lives_until(&mut self, what: &str, mut holds: impl FnMut(&Cramped) -> bool) {
        eventually(what, || {
            assert!(self.process.0.try_wait().unwrap().is_none(), "the store has died");
            holds(self)
        });
    }
}

fn replicas(cluster: &Cluster, partition: usize) -> Vec<String> {
    let replicas =
        cluster.status()["partitions"][partition]["replicas"].as_array().cloned().unwrap_or_default();
    replicas.iter().map(|replica| replica["node"].as_str().unwrap().into()).collect()
}

#[test]
fn a_store_that_has_its_reserve_again_takes_new_work_however_little_it_has_beyond() {
    if !can_mount() {
        return;
    }
    let cluster = Cluster::start(&SMALL);
    // To end at once, a shortage needs 128 MiB beyond this reserve, which the disk never has.
    let cramped = Cramped::with_reserve(&cluster, 3, 4096 + 100, 4096, "");
    let put = || cluster.run_with_input(&["fs", "put", "-", "/new", "--force", "--timeout=2"], b"bytes");
    fs::write(cramped.data.join("ballast"), vec![1; 110 * MIB]).unwrap();
    eventually("new work is refused", || put().stderr.contains("free disk"));
    fs::remove_file(cramped.data.join("ballast")).unwrap();
    eventually("the shortage has ended", || cluster.log("cramped").contains("taking new work again"));
    cluster.put("/later", b"bytes");
}

#[test]
fn a_replica_is_not_rebuilt_on_a_store_that_has_no_room_for_it_but_on_one_that_joins() {
    if !can_mount() {
        return;
    }
    let cluster = Cluster::start(&[&SMALL[..], &["--stores=4", DEAD_SOON, CHECKPOINT_OFTEN]].concat());
    let voters = replicas(&cluster, WORK);
    let spare = (1..=4).find(|number| !voters.contains(&format!("store-{number}"))).unwrap();
    let mut cramped = Cramped::replace(&cluster, spare, 70);
    let bytes = noise(1, 72 * MIB);
    cluster.put_pieces("/file", &bytes);
    let dead = replicas(&cluster, WORK).into_iter().find(|store| *store != format!("store-{spare}")).unwrap();
    cluster.kill(&[&dead]);
    cramped.lives_until("it has declined", |_| cluster.run(&["status"]).stderr.contains("has no room for"));
    cluster.put("/small", b"there is room for this");

    let address = std::net::TcpListener::bind("127.0.0.3:0").unwrap().local_addr().unwrap().to_string();
    let (config, data) = (cluster.path("store.toml"), cluster.path("roomy"));
    let mut join = cluster.command(&["store", "--config", &config, "--data", &data, "--join", &address]);
    let _roomy = Background::start(
        join.args(["--disk-reserve=16M", "--replica-threads=1", DEAD_SOON]).stderr(Stdio::null()),
    );
    cramped.lives_until("the replica is rebuilt", |_| {
        let replicas = replicas(&cluster, WORK);
        replicas.contains(&"store-5".into()) && !replicas.contains(&dead)
    });
    assert!(cluster.has_pieces("/file", &bytes));
}

#[test]
fn a_store_that_was_away_frees_what_was_deleted_before_it_takes_what_was_written() {
    if !can_mount() {
        return;
    }
    let cluster = Cluster::start(&[&SMALL[..], &[CHECKPOINT_OFTEN, "--kept-log=1K"]].concat());
    let mut cramped = Cramped::replace(&cluster, 3, 130);
    cluster.put_pieces("/monday", &noise(1, 70 * MIB));
    cramped.lives_until("it has the file", |it| it.bytes_under("blob_logs") >= 70 * MIB);
    cramped.process.pause();
    // This is more than is sent to a follower that does not answer, so the deletions are not on their way to it.
    cluster.put_pieces("/filler", &vec![1; 20 * MIB]);
    cluster.remove_pieces("/monday");
    cluster.remove_pieces("/filler");
    let bytes = noise(2, 70 * MIB);
    cluster.put_pieces("/tuesday", &bytes);
    cramped.process.signal(rustix::process::Signal::CONT);
    let last = &bytes[bytes.len() - MIB..][..64];
    cramped.lives_until("it has caught up", |it| {
        let has_last = |file: &PathBuf| {
            fs::read(file).is_ok_and(|it| it.chunks(PIECE_BYTES).any(|it| it.starts_with(last)))
        };
        cluster.run(&["status"]).code == Some(0)
            && files_under(&it.data.join("blob_logs")).iter().any(has_last)
    });
    assert!(cluster.has_pieces("/tuesday", &bytes));
}

#[test]
fn a_voter_that_has_no_room_and_is_not_needed_stays_behind_and_calls_nothing_damaged() {
    if !can_mount() {
        return;
    }
    let cluster = Cluster::start(&[&SMALL[..], &[CHECKPOINT_OFTEN, "--kept-log=1K"]].concat());
    let mut cramped = Cramped::replace_with(&cluster, 3, 100, SCRUB_OFTEN);
    let monday = noise(1, 10 * MIB);
    cluster.put_pieces("/monday", &monday);
    cluster.put_pieces("/brief", &monday[MIB..]);
    cramped.lives_until("it has both", |it| it.bytes_under("blob_logs") >= 19 * MIB);
    cluster.remove_pieces("/brief");
    cramped.lives_until("a checkpoint has the first", |it| it.bytes_under("blob_logs") < 15 * MIB);
    cramped.process.pause();
    // This is more than is sent to a follower that does not answer, and more than its disk holds.
    cluster.put_pieces("/tuesday", &vec![1; 100 * MIB]);
    cluster.remove_pieces("/monday");
    let is_freed = |store| Spot::look_for(&cluster, store, CONTENT, &monday[..64]).is_none();
    eventually("the others have freed it", || ["store-1", "store-2"].into_iter().all(is_freed));
    cramped.process.signal(rustix::process::Signal::CONT);
    cramped.lives_until("its scrub has missed the bytes", |_| {
        cluster.log("cramped").contains("no store has them")
    });
    let log = cluster.log("cramped");
    assert!(!log.contains("are damaged") && !log.contains("to make a majority"), "{log}");
}

#[test]
fn a_voter_that_has_no_room_for_the_files_makes_a_majority_and_fetches_them_once_some_are_deleted() {
    if !can_mount() {
        return;
    }
    let cluster = Cluster::start(&[&SMALL[..], &[CHECKPOINT_OFTEN, "--kept-log=1K"]].concat());
    let mut cramped = Cramped::replace(&cluster, 3, 100);
    cramped.process.pause();
    let bytes = noise(1, 10 * MIB);
    // This is more than is sent to a follower that does not answer, so none of the next file is on its way to it.
    cluster.put_pieces("/filler", &vec![1; 100 * MIB]);
    cluster.put_pieces("/kept", &bytes);
    cramped.process.signal(rustix::process::Signal::CONT);
    cramped.lives_until("it has found no room", |_| cluster.log("cramped").contains("has no room for"));
    // It may have been away for long enough to be excused. It stays behind, so the cluster never comes to rest.
    cluster.session().await_rows("select min(voters) from partitions", "3");
    cluster.kill(&["store-1"]);
    assert!(cluster.has_pieces("/kept", &bytes));

    cluster.remove_pieces("/filler");
    cramped.lives_until("it has the one file, and has freed the other", |it| {
        let segments = || files_under(&it.data.join("blob_logs")).into_iter().flat_map(fs::read);
        let holds =
            |block: &[u8]| segments().any(|segment| segment.chunks(PIECE_BYTES).any(|it| it == block));
        it.bytes_under("blob_logs") < 12 * MIB && bytes.chunks(PIECE_BYTES).all(holds)
    });
    cluster.put_pieces("/new", &bytes);
}

#[test]
fn a_holder_has_no_room_while_its_disk_is_short_of_inodes() {
    if !can_mount() {
        return;
    }
    let cluster = Cluster::start(&SMALL);
    let mut cramped = Cramped::replace(&cluster, 3, 100);
    let query = "select count(*) as n from holders where room_bytes = 0";
    let full = || cluster.run(&["sql", "--json", query]).ok().json()[0]["n"].clone();
    assert_eq!(full(), 0);
    let ballast = cramped.data.join("ballast");
    let spare = rustix::fs::statvfs(&cramped.data).unwrap().f_favail - INODES / 32;
    (0..spare).for_each(|number| fs::create_dir_all(ballast.join(number.to_string())).unwrap());
    cramped.lives_until("it takes no more blocks", |_| full() == 1);
    fs::remove_dir_all(ballast).unwrap();
    cramped.lives_until("it takes blocks again", |_| full() == 0);
}

#[test]
fn large_files_leave_a_store_its_reserve_and_deleting_them_gives_the_room_back() {
    if !can_mount() {
        return;
    }
    let cluster = Cluster::start(&SMALL);
    let mut cramped = Cramped::replace(&cluster, 3, 100);
    cluster.kill(&["store-2"]);
    let bytes = noise(1, 20 * MIB);
    let put = |path: &str| cluster.run_with_input(&["fs", "put", "-", path, "--timeout=3"], &bytes);
    cluster.put("/0", &bytes);
    // Until the owner knows that store-2 has gone, a writer is sent there, and rightly blames that store.
    let gone = "select count(*) as n from holders where condition <> 'up'";
    eventually("it is silent", || cluster.run(&["sql", "--json", gone]).ok().json()[0]["n"] == 1);
    let refused = (1..5).map(|number| put(&format!("/{number}"))).find(|put| put.code != Some(0)).unwrap();
    assert!(refused.stderr.contains("disk") || refused.stderr.contains("room"), "{}", refused.stderr);
    cluster.put("/small", b"there is room for this");
    assert!(!cluster.log("cramped").contains("refusing new work") && cluster.get("/0") == bytes);
    cluster.run(&["fs", "rm", "/0"]).ok();
    cramped.lives_until("there is room again", |_| put("/again").code == Some(0));
}

/// By this a worker tells whether its task is what fills the disk.
#[test]
fn a_store_says_how_large_its_disk_is_above_the_reserve() {
    if !can_mount() {
        return;
    }
    let cluster = Cluster::start(&SMALL);
    let _cramped = Cramped::replace(&cluster, 3, 150);
    let address = cluster.with_client(async |client| Ok(client.map().stores[&NodeId(3)].address.clone()));
    eventually("it says so", || {
        let status = cluster.with_client(async |client| Ok(client.status(&address).await.ok()));
        status.and_then(|status| status.disk_bytes) == Some(((150 - RESERVE_MIB) * MIB) as u64)
    });
}

#[test]
fn a_store_is_short_of_disk_while_it_could_still_write_a_whole_checkpoint_and_deleting_ends_that() {
    if !can_mount() {
        return;
    }
    let cluster = Cluster::start(&SMALL);
    let mut cramped = Cramped::replace(&cluster, 3, 150);
    let id = |number| String::from_iter(noise(number, 90).iter().map(|byte| format!("{byte:02x}")));
    cluster.with_job("submit", "job", (0..20_000).map(|number| json!({"id": id(number), "sim": {}}))).ok();
    cramped.lives_until("there is a checkpoint", |it| it.bytes_under("checkpoints/1") > 2 * MIB);
    cramped.lives_until("it is short of disk with more than the reserve", |it| {
        let (ballast, disk) = (it.data.join("ballast"), rustix::fs::statvfs(&it.data).unwrap());
        let free = disk.f_bavail * disk.f_frsize + ballast.metadata().map_or(0, |ballast| ballast.len());
        let len = free - ((RESERVE_MIB + 1) * MIB) as u64;
        let ballast = fs::File::options().create(true).append(true).open(ballast).unwrap();
        ballast.set_len(len).unwrap();
        rustix::fs::fallocate(ballast, rustix::fs::FallocateFlags::empty(), 0, len).unwrap();
        cluster.run(&["status"]).stderr.contains("store-3 is short of disk")
    });
    cluster.run(&["job", "cancel", "job"]).ok();
    cluster.run(&["job", "rm", "job"]).ok();
    cramped.lives_until("the pages have gone", |it| it.bytes_under("checkpoints/1") < MIB);
}

#[test]
fn a_store_that_is_short_of_memory_is_given_no_replica_until_it_has_room() {
    let cluster = Cluster::start(&SMALL);
    let address = std::net::TcpListener::bind("127.0.0.3:0").unwrap().local_addr().unwrap().to_string();
    let (config, data) = (cluster.path("store.toml"), cluster.path("newcomer"));
    let join = |limit| {
        let mut join = cluster.command(&["store", "--config", &config, "--data", &data, "--join", &address]);
        // It is alone in its zone, so every partition wants a replica there.
        join.args(["--zone=far", "--disk-reserve=16M", "--replica-threads=1", limit]);
        Background::start(join.stderr(Stdio::null()))
    };
    let full = join("--memory-limit=1M");
    eventually("it has declined", || cluster.run(&["status"]).stderr.contains("store-4 has no room for"));
    drop(full);
    let _roomy = join("--memory-limit=1G");
    eventually("it has all", || {
        (0..2).all(|partition| replicas(&cluster, partition).contains(&"store-4".into()))
    });
}

#[test]
fn a_restore_that_does_not_fit_a_store_says_so_and_gives_the_room_back() {
    if !can_mount() {
        return;
    }
    let (old, new) = (Cluster::start(&[&SMALL[..], &["--stores=1"]].concat()), Cluster::start(&SMALL));
    old.put_pieces("/file", &noise(1, 72 * MIB));
    old.take_backup();
    let mut cramped = Cramped::replace(&new, 3, 70);
    new.restore_from(&old).fails(1, "store-3 cannot take its replicas");
    cramped.lives_until("it has said why", |_| new.log("cramped").contains("its disk has no room for them"));
    assert_eq!(cramped.bytes_under("restore"), 0);
}
