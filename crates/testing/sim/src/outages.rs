//! Stories in which one work partition is down for long, and the others go on.

mod map;

use crate::sim::{Sim, os};
use crate::workers::Workers;
use crate::{Climate, Scenario, checks, simulate, workloads};
use futures::future::{join_all, pending};
use rand::Rng;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tablestack_client::files::WriteOptions;
use tablestack_client::submit::{Pace, submit};
use tablestack_client::task::Owned;
use tablestack_client::{Client, Error, Result};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileError, FileOp, Transact};
use tablestack_protocol::tasks::{Obstacle, TaskState};
use tablestack_protocol::{NodeId, PartitionId, Path};
use tablestack_replica::Config;
use tablestack_sim_core::checks::{await_emptiness, await_rest};
use tablestack_sim_core::faults::await_bootstrap;
use tablestack_sim_core::record::violate;
use tablestack_sim_core::world::Endpoint;
use tablestack_sim_core::{RECOVERY, STORM, world};
use tablestack_worker::{Host, Settings};
use tokio::time::{sleep, timeout};

const HERE: PartitionId = PartitionId(2);
const DOWN: PartitionId = PartitionId(3);

const HOLDER: Endpoint = Endpoint::Holder(1);

/// Each partition has a store to itself, and large files have a holder to themselves.
fn apart(seed: u64) -> Scenario {
    let scenario = Scenario::draw(seed);
    Scenario { climate: Climate::Storm, stores: 6, replicas: 1, work_partitions: 4, holders: 1, ..scenario }
}

fn store_of(sim: &Sim, partition: PartitionId) -> NodeId {
    sim.world().map.partitions[&partition].replicas[0]
}

async fn take_down(sim: &Sim, partition: PartitionId, time: Duration) {
    let node = store_of(sim, partition);
    sim.world().crash(node, true);
    sleep(time).await;
    sim.world().restart(node);
}

fn path(text: &str) -> Path {
    text.parse().unwrap()
}

async fn transact(client: &Client, at: PartitionId, op: FileOp) -> Result<()> {
    client.call(at, Transact { ops: vec![op] }).await.map(drop)
}

#[test]
fn a_patient_caller_outlasts_an_outage_and_what_was_given_up_is_never_done() {
    let outcome = simulate(&Scenario { config: Config::default(), ..apart(0) }, false, async |sim| {
        await_bootstrap(sim).await;
        let connect = |seconds| sim.connect(sim.new_process(), Duration::from_secs(seconds));
        let (patient, hasty, middling) = (connect(100).await, connect(2).await, connect(15).await);
        let write = |name| FileOp::Write { path: path(name), content: NewContent::Empty, replace: false };
        transact(&patient, DOWN, write("/down/old")).await.unwrap();
        transact(&patient, HERE, FileOp::Stat { path: path("/down") }).await.unwrap();

        let delete = FileOp::Delete { path: path("/down/old"), recursive: false };
        let give_up = async |client, within| {
            let began = sim.now();
            let error = transact(client, HERE, delete.clone()).await.unwrap_err();
            assert!(matches!(error, Error::OutcomeUnknown { .. }), "{error}");
            assert!(sim.now() - began < Duration::from_secs(within), "its timeout is for all its tries");
        };
        let (.., written) = tokio::join!(
            biased;
            take_down(sim, DOWN, Duration::from_secs(45)),
            give_up(&hasty, 3),
            give_up(&middling, 16),
            transact(&patient, HERE, write("/down/new")),
        );
        written.unwrap();
        assert!(
            transact(&patient, HERE, write("/down/new"))
                .await
                .unwrap_err()
                .is(FileError::Exists("/down/new".into()))
        );
        patient.files().stat(&path("/down/old")).await.unwrap();
        assert!(sim.world().work_databases().all(|database| os(database).files.parked.is_empty()));
    });
    assert_eq!(outcome.violation, None);
}

/// A storm's faults are mostly too short for a call to expire, or for a name to be held up for long.
#[test]
fn every_promise_is_kept_while_work_partitions_take_turns_at_being_down() {
    for seed in 0..8 {
        let scenario = Scenario { file_clients: 5, file_beat_ms: 300, submitters: 1, ..apart(seed) };
        assert_eq!(simulate(&scenario, false, take_turns).violation, None, "seed {seed}");
    }
}

async fn take_turns(sim: &Arc<Sim>) {
    let (_workers, random) = (Workers::start(sim), &mut sim.random());
    let strike = async {
        await_bootstrap(sim).await;
        while sim.is_stormy() {
            sleep(Duration::from_millis(random.random_range(0..4000))).await;
            let time = Duration::from_millis(random.random_range(2000..16_000));
            take_down(sim, PartitionId(random.random_range(1..=4)), time).await;
        }
    };
    let work = async {
        tokio::join!(biased; strike, workloads::run(sim));
        sleep(world::LONGEST_DELAY).await;
        workloads::delete_everything(sim).await;
    };
    if timeout(STORM + RECOVERY, work).await.is_err() {
        return violate(crate::promise::PROGRESS, checks::describe_stall(&sim.world()));
    }
    await_rest(sim).await;
    await_emptiness(sim).await;
}

#[test]
fn the_first_new_file_of_a_client_that_was_idle_keeps_off_a_partition_or_holder_that_is_down() {
    for is_holder_down in [false, true] {
        let scenario = Scenario { config: Config::default(), holders: 2, ..apart(0) };
        let outcome = simulate(&scenario, false, async |sim| {
            await_bootstrap(sim).await;
            let mut clients = Vec::new();
            for _ in 0..24 {
                clients.push(sim.connect(sim.new_process(), Duration::from_secs(5)).await);
            }
            let node = store_of(sim, DOWN);
            if is_holder_down {
                sim.world().kill_holder(HOLDER, true)
            } else {
                sim.world().crash(node, true)
            }
            sleep(Duration::from_secs(8)).await;
            for (number, client) in clients.iter().enumerate() {
                let (file, bytes) = (path(&format!("/new{number}/file")), vec![1; 100_000]);
                client.files().write(&file, &bytes[..], WriteOptions::default()).await.unwrap();
            }
        });
        assert_eq!(outcome.violation, None);
    }
}

#[test]
fn uploads_of_tasks_whose_partition_is_down_hold_up_no_other_tasks() {
    upload_beside_tasks_whose_partition_is_down(Settings::new("host", 4), Duration::from_secs(4));
}

/// One has the whole buffer, and two more are ahead in the line for it. They are given up only after 15 s.
#[test]
fn tasks_whose_partition_is_down_do_not_keep_the_buffer_from_others() {
    let settings = Settings { buffer_bytes: 16 << 20, ..Settings::new("host", 4) };
    upload_beside_tasks_whose_partition_is_down(settings, Duration::from_secs(7));
}

fn upload_beside_tasks_whose_partition_is_down(settings: Settings, within: Duration) {
    let outcome = simulate(&Scenario { config: Config::default(), ..apart(0) }, false, async |sim| {
        await_bootstrap(sim).await;
        let connect = || sim.connect(sim.new_process(), Duration::from_secs(30));
        let (client, host) = (connect().await, Host::new(connect().await, settings));
        let workers = join_all((0..2).map(|index| host.worker(index).run(pending())));
        let _workers = Owned::spawn(async { drop(workers.await) });
        let begin = async |name: &str, tasks: u32, bytes: u64| {
            let line = |id| {
                let sim = format!(r#""sleep_ms":2000,"writes":[{{"path":"/{name}/{id}","bytes":{bytes}}}]"#);
                format!("{{\"id\":\"{id}\",\"group\":\"{name}\",\"sim\":{{{sim}}}}}\n")
            };
            let file: String = (0..tasks).map(line).collect();
            let job = submit(&client, name, file.as_bytes(), Pace::default()).await.unwrap();
            sleep(Duration::from_millis(700)).await;
            let task = client.jobs().explain(&job, "0").await.unwrap();
            assert_eq!(task.explanation.task.attempts, 1);
            (job, task.partition)
        };
        // Two of these fill the process's throttle, and the third is the first in its line.
        let (_, down) = begin("large", 3, 20 << 20).await;
        let (small, up) = begin("small", 1, 100_000).await;
        assert!(down != up && down != PartitionId(1), "the small task must not need {down}");
        let node = store_of(sim, down);
        sim.world().crash(node, true);
        let began = sim.now();
        client.jobs().wait(&small, |_| {}).await.unwrap();
        assert!(sim.now() - began < within, "it took {:?}", sim.now() - began);
    });
    assert_eq!(outcome.violation, None);
}

#[test]
fn a_cancellation_that_a_partition_cannot_hear_says_so_in_time() {
    let outcome = simulate(&Scenario { config: Config::default(), ..apart(0) }, false, async |sim| {
        await_bootstrap(sim).await;
        let client = sim.connect(sim.new_process(), Duration::from_secs(5)).await;
        let job = submit(&client, "job", br#"{"id":"t","sim":{}}"#, Pace::default()).await.unwrap();
        let cancel = timeout(Duration::from_secs(10), client.jobs().cancel_and_wait(&job));
        let ((), cancelled) = tokio::join!(biased; take_down(sim, DOWN, Duration::from_secs(20)), cancel);
        let Ok(Err(Error::Halfway(cause))) = cancelled else { panic!("{cancelled:?}") };
        assert!(matches!(*cause, Error::Unavailable { partition: DOWN, .. }), "{cause}");
        assert!(client.jobs().cancel_and_wait(&job).await.unwrap().settled);
    });
    assert_eq!(outcome.violation, None);
}

#[test]
fn a_wait_outlasts_an_outage_until_its_job_is_cancelled() {
    let outcome = simulate(&Scenario { config: Config::default(), ..apart(0) }, false, async |sim| {
        await_bootstrap(sim).await;
        let client = sim.connect(sim.new_process(), Duration::from_secs(10)).await;
        let job = submit(&client, "job", br#"{"id":"t","sim":{}}"#, Pace::default()).await.unwrap();
        let node = store_of(sim, DOWN);
        sim.world().crash(node, true);
        let mut wait = std::pin::pin!(client.jobs().wait(&job, |_| {}));
        let running = timeout(Duration::from_secs(60), &mut wait).await;
        assert!(running.is_err(), "{running:?}");

        client.jobs().cancel(job.id).await.unwrap();
        let cancelled = timeout(Duration::from_secs(15), wait).await;
        assert!(matches!(cancelled, Ok(Err(Error::Unavailable { partition: DOWN, .. }))), "{cancelled:?}");

        // An outage that ends within the timeout fails no wait.
        let restart = async {
            sleep(Duration::from_secs(4)).await;
            sim.world().restart(node);
        };
        let ((), settled) = tokio::join!(biased; restart, client.jobs().wait(&job, |_| {}));
        assert!(settled.unwrap().settled);
    });
    assert_eq!(outcome.violation, None);
}

#[test]
fn tasks_whose_inputs_are_on_a_holder_that_is_down_leave_the_slots_to_others() {
    let scenario = Scenario { config: Config::default(), workers: vec![(1, 4)], ..apart(0) };
    let outcome = simulate(&scenario, false, async |sim| {
        await_bootstrap(sim).await;
        let _workers = Workers::start(sim);
        let client = sim.connect(sim.new_process(), Duration::from_secs(30)).await;
        client.files().write(&path("/large"), &vec![1; 100_000][..], WriteOptions::default()).await.unwrap();
        sim.world().kill_holder(HOLDER, true);
        let line = |id: u32| {
            let reads = if id.is_multiple_of(20) { r#""reads":["/large"]"# } else { "" };
            format!("{{\"id\":\"{id}\",\"group\":\"all\",\"sim\":{{{reads}}}}}\n")
        };
        let file: String = (0..400).map(line).collect();
        let doomed = submit(&client, "doomed", file.as_bytes(), Pace::default()).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        assert_eq!(client.jobs().get("doomed").await.unwrap().progress.done, 380);
        let job = submit(&client, "job", file.as_bytes(), Pace::default()).await.unwrap();
        // This one is on another partition, which no worker has told of the outage.
        sleep(Duration::from_secs(3)).await;
        assert_eq!(client.jobs().get("job").await.unwrap().progress.done, 380);
        let last = client.jobs().explain(&job, "380").await.unwrap().explanation;
        assert_eq!((last.task.state, last.task.attempts), (TaskState::Ready, 0));
        assert_eq!(last.obstacle, Some(Obstacle::Holders));

        client.jobs().cancel_and_wait(&doomed).await.unwrap();
        let deferred =
            || sim.world().work_databases().map(|it| os(it).scheduler.deferred.len()).sum::<usize>();
        assert_eq!(deferred(), 20, "what waits goes with its job");
        sim.world().restart_holder(HOLDER);
        let ended = timeout(Duration::from_secs(10), client.jobs().wait(&job, |_| {})).await;
        assert_eq!(ended.unwrap().unwrap().progress.done, 400);
    });
    assert_eq!(outcome.violation, None);
}

/// Four tasks on four slots read a file whose holder has just been struck, and another job has an empty task. Returns how long
/// that task took, and how often the readers were run again.
fn first_readers(strike: impl AsyncFn(&Sim)) -> (Duration, u64) {
    let scenario = Scenario { config: Config::default(), workers: vec![(1, 4)], ..apart(0) };
    let found = OnceLock::new();
    let outcome = simulate(&scenario, false, async |sim| {
        await_bootstrap(sim).await;
        let _workers = Workers::start(sim);
        let client = sim.connect(sim.new_process(), Duration::from_secs(30)).await;
        let input =
            client.files().write(&path("/input"), &vec![1; 100_000][..], WriteOptions::default()).await;
        input.unwrap();
        let line = |id| format!("{{\"id\":\"{id}\",\"sim\":{{\"reads\":[\"/input\"]}}}}\n");
        let file: String = (0..4).map(line).collect();
        let work = async {
            let began = sim.now();
            let readers = submit(&client, "readers", file.as_bytes(), Pace::default()).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            let other = submit(&client, "other", br#"{"id":"t","sim":{}}"#, Pace::default()).await.unwrap();
            client.jobs().wait(&other, |_| {}).await.unwrap();
            let took = sim.now() - began;
            let progress = client.jobs().wait(&readers, |_| {}).await.unwrap().progress;
            assert_eq!(progress.done, 4);
            found.set((took, progress.reruns)).unwrap();
        };
        tokio::join!(biased; strike(sim), work);
    });
    assert_eq!(outcome.violation, None);
    found.into_inner().unwrap()
}

#[test]
fn the_first_readers_of_a_holder_that_has_ended_soon_leave_their_slots() {
    let (took, _) = first_readers(async |sim| {
        sim.world().kill_holder(HOLDER, true);
        sleep(Duration::from_secs(20)).await;
        sim.world().restart_holder(HOLDER);
    });
    assert!(took < Duration::from_secs(6), "it took {took:?}");
}

#[test]
fn readers_of_a_holder_that_stalls_are_not_run_again() {
    let (took, reruns) = first_readers(async |sim| {
        sim.world().network.pause(HOLDER, Duration::from_secs(10));
    });
    assert!(took > Duration::from_secs(9), "they did not wait for the holder");
    assert_eq!(reruns, 0);
}

#[test]
fn a_task_whose_upload_meets_an_outage_goes_on_at_another_holder() {
    let scenario = Scenario { config: Config::default(), holders: 2, workers: vec![(1, 4)], ..apart(0) };
    let outcome = simulate(&scenario, false, async |sim| {
        await_bootstrap(sim).await;
        let _workers = Workers::start(sim);
        let client = sim.connect(sim.new_process(), Duration::from_secs(30)).await;
        let line = br#"{"id":"t","sim":{"writes":[{"path":"/out","bytes":50000000}]}}"#;
        let job = submit(&client, "job", line, Pace::default()).await.unwrap();
        let has_bytes = |&holder: &Endpoint| sim.world().volumes(holder).bytes() > 0;
        let holder = loop {
            match [HOLDER, Endpoint::Holder(2)].into_iter().find(has_bytes) {
                Some(holder) => break holder,
                None => sleep(Duration::from_millis(1)).await,
            }
        };
        sim.world().kill_holder(holder, true);
        let ended = timeout(Duration::from_secs(60), client.jobs().wait(&job, |_| {})).await;
        let progress = ended.unwrap().unwrap().progress;
        assert_eq!((progress.done, progress.reruns), (1, 0));
        sim.world().restart_holder(holder);
        assert_eq!(client.files().read(&path("/out")).await.unwrap().len(), 50_000_000);
    });
    assert_eq!(outcome.violation, None);
}
