//! The order in which PostgreSQL meets the parameters of a query, which differs from the order of the text.

use super::numbers::number_of;
use crate::visiting::visit;
use datafusion::sql::sqlparser::ast::{Expr, LimitClause, Query, SetExpr, Spanned, Visit, Visitor};
use datafusion::sql::sqlparser::tokenizer::Span;
use std::collections::HashSet;
use std::ops::ControlFlow;

/// One place where a parameter is written.
#[derive(Clone, Copy)]
pub struct Use {
    pub number: usize,
    pub span: Span,
    is_in_window: bool,
}

pub fn uses(syntax: &impl Visit) -> Vec<Use> {
    let mut finder = Finder::default();
    let _ = visit(syntax, &mut finder);
    finder.uses
}

fn in_query(query: &Query) -> Vec<Use> {
    let limits = match &query.limit_clause {
        Some(LimitClause::LimitOffset { limit, offset, .. }) => [uses(offset), uses(limit)].concat(),
        other => uses(other),
    };
    let mut all = [uses(&query.with), in_body(&query.body, uses(&query.order_by)), limits].concat();
    // The definitions of windows come last in their own query.
    all.sort_by_key(|it| it.is_in_window);
    all.into_iter().map(|it| Use { is_in_window: false, ..it }).collect()
}

fn in_body(body: &SetExpr, order: Vec<Use>) -> Vec<Use> {
    match body {
        SetExpr::Select(select) => {
            let rows = [uses(&select.from), uses(&select.projection), uses(&select.selection)];
            let groups = [uses(&select.having), order, uses(&select.group_by), uses(&select.distinct)];
            [rows.concat(), groups.concat(), uses(&select.named_window)].concat()
        }
        SetExpr::SetOperation { left, right, .. } => {
            [in_body(left, Vec::new()), in_body(right, Vec::new()), order].concat()
        }
        other => [uses(other), order].concat(),
    }
}

#[derive(Default)]
struct Finder {
    uses: Vec<Use>,
    in_windows: HashSet<Span>,
    /// How deep the visit is inside parts whose uses have been listed already.
    listed_depth: usize,
}

/// Whether an expression compares a value with a subquery's rows. The subquery then comes first.
fn tests_rows(expression: &Expr) -> bool {
    matches!(expression, Expr::InSubquery { .. } | Expr::AnyOp { .. } | Expr::AllOp { .. })
}

impl Visitor for Finder {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        if self.listed_depth == 0 {
            self.uses.extend(in_query(query));
        }
        self.listed_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.listed_depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        match expression {
            _ if self.listed_depth > 0 => {}
            Expr::InSubquery { expr, subquery, .. } => {
                self.uses.extend([uses(subquery), uses(expr)].concat())
            }
            Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. } => {
                self.uses.extend([uses(right), uses(left)].concat())
            }
            Expr::Function(call) => self.in_windows.extend(uses(&call.over).iter().map(|it| it.span)),
            _ => self.uses.extend(number_of(expression).map(|number| {
                let span = expression.span();
                Use { number, span, is_in_window: self.in_windows.contains(&span) }
            })),
        }
        self.listed_depth += usize::from(tests_rows(expression));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        self.listed_depth -= usize::from(tests_rows(expression));
        ControlFlow::Continue(())
    }
}
