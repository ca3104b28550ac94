//! [Real clusters](crate::recordings) of formats 12 and later are opened whole, and so are their backups.

use crate::harness::{Cluster, STORES, eventually};
use crate::recordings::*;
use std::path::Path;
use tablestack_protocol::Format;

fn check_what_a_mount_has_made(cluster: &Cluster) {
    let names =
        column(cluster, "select path, kind, target from files where directory = '/unix' order by path");
    assert_eq!(names, ["/unix/link,link,../plain/sizes/1", "/unix/pipe,pipe,", "/unix/script,file,"]);
    assert_eq!(cluster.get("/unix/script"), b"#!/bin/sh\n");
    cluster.with_client(async |client| {
        let folder = client.files().stat(&"/unix".parse().unwrap()).await?.attributes();
        let script = client.files().stat(&"/unix/script".parse().unwrap()).await?.attributes();
        assert_eq!((folder.mode, script.mode), (Some(0o1750), Some(0o751)));
        assert_eq!((script.user, script.group), (Some(1234), Some(5678)));
        Ok(())
    });
}

fn check_needs_and_reuse(cluster: &Cluster) {
    let attempts = "select distinct task, memory_mb from attempts where job = 'equipped' order by task";
    assert_eq!(column(cluster, attempts), ["make,500", "use,500"]);
    let _worker = cluster.start_worker(&[]);
    let again = cluster.run(&["run", &cluster.path("finished.jsonl"), "--name=again", "--reuse", "--json"]);
    assert_eq!(again.ok().json()["reused"], 3);
    cluster.run(&["job", "rm", "again"]).ok();
}

fn check_team(cluster: &Cluster) {
    let get = |who| cluster.run(&["fs", "get", "/vision/made", "-", "--cluster", &cluster.path(who)]);
    assert_eq!(get("member.toml").ok().stdout.len(), 70_000);
    get("stranger.toml").fails(1, "vision");
}

/// Without its whole copy and a piece, the largest volume can only be read from the other pieces and their parity.
fn check_stripes(cluster: &Cluster, expected: &Expected) {
    let row =
        column(cluster, "select holders from volumes where width = 4 order by bytes desc limit 1").remove(0);
    let lineup = Vec::from_iter(row.trim_matches('"').split(','));
    cluster.kill(&[lineup[0], lineup[2]]);
    let mut files = read_files(cluster, "/plain/");
    files.remove("/plain/equipped/temporary");
    assert!(files.contains_key("/plain/sizes/9500000"));
    files.iter().for_each(|(path, found)| assert_eq!(found, &expected.files[path], "{path}"));
    cluster.heal();
}

/// Each node that `keeps_bytes` must have a large file's worth, on average, until everything is deleted.
fn goes_on(cluster: &Cluster, expected: &Expected, keeps_bytes: fn(&str) -> bool) {
    cluster.heal();
    check_what_was_saved(cluster, expected);
    check_what_a_mount_has_made(cluster);
    let needs = column(cluster, "select needs from tasks where job = 'equipped' and id = 'use'").concat();
    assert!(["500", "licence", "later"].iter().all(|need| needs.contains(need)), "{needs}");
    let steer = |verb, who| cluster.run(&["job", verb, "equipped", "--cluster", &cluster.path(who)]);
    steer("cancel", "stranger.toml").fails(1, "the job belongs to submitter");
    if Path::new(&cluster.path("member.toml")).exists() {
        check_team(cluster);
        check_stripes(cluster, expected);
    }
    cluster.kill_all();
    cluster.heal();
    end_jobs(cluster, expected);
    check_needs_and_reuse(cluster);
    assert_eq!(read_files(cluster, "/plain/"), expected.files);
    let expired = "select count(*) from events where kind = 'lock_expired'";
    cluster.session().await_rows(&format!("select ({expired}), count(*) from locks"), "2|0");
    let keepers = cluster.nodes().into_iter().filter(|node| keeps_bytes(&node.name));
    let kept = Vec::from_iter(keepers.map(|node| disk_for_content(cluster, &node.name)));
    assert!(kept.iter().sum::<u64>() > (kept.len() as u64) << 20, "{kept:?}");
    delete_everything(cluster, expected);
    assert_sound(cluster);
}

/// `name` is that of a recording. Its jobs began in its own format, and end in the current one if it `is_raised`.
fn folders_go_on(name: &str, is_raised: bool) {
    let cluster = Cluster::recorded(name);
    if is_raised {
        cluster.heal();
        let is_older = !name.starts_with(&format!("format{}/", Format::CURRENT));
        assert_eq!(cluster.run(&["upgrade", "--json"]).ok().json()["raised"], is_older);
    }
    goes_on(&cluster, &expected(name), |node| node.starts_with("holder"));
}

/// The recording has the cluster's credentials, and no node's folder.
fn backup_goes_on(name: &str) {
    let cluster = Cluster::recorded(name);
    for (node, store) in ["1", "2", "3"].into_iter().zip(STORES) {
        let (config, data) = (cluster.path("store.toml"), cluster.path(store));
        let store = ["store", "--config", &config, "--node", node, "--data", &data];
        cluster.run(&[&store[..], &["--replica-threads=2", "--bootstrap"]].concat()).ok();
    }
    cluster.heal();
    // A healthy cluster may lack holders that have yet to join, and a restore stripes only over those that have.
    let keepers = cluster.nodes().iter().filter(|node| !node.name.starts_with("worker")).count();
    eventually("all holders have joined", || column(&cluster, "select holder from holders").len() == keepers);
    cluster.restore_from(&cluster).ok();
    // A restore draws the holders of each volume anew, so any one node may get little.
    goes_on(&cluster, &expected(name), |node| !node.starts_with("worker"));
}

macro_rules! tests_of {
    ($format:ident) => {
        mod $format {
            use super::*;

            #[test]
            fn a_cluster_that_was_stopped_goes_on() {
                folders_go_on(concat!(stringify!($format), "/stopped"), false);
            }

            #[test]
            fn a_cluster_that_was_killed_goes_on() {
                folders_go_on(concat!(stringify!($format), "/killed"), false);
            }

            #[test]
            fn a_cluster_that_was_killed_goes_on_after_an_upgrade() {
                folders_go_on(concat!(stringify!($format), "/killed"), true);
            }

            #[test]
            fn a_backup_goes_on() {
                backup_goes_on(concat!(stringify!($format), "/backup"));
            }
        }
    };
}

tests_of!(format12);
tests_of!(format13);
tests_of!(format14);
tests_of!(format15);
