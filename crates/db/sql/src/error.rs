//! Why a statement fails, and the SQLSTATE by which a program can tell.

use datafusion::error::DataFusionError;
use pgwire::error::PgWireError;
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::time::Duration;
use tablestack_sql_client::{FORBIDDEN, STORE_LOST, UNAVAILABLE};
use tablestack_wire::{NodeId, PartitionId};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("partition {partition} is unavailable ({cause}); see `tablestack status`")]
    Unavailable { partition: PartitionId, cause: String },
    /// A statement outside a transaction starts again by itself, unless it has sent rows.
    #[error("the snapshot of partition {partition} was lost ({cause}); run the query or transaction again")]
    SnapshotLost { partition: PartitionId, cause: String },
    #[error("a transaction keeps its snapshot for at most {0:?}; end it, and begin another")]
    SnapshotTooOld(Duration),
    #[error("the statement was cancelled after {0:?}; narrow it, or raise the store's --sql-timeout")]
    TimedOut(Duration),
    #[error("the statement was cancelled at the user's request")]
    Cancelled,
    #[error(
        "the query needs more memory than queries may have; narrow it, or raise the store's --sql-memory"
    )]
    OutOfMemory,
    #[error("{0}; close cursors and transactions, read fewer tables at once, or raise that limit")]
    OutOfFiles(String),
    #[error(
        "one column's text may have at most 2 GiB in a batch of up to 8,192 rows, and a constant counts once \
         for each row; use shorter values, or fewer rows"
    )]
    TooMuchText,
    #[error("SQL can only read")]
    ReadOnly,
    #[error("a read-only transaction can call no procedure")]
    ReadOnlyTransaction,
    #[error(
        "there are only queries, EXPLAIN, BEGIN, COMMIT, ROLLBACK, SET name = value, RESET, SHOW name, \
         CALL, and cursors that go forward inside a transaction"
    )]
    Unsupported,
    #[error("the transaction has failed, so statements are ignored until ROLLBACK")]
    TransactionFailed,
    #[error("there is no prepared statement {0:?}")]
    NoStatement(String),
    #[error("the prepared statement {0:?} exists already; close it first")]
    StatementExists(String),
    #[error("there is no portal or cursor {0:?}")]
    NoPortal(String),
    #[error("the portal or cursor {0:?} is open already; close it first")]
    PortalExists(String),
    #[error("the portal's statement has run already; bind it again")]
    PortalFinished,
    #[error("there is no parameter {0}")]
    NoParameter(String),
    #[error("text must be valid UTF-8, without a zero byte; convert it from its encoding")]
    NotUtf8,
    #[error("{0}")]
    Syntax(String),
    #[error("{0}")]
    Invalid(String),
    /// A form that PostgreSQL has, and we do not.
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    TooLarge(String),
    #[error("{0}")]
    Execution(String),
    /// A procedure was refused, or its outcome is unknown.
    #[error("{0}")]
    Procedure(String),
    #[error("{0}")]
    Protocol(String),
    #[error("{0}")]
    Forbidden(String),
    /// Nothing repeats such a statement, since it could take one store after another down.
    #[error(
        "store {0} failed or ran short of memory while it worked on the statement, which may be the cause; see \
         `tablestack status` before you run it again"
    )]
    StoreLost(NodeId),
}

const MAX_MESSAGE_BYTES: usize = 4 << 10;

impl Error {
    pub fn state(&self) -> &'static str {
        match self {
            Error::Unavailable { .. } => UNAVAILABLE,
            Error::SnapshotLost { .. } => "40001",
            Error::StoreLost(_) => STORE_LOST,
            Error::SnapshotTooOld(_) => "72000",
            Error::TimedOut(_) | Error::Cancelled => "57014",
            Error::OutOfFiles(_) => "53000",
            Error::OutOfMemory => "53200",
            Error::ReadOnly | Error::ReadOnlyTransaction => "25006",
            Error::Unsupported | Error::Refused(_) => "0A000",
            Error::TransactionFailed => "25P02",
            Error::NoStatement(_) => "26000",
            Error::StatementExists(_) => "42P05",
            Error::NoPortal(_) => "34000",
            Error::PortalExists(_) => "42P03",
            Error::NoParameter(_) => "42P02",
            Error::NotUtf8 => "22021",
            Error::Syntax(_) => "42601",
            Error::Invalid(_) => "42000",
            Error::TooLarge(_) | Error::TooMuchText => "54000",
            Error::Execution(_) => "22000",
            Error::Procedure(_) | Error::PortalFinished => "55000",
            Error::Protocol(_) => "08P01",
            Error::Forbidden(_) => FORBIDDEN,
        }
    }

    /// Its message, which may quote the statement, cut to what the protocol can carry.
    pub fn summary(&self) -> String {
        let message = self.to_string().replace('\0', " ");
        message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)].into()
    }

    pub fn execution(cause: impl ToString) -> Error {
        Error::Execution(cause.to_string())
    }

    pub fn panicked() -> Error {
        Error::execution("the query engine failed on this statement; the store's log says where")
    }

    /// DataFusion has found that its own rewriting went wrong. It moves nothing across an `OFFSET`.
    fn unplanned(cause: &DataFusionError) -> Error {
        let cause: String = cause.message().chars().take_while(|&letter| letter != '\n').take(100).collect();
        let advice = "put a part of it, such as a UNION, into a subquery that ends with OFFSET 0";
        Error::Refused(format!("the query engine cannot plan this query ({cause}); {advice}"))
    }

    /// Arrow's offsets into a column's text have 32 bits, and it says that they overflow only by a panic.
    pub fn from_panic(payload: Box<dyn Any + Send>) -> Error {
        let formatted = payload.downcast_ref::<String>().map(String::as_str);
        match formatted.or(payload.downcast_ref().copied()) {
            Some(message) if message.contains("offset overflow") => Error::TooMuchText,
            _ => Error::panicked(),
        }
    }
}

impl From<DataFusionError> for Error {
    fn from(error: DataFusionError) -> Error {
        match error.find_root() {
            DataFusionError::External(cause) => {
                cause.downcast_ref().cloned().unwrap_or_else(|| Error::execution(cause))
            }
            DataFusionError::ResourcesExhausted(_) => Error::OutOfMemory,
            root @ DataFusionError::Internal(_) => Error::unplanned(root),
            root @ DataFusionError::Plan(why) if why.contains("does not satisfy order requirements") => {
                Error::unplanned(root)
            }
            DataFusionError::Plan(why)
                if why.contains("Aggregate functions are not allowed in the WHERE") =>
            {
                let advice = "use HAVING, or make an outer query's aggregate a column of a subquery in FROM";
                Error::Refused(format!("there is no aggregate in WHERE; {advice}"))
            }
            root if let Some(advice) = advice_for(&root.message()) => Error::Refused(advice.into()),
            root @ (DataFusionError::Plan(_)
            | DataFusionError::SchemaError(..)
            | DataFusionError::SQL(..)) => Error::Invalid(root.message().into()),
            DataFusionError::NotImplemented(what) => Error::Refused(what.clone()),
            root if root.message().contains("too large to cast to String") => Error::TooMuchText,
            root => Error::execution(root.message()),
        }
    }
}

/// For queries that PostgreSQL may well answer, and that DataFusion calls malformed.
fn advice_for(message: &str) -> Option<&'static str> {
    let known = [
        ("WITH query name", "there is no WITH query with the name of another in sight; rename one"),
        ("HAVING clause references", "there is no HAVING without an aggregate or GROUP BY; write WHERE"),
        ("Source table contains", "the aliases do not match the table's columns; give one for each"),
        (
            "Schema contains duplicate unqualified",
            "two subqueries or keys cannot be told apart; give their columns different names with AS",
        ),
        (
            "Schema contains qualified field name",
            "an alias has the name of a table's column that is needed too; choose another alias",
        ),
    ];
    known.into_iter().find(|(start, _)| message.starts_with(start)).map(|(_, advice)| advice)
}

impl From<Error> for DataFusionError {
    fn from(error: Error) -> DataFusionError {
        DataFusionError::External(Box::new(error))
    }
}

impl From<tablestack_driver::Error> for Error {
    fn from(error: tablestack_driver::Error) -> Error {
        match error {
            tablestack_driver::Error::Unavailable { partition, cause } => {
                Error::Unavailable { partition, cause }
            }
            other => Error::Procedure(other.to_string()),
        }
    }
}

impl From<PgWireError> for Error {
    fn from(error: PgWireError) -> Error {
        Error::Protocol(error.to_string())
    }
}
