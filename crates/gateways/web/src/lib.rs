//! A store's HTTP port.
//!
//! | path | answers with |
//! | --- | --- |
//! | `/health` | whether this store runs. It needs no credential |
//! | `/metrics` | the store's [`metrics`], for Prometheus |
//! | `/`, `/job` | the dashboard: the files in `page/`, which are served to anybody |
//! | `/sql` | the rows of the [`statements`] that are posted to it, which is all that the dashboard knows |
//! | `/sign-in` | a page that keeps the password in the link that `up` prints |
//!
//! [`port`] keeps connections few and short, and [`routes`] decides who is asking and for what. One
//! thread does all of it, and no replica ever waits for that thread.

mod exchange;
mod metrics;
mod port;
mod routes;
mod statements;
mod work;

use routes::Site;
use std::net::{IpAddr, TcpListener};
use std::sync::Arc;
use std::{io, thread};
use tablestack_net::{Access, Gate};
use tablestack_sql::Sessions;
use tablestack_store::{Instruments, QUERY_THREADS};

pub struct Settings {
    /// A store's credentials.
    pub access: Access,
    pub gate: Gate,
    pub sessions: Sessions,
    pub instruments: Instruments,
}

/// Serves for as long as the process lives.
pub fn start(
    Settings { access, gate, sessions, instruments }: Settings,
    listener: TcpListener,
) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let tls = tablestack_net::password_acceptor(&access).map_err(io::Error::other)?;
    listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    let site = Arc::new(Site::new(gate, sessions, instruments));
    // It too only reads, so a panic on it need not end the store.
    let thread = thread::Builder::new().name(QUERY_THREADS.into());
    thread.spawn(move || runtime.block_on(port::serve(listener, tls, site))).map(drop)
}

/// The dashboard's address, for a port at `host:port`. Only this machine's own browser is spared TLS.
pub fn url(address: &str) -> String {
    let host = tablestack_protocol::cluster::Store::host_of(address).trim_matches(['[', ']']);
    let is_local = host == "localhost" || host.parse().is_ok_and(|host: IpAddr| host.is_loopback());
    format!("{}://{address}", if is_local { "http" } else { "https" })
}

/// The link that signs in with an observer's password.
pub fn link(url: &str, password: &str) -> String {
    format!("{url}/sign-in?key={password}")
}
