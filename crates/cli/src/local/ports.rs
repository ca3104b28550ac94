//! Ports for a local cluster's stores.
//!
//! A port that the system chooses is one that it may later give to an outgoing connection, while the
//! store is down. So they are drawn from outside that range. Nor may another local cluster take the
//! port of a store that is down or still starting, so each port is *claimed*, by a link to its
//! cluster's folder that counts for as long as that folder exists.

use anyhow::{Context, bail};
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::io::ErrorKind;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};
use tablestack_net::private;

const PORTS_FILE: &str = "ports.json";
/// Below this are the ports of well-known services.
const LOWEST: u16 = 10_000;
/// A store that has just been killed holds its port until its memory has been freed.
const PATIENCE: Duration = Duration::from_secs(5);

/// The addresses of `count` free ports.
pub fn choose(count: usize, cluster: &Path) -> anyhow::Result<Vec<String>> {
    let (first, last) = outgoing_range().unwrap_or((32_768, 60_999));
    let mut ports: Vec<u16> = (LOWEST..=u16::MAX).collect();
    let random = RandomState::new();
    ports.sort_by_cached_key(|port| ((first..=last).contains(port), random.hash_one(port)));
    let (claims, cluster) = (claims(), cluster.canonicalize()?);
    let free = ports.into_iter().filter(|&port| {
        claims.as_ref().is_none_or(|claims| claim(claims, port, &cluster))
            && TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
    });
    let addresses: Vec<_> = free.take(count).map(|port| format!("127.0.0.1:{port}")).collect();
    if addresses.len() < count {
        bail!("cannot find {count} free ports on 127.0.0.1");
    }
    Ok(addresses)
}

/// Adds to each store's address those for SQL and for HTTP, which are chosen once and then kept.
pub fn with_services(stores: Vec<(u32, String)>, cluster: &Path) -> anyhow::Result<Vec<(u32, [String; 3])>> {
    let file = cluster.join(PORTS_FILE);
    let mut kept: BTreeMap<u32, [String; 2]> = match fs::read(&file) {
        Err(error) if error.kind() == ErrorKind::NotFound => BTreeMap::new(),
        bytes => serde_json::from_slice(&bytes?).with_context(|| format!("{PORTS_FILE} is damaged"))?,
    };
    let new: Vec<u32> =
        stores.iter().map(|store| store.0).filter(|number| !kept.contains_key(number)).collect();
    if !new.is_empty() {
        let chosen = choose(2 * new.len(), cluster)?;
        kept.extend(new.into_iter().zip(chosen.as_chunks().0.iter().cloned()));
        private::write(&file, &serde_json::to_vec_pretty(&kept)?)?;
    }
    let all_three = |(number, address)| {
        let [sql, http] = kept[&number].clone();
        (number, [address, sql, http])
    };
    Ok(stores.into_iter().map(all_three).collect())
}

/// The folder of this user's claims, without those of clusters that have been deleted. Where there
/// can be none, ports are left to chance.
fn claims() -> Option<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let folder = PathBuf::from(format!("/var/tmp/tablestack-ports-{user}"));
    private::create_folder(&folder).ok()?;
    folder.symlink_metadata().ok().filter(|found| found.is_dir() && found.uid() == user)?;
    let links = fs::read_dir(&folder).ok()?.flatten().map(|entry| entry.path());
    links.filter(|link| !link.exists()).for_each(|link| drop(fs::remove_file(link)));
    Some(folder)
}

/// Returns false if another cluster has the port.
fn claim(claims: &Path, port: u16, cluster: &Path) -> bool {
    !symlink(cluster, claims.join(port.to_string()))
        .is_err_and(|error| error.kind() == ErrorKind::AlreadyExists)
}

pub fn await_free(address: &str) -> anyhow::Result<()> {
    let started = Instant::now();
    while started.elapsed() < PATIENCE && TcpListener::bind(address).is_err() {
        thread::sleep(Duration::from_millis(10));
    }
    let advice = || format!("cannot listen on {address}; stop whatever listens there, and run `up` again");
    TcpListener::bind(address).map(drop).with_context(advice)
}

fn outgoing_range() -> Option<(u16, u16)> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut numbers = text.split_whitespace().map(str::parse);
    Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
}

#[cfg(test)]
mod tests {
    #[test]
    fn clusters_whose_stores_are_not_running_still_get_different_ports() {
        let clusters = [(); 2].map(|()| tempfile::tempdir().unwrap());
        // By chance alone, two draws of this size would share about nine ports.
        let [first, second] = clusters.each_ref().map(|cluster| super::choose(500, cluster.path()).unwrap());
        assert!(!first.iter().any(|address| second.contains(address)));
    }
}
