//! Sound machines that differ, or stall now and then. No task runs twice, and none of them is named.

use super::{FULL_SPEED, MACHINES, machines, named, pairs, run, start};
use crate::sim::Sim;
use crate::stories::{links, tell_with};
use crate::workers::Workers;
use serde_json::json;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_protocol::cluster::Alert;
use tablestack_sim_core::faults::Workers as _;
use tablestack_sim_core::world::Endpoint;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);

/// The first worker's process, and the holder on its machine.
fn first_machine(workers: &Workers) -> [Endpoint; 2] {
    let process = workers.place(0).unwrap();
    [process, (1..=MACHINES).map(Endpoint::Holder).find(|it| it.machine() == process.machine()).unwrap()]
}

/// Runs a job for most of a minute, while `trouble` is repeated.
async fn assert_no_verdict(sim: &Sim, client: &Client, trouble: impl AsyncFn()) {
    let watch = async {
        loop {
            sleep(SECOND).await;
            let names = [Alert::MACHINE_SLOW, Alert::HOLDER_SLOW].map(|kind| named(sim, kind));
            assert!(names.iter().all(Vec::is_empty), "{names:?} at {:?}", sim.now());
        }
    };
    let repeat = async {
        loop {
            trouble().await;
        }
    };
    tokio::select! {
        biased;
        (job, _) = run(sim, client, "job", pairs("job", 2000)) => assert_eq!(job.progress.reruns, 0),
        () = watch => {}
        () = repeat => {}
    }
}

#[test]
fn machines_of_a_half_and_a_third_of_the_speed_and_one_that_is_starved_of_cores_are_sound() {
    tell_with(machines(4), async |sim, client| {
        let workers = start(sim).await;
        for (number, slower, stolen_percent) in [(0, 6, 65), (3, 3, 0), (5, 2, 0)] {
            let (machine, links) = (workers.place(number).unwrap().machine(), &mut sim.world().network.links);
            links.set_speed(machine.clone(), FULL_SPEED / slower);
            links.set_stolen_percent(machine, stolen_percent);
        }
        assert_no_verdict(sim, &client, async || sleep(SECOND).await).await;
    });
}

#[test]
fn a_machine_that_stalls_again_and_again_is_sound() {
    tell_with(machines(4), async |sim, client| {
        let workers = start(sim).await;
        let [_, holder] = first_machine(&workers);
        let stall = async || {
            workers.pause(0, 2 * SECOND);
            sim.world().network.pause(holder, 2 * SECOND);
            sleep(9 * SECOND).await;
        };
        assert_no_verdict(sim, &client, stall).await;
    });
}

#[test]
fn a_machine_whose_blocks_stand_still_again_and_again_is_sound() {
    tell_with(machines(4), async |sim, client| {
        let workers = start(sim).await;
        let [process, holder] = first_machine(&workers);
        let holders = Vec::from_iter((1..=MACHINES).map(Endpoint::Holder).filter(|&it| it != holder));
        let writers = Vec::from_iter((1..MACHINES as usize).filter_map(|number| workers.place(number)));
        let cuts = [links(&[process], &holders), links(&writers, &[holder])].concat();
        let stall = async || {
            sim.world().network.cut(&cuts);
            sleep(2 * SECOND).await;
            sim.world().network.mend(&cuts);
            sleep(9 * SECOND).await;
        };
        assert_no_verdict(sim, &client, stall).await;
    });
}

#[test]
fn a_lone_writer_is_not_blamed_for_what_would_slow_any_other() {
    for do_holders_stall in [false, true] {
        tell_with(machines(4), async |sim, client| {
            let _workers = start(sim).await;
            run(sim, &client, "first", pairs("first", 200)).await;
            sleep(2 * SECOND).await;
            for holder in (1..=MACHINES).map(Endpoint::Holder) {
                match do_holders_stall {
                    true => sim.world().network.pause(holder, 9 * SECOND),
                    false => sim.world().network.links.set_speed(holder.machine(), FULL_SPEED / 20),
                }
            }
            let task = json!({"id": "it", "sim": {"writes": [{"path": "/large", "bytes": 8_000_000}]}});
            let (job, took) = run(sim, &client, "lone", [task].into_iter()).await;
            assert!(took > 8 * SECOND, "{took:?}");
            assert_eq!((job.progress.reruns, named(sim, Alert::MACHINE_SLOW)), (0, vec![]));
        });
    }
}

#[test]
fn a_link_that_falls_to_a_hundredth_in_the_midst_of_a_job_gives_up_its_work_and_is_named() {
    tell_with(machines(4), async |sim, client| {
        let workers = start(sim).await;
        let machine = workers.place(0).unwrap().machine();
        let fall = async {
            sleep(5 * SECOND).await;
            sim.world().network.links.set_speed(machine.clone(), FULL_SPEED / 100);
            sleep(10 * SECOND).await;
            assert_eq!(named(sim, Alert::MACHINE_SLOW), std::slice::from_ref(&machine));
        };
        let ((job, took), ()) = tokio::join!(biased; run(sim, &client, "job", pairs("job", 1000)), fall);
        // It would need over a minute for the tasks that it had.
        assert!(job.progress.reruns > 0 && took < 30 * SECOND, "{job:?} {took:?}");
    });
}
