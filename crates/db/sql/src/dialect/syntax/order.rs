//! What a name in `ORDER BY` means.
//!
//! To PostgreSQL, a name that stands alone is first looked for among the result's columns, and one inside an
//! expression only among the tables'. DataFusion prefers the result's in both.

use super::build::{refuse, signed_number};
use crate::dialect::headings::{folded, name_of, with_suffix};
use crate::error::Result;
use crate::visiting::{visit_expressions, visit_expressions_mut};
use datafusion::sql::sqlparser::ast::*;
use std::ops::ControlFlow;

pub fn mend(query: &mut Query) -> Result<()> {
    let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by else {
        return Ok(());
    };
    for OrderByExpr { expr: key, .. } in keys {
        check_key(key)?;
        let SetExpr::Select(select) = &mut *query.body else { continue };
        if let Some(position) = signed_number(key).and_then(|number| number.parse().ok()) {
            name_column(position, select);
        }
        if bare_name(key).is_none() {
            check_aliases(key, select)?;
            qualify_hidden(key, select)?;
        }
    }
    Ok(())
}

/// DataFusion cannot sort by the position of an expression that has no name, if the query has groups.
fn name_column(position: usize, select: &mut Select) {
    let Some(item) = position.checked_sub(1).and_then(|at| select.projection.get_mut(at)) else { return };
    if let SelectItem::UnnamedExpr(expr) = item
        && !matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
    {
        let alias = Ident::with_quote('"', with_suffix(&name_of(expr), position - 1));
        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
    }
}

/// `DISTINCT ON` reads its keys as `ORDER BY` does. DataFusion would take a position for a constant.
pub fn mend_distinct_on(select: &mut Select) -> Result<()> {
    let Some(Distinct::On(mut keys)) = select.distinct.clone() else { return Ok(()) };
    for key in &mut keys {
        check_key(key)?;
        match (signed_number(key).and_then(|number| number.parse().ok()), bare_name(key)) {
            (Some(position), _) => *key = selected_at(position, select)?,
            (_, Some(_)) => {}
            _ => qualify_hidden(key, select)?,
        }
    }
    select.distinct = Some(Distinct::On(keys));
    Ok(())
}

fn selected_at(position: usize, select: &Select) -> Result<Expr> {
    let key = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(Expr::Identifier(alias.clone())),
        SelectItem::UnnamedExpr(value) => Some(value.clone()),
        _ => None,
    };
    let keys: Option<Vec<_>> =
        select.projection.get(..position).and_then(|items| items.iter().map(key).collect());
    keys.and_then(|mut keys| keys.pop())
        .ok_or_else(|| refuse(format_args!("DISTINCT ON ({position}) here"), "name the column"))
}

/// `ORDER BY 'id'` would order nothing, and `GROUP BY 'id'` group nothing.
pub fn check_key(key: &Expr) -> Result<()> {
    match (key, signed_number(key)) {
        (_, Some(number)) if number.parse::<u16>().is_ok() => Ok(()),
        (Expr::Nested(inner), None) => check_key(inner),
        (Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets), _) => {
            sets.iter().flatten().try_for_each(|key| match signed_number(key) {
                // DataFusion would take it for a constant.
                Some(_) => Err(refuse("position in ROLLUP, CUBE or GROUPING SETS", "write the expression")),
                None => check_key(key),
            })
        }
        (Expr::Value(constant), _) if matches!(constant.value, Value::Placeholder(_)) => Ok(()),
        (Expr::Value(_), _) | (_, Some(_)) => Err(refuse(
            format_args!("column {key}"),
            "ORDER BY and GROUP BY take an expression, or a position",
        )),
        _ => Ok(()),
    }
}

/// The keys of a `GROUP BY`, and of the sets in it.
pub fn groups_of(group_by: &mut GroupByExpr) -> impl Iterator<Item = &mut Expr> {
    let keys = if let GroupByExpr::Expressions(keys, _) = group_by { &mut keys[..] } else { &mut [] };
    keys.iter_mut().flat_map(|key| match key {
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
            sets.iter_mut().flatten().collect()
        }
        plain => vec![plain],
    })
}

/// Puts its table before each name in `key` that a column of the result would hide.
fn qualify_hidden(key: &mut Expr, select: &Select) -> Result<()> {
    let hides = |name: &String| {
        select
            .projection
            .iter()
            .any(|item| matches!(item, SelectItem::ExprWithAlias { alias, .. } if folded(alias) == *name))
    };
    let table = only_table(select).filter(|_| !has_subquery(key));
    let outcome = visit_expressions_mut(key, |part| {
        if let Expr::Identifier(name) = part
            && hides(&folded(name))
        {
            let Some(table) = table else { return ControlFlow::Break(name.clone()) };
            *part = Expr::CompoundIdentifier(vec![table.clone(), name.clone()]);
        }
        ControlFlow::Continue(())
    });
    let unclear =
        |name| refuse(format_args!("telling which {name} ORDER BY means"), "put its table before it");
    outcome.break_value().map_or(Ok(()), |name| Err(unclear(name)))
}

pub fn has_subquery(syntax: &impl Visit) -> bool {
    let stop_at_subquery = |part: &Expr| match part {
        Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    visit_expressions(syntax, stop_at_subquery).is_break()
}

/// DataFusion prints each part of a key, as in `count(t.n)`, and takes a column of that name for it.
fn check_aliases(key: &Expr, select: &Select) -> Result<()> {
    let is_like_printed = |name: &str| {
        let qualifies = name.split('.').skip(1).any(|rest| rest.starts_with(char::is_alphabetic));
        name.contains("Int64(") || (qualifies && name.contains(['(', ' ']))
    };
    let is_plain = signed_number(key).is_some() || matches!(key, Expr::CompoundIdentifier(_));
    select.projection.iter().try_for_each(|item| match item {
        SelectItem::ExprWithAlias { alias, .. } if !is_plain && is_like_printed(&alias.value) => Err(refuse(
            format_args!("ordering by an expression beside a column named {alias}"),
            "order by a name or a position",
        )),
        _ => Ok(()),
    })
}

fn only_table(select: &Select) -> Option<&Ident> {
    let [TableWithJoins { relation, joins }] = &select.from[..] else { return None };
    match relation {
        _ if !joins.is_empty() => None,
        TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
            Some(&alias.name)
        }
        TableFactor::Table { name, .. } => name.0.last()?.as_ident(),
        _ => None,
    }
}

pub fn bare_name(key: &Expr) -> Option<String> {
    match key {
        Expr::Identifier(name) => Some(folded(name)),
        Expr::Nested(inner) => bare_name(inner),
        _ => None,
    }
}
