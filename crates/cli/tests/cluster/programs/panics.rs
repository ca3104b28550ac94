//! Trouble that only a made-up machine has: a bug in the worker that strikes in one attempt, and a disk that fails.

use super::{error, query, script};
use crate::harness::{Cluster, DEADLINE};
use async_trait::async_trait;
use serde_json::json;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tablestack_client::task::Owned;
use tablestack_protocol::exchange::Blame;
use tablestack_protocol::programs::Command;
use tablestack_worker::sandbox::{Resident, Sandbox, SandboxError, Sandboxes};
use tablestack_worker::{Host, Settings};

struct Buggy;

#[async_trait]
impl Sandboxes for Buggy {
    async fn open(&self) -> Result<Box<dyn Sandbox>, SandboxError> {
        panic!("on purpose")
    }

    async fn start_resident(&self, _: Command) -> Result<Resident, SandboxError> {
        panic!("on purpose")
    }

    fn uptime(&self) -> Duration {
        Duration::ZERO
    }
}

#[test]
fn an_attempt_that_panics_fails_its_task_and_frees_its_slot() {
    let cluster = Cluster::start(&["--workers=0"]);
    let mut first = script("first", "true", json!({}));
    first["priority"] = 1.into();
    cluster.with_job("submit", "job", [first, json!({"id": "next", "sim": {}})]).ok();
    cluster.with_client(async |client| {
        let settings = Settings { sandboxes: Some(Arc::new(Buggy)), ..Settings::new("buggy", 1) };
        let _worker = Owned::spawn(Host::new(client.clone(), settings).worker(0).run(pending()));
        let (jobs, job) = (client.jobs(), client.jobs().get("job").await?);
        Ok(tokio::time::timeout(DEADLINE, jobs.wait(&job, |_| {})).await??)
    });
    assert!(error(&cluster, "job", "first").contains("a bug in its worker: on purpose"));
    assert_eq!(cluster.explain("job", "next")["state"], "done");
}

/// Its failures look like the task's own.
struct Ailing;

#[async_trait]
impl Sandboxes for Ailing {
    async fn open(&self) -> Result<Box<dyn Sandbox>, SandboxError> {
        Err(SandboxError::Failed("the program left no output".into()))
    }

    async fn start_resident(&self, _: Command) -> Result<Resident, SandboxError> {
        pending().await
    }

    async fn examine(&self) -> Result<(), String> {
        Err("its disk gives errors".into())
    }

    fn uptime(&self) -> Duration {
        Duration::ZERO
    }
}

#[test]
fn a_failure_on_a_machine_that_then_fails_its_examination_uses_no_retry() {
    let cluster = Cluster::start(&["--workers=1", "--slots=1"]);
    let tasks = (0..40).map(|id| script(&id.to_string(), "sleep 0.05", json!({})));
    let job = cluster.with_client(async |client| {
        let settings = Settings { sandboxes: Some(Arc::new(Ailing)), ..Settings::new("ailing", 1) };
        let _worker = Owned::spawn(Host::new(client.clone(), settings).worker(0).run(pending()));
        let active = "select count(*) as workers from workers where state = 'active'";
        while query(&cluster, active) != json!([{"workers": 2}]) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        cluster.with_job("submit", "job", tasks).ok();
        let (jobs, job) = (client.jobs(), client.jobs().get("job").await?);
        Ok(tokio::time::timeout(DEADLINE, jobs.wait(&job, |_| {})).await??)
    });
    assert!(job.progress.done == 40 && job.progress.reruns > 0, "{job:?}");
}

/// It can make no folder, and says so.
#[derive(Default)]
struct Broken {
    is_mended: AtomicBool,
}

#[async_trait]
impl Sandboxes for Broken {
    async fn open(&self) -> Result<Box<dyn Sandbox>, SandboxError> {
        Err(SandboxError::Blamed(Blame::Worker, "cannot make a folder".into()))
    }

    async fn start_resident(&self, _: Command) -> Result<Resident, SandboxError> {
        pending().await
    }

    async fn examine(&self) -> Result<(), String> {
        self.is_mended.load(Relaxed).then_some(()).ok_or("its disk gives errors".into())
    }

    fn uptime(&self) -> Duration {
        Duration::ZERO
    }
}

#[test]
fn a_task_that_needs_no_scratch_disk_does_not_bring_a_broken_worker_back() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    let is_set_aside = || query(&cluster, "select state from workers") == json!([{"state": "set aside"}]);
    let began = Instant::now();
    let pause = || {
        assert!(began.elapsed() < 2 * DEADLINE, "the worker was not set aside, or took the task");
        tokio::time::sleep(Duration::from_millis(50))
    };
    cluster.with_client(async |client| {
        let disk = Arc::new(Broken::default());
        let settings = Settings { sandboxes: Some(disk.clone()), ..Settings::new("broken", 1) };
        let _worker = Owned::spawn(Host::new(client.clone(), settings).worker(0).run(pending()));
        cluster.with_job("submit", "program", [script("it", "true", json!({}))]).ok();
        while !is_set_aside() {
            pause().await;
        }
        let jobs = client.jobs();
        jobs.cancel_and_wait(&jobs.get("program").await?).await?;
        cluster.with_job("submit", "other", [json!({"id": "it", "sim": {}})]).ok();
        let errors = || query(&cluster, "select error from attempts where job = 'other'").to_string();
        while !errors().contains("its disk gives errors") {
            assert_ne!(cluster.explain("other", "it")["state"], "done");
            pause().await;
        }
        assert!(is_set_aside());

        disk.is_mended.store(true, Relaxed);
        let job = tokio::time::timeout(DEADLINE, jobs.wait(&jobs.get("other").await?, |_| {})).await??;
        assert!(job.progress.done == 1 && !is_set_aside(), "{job:?}");
        Ok(())
    });
}
