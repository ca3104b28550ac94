//! Outputs that something is still writing when their program exits.

use super::{error, script};
use crate::harness::Cluster;
use serde_json::json;

#[test]
fn the_writer_of_an_output_is_waited_for_and_fails_its_task_if_it_must_be_killed() {
    let cluster = Cluster::start(&["--workers=1", "--slots=4"]);
    let leave = |id: &str, leftover: &str| {
        let text = format!("echo start > out; mkfifo ready; {leftover} & read _ < ready");
        script(id, &text, json!({"outputs": {"out": format!("/{id}")}}))
    };
    let lingers = "sh -c 'echo > ready; sleep 1000'";
    let tasks = [
        leave("writer", &format!("{lingers} >> out")),
        leave("daemon", &format!("setsid sh -c \"{lingers} >> out; true\"")),
        leave("reader", &format!("{lingers} < out > other")),
        // It goes on only when the program has gone.
        script(
            "late",
            "(while kill -0 $$; do sleep 0.01; done; sleep 0.1; seq 100000; echo end) > out &",
            json!({"outputs": {"out": "/late"}}),
        ),
    ];
    cluster.with_job("run", "left", tasks).fails(1, "failed");
    for task in ["writer", "daemon"] {
        assert!(error(&cluster, "left", task).contains("was still writing the output \"out\""));
    }
    assert_eq!(cluster.run(&["fs", "ls", "/"]).ok().text(), "late\nreader\n");
    assert!(cluster.get("/late").ends_with(b"\n100000\nend\n"));
    assert_eq!(cluster.get("/reader"), b"start\n");
}
