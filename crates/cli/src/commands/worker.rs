//! `tablestack worker`
//!
//! Each thread runs some of the workers on a runtime of its own, so a worker, its tasks and its
//! connections never wake another thread. Only large files are moved by others.

use super::keeper::Programs;
use crate::equipment::{EquipmentFlags, Machine};
use crate::global::{connect, seconds};
use crate::idleness::Idleness;
use crate::local::tuning::threads_for;
use crate::{Exit, Global, OrExit};
use anyhow::{anyhow, ensure};
use futures::future::{BoxFuture, Shared, join_all};
use futures::{FutureExt, TryFutureExt};
use std::future::pending;
use std::num::{NonZeroU32, NonZeroUsize};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};
use tablestack_client::{Client, Error};
use tablestack_net::Right;
use tablestack_outside::{Outside, Reach};
use tablestack_sandbox::Keepers;
use tablestack_worker::{Host, Outfit, Settings, Transfers};
use tokio::runtime::{self, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, oneshot};

/// A transfer has one connection to each of three holders, and one to read from.
const MOST_TRANSFER_THREADS: usize = 4;

/// One worker's run, given the signal on which it leaves.
type Life = Box<dyn FnOnce(BoxFuture<'static, ()>) -> BoxFuture<'static, ()> + Send>;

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
    #[command(flatten)]
    pub equipment: EquipmentFlags,
    /// How many workers of other processes share this machine: those before this process's, and those after
    #[arg(long, hide = true, num_args = 2)]
    pub neighbours: Vec<u32>,
    /// Threads that its workers are divided among [default: one for each core, if there are 64 slots for each]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// Memory for files that tasks have read or written
    #[arg(long, default_value = "256", value_name = "MIB")]
    pub cache: u32,
    /// Memory for large inputs and outputs on their way, and a quarter more while a partition is down
    #[arg(long, default_value = "256", value_name = "MIB")]
    pub buffer: NonZeroU32,
    /// When told to stop, let running tasks go on for this long before they are given back
    #[arg(long, default_value = "5", value_name = "SECONDS", value_parser = seconds)]
    pub drain: Duration,
    /// Exit with 0 when none of its workers has had a task for this long
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub idle_exit: Option<Duration>,
    #[command(flatten)]
    pub programs: Programs,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    crate::keep_free_buffers();
    let outfits = args.outfits().or_exit(Exit::Usage)?;
    let mut keepers = args.programs.keepers(global)?;
    let outside = args.reach(global, &mut keepers).or_exit(Exit::Usage)?;
    let keepers = Arc::new(keepers);
    // This thread only waits for signals, and a machine may have hundreds of these processes.
    let outcome = one_thread()?.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let mut told_to_stop =
            async || tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} };
        let client = tokio::select! {
            client = wait_for_cluster(global) => client?,
            () = told_to_stop() => return Ok(()),
        };
        let idleness = Arc::new(Idleness::new());
        let observer = args.idle_exit.map(|_| idleness.clone() as _);
        let settings =
            Settings { sandboxes: Some(keepers.clone()), outfits, outside, observer, ..args.settings() };
        let idle = async {
            let Some(limit) = args.idle_exit else { return pending().await };
            idleness.has_lasted(limit).await;
            tracing::info!("it has had no task for {} s", limit.as_secs_f64());
        };
        tracing::info!(node = %settings.node, workers = args.workers, slots = args.slots, "working");
        let host = Host::new(client, settings);

        let life = |index| -> Life {
            let worker = host.worker(index);
            Box::new(|told_to_leave| worker.run(told_to_leave).boxed())
        };
        let threads = args.threads();
        let of_thread = |thread| (thread..args.workers.get()).step_by(threads).map(life).collect();
        supervise((0..threads).map(of_thread), told_to_stop, idle, || keepers.expect_signals()).await
    });
    keepers.leave();
    outcome
}

/// Runs each group of workers on a thread, until all have been drained, or are told to stop, or are `idle`, or one
/// panics. Then the others leave in good
/// order: a process that went on without that one would look well, and nothing would restart it.
async fn supervise(
    groups: impl Iterator<Item = Vec<Life>>,
    mut told_to_stop: impl AsyncFnMut(),
    idle: impl Future<Output = ()>,
    before_leaving: impl FnOnce(),
) -> anyhow::Result<()> {
    let (stop, stopped) = oneshot::channel();
    let (stopped, panicked) = (stopped.shared(), Arc::new(Notify::new()));
    let start = |workers| start_thread(workers, stopped.clone(), panicked.clone());
    let ended = groups.map(start).collect::<anyhow::Result<Vec<_>>>()?;
    let mut ended = pin!(join_all(ended));

    let outcome = tokio::select! {
        biased;
        () = idle => Ok(()),
        () = told_to_stop() => Ok(()),
        () = panicked.notified() => Err(anyhow!("a worker has met a bug, as its log says; start this process again")),
        _ = &mut ended => return Ok(()),
    };
    tracing::info!("leaving; a second signal stops at once");
    before_leaving();
    drop(stop);
    tokio::select! { _ = ended => {}, () = told_to_stop() => {} }
    outcome
}

impl Args {
    fn outfits(&self) -> anyhow::Result<Vec<Outfit>> {
        let [before, after] = [0, 1].map(|side| self.neighbours.get(side).map_or(0, |&count| count as usize));
        let end = before + self.workers.get();
        self.equipment.outfits(&Machine::find(&self.programs.scratch()), before..end, end + after)
    }

    fn reach(&self, global: &Global, keepers: &mut Keepers) -> anyhow::Result<Option<Arc<dyn Outside>>> {
        if self.equipment.outside.is_empty() {
            return Ok(None);
        }
        let reach = Reach::new(self.equipment.outside.clone(), None)?;
        // Through /proc, a task could read the worker's environment and its descriptors.
        for secret in global.access_file()?.canonicalize().into_iter().chain(["/proc/self".into()]) {
            ensure!(!reach.exposes(&secret), "--outside would let tasks read {}", secret.display());
        }
        if reach.has_keys() {
            keepers.withhold("AWS_");
        }
        Ok(Some(Arc::new(reach)))
    }

    fn settings(&self) -> Settings {
        let machine = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        Settings {
            cache_bytes: (self.cache as usize) << 20,
            buffer_bytes: (self.buffer.get() as usize) << 20,
            drain: self.drain,
            transfers: Transfers { runtime: transfer_threads, threads: self.transfer_threads() },
            programs: self.programs.at_a_time,
            python: Some(self.programs.python()),
            ..Settings::new(&self.name.clone().unwrap_or_else(machine), self.slots.get())
        }
    }

    /// Half of the cores, since a holder mostly shares them, but as many as the workers have.
    fn transfer_threads(&self) -> usize {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        (cores / 2).min(MOST_TRANSFER_THREADS).max(self.threads())
    }

    fn threads(&self) -> usize {
        let default = || threads_for(self.workers.get().saturating_mul(self.slots.get() as usize), 1);
        self.threads.map_or_else(default, NonZeroUsize::get).min(self.workers.get())
    }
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

/// They are started by the first large file.
fn transfer_threads(count: usize) -> Option<Handle> {
    static THREADS: OnceLock<Option<Runtime>> = OnceLock::new();
    let start = || {
        let mut builder = runtime::Builder::new_multi_thread();
        builder.worker_threads(count).thread_name("transfers").enable_all().build().ok()
    };
    THREADS.get_or_init(start).as_ref().map(|threads| threads.handle().clone())
}

fn one_thread() -> io::Result<Runtime> {
    runtime::Builder::new_current_thread().enable_all().build()
}

/// The receiver is woken when all these workers have left.
fn start_thread(
    workers: Vec<Life>,
    stopped: Shared<oneshot::Receiver<()>>,
    panicked: Arc<Notify>,
) -> anyhow::Result<oneshot::Receiver<()>> {
    let runtime = one_thread()?;
    let (end, ended) = oneshot::channel();
    thread::Builder::new().name("workers".into()).spawn(move || {
        // A worker looks at its signal whenever it wakes. To look at the shared one would take a lock that all threads share.
        let own_signal = || runtime.spawn(stopped.clone()).map(drop).boxed();
        let start = |life: Life| runtime.spawn(life(own_signal())).inspect_err(|_| panicked.notify_one());
        let running: Vec<_> = workers.into_iter().map(start).collect();
        runtime.block_on(join_all(running));
        let _ = end.send(());
        // Interpreters and their keepers are served by the thread that started them, and used by all.
        runtime.block_on(pending::<()>());
    })?;
    Ok(ended)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn what_a_worker_has_started_is_served_after_its_thread_has_left() {
        let (ask, asked) = oneshot::channel::<oneshot::Sender<()>>();
        let serve = async { asked.await.unwrap().send(()) };
        let life: Life = Box::new(|_| async { drop(tokio::spawn(serve)) }.boxed());
        let (_stop, stopped) = oneshot::channel();
        start_thread(vec![life], stopped.shared(), Arc::default()).unwrap().await.unwrap();
        let (answer, answered) = oneshot::channel();
        ask.send(answer).unwrap();
        answered.await.unwrap();
    }

    #[tokio::test]
    async fn if_a_worker_panics_the_others_leave_and_the_process_fails() {
        let (leave, left) = std::sync::mpsc::channel();
        let sound = || -> Life {
            let leave = leave.clone();
            Box::new(|told_to_leave| told_to_leave.map(move |()| leave.send(()).unwrap()).boxed())
        };
        let buggy: Life = Box::new(|_| async { panic!("on purpose") }.boxed());
        let groups = [vec![sound(), buggy], vec![sound()]];
        let process = supervise(groups.into_iter(), async || pending().await, pending(), || {});
        let outcome = tokio::time::timeout(Duration::from_secs(60), process).await;
        assert!(outcome.expect("it goes on without that worker").is_err());
        assert_eq!(left.try_iter().count(), 2);
    }
}
