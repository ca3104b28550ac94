//! A store's runners: it starts them, keeps a few for the next sessions, and watches their memory.

use super::control::{COMMAND, Ending, Greeting, Order, Report, Setup, Started, receive, send};
use crate::error::Error;
use crate::sync::lock;
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, SocketAddr};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, Weak};
use std::thread::{self, Thread};
use std::time::Duration;
use std::{fs, io};
use tablestack_wire::roles::Role;
use tokio::net::UnixStream;
use tokio::time::timeout;

/// How many idle runners are kept. They still have their connections to the stores, so a new session's first query
/// is as quick as any.
const IDLE_RUNNERS: usize = 4;
/// What a runner may use for itself, before anything counts against the limit.
const OWN_BYTES: u64 = 64 << 20;
/// A thread touches a few tens of megabytes of fresh memory in this time.
const WEIGH_EVERY: Duration = Duration::from_millis(20);
/// How long a runner may take to notice that its session has ended.
const ENDS_WITHIN: Duration = Duration::from_secs(1);
/// How long a runner may take to confirm an order. A thread that runs no query does that.
const OBEYS_WITHIN: Duration = Duration::from_secs(10);

pub struct Pool {
    setup: Setup,
    idle: Mutex<Vec<Runner>>,
    /// All that have not been waited for.
    processes: Arc<Mutex<Vec<Arc<Process>>>>,
    watcher: Thread,
}

/// It is killed when dropped.
pub struct Runner {
    process: Arc<Process>,
    address: SocketAddr,
    control: UnixStream,
    /// How its session has ended, if it said so while it was being given an order.
    ending: Option<Ending>,
}

struct Process {
    child: Mutex<Child>,
    is_idle: AtomicBool,
    /// Whether its session is the store's own. Those are weighed apart, so that no client can crowd them out.
    is_own: AtomicBool,
    was_too_large: AtomicBool,
}

impl Pool {
    pub fn new(setup: Setup) -> io::Result<Pool> {
        let processes = Arc::default();
        let (watched, limit) = (Arc::downgrade(&processes), setup.limits.memory_bytes as u64);
        let watcher = thread::Builder::new().name("runners".into()).spawn(move || watch(&watched, limit))?;
        Ok(Pool { setup, idle: Mutex::default(), processes, watcher: watcher.thread().clone() })
    }

    /// Begins a session, and returns its runner and the connection to that.
    pub async fn begin(&self, greeting: &Greeting) -> io::Result<(Runner, UnixStream)> {
        let idle = std::iter::from_fn(|| lock(&self.idle).pop()).find(|runner| runner.process.is_alive());
        let runner = match idle {
            Some(runner) => runner,
            None => self.start().await?,
        };
        runner.process.is_own.store(greeting.caller.role == Role::Store, SeqCst);
        runner.process.is_idle.store(false, SeqCst);
        self.watcher.unpark();
        let mut socket = asynchronous(net::UnixStream::connect_addr(&runner.address)?)?;
        send(&mut socket, greeting).await?;
        Ok((runner, socket))
    }

    /// Takes back a runner whose connection has been closed, or says why it died.
    pub async fn end(&self, mut runner: Runner) -> Ending {
        match timeout(ENDS_WITHIN, runner.ending()).await {
            Ok(Some(ending)) => ending?,
            _ if runner.process.was_too_large.load(SeqCst) => return Err(Error::OutOfMemory),
            _ => return Err(Error::panicked()),
        }
        // The next session would be blamed for what this one has left.
        let is_lean = runner.process.excess().is_none();
        let mut idle = lock(&self.idle);
        if is_lean && idle.len() < IDLE_RUNNERS {
            runner.process.is_idle.store(true, SeqCst);
            idle.push(runner);
        }
        Ok(())
    }

    /// It inherits this thread's low priority.
    async fn start(&self) -> io::Result<Runner> {
        let address = SocketAddr::from_abstract_name(format!("tablestack-{:x}", rand::random::<u128>()))?;
        let (control, its_control) = net::UnixStream::pair()?;
        // This is the running program, even if an upgrade has replaced its file.
        let child = Command::new("/proc/self/exe")
            .arg0("tablestack")
            .arg(COMMAND)
            .current_dir("/")
            .env("MIMALLOC_ALLOW_THP", "0")
            .stdin(OwnedFd::from(its_control))
            .stdout(OwnedFd::from(net::UnixListener::bind_addr(&address)?))
            .spawn()?;
        let process = Process {
            child: child.into(),
            is_idle: true.into(),
            is_own: false.into(),
            was_too_large: false.into(),
        };
        let process = Arc::new(process);
        lock(&self.processes).push(process.clone());
        let mut runner = Runner { process, address, control: asynchronous(control)?, ending: None };
        send(&mut runner.control, &self.setup).await?;
        // A runner's memory must not be counted until it speaks: for a moment after `spawn`, it still has the
        // store's memory.
        let Started = receive(&mut runner.control).await?;
        Ok(runner)
    }
}

impl Runner {
    /// Returns when the runner has heard, or is dead. Its session's socket tells of a death.
    pub async fn cancel(&mut self) {
        let obeyed = async {
            send(&mut self.control, &Order::Cancel).await?;
            while let Report::Ended(ending) = receive(&mut self.control).await? {
                self.ending = Some(ending);
            }
            io::Result::Ok(())
        };
        if timeout(OBEYS_WITHIN, obeyed).await.is_err() {
            self.ending = Some(Err(Error::Cancelled));
            self.process.kill();
        }
    }

    async fn ending(&mut self) -> Option<Ending> {
        if self.ending.is_none()
            && let Ok(Report::Ended(ending)) = receive(&mut self.control).await
        {
            return Some(ending);
        }
        self.ending.take()
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        self.process.kill();
    }
}

impl Process {
    fn is_alive(&self) -> bool {
        matches!(lock(&self.child).try_wait(), Ok(None))
    }

    fn kill(&self) {
        let _ = lock(&self.child).kill();
    }

    /// Its private memory beyond its own share.
    fn excess(&self) -> Option<u64> {
        let pages = fs::read_to_string(format!("/proc/{}/statm", lock(&self.child).id())).ok()?;
        let mut pages = pages.split(' ').skip(1).map(|count| count.parse::<u64>().ok());
        let private = pages.next()??.checked_sub(pages.next()??)?;
        (private * rustix::param::page_size() as u64).checked_sub(OWN_BYTES)
    }
}

/// Reaps runners that have ended, and keeps the others within the memory limit. This thread sleeps while there is
/// no session.
fn watch(processes: &Weak<Mutex<Vec<Arc<Process>>>>, limit: u64) {
    while let Some(processes) = processes.upgrade() {
        let mut busy = {
            let mut processes = lock(&processes);
            processes.retain(|process| process.is_alive());
            processes.clone()
        };
        busy.retain(|process| !process.is_idle.load(SeqCst));
        let spared = busy.iter().filter(|process| !process.was_too_large.load(SeqCst));
        let (own, clients): (Vec<_>, _) = spared.partition(|process| process.is_own.load(SeqCst));
        [own, clients].iter().for_each(|group| keep_within(limit, group));
        if busy.is_empty() { thread::park() } else { thread::sleep(WEIGH_EVERY) }
    }
}

fn keep_within(limit: u64, processes: &[&Arc<Process>]) {
    let sizes: Vec<_> = processes.iter().filter_map(|process| Some((process.excess()?, process))).collect();
    if sizes.iter().map(|(bytes, _)| bytes).sum::<u64>() > limit
        && let Some((bytes, largest)) = sizes.iter().max_by_key(|(bytes, _)| *bytes)
    {
        largest.was_too_large.store(true, SeqCst);
        largest.kill();
        tracing::warn!(bytes, limit, "ended an SQL session that used too much memory");
    }
}

fn asynchronous(socket: net::UnixStream) -> io::Result<UnixStream> {
    socket.set_nonblocking(true)?;
    UnixStream::from_std(socket)
}
