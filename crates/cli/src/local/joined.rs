//! The stores that were added to a local cluster after its bootstrap.

use super::holders::credential_files;
use super::{LocalCluster, lock, ports};
use crate::bootstrap::{OBSERVER_FILE, WORKER_FILE};
use crate::global::{ACCESS_FILE, connect};
use crate::{block_on, issuer};
use anyhow::Context;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};
use tablestack_net::{Access, private};
use tablestack_protocol::admin::AddStore;
use tablestack_protocol::cluster::Store;
use tablestack_protocol::{NodeId, PartitionId};

const JOINED_FILE: &str = "joined.json";

/// Their addresses, by their numbers.
pub(super) fn load(folder: &Path) -> anyhow::Result<BTreeMap<u32, String>> {
    match fs::read(folder.join(JOINED_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeMap::new()),
        bytes => serde_json::from_slice(&bytes?).with_context(|| format!("{JOINED_FILE} is damaged")),
    }
}

impl LocalCluster {
    /// Puts new stores in the map and in the access files. The next [`up`](LocalCluster::up) starts them.
    pub fn add_stores(&self, count: u32, timeout: Duration) -> anyhow::Result<()> {
        let _lock = lock(&self.folder)?;
        let (access, mut joined) = (Access::load(&self.access_file())?, load(&self.folder)?);
        block_on(async {
            let client = connect(&access, timeout).await?;
            for address in ports::choose(count as usize, &self.folder)? {
                let store = AddStore(Store::new(NodeId::default(), &address, ""));
                joined.insert(client.call(PartitionId::MAP, store).await?.0, address.clone());
                private::write(&self.folder.join(JOINED_FILE), &serde_json::to_vec_pretty(&joined)?)?;
                let holders = credential_files(&self.folder)?;
                for file in [ACCESS_FILE, WORKER_FILE, OBSERVER_FILE]
                    .into_iter()
                    .chain(holders.iter().map(String::as_str))
                {
                    let mut access = Access::load(&self.folder.join(file))?;
                    access.stores.push(address.clone());
                    // A file that is simply replaced would be uncovered for the programs that are running.
                    issuer::save(&self.folder, file, |path| Ok(access.save(path)?))?;
                }
            }
            Ok(())
        })
    }
}
