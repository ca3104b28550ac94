//! Teams, and steering a job that runs.

use crate::driving::FOR_EVER;
use crate::harness::{Cluster, Outcome, eventually};
use serde_json::json;

fn run_as(cluster: &Cluster, who: &str, arguments: &[&str]) -> Outcome {
    cluster.run(&[&["--cluster", &cluster.path(&format!("{who}.toml"))], arguments].concat())
}

#[test]
fn a_job_is_paused_given_a_priority_cancelled_and_retried() {
    let cluster = Cluster::start(&["--workers=0"]);
    let tasks = [
        json!({"id": "first", "sim": {"writes": [{"path": "/made", "bytes": 1}]}}),
        json!({"id": "second", "after": ["first"], "labels": ["late"], "sim": {"reads": ["/made"]}}),
        json!({"id": "third", "after": ["second"], "sim": {}}),
    ];
    cluster.with_job("submit", "job", tasks).ok();
    assert_eq!(cluster.run(&["job", "pause", "job", "--json"]).ok().json()["paused"], true);
    let _worker = cluster.start_worker(&[]);
    cluster.with_job("run", "other", [json!({"id": "task", "sim": {}})]).ok();
    assert_eq!(cluster.explain("job", "first")["waits_for"], "its job to be resumed");
    cluster.run(&["job", "priority", "job", "101"]).fails(2, "101");
    cluster.run(&["job", "priority", "job", "-7"]).ok();
    let mut session = cluster.session();
    assert_eq!(session.query("select count(*) from tasks where priority = -7"), "3");
    assert_eq!(session.query("select job from jobs where paused and priority = -7"), "job");

    cluster.run(&["sql", "call resume_job('job')"]).ok();
    cluster.await_state("job", "second", "ready");
    cluster.run(&["job", "cancel", "job"]).ok();
    cluster.run(&["job", "pause", "job"]).fails(1, "the job is cancelled");
    let _late = cluster.start_worker(&["--label=late", "--name=late"]);
    cluster.run(&["job", "retry", "job"]).ok();
    let report = cluster.run(&["job", "wait", "job", "--json"]).ok().json();
    assert_eq!([&report["done"], &report["reruns"]], [3, 0]);
    let admin = cluster.access("access.toml").credential().unwrap();
    assert_eq!(
        session.query(&format!("select kind from events where detail = 'paused by {admin}'")),
        "job_steered"
    );
}

#[test]
fn a_team_has_members_and_keeps_to_its_ceilings() {
    let cluster = Cluster::start(&["--workers=2", "--slots=4"]);
    cluster.run(&["credentials", "issue", "observer", "eve", "--team=vision"]).fails(2, "only a submitter");
    cluster.run(&["credentials", "issue", "submitter", "ann", "--team=vision"]).ok();
    cluster.run(&["credentials", "issue", "submitter", "bob"]).ok();
    run_as(&cluster, "ann", &["team", "set", "vision", "--weight=9"]).fails(1, "may not change the cluster");
    cluster.run(&["team", "set", "a b"]).fails(2, "letters");
    cluster.run(&["team", "set", "vision", "--weight=2", "--priority", "-1"]).ok();
    cluster.run(&["team", "set", "vision", "--slots=3"]).ok();
    let listed = json!([{"team": "vision", "weight": 2, "max_slots": 3, "max_priority": -1, "max_bytes": null, "directory": null, "members": 1}]);
    assert_eq!(run_as(&cluster, "bob", &["team", "list", "--json"]).ok().json(), listed);

    let line = |id| format!("{}\n", json!({"id": format!("t{id}"), "sim": {"sleep_ms": FOR_EVER}}));
    std::fs::write(cluster.path("long.jsonl"), String::from_iter((0..20).map(line))).unwrap();
    run_as(&cluster, "ann", &["submit", &cluster.path("long.jsonl"), "--name=hers"]).ok();
    run_as(&cluster, "ann", &["job", "priority", "hers", "0"])
        .fails(1, "team vision may use priorities up to -1");
    run_as(&cluster, "bob", &["job", "pause", "hers"]).fails(1, "belongs to");
    let mut session = cluster.session();
    eventually("the team holds its slots", || session.query("select slots from teams") == "3");
    run_as(&cluster, "bob", &["run", "--name=his", "--from", r#"echo '{"id":"a","sim":{}}'"#]).ok();
    assert_eq!(session.query("select sum(running) from jobs where team = 'vision'"), "3");
    cluster.run(&["team", "set", "vision", "--slots=none"]).ok();
    eventually("the team holds all slots", || session.query("select slots from teams") == "8");
}

#[test]
fn tasks_start_only_where_their_scratch_room_is_free() {
    let cluster = Cluster::start(&["--workers=1", "--slots=8", "--disk=100M"]);
    let task = |id, disk_mb| json!({"id": id, "disk_mb": disk_mb, "sim": {"sleep_ms": FOR_EVER}});
    cluster.with_job("submit", "huge", [task("a", 101)]).ok();
    eventually("it is explained", || cluster.explain("huge", "a").to_string().contains("101 MB of disk"));
    cluster.with_job("submit", "job", ["a", "b", "c", "d"].map(|id| task(id, 40))).ok();
    let mut session = cluster.session();
    eventually("two run", || session.query("select busy_disk_mb from workers") == "80");
    let running = session.query("select min(task) from leases");
    cluster.run(&["task", "cancel", "job", &running]).ok();
    eventually("a third starts", || session.query("select sum(attempts) from tasks") == "3");
    assert_eq!(session.query("select count(*) from leases"), "2");
}

#[test]
fn commands_and_refusals_are_events_with_who_asked_and_repeats_are_not() {
    let cluster = Cluster::with_teams(&["--workers=0"]);
    cluster.with_job("submit", "job", [json!({"id": "task", "sim": {}})]).ok();
    let [admin, bob] = ["access.toml", "bob.toml"].map(|it| cluster.access(it).credential().unwrap());
    cluster.run(&["credentials", "revoke", "cy"]).ok();
    cluster.run(&["sql", "call pause_job('job')"]).ok();
    for _ in 0..5 {
        run_as(&cluster, "bob", &["team", "set", "speech", "--weight=9"]).fails(1, "may not");
        run_as(&cluster, "bob", &["job", "cancel", "job"]).fails(1, "belongs to");
        run_as(&cluster, "bob", &["sql", "call cancel_job('job')"]).fails(1, "belongs to");
    }
    let mut session = cluster.session();
    let commands = "select string_agg(detail, ', ' order by at) from events where kind = 'command'";
    assert_eq!(session.query(commands), format!("revoked by {admin}, called by {admin}"));
    let of_bob = format!("from events where kind = 'refused' and subject = '{bob}'");
    eventually("each reason is there", || {
        session.query(&format!("select count(distinct split_part(detail, ' (', 1)) {of_bob}")) == "3"
    });
    assert!(session.query(&format!("select count(*) {of_bob}")).parse::<u32>().unwrap() < 15);
}
