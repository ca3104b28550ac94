//! Metrics, with Debian's Prometheus, which `scripts/test` installs; and logs.

use super::{get, send};
use crate::driving::Background;
use crate::harness::{Cluster, Outcome, STORES, eventually};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn read(path: &str) -> String {
    fs::read_to_string(format!("{ROOT}/{path}")).unwrap()
}

fn promtool(arguments: &[&str], input: &str) -> Outcome {
    let outcome = Outcome::of(Command::new("promtool").args(arguments).current_dir(ROOT), input.as_bytes());
    assert_eq!(outcome.code, Some(0), "{}{}", outcome.text(), outcome.stderr);
    outcome
}

fn scrape(cluster: &Cluster) -> [String; 3] {
    let password = cluster.observers_password();
    STORES.map(|store| get(&cluster.http(store), "/metrics", &password).body)
}

/// Over all stores and partitions.
fn sum(scrapes: &[String], name: &str) -> f64 {
    let samples = scrapes.iter().flat_map(|text| text.lines()).filter_map(|line| line.rsplit_once(' '));
    let own = samples.filter(|(series, _)| series.split('{').next() == Some(&format!("tablestack_{name}")));
    own.map(|(_, value)| value.parse::<f64>().unwrap()).sum()
}

fn names_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    words.filter(|word| word.starts_with("tablestack_")).collect()
}

fn run_night(cluster: &Cluster) -> Value {
    let night = cluster.run(&["generate", "night", "--tasks=2000", "--seed=1"]).ok().stdout;
    cluster.run_with_input(&["run", "-", "--name=night", "--json"], &night).ok().json()
}

#[test]
fn metrics_are_valid_documented_and_count_each_task_once_for_ever() {
    let cluster = Cluster::start(&[]);
    let report = run_night(&cluster);
    let expected = ["done", "done", "messages", "file_bytes"].map(|field| report[field].as_f64().unwrap());
    let counted = || {
        let scrapes = scrape(&cluster);
        ["tasks_done_total", "task_wait_seconds_count", "messages_total", "file_bytes_total"]
            .map(|name| sum(&scrapes, name))
    };
    eventually("the counters agree with the job", || counted() == expected);
    let seconds = "select sum(done), sum(messages), max(busy) > 0 from activity";
    cluster.session().await_rows(seconds, &format!("{}|{}|t", report["done"], report["messages"]));

    cluster.run(&["job", "rm", "night"]).ok();
    cluster.kill(&STORES);
    cluster.heal();
    eventually("they have outlived the job and the stores", || counted() == expected);
    eventually("the rest is as it should be", || {
        let scrapes = scrape(&cluster);
        let sum = |name| sum(&scrapes, name);
        let timed = ["commit_seconds_sum", "fsync_seconds_sum", "memory_bytes", "disk_free_bytes"];
        timed.iter().all(|name| sum(name) > 0.0)
            && 3.0 * sum("replica_leader") == sum("map_partitions")
            && [sum("slots"), sum("slots_busy"), sum("outbox_bytes")] == [128.0, 0.0, 0.0]
            && sum("replica_lag_seconds") < sum("map_partitions")
    });

    let scrapes = scrape(&cluster);
    scrapes.iter().for_each(|text| drop(promtool(&["check", "metrics"], text)));
    let (all, manual) = (scrapes.concat(), read("docs/monitoring.md"));
    for (name, help) in
        all.lines().filter_map(|line| line.strip_prefix("# HELP tablestack_")?.split_once(' '))
    {
        assert!(manual.contains(&format!("| `{name}` | {help} |")), "docs/monitoring.md lacks {name}");
    }
    let used = read("deploy/alerts.yml") + &read("deploy/grafana.json");
    assert_eq!(&names_in(&used) - &names_in(&all), BTreeSet::new());
}

#[test]
fn the_counter_of_reruns_does_not_fall_when_a_worker_returns_its_reserve() {
    let cluster = Cluster::start(&["--workers=1", "--slots=1"]);
    // The short tasks earn the worker a reserve, which then waits too long behind a long one.
    let sleep_ms = |n| if n % 100 == 80 { 1500 } else { 1 };
    let task =
        |n| json!({"id": format!("{n}"), "group": "all", "sim": {"reads": ["/in"], "sleep_ms": sleep_ms(n)}});
    cluster.with_job("run", "job", (0..300).map(task)).fails(1, "failed");
    cluster.put("/in", b"here at last");
    cluster.run(&["job", "retry", "job"]).ok();

    let mut latest = BTreeMap::new();
    eventually("each task has had its one rerun", || {
        let scrapes = scrape(&cluster);
        for (store, text) in STORES.iter().zip(&scrapes) {
            let samples = text.lines().filter_map(|line| line.strip_prefix("tablestack_task_reruns_total"));
            for (labels, value) in samples.filter_map(|sample| sample.split_once(' ')) {
                let now: u64 = value.parse().unwrap();
                let before = latest.insert((store, labels.to_string()), now).unwrap_or(0);
                assert!(before <= now, "{labels} fell from {before} to {now} on {store}");
            }
        }
        ["tasks_done_total", "task_reruns_total"].map(|name| sum(&scrapes, name)) == [300.0; 2]
    });
}

#[test]
fn the_alerts_fire_when_they_should() {
    promtool(&["check", "rules", "--lint-fatal", "deploy/alerts.yml"], "");
    promtool(&["test", "rules", "crates/cli/tests/cluster/web/alerts_test.yml"], "");
}

/// Store `a` leads a partition, and leads it again after `b` has done 600 of its tasks.
#[test]
fn grafana_counts_the_work_of_a_partition_once_though_its_leadership_returns() {
    let grafana: Value = serde_json::from_str(&read("deploy/grafana.json")).unwrap();
    let targets =
        grafana["panels"].as_array().unwrap().iter().flat_map(|it| it["targets"].as_array().unwrap());
    let queries = Vec::from_iter(targets.map(|it| it["expr"].as_str().unwrap()));
    let tests = ["tasks_done", "tasks_submitted", "task_reruns", "messages", "file_bytes"].map(|name| {
        let name = format!("tablestack_{name}_total");
        let query = queries.iter().find(|it| it.contains(&name)).unwrap();
        let query = query.replace("$job", "j").replace("$__rate_interval", "5m");
        let series = |store, values| serde_json::json!({"series": format!("{name}{{job='j',partition='1',instance='{store}'}}"), "values": values});
        serde_json::json!({
            "interval": "5s",
            "input_series": [series("a", "1000x20 stale _x18 1600x20"), series("b", "_x21 1000+30x19 stale")],
            "promql_expr_test": [{"expr": format!("round(300 * {query}, 100)"), "eval_time": "5m", "exp_samples": [{"labels": "{}", "value": 600}]}],
        })
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, serde_json::json!({ "tests": tests }).to_string()).unwrap();
    promtool(&["test", "rules", file.path().to_str().unwrap()], "");
}

struct Prometheus {
    address: String,
    _process: Background,
}

impl Prometheus {
    /// With the configuration in `deploy`, and the commands in the manual.
    fn watching(cluster: &Cluster) -> Prometheus {
        let targets = json!(STORES.map(|store| cluster.http(store))).to_string();
        let config = read("deploy/prometheus.yml").replace("10s", "1s");
        let config = format!("{}targets: {targets}\n", config.rsplit_once("targets: ").unwrap().0);
        fs::write(cluster.path("prometheus.yml"), config).unwrap();
        fs::write(cluster.path("alerts.yml"), read("deploy/alerts.yml")).unwrap();
        fs::write(cluster.path("tablestack-password"), cluster.observers_password()).unwrap();
        fs::write(
            cluster.path("tablestack-authority.pem"),
            cluster.run(&["dashboard", "--authority"]).ok().stdout,
        )
        .unwrap();
        // No other test uses this address, so the port stays free until Prometheus takes it.
        let address = TcpListener::bind("127.0.0.3:0").unwrap().local_addr().unwrap().to_string();
        let mut command = Command::new("prometheus");
        command.args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            "--web.listen-address",
            &address,
        ]);
        let process = Background::start(command.current_dir(cluster.path("")).stderr(Stdio::null()));
        eventually("Prometheus listens", || TcpStream::connect(&address).is_ok());
        Prometheus { address, _process: process }
    }

    fn finds(&self, query: &str) -> bool {
        let query: String = query.bytes().map(|byte| format!("%{byte:02x}")).collect();
        let reply =
            send(&self.address, format!("GET /api/v1/query?query={query} HTTP/1.0\r\n\r\n").as_bytes());
        assert_ne!(reply.status, 400, "{}", reply.body);
        reply.status == 200 && !reply.json()["data"]["result"][0].is_null()
    }
}

#[test]
fn prometheus_scrapes_over_tls_fills_every_grafana_panel_and_sees_a_lost_majority() {
    let cluster = Cluster::start(&[]);
    let prometheus = Prometheus::watching(&cluster);
    eventually("it scrapes every store", || prometheus.finds("sum(up) == 3"));
    run_night(&cluster);
    let grafana: Value = serde_json::from_str(&read("deploy/grafana.json")).unwrap();
    for target in
        grafana["panels"].as_array().unwrap().iter().flat_map(|it| it["targets"].as_array().unwrap())
    {
        let query =
            target["expr"].as_str().unwrap().replace("$job", "tablestack").replace("$__rate_interval", "1m");
        eventually(&query, || prometheus.finds(&query));
    }
    let alert = r#"ALERTS{alertname="TablestackPartitionDown"}"#;
    eventually("all partitions are seen to be up", || !prometheus.finds(alert));
    cluster.kill(&["store-1", "store-2"]);
    eventually("the alert is raised", || prometheus.finds(alert));
}

/// An election is worth a line, and a loaded machine may have one at any time. So is a worker's giving up on
/// a partition that has had one.
#[test]
fn logs_can_be_json_and_say_nothing_of_work_that_goes_well() {
    let cluster = Cluster::unstarted();
    let mut up = cluster.command(&[
        "up",
        "--dir",
        &cluster.path(""),
        "--partitions=4",
        "--replica-threads=2",
        "--disk-reserve=16M",
    ]);
    Outcome::of(up.env("TABLESTACK_LOG_FORMAT", "json"), &[]).ok();
    let lines = || {
        let logs = cluster.nodes().iter().map(|node| cluster.log(&node.name)).collect::<String>();
        let lines = logs.lines().map(|line| serde_json::from_str::<Value>(line).expect(line));
        let (elections, lines): (Vec<_>, Vec<_>) =
            lines.partition(|line| line["target"].as_str().unwrap().starts_with("tablestack_replica"));
        without_moves_due_to(&elections, lines)
    };
    eventually("the workers have started", || {
        lines().iter().filter(|line| line["message"] == "working").count() == 4
    });
    let before = lines();
    assert!(before.iter().any(|line| line["message"] == "listening"
        && line["level"] == "INFO"
        && line["replica_threads"].is_u64()));
    run_night(&cluster);
    scrape(&cluster);
    cluster.session().query("select count(*) from tasks");
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(lines(), before);
}

/// Leaves out the two lines of a worker that has left a partition whose leader changed about then.
fn without_moves_due_to(elections: &[Value], lines: Vec<Value>) -> Vec<Value> {
    let time = |line: &Value| line["time"].as_str().unwrap().parse::<jiff::Timestamp>().unwrap();
    let is_explained = |line: &Value| {
        let is_near = |it: &&Value| time(it).duration_until(time(line)).abs().as_secs() < 10;
        line["message"] == "gets no answer; takes its free slots elsewhere"
            && elections
                .iter()
                .filter(is_near)
                .any(|it| it["message"] == "no longer leading" && it["partition"] == line["partition"])
    };
    let (mut lines, mut kept) = (lines.into_iter().peekable(), Vec::new());
    while let Some(line) = lines.next() {
        if is_explained(&line) {
            lines.next_if(|next| next["message"] == "has lost a session, and so takes this new name");
        } else {
            kept.push(line);
        }
    }
    kept
}
