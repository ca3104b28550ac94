//! A cluster on this machine, all in one folder.
//!
//! ```text
//! access.toml                                the administrator's credential
//! observer.toml                              the dashboard's
//! store.toml, worker.toml, authority.toml    the nodes' credentials, and what issues more
//! shape.json                                 its nodes, as they were first configured
//! joined.json                                the stores that were added later
//! holder-N.toml, holders.json                the separate holders' credentials and addresses, if there are any
//! ports.json                                 where its stores serve SQL and HTTP
//! nodes.json                                 its processes, for scripts
//! store-1/, holder-1/, worker-1/, ...        each process's data
//! store-1.bootstrapped, ...                  the receipts of the bootstrap
//! store-1.revocations, ...                   the revocations that each store has heard of
//! store-1.grown                              the map with which the first store stopped being alone
//! store-1.removed, ...                       the marks of the stores that have been removed
//! logs/                                      each process's output
//! ```

mod first_start;
mod holders;
mod joined;
mod ports;
mod processes;
mod shape;
pub mod temporary;
pub mod tuning;

pub use ports::choose as choose_ports;
pub use processes::{Node, Role};
pub use shape::Shape;

use crate::bootstrap::{self, OBSERVER_FILE, STORE_FILE, StoreFile, WORKER_FILE};
use crate::global::{ACCESS_FILE, SHAPE_FILE};
use crate::survey::{Health, Survey};
use crate::{Exit, block_on};
use anyhow::{Context, bail};
use std::fs::File;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::thread;
use std::time::{Duration, Instant};
use tablestack_net::{Access, Gate, private};
use tablestack_store::StoreError;

const NODES_FILE: &str = "nodes.json";
/// How long `up` waits for a restarted cluster to serve. After that, `status` says what the cluster waits for.
const ELECTIONS: Duration = Duration::from_secs(20);

pub struct LocalCluster {
    folder: PathBuf,
    shape: Shape,
    nodes: Vec<Node>,
}

impl LocalCluster {
    /// Bootstraps a cluster of this shape and waits until it serves. If the folder has a cluster already, launches
    /// whichever of its nodes are not running.
    pub fn up(folder: &Path, shape: &Shape, timeout: Duration) -> anyhow::Result<LocalCluster> {
        private::create_folder(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let _lock = lock(folder)?;
        let is_new = !LocalCluster::is_in(folder);
        if is_new {
            first_start::prepare(folder, shape)?;
        }
        holders::prepare(folder, Shape::load(folder)?.holders)?;
        let mut cluster = LocalCluster::open(folder)?;
        if *shape != cluster.shape && *shape != Shape::default() {
            tracing::warn!("{} has a cluster already, which keeps its own configuration", folder.display());
        }
        cluster.check_formats()?;
        let launched = cluster.launch();
        let list = folder.join(NODES_FILE);
        private::write(&list, &serde_json::to_vec_pretty(&cluster.nodes)?)
            .with_context(|| format!("cannot write {}", list.display()))?;
        if !is_new {
            cluster.await_stores(launched?, timeout)?;
            return cluster.await_leaders(timeout.min(ELECTIONS)).map(|()| cluster);
        }
        if let Err(error) = launched.and_then(|children| cluster.await_service(children, timeout)) {
            cluster.stop()?;
            return Err(error);
        }
        Ok(cluster)
    }

    /// Stops the cluster in a folder, and returns how many processes that ended.
    pub fn down(folder: &Path) -> anyhow::Result<usize> {
        if !LocalCluster::is_in(folder) {
            return Err(Exit::Usage.because(format!("there is no local cluster in {}", folder.display())));
        }
        let _lock = lock(folder)?;
        LocalCluster::open(folder)?.stop()
    }

    pub fn is_in(folder: &Path) -> bool {
        folder.join(SHAPE_FILE).exists()
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn access_file(&self) -> PathBuf {
        self.folder.join(ACCESS_FILE)
    }

    /// With the stores and holders that it has now.
    pub fn shape(&self) -> Shape {
        let count = |role| self.nodes.iter().filter(|node| node.role == role).count() as u32;
        Shape { stores: count(Role::Store), holders: count(Role::Holder), ..self.shape.clone() }
    }

    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// A link that signs in to the dashboard as the cluster's first observer. The stores need not answer yet.
    pub fn dashboard(&self) -> anyhow::Result<String> {
        let access = StoreFile::load(&self.folder.join(STORE_FILE))?.access;
        let (gate, observer) =
            (Gate::new(&access), Access::load(&self.folder.join(OBSERVER_FILE))?.credential()?);
        let revoked = crate::revoked::read(&self.folder, &access.cluster)?;
        anyhow::ensure!(!revoked.contains(&observer), "the observer has been revoked");
        let mut urls = self.nodes.iter().filter_map(|node| node.http.as_ref());
        // The initial stores may have been removed since.
        Ok(tablestack_web::link(urls.next_back().context("there is no store")?, &gate.password(observer)))
    }

    pub fn open(folder: &Path) -> anyhow::Result<LocalCluster> {
        let folder = folder.canonicalize()?;
        let shape = Shape::load(&folder)?;
        let addresses = StoreFile::load(&folder.join(STORE_FILE))?.access.stores;
        let addresses =
            ports::with_services((1..).zip(addresses).chain(joined::load(&folder)?).collect(), &folder)?;
        let stores = addresses.into_iter().map(|(number, all)| store(&folder, &shape, number, all));
        let workers = (1..).zip(shape.crews()).map(|(number, count)| worker(&folder, &shape, number, count));
        let mut nodes: Vec<Node> = stores.chain(holders::nodes(&folder, &shape)?).chain(workers).collect();
        processes::find(&mut nodes)?;
        let was_removed =
            |data: &Path| tablestack_store::was_removed(data) || tablestack_store::holder_was_removed(data);
        nodes.retain(|node| node.pid.is_some() || !was_removed(&node.data));
        Ok(LocalCluster { folder, shape, nodes })
    }

    /// A store would refuse a folder that is too new or too old, but only its log would say so.
    fn check_formats(&self) -> Result<(), StoreError> {
        let mut stopped = self.nodes.iter().filter(|node| node.role == Role::Store && node.pid.is_none());
        stopped.try_for_each(|store| tablestack_store::check_formats_in(&store.data))
    }

    /// Starts all that it can, and then reports the first that it could not.
    fn launch(&mut self) -> anyhow::Result<Vec<(Node, Child)>> {
        private::create_folder(&self.folder.join("logs"))?;
        let launch = |node: &mut Node| {
            node.addresses.iter().try_for_each(|address| ports::await_free(address))?;
            node.launch().map(|child| (node.clone(), child))
        };
        let outcomes: Vec<_> = self.nodes.iter_mut().filter(|node| node.pid.is_none()).map(launch).collect();
        outcomes.into_iter().collect()
    }

    fn await_service(&self, mut children: Vec<(Node, Child)>, timeout: Duration) -> anyhow::Result<()> {
        let (access, started) = (Access::load(&self.access_file())?, Instant::now());
        loop {
            let survey = block_on(Survey::take(&access, timeout))?;
            for (node, child) in &mut children {
                if child.try_wait()?.is_some() {
                    bail!("{} has stopped: {}", node.name, node.last_words());
                }
            }
            if survey.health == Health::Healthy {
                return self.await_holders(&mut children, timeout);
            }
            if started.elapsed() > timeout {
                return Err(
                    Exit::Unavailable.because(format!("the cluster did not come up: {}", survey.summary()))
                );
            }
            thread::sleep(Duration::from_millis(50));
        }
    }

    /// Waits until most stores listen, and fails if too many have refused to start. A cluster that has run may need an
    /// operator before it serves, so that is for `status` to say.
    fn await_stores(&self, mut starting: Vec<(Node, Child)>, timeout: Duration) -> anyhow::Result<()> {
        starting.retain(|(node, _)| node.role == Role::Store);
        let (mut stores, mut stopped, started) = (self.shape().stores as usize, Vec::new(), Instant::now());
        loop {
            starting.retain_mut(|(node, child)| match child.try_wait() {
                Ok(None) => TcpStream::connect(&node.addresses[0]).is_err(),
                _ if tablestack_store::was_removed(&node.data) => {
                    stores -= 1;
                    false
                }
                _ => {
                    stopped.push(node.clone());
                    false
                }
            });
            if 2 * (starting.len() + stopped.len()) < stores {
                return Ok(());
            }
            if starting.is_empty() {
                let first = stopped.first().context("all its stores have been removed")?;
                bail!("{} has stopped: {}", first.name, first.last_words());
            }
            if started.elapsed() > timeout {
                let slow = &starting[0].0;
                let why = format!("{} is still starting: {}", slow.name, slow.last_words());
                return Err(Exit::Unavailable.because(why));
            }
            thread::sleep(Duration::from_millis(20));
        }
    }

    /// Gives the stores that run time to elect their leaders. It does not wait for what needs an operator.
    fn await_leaders(&self, patience: Duration) -> anyhow::Result<()> {
        let (mut access, started) = (StoreFile::load(&self.folder.join(STORE_FILE))?.access, Instant::now());
        // The initial stores may have been removed.
        access.stores.extend(joined::load(&self.folder)?.into_values());
        while started.elapsed() < patience
            && let Ok(survey) = block_on(Survey::take(&access, patience))
        {
            let nodes = LocalCluster::open(&self.folder)?.nodes;
            let runs = |name: &str| nodes.iter().any(|node| node.name == name && node.pid.is_some());
            let silent = Vec::from_iter(survey.nodes.iter().filter(|store| store.error.is_some()));
            let is_settled = match survey.health {
                Health::Healthy => true,
                Health::Degraded => !silent.is_empty(),
                Health::Unavailable => survey.partitions.iter().any(|partition| partition.stuck.is_some()),
            };
            if is_settled && !silent.iter().any(|store| runs(&store.node)) {
                break;
            }
            thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    }

    /// Workers go first, so that they can hand back their tasks.
    fn stop(&self) -> anyhow::Result<usize> {
        for role in [Role::Worker, Role::Holder, Role::Store] {
            let nodes = self.nodes.iter().filter(|node| node.role == role);
            processes::end(&nodes.filter_map(|node| node.pid).collect::<Vec<_>>())?;
        }
        Ok(self.nodes.iter().filter(|node| node.pid.is_some()).count())
    }
}

impl Shape {
    fn load(folder: &Path) -> anyhow::Result<Shape> {
        let text = tablestack_text::read(&folder.join(SHAPE_FILE))?;
        serde_json::from_str(&text).with_context(|| format!("{SHAPE_FILE} is damaged"))
    }
}

/// Keeps other runs of `up` and `down` waiting.
fn lock(folder: &Path) -> anyhow::Result<File> {
    let lock = File::open(folder).and_then(|file| file.lock().map(|()| file));
    lock.with_context(|| format!("cannot lock {}", folder.display()))
}

/// `addresses` are its own, that for SQL and that for HTTP.
fn store(folder: &Path, shape: &Shape, number: u32, addresses: [String; 3]) -> Node {
    let name = bootstrap::store_name(number);
    let naming =
        ["store", "--config", &text(folder, STORE_FILE), "--node", &number.to_string()].map(String::from);
    let mut arguments = vec![format!("--data={}", text(folder, &name))];
    arguments.extend((number > shape.stores).then(|| format!("--cluster={}", text(folder, ACCESS_FILE))));
    arguments.extend([format!("--sql-listen={}", addresses[1]), format!("--http-listen={}", addresses[2])]);
    arguments.extend(shape.tuning.sharing_with(shape.stores).flags());
    let ports = addresses.iter().filter_map(|address| address.rsplit(':').next()?.parse().ok()).collect();
    let http = Some(tablestack_web::url(&addresses[2]));
    Node {
        ports,
        http,
        addresses: addresses.into(),
        ..Node::new(folder, name, Role::Store, naming, arguments)
    }
}

fn worker(folder: &Path, shape: &Shape, number: u32, workers: u32) -> Node {
    let name = format!("worker-{number}");
    let naming = ["worker", "--cluster", &text(folder, WORKER_FILE), "--name", &name].map(String::from);
    let threads = tuning::threads_for(workers as usize * shape.slots as usize, shape.crews().count());
    let before: u32 = shape.crews().take(number as usize - 1).sum();
    let mut arguments = vec![
        format!("--workers={workers}"),
        format!("--slots={}", shape.slots),
        format!("--threads={threads}"),
        "--neighbours".into(),
        before.to_string(),
        (shape.workers - before - workers).to_string(),
    ];
    arguments.extend(shape.equipment.arguments());
    Node { is_small: workers == 1, ..Node::new(folder, name, Role::Worker, naming, arguments) }
}

fn text(folder: &Path, name: &str) -> String {
    folder.join(name).display().to_string()
}
