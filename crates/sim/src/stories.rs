//! Bugs of the client and the worker that seeds have found, told as stories that need no luck.

use crate::world::{Place, Sim};
use crate::{Scenario, record, simulate};
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::files::WriteOptions;
use tablestack_client::{Client, Error};
use tablestack_replica::Config;
use tokio::time::sleep;

fn tell(story: impl AsyncFnOnce(&Arc<Sim>, Client)) {
    let scenario = Scenario { stores: 3, replicas: 3, config: Config::default(), ..Scenario::draw(0) };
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
