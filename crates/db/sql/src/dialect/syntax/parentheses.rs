//! Parentheses around a whole query.
//!
//! To PostgreSQL they make no subquery: `(SELECT … LIMIT 3) OFFSET 1` is `SELECT … LIMIT 3 OFFSET 1`. DataFusion would
//! apply the outer clauses to the result of the inner ones.

use crate::error::{Error, Result};
use crate::visiting::visit_mut;
use datafusion::sql::sqlparser::ast::*;
use std::ops::ControlFlow;

pub fn remove(statement: &mut Statement) -> Result<()> {
    visit_mut(statement, &mut Remover).break_value().map_or(Ok(()), Err)
}

struct Remover;

impl VisitorMut for Remover {
    type Break = Error;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        super::flow(merge(query))
    }
}

fn merge(outer: &mut Query) -> Result<()> {
    use LimitClause::LimitOffset;
    let SetExpr::Query(inner) = &mut *outer.body else { return Ok(()) };
    hand_over("WITH", &mut outer.with, &mut inner.with)?;
    hand_over("ORDER BY", &mut outer.order_by, &mut inner.order_by)?;
    hand_over("FETCH", &mut outer.fetch, &mut inner.fetch)?;
    match (&mut outer.limit_clause, &mut inner.limit_clause) {
        (
            Some(LimitOffset { limit, offset, .. }),
            Some(LimitOffset { limit: inner_limit, offset: inner_offset, .. }),
        ) => hand_over("LIMIT", limit, inner_limit).and(hand_over("OFFSET", offset, inner_offset))?,
        (outer, inner) => hand_over("LIMIT", outer, inner)?,
    }
    *outer = (**inner).clone();
    Ok(())
}

fn hand_over<T>(clause: &str, outer: &mut Option<T>, inner: &mut Option<T>) -> Result<()> {
    if outer.is_some() && inner.is_some() {
        return Err(Error::Syntax(format!("a query has {clause} twice; make it a subquery in FROM")));
    }
    *inner = inner.take().or(outer.take());
    Ok(())
}
