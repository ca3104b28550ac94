//! Jobs export into one folder and read it back, while they are paused, cancelled and retried, and machines fail.

use super::pretence::{Bucket, Programs};
use super::{cut_power, tell_with, with_tcp};
use crate::Scenario;
use crate::sim::Sim;
use futures::future::join_all;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::json;
use std::collections::BTreeSet;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_client::submit::{Pace, submit};
use tablestack_client::task::Owned;
use tablestack_protocol::NodeId;
use tablestack_protocol::jobs::{Job, JobState};
use tablestack_protocol::outside::Url;
use tablestack_protocol::resources::Equipment;
use tablestack_protocol::steering::Change;
use tablestack_protocol::tasks::TaskState;
use tablestack_sim_core::chance::a_while;
use tablestack_worker::{Host, Outfit, Settings};
use tokio::time::{Instant, sleep, timeout};

const JOBS: usize = 8;
const FOLDER: &str = "s3://lab/results";
const NAMES: [&str; 10] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"];

fn url(name: &str) -> Url {
    format!("{FOLDER}/{name}").parse().unwrap()
}

/// Each life of the worker ends with its death. It may be paused on the way.
async fn work(sim: Arc<Sim>, name: &str, bucket: Bucket, calm_at: Instant) {
    let random = &mut sim.random();
    loop {
        let equipment = Equipment { labels: [url("").label()].into(), ..Equipment::default() };
        let settings = Settings {
            outfits: vec![Outfit { equipment, gpus: None }],
            sandboxes: Some(Arc::new(Programs(Instant::now()))),
            outside: Some(Arc::new(bucket.clone())),
            ..Settings::new(name, 4)
        };
        let place = sim.new_process();
        let host = Host::new(sim.connect(place, Duration::from_secs(30)).await, settings);
        let _worker = Owned::spawn(async move { host.worker(0).run(pending()).await });
        sleep(a_while(random, Duration::from_secs(20))).await;
        if Instant::now() > calm_at {
            return pending().await;
        }
        sim.world().network.pause(place, a_while(random, Duration::from_secs(10)));
        sleep(a_while(random, Duration::from_secs(20))).await;
    }
}

/// Returns the job, and the names that it writes. All its files hold its position among the jobs.
async fn begin(sim: &Sim, client: &Client, position: usize) -> (Job, BTreeSet<&'static str>) {
    let random = &mut sim.random();
    let count = random.random_range(0..4);
    let names = BTreeSet::from_iter(NAMES.choose_multiple(random, count.max(1)).copied());
    let (folder, target) = match names.first().filter(|_| count == 0) {
        Some(name) => (name.to_string(), url(name)),
        None => (String::new(), url("")),
    };
    let [made, read] = [(); 2].map(|()| random.random_range(0..6000));
    let files = names.iter().map(|name| format!("out/{name}"));
    let argv =
        Vec::from_iter(["write".into(), made.to_string(), position.to_string()].into_iter().chain(files));
    let (inputs, seen) = (json!({format!("in/{folder}"): target}), format!("/seen/{position}"));
    let show = json!({"argv": ["show", "1"], "inputs": inputs, "outputs": {"out": seen}});
    let lines = [
        json!({"id": "w", "exec": {"argv": argv, "outputs": {format!("out/{folder}"): target}}}),
        json!({"id": "wait", "after": ["w"], "sim": {"sleep_ms": read}}),
        json!({"id": "r", "after": ["wait"], "exec": show}),
    ];
    let file = String::from_iter(lines.map(|line| format!("{line}\n")));
    (submit(client, &format!("job{position}"), file.as_bytes(), Pace::default()).await.unwrap(), names)
}

async fn meddle(sim: &Sim, client: &Client, job: &Job) -> Job {
    let (random, jobs) = (&mut sim.random(), client.jobs());
    sleep(a_while(random, Duration::from_secs(6))).await;
    let (choice, time) = (random.random_range(0..6), a_while(random, Duration::from_secs(10)));
    // A job that has ended refuses all this.
    if choice < 2 && jobs.steer(job, Change::Pause).await.is_ok() {
        sleep(time).await;
        let _ = jobs.steer(job, Change::Resume).await;
    } else if (2..4).contains(&choice) && jobs.cancel_and_wait(job).await.is_ok() && choice == 2 {
        sleep(time).await;
        let _ = jobs.retry(job).await;
    }
    jobs.wait(job, |_| {}).await.unwrap()
}

/// Returns how many jobs were done, and how many failed.
async fn story(sim: &Arc<Sim>, seed: u64) -> [usize; 2] {
    let (bucket, calm_at) = (Bucket::new(seed), Instant::now() + Duration::from_secs(30));
    let _workers = ["one", "two"].map(|name| Owned::spawn(work(sim.clone(), name, bucket.clone(), calm_at)));
    let (client, mut begun) = (sim.connect(sim.new_process(), Duration::from_secs(300)).await, Vec::new());
    for position in 0..JOBS {
        begun.push(begin(sim, &client, position).await);
    }
    let fail_store = async {
        sleep(Duration::from_secs(seed % 8)).await;
        cut_power(sim, NodeId(1 + seed as u32 % 3), Duration::from_secs(5)).await;
    };
    let ends =
        timeout(Duration::from_secs(600), join_all(begun.iter().map(|(job, _)| meddle(sim, &client, job))));
    let ended = tokio::join!(biased; ends, fail_store).0.expect("the jobs end");
    // The last requests arrive.
    sleep(Duration::from_secs(30)).await;
    for name in NAMES {
        assert!(
            bucket.history(&url(name)).is_sorted(),
            "seed {seed}: {name} has gone back to an earlier job's"
        );
    }
    for (position, (job, names)) in begun.iter().enumerate() {
        let has_rival = begun[position + 1..].iter().any(|(_, others)| !others.is_disjoint(names));
        for id in ["w", "w>export", "r"] {
            let task = client.jobs().explain(job, id).await.unwrap().explanation.task;
            match (id, task.state) {
                ("w>export", TaskState::Done) => {
                    let is_published = |name| bucket.history(&url(name)).contains(&position.to_string());
                    assert!(
                        names.iter().copied().all(is_published),
                        "seed {seed}: job {position} lacks an object"
                    );
                }
                ("r", TaskState::Done) => {
                    let seen =
                        client.files().read(&format!("/seen/{position}").parse().unwrap()).await.unwrap();
                    let own = String::from_iter(names.iter().map(|name| format!("in/{name}={position} ")));
                    assert_eq!(String::from_utf8_lossy(&seen), own, "seed {seed}");
                }
                (_, TaskState::Failed) => {
                    let is_overtaken =
                        task.error.as_ref().is_some_and(|it| it.contains("a later job has made"));
                    assert!(
                        has_rival && is_overtaken,
                        "seed {seed}: {id} of job {position}: {:?}",
                        task.error
                    );
                }
                _ => {}
            }
        }
    }
    [JobState::Done, JobState::Failed].map(|state| ended.iter().filter(|it| it.state == state).count())
}

#[test]
fn a_done_job_has_published_and_read_its_own_bytes_and_no_object_goes_back() {
    let mut counts = [0; 2];
    for seed in 0..std::env::var("EXPORT_SEEDS").map_or(20, |it| it.parse().unwrap()) {
        let change = |scenario| Scenario { seed, work_partitions: 3, ..with_tcp(scenario) };
        tell_with(change, async |sim, _| {
            let [done, failed] = story(sim, seed).await;
            counts = [counts[0] + done, counts[1] + failed];
        });
    }
    assert!(counts.iter().all(|&count| count >= 10), "{counts:?}");
}
