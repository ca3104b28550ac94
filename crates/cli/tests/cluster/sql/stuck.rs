//! The recipes of `docs/sql.md` that find what is stuck, on a cluster that is.

use super::cookbook::follow_recipes;
use crate::driving::FOR_EVER;
use crate::harness::{Cluster, eventually};
use futures::stream;
use std::thread;
use tablestack_client::Client;
use tablestack_client::content::Uploads;
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::jobs::OpenJob;
use tablestack_protocol::tasks::{NewTask, Outputs, Spec, Submit, Work};
use tablestack_protocol::{JobId, PartitionId, Path, TaskNumber};

/// Each of these has a store to itself.
const HOME: PartitionId = PartitionId(1);
const WRITER: PartitionId = PartitionId(2);
const WAITER: PartitionId = PartitionId(3);
const DOWN: PartitionId = PartitionId(4);
const GENOME: &str = "/reference/genome";

const ANSWERS: [(&str, &str); 5] = [
    (
        "What does each task wait for?",
        "align|ready|names|0|0\nnext|ready|slots|0|0\npublish|waiting|tasks|1|0\nreport|waiting|messages|0|2",
    ),
    ("Which name does this task wait for, and which partition has it?", "start|genome|read|[4]|t|1|"),
    ("Who holds this name, and who wants it?", "[4]|t|2|write|t|call|||"),
    ("What does a partition wait for?", "genome|write|1"),
    ("Which stream is behind?", "1|4|"),
];

/// A partition that is down has the only copy of the name `/reference/genome`. A client wants to replace that file, and a
/// task to read it.
#[test]
fn every_recipe_finds_what_is_stuck_while_a_partition_is_down() {
    let cluster = Cluster::start(&["--stores=5", "--replicas=1", "--workers=0"]);
    let job = cluster.with_client(async |client| {
        client.call(HOME, touch(GENOME)).await?;
        client.call(DOWN, touch("/archive/other")).await?;
        // This brings the name `/archive` home from the partition that made it.
        client.call(HOME, Transact { ops: vec![FileOp::Stat { path: path("/archive") }] }).await?;
        Ok(client
            .call(
                PartitionId::MAP,
                OpenJob { name: "night".into(), block_lines: 1, user: None, reuses: false },
            )
            .await?
            .id)
    });
    let down = cluster.leader(DOWN.0.into());
    // A loan goes back when it is idle, so it is made again if the kill comes too late.
    eventually("the name is lent to a partition that is down", || {
        cluster.heal();
        let write = FileOp::Write { path: path(GENOME), content: NewContent::Empty, replace: true };
        cluster.with_client(async |client| {
            client.call(DOWN, Transact { ops: vec![write] }).await?;
            cluster.kill(&[&down]);
            Ok(())
        });
        cluster
            .session()
            .query("select holders from sys.lent_names where partition_id = 1 and name = 'genome'")
            == "[4]"
    });

    thread::scope(|scope| {
        let _heal = HealOnDrop(&cluster);
        scope.spawn(|| cluster.with_client(async |client| replace_genome(&client).await));
        let mut session = cluster.session();
        let locks = "select name, waiting from sys.lock_requests where partition_id = 2 and need = 'write' order by 1";
        session.await_rows(locks, "genome|t");

        let _worker = cluster.start_worker(&["--slots=2"]);
        submit(&cluster, job, 0, "align", Spec { reads: [GENOME].into_iter().collect(), ..nap() });
        session.await_rows("select name from sys.lock_requests where partition_id = 3 and waiting", "genome");
        session.await_rows(
            "select asker from sys.held_up_askers where partition_id = 1 and name = 'genome' order by 1",
            "2\n3",
        );
        submit(&cluster, job, 1, "first", nap());
        submit(&cluster, job, 2, "save", writing("/archive/new"));
        let parked = "select purpose, job, task from parked where partition_id = 3 order by 1";
        session.await_rows(parked, "commit|night|save\nstart|night|align");
        // This one gets the slot that the commit gives up.
        submit(&cluster, job, 6, "second", nap());
        let leases = "select task from leases where partition_id = 3 order by 1";
        session.await_rows(leases, "first\nsave\nsecond");
        session.await_rows("select sum(slots) from leases where partition_id = 3", "2");
        // The worker wants a reserve for a while after `save` has ended, and the next task would go into it.
        session.await_rows("select max(reserve) from sys.sessions where partition_id = 3", "0");
        submit(&cluster, job, 3, "next", nap());
        submit(&cluster, job, 4, "publish", Spec { after: 1, ..nap() });
        submit(&cluster, job, 5, "report", Spec { messages: 2, ..nap() });

        follow_recipes(&mut session, "Finding what is stuck", &ANSWERS);
        let in_transit = "select distinct messages from sys.outbox_batches where partition_id <> 4";
        assert_eq!(session.query(in_transit), "<secret>");
        assert!(session.fails("select * from sys.loans", "57P03").contains("partition 4"));
    });
}

/// Lets the write end, also when the test has failed.
struct HealOnDrop<'a>(&'a Cluster);

impl Drop for HealOnDrop<'_> {
    fn drop(&mut self) {
        self.0.heal();
    }
}

fn path(text: &str) -> Path {
    text.parse().unwrap()
}

fn touch(file: &str) -> Transact {
    Transact { ops: vec![FileOp::Write { path: path(file), content: NewContent::Empty, replace: false }] }
}

/// A call with an upload stays parked for minutes. Another would expire, and be made anew, while a recipe looks for it.
async fn replace_genome(client: &Client) -> anyhow::Result<()> {
    let uploads = Uploads::new(client, WRITER);
    let content = uploads.write(stream::iter([Ok(vec![1; 1 << 17].into())]), Some(1 << 17), 1).await?;
    client
        .call(WRITER, Transact { ops: vec![FileOp::Write { path: path(GENOME), content, replace: true }] })
        .await?;
    Ok(())
}

fn nap() -> Spec {
    Spec {
        work: Encoded::new(&Work::Sim { sleep_ms: FOR_EVER, outputs: Outputs::default() }),
        ..Spec::default()
    }
}

fn writing(file: &str) -> Spec {
    let outputs = Outputs { writes: vec![(path(file), 1)], ..Outputs::default() };
    Spec { work: Encoded::new(&Work::Sim { sleep_ms: 0, outputs }), ..Spec::default() }
}

/// A submitter would need every partition.
fn submit(cluster: &Cluster, job: JobId, number: TaskNumber, id: &str, spec: Spec) {
    let tasks = vec![NewTask { number, id: id.into(), slots: 1, spec }];
    let chunk = Submit { job, reuses: false, chunk: number, tasks, edges: Vec::new() };
    cluster.with_client(async |client| Ok(client.call(WAITER, chunk).await?));
}
