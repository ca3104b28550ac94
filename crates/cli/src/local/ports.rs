//! Ports for a local cluster's stores.
//!
//! A port that the system chooses is one that it may later give to an outgoing connection, while the
//! store is down. So they are drawn from outside that range.

use anyhow::{Context, bail};
use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, TcpListener};
use std::time::{Duration, Instant};
use std::{fs, thread};

/// Below this are the ports of well-known services.
const LOWEST: u16 = 10_000;
/// A store that has just been killed holds its port until its memory has been freed.
const PATIENCE: Duration = Duration::from_secs(5);

/// The addresses of `count` free ports.
pub fn choose(count: usize) -> anyhow::Result<Vec<String>> {
    let (first, last) = outgoing_range().unwrap_or((32_768, 60_999));
    let mut ports: Vec<u16> = (LOWEST..=u16::MAX).collect();
    let random = RandomState::new();
    ports.sort_by_cached_key(|port| ((first..=last).contains(port), random.hash_one(port)));
    let free = ports.into_iter().filter(|&port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok());
    let addresses: Vec<_> = free.take(count).map(|port| format!("127.0.0.1:{port}")).collect();
    if addresses.len() < count {
        bail!("cannot find {count} free ports on 127.0.0.1");
    }
    Ok(addresses)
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
