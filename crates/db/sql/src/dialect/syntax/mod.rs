//! Rewrites a parsed query so that whatever computes a value is a call of one of our functions.
//!
//! What is left for DataFusion is names, `AND`, `OR`, `NOT`, `IS`, `CASE` and subqueries. A form that is not
//! listed here is refused.

mod build;
mod clauses;
mod lists;
mod named;
mod operators;
mod order;
mod outputs;
mod parentheses;
mod precedence;
mod scope;
mod using;
mod windows;

pub use clauses::{EXTRA_KEY, SHARED_MARK};
pub use using::Tables;

use crate::error::{Error, Result};
use crate::visiting::{visit_expressions_mut, visit_mut};
use build::{arguments, call, give_type, refuse, signed_number, take};
use chrono::{DateTime, Utc};
use datafusion::sql::sqlparser::ast::*;
use std::convert::Infallible;
use std::ops::ControlFlow;

/// `now` is when the query's transaction began.
pub fn translate(query: &mut Statement, tables: &Tables, now: DateTime<Utc>) -> Result<()> {
    let ControlFlow::Continue(()) = visit_expressions_mut(query, |expression| {
        precedence::mend(expression);
        ControlFlow::<Infallible>::Continue(())
    });
    parentheses::remove(query)?;
    windows::write_out(query);
    using::write_out(query, tables)?;
    visit_mut(query, &mut Translator { now, shared: 0, drawing: Vec::new() })
        .break_value()
        .map_or(Ok(()), Err)
}

struct Translator {
    now: DateTime<Utc>,
    /// How many `WITH` queries have been marked as shared.
    shared: usize,
    /// The aggregates and window functions so far that call `random()`.
    drawing: Vec<Function>,
}

impl VisitorMut for Translator {
    type Break = Error;

    /// The sign is part of a number, so that `-2147483648` is an `int4`.
    fn pre_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Error> {
        if precedence::needs_parentheses(expression) {
            return ControlFlow::Break(refuse("such chain of operators", "add parentheses"));
        }
        lists::array_as_list(expression);
        if let Some(number) = signed_number(expression) {
            *expression = Expr::value(Value::Number(number, false));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Error> {
        let translated = match take(expression) {
            Expr::Function(function) => named::translate(function, self.now, &mut self.drawing),
            other => operators::translate(other),
        };
        flow(translated.map(|translated| *expression = translated))
    }

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        flow(clauses::mark_shared(query, &mut self.shared).and_then(|()| order::mend(query)))
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        flow(clauses::check_select(select).and_then(|()| order::mend_distinct_on(select)))?;
        let GroupByExpr::Expressions(keys, _) = &select.group_by else { return flow(Ok(())) };
        flow(keys.iter().try_for_each(order::check_key))
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        flow(clauses::guard_keys(&mut select.group_by))?;
        flow(select.projection.iter_mut().try_for_each(|item| match item {
            SelectItem::ExprWithAlias { alias, .. } if alias.quote_style == Some('\'') => {
                Err(refuse("name in single quotes", "join strings with ||"))
            }
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                give_type(expr);
                Ok(())
            }
            _ => Ok(()),
        }))
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        flow(translate_body(&mut query.body))
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        flow(match table {
            TableFactor::Table { args: None, sample: None, .. } => Ok(()),
            TableFactor::Table { args: Some(given), sample: None, with_ordinality: false, .. } => {
                arguments(&mut given.args).map(|all| all.into_iter().for_each(give_type))
            }
            TableFactor::Derived { sample: None, .. } | TableFactor::NestedJoin { .. } => Ok(()),
            _ => Err(refuse(table, "select from a table, a subquery or generate_series")),
        })
    }
}

fn translate_body(body: &mut SetExpr) -> Result<()> {
    match body {
        SetExpr::Values(values) => translate_values(values),
        SetExpr::SetOperation { left, right, .. } => return translate_body(left).and(translate_body(right)),
        _ => {}
    }
    Ok(())
}

/// DataFusion would take a quoted string for text, also in a column of another type.
fn translate_values(Values { rows, .. }: &mut Values) {
    rows.iter_mut().flat_map(|row| row.iter_mut()).for_each(give_type);
    let is_string = |cell: &Expr| matches!(cell, Expr::Value(it) if it.value.clone().into_string().is_some());
    for column in 0..rows.first().map_or(0, |row| row.len()) {
        let cells: Vec<_> = rows.iter_mut().filter_map(|row| row.get_mut(column)).collect();
        if cells.iter().any(|cell| !is_string(cell) && **cell != Expr::value(Value::Null)) {
            cells
                .into_iter()
                .filter(|cell| is_string(cell))
                .for_each(|cell| *cell = call("untyped", [take(cell)]));
        }
    }
}

fn flow(outcome: Result<()>) -> ControlFlow<Error> {
    outcome.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}
