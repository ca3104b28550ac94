//! One connection's messages, from its login to its end.

use super::messages::{Incoming, Outgoing};
use super::portals::{End, Portal, Portals};
use crate::alarm::Alarm;
use crate::error::{Error, Result};
use crate::session::{Session, Statement, Transaction, parse};
use futures::FutureExt;
use futures::future::OptionFuture;
use pgwire::error::ErrorInfo;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    BindComplete, CloseComplete, Describe, ParseComplete, TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::{CommandComplete, ReadyForQuery, TransactionStatus};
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
        Conversation { session, portals: Portals::default(), outgoing }.converse(incoming, alarm).await
    }

    async fn converse(mut self, mut incoming: Incoming, alarm: &Alarm) -> Option<()> {
        // After an error in an extended query, messages are skipped until its end.
        let mut skipping = false;
        loop {
            let message = match self.idle_until(&mut incoming).await? {
                Ok(message) => message,
                Err(error) => return timeout(READS_WITHIN, self.report("FATAL", &error)).await.ok()?.ok(),
            };
            let ends_exchange = matches!(message, Asked::Query(_) | Asked::Sync(_));
            let must_flush = ends_exchange || matches!(message, Asked::Flush(_));
            if !skipping {
                let cancelled = alarm.begin();
                let answer = AssertUnwindSafe(self.answer(message, alarm)).catch_unwind();
                // The answer is polled last, since a busy one uses up its future's turn.
                let outcome = tokio::select! {
                    biased;
                    _ = cancelled => Err(Error::Cancelled),
                    () = incoming.closed() => return None,
                    outcome = answer => outcome.unwrap_or_else(|panic| Err(Error::from_panic(panic))),
                };
                skipping = outcome.is_err();
                if let Err(error) = outcome {
                    timeout(READS_WITHIN, self.report("ERROR", &error)).await.ok()?.ok()?;
                }
            }
            skipping &= !ends_exchange;
            if must_flush {
                timeout(READS_WITHIN, self.flush(ends_exchange)).await.ok()?.ok()?;
            }
        }
    }

    /// Waits for the next message. A client that says nothing keeps no snapshot beyond its time, nor on a full store.
    async fn idle_until(&mut self, incoming: &mut Incoming) -> Option<Result<Asked>> {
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

    async fn answer(&mut self, message: Asked, alarm: &Alarm) -> Result<()> {
        match message {
            Asked::Query(query) => self.simple_query(&query.query, alarm).await,
            message => alarm.limit(self.session.deadline(), self.extended_query(message)).await,
        }
    }

    async fn extended_query(&mut self, message: Asked) -> Result<()> {
        let reply = match message {
            Asked::Parse(parse) => self
                .portals
                .prepare(parse, &self.session)
                .await
                .map(|()| Told::ParseComplete(ParseComplete::new()))?,
            Asked::Bind(bind) => self
                .portals
                .bind(bind, &self.session)
                .await
                .map(|()| Told::BindComplete(BindComplete::new()))?,
            Asked::Describe(describe) => self.describe(describe).await?,
            Asked::Execute(execute) => {
                let (name, limit) =
                    (execute.name.unwrap_or_default(), usize::try_from(execute.max_rows).ok());
                let mut portal = self.portals.take(&name)?;
                self.execute(&mut portal, limit.filter(|&limit| limit > 0)).await?;
                self.portals.put_back(name, portal);
                return Ok(());
            }
            Asked::Close(close) => {
                self.portals
                    .close(close.target_type == TARGET_TYPE_BYTE_STATEMENT, &close.name.unwrap_or_default());
                Told::CloseComplete(CloseComplete::new())
            }
            Asked::Sync(_) | Asked::Flush(_) => return Ok(()),
            _ => return Err(Error::Protocol("this message is out of place".into())),
        };
        self.outgoing.send(reply).await
    }

    /// Each statement has a time limit of its own, which those before it may have set.
    async fn simple_query(&mut self, text: &str, alarm: &Alarm) -> Result<()> {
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
        let mut portal = Portal::new(Some(self.session.plan(statement).await?), &[])?;
        if let Some(description) = self.portals.description(&portal) {
            self.outgoing.send(description).await?;
        }
        self.execute(&mut portal, None).await
    }

    async fn execute(&mut self, portal: &mut Portal, limit: Option<usize>) -> Result<()> {
        let formats = portal.formats.clone();
        let end = portal.execute(&mut self.session, limit, &formats, &mut self.outgoing).await?;
        match portal.command() {
            Some(Statement::Deallocate(name)) => self.portals.deallocate(name.as_deref()),
            Some(Statement::Commit | Statement::Rollback) => self.portals.close_all(),
            Some(Statement::Declare { cursor, query }) => {
                self.portals.declare(cursor, self.session.plan(Statement::Query(query.clone())).await?)?
            }
            Some(Statement::Fetch { cursor, rows }) => return self.fetch(cursor, *rows, &formats).await,
            Some(Statement::Close(cursor)) => drop(self.portals.take(cursor)?),
            _ => {}
        }
        self.outgoing.send(end.message()).await
    }

    async fn fetch(&mut self, cursor: &str, limit: Option<usize>, formats: &[i16]) -> Result<()> {
        let mut portal = self.portals.take(cursor)?;
        if portal.command().is_some() {
            return Err(Error::Invalid(format!("{cursor} is not a query")));
        }
        let end = portal.execute(&mut self.session, limit, formats, &mut self.outgoing).await?;
        self.portals.put_back(cursor.into(), portal);
        let sent = if let End::Rows { sent, .. } = end { sent } else { 0 };
        self.outgoing.send(Told::CommandComplete(CommandComplete::new(format!("FETCH {sent}")))).await
    }

    async fn describe(&mut self, describe: Describe) -> Result<Told> {
        let name = describe.name.unwrap_or_default();
        let description = if describe.target_type == TARGET_TYPE_BYTE_STATEMENT {
            let (types, portal) = self.portals.rehearse(&name, &self.session).await?;
            self.outgoing.send(Told::ParameterDescription(ParameterDescription::new(types))).await?;
            self.portals.description(&portal)
        } else {
            self.portals.description(self.portals.get(&name)?)
        };
        Ok(description.unwrap_or(Told::NoData(NoData::new())))
    }

    async fn report(&mut self, severity: &str, error: &Error) -> Result<()> {
        self.session.fail();
        self.portals.close_all();
        let error = ErrorInfo::new(severity.into(), error.state().into(), self.session.explain(error));
        self.outgoing.send(Told::ErrorResponse(error.into())).await?;
        self.outgoing.flush().await
    }

    async fn flush(&mut self, ends_exchange: bool) -> Result<()> {
        if ends_exchange {
            self.session.keep_settings();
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
