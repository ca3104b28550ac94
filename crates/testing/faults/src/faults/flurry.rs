//! Short faults on all stores at once, with no time to recover in between.

use anyhow::Result;
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use super::Harm;
use crate::cluster::node::Dial;
use crate::trial::sleep_ms;

const BLOWS_TO_A_STORE: usize = 4;

impl Harm<'_> {
    pub(super) async fn flurry(&mut self) -> Result<()> {
        self.back_up(0).await?;
        let streams: Vec<_> =
            self.cluster.stores.iter().map(|_| SmallRng::from_rng(&mut self.random)).collect();
        try_join_all(streams.into_iter().enumerate().map(|(place, random)| self.batter(place, random)))
            .await?;
        Ok(())
    }

    /// Only the leader's disk is harmed.
    async fn batter(&self, place: usize, mut random: SmallRng) -> Result<()> {
        let (store, network) = (self.store(place), &self.cluster.network);
        for _ in 0..BLOWS_TO_A_STORE {
            sleep_ms(random.random_range(100..2000)).await;
            let lasting = sleep_ms(random.random_range(0..1800));
            match random.random_range(0..5) {
                0 => {
                    store.signal(Signal::STOP);
                    lasting.await;
                    store.signal(Signal::CONT);
                }
                1 => {
                    let other = self.store(place + random.random_range(1..3)).host;
                    store.note(&format!("cut towards {other}"));
                    network.cut_one_way(store.host, other);
                    lasting.await;
                    network.mend(store.host, other);
                }
                2 => {
                    store.set(Dial::SyncMicroseconds, 200_000)?;
                    lasting.await;
                    store.kill().await;
                    store.set(Dial::SyncMicroseconds, 0)?;
                }
                _ => {
                    store.kill().await;
                    match (place, random.random()) {
                        (0, true) => {
                            store.note("disk emptied");
                            self.disk(0).wipe()?
                        }
                        (0, false) => {
                            store.note("disk rolled back");
                            self.disk(0).restore().await?
                        }
                        _ => lasting.await,
                    }
                }
            }
            store.start()?;
        }
        Ok(())
    }
}
