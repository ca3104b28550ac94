//! Connections. Each carries one request, which makes all that it can cost easy to bound.
//!
//! The port speaks TLS to whoever begins a handshake, and plain HTTP to the rest, who get more than
//! `/health` only if they are on this machine. Until its request has shown a password, a connection has a
//! seat in the [`Lobby`], and a few seconds.

use crate::exchange::{Exchange, Response};
use crate::routes::{Admission, Admitted, Site, Transport, refusal};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;
use tablestack_net::{Lobby, Seat};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

const STRANGERS: usize = 256;
const ASKS_WITHIN: Duration = Duration::from_secs(10);
/// For a request's body, its work and its answer together.
const ENDS_WITHIN: Duration = Duration::from_secs(90);
/// To close a socket with unread bytes would reset it, and the client might never see its answer.
const HANGS_UP_WITHIN: Duration = Duration::from_secs(1);
/// The first byte that a TLS client sends.
const HANDSHAKE: u8 = 22;

pub async fn serve(listener: TcpListener, tls: TlsAcceptor, site: Arc<Site>) {
    let mut lobby = Lobby::new(listener, STRANGERS);
    loop {
        match lobby.accept().await {
            Ok((socket, seat)) => drop(tokio::spawn(serve_one(socket, seat, tls.clone(), site.clone()))),
            Err(error) => tracing::warn!(%error, "cannot accept an HTTP connection"),
        }
    }
}

async fn serve_one(socket: TcpStream, seat: Seat, tls: TlsAcceptor, site: Arc<Site>) -> Option<()> {
    let (mut exchange, Admitted { pass, visit, place: _place }) =
        seat.during(timeout(ASKS_WITHIN, admit(socket, tls, &site))).await?.ok()??;
    let work = async {
        let response = site.answer(visit, &mut exchange).await.unwrap_or_else(refusal);
        finish(exchange, &response).await
    };
    pass.while_valid(timeout(ENDS_WITHIN, work)).await?.ok()?
}

/// Whoever is not admitted is answered here.
async fn admit(socket: TcpStream, tls: TlsAcceptor, site: &Site) -> Option<(Exchange, Admitted)> {
    tablestack_net::keep_watch(&socket).ok()?;
    let mut first = [0];
    socket.peek(&mut first).await.ok()?;
    let transport = transport_of(socket.peer_addr().ok()?.ip(), first[0]);
    let mut exchange = match transport {
        Transport::Encrypted => Exchange::new(tls.accept(socket).await.ok()?),
        _ => Exchange::new(socket),
    };
    match exchange.head().await.and_then(|request| site.admit(request, transport)) {
        Ok(Admission::Granted(admitted)) => Some((exchange, *admitted)),
        Ok(Admission::Public(response)) => finish(exchange, &response).await.and(None),
        Err(refused) => finish(exchange, &refusal(refused)).await.and(None),
    }
}

fn transport_of(peer: IpAddr, first_byte: u8) -> Transport {
    match first_byte {
        HANDSHAKE => Transport::Encrypted,
        _ if peer.to_canonical().is_loopback() => Transport::Local,
        _ => Transport::Exposed,
    }
}

async fn finish(mut exchange: Exchange, response: &Response) -> Option<()> {
    exchange.respond(response).await.ok()?;
    timeout(HANGS_UP_WITHIN, exchange.closed()).await.ok()
}

#[test]
fn plain_http_is_trusted_only_from_this_machine() {
    let of = |peer: &str, first_byte| transport_of(peer.parse().unwrap(), first_byte);
    assert!(["127.0.0.1", "::1", "::ffff:127.0.0.1"].iter().all(|peer| of(peer, b'G') == Transport::Local));
    assert!(["10.0.0.7", "::ffff:10.0.0.7"].iter().all(|peer| of(peer, b'G') == Transport::Exposed));
    assert!(of("10.0.0.7", HANDSHAKE) == Transport::Encrypted);
}
