//! Writes out each `OVER name`.
//!
//! DataFusion would do so only in the list of columns, and there also inside subqueries, which have windows of
//! their own. In `ORDER BY` it would take the call for a plain aggregate.

use crate::dialect::headings::folded;
use crate::visiting::visit_mut;
use datafusion::sql::sqlparser::ast::*;
use std::convert::Infallible;
use std::ops::ControlFlow;

/// A name that its own `SELECT` does not define is left as it is.
pub fn write_out(statement: &mut Statement) {
    let ControlFlow::Continue(()) = visit_mut(statement, &mut Scopes(Vec::new()));
}

/// The windows of each query and `SELECT` that has been entered.
struct Scopes(Vec<Vec<NamedWindowDefinition>>);

impl Scopes {
    fn find(&self, name: &Ident) -> Option<&WindowSpec> {
        let definition = self.0.last()?.iter().find(|definition| folded(&definition.0) == folded(name))?;
        match &definition.1 {
            NamedWindowExpr::WindowSpec(window) => Some(window),
            NamedWindowExpr::NamedWindow(_) => None,
        }
    }
}

impl VisitorMut for Scopes {
    type Break = Infallible;

    /// `ORDER BY` is parsed as a part of the query, but sees the windows of its `SELECT`.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        self.0.push(query.body.as_select().map_or(Vec::new(), |select| select.named_window.clone()));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.0.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        self.0.push(select.named_window.clone());
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Infallible> {
        self.0.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Infallible> {
        if let Expr::Function(Function { over: Some(over), .. }) = expression
            && let WindowType::NamedWindow(name) = over
            && let Some(window) = self.find(name)
        {
            *over = WindowType::WindowSpec(window.clone());
        }
        ControlFlow::Continue(())
    }
}
