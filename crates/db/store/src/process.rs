//! How a store starts and stops.

use crate::disk::{Folder, StoreDisk};
use crate::error::{Result, StoreError};
use crate::membership::{self, claim, patiently};
use crate::node::Node;
use crate::{
    Instruments, QUERY_THREADS, Queries, Settings, damage, growth, holder, pressure, replica_thread,
    revocations, sockets, staging, starvation, tidy, unsafe_recovery,
};
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::time::SystemTime;
use std::{io, mem, panic, process, thread};
use tablestack_net::{Acceptor, AccessError, Gate, Role};
use tablestack_wire::cluster::{ClusterMap, FolderId};
use tokio::net::TcpListener;
use tokio::runtime::{self, Runtime};
use tokio::signal::unix::{SignalKind, signal};

/// Set once the store has stopped, and only the process is left to end.
static HAS_STOPPED: AtomicBool = AtomicBool::new(false);

/// Prepares an unused data folder to be part of a new cluster, which begins once all its stores run on
/// such folders. In a cluster that has begun, the folder is as good as an empty one.
pub fn bootstrap(settings: &Settings) -> Result<()> {
    address(settings, &settings.map)?;
    let folder = Folder::lock(&settings.data)?;
    if !folder.is_unused() {
        return Err(StoreError::AlreadyBootstrapped(settings.data.clone()));
    }
    if growth::read(settings)?.is_some() {
        return Err(StoreError::HasGrown(growth::file(settings)));
    }
    let id = FolderId(RandomState::new().hash_one(SystemTime::now()));
    let mut partitions = claim(&folder, settings)?.replica_threads.concat();
    partitions.retain(|&partition| settings.map.holds(settings.node, partition));
    StoreDisk::bootstrap(&folder, &partitions, id)
}

/// Runs a store until it is told to stop, or something fails. The process must then end, which stops the other threads.
///
/// `start_queries` is called with the latest map and the gate for its ports, once the data folder and the port are this
/// process's.
pub fn serve(
    settings: Settings,
    start_queries: impl FnOnce(&ClusterMap, &Gate) -> io::Result<Box<dyn Queries>>,
) -> Result<()> {
    end_on_panic();
    let gate = Gate::new(&settings.access);
    let acceptor = Acceptor::new(&settings.access, gate.clone())?;
    if settings.access.credential()?.role != Role::Store {
        return Err(AccessError::Damaged("they are not a store's".into()).into());
    }
    if membership::member_in(&settings.data)?.is_none() {
        address(&settings, &settings.map)?;
    }
    let folder = patiently(|| Folder::lock(&settings.data))?;
    let layout = claim(&folder, &settings)?;
    let load = || -> Result<ClusterMap> {
        let map = membership::load(&folder, &settings)?;
        staging::switch(&settings.data, &map)?;
        gate.revoke(&revocations::keep(&settings, &map)?.revoked);
        Ok(map)
    };
    let mut map = load()?;
    gate.revoke(&settings.revoked);
    // Sockets are a third of a store's work. More threads than that takes would only wake each other.
    let runtime = socket_threads(settings.replica_threads.div_ceil(2).max(2))?;
    if runtime.block_on(growth::catch_up(&settings, &folder, &map, &gate))? {
        map = load()?;
    }
    let address = address(&settings, &map)?;
    let terminate =
        runtime.block_on(async { signal(SignalKind::terminate()) }).map_err(StoreError::NoSignals)?;
    runtime.block_on(membership::learn_revocations(&settings, &map, &gate))?;
    let listener = patiently(|| runtime.block_on(listen(&address)))?;
    let disk = StoreDisk::open(&folder, &layout, &map)?;
    let holding = runtime.block_on(holder::open(&settings, &folder, &disk.log, &map))?;
    let (stop, stopped) = mpsc::sync_channel(1);
    let queries: Arc<dyn Queries> = start_queries(&map, &gate).map_err(StoreError::NoQueries)?.into();
    let node = Arc::new(Node::new(
        settings,
        (folder, layout, disk),
        holding,
        map,
        gate,
        runtime.handle().clone(),
        stop,
    )?);
    queries.watch(Instruments(node.clone())).map_err(StoreError::NoQueries)?;
    for number in 0..node.replica_threads.len() {
        node.spawn(format!("replicas-{number}"), move |node| replica_thread::run(node, number));
    }
    node.spawn("maps".into(), membership::keep_maps);
    node.spawn("leftovers".into(), damage::delete_leftovers);
    runtime.spawn(membership::leave_on(terminate, node.clone()));
    runtime.spawn(sockets::accept(node.clone(), listener, acceptor, queries.clone()));
    runtime.spawn(pressure::watch(node.clone()));
    runtime.spawn(starvation::watch(node.clone()));
    runtime.spawn(unsafe_recovery::watch(node.clone()));
    let (holding, host) = (holder::run(node.clone()), node.clone());
    runtime.spawn(async move { host.end(holding.await) });
    tracing::info!(node = %node.settings.node, address, replica_threads = node.replica_threads.len(), "listening");

    let outcome = stopped.recv().expect("the node holds a sender");
    if matches!(outcome, Err(StoreError::Superseded(_))) {
        revocations::forget(&node.settings);
    }
    // The query engine has a runtime of its own, which would panic if a socket thread were the last to drop it.
    mem::forget(queries);
    end_sockets(runtime);
    outcome.and_then(|()| node.disk.log.seal())
}

pub fn end_sockets(runtime: Runtime) {
    HAS_STOPPED.store(true, Ordering::SeqCst);
    // Its threads are joined, since glibc can crash in detaching one that is just ending.
    runtime.shutdown_timeout(Duration::from_millis(250));
}

/// A store that lacks one of its threads would be worse than a dead one.
pub fn end_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        // Any thread that is waiting for a peer panics when the runtime ends. It just stays where it is.
        while HAS_STOPPED.load(Ordering::SeqCst) {
            thread::park();
        }
        report(panic);
        if thread::current().name() == Some(QUERY_THREADS) {
            return;
        }
        crate::disk::explain_panic(panic);
        process::abort();
    }));
}

fn address(settings: &Settings, map: &ClusterMap) -> Result<String> {
    let store = map.stores.get(&settings.node).ok_or(StoreError::NoSuchNode(settings.node))?;
    Ok(settings.listen.clone().unwrap_or_else(|| store.address.to_string()))
}

pub fn socket_threads(count: usize) -> Result<Runtime> {
    with_sockets(runtime::Builder::new_multi_thread().worker_threads(count))
}

pub fn with_sockets(builder: &mut runtime::Builder) -> Result<Runtime> {
    builder.max_blocking_threads(64).thread_name("sockets").on_thread_park(tidy::if_due);
    builder.enable_all().build().map_err(StoreError::NoThread)
}

pub async fn listen(address: &str) -> Result<TcpListener> {
    sockets::listen(address).await.map_err(|cause| match cause.kind() {
        io::ErrorKind::AddrInUse => StoreError::AddressInUse(address.into()),
        _ => StoreError::CannotListen { address: address.into(), cause },
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;
    use std::os::unix::process::ExitStatusExt;
    use std::path::PathBuf;

    const IN_OWN_PROCESS: &str = "TABLESTACK_TEST_IN_OWN_PROCESS";

    /// The hook is the whole process's, so a test of it runs itself again in another.
    fn run_in_own_process() -> process::Output {
        let mut again = process::Command::new("sh");
        again.args(["-c", r#"ulimit -c 0; exec "$@""#, "sh"]).arg(std::env::current_exe().unwrap());
        again.args(["--exact", "--nocapture", thread::current().name().unwrap()]).env(IN_OWN_PROCESS, "");
        again.output().unwrap()
    }

    #[test]
    fn a_panic_ends_the_process() {
        if std::env::var_os(IN_OWN_PROCESS).is_some() {
            end_on_panic();
            let _ = thread::spawn(|| panic!("in any thread")).join();
            process::exit(0);
        }
        let output = run_in_own_process();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.signal(), Some(rustix::process::Signal::ABORT.as_raw()), "{said}");
    }

    #[test]
    fn a_thread_that_waits_for_a_peer_does_not_spoil_a_stop() {
        if std::env::var_os(IN_OWN_PROCESS).is_some() {
            end_on_panic();
            let ((tell, told), hook) = (mpsc::channel(), panic::take_hook());
            let tell_panic = tell.clone();
            panic::set_hook(Box::new(move |panic| {
                tell_panic.send(fs::canonicalize("/proc/thread-self").unwrap()).unwrap();
                hook(panic)
            }));
            let runtime = Runtime::new().unwrap();
            let handle = runtime.handle().clone();
            thread::spawn(move || {
                handle.block_on(async {
                    let silence = tokio::time::sleep(Duration::from_secs(3600));
                    tell.send(PathBuf::new()).unwrap();
                    silence.await
                })
            });
            told.recv().unwrap();
            end_sockets(runtime);
            let panicked = told.recv().unwrap();
            while !fs::read_to_string(panicked.join("status")).unwrap().contains("S (sleeping)") {
                thread::yield_now();
            }
            process::exit(0);
        }
        let output = run_in_own_process();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && !said.contains("panicked"), "{said}");
    }
}
