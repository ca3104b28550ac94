//! Bugs that need a whole cluster, and that seeds have found, told as stories that need no luck.

use crate::workers::Workers;
use crate::world::{Place, Sim};
use crate::{Scenario, record, simulate};
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::files::WriteOptions;
use tablestack_client::submit::{Pace, submit};
use tablestack_client::{Client, Error};
use tablestack_protocol::limits::SUSPECT_LOSSES;
use tablestack_replica::Config;
use tokio::time::sleep;

fn tell(story: impl AsyncFnOnce(&Arc<Sim>, Client)) {
    let scenario = Scenario {
        work_partitions: 1,
        workers: vec![(1, 16); 3],
        stores: 3,
        replicas: 3,
        config: Config::default(),
        ..Scenario::draw(0)
    };
    record::begin(scenario.seed, false);
    simulate(&scenario, async |sim| {
        story(sim, sim.connect(sim.new_process(), Duration::from_secs(5)).await).await
    });
    assert_eq!(record::end().violation, None);
}

#[test]
fn a_read_that_cannot_tell_why_its_bytes_are_gone_blames_the_outage() {
    tell(async |sim, client| {
        let (files, path) = (client.files(), "/file".parse().unwrap());
        files.write(&path, &b"bytes"[..], WriteOptions::default()).await.unwrap();
        let file = files.open(&path).await.unwrap();
        files.delete(&path, false).await.unwrap();
        sleep(Duration::from_secs(10)).await;

        let stores: Vec<Place> = sim.world().stores.keys().copied().map(Place::Store).collect();
        let pairs = stores.iter().flat_map(|&from| stores.iter().map(move |&to| (from, to)));
        sim.world().network.cut(&pairs.collect::<Vec<_>>());
        let error = file.read(0..5).await.unwrap_err();
        assert!(matches!(error, Error::Unavailable { .. }), "{error}");
    });
}

#[test]
fn suspects_do_not_all_queue_for_one_process() {
    tell(async |sim, client| {
        let workers = Workers::start(sim);
        let task = |number| format!("{{\"id\":\"{number}\",\"sim\":{{\"sleep_ms\":10000}}}}\n");
        let file: String = (0..12).map(task).collect();
        let job = submit(&client, "job", file.as_bytes(), Pace::default()).await.unwrap();
        for _ in 0..SUSPECT_LOSSES {
            sleep(Duration::from_secs(8)).await;
            for process in 0..workers.count() {
                workers.kill(process);
                workers.restart(process);
            }
        }
        let began = sim.now();
        client.jobs().wait(&job, |_| {}).await.unwrap();
        // One process would need 120 s, and three 40.
        assert!(sim.now() - began < Duration::from_secs(80), "it took {:?}", sim.now() - began);
    });
}

#[test]
fn a_read_that_meets_an_outage_does_not_take_a_moved_file_for_a_changed_one() {
    tell(async |sim, client| {
        let (files, path) = (client.files(), "/file".parse().unwrap());
        files.write(&path, &b"bytes"[..], WriteOptions::default()).await.unwrap();
        let file = files.open(&path).await.unwrap();
        files.rename(&path, &"/moved".parse().unwrap(), false).await.unwrap();

        // For some of these, the cut heals between the fetch giving up and any look at the old path.
        for seconds in 5..12 {
            let stores: Vec<Place> = sim.world().stores.keys().copied().map(Place::Store).collect();
            let processes: Vec<Place> = sim.world().network.processes().collect();
            let pairs: Vec<_> =
                processes.iter().flat_map(|&from| stores.iter().map(move |&to| (from, to))).collect();
            sim.world().network.cut(&pairs);
            let heal = async {
                sleep(Duration::from_secs(seconds)).await;
                sim.world().network.mend(&pairs);
            };
            let (read, ()) = futures::future::join(file.read(0..5), heal).await;
            assert!(matches!(read, Ok(_) | Err(Error::Unavailable { .. })), "{read:?}");
        }
    });
}
