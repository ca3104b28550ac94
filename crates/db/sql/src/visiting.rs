//! Visits a syntax tree as sqlparser's own functions do. Use these, and never those.
//!
//! sqlparser's walk is generic over the visitor, so each visitor would get its own copy of the code for all of SQL's
//! syntax, and those copies would be most of this crate's build. Here all visitors share one.

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Ident, ObjectName, OrderBy, OrderByExpr, Query, Select, Statement, TableFactor,
    ValueWithSpan, Visit, VisitMut, Visitor, VisitorMut,
};
use std::ops::ControlFlow;

pub fn visit<V: Visitor>(syntax: &impl Visit, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut keeping = Keeping { visitor, outcome: ControlFlow::Continue(()) };
    let _ = syntax.visit(&mut Erased::<dyn Visitor<Break = ()>>(&mut keeping));
    keeping.outcome
}

pub fn visit_mut<V: VisitorMut>(syntax: &mut impl VisitMut, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut keeping = Keeping { visitor, outcome: ControlFlow::Continue(()) };
    let _ = syntax.visit(&mut Erased::<dyn VisitorMut<Break = ()>>(&mut keeping));
    keeping.outcome
}

/// An expression comes before its parts.
pub fn visit_expressions<B>(syntax: &impl Visit, act: impl FnMut(&Expr) -> ControlFlow<B>) -> ControlFlow<B> {
    visit(syntax, &mut Expressions(act))
}

/// An expression comes after its parts.
pub fn visit_expressions_mut<B>(
    syntax: &mut impl VisitMut,
    act: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    visit_mut(syntax, &mut Expressions(act))
}

pub fn visit_relations<B>(
    syntax: &impl Visit,
    act: impl FnMut(&ObjectName) -> ControlFlow<B>,
) -> ControlFlow<B> {
    visit(syntax, &mut Relations(act))
}

struct Expressions<F>(F);

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<B> {
        self.0(expression)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<B> {
        self.0(expression)
    }
}

struct Relations<F>(F);

impl<B, F: FnMut(&ObjectName) -> ControlFlow<B>> Visitor for Relations<F> {
    type Break = B;

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<B> {
        self.0(name)
    }
}

/// Keeps the value with which a visitor breaks off, so that the walk need not know its type.
struct Keeping<'a, V, B> {
    visitor: &'a mut V,
    outcome: ControlFlow<B>,
}

/// The only visitor that sqlparser sees.
struct Erased<'a, V: ?Sized>(&'a mut V);

macro_rules! forward {
    ($visitor:ident: $($hook:ident($node:ty))*) => {
        impl<V: $visitor> $visitor for Keeping<'_, V, V::Break> {
            type Break = ();

            $(fn $hook(&mut self, node: $node) -> ControlFlow<()> {
                self.visitor.$hook(node).map_break(|value| self.outcome = ControlFlow::Break(value))
            })*
        }

        #[deny(clippy::missing_trait_methods)]
        impl $visitor for Erased<'_, dyn $visitor<Break = ()> + '_> {
            type Break = ();

            $(fn $hook(&mut self, node: $node) -> ControlFlow<()> {
                self.0.$hook(node)
            })*
        }
    };
}

macro_rules! forward_hooks {
    ($($node:ty: $before:ident $after:ident,)*) => {
        forward!(Visitor: $($before(&$node) $after(&$node))*);
        forward!(VisitorMut: $($before(&mut $node) $after(&mut $node))*);
    };
}

forward_hooks! {
    Expr: pre_visit_expr post_visit_expr,
    GroupByExpr: pre_visit_group_by post_visit_group_by,
    Ident: pre_visit_ident post_visit_ident,
    ObjectName: pre_visit_relation post_visit_relation,
    OrderBy: pre_visit_order_by post_visit_order_by,
    OrderByExpr: pre_visit_order_by_expr post_visit_order_by_expr,
    Query: pre_visit_query post_visit_query,
    Select: pre_visit_select post_visit_select,
    Statement: pre_visit_statement post_visit_statement,
    TableFactor: pre_visit_table_factor post_visit_table_factor,
    ValueWithSpan: pre_visit_value post_visit_value,
}
