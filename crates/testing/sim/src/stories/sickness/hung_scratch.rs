//! A worker whose programs begin, and then wait for its disk for ever. Not even a kill ends them.

use super::named;
use crate::Scenario;
use crate::sim::{Sim, os};
use crate::stories::{tell_with, with_tcp};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::pending;
use serde_json::json;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tablestack_client::Client;
use tablestack_client::submit::{Pace, submit};
use tablestack_client::task::Owned;
use tablestack_protocol::capture::Capture;
use tablestack_protocol::exchange::SetAside;
use tablestack_protocol::jobs::{Job, JobState};
use tablestack_protocol::programs::Command;
use tablestack_worker::sandbox::{
    Ended, InputPiece, LargeInput, Printout, Resident, Sandbox, SandboxError, Sandboxes, Watchdog,
};
use tablestack_worker::{Host, Settings};
use tokio::time::{sleep, timeout};

const SLOTS: u32 = 4;

#[derive(Default)]
struct Hung([Mutex<Capture>; 2]);

#[async_trait]
impl Sandboxes for Hung {
    async fn open(&self) -> Result<Box<dyn Sandbox>, SandboxError> {
        Ok(Box::new(Hung::default()))
    }
    async fn start_resident(&self, _: Command) -> Result<Resident, SandboxError> {
        pending().await
    }
    async fn examine(&self) -> Result<(), String> {
        pending().await
    }
    fn uptime(&self) -> Duration {
        Duration::ZERO
    }
}

impl Printout for Hung {
    fn streams(&self) -> [MutexGuard<'_, Capture>; 2] {
        self.0.each_ref().map(|stream| stream.lock().unwrap())
    }
}

#[async_trait]
impl Watchdog for Hung {
    fn set(&self, _: Duration) -> Result<(), SandboxError> {
        Ok(())
    }
    async fn gone(&self) {
        pending().await
    }
}

#[async_trait]
impl Sandbox for Hung {
    fn printout(&mut self) -> Arc<dyn Printout> {
        Arc::new(Hung::default())
    }
    fn watchdog(&self) -> Arc<dyn Watchdog> {
        Arc::new(Hung::default())
    }
    async fn arrange(&mut self) -> Result<(), SandboxError> {
        Ok(())
    }
    async fn run(&mut self, _: Command) -> Result<Ended, SandboxError> {
        pending().await
    }
    async fn append(&mut self, _: InputPiece) -> Result<(), SandboxError> {
        pending().await
    }
    async fn find(&mut self, _: LargeInput) -> bool {
        pending().await
    }
    async fn share(&mut self) -> Result<(), SandboxError> {
        pending().await
    }
    async fn confirm(&mut self) -> Result<(), SandboxError> {
        pending().await
    }
    async fn list(&mut self, _: &str, _: bool) -> Result<Vec<String>, SandboxError> {
        pending().await
    }
    async fn size(&mut self, _: &str) -> Result<u64, SandboxError> {
        pending().await
    }
    async fn read(&mut self, _: &str, _: u64, _: usize) -> Result<Bytes, SandboxError> {
        pending().await
    }
}

fn leases(sim: &Sim) -> usize {
    let of = |database| os(database).scheduler.sessions.iter().map(|(_, it)| it.leases.len()).sum();
    sim.world().databases().map(of).max().unwrap_or(0)
}

/// Returns when the programs have hung for a while.
async fn start(sim: &Arc<Sim>, client: &Client) -> (Owned, Job) {
    let settings = Settings { sandboxes: Some(Arc::new(Hung::default())), ..Settings::new("hung", SLOTS) };
    let host = Host::new(sim.connect(sim.new_process(), Duration::from_secs(30)).await, settings);
    let worker = Owned::spawn(host.worker(0).run(pending()));
    let task = |id: u32| format!("{}\n", json!({"id": id.to_string(), "exec": {"argv": ["true"]}}));
    let file = String::from_iter((0..SLOTS).map(task));
    let job = submit(client, "job", file.as_bytes(), Pace::default()).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(leases(sim), SLOTS as usize);
    (worker, job)
}

fn without_workers(scenario: Scenario) -> Scenario {
    Scenario { workers: Vec::new(), ..with_tcp(scenario) }
}

#[test]
fn a_worker_whose_attempts_hang_gives_them_up_at_no_cost_and_is_named() {
    tell_with(without_workers, async |sim, client| {
        let _worker = start(sim, &client).await;
        sleep(Duration::from_secs(20)).await;
        assert!(named(sim, SetAside::ALERT)[0].starts_with("hung/"));
        sleep(Duration::from_secs(300)).await;
        while leases(sim) > 0 {
            sleep(Duration::from_secs(1)).await;
            assert!(sim.now() < Duration::from_secs(400));
        }
        let job = client.jobs().get("job").await.unwrap();
        assert_eq!((job.state, job.progress.failed), (JobState::Running, 0));
    });
}

#[test]
fn a_cancellation_does_not_wait_for_a_program_that_a_hung_disk_keeps_from_ending() {
    tell_with(without_workers, async |sim, client| {
        let (_worker, job) = start(sim, &client).await;
        timeout(Duration::from_secs(20), client.jobs().cancel_and_wait(&job)).await.unwrap().unwrap();
    });
}
