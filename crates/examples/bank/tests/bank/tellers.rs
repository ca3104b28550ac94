//! The simulated clients that make transfers. Faults kill, pause and isolate them too.

use crate::record::Record;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_driver::task::Owned;
use tablestack_sim_core::chance::{a_while, pick};
use tablestack_sim_core::faults::Workers;
use tablestack_sim_core::world::{Endpoint, Sim, lock};
use tokio::time::sleep;

const TELLERS: usize = 4;

pub struct Tellers {
    sim: Arc<Sim>,
    record: Arc<Record>,
    /// `None` while one is down.
    processes: Mutex<[Option<(Endpoint, Owned)>; TELLERS]>,
}

impl Tellers {
    pub fn start(sim: &Arc<Sim>, record: &Arc<Record>) -> Tellers {
        let tellers = Tellers { sim: sim.clone(), record: record.clone(), processes: Mutex::default() };
        (0..TELLERS).for_each(|number| tellers.restart(number));
        tellers
    }

    fn restart(&self, number: usize) {
        let place = self.sim.new_process();
        let task = Owned::spawn(work(self.sim.clone(), self.record.clone(), place));
        lock(&self.processes)[number] = Some((place, task));
    }
}

async fn work(sim: Arc<Sim>, record: Arc<Record>, place: Endpoint) {
    let mut random = sim.random();
    let driver = sim.connect(place, Duration::from_secs(pick(&mut random, &[2, 60]))).await;
    while sim.is_stormy() {
        record.transfer(&driver, &mut random).await;
        sleep(a_while(&mut random, Duration::from_millis(500))).await;
    }
}

impl Workers for Tellers {
    fn count(&self) -> usize {
        TELLERS
    }

    fn place(&self, number: usize) -> Option<Endpoint> {
        lock(&self.processes)[number].as_ref().map(|&(place, _)| place)
    }

    async fn kill_for(&self, number: usize, time: Duration) {
        lock(&self.processes)[number] = None;
        sleep(time).await;
        self.restart(number);
    }

    fn pause(&self, number: usize, time: Duration) {
        if let Some(place) = self.place(number) {
            self.sim.world().network.pause(place, time);
        }
    }

    async fn replace(&self, number: usize) {
        self.restart(number);
    }
}
