//! A network that can be cut without root: a proxy at each store's advertised address.
//!
//! Every node connects from a loopback address of its own, so the proxy knows both ends of a connection.
//! A cut holds back the bytes of one direction without a word to either end, as lost packets would. When
//! it heals they arrive, however stale they have become.

use std::collections::HashSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

const SLOW_DELAY: Duration = Duration::from_millis(80);

#[derive(Default)]
struct Conditions {
    /// From, and to.
    cuts: HashSet<(Ipv4Addr, Ipv4Addr)>,
    /// Likewise. These connections are closed at once.
    refusals: HashSet<(Ipv4Addr, Ipv4Addr)>,
    slow: Option<Ipv4Addr>,
}

#[derive(Default)]
pub struct Network {
    conditions: watch::Sender<Conditions>,
    resets: watch::Sender<()>,
    proxies: Mutex<JoinSet<()>>,
}

impl Network {
    /// Passes the connections to `advertised` on to where that store really listens.
    pub async fn proxy(&self, host: Ipv4Addr, advertised: u16, listening: u16) -> io::Result<()> {
        let listener = TcpListener::bind((host, advertised)).await?;
        let (conditions, resets) = (self.conditions.subscribe(), self.resets.clone());
        self.proxies.lock().spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((caller, peer)) = listener.accept().await {
                let IpAddr::V4(from) = peer.ip() else { continue };
                let relayed = relay(caller, from, host, listening, conditions.clone());
                let mut reset = resets.subscribe();
                connections.spawn(async move {
                    tokio::select! {
                        _ = relayed => {}
                        _ = reset.changed() => {}
                    }
                });
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(())
    }

    pub fn cut_one_way(&self, from: Ipv4Addr, to: Ipv4Addr) {
        self.conditions.send_modify(|conditions| conditions.cuts.extend([(from, to)]));
    }

    pub fn cut(&self, one: Ipv4Addr, other: Ipv4Addr) {
        self.conditions.send_modify(|conditions| conditions.cuts.extend([(one, other), (other, one)]));
    }

    /// Like a firewall that rejects what it does not let through.
    pub fn refuse(&self, from: Ipv4Addr, to: Ipv4Addr) {
        self.conditions.send_modify(|conditions| conditions.refusals.extend([(from, to)]));
    }

    pub fn mend(&self, one: Ipv4Addr, other: Ipv4Addr) {
        self.conditions.send_modify(|conditions| {
            conditions.cuts.retain(|&cut| cut != (one, other) && cut != (other, one))
        });
    }

    /// Delays all that this host sends and receives, which also caps each connection below 1 MB/s.
    pub fn slow_down(&self, host: Ipv4Addr) {
        self.conditions.send_modify(|conditions| conditions.slow = Some(host));
    }

    pub fn heal(&self) {
        self.conditions.send_replace(Conditions::default());
    }

    /// Closes every connection, and drops what was on its way.
    pub fn reset_connections(&self) {
        self.resets.send_replace(());
    }
}

async fn relay(
    mut caller: TcpStream,
    from: Ipv4Addr,
    to: Ipv4Addr,
    port: u16,
    mut conditions: watch::Receiver<Conditions>,
) -> io::Result<()> {
    passage(from, to, &mut conditions).await?;
    let mut store = TcpStream::connect(SocketAddr::from((to, port))).await?;
    caller.set_nodelay(true)?;
    store.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_store, to_store)) = (caller.split(), store.split());
    tokio::select! {
        ended = pump(from_caller, to_store, from, to, conditions.clone()) => ended,
        ended = pump(from_store, to_caller, to, from, conditions) => ended,
    }
}

async fn pump(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    from: Ipv4Addr,
    to: Ipv4Addr,
    mut conditions: watch::Receiver<Conditions>,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        // A cut holds back the news of a broken connection too.
        let count = reader.read(&mut buffer).await.unwrap_or(0);
        passage(from, to, &mut conditions).await?;
        if count == 0 {
            return Ok(());
        }
        writer.write_all(&buffer[..count]).await?;
    }
}

/// Waits until something that is sent now would arrive.
async fn passage(
    from: Ipv4Addr,
    to: Ipv4Addr,
    conditions: &mut watch::Receiver<Conditions>,
) -> io::Result<()> {
    if conditions.borrow().refusals.contains(&(from, to)) {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    let open = conditions.wait_for(|conditions| !conditions.cuts.contains(&(from, to)));
    let slow = open.await.map_err(io::Error::other)?.slow;
    if slow == Some(from) || slow == Some(to) {
        tokio::time::sleep(SLOW_DELAY).await;
    }
    Ok(())
}
