//! Tasks that are far larger than a call: those that a job file allows, and those that no store has room for.

use crate::harness::*;
use serde_json::{Value, json};
use tablestack_protocol::limits::INLINE_BODY_BYTES;

fn long_path(kind: &str, number: usize) -> String {
    format!("/{}/{kind}/{number:0250}", "d".repeat(250))
}

#[test]
fn a_line_with_long_lists_of_long_names_gives_the_right_digest() {
    const ENTRIES: usize = 5_000;
    let cluster = Cluster::start(&["--slots=1024"]);
    let id = |kind: &str, number: usize| format!("{kind}{number:0190}");
    let list = |entry: &dyn Fn(usize) -> Value| (0..ENTRIES).map(entry).collect::<Vec<_>>();
    let write = |kind, n| json!({"path": long_path(kind, n), "bytes": 3});
    let giant = json!({"id": "giant", "after": list(&|n| id("before", n).into()), "sim": {
        "reads": list(&|n| long_path("in", n).into()),
        "writes": list(&|n| write("out", n)),
        "sends": list(&|n| json!({"to": id("after", n), "bytes": 8})),
        "renames": list(&|n| json!({"from": long_path("out", n), "to": long_path("moved", n)})),
        "deletes": list(&|n| long_path("in", n).into()),
    }});
    let before = list(&|n| json!({"id": id("before", n), "sim": {"writes": [write("in", n)]}}));
    let after = list(
        &|n| json!({"id": id("after", n), "after": ["giant"], "messages": 1, "sim": {"reads": [long_path("moved", n)]}}),
    );
    cluster.with_job("run", "long", [vec![giant], before, after].concat()).ok();
    cluster.verify("long");
}

/// A store takes no call with so many parts of paths, so the worker must cut its reports by those too.
#[test]
fn a_task_that_makes_very_deep_trees_is_not_refused() {
    let cluster = Cluster::start(&[]);
    let writes: Vec<_> =
        (0..150).map(|n| json!({"path": format!("/{n}{}", "/d".repeat(1000)), "bytes": 1})).collect();
    cluster.with_job("run", "deep", [json!({"id": "deep", "sim": {"writes": writes}})]).ok();
    cluster.verify("deep");
}

#[test]
fn runaways_fail_alone_and_the_stores_stay_within_their_memory() {
    const MEMORY_LIMIT: u64 = 400 << 20;
    const SENDS: usize = 400_000;
    let cluster = Cluster::start(&["--partitions=2", &format!("--memory-limit={MEMORY_LIMIT}")]);
    let sends = vec![json!({"to": "sink", "bytes": INLINE_BODY_BYTES}); SENDS];
    let runaway = |id| json!({"id": id, "group": id, "sim": {"sends": sends}});
    let sink = json!({"id": "sink", "messages": 3 * SENDS, "collect": {}});
    let tasks = [runaway("a"), runaway("b"), runaway("c"), sink, json!({"id": "modest", "sim": {}})];
    let report = cluster.with_job("run", "runaways", tasks).json();
    assert_eq!([&report["done"], &report["failed"], &report["skipped"]], [1, 3, 1]);
    assert!(cluster.explain("runaways", "a").to_string().contains("--memory-limit"));
    for store in STORES {
        // The limit is 70% of the machine, unless it is given.
        assert!(peak_memory(cluster.node(store).pid.unwrap()) < MEMORY_LIMIT * 10 / 7);
    }
    cluster.put("/afterwards", b"there is room again");
}
