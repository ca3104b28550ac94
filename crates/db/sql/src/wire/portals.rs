//! Portals: statements with their parameters, whose rows are sent as the client asks for them.
//! A cursor is a portal too. The portal whose name is empty is the protocol's *unnamed* portal.

use super::copy;
use super::messages::Outgoing;
use super::values::{self, Encoder, Row};
use crate::error::{Error, Result};
use crate::session::{Planned, Session, Statement};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pgwire::messages::PgWireBackendMessage as Told;
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse};
use std::collections::HashMap;
use std::mem;
use tokio::time::Instant;

/// For each connection.
const MAX_PORTALS: usize = 16;

#[derive(Default)]
pub struct Portals(HashMap<String, Portal>);

pub struct Portal {
    /// `None` if the statement's text is empty.
    planned: Option<Planned>,
    pub columns: Option<Encoder>,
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
    Rows { tag: &'static str, sent: usize },
    Suspended,
}

impl End {
    pub fn message(self) -> Told {
        let complete = |tag| Told::CommandComplete(CommandComplete::new(tag));
        match self {
            End::Empty => Told::EmptyQueryResponse(EmptyQueryResponse::new()),
            End::Rows { tag: tag @ ("SELECT" | "FETCH" | "COPY"), sent } => complete(format!("{tag} {sent}")),
            End::Command(tag) | End::Rows { tag, .. } => complete(tag.into()),
            End::Suspended => Told::PortalSuspended(PortalSuspended::new()),
        }
    }
}

impl Portals {
    /// Only the unnamed portal can be replaced.
    pub fn open(&mut self, name: String, portal: Portal) -> Result<()> {
        if !name.is_empty() && self.0.contains_key(&name) {
            return Err(Error::PortalExists(name));
        }
        if !name.is_empty() && self.0.len() >= MAX_PORTALS {
            return Err(Error::TooLarge(format!(
                "a connection may keep at most {MAX_PORTALS} portals and cursors; close some"
            )));
        }
        self.put_back(name, portal);
        Ok(())
    }

    /// A statement's `own` columns, or its cursor's if it is a `FETCH`.
    pub fn columns(&self, statement: Option<&Statement>, own: &Option<Encoder>) -> Option<Encoder> {
        match statement {
            Some(Statement::Fetch { cursor, .. }) => self.0.get(cursor)?.columns.clone(),
            _ => own.clone(),
        }
    }

    pub fn get(&self, name: &str) -> Result<&Portal> {
        self.0.get(name).ok_or_else(|| Error::NoPortal(name.into()))
    }

    fn get_mut(&mut self, name: &str) -> Result<&mut Portal> {
        self.0.get_mut(name).ok_or_else(|| Error::NoPortal(name.into()))
    }

    pub fn take(&mut self, name: &str) -> Result<Portal> {
        self.0.remove(name).ok_or_else(|| Error::NoPortal(name.into()))
    }

    pub fn put_back(&mut self, name: String, portal: Portal) {
        self.0.insert(name, portal);
    }

    pub fn close(&mut self, name: &str) {
        self.0.remove(name);
    }

    pub fn close_all(&mut self) {
        self.0.clear();
    }

    pub fn next_expiry(&self) -> Option<Instant> {
        self.0.values().filter_map(Portal::expiry).min()
    }

    pub fn expire(&mut self) {
        let expired =
            self.0.values_mut().filter(|portal| portal.expiry().is_some_and(|at| at <= Instant::now()));
        expired.for_each(|portal| portal.progress = Progress::Expired);
    }

    /// Ends the scans of those that are suspended. Whoever fetches from one gets the error.
    pub fn fail(&mut self, error: &Error) {
        for portal in self.0.values_mut() {
            if let Progress::Suspended(rows, _) = &mut portal.progress {
                *rows = stream::iter([Err(error.clone())]).boxed();
            }
        }
    }

    /// Runs a portal that has been taken out, and sends up to `limit` rows.
    pub async fn execute(
        &mut self,
        portal: &mut Portal,
        limit: usize,
        session: &mut Session,
        outgoing: &mut Outgoing,
    ) -> Result<End> {
        let Some(planned) = &portal.planned else { return Ok(End::Empty) };
        session.admit(portal.command())?;
        let is_unstarted = matches!(portal.progress, Progress::Unstarted);
        let tag = match (planned, portal.command()) {
            (Planned::Query { tag, .. }, _) => *tag,
            (_, Some(Statement::Fetch { cursor, rows })) if is_unstarted => {
                let (cursor, rows) = (self.get_mut(cursor)?, rows.unwrap_or(usize::MAX));
                if limit == usize::MAX {
                    let sent = cursor.send(rows, &portal.formats, session, outgoing).await?;
                    portal.progress = Progress::Finished;
                    portal.columns = cursor.columns.clone();
                    return Ok(End::Rows { tag: "FETCH", sent });
                }
                portal.progress = cursor.split_off(rows, session).await?;
                portal.columns = cursor.columns.clone();
                "FETCH"
            }
            (_, Some(Statement::Fetch { .. })) => "FETCH",
            _ if !is_unstarted => return Err(Error::PortalFinished),
            (Planned::Copy { plan, layout }, _) => {
                portal.progress = Progress::Finished;
                let columns = Encoder::new(plan.schema().as_arrow())?;
                let sent = copy::send(session.query(plan).await?, columns, layout, outgoing).await?;
                return Ok(End::Rows { tag: "COPY", sent });
            }
            (Planned::Command(command), _) => {
                portal.progress = Progress::Finished;
                return session.command(command).await.map(End::Command);
            }
        };
        let sent = portal.send(limit, &portal.formats.clone(), session, outgoing).await?;
        Ok(if sent == limit { End::Suspended } else { End::Rows { tag, sent } })
    }
}

impl Portal {
    pub async fn new(statement: Option<Statement>, formats: &[i16], session: &Session) -> Result<Portal> {
        session.admit(statement.as_ref())?;
        let planned = match statement {
            Some(statement) => Some(session.plan(statement).await?),
            None => None,
        };
        let columns = match &planned {
            Some(Planned::Query { plan, .. }) => {
                Some(Encoder::new(plan.schema().as_arrow())?.with_formats(formats)?)
            }
            _ => None,
        };
        Ok(Portal { planned, columns, formats: formats.into(), progress: Progress::Unstarted })
    }

    pub fn command(&self) -> Option<&Statement> {
        if let Some(Planned::Command(command)) = &self.planned { Some(command) } else { None }
    }

    /// Starts the query, unless that has been done. Returns its columns.
    async fn start(&mut self, session: &mut Session) -> Result<Encoder> {
        let (until, too_late) = session.cursor_deadline();
        match (&self.progress, &self.planned) {
            (Progress::Unstarted, Some(Planned::Query { plan, .. })) => {
                let rows = session.query(plan).await?.map(|batch| values::rows(&batch?).map(stream::iter));
                self.progress = Progress::Suspended(rows.try_flatten().fuse().boxed(), until);
            }
            (Progress::Expired, _) => return Err(too_late),
            _ => {}
        }
        self.columns.clone().ok_or_else(|| Error::Invalid("only a query's rows can be fetched".into()))
    }

    /// Sends up to `limit` rows, and returns how many there were.
    async fn send(
        &mut self,
        limit: usize,
        formats: &[i16],
        session: &mut Session,
        outgoing: &mut Outgoing,
    ) -> Result<usize> {
        let encoder = self.start(session).await?.with_formats(formats)?;
        let Progress::Suspended(rows, _) = &mut self.progress else { return Ok(0) };
        for sent in 0..limit {
            let Some(row) = rows.try_next().await? else {
                self.progress = Progress::Finished;
                return Ok(sent);
            };
            outgoing.send(Told::DataRow(encoder.encode(&row)?)).await?;
        }
        Ok(limit)
    }

    /// Takes the next rows out of a cursor. A `FETCH` moves its cursor past all its rows at once, even if the client
    /// reads them a few at a time.
    async fn split_off(&mut self, count: usize, session: &mut Session) -> Result<Progress> {
        self.start(session).await?;
        match &mut self.progress {
            Progress::Suspended(rows, until) if count < usize::MAX => {
                let taken: Vec<_> = rows.take(count).try_collect().await?;
                Ok(Progress::Suspended(stream::iter(taken).map(Ok).boxed(), *until))
            }
            all => Ok(mem::replace(all, Progress::Finished)),
        }
    }

    fn expiry(&self) -> Option<Instant> {
        if let Progress::Suspended(_, until) = self.progress { Some(until) } else { None }
    }
}
