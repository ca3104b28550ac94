//! `sinfo`. The cluster is one partition, and each worker process is a node.

use super::table::{Field, Table};
use crate::cluster::{Cluster, PARTITION, parse};
use crate::listing::{in_session, number, text};
use anyhow::Result;
use std::collections::BTreeSet;
use std::ffi::OsString;

/// One node, or all of them.
pub struct Nodes(Vec<Node>);

struct Node {
    name: String,
    cpus: u64,
    busy: u64,
    memory_mb: u64,
    gpus: u64,
    labels: String,
}

impl Nodes {
    pub async fn read(cluster: &impl Cluster) -> Result<Nodes> {
        let query = "select node, sum(slots), sum(busy), sum(memory_mb), sum(gpus), max(labels) from workers \
            where state = 'active' group by node order by node";
        let rows = in_session(cluster, async |session| session.rows(query).await).await?;
        let node = |row| {
            let [cpus, busy, memory_mb, gpus] = [1, 2, 3, 4].map(|column| number(row, column).unwrap_or(0));
            Node { name: text(row, 0), cpus, busy, memory_mb, gpus, labels: text(row, 5) }
        };
        Ok(Nodes(rows.iter().map(node).collect()))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn cpus(&self) -> u64 {
        self.0.iter().map(|node| node.cpus).sum()
    }

    fn busy(&self) -> u64 {
        self.0.iter().map(|node| node.busy).sum()
    }

    pub fn names(&self) -> String {
        Vec::from_iter(self.0.iter().map(|node| &*node.name)).join(",")
    }

    /// The least amount, with a `+` if some node has more.
    fn least(&self, amount: fn(&Node) -> u64) -> String {
        let amounts = BTreeSet::from_iter(self.0.iter().map(amount));
        format!("{}{}", amounts.first().unwrap_or(&0), if amounts.len() > 1 { "+" } else { "" })
    }

    fn state(&self, [idle, mixed, full]: [&str; 3]) -> String {
        match self.busy() {
            _ if self.0.is_empty() => "n/a",
            0 => idle,
            busy if busy < self.cpus() => mixed,
            _ => full,
        }
        .into()
    }
}

fn fields() -> Vec<Field<Nodes>> {
    let field =
        |names, letter, heading, value| Field::<Nodes> { names, letter: Some((letter, heading)), value };
    vec![
        field("Partition", 'P', "PARTITION", |_| format!("{PARTITION}*")),
        field("PartitionName", 'R', "PARTITION", |_| PARTITION.into()),
        field("Available", 'a', "AVAIL", |_| "up".into()),
        field("Time", 'l', "TIMELIMIT", |_| "infinite".into()),
        field("PriorityTier", 'p', "PRIO_TIER", |_| "1".into()),
        field("Nodes", 'D', "NODES", |nodes| nodes.count().to_string()),
        field("NodeList", 'N', "NODELIST", Nodes::names),
        field("NodeHost", 'n', "HOSTNAMES", Nodes::names),
        field("StateCompact", 't', "STATE", |nodes| nodes.state(["idle", "mix", "alloc"])),
        field("StateLong", 'T', "STATE", |nodes| nodes.state(["idle", "mixed", "allocated"])),
        field("CPUs", 'c', "CPUS", |nodes| nodes.least(|node| node.cpus)),
        field("Memory", 'm', "MEMORY", |nodes| nodes.least(|node| node.memory_mb)),
        field("CPUsState", 'C', "CPUS(A/I/O/T)", |nodes| {
            format!("{}/{}/0/{}", nodes.busy(), nodes.cpus().saturating_sub(nodes.busy()), nodes.cpus())
        }),
        field("Gres", 'G', "GRES", |nodes| match nodes.0.iter().map(|node| node.gpus).max() {
            None | Some(0) => "(null)".into(),
            Some(gpus) => format!("gpu:{gpus}"),
        }),
        field("Features", 'f', "AVAIL_FEATURES", |nodes| {
            let labels = nodes.0.iter().flat_map(|node| node.labels.split_terminator(','));
            let labels = Vec::from_iter(BTreeSet::from_iter(labels));
            if labels.is_empty() { "(null)".into() } else { labels.join(",") }
        }),
    ]
}

/// Show the workers
#[derive(clap::Args)]
struct Args {
    /// A pattern, such as '%P %c %m'
    #[arg(short = 'o', long)]
    format: Option<String>,
    /// A list, such as NodeList,CPUs
    #[arg(short = 'O', long = "Format")]
    list: Option<String>,
    /// A line for each worker process
    #[arg(short = 'N', long = "Node")]
    by_node: bool,
    #[arg(short = 'h', long)]
    noheader: bool,
    /// No partition is hidden
    #[arg(short, long)]
    all: bool,
    /// Any name stands for all the workers
    #[arg(short, long)]
    partition: Option<String>,
}

pub async fn run(arguments: Vec<OsString>, cluster: &impl Cluster) -> Result<()> {
    let args: Args = parse("sinfo", arguments)?;
    let usual = if args.by_node { "%20N %.6D %.9P %6t" } else { "%9P %.5a %.10l %.6D %.6t %N" };
    let table = match &args.list {
        Some(list) => Table::of_list(list, &fields())?,
        None => Table::of_pattern(args.format.as_deref().unwrap_or(usual), &fields())?,
    };
    let nodes = Nodes::read(cluster).await?;
    let rows =
        if args.by_node { nodes.0.into_iter().map(|node| Nodes(vec![node])).collect() } else { vec![nodes] };
    table.print(&rows, !args.noheader)
}
