//! Jobs share slot time evenly, with real workers that keep reserves and move between partitions.

use super::{tell_with, with_tcp};
use crate::Scenario;
use crate::sim::os;
use crate::workers::Workers;
use serde_json::{Value, json};
use std::time::Duration;
use tablestack_client::submit::{Pace, submit};
use tokio::time::sleep;

/// Three workers have 16 slots each.
const SLOTS: u64 = 48;
const SAMPLES: u64 = 1000;
/// It is no divisor of a tick.
const SAMPLE_EVERY: Duration = Duration::from_millis(31);

/// Both jobs have enough tasks to last. A task with a `group` stays on that group's partition.
fn share_evenly(first: Value, second: Value) {
    for work_partitions in [1, 6] {
        let change = |scenario| Scenario { work_partitions, ..with_tcp(scenario).with_needs() };
        tell_with(change, async |sim, client| {
            let mut jobs = Vec::new();
            for (name, task) in [("first", &first), ("second", &second)] {
                let (ms, slots) =
                    (task["sim"]["sleep_ms"].as_u64().unwrap(), task["slots"].as_u64().unwrap_or(1));
                let line = |number: u64| {
                    let mut line = task.clone();
                    line["id"] = number.to_string().into();
                    line["group"] = task.get("group").unwrap_or(&line["id"]).clone();
                    format!("{line}\n")
                };
                let file = String::from_iter((0..SLOTS * 40_000 / ms / slots).map(line));
                let pace = Pace { follow_workers: false, ..Pace::default() };
                jobs.push(submit(&client, name, file.as_bytes(), pace).await.unwrap().id);
            }
            let _workers = Workers::start(sim);
            sleep(Duration::from_secs(3)).await;
            let mut held = [0, 0];
            for _ in 0..SAMPLES {
                sleep(SAMPLE_EVERY).await;
                for database in sim.world().work_databases() {
                    let busy = |job| os(database).scheduler.parts.get(job).map_or(0, |part| part.busy_slots);
                    held.iter_mut().zip(&jobs).for_each(|(held, job)| *held += busy(job));
                }
            }
            let [first, second] = held.map(|held| held as f64 / (SAMPLES * SLOTS) as f64);
            println!("on {work_partitions} partitions, {first:.3} and {second:.3} of the slots");
            assert!((first - second).abs() <= 0.1 * (first + second) && first + second >= 0.8);
        });
    }
}

#[test]
fn short_tasks_get_as_much_slot_time_as_long_ones() {
    share_evenly(json!({"sim": {"sleep_ms": 1000}}), json!({"sim": {"sleep_ms": 30}}));
}

#[test]
fn a_job_on_one_partition_gets_as_much_as_one_on_all() {
    share_evenly(json!({"sim": {"sleep_ms": 900}}), json!({"group": "one", "sim": {"sleep_ms": 100}}));
    share_evenly(json!({"sim": {"sleep_ms": 100}}), json!({"group": "one", "sim": {"sleep_ms": 900}}));
}

#[test]
fn narrow_tasks_get_as_much_as_wide_ones() {
    share_evenly(json!({"slots": 4, "sim": {"sleep_ms": 700}}), json!({"sim": {"sleep_ms": 100}}));
}

#[test]
fn plain_tasks_get_as_much_as_those_that_state_their_memory() {
    share_evenly(json!({"memory_mb": 10, "sim": {"sleep_ms": 900}}), json!({"sim": {"sleep_ms": 200}}));
    share_evenly(
        json!({"memory_mb": 10, "sim": {"sleep_ms": 900}}),
        json!({"group": "one", "sim": {"sleep_ms": 200}}),
    );
}
