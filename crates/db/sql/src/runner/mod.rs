//! A session's statements run in a process of their own, a *runner*.
//!
//! SQL can ask for a string of a terabyte, or for a plan that takes a year to make, and no thread can be stopped
//! from outside or refused memory safely. A process can. So the store only lets a client in and passes its bytes
//! on. Its [`pool`] of runners counts their real memory, and kills the largest when they are over the limit. A
//! runner ends itself when a statement does not stop as it was told to: see [`Alarm`]. Either costs that one
//! session, and nothing else.
//!
//! A runner's standard input is a socket on which it takes [`Order`]s, and says that it has started and
//! how each session ended. Its standard output is a listening socket, to which its store connects once
//! for each session.

mod control;
mod pool;

pub use control::{COMMAND, Greeting, Setup};
pub use pool::{Pool, Runner};

use crate::alarm::{Alarm, PULSE};
use crate::catalog::Catalog;
use crate::limits::STACK_BYTES;
use crate::plan::Engine;
use crate::session::Session;
use crate::snapshot::Cluster;
use crate::wire::Conversation;
use control::{Order, Report, Started, receive, send};
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::os::unix::net;
use std::sync::Arc;
use std::{fs, io, thread};
use tokio::net::{UnixListener, UnixStream};
use tokio::runtime::{self, Runtime};
use tokio::sync::{Mutex, mpsc};
use tokio::time::sleep;

/// A runner's main function. When this returns, the process must end.
pub fn run(catalog: &'static Catalog) -> io::Result<()> {
    close_inherited_files()?;
    // If the machine runs out of memory after all, let the system take this process first.
    let _ = fs::write("/proc/self/oom_score_adj", "1000");
    let control = net::UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let listener = net::UnixListener::from(io::stdout().as_fd().try_clone_to_owned()?);
    control.set_nonblocking(true)?;
    listener.set_nonblocking(true)?;
    one_thread()?.block_on(async {
        let (mut orders, mut reports) = UnixStream::from_std(control)?.into_split();
        let (setup, alarm) = (receive(&mut orders).await?, Arc::new(Alarm::default()));
        send(&mut reports, &Started).await?;
        let ((ended, mut endings), its_alarm) = (mpsc::channel(1), alarm.clone());
        let reports = Mutex::new(reports);
        let tell = async |report: Report| send(&mut *reports.lock().await, &report).await;
        let work = move || one_thread()?.block_on(serve(catalog, setup, listener, its_alarm, ended));
        let sessions = thread::Builder::new().name("sql".into()).stack_size(STACK_BYTES).spawn(work)?;
        let obey = async {
            while let Ok(Order::Cancel) = receive(&mut orders).await {
                alarm.cancel();
                let _ = tell(Report::Obeyed).await;
            }
        };
        let report = async {
            while endings.recv().await.is_some() {
                // If this fails the store has gone, and no more `Order`s will come.
                let _ = tell(Report::Ended(Ok(()))).await;
            }
            sessions.join().unwrap_or(Ok(()))
        };
        let error = tokio::select! {
            () = obey => return Ok(()),
            failed = report => return failed,
            error = alarm.ring() => error,
        };
        tell(Report::Ended(Err(error))).await
    })
}

/// The log's engine opens its files so that children inherit them. A runner could then write to them,
/// and would keep their disk after they were deleted. It has opened nothing of its own yet.
fn close_inherited_files() -> io::Result<()> {
    let open = fs::read_dir("/proc/self/fd")?.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
    let inherited: Vec<RawFd> = open.filter(|&fd| fd > io::stderr().as_raw_fd()).collect();
    // The listing's own is among them, and closed already.
    inherited.into_iter().for_each(|fd| _ = nix::unistd::close(fd));
    Ok(())
}

/// All of a session's futures share one thread, so whichever of them is stuck, the pulse stops.
async fn serve(
    catalog: &'static Catalog,
    Setup { access, node, map, limits }: Setup,
    listener: net::UnixListener,
    alarm: Arc<Alarm>,
    ended: mpsc::Sender<()>,
) -> io::Result<()> {
    let listener = UnixListener::from_std(listener)?;
    let engine = Arc::new(Engine::new(catalog, limits.memory_bytes).map_err(io::Error::other)?);
    let cluster = Arc::new(Cluster::new(&access, node, &map, limits).map_err(io::Error::other)?);
    tokio::spawn(pulse(alarm.clone()));
    let store = rustix::process::getppid().map(|pid| pid.as_raw_nonzero().get());
    loop {
        let (mut socket, _) = listener.accept().await?;
        if store.is_none() || socket.peer_cred()?.pid() != store {
            continue;
        }
        let Greeting { caller, version, settings } = receive(&mut socket).await?;
        cluster.work_for(caller);
        let session = Session::new(engine.clone(), cluster.clone(), caller, &settings);
        Conversation::hold(socket, version, session, &alarm).await;
        ended.send(()).await.map_err(io::Error::other)?;
    }
}

async fn pulse(alarm: Arc<Alarm>) {
    for beat in 0u64.. {
        sleep(PULSE).await;
        alarm.pulse();
        // The allocator gives memory back only as a thread allocates, and what it keeps counts as used.
        if beat % 4 == 0 {
            mimalloc::collect(true);
        }
    }
}

fn one_thread() -> io::Result<Runtime> {
    runtime::Builder::new_current_thread().event_interval(4).enable_all().build()
}
