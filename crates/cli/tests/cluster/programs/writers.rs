//! Outputs that something is still writing when their program exits.

use super::{error, script};
use crate::harness::Cluster;
use serde_json::json;

#[test]
fn a_task_fails_if_the_writer_of_an_output_had_to_be_killed() {
    let cluster = Cluster::start(&["--workers=1"]);
    let leave = |id: &str, leftover: &str| {
        let text = format!("echo start > out; mkfifo ready; {leftover} & read _ < ready");
        script(id, &text, json!({"outputs": {"out": format!("/{id}")}}))
    };
    let lingers = "sh -c 'echo > ready; sleep 1000'";
    let tasks = [
        leave("writer", &format!("{lingers} >> out")),
        leave("daemon", &format!("setsid sh -c \"{lingers} >> out; true\"")),
        leave("reader", &format!("{lingers} < out > other")),
    ];
    cluster.with_job("run", "left", tasks).fails(1, "failed");
    for task in ["writer", "daemon"] {
        assert!(error(&cluster, "left", task).contains("was still writing the output \"out\""));
    }
    assert_eq!(cluster.run(&["fs", "ls", "/"]).ok().text(), "reader\n");
    assert_eq!(cluster.get("/reader"), b"start\n");
}
