//! Opening the real clusters of released formats. The scripts in `tests/recording` made them, and say what they hold.
//!
//! Nothing here depends on the date: the certificates are valid until 4096, and timeouts are counted in ticks.

use crate::harness::{Cluster, Outcome, STORES, eventually, files_under};
use futures::TryStreamExt;
use serde::Deserialize;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use tablestack::local::choose_ports;
use tablestack_client::growing::Value as TaskValue;
use tablestack_protocol::codec;

const RECORDINGS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests");

#[derive(Deserialize)]
pub struct Expected {
    /// The [`summary`] of each file that no `sim` task has written, once all jobs have ended.
    pub files: BTreeMap<String, String>,
    mail: BTreeMap<String, Vec<String>>,
    jobs: BTreeMap<String, ExpectedJob>,
    /// A job, a task, the summary of its standard output, and the first line of its standard error.
    logs: Vec<[String; 4]>,
    /// Queries, and their rows.
    #[serde(default)]
    answers: BTreeMap<String, Vec<String>>,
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
    /// Unpacks a recording, and moves its nodes to free ports.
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
        if let Ok(holders) = fs::read(cluster.path("holders.json")) {
            let count = serde_json::from_slice::<Vec<String>>(&holders).unwrap().len();
            let on_own_host = |(host, it): (u8, String)| it.replace("127.0.0.1", &format!("127.0.0.{host}"));
            let addresses =
                Vec::from_iter((1..).zip(choose_ports(count, folder.as_ref()).unwrap()).map(on_own_host));
            fs::write(cluster.path("holders.json"), serde_json::to_vec(&addresses).unwrap()).unwrap();
        }
        cluster
    }
}

pub fn expected(name: &str) -> Expected {
    serde_json::from_slice(&fs::read(format!("{RECORDINGS}/{name}.json")).unwrap()).unwrap()
}

pub fn column(cluster: &Cluster, query: &str) -> Vec<String> {
    cluster.run(&["sql", query, "--format=csv"]).ok().text().lines().skip(1).map(String::from).collect()
}

pub fn read_files(cluster: &Cluster, below: &str) -> BTreeMap<String, String> {
    let paths = column(cluster, &format!("select path from files where path like '{below}%'"));
    paths.into_iter().map(|path| (path.clone(), summary(&cluster.get(&path)))).collect()
}

/// The disk that a store or a holder takes for the bytes of files, messages, logs and values.
pub fn disk_for_content(cluster: &Cluster, store: &str) -> u64 {
    let data = cluster.node(store).data;
    let is_rows = |file: &Path| ["logs", "checkpoints"].iter().any(|it| file.starts_with(data.join(it)));
    let files = files_under(&data).into_iter().filter(|file| !is_rows(file) && file.parent() != Some(&data));
    files.filter_map(|file| file.metadata().ok()).map(|it| it.blocks() * 512).sum()
}

pub fn check_what_was_saved(cluster: &Cluster, expected: &Expected) {
    let states = expected.jobs.iter().map(|(name, job)| format!("{name},{}", job.was));
    assert_eq!(column(cluster, "select job, state from jobs order by job"), Vec::from_iter(states));
    let waiting = column(cluster, "select bytes from messages where job = 'sim-wide' order by seq");
    assert_eq!(waiting, ["0", "64", "20000"]);
    for [job, task, stdout, stderr] in &expected.logs {
        let log = cluster.run(&["task", "log", job, task]).ok();
        assert!(summary(&log.stdout) == *stdout && log.stderr.contains(stderr), "{job} {task}: {log:?}");
    }
    expected.answers.iter().for_each(|(query, rows)| assert_eq!(&column(cluster, query), rows, "{query}"));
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

/// The recording names the folder, so the tests take turns with it.
fn end_export(cluster: &Cluster) {
    let (folder, turn) = (Path::new("/tmp/tablestack-recorded-export"), fs::File::open("/tmp").unwrap());
    turn.lock().unwrap();
    let _ = fs::remove_dir_all(folder);
    fs::create_dir(folder).unwrap();
    let worker = cluster.start_worker(&["--slots=1", &format!("--outside=file://{}/", folder.display())]);
    cluster.run(&["job", "resume", "exporting"]).ok();
    cluster.run(&["job", "wait", "exporting"]).ok();
    let files = ["out/a", "out/b", "file"].map(|name| fs::read_to_string(folder.join(name)).unwrap());
    assert_eq!(files, ["1\n", "2\n", "3\n"]);
    drop(worker);
    fs::remove_dir_all(folder).unwrap();
}

pub fn end_jobs(cluster: &Cluster, expected: &Expected) {
    // Its functions would need Python on the worker.
    cluster.run(&["job", "cancel", "waiting-functions"]).ok();
    cluster.run(&["job", "retry", "failed"]).ok();
    if expected.jobs.contains_key("steered") {
        assert_eq!(
            column(cluster, "select job from jobs where paused order by job"),
            ["exporting", "steered"]
        );
        cluster.run(&["job", "resume", "steered"]).ok();
        end_export(cluster);
    }
    // Its submitter was killed in the middle of the file.
    cluster.run(&["submit", &cluster.path("sim-dependent.jsonl"), "--name=sim-dependent"]).ok();
    cluster
        .with_client(async |client| Ok(client.jobs().close(client.jobs().get("growing").await?.id).await?));
    let _worker =
        cluster.start_worker(&["--slots=256", "--memory=8G", "--resource=licence=2", "--label=later"]);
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

pub fn delete_everything(cluster: &Cluster, expected: &Expected) {
    expected.jobs.keys().for_each(|name| _ = cluster.run(&["job", "rm", name]).ok());
    expected.mail.keys().for_each(|name| _ = cluster.run(&["mail", "rm", name]).ok());
    delete_all_files(cluster);
}

pub fn delete_all_files(cluster: &Cluster) {
    for top in column(cluster, "select path from directories where path like '/_%' and path not like '/%/%'")
    {
        cluster.run(&["fs", "rm", &top, "--recursive"]).ok();
    }
    // The upload that was under way takes half a minute to be given up.
    eventually("the disk has come back", || {
        cluster.nodes().iter().all(|node| disk_for_content(cluster, &node.name) < 64 << 10)
    });
    assert_eq!(column(cluster, "select count(*) from sys.blobs"), ["0"]);
    assert_eq!(column(cluster, "select count(*) from sys.blocks"), ["0"]);
}

pub fn assert_sound(cluster: &Cluster) {
    cluster.await_health();
    assert_eq!(column(cluster, "select detail from events where kind = 'invariant_broken'"), [""; 0]);
    for log in cluster.nodes().iter().map(|node| cluster.log(&node.name)) {
        assert!(!log.contains("ERROR"), "{log}");
    }
}

pub fn goes_on_whole(cluster: &Cluster, expected: &Expected) {
    cluster.heal();
    check_what_was_saved(cluster, expected);
    // Now the logs have entries of both formats.
    cluster.kill_all();
    cluster.heal();
    end_jobs(cluster, expected);
    assert_eq!(read_files(cluster, "/plain/"), expected.files);
    assert!(STORES.iter().all(|store| disk_for_content(cluster, store) > 10 << 20));
    delete_everything(cluster, expected);
    assert_sound(cluster);
}
