//! Real clusters of format 11 are opened whole. `tests/format11/record.py` made them, and says what they hold.
//!
//! Nothing here depends on the date: the certificates are valid until 4096, and timeouts are counted in ticks.

use crate::harness::{Cluster, Outcome, STORES, eventually, files_under};
use crate::nodes::contents;
use crate::recovery::rebuild_from;
use futures::TryStreamExt;
use serde::Deserialize;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use tablestack::local::choose_ports;
use tablestack_client::growing::Value as TaskValue;
use tablestack_protocol::codec;

const RECORDINGS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format11");

#[derive(Deserialize)]
struct Expected {
    /// The [`summary`] of each file that no `sim` task has written, once all jobs have ended.
    files: BTreeMap<String, String>,
    mail: BTreeMap<String, Vec<String>>,
    jobs: BTreeMap<String, ExpectedJob>,
    /// A job, a task, the summary of its standard output, and the first line of its standard error.
    logs: Vec<[String; 4]>,
}

#[derive(Deserialize)]
struct ExpectedJob {
    was: String,
    ends: BTreeMap<String, Value>,
}

fn summary(content: &[u8]) -> String {
    format!("{} bytes, CRC-32 {:08x}", content.len(), codec::checksum(content))
}

impl Cluster {
    /// Unpacks a recording, and moves its stores to free ports.
    pub fn recorded(name: &str) -> Cluster {
        let cluster = Cluster::unstarted();
        let (archive, folder) = (format!("{RECORDINGS}/{name}.tar.xz"), cluster.path(""));
        Outcome::of(Command::new("tar").args(["xJf", &archive, "--no-same-owner", "-C", &folder]), &[]).ok();
        let (old, new) =
            (cluster.access("access.toml").stores, choose_ports(STORES.len(), folder.as_ref()).unwrap());
        for file in files_under(folder.as_ref()).iter().filter(|it| it.extension() == Some("toml".as_ref())) {
            let text = fs::read_to_string(file).unwrap();
            fs::write(file, old.iter().zip(&new).fold(text, |text, (old, new)| text.replace(old, new)))
                .unwrap();
        }
        cluster
    }
}

fn expected(name: &str) -> Expected {
    serde_json::from_slice(&fs::read(format!("{RECORDINGS}/{name}.json")).unwrap()).unwrap()
}

fn column(cluster: &Cluster, query: &str) -> Vec<String> {
    cluster.run(&["sql", query, "--format=csv"]).ok().text().lines().skip(1).map(String::from).collect()
}

fn read_files(cluster: &Cluster, below: &str) -> BTreeMap<String, String> {
    let paths = column(cluster, &format!("select path from files where path like '{below}%'"));
    paths.into_iter().map(|path| (path.clone(), summary(&cluster.get(&path)))).collect()
}

/// The disk that a store takes for the bytes of files, messages, logs and values.
fn disk_for_content(cluster: &Cluster, store: &str) -> u64 {
    let data = cluster.node(store).data;
    let is_rows = |file: &Path| ["logs", "checkpoints"].iter().any(|it| file.starts_with(data.join(it)));
    let files = files_under(&data).into_iter().filter(|file| !is_rows(file) && file.parent() != Some(&data));
    files.filter_map(|file| file.metadata().ok()).map(|it| it.blocks() * 512).sum()
}

fn check_what_was_saved(cluster: &Cluster, expected: &Expected) {
    let states = expected.jobs.iter().map(|(name, job)| format!("{name},{}", job.was));
    assert_eq!(column(cluster, "select job, state from jobs order by job"), Vec::from_iter(states));
    let waiting = column(cluster, "select bytes from messages where job = 'sim-wide' order by seq");
    assert_eq!(waiting, ["0", "64", "20000"]);
    for [job, task, stdout, stderr] in &expected.logs {
        let log = cluster.run(&["task", "log", job, task]).ok();
        assert!(summary(&log.stdout) == *stdout && log.stderr.contains(stderr), "{job} {task}: {log:?}");
    }
    cluster.run(&["fs", "stat", "/plain/empty"]).ok();
    cluster.run(&["fs", "ls", "--cluster", &cluster.path("revoked.toml")]).fails(1, "revoked");
    cluster.with_client(async |client| {
        for (name, letters) in &expected.mail {
            let delivery = client.mailbox(name).peek(100).await?;
            assert_eq!(delivery.state, format!("state of {name}"));
            let found = delivery.letters.iter().map(|it| format!("{}: {}", it.sender, summary(&it.body)));
            assert_eq!(&Vec::from_iter(found), letters);
        }
        let ended = client.jobs().ending(&client.jobs().get("growing").await?, "value").await?;
        let Some(TaskValue::Large(value)) = ended.and_then(|it| it.value) else {
            panic!("the value is gone")
        };
        let pickle = client.stream_value(value).try_collect::<Vec<_>>().await?.concat();
        assert!(String::from_utf8_lossy(&pickle).contains(&format!("a value{}", "v".repeat(199_993))));
        Ok(())
    });
}

fn end_jobs(cluster: &Cluster, expected: &Expected) {
    // Its functions would need Python on the worker.
    cluster.run(&["job", "cancel", "waiting-functions"]).ok();
    cluster.run(&["job", "retry", "failed"]).ok();
    // Its submitter was killed in the middle of the file.
    cluster.run(&["submit", &cluster.path("sim-dependent.jsonl"), "--name=sim-dependent"]).ok();
    cluster
        .with_client(async |client| Ok(client.jobs().close(client.jobs().get("growing").await?.id).await?));
    let _worker = cluster.start_worker(&["--slots=256"]);
    for (name, job) in &expected.jobs {
        let report = cluster.run(&["job", "wait", name, "--json"]).json();
        assert!(job.ends.iter().all(|(key, value)| report[key] == *value), "{report} is not {:?}", job.ends);
        if name.starts_with("sim-") {
            // This also reads all its files.
            let file = cluster.path(&format!("{name}.jsonl"));
            cluster.run(&["verify", &file, "--name", name, "--allow-reruns"]).ok();
        }
    }
}

fn delete_everything(cluster: &Cluster, expected: &Expected) {
    assert!(STORES.iter().all(|store| disk_for_content(cluster, store) > 10 << 20));
    expected.jobs.keys().for_each(|name| _ = cluster.run(&["job", "rm", name]).ok());
    expected.mail.keys().for_each(|name| _ = cluster.run(&["mail", "rm", name]).ok());
    delete_all_files(cluster);
}

fn delete_all_files(cluster: &Cluster) {
    for top in column(cluster, "select path from directories where path like '/_%' and path not like '/%/%'")
    {
        cluster.run(&["fs", "rm", &top, "--recursive"]).ok();
    }
    // The upload that was under way takes half a minute to be given up.
    eventually("the disk has come back", || {
        STORES.iter().all(|store| disk_for_content(cluster, store) < 64 << 10)
    });
    assert_eq!(column(cluster, "select count(*) from sys.blobs"), ["0"]);
    assert_eq!(column(cluster, "select count(*) from sys.blocks"), ["0"]);
}

fn assert_sound(cluster: &Cluster) {
    cluster.await_health();
    assert_eq!(column(cluster, "select detail from events where kind = 'invariant_broken'"), [""; 0]);
    for log in STORES.map(|store| cluster.log(store)) {
        assert!(!log.contains("ERROR"), "{log}");
    }
}

fn goes_on_whole(cluster: &Cluster, expected: &Expected) {
    cluster.heal();
    check_what_was_saved(cluster, expected);
    // Now the logs have entries of both formats.
    cluster.kill_all();
    cluster.heal();
    end_jobs(cluster, expected);
    assert_eq!(read_files(cluster, "/plain/"), expected.files);
    delete_everything(cluster, expected);
    assert_sound(cluster);
}

#[test]
fn a_cluster_that_was_stopped_goes_on() {
    goes_on_whole(&Cluster::recorded("stopped"), &expected("stopped"));
}

#[test]
fn a_cluster_that_was_killed_goes_on() {
    goes_on_whole(&Cluster::recorded("killed"), &expected("killed"));
}

#[test]
fn the_backup_of_an_upgraded_cluster_goes_on() {
    let (old, expected) = (Cluster::recorded("killed"), expected("killed"));
    old.heal();
    old.take_backup();
    old.kill_all();
    let refusal = Cluster::start(&["--stores=1", "--workers=0"]).restore_from(&old).stderr;
    let advised = refusal.split_once("make a new cluster with ").unwrap().1.replace("s ", "s=");
    let new =
        Cluster::start(&Vec::from_iter(advised.split_whitespace().chain(["--stores=1", "--workers=0"])));
    new.restore_from(&old).ok();
    let found = read_files(&new, "/plain/");
    assert!(found.contains_key("/plain/on-two-stores") && found.contains_key("/plain/sizes/9500000"));
    assert!(found.iter().all(|(path, content)| expected.files.get(path) == Some(content)), "{found:?}");
}

#[test]
fn a_store_that_loses_its_disk_during_the_upgrade_catches_up() {
    let cluster = Cluster::recorded("killed");
    fs::remove_dir_all(cluster.path("store-2")).unwrap();
    goes_on_whole(&cluster, &expected("killed"));
}

/// The recording killed store-1 first, so its log and its segments lack the last large file.
#[test]
fn kills_during_the_upgrade_lose_nothing_and_a_store_that_lagged_gets_every_block() {
    let cluster = Cluster::recorded("killed");
    let has_volumes =
        |store: &&str| !files_under(cluster.path(&format!("{store}/volumes")).as_ref()).is_empty();
    let answers =
        |query| cluster.run(&["sql", query, "--format=csv", "--timeout=5"]).text().lines().count() > 1;
    let steps: [&dyn Fn() -> bool; 4] = [
        &|| STORES.iter().any(has_volumes),
        &|| STORES.iter().all(has_volumes),
        &|| cluster.status()["volumes"]["count"].as_u64() > Some(0),
        &|| answers("select volume from volumes where copies > 0"),
    ];
    for has_come in steps {
        let _killed_when_dropped =
            [1, 2, 3].map(|node| cluster.start_store_on(node, &format!("store-{node}")));
        eventually("the upgrade has come to its next step", has_come);
    }
    cluster.heal();
    assert_eq!(column(&cluster, "select distinct copies from volumes"), ["3"]);
    rebuild_from(&cluster, "store-1");
    let (found, expected) = (read_files(&cluster, "/plain/"), expected("killed").files);
    assert!(found.contains_key("/plain/on-two-stores") && found.contains_key("/plain/sizes/9500000"));
    assert!(found.iter().all(|(path, content)| expected.get(path) == Some(content)), "{found:?}");
}

/// Its map, its tasks' work and its waiting messages are still encoded as in format 8, and so are its checksums.
#[test]
fn a_cluster_that_began_in_format_8_goes_on() {
    goes_on_whole(&Cluster::recorded("upgraded"), &expected("upgraded"));
}

#[test]
fn a_cluster_that_is_still_in_format_8_is_refused_untouched() {
    let cluster = Cluster::recorded("format8");
    let folders = || STORES.map(|store| contents(&cluster.path(store)));
    let (before, advice) = (folders(), "open it once with the build of commit 4637c3a");
    let (config, data) = (cluster.path("store.toml"), cluster.path("store-1"));
    cluster.run(&["store", "--config", &config, "--data", &data, "--node=1"]).fails(1, advice);
    cluster.up_with(&[]).fails(1, advice);
    assert!(folders() == before);
}

/// The recovery has left some files two names, and has kept bytes that have no name.
#[test]
fn a_cluster_that_has_had_an_unsafe_recovery_is_repaired_and_keeps_every_file() {
    let cluster = Cluster::recorded("recovered");
    cluster.heal();
    let (found, before) = (read_files(&cluster, "/"), expected("recovered").files);
    assert!(found.iter().all(|(path, content)| before.get(path) == Some(content)), "{found:?}");
    assert_eq!(BTreeSet::from_iter(found.values()), BTreeSet::from_iter(before.values()));
    assert!(cluster.status()["repair"]["bytes_freed"].as_u64() > Some(0));
    assert_eq!(column(&cluster, "select inode from directories group by 1 having count(*) > 1"), [""; 0]);
    delete_all_files(&cluster);
    cluster.session().await_rows("select count(*) from sys.names", "0");
    assert_sound(&cluster);
}
