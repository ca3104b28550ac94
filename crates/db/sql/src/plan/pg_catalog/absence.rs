//! Takes out of a query on the catalog whatever concerns objects that this database never has.
//!
//! Drivers ask for a table's indexes, constraints and defaults, with arrays and functions that this dialect lacks. The
//! catalogs of those objects are empty. So a join with one has no rows, and a left join with one adds only nulls.

use super::empty::{CATALOGS, alias_of, last_word};
use crate::dialect::headings::{folded, name_of};
use crate::dialect::is_scalar_function;
use crate::dialect::parser_of;
use crate::visiting::{visit, visit_expressions_mut, visit_mut};
use datafusion::sql::sqlparser::ast::*;
use std::convert::Infallible;
use std::iter;
use std::ops::ControlFlow;

/// Functions that we lack, and that are no aggregates. Neither is any whose name has `pg_`.
const PLAIN_FUNCTIONS: &str = "coalesce current_setting generate_subscripts json_build_object unnest";

pub fn simplify(statement: &mut Statement) {
    let ControlFlow::Continue(()) =
        visit_mut(statement, &mut Absence(CATALOGS.map(|(name, _)| name.into()).into()));
}

/// The names of the tables and `WITH` queries that have no rows.
struct Absence(Vec<String>);

impl VisitorMut for Absence {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        for named in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            visit_mut(&mut named.query, self)?;
            self.0.extend(has_no_rows(&named.query).then(|| folded(&named.alias.name)));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        if select.from.iter().any(|tables| self.joins_to_nothing(tables))
            && !may_have_a_total(select)
            && let Some(nothing) = without_rows(select)
        {
            *select = nothing;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        if has_no_rows(query) {
            query.order_by = None;
        }
        let mut names = Names(Vec::new());
        visit(&*query, &mut names)?;
        let SetExpr::Select(select) = &mut *query.body else { return ControlFlow::Continue(()) };
        let adds_nulls = |join: &mut Join| {
            let namesakes = names.0.iter().filter(|name| **name == alias_of(&join.relation));
            is_left(join) && self.is_empty(&join.relation) && namesakes.count() == 1
        };
        let joins = select.from.iter_mut().flat_map(|tables| tables.joins.extract_if(.., adds_nulls));
        let gone = Vec::from_iter(joins.filter_map(|join| alias_of(&join.relation)));
        put_nulls(query, &gone)
    }
}

impl Absence {
    fn is_empty(&self, table: &TableFactor) -> bool {
        match table {
            TableFactor::Table { name, args: None, .. } => self.0.contains(&last_word(name)),
            TableFactor::Derived { subquery, .. } => has_no_rows(subquery),
            _ => false,
        }
    }

    fn joins_to_nothing(&self, TableWithJoins { relation, joins }: &TableWithJoins) -> bool {
        let is_inner = |join: &Join| {
            matches!(
                join.join_operator,
                JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::CrossJoin(_)
            )
        };
        let mut needed =
            iter::once(relation).chain(joins.iter().filter(|it| is_inner(it)).map(|it| &it.relation));
        joins.iter().all(|join| is_inner(join) || is_left(join)) && needed.any(|table| self.is_empty(table))
    }
}

fn is_left(join: &Join) -> bool {
    use JoinOperator::{Left, LeftOuter};
    matches!(join.join_operator, Left(JoinConstraint::On(_)) | LeftOuter(JoinConstraint::On(_)))
}

/// An aggregate gives a row even for no rows, unless they are grouped.
fn may_have_a_total(select: &Select) -> bool {
    if let GroupByExpr::Expressions(keys, _) = &select.group_by
        && !keys.is_empty()
    {
        return !keys.iter().any(|key| matches!(key, Expr::Identifier(_) | Expr::CompoundIdentifier(_)));
    }
    select.having.is_some() || visit(&select.projection, &mut Aggregates { depth: 0 }).is_break()
}

/// Breaks at a call that may be an aggregate of the outermost query. Drivers call `array_agg` on a subquery's own rows.
struct Aggregates {
    depth: usize,
}

impl Visitor for Aggregates {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        let Expr::Function(function) = expression else { return ControlFlow::Continue(()) };
        let name = last_word(&function.name);
        let is_plain = name.contains("pg_")
            || PLAIN_FUNCTIONS.split(' ').any(|it| it == name)
            || is_scalar_function(&name);
        if is_plain || (self.depth > 0 && name == "array_agg") {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    }
}

fn without_rows(select: &Select) -> Option<Select> {
    let mut nothing = parser_of("SELECT 1 WHERE false").ok()?.parse_select().ok()?;
    let columns = select.projection.iter().map(|item| match item {
        SelectItem::UnnamedExpr(expression) => Some(null_as(Ident::with_quote('"', name_of(expression)))),
        SelectItem::ExprWithAlias { alias, .. } => Some(null_as(alias.clone())),
        _ => None,
    });
    nothing.projection = columns.collect::<Option<_>>()?;
    Some(nothing)
}

fn has_no_rows(query: &Query) -> bool {
    let never = Some(Expr::value(Value::Boolean(false)));
    query.body.as_select().is_some_and(|select| select.selection == never && !may_have_a_total(select))
}

/// Replaces the columns of the tables that are `gone`, and what is null because they are.
fn put_nulls(query: &mut Query, gone: &[String]) -> ControlFlow<Infallible> {
    let null = Expr::value(Value::Null);
    let is_gone = |expression: &Expr| match expression {
        Expr::CompoundIdentifier(words) => {
            matches!(&words[..], [.., table, _] if gone.contains(&folded(table)))
        }
        _ => false,
    };
    if let SetExpr::Select(select) = &mut *query.body {
        for item in &mut select.projection {
            match item {
                SelectItem::UnnamedExpr(it) if is_gone(it) => {
                    *item = null_as(Ident::with_quote('"', name_of(it)))
                }
                _ => {}
            }
        }
    }
    if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by {
        keys.retain(|key| !is_gone(&key.expr));
    }
    let is_null_argument = |it: &FunctionArg| *it == FunctionArg::Unnamed(null.clone().into());
    visit_expressions_mut(query, |expression| {
        match expression {
            Expr::BinaryOp { left, op: BinaryOperator::Eq | BinaryOperator::NotEq, right }
                if **left == null =>
            {
                **right = null.clone();
            }
            Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
                if last_word(name).starts_with("pg_get_") && list.args.iter().any(is_null_argument) =>
            {
                *expression = null.clone();
            }
            _ if is_gone(expression) => *expression = null.clone(),
            _ => {}
        }
        ControlFlow::Continue(())
    })
}

fn null_as(alias: Ident) -> SelectItem {
    SelectItem::ExprWithAlias { expr: Expr::value(Value::Null), alias }
}

/// Collects the names by which a query and its subqueries know their tables.
struct Names(Vec<Option<String>>);

impl Visitor for Names {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Infallible> {
        self.0.push(alias_of(table));
        ControlFlow::Continue(())
    }
}
