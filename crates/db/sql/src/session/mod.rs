//! One client's statements, and the transaction that they may be in.
//!
//! Outside a transaction each query has a global snapshot of its own, and starts again by itself if that is lost
//! before it has a row to show. A transaction keeps the snapshot of its first query, so it cannot.

mod copy;
mod drivers;
mod parameters;
mod procedures;
mod psql;
mod settings;
mod size;
mod statement;
mod words;

pub use copy::{CopyFormat, Layout};
pub use settings::of_login;
pub use statement::{Statement, is_whole, parse, quote};

use crate::dialect::Type;
use crate::error::{Error, Result};
use crate::plan::Engine;
use crate::snapshot::{Cluster, GlobalSnapshot};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::execution::context::SQLOptions;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use settings::Settings;
use std::sync::Arc;
use std::time::SystemTime;
use tablestack_wire::roles::Credential;
use tokio::sync::OnceCell;
use tokio::time::Instant;

/// How often a query takes a new snapshot. Each failover costs it one.
const RESTARTS: usize = 8;
const SAVEPOINTS: usize = 64;

pub type Rows = BoxStream<'static, Result<RecordBatch>>;

pub struct Session {
    engine: Arc<Engine>,
    cluster: Arc<Cluster>,
    caller: Credential,
    settings: Settings,
    /// What those become when the transaction ends. Outside of one, so does an exchange of messages.
    after_commit: Settings,
    after_rollback: Settings,
    transaction: Transaction,
    /// The transaction's savepoints, oldest first. Drivers set and release them. None can be rolled back to.
    savepoints: Vec<String>,
    /// When the transaction began, or else the exchange of messages. This is `now()` until that ends.
    begun_at: OnceCell<SystemTime>,
}

pub enum Transaction {
    None,
    /// It has not read anything yet.
    Begun,
    Reading {
        snapshot: Arc<GlobalSnapshot>,
        until: Instant,
    },
    Expired,
    Failed,
}

/// A statement that is ready to run.
pub enum Planned {
    /// `tag` is what the client is told that it has run.
    Query {
        plan: Box<LogicalPlan>,
        tag: &'static str,
    },
    Copy {
        plan: Box<LogicalPlan>,
        layout: Layout,
    },
    Command(Box<Statement>),
}

impl Session {
    pub fn new(
        engine: Arc<Engine>,
        cluster: Arc<Cluster>,
        caller: Credential,
        given: &[(String, String)],
    ) -> Session {
        let settings = Settings::new(cluster.limits.timeout).with_defaults(given);
        Session {
            after_commit: settings.clone(),
            after_rollback: settings.clone(),
            settings,
            engine,
            cluster,
            caller,
            transaction: Transaction::None,
            savepoints: Vec::new(),
            begun_at: OnceCell::new(),
        }
    }

    pub fn transaction(&self) -> &Transaction {
        &self.transaction
    }

    /// When a statement that begins now must have ended, and what to say if it has not.
    pub fn deadline(&self) -> (Instant, Error) {
        let own = Instant::now() + self.settings.timeout;
        match self.transaction {
            Transaction::Reading { until, .. } if until < own => {
                (until, Error::SnapshotTooOld(self.cluster.limits.timeout))
            }
            _ => (own, Error::TimedOut(self.settings.timeout)),
        }
    }

    /// Until when the rows of a query that begins now can be fetched. `statement_timeout` limits only each fetch.
    pub fn cursor_deadline(&self) -> (Instant, Error) {
        let longest = self.cluster.limits.timeout;
        match self.transaction {
            Transaction::Reading { until, .. } => (until, Error::SnapshotTooOld(longest)),
            _ => (Instant::now() + longest, Error::SnapshotTooOld(longest)),
        }
    }

    /// Lets go of a snapshot that has been kept for as long as it may be.
    pub fn expire(&mut self) {
        if matches!(self.transaction, Transaction::Reading { until, .. } if until <= Instant::now()) {
            self.transaction = Transaction::Expired;
        }
    }

    pub fn fail(&mut self) {
        match self.transaction {
            Transaction::None => self.settings = self.after_rollback.clone(),
            _ => self.transaction = Transaction::Failed,
        }
    }

    /// Outside `BEGIN`, the statements of one exchange of messages are an implicit transaction. After its end, no error
    /// undoes what it has set.
    pub fn end_implicit_transaction(&mut self) {
        if matches!(self.transaction, Transaction::None) {
            self.after_rollback = self.settings.clone();
            self.begun_at.take();
        }
    }

    async fn now(&self) -> Result<SystemTime> {
        self.begun_at.get_or_try_init(|| self.cluster.despite_stalls(|| self.cluster.now())).await.copied()
    }

    /// What the client is told of an error.
    pub fn explain(&self, error: &Error) -> String {
        match (error, procedures::list(self.engine.catalog)) {
            (Error::ReadOnly, Some(procedures)) => format!("{error}; to change something, CALL {procedures}"),
            _ => error.summary(),
        }
    }

    /// A failed transaction takes only a statement that ends it.
    pub fn admit(&self, statement: Option<&Statement>) -> Result<()> {
        match self.transaction {
            Transaction::Failed if !statement.is_some_and(Statement::ends_transaction) => {
                Err(Error::TransactionFailed)
            }
            _ => Ok(()),
        }
    }

    /// Checks a statement whose parameters have no values yet, and fills in the types that it gives them.
    /// Returns its columns, if it has rows of its own.
    pub async fn analyze(
        &self,
        statement: &Statement,
        types: &mut [Option<Type>],
    ) -> Result<Option<SchemaRef>> {
        self.admit(Some(statement))?;
        let query = match statement {
            Statement::Query(query) | Statement::Declare { query, .. } | Statement::Copy { query, .. } => {
                query
            }
            Statement::Show(name) => &statement::constant(name, &self.settings.show(name)?)?,
            _ => return Ok(None),
        };
        let plan = parameters::infer(&self.engine, query, types).await?;
        check_only_reads(&plan)?;
        Ok((!matches!(statement, Statement::Declare { .. } | Statement::Copy { .. }))
            .then(|| plan.schema().inner().clone()))
    }

    pub async fn plan(&self, statement: Statement) -> Result<Planned> {
        self.admit(Some(&statement))?;
        if let unbound @ 1.. = statement.parameter_count()? {
            return Err(Error::NoParameter(format!("${unbound}")));
        }
        let (query, tag) = match statement {
            Statement::Query(query) if matches!(*query, ast::Statement::Explain { .. }) => {
                (*query, "EXPLAIN")
            }
            Statement::Query(query) => (*query, "SELECT"),
            Statement::Show(name) => (statement::constant(&name, &self.settings.show(&name)?)?, "SHOW"),
            Statement::Copy { query, layout } => {
                return Ok(Planned::Copy { plan: self.plan_query(*query).await?, layout });
            }
            command => return Ok(Planned::Command(Box::new(command))),
        };
        Ok(Planned::Query { plan: self.plan_query(query).await?, tag })
    }

    async fn plan_query(&self, query: ast::Statement) -> Result<Box<LogicalPlan>> {
        let plan = self.engine.plan(query, self.now().await?).await?;
        check_only_reads(&plan)?;
        Ok(Box::new(plan))
    }

    /// Runs a statement that has no rows, and returns its tag.
    pub async fn command(&mut self, command: &Statement) -> Result<&'static str> {
        match command {
            Statement::Begin { read_only, tag } => {
                if let Transaction::None = self.transaction {
                    self.now().await?;
                    self.transaction = Transaction::Begun;
                    self.after_commit = self.settings.clone();
                }
                self.settings.read_only = read_only.or(self.settings.read_only);
                Ok(tag)
            }
            Statement::Commit | Statement::Rollback => {
                let ended = std::mem::replace(&mut self.transaction, Transaction::None);
                let is_undone =
                    matches!(ended, Transaction::Failed) || matches!(command, Statement::Rollback);
                if is_undone {
                    self.settings = self.after_rollback.clone();
                } else if !matches!(ended, Transaction::None) {
                    self.settings = self.after_commit.clone();
                }
                self.settings.read_only = None;
                self.savepoints.clear();
                self.end_implicit_transaction();
                Ok(if is_undone { "ROLLBACK" } else { "COMMIT" })
            }
            Statement::Savepoint(_) | Statement::Release(_)
                if matches!(self.transaction, Transaction::None) =>
            {
                Err(Error::Unsupported)
            }
            Statement::Savepoint(_) if self.savepoints.len() >= SAVEPOINTS => Err(Error::Refused(format!(
                "a transaction has at most {SAVEPOINTS} savepoints; release some"
            ))),
            Statement::Savepoint(name) => {
                self.savepoints.push(name.clone());
                Ok("SAVEPOINT")
            }
            Statement::Release(name) => {
                let unknown = || Error::Invalid(format!("there is no savepoint {name}"));
                self.savepoints
                    .truncate(self.savepoints.iter().rposition(|it| it == name).ok_or_else(unknown)?);
                Ok("RELEASE")
            }
            Statement::Set { name, value, is_local } => self.set(name, value, *is_local).map(|()| "SET"),
            Statement::Reset(name) => {
                let names = name.as_deref().map_or(settings::OF_THE_SESSION.into(), |name| vec![name]);
                names.into_iter().try_for_each(|name| self.set(name, "default", false)).map(|()| "RESET")
            }
            Statement::Call(_) if self.settings.is_read_only() => Err(Error::ReadOnlyTransaction),
            Statement::Call(call) => {
                procedures::call(self.engine.catalog, &self.cluster, self.caller, call).await.map(|()| "CALL")
            }
            Statement::Deallocate(None) => Ok("DEALLOCATE ALL"),
            Statement::Deallocate(_) => Ok("DEALLOCATE"),
            Statement::Declare { .. } if matches!(self.transaction, Transaction::None) => {
                Err(Error::Unsupported)
            }
            Statement::Declare { .. } => {
                self.begin_reading().await;
                Ok("DECLARE CURSOR")
            }
            Statement::Close(None) => Ok("CLOSE CURSOR ALL"),
            Statement::Close(_) => Ok("CLOSE CURSOR"),
            Statement::Query(_) | Statement::Copy { .. } | Statement::Show(_) | Statement::Fetch { .. } => {
                unreachable!("these have rows")
            }
        }
    }

    fn set(&mut self, name: &str, value: &str, is_local: bool) -> Result<()> {
        if matches!(self.transaction, Transaction::None) && (is_local || name == "transaction_read_only") {
            return Err(Error::Invalid(format!(
                "this would set {name} only for a transaction; BEGIN one first"
            )));
        }
        self.settings.set(name, value)?;
        if is_local { Ok(()) } else { self.after_commit.set(name, value) }
    }

    /// Takes the transaction's snapshot, unless it has one. Nothing that the client does after this may be in it.
    async fn begin_reading(&mut self) {
        if !matches!(self.transaction, Transaction::Begun) {
            return;
        }
        for _ in 0..=RESTARTS {
            let snapshot = GlobalSnapshot::new(self.cluster.clone(), self.settings.isolation);
            let until = Instant::now() + self.cluster.limits.timeout;
            self.transaction = Transaction::Reading { snapshot: snapshot.clone(), until };
            snapshot.await_everything().await;
            if !snapshot.is_lost() {
                return;
            }
            self.cluster.renew_holds().await;
        }
    }

    pub async fn query(&mut self, plan: &LogicalPlan) -> Result<Rows> {
        self.begin_reading().await;
        match &self.transaction {
            Transaction::Reading { snapshot, .. } => return self.first_rows(plan, snapshot.clone()).await,
            Transaction::Expired => return Err(Error::SnapshotTooOld(self.cluster.limits.timeout)),
            Transaction::Failed => return Err(Error::TransactionFailed),
            Transaction::None | Transaction::Begun => {}
        }
        self.cluster.despite_stalls(|| self.query_alone(plan)).await
    }

    /// Runs a query that is in no transaction.
    async fn query_alone(&self, plan: &LogicalPlan) -> Result<Rows> {
        let (cluster, isolation) = (&self.cluster, self.settings.isolation);
        let mut outcome = self.first_rows(plan, GlobalSnapshot::new(cluster.clone(), isolation)).await;
        for _ in 0..RESTARTS {
            if !matches!(outcome, Err(Error::SnapshotLost { .. })) {
                break;
            }
            cluster.renew_holds().await;
            // The query may have been so slow that a partition's snapshot expired before it was needed.
            let snapshot = GlobalSnapshot::new(cluster.clone(), isolation);
            snapshot.hold_everything();
            outcome = self.first_rows(plan, snapshot).await;
        }
        outcome
    }

    /// Runs a query until it has a row or has ended. The stream still has all its rows.
    async fn first_rows(&self, plan: &LogicalPlan, snapshot: Arc<GlobalSnapshot>) -> Result<Rows> {
        let batches = self.engine.run(plan, snapshot).await?.map_err(Error::from);
        let mut batches = batches.try_filter(|batch| std::future::ready(batch.num_rows() > 0)).fuse();
        let first = batches.try_next().await?;
        Ok(stream::iter(first.map(Ok)).chain(batches).boxed())
    }
}

fn check_only_reads(plan: &LogicalPlan) -> Result<()> {
    let only_queries =
        SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false);
    only_queries.verify_plan(plan).map_err(|_| Error::ReadOnly)
}
