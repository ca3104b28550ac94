//! Eight machines, each with a worker and a holder.

use super::{tell_with, with_tcp};
use crate::Scenario;
use crate::sim::{Sim, os};
use crate::workers::Workers;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_client::submit::{Pace, submit};
use tablestack_protocol::jobs::Job;
use tokio::time::{sleep, timeout};

const BYTES: u64 = 100_000;

fn machines(scenario: Scenario) -> Scenario {
    Scenario { holders: 8, workers: vec![(1, 16); 8], ..with_tcp(scenario) }
}

fn task(id: &str, input: Option<&str>, output_bytes: u64) -> Value {
    let (after, reads) = (Vec::from_iter(input), Vec::from_iter(input.map(|id| format!("/d/{id}"))));
    let writes = [json!({"path": format!("/d/{id}"), "bytes": output_bytes})];
    json!({"id": id, "after": after, "sim": {"sleep_ms": 500, "reads": reads, "writes": writes}})
}

async fn run(sim: &Arc<Sim>, client: &Client, tasks: impl Iterator<Item = Value>) -> Job {
    run_at(sim, client, tasks, Pace::default()).await
}

async fn run_at(sim: &Arc<Sim>, client: &Client, tasks: impl Iterator<Item = Value>, pace: Pace) -> Job {
    let _workers = Workers::start(sim);
    sleep(Duration::from_secs(2)).await;
    let file = String::from_iter(tasks.map(|task| format!("{task}\n")));
    let job = submit(client, "job", file.as_bytes(), pace).await.unwrap();
    client.jobs().wait(&job, |_| {}).await.unwrap();
    client.jobs().get("job").await.unwrap()
}

/// Runs tasks of 100 ms, while a sync takes up to `sync_ms`. Returns the seconds, and the most leases that a worker had.
async fn save_slowly(sim: &Arc<Sim>, client: &Client, tasks: u32, sync_ms: u64) -> (u64, usize) {
    sim.world().holders.values_mut().for_each(|holder| holder.sync_ms = sync_ms);
    let tasks = (0..tasks).map(|number| {
        let mut task = task(&number.to_string(), None, BYTES);
        task["sim"]["sleep_ms"] = 100.into();
        task
    });
    let (began, mut most) = (sim.now(), 0);
    let count_leases = async {
        loop {
            sleep(Duration::from_millis(50)).await;
            let world = sim.world();
            let sessions = world.work_databases().flat_map(|it| os(it).scheduler.sessions.iter());
            most = sessions.fold(most, |most, (_, session)| session.leases.len().max(most));
        }
    };
    tokio::select! { biased; _ = run(sim, client, tasks) => {}, () = count_leases => {} }
    ((sim.now() - began).as_secs(), most)
}

#[test]
fn tasks_save_without_their_slots() {
    tell_with(machines, async |sim, client| {
        let (seconds, leases) = save_slowly(sim, &client, 4000, 100).await;
        assert!(seconds <= 6 && leases > 32, "{seconds} s, {leases} leases");
    });
}

#[test]
fn a_worker_that_saves_slowly_takes_hardly_more_tasks_than_it_has_slots() {
    tell_with(machines, async |sim, client| {
        let (_, leases) = save_slowly(sim, &client, 1000, 1500).await;
        assert!(leases <= 48, "{leases} leases");
    });
}

#[test]
fn each_step_of_a_chain_runs_on_a_machine_that_has_its_input() {
    tell_with(machines, async |sim, client| {
        let step = |number: u32| {
            let input = number.checked_sub(4).map(|earlier| earlier.to_string());
            task(&number.to_string(), input.as_deref(), BYTES)
        };
        let progress = run(sim, &client, (0..44).map(step)).await.progress;
        assert_eq!((progress.large_read_bytes, progress.local_read_bytes), (40 * BYTES, 40 * BYTES));
    });
}

#[test]
fn the_readers_of_one_file_still_spread_over_all_machines() {
    tell_with(machines, async |sim, client| {
        let readers = (0..64).map(|number| task(&number.to_string(), Some("all"), 0));
        let job = run(sim, &client, [task("all", None, 10 * BYTES)].into_iter().chain(readers)).await;
        let mut counts = BTreeMap::new();
        for number in 0..64 {
            let task = client.jobs().explain(&job, &number.to_string()).await.unwrap().explanation;
            *counts.entry(task.worker.unwrap().node).or_insert(0) += 1;
        }
        assert!(counts.len() == 8 && counts.values().all(|&count| count <= 10), "{counts:?}");
    });
}

#[test]
fn a_job_that_writes_much_uses_few_partitions_and_a_light_one_all() {
    for (bytes, partitions) in [(8 * BYTES, 3), (100, 8)] {
        tell_with(
            |scenario| Scenario { work_partitions: 8, ..machines(scenario) },
            async |sim, client| {
                let tasks = (0..100).map(|number| task(&format!("{number}/out"), None, bytes));
                let job = run(sim, &client, tasks).await;
                let world = sim.world();
                let parts = world.work_databases().filter_map(|it| os(it).scheduler.parts.get(&job.id));
                assert_eq!(parts.filter(|part| part.progress.done > 0).count(), partitions);
            },
        );
    }
}

#[test]
fn under_a_backlog_the_tasks_of_a_scatter_wait_for_the_machine_that_has_their_inputs() {
    tell_with(machines, async |sim, client| {
        let scatter = |number: u32| {
            let (id, parts) = (format!("s{number}"), 0..12);
            let path = |part| format!("/s{number}/{part}");
            let writes =
                Vec::from_iter(parts.clone().map(|part| json!({"path": path(part), "bytes": BYTES})));
            let reader = |part| {
                let sim = json!({"sleep_ms": 50 + (number + part) * 37 % 100, "reads": [path(part)]});
                json!({"id": format!("{id}/{part}"), "after": [id], "sim": sim})
            };
            let writer = json!({"id": id, "sim": {"sleep_ms": 100, "writes": writes}});
            Vec::from_iter([writer].into_iter().chain(parts.map(reader)))
        };
        let progress = run(sim, &client, (0..400).flat_map(scatter)).await.progress;
        let share = progress.local_read_bytes * 100 / progress.large_read_bytes;
        assert!(share >= 42, "{share}");
    });
}

#[test]
fn a_task_does_not_wait_for_long_for_a_machine_that_is_busy_with_more_urgent_work() {
    tell_with(
        |scenario| Scenario { workers: vec![(1, 4); 8], ..machines(scenario).with_needs() },
        async |sim, client| {
            let start = async |name: &str, count: u32, line: fn(u32) -> Value| {
                let line = |number: u32| {
                    let mut line = line(number);
                    line["id"] = number.to_string().into();
                    format!("{line}\n")
                };
                let file = String::from_iter((0..count).map(line));
                submit(&client, name, file.as_bytes(), Pace::default()).await.unwrap()
            };
            let _workers = Workers::start(sim);
            sleep(Duration::from_secs(2)).await;
            let writer = |number| {
                let writes = [json!({"path": format!("/d/{number}"), "bytes": 10 * BYTES})];
                json!({"labels": ["last"], "sim": {"writes": writes}})
            };
            client.jobs().wait(&start("writers", 8, writer).await, |_| {}).await.unwrap();
            start("urgent", 1500, |_| json!({"priority": 10, "labels": ["last"], "sim": {"sleep_ms": 50}}))
                .await;
            start("bulk", 10_000, |_| json!({"sim": {"sleep_ms": 50}})).await;
            sleep(Duration::from_secs(2)).await;
            let readers =
                start("readers", 8, |number| json!({"sim": {"reads": [format!("/d/{number}")]}})).await;
            timeout(Duration::from_secs(6), client.jobs().wait(&readers, |_| {})).await.unwrap().unwrap();
        },
    );
}

#[test]
fn under_a_backlog_on_as_many_partitions_as_workers_chains_stay_near_their_inputs() {
    tell_with(
        |scenario| Scenario { work_partitions: 8, ..machines(scenario) },
        async |sim, client| {
            let id = |number: u32| format!("{}/{}/{number}", number / 4 % 8, number / 32);
            let step = |number: u32| {
                let input = (!number.is_multiple_of(4)).then(|| id(number - 1));
                let mut task = task(&id(number), input.as_deref(), BYTES);
                task["group"] = (number / 4 % 8).to_string().into();
                task
            };
            // This rate takes all the partitions.
            let pace = Pace { rate: NonZeroU32::new(1_000_000), ..Pace::default() };
            let progress = run_at(sim, &client, (0..3200).map(step), pace).await.progress;
            let share = progress.local_read_bytes * 100 / progress.large_read_bytes;
            assert!(share >= 60, "{share}");
        },
    );
}
