//! Clauses that DataFusion would accept, and give another meaning than PostgreSQL's.

use super::build::{in_parentheses, quoted, refuse, select_all_from, string};
use crate::dialect::headings::folded;
use crate::error::Result;
use crate::visiting::{visit_expressions, visit_relations};
use datafusion::sql::sqlparser::ast::*;
use std::ops::ControlFlow;

/// A constant that each `GROUP BY` has while names are resolved, and that no query selects.
pub const EXTRA_KEY: &str = "\0extra key";

/// How the name of a subquery begins whose rows are to be found only once.
pub const SHARED_MARK: &str = "\0shared";

pub fn check_select(select: &Select) -> Result<()> {
    if select.qualify.is_some()
        || !select.connect_by.is_empty()
        || matches!(select.group_by, GroupByExpr::All(_))
    {
        return Err(refuse("QUALIFY, CONNECT BY or GROUP BY ALL", "write the query as for PostgreSQL"));
    }
    select.from.iter().try_for_each(check_joins)?;
    select.named_window.iter().try_for_each(|NamedWindowDefinition(_, window)| match window {
        NamedWindowExpr::WindowSpec(window) => check_window(window),
        NamedWindowExpr::NamedWindow(_) => Ok(()),
    })
}

/// To a `GROUP BY` of a subquery's unique key, DataFusion would add all that subquery's columns, also where nulls
/// have made the key ambiguous. With [`EXTRA_KEY`], no subquery shows the whole of its key.
pub fn guard_keys(group_by: &mut GroupByExpr) -> Result<()> {
    let GroupByExpr::Expressions(keys, _) = group_by else { return Ok(()) };
    let is_sets = |key: &&Expr| matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_));
    match keys.iter().filter(is_sets).count() {
        sets if sets == keys.len() => {}
        0 => keys.push(string(EXTRA_KEY)),
        _ => {
            return Err(refuse(
                "plain key beside ROLLUP, CUBE or GROUPING SETS",
                "list each set in GROUPING SETS",
            ));
        }
    }
    Ok(())
}

/// DataFusion would leave out what the other window says.
pub fn check_window(window: &WindowSpec) -> Result<()> {
    let refusal = |other| {
        refuse(
            format_args!("window that builds on {other}"),
            "write it out, or OVER name without parentheses",
        )
    };
    window.window_name.as_ref().map(refusal).map_or(Ok(()), Err)
}

fn check_joins(table: &TableWithJoins) -> Result<()> {
    table.joins.iter().try_for_each(|join| check_join(&join.join_operator))?;
    let mut sides = table.joins.iter().map(|join| &join.relation).chain([&table.relation]);
    sides.try_for_each(|side| match side {
        TableFactor::NestedJoin { table_with_joins, .. } => check_joins(table_with_joins),
        _ => Ok(()),
    })
}

fn check_join(join: &JoinOperator) -> Result<()> {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    match join {
        // DataFusion would pair all rows.
        Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on)
            if *on == JoinConstraint::None =>
        {
            Err(refuse("JOIN without a condition", "add ON or USING, or write CROSS JOIN"))
        }
        _ => Ok(()),
    }
}

/// Puts a subquery with a marked name around each `WITH` query that must have the same rows for all its uses.
pub fn mark_shared(query: &mut Query, marked: &mut usize) -> Result<()> {
    let tables = query.with.iter().flat_map(|with| &with.cte_tables);
    let uses: Vec<_> = tables.map(|table| count_uses(query, &table.alias.name)).collect();
    let Some(With { recursive, cte_tables, .. }) = &mut query.with else { return Ok(()) };
    for (Cte { alias, query, materialized, .. }, uses) in cte_tables.iter_mut().zip(uses) {
        // DataFusion would share the rows in a way of its own, which our rules do not know.
        *materialized = None;
        // DataFusion would take `"public.jobs"` for `public.jobs`.
        if alias.name.value.contains('.') {
            return Err(refuse("dot in the name of a WITH query", "leave it out"));
        }
        let (own_uses, draws) = (count_uses(query, &alias.name), calls_random(query));
        if *recursive {
            keep_clauses(query, own_uses)?;
        }
        if *recursive && own_uses > 0 {
            if draws && uses > own_uses + 1 {
                return Err(refuse(
                    format_args!("second use of {} after random()", alias.name),
                    "read it once",
                ));
            }
        } else if draws || uses > 1 {
            *marked += 1;
            let name = quoted(&format!("{SHARED_MARK} {marked}"));
            let alias = Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
            **query = select_all_from(TableFactor::Derived {
                lateral: false,
                subquery: query.clone(),
                alias,
                sample: None,
            });
        }
    }
    Ok(())
}

/// Of a `UNION` under `WITH RECURSIVE` DataFusion reads only the two sides, unless it is in parentheses.
fn keep_clauses(query: &mut Query, own_uses: usize) -> Result<()> {
    let Query { with, order_by, limit_clause, fetch, body, .. } = query;
    let has_clauses = with.is_some() || order_by.is_some() || limit_clause.is_some() || fetch.is_some();
    if !has_clauses || !matches!(**body, SetExpr::SetOperation { .. }) {
        return Ok(());
    }
    if own_uses > 0 {
        return Err(refuse("WITH, ORDER BY or LIMIT in a recursive query", "put it outside"));
    }
    *query = in_parentheses(query.clone());
    Ok(())
}

pub fn calls_random(syntax: &impl Visit) -> bool {
    let found = visit_expressions(syntax, |expression| match expression {
        Expr::Function(call) if is_named(&call.name, "random") => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

fn count_uses(query: &Query, table: &Ident) -> usize {
    let (table, mut uses) = (folded(table), 0);
    let _ = visit_relations(query, |name| {
        uses += usize::from(is_named(name, &table));
        ControlFlow::<()>::Continue(())
    });
    uses
}

fn is_named(name: &ObjectName, wanted: &str) -> bool {
    name.0.last().and_then(ObjectNamePart::as_ident).is_some_and(|name| folded(name) == wanted)
}
