//! Prepared statements, and portals: statements with their parameters, whose rows are sent as asked for.
//! A cursor is a portal too.

use super::messages::Outgoing;
use super::parameters;
use super::values::{self, Encoder, Row};
use crate::error::{Error, Result};
use crate::session::{Outcome, Planned, Session, Statement, parse};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pgwire::api::Type;
use pgwire::messages::PgWireBackendMessage as Told;
use pgwire::messages::extendedquery::{Bind, Parse, PortalSuspended};
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse};
use std::collections::HashMap;
use tokio::time::Instant;

/// For each connection.
const MAX_PREPARED: usize = 256;
const MAX_PORTALS: usize = 16;

#[derive(Default)]
pub struct Portals {
    prepared: HashMap<String, Prepared>,
    portals: HashMap<String, Portal>,
}

struct Prepared {
    /// `None` if its text is empty.
    statement: Option<Statement>,
    types: Vec<Type>,
}

pub struct Portal {
    planned: Option<Planned>,
    encoder: Option<Encoder>,
    /// As the client asked for its results. Those of a `FETCH` are the cursor's rows.
    pub formats: Vec<i16>,
    progress: Progress,
}

enum Progress {
    Unstarted,
    /// The rest of its rows, and until when they may be fetched.
    Suspended(BoxStream<'static, Result<Row>>, Instant),
    Expired,
    Finished,
}

/// How one execution of a portal has ended.
pub enum End {
    Empty,
    Command(&'static str),
    Rows { sent: usize, is_suspended: bool },
}

impl End {
    pub fn message(self) -> Told {
        let complete = |tag| Told::CommandComplete(CommandComplete::new(tag));
        match self {
            End::Empty => Told::EmptyQueryResponse(EmptyQueryResponse::new()),
            End::Command(tag) => complete(tag.into()),
            End::Rows { is_suspended: true, .. } => Told::PortalSuspended(PortalSuspended::new()),
            End::Rows { sent, .. } => complete(format!("SELECT {sent}")),
        }
    }
}

impl Portals {
    pub async fn prepare(
        &mut self,
        Parse { name, query, type_oids, .. }: Parse,
        session: &Session,
    ) -> Result<()> {
        let mut statements = parse(&query)?;
        let statement = statements.pop();
        if !statements.is_empty() {
            return Err(Error::Syntax("only one statement can be prepared at a time".into()));
        }
        let count = statement.as_ref().map_or(0, Statement::parameter_count).max(type_oids.len());
        let declared =
            |position: usize| Type::from_oid(*type_oids.get(position)?).filter(|kind| *kind != Type::UNKNOWN);
        let mut types: Vec<_> = (0..count).map(declared).collect();
        if let Some(statement) = statement.clone().filter(|_| types.contains(&None))
            && let Ok(Planned::Query(plan)) = session.plan(statement).await
        {
            for (position, kind) in types.iter_mut().enumerate().filter(|(_, kind)| kind.is_none()) {
                *kind =
                    parameters::infer(&plan, position + 1)?.and_then(|it| values::postgres_type(&it).ok());
            }
        }
        let types = types.into_iter().map(|kind| kind.unwrap_or(Type::TEXT));
        insert(&mut self.prepared, name, Prepared { statement, types: types.collect() }, MAX_PREPARED)
    }

    pub async fn bind(&mut self, bind: Bind, session: &Session) -> Result<()> {
        let prepared = self.prepared(bind.statement_name.as_deref().unwrap_or_default())?;
        if bind.parameters.len() != prepared.types.len() {
            return Err(Error::Protocol(format!("the statement takes {} parameters", prepared.types.len())));
        }
        let parameters =
            bind.parameters.iter().zip(&prepared.types).enumerate().map(|(position, (value, kind))| {
                values::literal(
                    value.as_deref(),
                    kind,
                    values::is_binary(&bind.parameter_format_codes, position),
                )
            });
        let planned = prepared.plan(&parameters.collect::<Result<Vec<_>>>()?, session).await?;
        insert(
            &mut self.portals,
            bind.portal_name,
            Portal::new(planned, &bind.result_column_format_codes)?,
            MAX_PORTALS,
        )
    }

    pub fn declare(&mut self, cursor: &str, planned: Planned) -> Result<()> {
        if self.portals.contains_key(cursor) {
            return Err(Error::Invalid(format!("the cursor {cursor} is open already")));
        }
        insert(&mut self.portals, Some(cursor.into()), Portal::new(Some(planned), &[])?, MAX_PORTALS)
    }

    /// The columns of a portal's rows, if it has any.
    pub fn description(&self, portal: &Portal) -> Option<Told> {
        let source = match portal.command() {
            Some(Statement::Fetch { cursor, .. }) => self.portals.get(cursor)?,
            _ => portal,
        };
        Some(Told::RowDescription(source.encoder.as_ref()?.with_formats(&portal.formats).description()))
    }

    /// A prepared statement's types of parameter, and a portal for it in which they are all null.
    pub async fn rehearse(&mut self, name: &str, session: &Session) -> Result<(Vec<u32>, Portal)> {
        let prepared = self.prepared(name)?;
        let nulls = prepared.types.iter().map(|kind| values::literal(None, kind, false));
        let planned = prepared.plan(&nulls.collect::<Result<Vec<_>>>()?, session).await?;
        Ok((prepared.types.iter().map(Type::oid).collect(), Portal::new(planned, &[])?))
    }

    fn prepared(&self, name: &str) -> Result<&Prepared> {
        self.prepared
            .get(name)
            .ok_or_else(|| Error::Protocol(format!("there is no prepared statement {name:?}")))
    }

    pub fn get(&self, name: &str) -> Result<&Portal> {
        self.portals.get(name).ok_or_else(|| no_portal(name))
    }

    pub fn take(&mut self, name: &str) -> Result<Portal> {
        self.portals.remove(name).ok_or_else(|| no_portal(name))
    }

    pub fn put_back(&mut self, name: String, portal: Portal) {
        self.portals.insert(name, portal);
    }

    pub fn close(&mut self, is_statement: bool, name: &str) {
        if is_statement { self.deallocate(Some(name)) } else { drop(self.portals.remove(name)) }
    }

    pub fn deallocate(&mut self, only: Option<&str>) {
        self.prepared.retain(|name, _| only.is_some_and(|only| only != name));
    }

    pub fn close_all(&mut self) {
        self.portals.clear();
    }

    pub fn next_expiry(&self) -> Option<Instant> {
        self.portals.values().filter_map(Portal::expiry).min()
    }

    pub fn expire(&mut self) {
        let expired =
            self.portals.values_mut().filter(|portal| portal.expiry().is_some_and(|at| at <= Instant::now()));
        expired.for_each(|portal| portal.progress = Progress::Expired);
    }

    /// Ends the scans of those that are suspended. Whoever fetches from one gets the error.
    pub fn fail(&mut self, error: &Error) {
        for portal in self.portals.values_mut() {
            if let Progress::Suspended(rows, _) = &mut portal.progress {
                *rows = stream::iter([Err(error.clone())]).boxed();
            }
        }
    }
}

fn no_portal(name: &str) -> Error {
    Error::Protocol(format!("there is no portal or cursor {name:?}"))
}

fn insert<T>(named: &mut HashMap<String, T>, name: Option<String>, value: T, limit: usize) -> Result<()> {
    if name.is_some() && named.len() >= limit {
        return Err(Error::TooLarge(format!("a connection may keep at most {limit} of these; close some")));
    }
    named.insert(name.unwrap_or_default(), value);
    Ok(())
}

impl Prepared {
    async fn plan(&self, parameters: &[String], session: &Session) -> Result<Option<Planned>> {
        let Some(statement) = &self.statement else { return Ok(None) };
        session.plan(statement.bind(parameters)?).await.map(Some)
    }
}

impl Portal {
    pub fn new(planned: Option<Planned>, formats: &[i16]) -> Result<Portal> {
        let encoder = match &planned {
            Some(Planned::Query(plan)) => Some(Encoder::new(plan.schema().as_arrow())?),
            _ => None,
        };
        Ok(Portal { planned, encoder, formats: formats.into(), progress: Progress::Unstarted })
    }

    pub fn command(&self) -> Option<&Statement> {
        if let Some(Planned::Command(command)) = &self.planned { Some(command) } else { None }
    }

    /// Sends up to `limit` rows.
    pub async fn execute(
        &mut self,
        session: &mut Session,
        limit: Option<usize>,
        formats: &[i16],
        outgoing: &mut Outgoing,
    ) -> Result<End> {
        let Some(planned) = &self.planned else { return Ok(End::Empty) };
        let (deadline, too_late) = session.deadline();
        let (mut rows, deadline) = match std::mem::replace(&mut self.progress, Progress::Finished) {
            Progress::Unstarted => match session.run(planned).await? {
                Outcome::Done(tag) => return Ok(End::Command(tag)),
                Outcome::Rows(batches) => {
                    let rows = batches.map(|batch| values::rows(&batch?).map(stream::iter));
                    (rows.try_flatten().boxed(), deadline)
                }
            },
            Progress::Suspended(rows, deadline) => (rows, deadline),
            Progress::Expired => return Err(too_late),
            Progress::Finished => return Ok(End::Rows { sent: 0, is_suspended: false }),
        };
        let encoder = self.encoder.as_ref().expect("a query has an encoder").with_formats(formats);
        let limit = limit.unwrap_or(usize::MAX);
        for sent in 0..limit {
            match rows.try_next().await? {
                Some(row) => outgoing.send(Told::DataRow(encoder.encode(&row)?)).await?,
                None => return Ok(End::Rows { sent, is_suspended: false }),
            }
        }
        self.progress = Progress::Suspended(rows, deadline);
        Ok(End::Rows { sent: limit, is_suspended: true })
    }

    fn expiry(&self) -> Option<Instant> {
        if let Progress::Suspended(_, until) = self.progress { Some(until) } else { None }
    }
}
