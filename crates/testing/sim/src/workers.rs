//! The worker processes: real workers, which can be killed, paused and told to leave.

use crate::checks::{Leases, await_reassignment};
use crate::sim::Sim;
use futures::FutureExt;
use futures::future::join_all;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_client::task::Owned;
use tablestack_protocol::{Name, SessionId};
use tablestack_sim_core::chance::pick;
use tablestack_sim_core::world::{Endpoint, lock};
use tablestack_sim_core::{Climate, faults};
use tablestack_worker::{Host, Outfit, Settings};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

pub struct Workers {
    sim: Arc<Sim>,
    leases: Arc<Leases>,
    /// One for each of the scenario's, or `None` while it is down.
    processes: Mutex<Vec<Option<Process>>>,
}

struct Process {
    place: Endpoint,
    pauses: mpsc::UnboundedSender<Duration>,
    leave: oneshot::Sender<()>,
    task: Owned,
}

fn host_name(number: usize) -> Name {
    format!("host{number}").into()
}

impl faults::Workers for Workers {
    fn count(&self) -> usize {
        self.sim.scenario.workers.len()
    }

    fn place(&self, number: usize) -> Option<Endpoint> {
        lock(&self.processes)[number].as_ref().map(|process| process.place)
    }

    async fn kill_for(&self, number: usize, time: Duration) {
        let sessions = self.kill(number);
        let restart = async {
            sleep(time).await;
            self.restart(number);
        };
        if self.sim.scenario.climate == Climate::Minority {
            tokio::join!(biased; restart, await_reassignment(&self.sim, &sessions));
        } else {
            restart.await;
        }
    }

    fn pause(&self, number: usize, time: Duration) {
        if let Some(process) = &lock(&self.processes)[number] {
            let _ = process.pauses.send(time);
        }
    }

    async fn replace(&self, number: usize) {
        let process = lock(&self.processes)[number].take();
        if let Some(Process { leave, task, pauses: _pauses, .. }) = process {
            drop(leave);
            task.await;
        }
        self.restart(number);
    }

    fn expect_harm(&self, number: Option<usize>, time: Duration) {
        self.sim.losses().harm(number.map(host_name), self.sim.now() + time);
    }
}

impl Workers {
    pub fn start(sim: &Arc<Sim>) -> Workers {
        let processes = Mutex::new(sim.scenario.workers.iter().map(|_| None).collect());
        let workers = Workers { sim: sim.clone(), leases: Arc::default(), processes };
        (0..sim.scenario.workers.len()).for_each(|number| workers.restart(number));
        workers
    }

    pub fn restart(&self, number: usize) {
        lock(&self.processes)[number].get_or_insert_with(|| self.spawn(number));
    }

    /// Returns the sessions for which it was running tasks.
    pub fn kill(&self, number: usize) -> Vec<SessionId> {
        let process = lock(&self.processes)[number].take();
        process.map(|process| self.leases.bury(process.place)).unwrap_or_default()
    }

    fn spawn(&self, number: usize) -> Process {
        let (sim, leases, place) = (self.sim.clone(), self.leases.clone(), self.sim.new_process());
        let (count, slots) = sim.scenario.workers[number];
        let ((pauses, mut paused), (leave, told)) = (mpsc::unbounded_channel(), oneshot::channel());
        let equipment = sim.scenario.equipment(number);
        let settings = Settings {
            cache_bytes: pick(&mut sim.random(), &[0, 4 << 10, 64 << 20]),
            buffer_bytes: pick(&mut sim.random(), &[1 << 20, 64 << 20]),
            observer: Some(leases.observer(place, slots, equipment.clone())),
            outfits: vec![Outfit { equipment, gpus: None }; count],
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
