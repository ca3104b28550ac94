//! One session: sending statements, and reading their answers.

use bytes::{Buf, BytesMut};
use pgwire::api::Type;
use pgwire::error::PgWireError;
use pgwire::messages::cancel::CancelRequest;
use pgwire::messages::data::{DataRow, FieldDescription};
use pgwire::messages::response::TransactionStatus;
use pgwire::messages::simplequery::Query;
use pgwire::messages::startup::BackendKeyData;
use pgwire::messages::{DecodeContext, Message, PgWireBackendMessage as Told, ProtocolVersion};
use std::io;
use std::time::{Duration, Instant};
use tablestack_wire::{Name, Refusal};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

/// The SQLSTATE of a statement that needs a partition which is down.
pub const UNAVAILABLE: &str = "57P03";
/// The SQLSTATE of a statement under which a store has failed.
pub const STORE_LOST: &str = "57P02";
/// The SQLSTATE of the notice that a store is stopping on purpose.
pub const STOPPING: &str = "57P01";
/// A store that hangs up sooner after a statement was sent is not taken to have died of it.
const HARMLESS: Duration = Duration::from_secs(1);
/// The SQLSTATE of a statement that the role may not run.
pub const FORBIDDEN: &str = "42501";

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
            Error::Statement { state, .. } => [UNAVAILABLE, STORE_LOST, "40001"].contains(&state.as_str()),
            Error::Barred(_) => false,
            _ => true,
        }
    }

    /// Whether to send the statement again may help, and can do no harm to the stores.
    pub fn invites_repeat(&self) -> bool {
        self.is_unavailable() && !matches!(self, Error::Statement { state, .. } if state == STORE_LOST)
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

pub(crate) trait Duplex: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Duplex for T {}

/// To drop it is to cancel its query.
pub struct Client {
    pub(crate) socket: Box<dyn Duplex>,
    buffer: BytesMut,
    /// The error of the current query, which is reported once the store is ready for the next.
    failure: Option<Error>,
    is_open: bool,
    max_message_bytes: usize,
    /// The address of its store, if it has logged in.
    pub(crate) store: Option<Name>,
    /// The address of its SQL port, and the key by which that knows the session.
    pub(crate) key: Option<(String, BackendKeyData)>,
    /// The history of that store's map.
    pub history: Option<tablestack_wire::cluster::History>,
    is_in_transaction: bool,
    has_set: bool,
    /// When the latest statements were sent, if they only read.
    sent_at: Option<Instant>,
    is_store_stopping: bool,
    /// Whether the latest statements only read, and depend on nothing that earlier ones have left in this session.
    pub(crate) could_run_elsewhere: bool,
}

impl Client {
    /// A session that needs no login.
    pub fn over(socket: impl AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static) -> Client {
        let (socket, buffer) = (Box::new(socket), BytesMut::new());
        Client {
            socket,
            buffer,
            failure: None,
            is_open: true,
            max_message_bytes: usize::MAX,
            store: None,
            key: None,
            history: None,
            is_in_transaction: false,
            has_set: false,
            sent_at: None,
            is_store_stopping: false,
            could_run_elsewhere: false,
        }
    }

    /// A row that is larger than about this is not kept in memory, and ends the session.
    pub fn limit_messages(&mut self, bytes: usize) {
        self.max_message_bytes = bytes;
    }

    /// Sends one or more statements. Their answer must be read to its end with [`next`](Client::next).
    pub async fn send(&mut self, statements: &str) -> Result<(), Error> {
        self.sent_at = only_read(statements).then(Instant::now);
        self.could_run_elsewhere = !self.has_state() && only_read(statements);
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
                Told::CommandComplete(complete) => {
                    self.has_set |= complete.tag == "SET";
                    self.is_in_transaction |= matches!(&*complete.tag, "BEGIN" | "START TRANSACTION");
                    Piece::Complete(complete.tag)
                }
                Told::ReadyForQuery(ready) => {
                    self.is_in_transaction = ready.status != TransactionStatus::Idle;
                    return self.failure.take().map_or(Ok(None), Err);
                }
                Told::ErrorResponse(error) if error.fields.contains(&(b'S', "FATAL".into())) => {
                    self.is_open = false;
                    return Err(failure(&error.fields));
                }
                Told::ErrorResponse(error) => {
                    self.failure = Some(failure(&error.fields));
                    continue;
                }
                Told::NoticeResponse(notice) => {
                    self.is_store_stopping |= notice.fields.contains(&(b'C', STOPPING.into()));
                    continue;
                }
                Told::CopyOutResponse(_) => {
                    let message = "COPY is for psql and drivers; here, run the query itself".into();
                    self.failure = Some(Error::Statement { state: "0A000".into(), message });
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

    /// Whether a statement may mean something else here than in a new session.
    pub fn has_state(&self) -> bool {
        self.is_in_transaction || self.has_set
    }

    /// Ends the statement that is running, if one is, with an error. The session goes on.
    pub async fn cancel(&self) -> Result<(), Error> {
        let (address, key) = self.key.as_ref().ok_or_else(|| io::Error::other("the session has no key"))?;
        let mut socket = TcpStream::connect(address).await?;
        write(&mut socket, CancelRequest::new(key.pid, key.secret_key.clone())).await?;
        // The store hangs up once it has acted, so no later statement is cancelled.
        Ok(socket.read(&mut [0]).await.map(drop)?)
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

    pub(crate) async fn receive(&mut self) -> Result<Told, Error> {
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
            match self.socket.read_buf(&mut self.buffer).await {
                Ok(0) => return Err(self.hung_up(io::ErrorKind::UnexpectedEof.into())),
                Ok(_) => {}
                Err(error) => return Err(self.hung_up(error)),
            }
        }
    }

    fn hung_up(&mut self, error: io::Error) -> Error {
        let has_died = matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset);
        if self.is_store_stopping || !(has_died && self.sent_at.is_some_and(|at| at.elapsed() > HARMLESS)) {
            return error.into();
        }
        self.is_open = false;
        let message = "the store failed while it worked on the statement, which may be the cause; see `tablestack \
                       status` before you run it again";
        Error::Statement { state: STORE_LOST.into(), message: message.into() }
    }
}

/// Whether it is certain that running them twice does no harm.
pub fn only_read(statements: &str) -> bool {
    !statements.split(|letter: char| !letter.is_alphabetic()).any(|word| word.eq_ignore_ascii_case("call"))
}

pub(crate) async fn write(
    socket: &mut (impl AsyncWrite + Unpin),
    message: impl Message,
) -> Result<(), Error> {
    let mut bytes = BytesMut::new();
    message.encode(&mut bytes)?;
    socket.write_all(&bytes).await?;
    Ok(socket.flush().await?)
}

pub(crate) fn failure(fields: &[(u8, String)]) -> Error {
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
