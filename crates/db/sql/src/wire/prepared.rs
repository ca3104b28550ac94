//! A connection's prepared statements. The one whose name is empty is the protocol's *unnamed* statement.

use super::values::{self, Encoder};
use crate::error::{Error, Result};
use crate::session::{Session, Statement, parse};
use pgwire::api::Type;
use pgwire::messages::extendedquery::{Bind, Parse};
use std::collections::HashMap;

const MAX_PREPARED: usize = 256;

#[derive(Default)]
pub struct Statements(HashMap<String, Prepared>);

pub struct Prepared {
    /// `None` if its text is empty.
    pub statement: Option<Statement>,
    pub types: Vec<Type>,
    pub columns: Option<Encoder>,
}

impl Statements {
    pub async fn prepare(&mut self, asked: Parse, session: &Session) -> Result<()> {
        let name = asked.name.unwrap_or_default();
        if name.is_empty() {
            // The old one ends even if the new one fails.
            self.close("");
        }
        let prepared = Prepared::new(&asked.query, &asked.type_oids, session).await?;
        if self.0.contains_key(&name) {
            return Err(Error::StatementExists(name));
        }
        if !name.is_empty() && self.0.len() >= MAX_PREPARED {
            return Err(Error::TooLarge(format!(
                "a connection may keep at most {MAX_PREPARED} prepared statements; close some"
            )));
        }
        self.0.insert(name, prepared);
        Ok(())
    }

    pub fn get(&self, name: &str) -> Result<&Prepared> {
        self.0.get(name).ok_or_else(|| Error::NoStatement(name.into()))
    }

    pub fn close(&mut self, name: &str) {
        self.0.remove(name);
    }

    /// Closes one statement, which must exist, or else all that have a name.
    pub fn deallocate(&mut self, only: Option<&str>) -> Result<()> {
        only.map(|name| self.get(name)).transpose()?;
        self.0.retain(|name, _| only.map_or(name.is_empty(), |only| only != name));
        Ok(())
    }
}

impl Prepared {
    async fn new(text: &str, oids: &[u32], session: &Session) -> Result<Prepared> {
        let mut statements = parse(text)?;
        let statement = statements.pop();
        if !statements.is_empty() {
            return Err(Error::Syntax("only one statement can be prepared at a time".into()));
        }
        let count = statement.as_ref().map_or(Ok(0), Statement::parameter_count)?;
        let mut declared = oids.iter().map(|&oid| declared_type(oid)).collect::<Result<Vec<_>>>()?;
        declared.resize(count.max(oids.len()), None);
        let known = declared.iter().map(|kind| kind.as_ref().map(values::dialect_type).transpose());
        let mut known = known.collect::<Result<Vec<_>>>()?;
        let columns = match &statement {
            Some(statement) => session.analyze(statement, &mut known).await?,
            None => None,
        };
        let types = declared.into_iter().zip(known).map(|(declared, inferred)| {
            declared.or(inferred.map(values::postgres_type)).unwrap_or(Type::TEXT)
        });
        let columns = columns.map(|schema| Encoder::new(&schema)).transpose()?;
        Ok(Prepared { statement, types: types.collect(), columns })
    }

    /// The statement with a constant in the place of each parameter.
    pub fn bind(&self, bind: &Bind) -> Result<Option<Statement>> {
        if bind.parameters.len() != self.types.len() {
            return Err(Error::Protocol(format!("the statement takes {} parameters", self.types.len())));
        }
        let formats = &bind.parameter_format_codes;
        values::check_formats(formats, self.types.len())?;
        let constants =
            bind.parameters.iter().zip(&self.types).enumerate().map(|(position, (value, kind))| {
                values::literal(value.as_deref(), kind, values::is_binary(formats, position))
            });
        let constants = constants.collect::<Result<Vec<_>>>()?;
        self.statement.as_ref().map(|statement| statement.bind(&constants)).transpose()
    }
}

fn declared_type(oid: u32) -> Result<Option<Type>> {
    match Type::from_oid(oid) {
        None if oid != 0 => Err(Error::Invalid(format!("there is no type with the OID {oid}"))),
        kind => Ok(kind.filter(|kind| *kind != Type::UNKNOWN)),
    }
}
