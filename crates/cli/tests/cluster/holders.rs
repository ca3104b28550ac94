//! Large files' bytes on their holders: inside the stores, and in processes of their own.

use crate::damage::{CONTENT, SCRUB_NEVER, SCRUB_OFTEN, Spot};
use crate::driving::Background;
use crate::harness::*;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};
use tablestack::Global;
use tablestack::survey::{Health, Survey};
use tablestack_net::Connector;

const MIB: usize = 1 << 20;

/// A cluster with `/file`, which is in one volume.
pub fn with_file(flags: &[&str]) -> (Cluster, Vec<u8>) {
    let cluster = Cluster::start(&[&["--partitions=1", "--workers=0"], flags].concat());
    let bytes = noise(1, 900_000);
    cluster.put("/file", &bytes);
    (cluster, bytes)
}

impl Cluster {
    /// The nodes whose disks have these bytes intact.
    pub fn copies_of(&self, bytes: &[u8]) -> Vec<String> {
        let is_in = |file: Vec<u8>| (0..file.len()).step_by(4096).any(|at| file[at..].starts_with(bytes));
        let has =
            |node: &Node| files_under(&node.data.join("volumes")).into_iter().flat_map(fs::read).any(is_in);
        self.nodes().into_iter().filter(has).map(|node| node.name).collect()
    }

    fn volume_bytes(&self) -> usize {
        let files = self.nodes().into_iter().flat_map(|node| files_under(&node.data.join("volumes")));
        files.flat_map(fs::metadata).map(|file| file.blocks() as usize * 512).sum()
    }

    pub fn rot(&self, node: &str, bytes: &[u8]) {
        assert!(Spot::find(self, node, CONTENT, &bytes[..64]).damage());
    }

    pub fn csv(&self, query: &str) -> Vec<String> {
        self.run(&["sql", "--format=csv", query]).ok().text().lines().skip(1).map(String::from).collect()
    }
}

#[test]
fn separate_holders_take_all_the_bytes_keep_them_through_a_crash_of_all_and_give_the_disk_back() {
    let (cluster, bytes) = with_file(&["--holders=3"]);
    let holders = ["holder-1", "holder-2", "holder-3"];
    assert_eq!(
        cluster.csv("select node from nodes where role = 'holder' and state = 'up' order by 1"),
        holders
    );
    assert_eq!(cluster.node("holder-2").role, "holder");
    let large = noise(2, 70 * MIB);
    cluster.put("/large", &large);
    cluster.kill_all();
    assert_eq!(cluster.copies_of(&bytes), holders);
    cluster.heal();
    assert!(cluster.get("/large") == large);
    cluster.run(&["fs", "rm", "/large"]).ok();
    eventually("only the other file takes room", || cluster.volume_bytes() < 3 * MIB);
    assert!(cluster.get("/file") == bytes);
}

#[test]
fn rot_is_mended_when_the_scrub_a_reader_or_a_start_finds_it() {
    for finder in ["scrub", "reader", "start"] {
        let (cluster, bytes) = with_file(&[if finder == "scrub" { SCRUB_OFTEN } else { SCRUB_NEVER }]);
        cluster.await_health();
        STORES[..2].iter().for_each(|store| cluster.rot(store, &bytes));
        if finder == "start" {
            cluster.kill_all();
            cluster.heal();
            // An operator may harm the next store as soon as `status` is content.
            assert_eq!(cluster.copies_of(&bytes), STORES);
        }
        eventually("all copies are good", || {
            assert!(finder != "reader" || cluster.get("/file") == bytes);
            cluster.copies_of(&bytes) == STORES
        });
    }
}

#[test]
fn a_store_that_was_away_or_emptied_is_given_its_copy_before_status_is_content() {
    let (cluster, old) = with_file(&[SCRUB_NEVER]);
    let new = noise(2, 900_000);
    cluster.kill(&["store-3"]);
    cluster.put("/new", &new);
    cluster.heal();
    assert_eq!(cluster.copies_of(&new), STORES);
    for store in STORES {
        cluster.wipe(store);
        cluster.heal();
    }
    assert!(cluster.get("/file") == old && cluster.get("/new") == new);
}

#[test]
fn a_dead_holders_volumes_are_copied_and_a_paused_one_is_passed_over() {
    let (cluster, bytes) = with_file(&["--holders=5", "--dead-after=1"]);
    let had = cluster.copies_of(&bytes);
    cluster.kill(&[&had[0]]);
    cluster.pause(&had[1]);
    cluster.put("/new", &noise(2, 3 * MIB));
    assert!(cluster.get("/file") == bytes && cluster.get("/new") == noise(2, 3 * MIB));
    cluster.resume(&had[1]);
    eventually("there is a new copy", || cluster.copies_of(&bytes).len() > 3);
    cluster.heal();
    eventually("the spare copy has gone", || cluster.copies_of(&bytes).len() == 3);
}

#[test]
fn holders_join_drain_and_leave_and_no_copy_is_lost_or_left_behind() {
    let (cluster, bytes) = with_file(&["--holders=3"]);
    cluster.up_with(&["--add-holders=1"]).ok();
    cluster.run(&["node", "drain", "holder-9"]).fails(2, "no store or holder is called holder-9");
    cluster.run(&["node", "drain", "holder-2"]).ok();
    assert!(cluster.copies_of(&bytes).contains(&"holder-4".into()));
    assert_eq!(cluster.run(&["node", "list", "--json"]).ok().json()["holders"][1]["state"], "draining");
    cluster.run(&["node", "undrain", "holder-2"]).ok();

    let leaving = cluster.node("holder-1").process();
    for _ in 0..2 {
        cluster.run(&["node", "remove", "holder-1"]).ok();
    }
    eventually("it has ended", || !leaving.is_running());
    eventually("the others have it", || cluster.copies_of(&bytes) == ["holder-2", "holder-3", "holder-4"]);
    cluster.heal();
    assert!(cluster.nodes().iter().all(|node| node.name != "holder-1") && cluster.get("/file") == bytes);
}

#[test]
fn a_holder_that_may_have_the_last_good_copy_is_removed_only_once_that_is_saved_or_given_up() {
    for comes_back in [true, false] {
        let (cluster, bytes) = with_file(&["--holders=4", SCRUB_OFTEN]);
        let had = cluster.copies_of(&bytes);
        cluster.kill(&[&had[0], &had[1], &had[2]]);
        had[1..].iter().for_each(|holder| cluster.rot(holder, &bytes));
        let _others = had[1..].iter().map(|holder| start_by_hand(&cluster, holder)).collect::<Vec<_>>();
        let lacking = "select count(*) from volumes where copies < 2";
        eventually("they have found the rot", || cluster.csv(lacking) == ["1"]);
        // It is not lost, so nobody may be told that it is.
        cluster.run(&["fs", "get", "/file", "-", "--timeout=1"]).fails(3, "");
        cluster.run(&["node", "remove", &had[0], "--timeout=1"]).fails(1, "may have the last good copy");
        if comes_back {
            let _good = start_by_hand(&cluster, &had[0]);
            cluster.run(&["node", "remove", &had[0]]).ok();
            assert!(cluster.get("/file") == bytes);
        } else {
            cluster.run(&["node", "remove", &had[0], "--accept-data-loss"]).ok();
            eventually("it is named", || cluster.run(&["status"]).stderr.contains("the bytes of /file;"));
            cluster.run(&["fs", "get", "/file", "-"]).fails(1, "damaged or missing");
        }
    }
}

pub fn by_hand(cluster: &Cluster, credential: &str, holder: &str, data: &str) -> Command {
    let address = format!("--address=127.0.0.1:{}", cluster.node(holder).ports[0]);
    let (access, data) = (cluster.path(credential), cluster.path(data));
    tablestack(&[
        "holder",
        "--cluster",
        &access,
        "--name",
        holder,
        "--data",
        &data,
        &address,
        "--disk-reserve=1M",
    ])
}

pub fn start_by_hand(cluster: &Cluster, holder: &str) -> Background {
    Background::start(by_hand(cluster, &format!("{holder}.toml"), holder, holder).stderr(Stdio::null()))
}

#[test]
fn a_holder_refuses_other_credentials_a_stores_folder_and_another_clusters_files() {
    let (cluster, bytes) = with_file(&["--holders=3"]);
    let other = Cluster::start(&["--stores=1", "--partitions=1", "--workers=0", "--holders=1"]);
    cluster.kill(&["holder-1", "store-3"]);
    let run = |credential: &str, data| Outcome::of(&mut by_hand(&cluster, credential, "holder-1", data), &[]);
    run("worker.toml", "holder-1").fails(2, "credentials issue holder");
    run("holder-2.toml", "holder-1").fails(2, "holder-2 already runs with this credential");
    run("holder-1.toml", "store-3").fails(1, "belongs to a store");
    run(&other.path("holder-1.toml"), "holder-1").fails(1, "belongs to another cluster");
    assert!(cluster.copies_of(&bytes).contains(&"holder-1".into()));
}

#[test]
fn a_holder_whose_machine_has_a_stores_name_is_not_taken_for_that_store() {
    let named = ["--map-root-user", "--uts", "sh", "-c", r#"hostname store-3 && exec "$@""#, "sh"];
    if !Command::new("unshare").args(named).arg("true").status().is_ok_and(|it| it.success()) {
        return report_untested("user namespaces");
    }
    let cluster = Cluster::start(&["--holders=1", "--workers=0"]);
    cluster.kill(&["holder-1"]);
    let usual = by_hand(&cluster, "holder-1.toml", "holder-1", "holder-1");
    let words = usual.get_args().filter(|&word| word != "--name" && word != "holder-1");
    let mut unnamed = Command::new("unshare");
    let _holder =
        Background::start(unnamed.args(named).arg(usual.get_program()).args(words).stderr(Stdio::null()));
    eventually("it has the name", || {
        cluster.csv("select count(*) from holders where holder = 'store-3'") == ["2"]
    });
    cluster.run(&["node", "drain", "store-3"]).fails(2, "write 3 for the store");
}

#[test]
fn a_holder_cannot_pass_for_a_store_and_turns_away_a_revoked_credential() {
    let (cluster, _) = with_file(&["--holders=1"]);
    let address = format!("127.0.0.1:{}", cluster.node("holder-1").ports[0]);
    let connector = Connector::new(&cluster.access("observer.toml")).unwrap();
    let lets_in =
        || tablestack::block_on(async { Ok(connector.connect_to_holder(&address).await.is_ok()) }).unwrap();
    assert!(lets_in());
    assert!(tablestack::block_on(async { Ok(connector.connect(&address).await.is_err()) }).unwrap());
    cluster.run(&["credentials", "revoke", "observer"]).ok();
    eventually("it is turned away", || !lets_in());

    let holder = cluster.node("holder-1").process();
    cluster.run(&["credentials", "revoke", "holder-1"]).ok();
    eventually("the holder has ended", || !holder.is_running());
    assert!(cluster.log("holder-1").contains("has been revoked"));
}

#[test]
fn a_clone_of_a_holders_folder_is_refused_while_the_first_runs_and_replaces_one_that_is_silent() {
    let (cluster, bytes) = with_file(&["--holders=4"]);
    let had = cluster.copies_of(&bytes);
    // The clone borrows the address of the holder that has no copy. It was made before the file was written.
    let spare = (1..=4).map(|number| format!("holder-{number}")).find(|name| !had.contains(name)).unwrap();
    cluster.kill(&[&spare]);
    fs::copy(cluster.node(&had[0]).data.join("holder"), cluster.node(&spare).data.join("holder")).unwrap();
    Outcome::of(&mut by_hand(&cluster, &format!("{spare}.toml"), &spare, &spare), &[])
        .fails(2, "on a copy of this folder");

    let first = cluster.node(&had[0]).process();
    cluster.pause(&had[0]);
    let _clone = start_by_hand(&cluster, &spare);
    eventually("the clone has the copy that is counted", || cluster.copies_of(&bytes).contains(&spare));
    cluster.resume(&had[0]);
    eventually("the first has ended", || !first.is_running());
    assert!(cluster.log(&had[0]).contains("on a copy of this folder") && cluster.get("/file") == bytes);
}

#[test]
fn sql_fetches_the_bytes_of_just_the_blocks_that_it_is_asked_for() {
    let (cluster, _) = with_file(&["--holders=3"]);
    let large = noise(2, MIB + 100);
    cluster.put("/large", &large);
    cluster.put("/small", b"\0hi\xff");
    let hex =
        |bytes: &[u8]| bytes.iter().fold(String::from("\\x"), |text, byte| text + &format!("{byte:02x}"));
    let fetched = cluster.csv("select bytes from blocks where path = '/large' order by block");
    assert!(fetched == Vec::from_iter(large.chunks(MIB).map(hex)));
    assert_eq!(cluster.csv("select count(*) from blocks where length(bytes) = 2 + 2 * size"), ["4"]);
    cluster.kill(&["holder-1", "holder-2", "holder-3"]);
    assert_eq!(cluster.csv("select bytes from blocks where size < 50 and bytes like '%ff'"), ["\\x006869ff"]);
}

#[test]
fn neither_status_nor_settle_nor_a_drain_takes_silence_for_success() {
    let (cluster, bytes) = with_file(&["--holders=3"]);
    cluster.await_health();
    cluster.kill(&["holder-1", "holder-2", "holder-3"]);
    cluster.run(&["status"]).fails(1, "holder-1 does not answer");
    cluster.run(&["node", "settle", "--timeout=5"]).fails(1, "not yet at rest");
    cluster.run(&["node", "drain", "holder-1", "--timeout=12"]).fails(1, "last good copy");
    cluster.up_with(&[]).ok();
    cluster.run(&["node", "drain", "holder-1"]).ok();
    assert!(cluster.get("/file") == bytes);
}

/// Surveys a healthy cluster, and calls the roll only after the `fault`. Its timeout is longer than any test.
fn confirmed_after(cluster: &Cluster, access: &str, fault: impl FnOnce()) -> Survey {
    let global = Global { cluster: Some(cluster.path(access).into()), timeout: 100 * DEADLINE, json: false };
    let mut survey = None;
    eventually("the survey finds nothing wrong", || {
        survey = tablestack::block_on(Survey::take(&cluster.access(access), DEADLINE)).ok();
        survey.as_ref().is_some_and(|it| it.health == Health::Healthy)
    });
    let mut survey = survey.unwrap();
    fault();
    tablestack::block_on(async { Ok(tokio::time::timeout(DEADLINE, survey.confirm(&global)).await?) })
        .unwrap();
    survey
}

#[test]
fn status_calls_the_roll_with_a_workers_or_a_holders_credential_too() {
    let (cluster, _) = with_file(&["--holders=3"]);
    for access in ["worker.toml", "holder-2.toml"] {
        cluster.up_with(&[]).ok();
        eventually("it is content", || {
            cluster.run(&["status", "--cluster", &cluster.path(access)]).code == Some(0)
        });
        let survey = confirmed_after(&cluster, access, || cluster.kill(&["holder-1"]));
        assert_eq!(survey.health, Health::Degraded);
        assert!(survey.volumes.silent_holders.contains(&"holder-1".into()), "{}", survey.summary());
    }
}

#[test]
fn status_answers_though_the_partitions_go_down_before_its_roll_call() {
    let (cluster, _) = with_file(&[]);
    for stores in [&STORES[1..], &STORES] {
        cluster.up_with(&[]).ok();
        let survey = confirmed_after(&cluster, "access.toml", || cluster.kill(stores));
        assert!(survey.health == Health::Degraded && survey.volumes.unconfirmed.is_some());
    }
}
