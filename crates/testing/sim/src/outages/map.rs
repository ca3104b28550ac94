//! Stories in which the map partition is down for long, and a job that is being submitted goes on.

use super::{apart, store_of, take_down};
use crate::sim::{Sim, os};
use crate::workers::Workers;
use crate::{Scenario, simulate};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::submit::{Pace, submit};
use tablestack_client::{Client, Error};
use tablestack_protocol::PartitionId;
use tablestack_protocol::jobs::{JobRefusal, JobState};
use tablestack_replica::Config;
use tablestack_sim_core::faults::await_bootstrap;
use tokio::time::{sleep, timeout};

const MAP: PartitionId = PartitionId::MAP;
const TASKS: u64 = 1_200;
/// The file takes 30 s, and the pins are 2 s ahead.
const PACE: Pace = Pace { rate: NonZeroU32::new(40), follow_workers: true, block_lines: NonZeroU32::new(10) };

fn tell(story: impl AsyncFnOnce(&Arc<Sim>, Client)) {
    let scenario = Scenario { config: Config::default(), workers: vec![(1, 16); 4], ..apart(0) };
    let outcome = simulate(&scenario, false, async |sim| {
        await_bootstrap(sim).await;
        let _workers = Workers::start(sim);
        story(sim, sim.connect(sim.new_process(), Duration::from_secs(5)).await).await
    });
    assert_eq!(outcome.violation, None);
}

/// The task with the `odd` number has another id.
fn file(odd: Option<u64>) -> Vec<u8> {
    let id = |number| if Some(number) == odd { "odd".into() } else { format!("t{number}") };
    String::from_iter((0..TASKS).map(|number| format!("{{\"id\":\"{}\",\"sim\":{{}}}}\n", id(number)))).into()
}

fn done(sim: &Sim) -> u64 {
    let world = sim.world();
    world.work_databases().flat_map(|it| os(it).scheduler.parts.values()).map(|part| part.progress.done).sum()
}

#[test]
fn a_job_keeps_its_rate_and_its_waiters_while_the_map_partition_is_down() {
    // The outage ends before the file does, and after.
    for seconds in [20, 60] {
        tell(async |sim, client| {
            let run = async {
                let job = submit(&client, "job", &file(None), PACE).await?;
                client.jobs().wait(&job, |_| {}).await
            };
            let wait = async {
                sleep(Duration::from_secs(1)).await;
                client.jobs().wait(&client.jobs().get("job").await?, |_| {}).await
            };
            let outage = async {
                sleep(Duration::from_secs(3)).await;
                take_down(sim, MAP, Duration::from_secs(seconds)).await;
                assert!(done(sim) >= TASKS.min(40 * seconds), "only {} tasks are done", done(sim));
            };
            let (ran, waited, ()) = tokio::join!(biased; run, wait, outage);
            for job in [ran.unwrap(), waited.unwrap()] {
                assert_eq!((job.state, job.progress.done, job.progress.reruns), (JobState::Done, TASKS, 0));
            }
        });
    }
}

#[test]
fn a_wait_ends_if_all_partitions_are_down() {
    tell(async |sim, client| {
        let line = br#"{"id":"t","sim":{"sleep_ms":3600000}}"#;
        let job = submit(&client, "job", line, Pace::default()).await.unwrap();
        let stores = Vec::from_iter(sim.world().stores.keys().copied());
        stores.into_iter().for_each(|node| sim.world().crash(node, true));
        let ended = timeout(Duration::from_secs(10), client.jobs().wait(&job, |_| {})).await;
        assert!(matches!(ended, Ok(Err(Error::Unavailable { partition: MAP, .. }))), "{ended:?}");
    });
}

#[test]
fn a_resumed_submission_is_bound_by_pins_that_the_map_partition_has_yet_to_get() {
    tell(async |sim, client| {
        let (same, other) = (file(None), file(Some(400)));
        let outage = async {
            sleep(Duration::from_secs(3)).await;
            let (relay, node) =
                (client.jobs().get("job").await.unwrap().relay().unwrap(), store_of(sim, MAP));
            sim.world().crash(node, true);
            sleep(Duration::from_secs(15)).await;
            (store_of(sim, relay), node)
        };
        let (relay, map) = tokio::select! {
            biased;
            ended = submit(&client, "job", &same, PACE) => panic!("{ended:?}"),
            stores = outage => stores,
        };
        assert!(done(sim) > 500);
        sim.world().crash(relay, true);
        sim.world().restart(map);
        let unpaced = Pace { rate: None, ..PACE };
        let early = submit(&client, "job", &other, unpaced).await.unwrap_err();
        assert!(early.is_unavailable(), "{early}");

        sim.world().restart(relay);
        let refused = submit(&client, "job", &other, unpaced).await.unwrap_err();
        assert!(refused.is(JobRefusal::DifferentFile("job".into())), "{refused}");
        let job = submit(&client, "job", &same, unpaced).await.unwrap();
        let job = client.jobs().wait(&job, |_| {}).await.unwrap();
        assert_eq!((job.state, job.progress.tasks, job.progress.done), (JobState::Done, TASKS, TASKS));
    });
}

#[test]
fn a_second_submitter_of_the_same_file_agrees_with_the_first_through_an_outage() {
    tell(async |sim, client| {
        let (file, second) = (file(None), client.sibling());
        let later = async {
            sleep(Duration::from_secs(3)).await;
            take_down(sim, MAP, Duration::from_secs(8)).await;
            submit(&second, "job", &file, Pace { rate: None, ..PACE }).await
        };
        let (first, second) = tokio::join!(biased; submit(&client, "job", &file, PACE), later);
        first.unwrap();
        let job = client.jobs().wait(&second.unwrap(), |_| {}).await.unwrap();
        assert_eq!((job.state, job.progress.tasks, job.progress.done), (JobState::Done, TASKS, TASKS));
    });
}
