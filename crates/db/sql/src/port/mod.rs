//! The store's SQL port: TLS, and a password by SCRAM. The rest of a session is [relayed](relay) to a runner.

mod cancellations;
mod relay;

pub use relay::Relay;

use crate::dialect::SERVER_VERSION;
use crate::error::Error;
use crate::runner::Greeting;
use crate::session;
use crate::wire::framing::{self, Stage};
use async_trait::async_trait;
use cancellations::Cancellations;
use futures::SinkExt;
use pgwire::api::auth::sasl::SASLAuthStartupHandler;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramAuth, gen_salted_password};
use pgwire::api::auth::{AuthSource, DefaultServerParameterProvider, LoginInfo, Password, StartupHandler};
use pgwire::api::{ClientInfo, PgWireConnectionState};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::{PgWireBackendMessage, PgWireFrontendMessage};
use pgwire::tokio::TlsAcceptor;
use pgwire::tokio::server::{MaybeTls, PgWireMessageServerCodec, negotiate_tls};
use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tablestack_net::{Access, AccessError, Gate, Lobby, Pass, QueryFiles, Seat};
use tablestack_wire::roles::{Credential, Right};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;
use tokio_util::codec::{Decoder, Framed};

/// Connections that have logged in. More are refused.
const SESSIONS: usize = 100;
const TOO_MANY: &str = "this store has too many SQL sessions";
const KEPT_FOR_ADMINISTRATORS: usize = 5;
/// The sockets between a store and the runner of a session.
const RUNNER_FILES: usize = 2;
/// Connections that have not logged in.
const LOGINS: usize = 512;
const LOGIN_WITHIN: Duration = Duration::from_secs(10);
const CLOSES_WITHIN: Duration = Duration::from_secs(1);

type Socket = Framed<MaybeTls, PgWireMessageServerCodec<()>>;
type Place<'a> = (Pass, SemaphorePermit<'a>, QueryFiles);
type Admission<'a> = (Place<'a>, Vec<(String, String)>);

pub struct Port {
    tls: TlsAcceptor,
    certificate: String,
    gate: Gate,
    cancellations: Cancellations,
    sessions: Semaphore,
    relay: Arc<Relay>,
}

impl Port {
    pub fn new(access: &Access, gate: Gate, relay: Arc<Relay>) -> Result<Port, AccessError> {
        Ok(Port {
            tls: tablestack_net::password_acceptor(access)?,
            certificate: access.certificate_pem().into(),
            gate,
            cancellations: Cancellations::default(),
            sessions: Semaphore::new(SESSIONS),
            relay,
        })
    }

    pub async fn serve(self, listener: TcpListener) {
        let (port, mut lobby) = (Arc::new(self), Lobby::new(listener, LOGINS));
        loop {
            match lobby.accept().await {
                Ok((socket, seat)) => drop(tokio::spawn(port.clone().serve_one(socket, seat))),
                Err(error) => tracing::warn!(%error, "cannot accept an SQL connection"),
            }
        }
    }

    async fn serve_one(self: Arc<Self>, socket: TcpStream, seat: Seat) -> Option<()> {
        let (socket, ((pass, _place, _files), settings)) =
            seat.during(timeout(LOGIN_WITHIN, self.admit(socket))).await?.ok()??;
        let cancellations = self.cancellations.register(socket.pid_and_secret_key());
        let greeting = Greeting {
            caller: pass.credential(),
            version: socket.protocol_version().version_number(),
            settings,
        };
        let parts = socket.into_parts();
        let (reader, mut writer) = tokio::io::split(parts.io);
        let reader = (&parts.read_buf[..]).chain(reader);
        pass.while_valid(self.relay.serve(reader, &mut writer, &greeting, cancellations)).await?.ok()?;
        timeout(CLOSES_WITHIN, writer.shutdown()).await.ok()?.ok()
    }

    async fn admit(&self, socket: TcpStream) -> Option<(Socket, Admission<'_>)> {
        tablestack_net::keep_watch(&socket).ok()?;
        let mut socket = negotiate_tls(socket, Some(self.tls.clone())).await.ok()??;
        match self.log_in(&mut socket).await {
            Ok(Some(place)) => return Some((socket, place)),
            Ok(None) => {}
            Err(error) => {
                tracing::debug!(%error, "turned an SQL client away");
                let mut error = ErrorInfo::from(error);
                error.severity = "FATAL".into();
                socket.send(PgWireBackendMessage::ErrorResponse(error.into())).await.ok()?;
            }
        }
        // libpq takes a request to cancel for failed unless TLS ends with a `close_notify`.
        socket.get_mut().shutdown().await.ok().and(None)
    }

    /// Returns nothing if the client wants no session.
    async fn log_in(&self, socket: &mut Socket) -> PgWireResult<Option<Admission<'_>>> {
        let challenge = Arc::new(Challenge { gate: self.gate.clone(), asked_of: OnceLock::new() });
        let (login, mut settings) = (self.login(challenge.clone())?, Vec::new());
        while !matches!(socket.state(), PgWireConnectionState::ReadyForQuery) {
            let stage = match (socket.state(), challenge.asked_of.get()) {
                (PgWireConnectionState::AwaitingStartup, _) => Stage::Startup,
                (_, None) => Stage::Mechanism,
                (_, Some(_)) => Stage::Proof,
            };
            match next_message(socket, stage).await? {
                None | Some(PgWireFrontendMessage::Terminate(_)) => return Ok(None),
                // Before version 17, libpq sends this without TLS. It carries its own secret.
                Some(PgWireFrontendMessage::CancelRequest(cancel)) => {
                    self.cancellations.cancel(cancel.pid, &cancel.secret_key).await;
                    return Ok(None);
                }
                Some(_) if !socket.is_secure() => {
                    return Err(refuse("28000", "this port needs TLS; use sslmode=require"));
                }
                Some(message) => {
                    if let PgWireFrontendMessage::Startup(startup) = &message {
                        settings =
                            session::of_login(&startup.parameters).map_err(|why| refuse("22023", why))?;
                    }
                    // The answer to the proof ends the login, so a client hears before it whether there is a place.
                    // It keeps none yet.
                    if let Some(&credential) = challenge.asked_of.get() {
                        self.check_place(credential)?;
                    }
                    login.on_startup(socket, message).await?
                }
            }
        }
        let Some(&proved) = challenge.asked_of.get() else { return Ok(None) };
        Ok(Some((self.find_place(proved)?, settings)))
    }

    fn check_place(&self, credential: Credential) -> PgWireResult<()> {
        let right = credential.role.require(Right::Watch, "look at tables");
        right.and_then(|()| self.gate.would_admit(credential)).map_err(|refusal| refuse("28000", refusal))?;
        let kept = if credential.role.may(Right::Administer) { 0 } else { KEPT_FOR_ADMINISTRATORS };
        if self.sessions.available_permits() <= kept {
            return Err(refuse("53300", TOO_MANY));
        }
        self.files_for(credential).map(drop)
    }

    /// Only for a credential that has been proved.
    fn find_place(&self, credential: Credential) -> PgWireResult<Place<'_>> {
        self.check_place(credential)?;
        let pass = self.gate.admit(credential).map_err(|refusal| refuse("28000", refusal))?;
        let place = self.sessions.try_acquire().map_err(|_| refuse("53300", TOO_MANY))?;
        Ok((pass, place, self.files_for(credential)?))
    }

    fn files_for(&self, credential: Credential) -> PgWireResult<QueryFiles> {
        self.gate
            .open_for_query(credential.role, Some(credential), RUNNER_FILES)
            .map_err(|refusal| refuse("53300", refusal))
    }

    fn login(&self, challenge: Arc<Challenge>) -> PgWireResult<impl StartupHandler + use<>> {
        let mut parameters = DefaultServerParameterProvider::default();
        (parameters.server_version, parameters.time_zone) = (SERVER_VERSION.into(), "UTC".into());
        (parameters.is_superuser, parameters.default_transaction_read_only) = (false, true);
        let mut scram = ScramAuth::new(challenge);
        scram.configure_certificate(self.certificate.as_bytes())?;
        Ok(SASLAuthStartupHandler::new(Arc::new(parameters)).with_scram(scram))
    }
}

/// Returns nothing once the client has gone. The codec sees only what has been [checked](framing).
async fn next_message(socket: &mut Socket, stage: Stage) -> PgWireResult<Option<PgWireFrontendMessage>> {
    let mut bytes = [0; 1 << 10];
    loop {
        let taken = framing::take(socket.read_buffer_mut(), stage);
        if let Some(mut frame) = taken.map_err(|error| refuse(error.state(), error))? {
            if !frame.is_utf8 {
                return Err(refuse(Error::NotUtf8.state(), Error::NotUtf8));
            }
            return socket.codec_mut().decode(&mut frame.bytes);
        }
        match socket.get_mut().read(&mut bytes).await? {
            0 => return Ok(None),
            count => socket.read_buffer_mut().extend_from_slice(&bytes[..count]),
        }
    }
}

/// The user's name is a credential's id. This remembers whose password the client has been asked for.
struct Challenge {
    gate: Gate,
    asked_of: OnceLock<Credential>,
}

#[async_trait]
impl AuthSource for Challenge {
    async fn get_password(&self, login: &LoginInfo) -> PgWireResult<Password> {
        let credential = login.user().and_then(|user| user.parse::<Credential>().ok());
        let credential = credential.filter(|&credential| self.asked_of.set(credential).is_ok());
        let unknown = || refuse("28P01", "authentication failed; `tablestack sql --url` has the user's name");
        let (password, salt) =
            (self.gate.password(credential.ok_or_else(unknown)?), rand::random::<[u8; 16]>());
        Ok(Password::new(Some(salt.into()), gen_salted_password(&password, &salt, SCRAM_ITERATIONS)))
    }
}

impl fmt::Debug for Challenge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Challenge").field("asked_of", &self.asked_of).finish_non_exhaustive()
    }
}

fn refuse(state: &str, why: impl ToString) -> PgWireError {
    PgWireError::UserError(Box::new(ErrorInfo::new("FATAL".into(), state.into(), why.to_string())))
}
