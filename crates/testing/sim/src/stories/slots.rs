//! How busy the slots are kept, by jobs that make that hard. The times are simulated.

use super::{tell_with, with_tcp};
use crate::Scenario;
use crate::sim::{Sim, os};
use crate::workers::Workers;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::time::Duration;
use tablestack_client::submit::{Pace, submit};
use tablestack_protocol::jobs::JobState;
use tokio::time::sleep;

const SLOTS: u32 = 64;

#[derive(Debug, Default)]
struct Run {
    seconds: f64,
}

fn run(
    partitions: u16,
    workers: usize,
    tasks: u32,
    mut line: impl FnMut(u32, &mut SmallRng) -> Value,
) -> Run {
    let mut random = SmallRng::seed_from_u64(1);
    let line = |number: u32| {
        let mut line = line(number, &mut random);
        line["id"] = number.to_string().into();
        format!("{line}\n")
    };
    let (file, mut run) = (String::from_iter((0..tasks).map(line)), Run::default());
    let shape = |scenario| Scenario {
        work_partitions: partitions,
        workers: vec![(workers, SLOTS)],
        sync_ms: 10,
        ..with_tcp(scenario)
    };
    tell_with(shape, async |sim, client| {
        let _workers = Workers::start(sim);
        sleep(Duration::from_secs(2)).await;
        let job = submit(&client, "job", file.as_bytes(), Pace::default()).await.unwrap();
        assert_eq!(client.jobs().wait(&job, |_| {}).await.unwrap().state, JobState::Done);
        run = measure(sim);
    });
    run
}

fn measure(sim: &Sim) -> Run {
    let world = sim.world();
    let parts = world.work_databases().flat_map(|database| os(database).scheduler.parts.values());
    let tasks = Vec::from_iter(parts.flat_map(|part| part.tasks.iter_from(0)).map(|(_, task)| task));
    let first = tasks.iter().filter_map(|task| task.started_at()).min().unwrap();
    let last = tasks.iter().filter_map(|task| task.ended_at()).max().unwrap();
    Run { seconds: last.since(first).as_secs_f64() }
}

/// So many chains of 30 tasks.
fn chains(partitions: u16, workers: usize, chains: u32, priorities: u32) -> Run {
    run(partitions, workers, 30 * chains, |number, random| {
        let after = Vec::from_iter(number.checked_sub(chains).map(|it| it.to_string()));
        let (sleep_ms, priority) = (20 + number * 37 % 180, random.random_range(0..priorities));
        json!({"after": after, "priority": priority, "sim": {"sleep_ms": sleep_ms}})
    })
}

#[test]
fn priorities_cost_no_time_while_slots_are_plenty() {
    let [plain, mixed] = [1, 19].map(|priorities| chains(8, 3, 100, priorities).seconds);
    assert!(mixed < 1.15 * plain, "{mixed} s against {plain}");
}
