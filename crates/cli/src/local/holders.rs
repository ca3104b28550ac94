//! A local cluster's separate holders.

use super::{LocalCluster, Node, Role, Shape, lock, ports, text};
use crate::global::{ACCESS_FILE, connect};
use crate::issuer::{self, Issuer};
use crate::survey::roll_call::list;
use crate::{Exit, block_on};
use anyhow::{Context, bail};
use std::path::Path;
use std::process::Child;
use std::time::{Duration, Instant};
use std::{fs, io};
use tablestack_net::{Access, private};
use tablestack_protocol::PartitionId;
use tablestack_protocol::cluster::Health;
use tablestack_protocol::holders::Holder;

const ADDRESSES_FILE: &str = "holders.json";

/// Their addresses, in the order of their numbers.
fn addresses(folder: &Path) -> anyhow::Result<Vec<String>> {
    match fs::read(folder.join(ADDRESSES_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        bytes => serde_json::from_slice(&bytes?).with_context(|| format!("{ADDRESSES_FILE} is damaged")),
    }
}

/// A holder's file, and the one that it has if that name was used before. No name that is issued has a dot.
fn credential_names(number: u32) -> [String; 2] {
    [format!("holder-{number}.toml"), format!("holder-{number}.local.toml")]
}

fn credential_file(folder: &Path, number: u32) -> String {
    let [usual, other] = credential_names(number);
    if folder.join(&other).exists() { other } else { usual }
}

pub(super) fn credential_files(folder: &Path) -> anyhow::Result<Vec<String>> {
    Ok((1..=addresses(folder)?.len() as u32).map(|number| credential_file(folder, number)).collect())
}

/// Gives the cluster at least so many holders, each with an address and a credential.
pub(super) fn prepare(folder: &Path, count: u32) -> anyhow::Result<()> {
    let mut addresses = addresses(folder)?;
    let Some(missing @ 1..) = (count as usize).checked_sub(addresses.len()) else { return Ok(()) };
    let (mut issuer, stores) = (Issuer::load(folder)?, Access::load(&folder.join(ACCESS_FILE))?.stores);
    for [usual, other] in (addresses.len() as u32 + 1..=count).map(credential_names) {
        let file = if issuer.has_used(&usual) { other } else { usual };
        let access = issuer.authority.issue(tablestack_net::Role::Holder, stores.clone())?;
        issuer.record(&file, &access)?;
        issuer::save(folder, &file, |path| Ok(access.save(path)?))?;
    }
    addresses.extend(ports::choose(missing, folder)?);
    Ok(private::write(&folder.join(ADDRESSES_FILE), &serde_json::to_vec_pretty(&addresses)?)?)
}

pub(super) fn nodes(folder: &Path, shape: &Shape) -> anyhow::Result<Vec<Node>> {
    let node = |(number, address): (u32, String)| {
        let name = format!("holder-{number}");
        let naming =
            ["holder", "--cluster", &text(folder, &credential_file(folder, number)), "--name", &name]
                .map(String::from);
        let mut arguments = vec![format!("--data={}", text(folder, &name)), format!("--address={address}")];
        arguments.extend(shape.tuning.for_holder().flags());
        Node {
            ports: address.rsplit(':').next().and_then(|port| port.parse().ok()).into_iter().collect(),
            addresses: vec![address],
            is_small: true,
            ..Node::new(folder, name, Role::Holder, naming, arguments)
        }
    };
    Ok((1..).zip(addresses(folder)?).map(node).collect())
}

impl LocalCluster {
    /// Prepares more holders. The next [`up`](LocalCluster::up) starts them.
    pub fn add_holders(&self, count: u32) -> anyhow::Result<()> {
        let _lock = lock(&self.folder)?;
        prepare(&self.folder, addresses(&self.folder)?.len() as u32 + count)
    }

    /// Waits until every partition would place volumes on every holder, also inside the stores among `children`.
    /// A volume that was opened sooner would be short of a copy, or on the wrong holders.
    pub fn await_holders(&self, children: &mut [(Node, Child)], timeout: Duration) -> anyhow::Result<()> {
        let is_new = |node: &Node| children.iter().any(|(child, _)| child.name == node.name);
        let counts = |node: &&Node| node.role == Role::Holder || node.role == Role::Store && is_new(node);
        let holders = Vec::from_iter(self.nodes.iter().filter(counts));
        let (access, started) = (Access::load(&self.access_file())?, Instant::now());
        block_on(async {
            let client = connect(&access, timeout).await?;
            for &partition in client.map().partitions.keys() {
                loop {
                    let known = list(&client, partition).await?;
                    // Only partition 0 hears how far a holder is with its first review.
                    let is_ready = |it: &Holder| {
                        it.health == Health::Up && (it.unchecked_bytes == 0 || partition != PartitionId::MAP)
                    };
                    let is_up =
                        |node: &Node| known.iter().any(|(_, it)| it.name == node.name && is_ready(it));
                    let is_awaited =
                        |node: &&&Node| !is_up(node) && !tablestack_store::holder_was_removed(&node.data);
                    let Some(slow) = holders.iter().find(is_awaited) else { break };
                    for (node, child) in children.iter_mut() {
                        if child.try_wait()?.is_some() {
                            bail!("{} has stopped: {}", node.name, node.last_words());
                        }
                    }
                    if started.elapsed() > timeout {
                        let why = format!("{} has not joined: {}", slow.name, slow.last_words());
                        return Err(Exit::Unavailable.because(why));
                    }
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            }
            Ok(())
        })
    }
}
