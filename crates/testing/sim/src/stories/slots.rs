//! How busy the slots are kept, by jobs that make that hard. The times are simulated.

use super::{tell_with, with_tcp};
use crate::Scenario;
use crate::checks::Plenty;
use crate::sim::{Sim, os};
use crate::workers::Workers;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;
use tablestack_client::submit::{Pace, submit};
use tablestack_protocol::jobs::JobState;
use tablestack_protocol::tasks::TaskState;
use tokio::time::{sleep, timeout};

const SLOTS: u32 = 64;

#[derive(Debug, Default)]
struct Run {
    seconds: f64,
    /// The share of the slots' time in which tasks ran.
    busy: f64,
    /// The share of the tasks that the busiest worker has run.
    most: f64,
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
        let (jobs, mut plenty) = (client.jobs(), Plenty::default());
        let mut end = pin!(jobs.wait(&job, |_| {}));
        let ended = loop {
            match timeout(Duration::from_millis(250), &mut end).await {
                Ok(ended) => break ended.unwrap(),
                Err(_) => plenty.check(sim),
            }
        };
        assert_eq!(ended.state, JobState::Done);
        run = measure(sim);
    });
    run
}

fn measure(sim: &Sim) -> Run {
    let world = sim.world();
    let parts = world.work_databases().flat_map(|database| os(database).scheduler.parts.values());
    let rows = parts.flat_map(|part| part.tasks.iter_from(0)).map(|(_, task)| task);
    let tasks = Vec::from_iter(rows.filter(|task| task.state == TaskState::Done));
    let first = tasks.iter().filter_map(|task| task.started_at()).min().unwrap();
    let last = tasks.iter().filter_map(|task| task.ended_at()).max().unwrap();
    let seconds = last.since(first).as_secs_f64();
    let (mut work, mut counts) = (0.0, BTreeMap::<_, f64>::new());
    for task in &tasks {
        let held = task.ended_at().unwrap().since(task.started_at().unwrap());
        work += f64::from(task.slots) * held.as_secs_f64();
        *counts.entry(task.worker).or_default() += 1.0 / tasks.len() as f64;
    }
    Run {
        seconds,
        busy: work / seconds / sim.scenario.slots() as f64,
        most: counts.into_values().fold(0.0, f64::max),
    }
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

#[test]
fn a_backlog_of_many_priorities_keeps_four_slots_in_five_busy() {
    let line = |_, random: &mut SmallRng| {
        let (priority, sleep_ms) = (random.random_range(-100..=100), random.random_range(20..=200));
        json!({"priority": priority, "sim": {"sleep_ms": sleep_ms}})
    };
    let busy = run(4, 16, 30_000, line).busy;
    println!("{busy}");
    assert!(busy > 0.8, "{busy}");
}

#[test]
fn tasks_that_move_many_bytes_are_spread_over_the_workers_of_all_partitions() {
    // All the tasks are on one partition, and would fit one worker.
    let share_of_busiest = |bytes: u32| {
        let line = |number: u32, _: &mut SmallRng| {
            let after = Vec::from_iter(number.checked_sub(16).map(|it| it.to_string()));
            let writes = [json!({"path": format!("/out/{number}"), "bytes": bytes})];
            json!({"group": "all", "after": after, "sim": {"sleep_ms": 200 + number * 37 % 100, "writes": writes}})
        };
        run(4, 8, 320, line).most
    };
    let [small, large] = [100, 70_000].map(share_of_busiest);
    assert!(small > 0.9 && large < 0.25, "{small} and {large}");
}

#[test]
fn a_backlog_with_wide_tasks_keeps_nine_slots_in_ten_busy() {
    let line = |_, random: &mut SmallRng| {
        let slots = if random.random_ratio(1, 20) { random.random_range(2..=SLOTS) } else { 1 };
        json!({"slots": slots, "sim": {"sleep_ms": random.random_range(20..=200)}})
    };
    let busy = run(2, 2, 5000, line).busy;
    assert!(busy > 0.9, "{busy}");
}

#[test]
fn short_tasks_of_any_partition_use_the_slots_that_long_wide_ones_leave_over() {
    for priority in [0, 50] {
        let shape = |scenario| Scenario { work_partitions: 16, workers: vec![(2, 8)], ..with_tcp(scenario) };
        tell_with(shape, async |sim, client| {
            let _workers = Workers::start(sim);
            let start = async |name: &str, tasks: u32, slots: u32, priority: i8, sleep_ms: u32| {
                let line = |id: u32| json!({"id": id.to_string(), "slots": slots, "priority": priority, "sim": {"sleep_ms": sleep_ms}});
                let file = String::from_iter((0..tasks).map(|id| format!("{}\n", line(id))));
                sleep(Duration::from_secs(2)).await;
                submit(&client, name, file.as_bytes(), Pace::default()).await.unwrap()
            };
            start("wide", 200, 5, priority, 30_000).await;
            // They need 2 s of the six slots that are left over.
            let short = start("short", 120, 1, 0, 100).await;
            let ended =
                timeout(Duration::from_secs(20), client.jobs().wait(&short, |_| {})).await.unwrap().unwrap();
            let took = ended.finished_at.unwrap().since(ended.submitted_at);
            println!("{took:?}");
            assert!(took < Duration::from_secs(6), "{took:?} beside priority {priority}");
        });
    }
}
