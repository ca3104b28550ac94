//! A sketch is a query that has been rewritten so that its plan shows what every use of a parameter asks for.
//! It has the query's columns, but may have other rows.

use super::numbers::{MARKED, for_each, number_of};
use super::order::{Use, uses};
use crate::dialect::Type;
use crate::dialect::headings::folded;
use crate::dialect::parser_of;
use crate::error::{Error, Result};
use crate::visiting::{visit_expressions, visit_expressions_mut, visit_mut, visit_relations};
use datafusion::sql::sqlparser::ast::*;
use std::ops::ControlFlow;

pub fn draw(mut query: Statement, types: &[Option<Type>]) -> Result<Statement> {
    let parse = |kind: Type| parser_of(kind.name())?.parse_data_type();
    let names = types.iter().map(|kind| kind.map(parse).transpose()).collect::<Result<Vec<_>, _>>()?;
    for_each(&mut query, |number, place| {
        if let Some(Some(kind)) = names.get(number - 1) {
            cast(place, kind.clone());
        }
    });
    if types.contains(&None)
        && let ControlFlow::Break(error) = visit_mut(&mut query, &mut Revealer)
    {
        return Err(error);
    }
    Ok(query)
}

/// Gives one use the number [`MARKED`].
pub fn mark(query: &Statement, used: &Use) -> Statement {
    let mut marked = query.clone();
    mark_in(&mut marked, used);
    marked
}

/// Also marks the use in each copy of the smallest expression around it.
pub fn mark_with_repeats(query: &Statement, used: &Use) -> Statement {
    let mut marked = query.clone();
    let around = visit_expressions_mut(&mut marked, |it| {
        let holds_use = !is_parameter(it) && uses(it).iter().any(|inner| inner.span == used.span);
        if holds_use { ControlFlow::Break(it.clone()) } else { ControlFlow::Continue(()) }
    });
    let ControlFlow::Break(around) = around else { return mark(query, used) };
    let _ = visit_expressions_mut(&mut marked, |it| {
        if *it == around {
            // The two are equal but for their spans, by which the use is found.
            *it = around.clone();
            mark_in(it, used);
        }
        ControlFlow::<()>::Continue(())
    });
    marked
}

fn mark_in(syntax: &mut impl VisitMut, used: &Use) {
    for_each(syntax, |_, place| {
        if place.span() == used.span {
            *place = Expr::value(Value::Placeholder(format!("${MARKED}")));
        }
    });
}

/// Brings out the uses that a plan would hide.
struct Revealer;

impl VisitorMut for Revealer {
    type Break = Error;

    /// A plan lacks a `WITH` query that nothing reads, so the sketch reads them all.
    fn post_visit_query(&mut self, Query { with, body, .. }: &mut Query) -> ControlFlow<Error> {
        let mut names = with.iter().flat_map(|with| &with.cte_tables).map(|table| &table.alias.name);
        let read = names.try_for_each(|name| if reads(body, name) { Ok(()) } else { add_read(body, name) });
        read.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        for item in &mut select.projection {
            // A parameter that is a column by itself asks for text.
            if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
                && is_parameter(expr)
            {
                cast(expr, DataType::Text);
            }
        }
        ControlFlow::Continue(())
    }

    /// A plan also lacks a `WINDOW` that nothing uses.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let SetExpr::Select(select) = &*query.body else { return ControlFlow::Continue(()) };
        match select.named_window.iter().find(|it| !uses(&it.1).is_empty() && !uses_window(query, &it.0)) {
            Some(NamedWindowDefinition(name, _)) => ControlFlow::Break(Error::Refused(format!(
                "the window {name} has a parameter, and is not used; leave it out"
            ))),
            None => ControlFlow::Continue(()),
        }
    }
}

fn reads(body: &SetExpr, table: &Ident) -> bool {
    let found = visit_relations(body, |name| match &name.0[..] {
        [ObjectNamePart::Identifier(name)] if folded(name) == folded(table) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

fn add_read(body: &mut SetExpr, table: &Ident) -> Result<()> {
    match body {
        SetExpr::Select(select) => {
            let read = parser_of(&format!("EXISTS (SELECT true FROM {table})"))?.parse_expr()?;
            select.selection = Some(match select.selection.take() {
                Some(own) => {
                    let right = Expr::Nested(own.into()).into();
                    Expr::BinaryOp { left: read.into(), op: BinaryOperator::And, right }
                }
                None => read,
            });
            Ok(())
        }
        SetExpr::Query(inner) => add_read(&mut inner.body, table),
        SetExpr::SetOperation { left, .. } => add_read(left, table),
        _ => Err(Error::Refused(format!("the WITH query {table} is not read by VALUES; leave it out"))),
    }
}

fn uses_window(query: &Query, window: &Ident) -> bool {
    let found = visit_expressions(query, |expression| match expression {
        Expr::Function(Function { over: Some(WindowType::NamedWindow(name)), .. })
            if folded(name) == folded(window) =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

fn is_parameter(expression: &Expr) -> bool {
    if let Expr::Nested(inner) = expression { is_parameter(inner) } else { number_of(expression).is_some() }
}

fn cast(place: &mut Expr, data_type: DataType) {
    let expr = place.clone().into();
    *place = Expr::Cast { kind: CastKind::Cast, expr, data_type, format: None };
}
