//! The one thread that serves this process's connections, and how Python's threads wait for it.

use crate::errors::{self, Raise};
use futures::FutureExt;
use pyo3::prelude::*;
use std::pin::pin;
use std::process;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

/// How long Ctrl-C can go unnoticed.
const SIGNAL_CHECK: Duration = Duration::from_millis(50);

/// The runtime of the process that made something. Its thread does not survive a fork.
#[derive(Clone, Copy)]
pub struct Home {
    process: u32,
    runtime: &'static Runtime,
}

impl Home {
    pub fn here() -> PyResult<Home> {
        static LATEST: Mutex<Option<Home>> = Mutex::new(None);
        let (mut latest, process) = (LATEST.lock().unwrap_or_else(PoisonError::into_inner), process::id());
        if let Some(home) = latest.filter(|home| home.process == process) {
            return Ok(home);
        }
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name("tablestack").enable_all().build()?;
        Ok(*latest.insert(Home { process, runtime: Box::leak(Box::new(runtime)) }))
    }

    pub fn is_here(self) -> bool {
        self.process == process::id()
    }

    /// Runs something that spawns tasks.
    pub fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        let _entered = self.runtime.enter();
        work()
    }

    /// Waits for a future. Ctrl-C drops it.
    pub fn wait<T: Send, E: Raise + Send>(
        self,
        python: Python<'_>,
        future: impl Future<Output = Result<T, E>> + Send,
    ) -> PyResult<T> {
        if !self.is_here() {
            return Err(errors::Error::new_err("a connection cannot be used after a fork; connect again"));
        }
        let mut future = pin!(future);
        loop {
            match python.detach(|| self.runtime.block_on(async { timeout(SIGNAL_CHECK, &mut future).await }))
            {
                Ok(outcome) => return outcome.map_err(|error| error.raise()),
                Err(_) => python.check_signals()?,
            }
        }
    }

    /// For what seldom has to wait, and so should not pay for handing over the interpreter's lock.
    pub fn seldom_wait<T: Send, E: Raise + Send>(
        self,
        python: Python<'_>,
        future: impl Future<Output = Result<T, E>> + Send,
    ) -> PyResult<T> {
        let mut future = pin!(future);
        match self.is_here().then(|| self.enter(|| future.as_mut().now_or_never())).flatten() {
            Some(outcome) => outcome.map_err(|error| error.raise()),
            None => self.wait(python, future),
        }
    }
}

/// Gives up after `seconds`, if any are given.
pub async fn within<T>(seconds: Option<f64>, future: impl Future<Output = T>) -> Option<T> {
    match seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds.max(0.0)).ok()) {
        Some(limit) => timeout(limit, future).await.ok(),
        None => Some(future.await),
    }
}
