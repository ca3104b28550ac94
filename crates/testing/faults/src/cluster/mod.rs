//! A cluster of real processes, set up as on separate machines: `init`, then a `store`, `holder` or `worker` each.

mod copies;
pub mod disk;
pub mod network;
pub mod node;
pub mod volume;

use std::cell::Cell;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Result, ensure};
use futures::future::BoxFuture;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;
use tablestack_client::network::{Connection, Network as Connects};
use tablestack_client::{Client, Options};
use tablestack_net::{Access, Connector};
use tokio::process::Command;

use self::disk::Disk;
use self::network::Network;
use self::node::{Node, Programs};

const WORKER_PROCESSES: usize = 3;
/// Where the connections of clients and commands come from.
pub const CLIENTS: Ipv4Addr = Ipv4Addr::LOCALHOST;
const ADVERTISED_PORT: u16 = 7100;
const LISTENING_PORT: u16 = 7200;
/// Checkpoints come every few seconds, so that crashes meet them and catching up needs them.
/// The longer faults outlast `--dead-after`, so that replicas are rebuilt where a store is to spare.
const TUNING: &str =
    "--replica-threads 2 --checkpoint-after 256K --evict-above 1M --disk-reserve 64M --dead-after 7";
const HOLDER_TUNING: &str = "--disk-reserve 64M --dead-after 7";
pub const SCRUB_REST: Duration = Duration::from_secs(10);
pub const UNAVAILABLE: Option<i32> = Some(3);

pub struct Size {
    pub stores: usize,
    pub holders: usize,
    /// Beyond the usual.
    pub store_flags: String,
    pub partitions: u16,
    pub workers_in_a_process: u64,
}

pub struct Cluster {
    pub folder: PathBuf,
    /// The number of work partitions.
    pub partitions: u16,
    pub stores: Vec<Node>,
    pub disks: Vec<Disk>,
    /// Those that are no stores.
    pub holders: Vec<(Node, Disk)>,
    pub workers: Vec<Node>,
    pub network: Network,
    pub programs: Programs,
    tuning: String,
    newcomers: Cell<u8>,
}

impl Cluster {
    /// Bootstraps the cluster, but starts none of its nodes.
    pub async fn bootstrap(programs: &Programs, folder: &Path, size: Size, volumes: bool) -> Result<Cluster> {
        let Size { stores, holders, store_flags, partitions, workers_in_a_process } = size;
        fs::create_dir_all(folder)?;
        let mut cluster = Cluster {
            folder: folder.into(),
            partitions,
            stores: Vec::new(),
            disks: Vec::new(),
            holders: Vec::new(),
            workers: Vec::new(),
            network: Network::default(),
            programs: programs.clone(),
            tuning: format!("{TUNING} --scrub-rest {} {store_flags}", SCRUB_REST.as_secs()),
            newcomers: Cell::new(0),
        };
        // With addresses of its own, nobody takes a store's port while that store is dead.
        let mut random = SmallRng::from_os_rng();
        let (second, third) = (random.random_range(1..255), random.random());
        let host = |last: usize| Ipv4Addr::new(127, second, third, last as u8);
        let addresses: String =
            (1..=stores).map(|n| format!(" --store {}:{ADVERTISED_PORT}", host(n))).collect();
        cluster.expect(&format!("init --dir . --partitions {partitions}{addresses}")).await?;
        for number in 1..=stores {
            let (name, host) = (format!("store-{number}"), host(number));
            let store =
                format!("store --config store.toml --node {number} --data {name}/data {}", cluster.tuning);
            cluster.disks.push(Disk::new(folder, &name, volumes)?);
            cluster.expect(&format!("{store} --bootstrap")).await?;
            cluster.disks[number - 1].keep_bootstrap().await?;
            cluster.network.proxy(host, ADVERTISED_PORT, LISTENING_PORT).await?;
            let arguments = format!("{store} --listen {host}:{LISTENING_PORT}");
            cluster.stores.push(Node::new(programs, folder, &name, host, &arguments)?);
        }
        for number in 1..=holders {
            let (name, host) = (format!("holder-{number}"), host(50 + number));
            cluster.expect(&format!("credentials issue holder {name}")).await?;
            cluster.network.proxy(host, ADVERTISED_PORT, LISTENING_PORT).await?;
            let arguments = format!(
                "holder --cluster {name}.toml --name {name} --data {name}/data {HOLDER_TUNING} --scrub-rest {}
                 --address {host}:{ADVERTISED_PORT} --listen {host}:{LISTENING_PORT}",
                SCRUB_REST.as_secs()
            );
            let disk = Disk::new(folder, &name, volumes)?;
            cluster.holders.push((Node::new(programs, folder, &name, host, &arguments)?, disk));
        }
        for number in 1..=WORKER_PROCESSES {
            let name = format!("worker-{number}");
            let arguments = format!(
                "worker --cluster worker.toml --name {name} --workers {workers_in_a_process} --threads 1"
            );
            cluster.workers.push(Node::new(programs, folder, &name, host(100 + number), &arguments)?);
        }
        Ok(cluster)
    }

    /// A store with a new address and an empty folder, which joins when it is started.
    pub async fn newcomer(&self) -> Result<Node> {
        let number = self.newcomers.replace(self.newcomers.get() + 1);
        let [first, second, third, _] = self.stores[0].host.octets();
        let (name, host) = (newcomer_name(number), Ipv4Addr::new(first, second, third, 110 + number));
        self.network.proxy(host, ADVERTISED_PORT, LISTENING_PORT).await?;
        let arguments = format!(
            "store --config store.toml --cluster access.toml --data {name} {}
             --join {host}:{ADVERTISED_PORT} --listen {host}:{LISTENING_PORT}",
            self.tuning
        );
        Node::new(&self.programs, &self.folder, &name, host, &arguments)
    }

    /// A command that keeps running, with a log of its own.
    pub fn start_client(&self, name: &str, arguments: &str) -> Result<Node> {
        let node = Node::new(&self.programs, &self.folder, name, CLIENTS, arguments)?;
        node.start()?;
        Ok(node)
    }

    /// When the stores say that they sent deltas, if they were told to log that.
    pub fn deltas(&self) -> Result<Vec<jiff::Timestamp>> {
        let lines = self.logged("packed a delta")?;
        Ok(lines.iter().filter_map(|line| line.split(' ').next()?.parse().ok()).collect())
    }

    /// The lines in which a store found its tables wrong. It mends them by itself, so no client need notice.
    pub fn divergences(&self) -> Result<Vec<String>> {
        self.logged("differ from the leader's")
    }

    /// The lines of all stores' logs that have these words.
    fn logged(&self, words: &str) -> Result<Vec<String>> {
        let initial_stores = self.stores.iter().map(|store| store.name.clone());
        let mut lines = Vec::new();
        for name in initial_stores.chain((0..self.newcomers.get()).map(newcomer_name)) {
            let log = fs::read(self.folder.join(format!("{name}.log")))?;
            let log = String::from_utf8_lossy(&log);
            lines.extend(
                log.lines().filter(|line| line.contains(words)).map(|line| format!("{line} ({name})")),
            );
        }
        Ok(lines)
    }

    /// The lines in which any store set aside what nobody had damaged.
    pub fn needless_losses(&self) -> Result<Vec<String>> {
        let newcomers =
            (0..self.newcomers.get()).map(|it| Disk::new(&self.folder, &newcomer_name(it), false));
        let newcomers = newcomers.collect::<Result<Vec<_>>>()?;
        let lines = self.disks.iter().chain(&newcomers).map(Disk::needless_losses);
        Ok(lines.collect::<Result<Vec<_>>>()?.concat())
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.stores.iter().chain(self.holders.iter().map(|(holder, _)| holder)).chain(&self.workers)
    }

    pub async fn kill_all(&self) {
        futures::future::join_all(self.nodes().map(Node::kill)).await;
    }

    /// `tablestack` with these words, in the cluster's folder.
    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(&self.programs.tablestack);
        command
            .args(words.split_whitespace())
            .current_dir(&self.folder)
            .env("TABLESTACK_CLUSTER", "access.toml");
        command.stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    pub async fn run(&self, words: &str) -> Result<Output> {
        Ok(self.command(words).output().await?)
    }

    /// What `status` reports, or null if it reports nothing.
    pub async fn status(&self) -> Result<Value> {
        Ok(serde_json::from_slice(&self.run("status --json").await?.stdout).unwrap_or_default())
    }

    /// Repeats a command for as long as it finds the cluster unavailable.
    pub async fn run_when_available(&self, words: &str) -> Result<Output> {
        loop {
            let output = self.run(words).await?;
            if output.status.code() != UNAVAILABLE {
                return Ok(output);
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    /// The standard output of a command that must succeed.
    pub async fn expect(&self, words: &str) -> Result<String> {
        let output = self.run(words).await?;
        ensure!(output.status.success(), "`{words}` failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    pub async fn client(&self) -> Result<Client> {
        self.client_as("access").await
    }

    pub async fn client_as(&self, credential: &str) -> Result<Client> {
        self.connect(credential, |connector| Arc::new(connector)).await
    }

    /// A client on the same side of every cut as this store.
    pub async fn client_beside(&self, store: usize) -> Result<Client> {
        let address = format!("{}:{ADVERTISED_PORT}", self.stores[store].host);
        self.connect("access", |connector| Arc::new(OneStore { connector, address })).await
    }

    async fn connect(
        &self,
        credential: &str,
        network: impl FnOnce(Connector) -> Arc<dyn Connects>,
    ) -> Result<Client> {
        let access = Access::load(&self.folder.join(format!("{credential}.toml")))?;
        let addresses: Vec<_> = access.stores.iter().map(Into::into).collect();
        let options = Options { timeout: Duration::from_secs(30), seed: SmallRng::from_os_rng().random() };
        Ok(Client::connect(network(Connector::new(&access)?), &addresses, options).await?)
    }
}

fn newcomer_name(number: u8) -> String {
    format!("newcomer-{number}")
}

/// How a command ended, and what it said last.
pub fn describe(output: &Output) -> String {
    let (out, errors) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    format!("{}: {} {}", output.status, out.trim(), errors.lines().last().unwrap_or_default())
}

struct OneStore {
    connector: Connector,
    address: String,
}

impl Connects for OneStore {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        if address == self.address {
            Connects::connect(&self.connector, address)
        } else {
            Box::pin(async { Err(io::ErrorKind::HostUnreachable.into()) })
        }
    }
}
