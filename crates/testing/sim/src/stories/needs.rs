//! Tasks with needs share the workers with others, whichever partitions they are on. The times are simulated.

use super::{tell_with, with_tcp};
use crate::Scenario;
use crate::workers::Workers;
use serde_json::{Value, json};
use std::num::NonZeroU32;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_client::submit::{Pace, submit};
use tablestack_protocol::jobs::{Job, JobState};
use tablestack_protocol::resources::{Amounts, Equipment};
use tablestack_protocol::tasks::TaskState;
use tablestack_worker::{Host, Outfit, Settings};
use tokio::time::{sleep, timeout};

/// There are three workers of 16 slots, with 1,000, 2,000 and 3,000 MB. The first has two GPUs, and the last a label.
fn tell(story: impl AsyncFn(&Client)) {
    tell_on(&[(1, 0), (6, 0)], story);
}

/// Tells it once for each number of partitions and seed.
fn tell_on(clusters: &[(u16, u64)], story: impl AsyncFn(&Client)) {
    for &(work_partitions, seed) in clusters {
        let change = |scenario| Scenario { work_partitions, seed, ..with_tcp(scenario).with_needs() };
        tell_with(change, async |sim, client| {
            let _workers = Workers::start(sim);
            sleep(Duration::from_secs(2)).await;
            story(&client).await
        });
    }
}

async fn start(client: &Client, name: &str, tasks: u32, line: impl Fn(u32) -> Value) -> Job {
    let line = |number: u32| {
        let mut line = line(number);
        (line["id"], line["group"]) = (number.to_string().into(), number.to_string().into());
        format!("{line}\n")
    };
    submit(client, name, (0..tasks).map(line).collect::<String>().as_bytes(), Pace::default()).await.unwrap()
}

async fn is_done_within(client: &Client, job: &Job, seconds: f64) {
    let ended = timeout(Duration::from_secs(100), client.jobs().wait(job, |_| {})).await.unwrap().unwrap();
    let took = ended.finished_at.unwrap().since(ended.submitted_at).as_secs_f64();
    println!("{} took {took} s on {} partitions", job.name, job.partitions.len());
    assert!(ended.state == JobState::Done && took <= seconds);
}

#[test]
fn a_backlog_for_gpus_keeps_them_busy_and_idles_no_slot() {
    tell(async |client| {
        let on_gpus = |_| json!({"resources": {"gpu": 1}, "memory_mb": 400, "sim": {"sleep_ms": 1000}});
        let on_gpus = start(client, "gpus", 24, on_gpus).await;
        let on_cores =
            start(client, "cores", 46 * 10, |_| json!({"memory_mb": 10, "sim": {"sleep_ms": 1000}})).await;
        is_done_within(client, &on_cores, 12.0).await;
        is_done_within(client, &on_gpus, 15.0).await;
    });
}

#[test]
fn small_tasks_do_not_starve_one_that_needs_all_of_a_worker() {
    for all in [
        json!({"memory_mb": 3000, "sim": {}}),
        json!({"resources": {"gpu": 2}, "memory_mb": 1000, "slots": 16, "sim": {}}),
    ] {
        // With the last two seeds, the memory and the GPUs come free at a moment when no slot is.
        tell_on(&[(1, 0), (6, 0), (6, 3), (6, 62)], async |client| {
            let small = |number: u32| json!({"memory_mb": 190, "resources": {"gpu": number % 7 / 6}, "sim": {"sleep_ms": 500 + number * 37 % 500}});
            start(client, "small", 1500, small).await;
            start(client, "plain", 1500, |number| json!({"sim": {"sleep_ms": 500 + number * 37 % 500}}))
                .await;
            sleep(Duration::from_secs(3)).await;
            is_done_within(client, &start(client, "large", 1, |_| all.clone()).await, 12.0).await;
        });
    }
}

#[test]
fn tasks_that_fit_no_worker_hold_up_no_other() {
    tell(async |client| {
        let unfit = start(
            client,
            "unfit",
            300,
            |number| json!({"labels": [format!("l{number}")], "priority": 9, "sim": {}}),
        )
        .await;
        start(client, "huge", 12, |_| json!({"memory_mb": 3001, "priority": 9, "sim": {}})).await;
        sleep(Duration::from_secs(3)).await;
        let link = |number: u32| json!({"after": Vec::from_iter(number.checked_sub(1).map(|it| it.to_string())), "sim": {}});
        is_done_within(client, &start(client, "chain", 100, link).await, 4.0).await;
        let fitting = |_| json!({"memory_mb": 3000, "labels": ["last"], "sim": {}});
        is_done_within(client, &start(client, "fitting", 30, fitting).await, 5.0).await;
        let (_, why) = client.jobs().misfit(&unfit).await.unwrap().unwrap();
        assert!(why.ends_with("which no worker has"), "{why}");
    });
}

#[test]
fn tasks_of_many_sizes_fill_the_memory() {
    tell(async |client| {
        // They need 600 times 350 MB for a second, and there are 6,000 MB: 35 s at best.
        let line = |number: u32| json!({"memory_mb": 50 + number * 91 % 600, "sim": {"sleep_ms": 500 + number * 37 % 1000}});
        is_done_within(client, &start(client, "sizes", 600, line).await, 44.0).await;
    });
}

#[test]
fn a_task_does_not_wait_for_the_later_tasks_that_need_less_memory() {
    tell(async |client| {
        // The first fits no worker, and the sixth needs nearly twice as much as all the others.
        let memory_mb =
            |number| [(0, 4000), (5, 2000)].iter().find(|it| it.0 == number).map_or(1100, |it| it.1);
        let line = |number| json!({"memory_mb": memory_mb(number), "sim": {"sleep_ms": 200}});
        let job = start(client, "peers", 300, line).await;
        sleep(Duration::from_secs(4)).await;
        assert_eq!(client.jobs().explain(&job, "5").await.unwrap().explanation.task.state, TaskState::Done);
    });
}

#[test]
fn a_task_that_fits_no_worker_holds_up_none_that_needs_a_little_less() {
    tell(async |client| {
        start(client, "unfit", 12, |_| json!({"memory_mb": 3001, "priority": 9, "sim": {}})).await;
        let line = |number| json!({"memory_mb": 3000 - number * 7, "sim": {}});
        is_done_within(client, &start(client, "fitting", 60, line).await, 5.0).await;
    });
}

#[test]
fn a_backlog_that_fills_the_memory_starves_no_later_job() {
    tell(async |client| {
        let line = |number: u32| json!({"memory_mb": 1000, "sim": {"sleep_ms": 200 + number % 7 * 30}});
        start(client, "backlog", 3000, line).await;
        sleep(Duration::from_secs(1)).await;
        for memory_mb in [1000, 10, 3000, 100, 2000] {
            let line = |_| json!({"memory_mb": memory_mb, "sim": {}});
            is_done_within(client, &start(client, &format!("of{memory_mb}"), 1, line).await, 8.0).await;
        }
    });
}

#[test]
fn a_job_stays_valid_if_its_only_licensed_worker_is_away_when_the_line_comes() {
    tell_with(with_tcp, async |sim, client| {
        let _workers = Workers::start(sim);
        let amounts = Amounts { resources: [("licence".into(), 1)].into_iter().collect(), ..Amounts::NONE };
        let outfits = vec![Outfit { equipment: Equipment { amounts, ..Equipment::default() }, gpus: None }];
        let settings = Settings { outfits, ..Settings::new("licensed", 1) };
        let host = Host::new(sim.connect(sim.new_process(), Duration::from_secs(30)).await, settings);
        let work_for = |seconds| host.worker(0).run(sleep(Duration::from_secs(seconds)));
        let file = |resource: &str| {
            let plain = (0..300).map(|id| json!({"id": id.to_string(), "sim": {}}));
            let last = json!({"id": "last", "resources": {resource: 1}, "sim": {}});
            String::from_iter(plain.chain([last]).map(|line| format!("{line}\n")))
        };
        let pace = Pace { rate: NonZeroU32::new(10), block_lines: NonZeroU32::new(5), ..Pace::default() };
        let submit_soon = async |resource| {
            sleep(Duration::from_secs(2)).await;
            submit(&client, resource, file(resource).as_bytes(), pace).await.unwrap()
        };
        let ((), job, misspelt) =
            tokio::join!(biased; work_for(5), submit_soon("licence"), submit_soon("licnce"));
        assert_eq!((job.state, misspelt.state), (JobState::Running, JobState::Invalid));
        work_for(10).await;
        assert_eq!(client.jobs().get("licence").await.unwrap().state, JobState::Done);
    });
}
