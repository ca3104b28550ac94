//! One client's statements, and the transaction that they may be in.
//!
//! Outside a transaction each query has a global snapshot of its own, and starts again by itself if that is lost
//! before it has a row to show. A transaction keeps the snapshot of its first query, so it cannot.

mod procedures;
mod psql;
mod settings;
mod size;
mod statement;
mod words;

pub use settings::of_login;
pub use statement::{Statement, parse, quote};

use crate::error::{Error, Result};
use crate::plan::Engine;
use crate::snapshot::{Cluster, GlobalSnapshot};
use datafusion::arrow::array::RecordBatch;
use datafusion::execution::context::SQLOptions;
use datafusion::logical_expr::LogicalPlan;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use settings::Settings;
use std::sync::Arc;
use std::time::SystemTime;
use tablestack_wire::roles::Credential;
use tokio::time::Instant;

/// How often a query takes a new snapshot. Each failover costs it one.
const RESTARTS: usize = 8;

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
    /// When that began, which is `now()` until it ends.
    begun_at: SystemTime,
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
    Query(Box<LogicalPlan>),
    Command(Box<Statement>),
}

pub enum Outcome {
    Rows(Rows),
    /// The tag of a statement that has no rows.
    Done(&'static str),
}

impl Session {
    pub fn new(
        engine: Arc<Engine>,
        cluster: Arc<Cluster>,
        caller: Credential,
        given: &[(String, String)],
    ) -> Session {
        let mut settings = Settings::new(cluster.limits.timeout);
        // The port has let no login in whose settings fail.
        given.iter().for_each(|(name, value)| drop(settings.set(name, value)));
        Session {
            after_commit: settings.clone(),
            after_rollback: settings.clone(),
            settings,
            engine,
            cluster,
            caller,
            transaction: Transaction::None,
            begun_at: SystemTime::UNIX_EPOCH,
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

    /// Outside a transaction, no later error undoes what has been set so far.
    pub fn keep_settings(&mut self) {
        if matches!(self.transaction, Transaction::None) {
            self.after_rollback = self.settings.clone();
        }
    }

    /// What the client is told of an error.
    pub fn explain(&self, error: &Error) -> String {
        match (error, procedures::list(self.engine.catalog)) {
            (Error::ReadOnly, Some(procedures)) => format!("{error}; to change something, CALL {procedures}"),
            _ => error.summary(),
        }
    }

    pub async fn plan(&self, statement: Statement) -> Result<Planned> {
        let ends_transaction = matches!(statement, Statement::Commit | Statement::Rollback);
        let query = match statement {
            _ if matches!(self.transaction, Transaction::Failed) && !ends_transaction => {
                return Err(Error::TransactionFailed);
            }
            Statement::Query(query) => *query,
            Statement::Show(name) => statement::constant(&name, &self.settings.show(&name)?)?,
            command => return Ok(Planned::Command(Box::new(command))),
        };
        let now =
            if let Transaction::None = self.transaction { self.cluster.now().await? } else { self.begun_at };
        let plan = self.engine.plan(query, now).await?;
        let only_queries =
            SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false);
        only_queries.verify_plan(&plan).map_err(|_| Error::ReadOnly)?;
        Ok(Planned::Query(Box::new(plan)))
    }

    pub async fn run(&mut self, planned: &Planned) -> Result<Outcome> {
        match planned {
            Planned::Query(plan) => self.query(plan).await.map(Outcome::Rows),
            Planned::Command(command) => self.command(command).await.map(Outcome::Done),
        }
    }

    async fn command(&mut self, command: &Statement) -> Result<&'static str> {
        match command {
            Statement::Begin { read_only } => {
                if let Transaction::None = self.transaction {
                    self.begun_at = self.cluster.now().await?;
                    self.transaction = Transaction::Begun;
                    self.after_commit = self.settings.clone();
                }
                self.settings.read_only = read_only.or(self.settings.read_only);
                Ok("BEGIN")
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
                self.keep_settings();
                Ok(if is_undone { "ROLLBACK" } else { "COMMIT" })
            }
            _ if matches!(self.transaction, Transaction::Failed) => Err(Error::TransactionFailed),
            Statement::Set { name, value, is_local } => self.set(name, value, *is_local).map(|()| "SET"),
            Statement::Call(_) if self.settings.is_read_only() => Err(Error::ReadOnlyTransaction),
            Statement::Call(call) => {
                procedures::call(self.engine.catalog, &self.cluster, self.caller, call).await.map(|()| "CALL")
            }
            Statement::Deallocate(_) => Ok("DEALLOCATE"),
            Statement::Declare { .. } if matches!(self.transaction, Transaction::None) => {
                Err(Error::Unsupported)
            }
            Statement::Declare { .. } => {
                self.begin_reading().await;
                Ok("DECLARE CURSOR")
            }
            Statement::Fetch { .. } => Ok("FETCH"),
            Statement::Close(_) => Ok("CLOSE CURSOR"),
            Statement::Query(_) | Statement::Show(_) => unreachable!("these are planned as queries"),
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

    async fn query(&mut self, plan: &LogicalPlan) -> Result<Rows> {
        self.begin_reading().await;
        let (cluster, isolation) = (&self.cluster, self.settings.isolation);
        match &self.transaction {
            Transaction::Reading { snapshot, .. } => return self.first_rows(plan, snapshot.clone()).await,
            Transaction::Expired => return Err(Error::SnapshotTooOld(cluster.limits.timeout)),
            Transaction::Failed => return Err(Error::TransactionFailed),
            Transaction::None | Transaction::Begun => {}
        }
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
