//! Uploads that meet a full disk or an outage on their way.

use super::{
    await_blocks, cut_power, first_of, links, processes, set_room, shrink_disks, stores, tell, tell_with,
    with_tcp,
};
use crate::sim::Sim;
use crate::workers::Workers;
use crate::{Climate, Scenario};
use std::time::Duration;
use tablestack_client::Client;
use tablestack_client::growing::Feeder;
use tablestack_client::submit::{Pace, submit};
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::growing::ConstantId;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_sim_core::world::Endpoint;
use tokio::time::sleep;

/// Longer than an upload lasts untouched.
const OUTAGE: Duration = Duration::from_secs(45);

async fn submit_writer(client: &Client, bytes: u64) -> Job {
    let line = format!(r#"{{"id":"t","sim":{{"writes":[{{"path":"/out","bytes":{bytes}}}]}}}}"#);
    submit(client, "job", line.as_bytes(), Pace::default()).await.unwrap()
}

/// Submits a task that writes so many bytes, and fills the disks once it has saved more than a window of them.
async fn fill_a_disk_under(sim: &Sim, client: &Client, bytes: u64) -> Job {
    let job = submit_writer(client, bytes).await;
    await_blocks(sim, 20).await;
    set_room(sim, false);
    job
}

async fn attempts(client: &Client, job: &Job) -> u32 {
    client.jobs().explain(job, "t").await.unwrap().explanation.task.attempts
}

#[test]
fn a_task_that_holds_little_of_a_full_disk_waits_long_and_runs_once() {
    tell(async |sim, client| {
        let _workers = Workers::start(sim);
        let job = fill_a_disk_under(sim, &client, 50_000_000).await;
        sleep(Duration::from_secs(200)).await;
        assert!(client.files().stat(&"/out".parse().unwrap()).await.is_err());
        set_room(sim, true);
        client.jobs().wait(&job, |_| {}).await.unwrap();
        assert_eq!(attempts(&client, &job).await, 1);
        assert_eq!(client.files().read(&"/out".parse().unwrap()).await.unwrap().len(), 50_000_000);
    });
}

#[test]
fn a_task_that_holds_much_of_a_disk_that_others_have_filled_runs_once() {
    tell(async |sim, client| {
        shrink_disks(sim, 110 << 20).await;
        let _workers = Workers::start(sim);
        let job = fill_a_disk_under(sim, &client, 60_000_000).await;
        sleep(Duration::from_secs(200)).await;
        set_room(sim, true);
        client.jobs().wait(&job, |_| {}).await.unwrap();
        assert_eq!(attempts(&client, &job).await, 1);
    });
}

/// Without reservations they would fill the disks between them, and leave nobody a file to delete.
#[test]
fn tasks_that_fit_only_one_at_a_time_take_turns_and_run_once() {
    tell(async |sim, client| {
        shrink_disks(sim, 100 << 20).await;
        let _workers = Workers::start(sim);
        let file = |id, part| format!(r#"{{"path":"/{id}-{part}","bytes":20000000}}"#);
        let files = |id| [0, 1, 2].map(|part| file(id, part)).join(",");
        let lines = ["t", "u", "v"]
            .map(|id| format!(r#"{{"id":"{id}","group":"{id}","sim":{{"writes":[{}]}}}}"#, files(id)));
        let job = submit(&client, "job", lines.join("\n").as_bytes(), Pace::default()).await.unwrap();
        for done in 1..=3 {
            sleep(Duration::from_secs(80)).await;
            assert_eq!(client.jobs().get("job").await.unwrap().progress.done, done);
            for (id, part) in ["t", "u", "v"].into_iter().flat_map(|id| [0, 1, 2].map(|part| (id, part))) {
                let _ = client.files().delete(&format!("/{id}-{part}").parse().unwrap(), false).await;
            }
        }
        for id in ["t", "u", "v"] {
            assert_eq!(client.jobs().explain(&job, id).await.unwrap().explanation.task.attempts, 1);
        }
    });
}

#[test]
fn a_task_whose_file_is_larger_than_the_disks_does_not_wait_for_room() {
    tell(async |sim, client| {
        let _workers = Workers::start(sim);
        submit_writer(&client, 1 << 50).await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(client.jobs().get("job").await.unwrap().progress.failed, 1);
        assert_eq!(sim.world().volumes(Endpoint::Store(NodeId(3))).bytes(), 0);
    });
}

#[test]
fn a_task_pays_no_round_trip_for_each_of_its_many_files() {
    const FILES: u32 = 240;
    const ROUND_TRIP: Duration = Duration::from_millis(10);
    tell_with(
        |scenario| Scenario { latency_ms: 5, ..scenario },
        async |sim, client| {
            let _workers = Workers::start(sim);
            let list = |item: fn(u32) -> String| Vec::from_iter((0..FILES).map(item)).join(",");
            // Small files lie between the large ones, and must not cut the window short.
            let writes = list(|n| {
                format!(r#"{{"path":"/d/{n}","bytes":{}}}"#, [70_000, 70_000, 5_000][n as usize % 3])
            });
            let reads = list(|n| format!(r#""/d/{n}""#));
            for (name, files) in [("writes", writes), ("reads", reads)] {
                let line = format!(r#"{{"id":"t","sim":{{"{name}":[{files}]}}}}"#);
                let job = submit(&client, name, line.as_bytes(), Pace::default()).await.unwrap();
                client.jobs().wait(&job, |_| {}).await.unwrap();
                let task = client.jobs().explain(&job, "t").await.unwrap().explanation.task;
                let took = task.ended_at.unwrap().since(task.started_at.unwrap());
                assert!(task.attempts == 1 && task.error.is_none(), "{task:?}");
                assert!(took < ROUND_TRIP * FILES / 5, "its {name} took {took:?}");
            }
        },
    );
}

/// A patient feeder saves a large constant, and `outage` strikes once some blocks of that are saved.
fn save_a_constant_despite(outage: impl AsyncFnOnce(&Sim, &Client)) {
    tell_with(
        |scenario| Scenario { climate: Climate::Storm, replicas: 1, holders: 1, ..with_tcp(scenario) },
        async |sim, client| {
            let client = client.with_timeout(Duration::from_secs(300));
            let job = client.jobs().begin("job", false).await.unwrap();
            let (feeder, bytes) = (Feeder::new(&client, &job), vec![7; 12 * BLOCK_BYTES]);
            let strike = async {
                await_blocks(sim, 1).await;
                outage(sim, &client).await;
            };
            let (began, saving) = (sim.now(), feeder.add_constant(ConstantId([1; 16]), bytes.into()));
            let ((), took) = tokio::join!(biased; strike, async {
                saving.await.unwrap();
                sim.now() - began
            });
            assert!(took > OUTAGE, "the outage came too late");
        },
    );
}

#[test]
fn an_upload_does_not_expire_while_its_partition_is_down() {
    save_a_constant_despite(async |sim, client| {
        let home = client.map().partitions[&first_of(client, PartitionKind::Work)].replicas[0];
        cut_power(sim, home, OUTAGE).await;
    });
}

#[test]
fn a_constant_whose_upload_has_expired_is_sent_again() {
    save_a_constant_despite(async |sim, _| {
        let pairs = links(&processes(sim), &stores(sim));
        sim.world().network.cut(&pairs);
        sleep(OUTAGE).await;
        sim.world().network.mend(&pairs);
    });
}
