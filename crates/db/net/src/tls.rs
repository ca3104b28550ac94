//! Connections: TCP, then TLS 1.3 in which both ends show a certificate from the cluster's authority.
//!
//! The handshake's application protocol names the format version and the [`Service`], so a process that
//! does not know the cluster's format is turned away before it has sent a frame. The store's first frame then says whether
//! that credential may have that service, and if not, why. A connection to a holder on the same machine then becomes
//! [local](crate::local).

use crate::certificate::{credential_in, server_name};
use crate::local::{Secrets, may_be_near};
use crate::socket::Socket;
use crate::stream::{LEAST_SEND_BYTES, Reader, Stream, UNACKNOWLEDGED, Writer};
use crate::trains::Trains;
use crate::{Access, AccessError, Credential, FrameError, FrameReader, FrameWriter, Gate, Pass, Right, Role};
use rustls::crypto::ring::{cipher_suite, kx_group};
use rustls::crypto::{CryptoProvider, SupportedKxGroup};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{AlertDescription, ClientConfig, CommonState, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::{FORMAT_VERSION, Format, NodeId, Refusal};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection is probed after this much silence, so that one to a vanished machine ends.
const KEEPALIVE: Duration = Duration::from_secs(5);
/// A client or a holder encrypts so much for one system call, each of which may wake the other end.
const SEND_BYTES: usize = 256 << 10;
const LOCAL: &[u8] = b"/local";
/// Thousands of clients may shake hands at once. A server chooses the strongest key exchange that is offered, so ours
/// offer only this one.
static CHEAPEST_EXCHANGE: &[&dyn SupportedKxGroup] = &[kx_group::X25519];
static ALL_EXCHANGES: &[&dyn SupportedKxGroup] =
    &[kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];

/// What a connection to a store is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// A client's requests.
    Requests,
    /// Raft's messages and checkpoints, between stores.
    Replication,
    /// The parts of SQL queries, between stores.
    Queries,
    /// How to get in at the store's SQL port.
    SqlLogin,
    /// A way to another store. After a frame that names it, and the answer, the socket leads there.
    Tunnel,
    /// The pages of a backup or a restore.
    Backup,
}

impl Service {
    const ALL: [Service; 6] = [
        Service::Requests,
        Service::Replication,
        Service::Queries,
        Service::SqlLogin,
        Service::Tunnel,
        Service::Backup,
    ];

    fn permit(self, role: Role) -> Result<(), Refusal> {
        match self {
            Service::Requests | Service::Tunnel => role.require(Right::Read, "send requests"),
            Service::Replication | Service::Queries => role.require(Right::Replicate, "act as a store"),
            Service::SqlLogin => role.require(Right::Watch, "look at tables"),
            Service::Backup => role.require(Right::Administer, "take or restore a backup"),
        }
    }

    /// One for each format that this release speaks, the newest first.
    fn protocols(self) -> impl Iterator<Item = (Format, Vec<u8>)> {
        (Format::FIRST_ROLLING.0..=FORMAT_VERSION)
            .rev()
            .map(move |it| (Format(it), self.protocol(Format(it))))
    }

    fn protocol(self, format: Format) -> Vec<u8> {
        let suffix = match self {
            Service::Requests => "",
            Service::Replication => "/replication",
            Service::Queries => "/queries",
            Service::SqlLogin => "/sql-login",
            Service::Tunnel => "/tunnel",
            Service::Backup => "/backup",
        };
        format!("tablestack/{format}{suffix}").into_bytes()
    }
}

/// Requests to a holder that may be on the same machine. This begins with format 15.
fn local_protocol(format: Format) -> Option<Vec<u8>> {
    format.has::<15>().then(|| [&Service::Requests.protocol(format)[..], LOCAL].concat())
}

/// The protocols to offer or to accept, the best first.
fn protocols(services: &[Service], may_be_local: bool) -> Vec<Vec<u8>> {
    let all = services.iter().flat_map(|service| service.protocols());
    all.flat_map(|(format, name)| local_protocol(format).filter(|_| may_be_local).into_iter().chain([name]))
        .collect()
}

fn may_become_local(session: &CommonState) -> bool {
    session.alpn_protocol().is_some_and(|name| name.ends_with(LOCAL))
}

/// The connection closes when both its reader and its writer have been dropped.
pub struct Connection {
    /// What the other end has proved to be.
    pub peer: Credential,
    pub service: Service,
    /// The newest format that both ends know.
    pub format: Format,
    /// Whether it has left TLS for a Unix socket.
    pub is_local: bool,
    pub reader: Reader,
    pub writer: Writer,
}

impl Connection {
    /// Has the current runtime watch the socket from now on, so that the connection waits for no thread of the runtime
    /// that made it. Frames that were pushed and not flushed are dropped. For lack of a descriptor, the old runtime goes
    /// on watching.
    pub fn adopt(self) -> Connection {
        let mut writer = None;
        let reader = self.reader.map_source(|source| {
            let mut stream = source.unsplit(self.writer.into_sink());
            if let Stream::Tls { tls, .. } = &mut stream
                && let socket = &mut tls.get_mut().0.inner
                && let Ok(copy) =
                    socket.as_fd().try_clone_to_owned().and_then(|it| TcpStream::from_std(it.into()))
            {
                *socket = copy;
            }
            let (source, sink) = tokio::io::split(stream);
            writer = Some(FrameWriter::new(sink).for_format(self.format));
            source
        });
        Connection { reader, writer: writer.expect("the source has been changed"), ..self }
    }

    /// Leaves TLS without a word, and drops whatever is buffered. So nothing may be on its way.
    pub fn into_socket(self) -> TcpStream {
        match self.reader.into_source().unsplit(self.writer.into_sink()) {
            Stream::Tls { tls: TlsStream::Client(stream), .. } => stream.into_inner().0.inner,
            Stream::Tls { tls: TlsStream::Server(stream), .. } => stream.into_inner().0.inner,
            Stream::Local { .. } => unreachable!("a holder has no tunnels"),
        }
    }

    fn moved_to(self, socket: Option<UnixStream>) -> Connection {
        let Some(socket) = socket else { return self };
        let (reader, writer) = halves(Stream::Local { socket: socket.into(), deadline: None }, self.format);
        Connection { is_local: true, reader, writer, ..self }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error("{0}")]
    Unreachable(io::Error),
    #[error("no answer within {} s", HANDSHAKE_TIMEOUT.as_secs())]
    TimedOut,
    #[error("the credentials are not this cluster's; use the access file that was written for it")]
    WrongCluster,
    #[error("the other end does not speak format {FORMAT_VERSION}; run the same release everywhere")]
    WrongVersion,
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl ConnectError {
    /// Whether the same process would give the same answer again.
    pub fn is_permanent(&self) -> bool {
        match self {
            ConnectError::WrongCluster | ConnectError::WrongVersion => true,
            ConnectError::Refused(refusal) => !matches!(refusal, Refusal::Full(_)),
            ConnectError::Unreachable(_) | ConnectError::TimedOut => false,
        }
    }
}

/// An error that trying again cannot mend has the kind [`PermissionDenied`](io::ErrorKind::PermissionDenied).
impl From<ConnectError> for io::Error {
    fn from(error: ConnectError) -> io::Error {
        match error {
            ConnectError::Unreachable(ref cause) if cause.kind() == io::ErrorKind::ConnectionRefused => {
                io::Error::new(io::ErrorKind::ConnectionRefused, error)
            }
            error if !error.is_permanent() => io::Error::other(error),
            ConnectError::Refused(refusal) => io::Error::new(io::ErrorKind::PermissionDenied, refusal),
            error => io::Error::new(io::ErrorKind::PermissionDenied, error),
        }
    }
}

impl From<FrameError> for ConnectError {
    fn from(error: FrameError) -> ConnectError {
        match error {
            FrameError::Io(error) => error.into(),
            error => ConnectError::Unreachable(io::Error::other(error)),
        }
    }
}

impl From<io::Error> for ConnectError {
    fn from(error: io::Error) -> ConnectError {
        use rustls::Error::{AlertReceived, InvalidCertificate, NoApplicationProtocol};
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(InvalidCertificate(_)) => ConnectError::WrongCluster,
            Some(NoApplicationProtocol | AlertReceived(AlertDescription::NoApplicationProtocol)) => {
                ConnectError::WrongVersion
            }
            _ => ConnectError::Unreachable(error),
        }
    }
}

/// Opens connections to stores. It is cheap to clone.
#[derive(Clone)]
pub struct Connector {
    tls: TlsConnector,
    access: Arc<Access>,
}

impl Connector {
    pub fn new(access: &Access) -> Result<Connector, AccessError> {
        let Keys { roots, chain, key } = Keys::parse(access)?;
        let builder = ClientConfig::builder_with_provider(provider(CHEAPEST_EXCHANGE))
            .with_safe_default_protocol_versions();
        let builder = builder.map_err(damaged)?.with_root_certificates(roots);
        let config = builder.with_client_auth_cert(chain, key).map_err(damaged)?;
        Ok(Connector { tls: Arc::new(config).into(), access: access.clone().into() })
    }

    /// The name of the cluster that its credentials are for.
    pub fn cluster(&self) -> &str {
        &self.access.cluster
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    /// Connects to the store at `host:port`, to send it requests.
    pub async fn connect(&self, address: &str) -> Result<Connection, ConnectError> {
        self.connect_to(address, Service::Requests).await
    }

    pub async fn connect_to(&self, address: &str, service: Service) -> Result<Connection, ConnectError> {
        promptly(async { self.shake_hands(TcpStream::connect(address).await?, Role::Store, service).await })
            .await
    }

    /// Connects to a holder that is no store. Its certificate cannot pass for a store's.
    pub async fn connect_to_holder(&self, address: &str) -> Result<Connection, ConnectError> {
        promptly(async {
            self.shake_hands(TcpStream::connect(address).await?, Role::Holder, Service::Requests).await
        })
        .await
    }

    /// Connects to the store `to`, to send it requests, by a tunnel through the store at `via`.
    pub async fn connect_through(&self, via: &str, to: NodeId) -> Result<Connection, ConnectError> {
        promptly(async {
            let mut tunnel = self.connect_to(via, Service::Tunnel).await?;
            tunnel.writer.send(&to).await?;
            tunnel.reader.receive::<Result<(), Refusal>>().await??;
            self.shake_hands(tunnel.into_socket(), Role::Store, Service::Requests).await
        })
        .await
    }

    async fn shake_hands(
        &self,
        socket: TcpStream,
        peer: Role,
        service: Service,
    ) -> Result<Connection, ConnectError> {
        let connector =
            self.tls.with_alpn(protocols(&[service], peer == Role::Holder && may_be_near(&socket)));
        let mut stream = connector.connect(server_name(peer), prepare(socket, peer)?).await?;
        stream.get_mut().1.set_buffer_limit(Some(SEND_BYTES));
        let (Socket { inner: socket, .. }, session) = stream.get_ref();
        self.refuse_revoked(session)?;
        let secrets = match may_become_local(session) {
            true => Some(Box::new(Secrets::of(session, socket.local_addr()?, socket.peer_addr()?)?)),
            false => None,
        };
        let mut connection = establish(stream.into())?;
        connection.reader.receive::<Result<(), Refusal>>().await??;
        let Some(secrets) = secrets else { return Ok(connection) };
        let socket = Box::pin(secrets.follow(&mut connection.reader, &mut connection.writer)).await?;
        Ok(connection.moved_to(socket))
    }

    /// Begins TLS with a store on a socket that speaks another protocol than ours.
    pub async fn secure(&self, socket: TcpStream) -> io::Result<tokio_rustls::client::TlsStream<TcpStream>> {
        let stream = self.tls.connect(server_name(Role::Store), socket).await?;
        self.refuse_revoked(stream.get_ref().1).map(|()| stream)
    }

    /// The error is one that may pass, since the true store may yet answer at that address.
    fn refuse_revoked(&self, session: &CommonState) -> io::Result<()> {
        match peer_of(session).filter(|peer| self.access.revoked.contains(&peer.to_string())) {
            Some(peer) => {
                Err(io::Error::other(format!("the other end shows {peer}, which has been revoked")))
            }
            None => Ok(()),
        }
    }
}

/// A store's or a holder's side of the handshake. It is cheap to clone.
#[derive(Clone)]
pub struct Acceptor {
    tls: TlsAcceptor,
    gate: Gate,
    role: Role,
}

impl Acceptor {
    pub fn new(access: &Access, gate: Gate) -> Result<Acceptor, AccessError> {
        let Keys { roots, chain, key } = Keys::parse(access)?;
        let role = access.credential()?.role;
        let protocols = match role {
            Role::Store => protocols(&Service::ALL, false),
            Role::Holder => protocols(&[Service::Requests], true),
            _ => return Err(damaged("they are not a store's")),
        };
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider(ALL_EXCHANGES))
            .build()
            .map_err(damaged)?;
        let builder = ServerConfig::builder_with_provider(provider(ALL_EXCHANGES))
            .with_protocol_versions(&[&rustls::version::TLS13]);
        let builder = builder.map_err(damaged)?.with_client_cert_verifier(verifier);
        let mut config = builder.with_single_cert(chain, key).map_err(damaged)?;
        config.alpn_protocols = protocols;
        config.send_tls13_tickets = 0;
        Ok(Acceptor { tls: Arc::new(config).into(), gate, role })
    }

    pub async fn accept(&self, socket: TcpStream) -> Result<(Connection, Pass), ConnectError> {
        promptly(async {
            let mut stream = self.tls.accept(prepare(socket, self.role)?).await?;
            let send_bytes = if self.role == Role::Holder { SEND_BYTES } else { LEAST_SEND_BYTES };
            stream.get_mut().1.set_buffer_limit(Some(send_bytes));
            let (Socket { inner: socket, .. }, session) = stream.get_ref();
            let secrets = match may_become_local(session) {
                true => Some(Box::new(Secrets::of(session, socket.peer_addr()?, socket.local_addr()?)?)),
                false => None,
            };
            let mut connection = establish(stream.into())?;
            let Connection { peer, service, format, .. } = connection;
            let is_current =
                tablestack_wire::ensure(format >= Format::agreed(), Refusal::Outdated(Format::agreed()));
            let pass = is_current
                .and(service.permit(peer.role))
                .and_then(|()| self.gate.admit_as(peer, service == Service::Tunnel));
            connection.writer.send(&pass.as_ref().map(drop)).await?;
            let pass = pass?;
            let Some(secrets) = secrets else { return Ok((connection, pass)) };
            let socket = Box::pin(secrets.invite(&mut connection.reader, &mut connection.writer)).await?;
            Ok((connection.moved_to(socket), pass))
        })
        .await
    }
}

async fn promptly<T>(handshake: impl Future<Output = Result<T, ConnectError>>) -> Result<T, ConnectError> {
    timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| ConnectError::TimedOut)?
}

fn establish(mut stream: TlsStream<Socket<TcpStream>>) -> Result<Connection, ConnectError> {
    let (_, session) = stream.get_ref();
    let mut all =
        Service::ALL.into_iter().flat_map(|service| service.protocols().map(move |it| (service, it)));
    let agreed = session.alpn_protocol().map(|name| name.strip_suffix(LOCAL).unwrap_or(name));
    let chosen = all.find(|(_, (_, name))| agreed == Some(name));
    let (service, (format, _)) = chosen.ok_or(ConnectError::WrongVersion)?;
    let peer = peer_of(session).ok_or(ConnectError::WrongCluster)?;
    stream.get_mut().0.is_one_way = service == Service::Replication;
    let (reader, writer) = halves(stream.into(), format);
    Ok(Connection { peer, service, format, is_local: false, reader, writer })
}

fn halves(stream: Stream, format: Format) -> (Reader, Writer) {
    let (source, sink) = tokio::io::split(stream);
    (FrameReader::new(source), FrameWriter::new(sink).for_format(format))
}

fn peer_of(session: &CommonState) -> Option<Credential> {
    credential_in(session.peer_certificates()?.first()?)
}

/// For a connection to a `server` of that role. A store's frames are mostly small, and must not wait.
fn prepare(socket: TcpStream, server: Role) -> io::Result<Socket<TcpStream>> {
    keep_close_watch(&socket)?;
    let trains = (server == Role::Holder && !may_be_near(&socket)).then(|| Trains::of(&socket)).flatten();
    let mut socket = Socket::from(socket);
    socket.trains = trains.map(Box::new);
    Ok(socket)
}

#[allow(deprecated, reason = "`ring` has no post-quantum key exchange, but builds with only a C compiler")]
fn provider(exchanges: &[&'static dyn SupportedKxGroup]) -> Arc<CryptoProvider> {
    let mut provider =
        CryptoProvider { kx_groups: exchanges.into(), ..rustls::crypto::ring::default_provider() };
    // The cheapest cipher comes first. Its key is as strong as the exchange.
    provider.cipher_suites.sort_by_key(|&suite| suite != cipher_suite::TLS13_AES_128_GCM_SHA256);
    provider.into()
}

/// TLS for a port of a store's at which clients show a password, and no certificate.
pub fn password_acceptor(access: &Access) -> Result<TlsAcceptor, AccessError> {
    let Keys { chain, key, .. } = Keys::parse(access)?;
    let builder =
        ServerConfig::builder_with_provider(provider(ALL_EXCHANGES)).with_safe_default_protocol_versions();
    let config = builder.map_err(damaged)?.with_no_client_auth().with_single_cert(chain, key);
    Ok(Arc::new(config.map_err(damaged)?).into())
}

/// Sends small writes at once, and has the connection end if the other machine vanishes.
pub fn keep_watch(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE / 5);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)
}

/// Likewise, and also if its bytes go unacknowledged.
pub fn keep_close_watch(socket: &TcpStream) -> io::Result<()> {
    keep_watch(socket)?;
    SockRef::from(socket).set_tcp_user_timeout(Some(UNACKNOWLEDGED))
}

struct Keys {
    roots: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
}

impl Keys {
    fn parse(access: &Access) -> Result<Keys, AccessError> {
        let certificate = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).map_err(damaged);
        let mut roots = RootCertStore::empty();
        roots.add(certificate(&access.authority)?).map_err(damaged)?;
        let key = PrivateKeyDer::from_pem_slice(access.key.as_bytes());
        Ok(Keys {
            roots: roots.into(),
            chain: vec![certificate(&access.certificate)?],
            key: key.map_err(|_| damaged("the key cannot be read"))?,
        })
    }
}

fn damaged(why: impl ToString) -> AccessError {
    AccessError::Damaged(why.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;
    use tokio::net::TcpListener;

    fn in_next_format(service: Service) -> Vec<u8> {
        let ours = String::from_utf8(service.protocol(Format::CURRENT)).unwrap();
        ours.replace(&FORMAT_VERSION.to_string(), &(FORMAT_VERSION + 1).to_string()).into_bytes()
    }

    #[tokio::test]
    async fn a_store_turns_away_tls_1_2() {
        let access = Authority::generate().unwrap().issue(Role::Store, vec!["127.0.0.1:1".into()]).unwrap();
        let acceptor = Acceptor::new(&access, Gate::new(&access)).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for version in [&rustls::version::TLS12, &rustls::version::TLS13] {
            let Keys { roots, chain, key } = Keys::parse(&access).unwrap();
            let builder = ClientConfig::builder_with_provider(provider(ALL_EXCHANGES));
            let builder = builder.with_protocol_versions(&[version]).unwrap().with_root_certificates(roots);
            let tls = Arc::new(builder.with_client_auth_cert(chain, key).unwrap()).into();
            let connector = Connector { tls, access: access.clone().into() };
            let address = listener.local_addr().unwrap().to_string();
            let accept = async { acceptor.accept(listener.accept().await.unwrap().0).await };
            let (_, accepted) = tokio::join!(connector.connect(&address), accept);
            assert_eq!(accepted.is_ok(), version == &rustls::version::TLS13, "{version:?}");
        }
    }

    #[tokio::test]
    async fn another_format_is_refused_whichever_end_speaks_it() {
        let access = Authority::generate().unwrap().issue(Role::Store, vec!["127.0.0.1:1".into()]).unwrap();
        let connector = Connector::new(&access).unwrap();
        let ours = Acceptor::new(&access, Gate::new(&access)).unwrap();
        let mut config = ServerConfig::clone(ours.tls.config());
        config.alpn_protocols = Service::ALL.map(in_next_format).into();
        let theirs = TlsAcceptor::from(Arc::new(config));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let next_socket = async || listener.accept().await.unwrap().0;

        for service in Service::ALL {
            let their_side = async { theirs.accept(next_socket().await).await };
            let (dialed, _) = tokio::join!(connector.connect_to(&address, service), their_side);
            assert!(matches!(dialed, Err(ConnectError::WrongVersion)));

            for offer in [vec![in_next_format(service)], Vec::new()] {
                let socket = TcpStream::connect(&address).await.unwrap();
                let their_side = connector.tls.with_alpn(offer).connect(server_name(Role::Store), socket);
                let (accepted, _) = tokio::join!(ours.accept(next_socket().await), their_side);
                assert!(matches!(accepted, Err(ConnectError::WrongVersion)));
            }
        }
    }
}
