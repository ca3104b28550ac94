//! `tablestack worker`
//!
//! Each thread runs some of the workers on a runtime of its own, so a worker, its tasks and its
//! connections never wake another thread.

use super::keeper::Programs;
use crate::global::{connect, seconds};
use crate::{Exit, Global, OrExit};
use futures::FutureExt;
use futures::future::{Shared, join_all};
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};
use tablestack_client::{Client, Error};
use tablestack_net::Right;
use tablestack_worker::{Host, Settings, Worker};
use tokio::runtime::{self, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

/// One thread serves at least this many slots, unless told otherwise.
const SLOTS_A_THREAD: usize = 64;

/// Run workers in the foreground, until SIGTERM or Ctrl-C
#[derive(clap::Args)]
pub struct Args {
    /// This process's name, with which its workers' names begin [default: the machine's name]
    #[arg(long)]
    pub name: Option<String>,
    /// How many workers it hosts, each with its own slots, leases and connections
    #[arg(long, default_value = "1")]
    pub workers: NonZeroUsize,
    /// The slots of each worker
    #[arg(long, default_value = "64")]
    pub slots: NonZeroU32,
    /// Threads that its workers are divided among [default: one for each core, if there are 64 slots for each]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// Memory for files that tasks have read
    #[arg(long, default_value = "256", value_name = "MIB")]
    pub cache: u32,
    /// Memory for large inputs and outputs on their way
    #[arg(long, default_value = "256", value_name = "MIB")]
    pub buffer: NonZeroU32,
    /// When told to stop, let running tasks go on for this long before they are given back
    #[arg(long, default_value = "5", value_name = "SECONDS", value_parser = seconds)]
    pub drain: Duration,
    #[command(flatten)]
    pub programs: Programs,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let keepers = Arc::new(args.programs.keepers(global)?);
    // This thread only waits for signals, and a machine may have hundreds of these processes.
    one_thread()?.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let mut told_to_stop =
            async || tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} };
        let client = tokio::select! {
            client = wait_for_cluster(global) => client?,
            () = told_to_stop() => return Ok(()),
        };
        let settings = Settings { sandboxes: Some(keepers.clone()), ..args.settings() };
        tracing::info!(node = %settings.node, workers = args.workers, slots = args.slots, "working");
        let host = Host::new(client, settings);

        let (stop, stopped) = oneshot::channel();
        let (stopped, threads) = (stopped.shared(), args.threads());
        let start = |thread| {
            let workers = (thread..args.workers.get()).step_by(threads).map(|index| host.worker(index));
            start_thread(workers.collect(), stopped.clone())
        };
        let ended = (0..threads).map(start).collect::<anyhow::Result<Vec<_>>>()?;

        told_to_stop().await;
        tracing::info!("leaving; a second signal stops at once");
        keepers.expect_signals();
        drop(stop);
        tokio::select! { _ = join_all(ended) => {}, () = told_to_stop() => {} }
        Ok(())
    })
}

impl Args {
    fn settings(&self) -> Settings {
        let machine = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        Settings {
            cache_bytes: (self.cache as usize) << 20,
            buffer_bytes: (self.buffer.get() as usize) << 20,
            drain: self.drain,
            programs: self.programs.at_a_time,
            python: Some(self.programs.python()),
            ..Settings::new(&self.name.clone().unwrap_or_else(machine), self.slots.get())
        }
    }

    fn threads(&self) -> usize {
        let default = || threads_for(self.workers.get().saturating_mul(self.slots.get() as usize), 1);
        self.threads.map_or_else(default, NonZeroUsize::get).min(self.workers.get())
    }
}

/// The threads of a process with so many slots, which is one of `processes` that share the machine.
pub fn threads_for(slots: usize, processes: usize) -> usize {
    let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    slots.div_ceil(SLOTS_A_THREAD).min(cores.div_ceil(processes))
}

/// A worker may well be started before the stores, so it does not give up on them.
async fn wait_for_cluster(global: &Global) -> anyhow::Result<Client> {
    let access = global.access()?;
    access.credential()?.role.require(Right::Work, "run tasks").or_exit(Exit::Usage)?;
    loop {
        match connect(&access, global.timeout).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Unreachable { .. })) => {
                tracing::warn!("{error}")
            }
            Err(error) if error.downcast_ref().is_some_and(Error::is_barred) => {
                return Err(Exit::Usage.because(error));
            }
            // The connections that fetched the map would never be used again.
            connected => return connected.map(|client| client.sibling()),
        }
    }
}

fn one_thread() -> io::Result<Runtime> {
    runtime::Builder::new_current_thread().enable_all().build()
}

/// The receiver is woken when all these workers have left.
fn start_thread(
    workers: Vec<Worker>,
    stopped: Shared<oneshot::Receiver<()>>,
) -> anyhow::Result<oneshot::Receiver<()>> {
    let runtime = one_thread()?;
    let (end, ended) = oneshot::channel();
    thread::Builder::new().name("workers".into()).spawn(move || {
        // A worker looks at its signal whenever it wakes. To look at the shared one would take a lock that all threads share.
        let own_signal = || runtime.spawn(stopped.clone()).map(drop);
        let running: Vec<_> =
            workers.into_iter().map(|worker| runtime.spawn(worker.run(own_signal()))).collect();
        runtime.block_on(join_all(running));
        let _ = end.send(());
    })?;
    Ok(ended)
}
