//! Machines that are sick but not dead. A job ends, and no sound task fails, while one sound machine has room.

mod hung_scratch;
mod unequal;

use super::{tell_with, with_tcp};
use crate::Scenario;
use crate::sim::{Sim, os};
use crate::workers::Workers;
use futures::future::pending;
use serde_json::{Value, json};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_client::submit::{Pace, submit};
use tablestack_client::task::Owned;
use tablestack_protocol::Name;
use tablestack_protocol::cluster::Alert;
use tablestack_protocol::exchange::{DrainWorker, SetAside};
use tablestack_protocol::jobs::{Job, JobState};
use tablestack_scheduler::Presence;
use tablestack_sim_core::faults::Workers as _;
use tablestack_sim_core::world::Endpoint;
use tablestack_worker::{Host, Outfit, Settings};
use tokio::time::{sleep, timeout};

const MACHINES: u32 = 8;
const FULL_SPEED: u64 = 12_000_000;

fn machines(work_partitions: u32) -> impl FnOnce(Scenario) -> Scenario {
    move |scenario| Scenario {
        holders: MACHINES,
        workers: vec![(1, 16); MACHINES as usize],
        work_partitions: work_partitions as _,
        ..with_tcp(scenario)
    }
}

/// Pairs of a writer and its reader. They fill the links, and some write ten times as much as the rest.
fn pairs(job: &str, count: u64) -> impl Iterator<Item = Value> {
    (0..count).flat_map(move |number| {
        let (id, path) = (format!("w{number}"), format!("/{job}/{}/{number}", number % 16));
        let bytes = if number % 13 == 0 { 5_000_000 } else { 100_000 + number * 7919 % 700_000 };
        let reads = json!({"sleep_ms": 50, "reads": [path]});
        let writes = json!({"sleep_ms": 50, "writes": [{"path": path, "bytes": bytes}]});
        [json!({"id": id, "sim": writes}), json!({"id": format!("r{number}"), "after": [id], "sim": reads})]
    })
}

async fn start(sim: &Arc<Sim>) -> Workers {
    for number in 1..=MACHINES {
        sim.world().network.links.set_speed(Endpoint::Holder(number).machine(), FULL_SPEED);
    }
    let workers = Workers::start(sim);
    sleep(Duration::from_secs(5)).await;
    workers
}

async fn run(sim: &Sim, client: &Client, name: &str, tasks: impl Iterator<Item = Value>) -> (Job, Duration) {
    let (file, began) = (String::from_iter(tasks.map(|task| format!("{task}\n"))), sim.now());
    let job = submit(client, name, file.as_bytes(), Pace::default()).await.unwrap();
    let job = timeout(Duration::from_secs(300), client.jobs().wait(&job, |_| {})).await;
    let job = job.expect("the job ends").unwrap();
    assert_eq!(job.state, JobState::Done);
    (job, sim.now() - began)
}

fn named(sim: &Sim, kind: &str) -> Vec<Name> {
    let alerts = Vec::from_iter(sim.world().databases().flat_map(|database| database.alerts()));
    let mut names = Vec::from_iter(alerts.into_iter().filter(|it| it.kind == kind).map(|it| it.subject));
    names.dedup();
    names
}

#[test]
fn full_links_everywhere_run_no_task_twice_even_if_they_all_fall_to_a_tenth() {
    tell_with(machines(4), async |sim, client| {
        let _workers = start(sim).await;
        let (job, took) = run(sim, &client, "full", pairs("full", 400)).await;
        assert!(job.progress.reruns == 0 && took > Duration::from_secs(4), "{job:?} {took:?}");
        for number in 1..=MACHINES {
            sim.world().network.links.set_speed(Endpoint::Holder(number).machine(), FULL_SPEED / 10);
        }
        let (job, _) = run(sim, &client, "fuller", pairs("fuller", 120)).await;
        assert_eq!((job.progress.reruns, named(sim, Alert::MACHINE_SLOW)), (0, vec![]));
    });
}

#[test]
fn a_slow_machine_is_named_and_costs_a_job_little_and_works_again_once_it_is_well() {
    let time_without_it = Cell::new(Duration::ZERO);
    tell_with(machines(4), async |sim, client| {
        let workers = start(sim).await;
        workers.kill(0);
        sleep(Duration::from_secs(10)).await;
        time_without_it.set(run(sim, &client, "job", pairs("job", 600)).await.1);
    });
    tell_with(machines(4), async |sim, client| {
        let workers = start(sim).await;
        let machine = workers.place(0).unwrap().machine();
        sim.world().network.links.set_speed(machine.clone(), FULL_SPEED / 35);
        let (_, took) = run(sim, &client, "job", pairs("job", 600)).await;
        assert!(took < time_without_it.get() + Duration::from_secs(5), "{took:?} {time_without_it:?}");
        assert_eq!(named(sim, Alert::MACHINE_SLOW), std::slice::from_ref(&machine));

        sim.world().network.links.set_speed(machine, FULL_SPEED);
        sleep(Duration::from_secs(60)).await;
        let (job, _) = run(sim, &client, "later", pairs("later", 200)).await;
        assert_eq!((job.progress.reruns, named(sim, Alert::MACHINE_SLOW)), (0, vec![]));
    });
}

#[test]
fn a_worker_that_rests_is_listed_and_leaves_when_it_is_drained() {
    tell_with(machines(4), async |sim, client| {
        let workers = start(sim).await;
        sim.world().network.links.set_speed(workers.place(0).unwrap().machine(), FULL_SPEED / 100);
        let stays = || {
            let world = sim.world();
            let rows = world.work_databases().flat_map(|database| {
                os(database).scheduler.worker_rows.iter().map(|(id, row)| (database.here(), *id, row.clone()))
            });
            rows.filter(|(.., row)| row.worker.node == "host0").max_by_key(|(.., row)| row.stay).unwrap()
        };
        let drain = async {
            while named(sim, Alert::MACHINE_SLOW).is_empty() {
                sleep(Duration::from_millis(100)).await;
            }
            sleep(Duration::from_secs(2)).await;
            let (partition, worker, row) = stays();
            assert_eq!(row.presence, Presence::Active);
            client.call(partition, DrainWorker { worker }).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            assert_eq!(stays().2.presence, Presence::Left);
        };
        tokio::join!(biased; run(sim, &client, "job", pairs("job", 600)), drain);
    });
}

#[test]
fn a_slow_machine_rests_only_once_if_no_other_suits_its_tasks() {
    tell_with(machines(4), async |sim, client| {
        let workers = start(sim).await;
        let (place, mut outfit) = (sim.new_process(), Outfit::default());
        assert_eq!(place.machine(), workers.place(0).unwrap().machine());
        workers.kill(0);
        sleep(Duration::from_secs(10)).await;
        outfit.equipment.labels.insert("only".into());
        sim.world().network.links.set_speed(place.machine(), FULL_SPEED / 20);
        let settings = Settings { outfits: vec![outfit], ..Settings::new("special", 4) };
        let host = Host::new(sim.connect(place, Duration::from_secs(30)).await, settings);
        let _special = Owned::spawn(host.worker(0).run(pending()));
        let task = |id: u32| {
            let writes = [json!({"path": format!("/special/{id}"), "bytes": 1_500_000})];
            json!({"id": id.to_string(), "labels": ["only"], "sim": {"writes": writes}})
        };
        let special = run(sim, &client, "special", (0..12).map(task));
        // The others show that it is slow. It is busy by then, and so gets none of their tasks.
        let other = async {
            sleep(Duration::from_secs(1)).await;
            run(sim, &client, "other", pairs("other", 1500)).await
        };
        let both = async { tokio::join!(biased; special, other) };
        let mut rests = BTreeSet::new();
        let count_rests = async {
            loop {
                sleep(Duration::from_secs(1)).await;
                let world = sim.world();
                let sessions = world.work_databases().flat_map(|it| os(it).scheduler.sessions.iter());
                rests.extend(sessions.filter(|(_, session)| session.rests).map(|&(id, _)| id));
            }
        };
        tokio::select! { biased; _ = both => {}, () = count_rests => {} }
        assert_eq!(rests.len(), 1);
    });
}

#[test]
fn readers_and_writers_pass_over_a_slow_holder_without_a_worker_and_name_it() {
    tell_with(machines(1), async |sim, client| {
        let workers = start(sim).await;
        let each = |count: u32, sim: fn(u32) -> Value| {
            (0..count).map(move |it| json!({"id": it.to_string(), "sim": sim(it)}))
        };
        run(
            sim,
            &client,
            "write",
            each(
                8,
                |it| json!({"sleep_ms": 500, "writes": [{"path": format!("/{it}"), "bytes": 8_000_000}]}),
            ),
        )
        .await;
        let machine = workers.place(0).unwrap().machine();
        workers.kill(0);
        sleep(Duration::from_secs(10)).await;
        sim.world().network.links.set_speed(machine.clone(), FULL_SPEED / 100);
        let (_, took) = run(
            sim,
            &client,
            "read",
            each(8, |it| json!({"reads": [format!("/{}", (it + 1) % 8), format!("/{it}")]})),
        )
        .await;
        // The slow link would need over a minute for one file.
        assert!(took < Duration::from_secs(8), "{took:?}");
        // In one job each writer meets it once, for a second, which is all that it would see of a stall too.
        for name in ["first", "second"] {
            let (job, took) = run(sim, &client, name, pairs(name, 600)).await;
            assert!(job.progress.reruns == 0 && took < Duration::from_secs(20), "{job:?} {took:?}");
        }
        assert_eq!(named(sim, Alert::HOLDER_SLOW), [format!("holder-{machine}")]);
    });
}

/// The files are too small for a verdict by the rates.
#[test]
fn tasks_leave_a_machine_that_has_their_inputs_and_can_save_nothing() {
    tell_with(machines(1), async |sim, client| {
        let workers = start(sim).await;
        let step = |job: &'static str, reads: Option<&'static str>| {
            (0..16).map(move |number| {
                let reads = Vec::from_iter(reads.map(|earlier| format!("/{earlier}/{number}")));
                let writes = [json!({"path": format!("/{job}/{number}"), "bytes": 70_000})];
                json!({"id": number.to_string(), "sim": {"sleep_ms": 200, "reads": reads, "writes": writes}})
            })
        };
        run(sim, &client, "first", step("first", None)).await;
        sim.world().network.links.set_speed(workers.place(0).unwrap().machine(), 0);
        let (job, took) = run(sim, &client, "second", step("second", Some("first"))).await;
        assert!(job.progress.reruns > 0 && took < Duration::from_secs(40), "{job:?} {took:?}");
    });
}

#[test]
fn a_worker_that_cannot_fetch_stops_no_other_reader_and_is_named() {
    tell_with(machines(1), async |sim, client| {
        let workers = start(sim).await;
        let write = json!({"id": "w", "sim": {"writes": [{"path": "/reference", "bytes": 100_000}]}});
        let (job, _) = run(sim, &client, "write", [write].into_iter()).await;
        let writer = client.jobs().explain(&job, "w").await.unwrap().explanation.worker.unwrap().node;
        let blind = usize::from(writer == "host0");
        sim.world().network.links.set_speed(workers.place(blind).unwrap().machine(), 0);
        let read =
            |id: u32| json!({"id": id.to_string(), "sim": {"sleep_ms": 2000, "reads": ["/reference"]}});
        let (_, took) = run(sim, &client, "read", (0..2240).map(read)).await;
        // Seven machines need 40 s.
        assert!(took < Duration::from_secs(45), "{took:?}");
        let set_aside = named(sim, SetAside::ALERT);
        assert!(set_aside.len() == 1 && set_aside[0].starts_with(&format!("host{blind}/")), "{set_aside:?}");
    });
}

/// Its calls arrive, and so renew the leases of assignments that never come.
#[test]
fn a_worker_that_hears_nothing_of_its_tasks_leaves_them_to_others() {
    tell_with(machines(4), async |sim, client| {
        let workers = start(sim).await;
        let write = json!({"id": "w", "sim": {"writes": [{"path": "/reference", "bytes": 10}]}});
        run(sim, &client, "write", [write].into_iter()).await;
        sim.world().network.links.jam(workers.place(0).unwrap().machine());
        let task = |id: u32| {
            let reads = vec!["/reference"; 40];
            json!({"id": id.to_string(), "sim": {"sleep_ms": 1000, "reads": reads}})
        };
        let (job, took) = run(sim, &client, "job", (0..2240).map(task)).await;
        // Seven machines need 20 s.
        assert!(job.progress.reruns == 0 && took < Duration::from_secs(30), "{job:?} {took:?}");
    });
}
