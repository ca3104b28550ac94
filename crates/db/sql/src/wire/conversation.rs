//! One connection's messages, from its login to its end.

use super::messages::{Incoming, Outgoing, Received};
use super::portals::{End, Portal, Portals};
use super::prepared::Statements;
use super::values::Encoder;
use crate::alarm::Alarm;
use crate::error::{Error, Result};
use crate::session::{Session, Statement, Transaction, parse};
use futures::FutureExt;
use futures::future::OptionFuture;
use pgwire::error::ErrorInfo;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    BindComplete, CloseComplete, ParseComplete, TARGET_TYPE_BYTE_PORTAL, TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::{ReadyForQuery, TransactionStatus};
use pgwire::messages::{
    DecodeContext, PgWireBackendMessage as Told, PgWireFrontendMessage as Asked, ProtocolVersion,
};
use std::panic::AssertUnwindSafe;
use std::time::Duration;
use tokio::net::UnixStream;
use tokio::time::{sleep_until, timeout};

/// How long a client may take to read an error, or the end of an answer.
pub const READS_WITHIN: Duration = Duration::from_secs(10);

pub struct Conversation {
    session: Session,
    statements: Statements,
    portals: Portals,
    outgoing: Outgoing,
}

impl Conversation {
    pub async fn hold(
        socket: UnixStream,
        (major, minor): (u16, u16),
        session: Session,
        alarm: &Alarm,
    ) -> Option<()> {
        let mut context = DecodeContext::new(ProtocolVersion::from_version_number(major, minor)?);
        (context.awaiting_frontend_ssl, context.awaiting_frontend_startup) = (false, false);
        let (reader, writer) = socket.into_split();
        let incoming = Incoming { socket: reader, buffer: Default::default(), context };
        let outgoing = Outgoing { socket: writer, buffer: Default::default() };
        let (statements, portals) = Default::default();
        Conversation { session, statements, portals, outgoing }.converse(incoming, alarm).await
    }

    async fn converse(mut self, mut incoming: Incoming, alarm: &Alarm) -> Option<()> {
        // After an error in an extended query, every message is skipped until Sync, even a simple Query.
        let mut skipping = false;
        loop {
            let received = match self.idle_until(&mut incoming).await? {
                Ok(received) => received,
                Err(error) => return timeout(READS_WITHIN, self.report("FATAL", &error)).await.ok()?.ok(),
            };
            skipping &= !matches!(received.message, Asked::Sync(_));
            if skipping {
                continue;
            }
            let ends_exchange = matches!(received.message, Asked::Query(_) | Asked::Sync(_));
            let only_flushes = matches!(received.message, Asked::Flush(_) | Asked::Sync(_));
            if !only_flushes {
                let cancelled = alarm.begin();
                let answer = AssertUnwindSafe(self.answer(received, alarm)).catch_unwind();
                // The answer is polled last, since a busy one uses up its future's turn.
                let outcome = tokio::select! {
                    biased;
                    _ = cancelled => Err(Error::Cancelled),
                    () = incoming.closed() => return None,
                    outcome = answer => outcome.unwrap_or_else(|panic| Err(Error::from_panic(panic))),
                };
                if let Err(error) = outcome {
                    skipping = !ends_exchange;
                    timeout(READS_WITHIN, self.report("ERROR", &error)).await.ok()?.ok()?;
                }
            }
            if ends_exchange || only_flushes {
                timeout(READS_WITHIN, self.flush(ends_exchange)).await.ok()?.ok()?;
            }
        }
    }

    /// Waits for the next message. A client that says nothing keeps no snapshot beyond its time, nor on a full store.
    async fn idle_until(&mut self, incoming: &mut Incoming) -> Option<Result<Received>> {
        loop {
            self.session.expire();
            self.portals.expire();
            let (snapshot, transaction) = match self.session.transaction() {
                Transaction::Reading { snapshot, until } => (Some(snapshot), Some(*until)),
                _ => (None, None),
            };
            let Some(expiry) = transaction.into_iter().chain(self.portals.next_expiry()).min() else {
                return incoming.next().await;
            };
            tokio::select! {
                biased;
                message = incoming.next() => return message,
                () = sleep_until(expiry) => {}
                Some(lost) = OptionFuture::from(snapshot.map(|it| it.make_way())) => self.portals.fail(&lost),
            }
        }
    }

    async fn answer(&mut self, Received { message, is_utf8 }: Received, alarm: &Alarm) -> Result<()> {
        match message {
            _ if !is_utf8 => Err(Error::NotUtf8),
            Asked::Query(query) => self.simple_query(&query.query, alarm).await,
            message => alarm.limit(self.session.deadline(), self.extended_query(message)).await,
        }
    }

    async fn extended_query(&mut self, message: Asked) -> Result<()> {
        let reply = match message {
            Asked::Parse(parse) => {
                self.statements.prepare(parse, &self.session).await?;
                Told::ParseComplete(ParseComplete::new())
            }
            Asked::Bind(bind) => {
                let prepared = self.statements.get(bind.statement_name.as_deref().unwrap_or_default())?;
                let formats = &bind.result_column_format_codes;
                let portal = Portal::new(prepared.bind(&bind)?, formats, &self.session).await?;
                self.portals.open(bind.portal_name.unwrap_or_default(), portal)?;
                Told::BindComplete(BindComplete::new())
            }
            Asked::Describe(describe) => {
                let name = describe.name.unwrap_or_default();
                let columns = match is_statement(describe.target_type)? {
                    true => self.describe_statement(&name).await?,
                    false => self.describe_portal(&name)?,
                };
                columns.map_or(Told::NoData(NoData::new()), |it| Told::RowDescription(it.description()))
            }
            Asked::Execute(execute) => {
                let limit = usize::try_from(execute.max_rows).ok().filter(|&limit| limit > 0);
                self.execute(execute.name.unwrap_or_default(), limit.unwrap_or(usize::MAX)).await?.message()
            }
            Asked::Close(close) => {
                let name = close.name.unwrap_or_default();
                match is_statement(close.target_type)? {
                    true => self.statements.close(&name),
                    false => self.portals.close(&name),
                }
                Told::CloseComplete(CloseComplete::new())
            }
            _ => return Err(Error::Protocol("this message is out of place".into())),
        };
        self.outgoing.send(reply).await
    }

    /// Each statement has a time limit of its own, which those before it may have set.
    async fn simple_query(&mut self, text: &str, alarm: &Alarm) -> Result<()> {
        // A simple Query takes the place of the unnamed statement, and runs in the unnamed portal.
        self.statements.close("");
        let statements = alarm.limit(self.session.deadline(), async { parse(text) }).await?;
        if statements.is_empty() {
            return alarm.limit(self.session.deadline(), self.outgoing.send(End::Empty.message())).await;
        }
        for statement in statements {
            alarm.limit(self.session.deadline(), self.simple_statement(statement)).await?;
        }
        Ok(())
    }

    async fn simple_statement(&mut self, statement: Statement) -> Result<()> {
        self.portals.open(String::new(), Portal::new(Some(statement), &[], &self.session).await?)?;
        if let Some(columns) = self.describe_portal("")? {
            self.outgoing.send(Told::RowDescription(columns.description())).await?;
        }
        let end = self.execute(String::new(), usize::MAX).await?;
        self.portals.close("");
        self.outgoing.send(end.message()).await
    }

    async fn execute(&mut self, name: String, limit: usize) -> Result<End> {
        let mut portal = self.portals.take(&name)?;
        let end = self.run(&mut portal, limit).await;
        if !portal.command().is_some_and(Statement::ends_transaction) {
            self.portals.put_back(name, portal);
        }
        end
    }

    async fn run(&mut self, portal: &mut Portal, limit: usize) -> Result<End> {
        let end = self.portals.execute(portal, limit, &mut self.session, &mut self.outgoing).await?;
        match portal.command() {
            Some(Statement::Deallocate(name)) => self.statements.deallocate(name.as_deref())?,
            Some(Statement::Commit | Statement::Rollback | Statement::Close(None)) => {
                self.portals.close_all()
            }
            Some(Statement::Declare { cursor, query }) => {
                let query = Some(Statement::Query(query.clone()));
                self.portals.open(cursor.clone(), Portal::new(query, &[], &self.session).await?)?
            }
            Some(Statement::Close(Some(cursor))) => drop(self.portals.take(cursor)?),
            _ => {}
        }
        Ok(end)
    }

    /// Sends the types of a prepared statement's parameters, and returns its columns.
    async fn describe_statement(&mut self, name: &str) -> Result<Option<Encoder>> {
        let prepared = self.statements.get(name)?;
        let columns = self.columns(prepared.statement.as_ref(), &prepared.columns, &[])?;
        let types = prepared.types.iter().map(|kind| kind.oid()).collect();
        self.outgoing.send(Told::ParameterDescription(ParameterDescription::new(types))).await?;
        Ok(columns)
    }

    fn describe_portal(&self, name: &str) -> Result<Option<Encoder>> {
        let portal = self.portals.get(name)?;
        self.columns(portal.command(), &portal.columns, &portal.formats)
    }

    /// A failed transaction describes only statements that have no rows.
    fn columns(
        &self,
        statement: Option<&Statement>,
        own: &Option<Encoder>,
        formats: &[i16],
    ) -> Result<Option<Encoder>> {
        let Some(columns) = self.portals.columns(statement, own) else { return Ok(None) };
        self.session.admit(statement)?;
        columns.with_formats(formats).map(Some)
    }

    async fn report(&mut self, severity: &str, error: &Error) -> Result<()> {
        self.session.fail();
        self.portals.fail(&Error::TransactionFailed);
        let error = ErrorInfo::new(severity.into(), error.state().into(), self.session.explain(error));
        self.outgoing.send(Told::ErrorResponse(error.into())).await?;
        self.outgoing.flush().await
    }

    async fn flush(&mut self, ends_exchange: bool) -> Result<()> {
        if ends_exchange {
            self.session.end_implicit_transaction();
            let status = match self.session.transaction() {
                Transaction::None => TransactionStatus::Idle,
                Transaction::Failed => TransactionStatus::Error,
                _ => TransactionStatus::Transaction,
            };
            if status == TransactionStatus::Idle {
                self.portals.close_all();
            }
            self.outgoing.send(Told::ReadyForQuery(ReadyForQuery::new(status))).await?;
        }
        self.outgoing.flush().await
    }
}

/// Whether a Describe or a Close means a prepared statement, rather than a portal.
fn is_statement(target: u8) -> Result<bool> {
    match target {
        TARGET_TYPE_BYTE_STATEMENT => Ok(true),
        TARGET_TYPE_BYTE_PORTAL => Ok(false),
        _ => Err(Error::Protocol("only a statement or a portal can be described or closed".into())),
    }
}
