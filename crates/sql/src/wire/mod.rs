//! The PostgreSQL protocol: TLS, a password by SCRAM, then simple and extended queries.
//!
//! The messages and the login are pgwire's. The loop is ours, because a query must end when its client
//! cancels it or vanishes, also while its rows are being sent, and rows must never pile up.

mod conversation;
mod messages;
mod portals;
mod values;

use crate::error::Error;
use crate::plan::Engine;
use crate::session::Session;
use crate::snapshot::Cluster;
use async_trait::async_trait;
use conversation::Conversation;
use futures::{SinkExt, StreamExt};
use pgwire::api::auth::sasl::SASLAuthStartupHandler;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramAuth, gen_salted_password};
use pgwire::api::auth::{AuthSource, DefaultServerParameterProvider, LoginInfo, Password, StartupHandler};
use pgwire::api::{ClientInfo, ConnectionManager, PgWireConnectionState};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::{PgWireBackendMessage, PgWireFrontendMessage};
use pgwire::tokio::TlsAcceptor;
use pgwire::tokio::server::{MaybeTls, PgWireMessageServerCodec, negotiate_tls};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;
use tablestack_net::{Access, AccessError};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};
use tokio_util::codec::Framed;

/// Clients choose by this what to ask.
pub const SERVER_VERSION: &str = "15.0 (Tablestack)";
/// Connections that have logged in. More are refused.
const SESSIONS: usize = 100;
/// Connections that have not. More wait in the system's backlog.
const LOGINS: usize = 256;
const MAX_LOGIN_BYTES: usize = 16 << 10;
const LOGIN_WITHIN: Duration = Duration::from_secs(10);

type Socket = Framed<MaybeTls, PgWireMessageServerCodec<()>>;

pub struct Port {
    tls: TlsAcceptor,
    certificate: String,
    password: Arc<OnePassword>,
    /// Finds the connection that a request to cancel means.
    connections: Arc<ConnectionManager>,
    sessions: Semaphore,
    engine: Arc<Engine>,
    cluster: Arc<Cluster>,
}

impl Port {
    pub fn new(
        access: &Access,
        password: &str,
        engine: Arc<Engine>,
        cluster: Arc<Cluster>,
    ) -> Result<Port, AccessError> {
        let salt = rand::random::<[u8; 16]>();
        let salted = gen_salted_password(password, &salt, SCRAM_ITERATIONS);
        Ok(Port {
            tls: tablestack_net::password_acceptor(access)?,
            certificate: access.certificate_pem().into(),
            password: Arc::new(OnePassword(Password::new(Some(salt.into()), salted))),
            connections: Arc::default(),
            sessions: Semaphore::new(SESSIONS),
            engine,
            cluster,
        })
    }

    pub async fn serve(self, listener: TcpListener) {
        let (port, logins) = (Arc::new(self), Arc::new(Semaphore::new(LOGINS)));
        while let Ok(login) = logins.clone().acquire_owned().await {
            let (socket, port) = match listener.accept().await {
                Ok((socket, _)) => (socket, port.clone()),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an SQL connection");
                    sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            tokio::spawn(async move {
                let admitted = timeout(LOGIN_WITHIN, port.admit(socket)).await;
                drop(login);
                if let Ok(Some((socket, _place))) = admitted {
                    Conversation::hold(socket, Session::new(port.engine.clone(), port.cluster.clone())).await;
                }
            });
        }
    }

    async fn admit(&self, socket: TcpStream) -> Option<(Socket, SemaphorePermit<'_>)> {
        tablestack_net::keep_watch(&socket).ok()?;
        let mut socket = negotiate_tls(socket, Some(self.tls.clone())).await.ok()??;
        match self.log_in(&mut socket).await {
            Ok(place) => Some((socket, place?)),
            Err(error) => {
                tracing::debug!(%error, "turned an SQL client away");
                let mut error = ErrorInfo::from(error);
                error.severity = "FATAL".into();
                socket.send(PgWireBackendMessage::ErrorResponse(error.into())).await.ok().and(None)
            }
        }
    }

    /// Returns a place among the sessions, unless the client wants none.
    async fn log_in(&self, socket: &mut Socket) -> PgWireResult<Option<SemaphorePermit<'_>>> {
        let refuse = |state: &str, why: &str| {
            PgWireError::UserError(Box::new(ErrorInfo::new("FATAL".into(), state.into(), why.into())))
        };
        let login = self.login()?;
        while !matches!(socket.state(), PgWireConnectionState::ReadyForQuery) {
            match next_small(socket).await.transpose()? {
                None => return Ok(None),
                // libpq sends this without TLS. It carries its own secret.
                Some(PgWireFrontendMessage::CancelRequest(cancel)) => {
                    self.connections.cancel(cancel.pid, &cancel.secret_key).await;
                    return Ok(None);
                }
                Some(_) if !socket.is_secure() => {
                    return Err(refuse("28000", "this port needs TLS; use sslmode=require"));
                }
                Some(_) if self.sessions.available_permits() == 0 => {
                    return Err(refuse("53300", "this store has too many SQL sessions"));
                }
                Some(message) => login.on_startup(socket, message).await?,
            }
        }
        Ok(self.sessions.try_acquire().ok())
    }

    fn login(&self) -> PgWireResult<impl StartupHandler> {
        let mut parameters = DefaultServerParameterProvider::default();
        (parameters.server_version, parameters.time_zone) = (SERVER_VERSION.into(), "UTC".into());
        (parameters.is_superuser, parameters.default_transaction_read_only) = (false, true);
        let mut scram = ScramAuth::new(self.password.clone());
        scram.configure_certificate(self.certificate.as_bytes())?;
        let handler = SASLAuthStartupHandler::new(Arc::new(parameters)).with_scram(scram);
        Ok(handler.with_connection_manager(self.connections.clone()))
    }
}

/// The next message, unless it is larger than a stranger's may be.
async fn next_small(socket: &mut Socket) -> Option<PgWireResult<PgWireFrontendMessage>> {
    poll_fn(|context| match socket.poll_next_unpin(context) {
        Poll::Pending if socket.read_buffer().len() > MAX_LOGIN_BYTES => Poll::Ready(None),
        polled => polled,
    })
    .await
}

/// The user's name does not matter.
#[derive(Debug)]
struct OnePassword(Password);

#[async_trait]
impl AuthSource for OnePassword {
    async fn get_password(&self, _: &LoginInfo) -> PgWireResult<Password> {
        Ok(self.0.clone())
    }
}

impl From<PgWireError> for Error {
    fn from(error: PgWireError) -> Error {
        Error::Protocol(error.to_string())
    }
}
