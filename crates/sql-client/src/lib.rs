//! A small client of the SQL port, for the command line and for Python. It sends simple queries, and reads text.
//!
//! An access file holds no password. Its certificate gets one from any store, on the store's own port.

use bytes::{Buf, BytesMut};
use futures::future::{join_all, select_ok};
use pgwire::api::Type;
use pgwire::error::PgWireError;
use pgwire::messages::data::{DataRow, FieldDescription};
use pgwire::messages::simplequery::Query;
use pgwire::messages::startup::{
    Authentication, PasswordMessageFamily, SASLInitialResponse, SASLResponse, SslRequest, Startup,
};
use pgwire::messages::{DecodeContext, Message, PgWireBackendMessage as Told, ProtocolVersion};
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use serde::{Deserialize, Serialize};
use std::io;
use std::time::Duration;
use tablestack_net::{Access, ConnectError, Connector, Service};
use tablestack_protocol::Refusal;
use tablestack_protocol::cluster::Store;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

/// The stores accept any.
const DATABASE: &str = "tablestack";
/// How long one store is given to let a client in.
const ANSWERS_WITHIN: Duration = Duration::from_secs(2);

/// The SQLSTATE of a statement that needs a partition which is down.
pub const UNAVAILABLE: &str = "57P03";
/// The SQLSTATE of a statement that the role may not run.
pub const FORBIDDEN: &str = "42501";

/// What a store tells a client that has shown its certificate.
#[derive(Clone, Serialize, Deserialize)]
pub struct Login {
    pub port: u16,
    pub http_port: u16,
    pub password: String,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The statement failed. The connection can still be used, if it [is open](Client::is_open).
    #[error("{message}")]
    Statement { state: String, message: String },
    #[error("no store answers SQL ({0}); is the cluster up?")]
    Unreachable(String),
    #[error(transparent)]
    Barred(Refusal),
    #[error("the connection to the store failed: {0}")]
    Broken(#[from] io::Error),
}

impl Error {
    /// Whether the cluster's health is to blame, rather than the statement.
    pub fn is_unavailable(&self) -> bool {
        match self {
            Error::Statement { state, .. } => state == UNAVAILABLE || state == "40001",
            Error::Barred(_) => false,
            _ => true,
        }
    }

    /// Whether the statement would be refused by any cluster.
    pub fn is_invalid(&self) -> bool {
        matches!(self, Error::Statement { state, .. } if state.starts_with("42") && state != FORBIDDEN)
    }
}

impl From<PgWireError> for Error {
    fn from(error: PgWireError) -> Error {
        io::Error::other(error).into()
    }
}

/// One piece of the answer to a query.
#[derive(Debug)]
pub enum Piece {
    Columns(Vec<Column>),
    Row(Vec<Option<String>>),
    /// The end of one statement, with its tag, such as `SELECT 3`.
    Complete(String),
}

#[derive(Debug)]
pub struct Column {
    pub name: String,
    pub kind: ColumnKind,
    /// As PostgreSQL calls it, such as `int8`.
    pub type_name: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnKind {
    Number,
    Boolean,
    Other,
}

trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// To drop it is to cancel its query.
pub struct Client {
    socket: Box<dyn Duplex>,
    buffer: BytesMut,
    /// The error of the current query, which is reported once the store is ready for the next.
    failure: Option<Error>,
    is_open: bool,
    max_message_bytes: usize,
}

/// How libpq gets in.
pub struct Directions {
    /// Of every store that answers.
    addresses: String,
    /// Those stores' HTTP ports, as `host:port`.
    pub http: Vec<String>,
    pub password: String,
}

impl Directions {
    pub fn url(&self, with_password: bool) -> String {
        let password = if with_password { format!(":{}", self.password) } else { String::new() };
        let (user, addresses) = (user_of(&self.password), &self.addresses);
        format!(
            "postgresql://{user}{password}@{addresses}/{DATABASE}?sslmode=require&channel_binding=require"
        )
    }
}

/// A password begins with its credential's id.
fn user_of(password: &str) -> &str {
    password.rsplit_once('-').map_or("", |(user, _)| user)
}

pub async fn directions(access: &Access, patience: Duration) -> Result<Directions, Error> {
    let connector = connector(access)?;
    let logins = patiently(patience, || async {
        let outcomes = join_all(access.stores.iter().map(|store| ask_for_login(&connector, store))).await;
        let (logins, failures): (Vec<_>, Vec<_>) = outcomes.into_iter().partition(Result::is_ok);
        if logins.is_empty() {
            failures.into_iter().collect()
        } else {
            logins.into_iter().collect::<Result<Vec<_>, _>>()
        }
    });
    let logins = logins.await?;
    let password = logins.first().map_or("", |(_, login)| &login.password);
    let at = |port: fn(&Login) -> u16| {
        let agreeing = logins.iter().filter(|(_, login)| login.password == password);
        agreeing.map(|(host, login)| format!("{host}:{}", port(login))).collect::<Vec<_>>()
    };
    Ok(Directions {
        addresses: at(|it| it.port).join(","),
        http: at(|it| it.http_port),
        password: password.into(),
    })
}

impl Client {
    /// Logs in at whichever store answers first.
    pub async fn connect(access: &Access, patience: Duration) -> Result<Client, Error> {
        let connector = connector(access)?;
        patiently(patience, || async {
            let asked = access.stores.iter().map(|store| Box::pin(ask_for_login(&connector, store)));
            let ((host, Login { port, password, .. }), _) = select_ok(asked).await?;
            promptly(Client::log_in(&connector, &format!("{host}:{port}"), &password)).await
        })
        .await
    }

    /// A session that needs no login.
    pub fn over(socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Client {
        let (socket, buffer) = (Box::new(socket), BytesMut::new());
        Client { socket, buffer, failure: None, is_open: true, max_message_bytes: usize::MAX }
    }

    /// A row that is larger than about this is not kept in memory, and ends the session.
    pub fn limit_messages(&mut self, bytes: usize) {
        self.max_message_bytes = bytes;
    }

    async fn log_in(connector: &Connector, address: &str, password: &str) -> Result<Client, Error> {
        let mut socket = TcpStream::connect(address).await?;
        tablestack_net::keep_watch(&socket)?;
        write(&mut socket, SslRequest::new()).await?;
        socket.read_u8().await?;
        let mut client = Client::over(connector.secure(socket).await?);
        let mut startup = Startup::new();
        startup.parameters.insert("user".into(), user_of(password).into());
        write(&mut client.socket, startup).await?;

        let mut scram = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
        loop {
            let reply = match client.receive().await? {
                Told::Authentication(Authentication::SASL(_)) => {
                    let first =
                        SASLInitialResponse::new(SCRAM_SHA_256.into(), Some(scram.message().to_vec().into()));
                    PasswordMessageFamily::SASLInitialResponse(first)
                }
                Told::Authentication(Authentication::SASLContinue(challenge)) => {
                    scram.update(&challenge)?;
                    PasswordMessageFamily::SASLResponse(SASLResponse::new(scram.message().to_vec().into()))
                }
                Told::ErrorResponse(error) => return Err(failure(&error.fields)),
                Told::ReadyForQuery(_) => return Ok(client),
                _ => continue,
            };
            write(&mut client.socket, reply).await?;
        }
    }

    /// Sends one or more statements. Their answer must be read to its end with [`next`](Client::next).
    pub async fn send(&mut self, statements: &str) -> Result<(), Error> {
        write(&mut self.socket, Query::new(statements.replace('\0', " "))).await
    }

    /// The next piece of the answer. After `None` or an error there is no more.
    pub async fn next(&mut self) -> Result<Option<Piece>, Error> {
        loop {
            return Ok(Some(match self.receive().await? {
                Told::RowDescription(columns) => {
                    Piece::Columns(columns.fields.into_iter().map(column).collect())
                }
                Told::DataRow(row) => {
                    Piece::Row(cells(row).ok_or_else(|| io::Error::other("a row is malformed"))?)
                }
                Told::CommandComplete(complete) => Piece::Complete(complete.tag),
                Told::ReadyForQuery(_) => return self.failure.take().map_or(Ok(None), Err),
                Told::ErrorResponse(error) if error.fields.contains(&(b'S', "FATAL".into())) => {
                    self.is_open = false;
                    return Err(failure(&error.fields));
                }
                Told::ErrorResponse(error) => {
                    self.failure = Some(failure(&error.fields));
                    continue;
                }
                _ => continue,
            }));
        }
    }

    /// Whether the store has not yet ended the session.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// All the rows of all the statements.
    pub async fn rows(&mut self, statements: &str) -> Result<Vec<Vec<Option<String>>>, Error> {
        self.send(statements).await?;
        let mut rows = Vec::new();
        while let Some(piece) = self.next().await? {
            if let Piece::Row(row) = piece {
                rows.push(row);
            }
        }
        Ok(rows)
    }

    async fn receive(&mut self) -> Result<Told, Error> {
        loop {
            if let Some(message) =
                Told::decode(&mut self.buffer, &DecodeContext::new(ProtocolVersion::PROTOCOL3_0))?
            {
                return Ok(message);
            }
            if self.buffer.len() > self.max_message_bytes {
                return Err(io::Error::other("a row is too large").into());
            }
            self.buffer.reserve(16 << 10);
            if self.socket.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
        }
    }
}

fn connector(access: &Access) -> Result<Connector, Error> {
    Connector::new(access).map_err(|error| Error::Unreachable(error.to_string()))
}

/// Returns the store's host too.
async fn ask_for_login(connector: &Connector, store: &str) -> Result<(String, Login), Error> {
    promptly(async {
        let mut connection =
            connector.connect_to(store, Service::SqlLogin).await.map_err(|error| match error {
                error if !error.is_permanent() => io::Error::other(error).into(),
                ConnectError::Refused(refusal) => Error::Barred(refusal),
                error => Error::Unreachable(error.to_string()),
            })?;
        Ok((Store::host_of(store).into(), connection.reader.receive().await.map_err(io::Error::other)?))
    })
    .await
}

async fn promptly<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(ANSWERS_WITHIN, work).await.map_err(io::Error::from)?
}

async fn patiently<T, F>(patience: Duration, attempt: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let started = Instant::now();
    loop {
        match attempt().await {
            Err(Error::Broken(cause)) if started.elapsed() >= patience => {
                return Err(Error::Unreachable(cause.to_string()));
            }
            Err(Error::Broken(_)) => sleep(Duration::from_millis(100)).await,
            outcome => return outcome,
        }
    }
}

async fn write(socket: &mut (impl AsyncWrite + Unpin), message: impl Message) -> Result<(), Error> {
    let mut bytes = BytesMut::new();
    message.encode(&mut bytes)?;
    socket.write_all(&bytes).await?;
    Ok(socket.flush().await?)
}

fn failure(fields: &[(u8, String)]) -> Error {
    let field = |wanted| {
        fields.iter().find(|(code, _)| *code == wanted).map(|(_, text)| text.clone()).unwrap_or_default()
    };
    Error::Statement { state: field(b'C'), message: field(b'M') }
}

fn column(field: FieldDescription) -> Column {
    let kind = match Type::from_oid(field.type_id) {
        Some(Type::INT2 | Type::INT4 | Type::INT8 | Type::FLOAT4 | Type::FLOAT8 | Type::NUMERIC) => {
            ColumnKind::Number
        }
        Some(Type::BOOL) => ColumnKind::Boolean,
        _ => ColumnKind::Other,
    };
    let type_name = Type::from_oid(field.type_id).unwrap_or(Type::TEXT).name().into();
    Column { name: field.name, kind, type_name }
}

fn cells(DataRow { mut data, field_count, .. }: DataRow) -> Option<Vec<Option<String>>> {
    let mut cell = || match usize::try_from(data.try_get_i32().ok()?) {
        Ok(len) => {
            (len <= data.len()).then(|| Some(String::from_utf8_lossy(&data.split_to(len)).into_owned()))
        }
        Err(_) => Some(None),
    };
    (0..field_count).map(|_| cell()).collect()
}
