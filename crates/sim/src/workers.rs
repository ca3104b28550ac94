//! The worker processes: real workers, which can be killed, paused and told to leave.

use crate::checks::Leases;
use crate::scenario::pick;
use crate::world::{Place, Sim, lock};
use futures::FutureExt;
use futures::future::join_all;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_client::task::Owned;
use tablestack_protocol::{GrantId, Name};
use tablestack_worker::{Host, Settings};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

pub struct Workers {
    sim: Arc<Sim>,
    leases: Arc<Leases>,
    /// One for each of the scenario's, or `None` while it is down.
    processes: Mutex<Vec<Option<Process>>>,
}

struct Process {
    place: Place,
    pauses: mpsc::UnboundedSender<Duration>,
    leave: oneshot::Sender<()>,
    task: Owned,
}

pub fn host_name(number: usize) -> Name {
    format!("host{number}").into()
}

impl Workers {
    pub fn start(sim: &Arc<Sim>) -> Workers {
        let processes = Mutex::new(sim.scenario.workers.iter().map(|_| None).collect());
        let workers = Workers { sim: sim.clone(), leases: Arc::default(), processes };
        (0..workers.count()).for_each(|number| workers.restart(number));
        workers
    }

    pub fn count(&self) -> usize {
        self.sim.scenario.workers.len()
    }

    pub fn place(&self, number: usize) -> Option<Place> {
        lock(&self.processes)[number].as_ref().map(|process| process.place)
    }

    pub fn restart(&self, number: usize) {
        lock(&self.processes)[number].get_or_insert_with(|| self.spawn(number));
    }

    /// Returns the grants for which it was running tasks.
    pub fn kill(&self, number: usize) -> Vec<GrantId> {
        let process = lock(&self.processes)[number].take();
        process.map(|process| self.leases.bury(process.place)).unwrap_or_default()
    }

    pub fn pause(&self, number: usize, time: Duration) {
        if let Some(process) = &lock(&self.processes)[number] {
            let _ = process.pauses.send(time);
        }
    }

    /// Tells it to leave, and waits until it has.
    pub async fn dismiss(&self, number: usize) {
        let Some(process) = lock(&self.processes)[number].take() else { return };
        drop(process.leave);
        process.task.await;
    }

    fn spawn(&self, number: usize) -> Process {
        let (sim, leases, place) = (self.sim.clone(), self.leases.clone(), self.sim.new_process());
        let (count, slots) = sim.scenario.workers[number];
        let ((pauses, mut paused), (leave, told)) = (mpsc::unbounded_channel(), oneshot::channel());
        let settings = Settings {
            cache_bytes: pick(&mut sim.random(), &[0, 4 << 10, 64 << 20]),
            buffer_bytes: pick(&mut sim.random(), &[1 << 20, 64 << 20]),
            observer: Some(leases.observer(place, slots)),
            ..Settings::new(&host_name(number), slots)
        };
        let task = Owned::spawn(async move {
            let host = Host::new(sim.connect(place, Duration::from_secs(30)).await, settings);
            let told = told.map(drop).shared();
            let mut work = pin!(join_all((0..count).map(|index| host.worker(index).run(told.clone()))));
            // Its loops are not polled during a pause, and nothing that it sends or is sent gets through.
            loop {
                tokio::select! {
                    biased;
                    Some(time) = paused.recv() => {
                        sim.world().network.pause(place, time);
                        leases.pause(place, time);
                        sleep(time).await;
                    }
                    _ = &mut work => return,
                }
            }
        });
        Process { place, pauses, leave, task }
    }
}
